#include "backtest/trace_player.hpp"

#include <algorithm>
#include <stdexcept>
#include <string>
#include <utility>

#include "feed/files/event_ends.hpp"

namespace furlong {
namespace {

bool is_batched(UpdateKind kind) noexcept { return !is_marker(kind) && kind != UpdateKind::kFeedGap; }

}  // namespace

TracePlayer::TracePlayer(std::unique_ptr<Trace> trace, const Options& options, std::int64_t& now_ns)
    : trace_(*trace),
      input_(complete_event_ends(std::move(trace)), PrivateHost::kMaxUnreadCount),
      start_time_ns_(trace_.get_start_time_ns()),
      rule_(options.rule),
      partition_(options.partition),
      now_ns_(now_ns),
      host_(options.max_instruments, options.max_age_ns) {}

void TracePlayer::publish_start() {
  now_ns_ = std::max(now_ns_, start_time_ns_);
  while (input_.has_entry() && is_freshness_marker(input_.get_entry().kind)) publish_next_entries(now_ns_);
  if (input_.has_entry() && input_.get_entry().kind == kSnapshotBeginMarker) publish_next_entries(now_ns_);
  if (!has_started()) host_.install_table({}, false, now_ns_);
}

// The subscriber would look for the symbol in another partition, and miss its updates silently.
inline void TracePlayer::check_partition(const Update& entry) const {
  if (entry.kind != UpdateKind::kDefinition || rule_.get_partition(entry.symbol) == partition_) [[likely]]
    return;
  throw std::runtime_error("the files of partition " + std::to_string(partition_) + " have a symbol of partition " +
                           std::to_string(rule_.get_partition(entry.symbol)) +
                           "; pass the recorded stream's partition_count and partition_boundaries");
}

void TracePlayer::publish_next_entries(std::int64_t deadline_ns) {
  now_ns_ = std::max(now_ns_, start_time_ns_ + input_.get_time_ns());
  const Update& entry = input_.get_entry();
  if (is_batched(entry.kind)) return publish_batch(deadline_ns);
  if (entry.kind == kSnapshotBeginMarker) return install_snapshot(false);
  if (entry.kind == kLiveMarker) return publish_live_marker();
  if (entry.kind == UpdateKind::kFeedGap) {
    host_.publish_feed_gap(get_missing_count(entry), now_ns_);
  } else if (entry.kind == kStaleMarker) {
    host_.set_live(false, now_ns_);
  } else {
    host_.skip_to_position(get_marker_position(entry), now_ns_);
  }
  input_.advance();
}

// A keyframe has its live marker before its snapshot, and so do the joins in a file that release 0.3 converted. The
// state before the snapshot must not become fresh.
void TracePlayer::publish_live_marker() {
  const std::int64_t time_ns = input_.get_time_ns();
  input_.advance();
  const bool has_stale_state = !host_.is_live() && host_.get_position().epoch != Epoch{};
  if (has_stale_state && input_.has_entry() && input_.get_time_ns() == time_ns &&
      input_.get_entry().kind == kSnapshotBeginMarker) {
    install_snapshot(true);
  }
  host_.set_live(true, now_ns_);
}

void TracePlayer::publish_batch(std::int64_t deadline_ns) {
  const std::int64_t end_ns = deadline_ns - start_time_ns_;
  const auto [times_ns, updates] = input_.get_buffered_entries();
  std::size_t count = 0;
  while (count < updates.size() && times_ns[count] <= end_ns && is_batched(updates[count].kind)) {
    // A definition can cause a snapshot, which would replace the rest of the batch.
    const Update& update = updates[count++];
    check_partition(update);
    if (update.kind == UpdateKind::kDefinition && ((update.flags & kRefreshFlag) == 0 || host_.changes_symbol(update)))
      break;
  }
  batch_first_sequence_ = host_.get_position().sequence + 1;
  batch_times_ns_.resize(count);
  std::ranges::transform(times_ns.first(count), batch_times_ns_.begin(),
                         [start_ns = start_time_ns_, now_ns = now_ns_](std::int64_t time_ns) {
                           return std::max(now_ns, start_ns + time_ns);
                         });
  host_.publish_updates(updates.first(count), batch_times_ns_);
  now_ns_ = batch_times_ns_.back();
  input_.advance(count);
}

void TracePlayer::install_snapshot(bool is_after_gap) {
  MarketTable table;
  for (; input_.has_entry(); input_.advance()) {
    check_partition(input_.get_entry());
    table.apply_entry(input_.get_entry());
    if (table.is_inside_snapshot()) continue;
    now_ns_ = std::max(now_ns_, start_time_ns_ + input_.get_time_ns());
    host_.install_table(table, is_after_gap || has_gap_cause(input_.get_entry()), now_ns_);
    return input_.advance();
  }
}

}  // namespace furlong
