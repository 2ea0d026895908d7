#include "backtest/backtest_core.hpp"

#include <algorithm>
#include <stdexcept>
#include <string>
#include <utility>

#include "feed/files/event_ends.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kDefaultMaxAgeNs = kMillisecondNs;
constexpr std::int64_t kMaxBatchDurationNs = 100 * kMicrosecondNs;
constexpr std::int64_t kSnapshotRetryStepNs = 100 * kMicrosecondNs;
constexpr std::int64_t kStaleStepNs = 10 * kMillisecondNs;  // So that the subscriber becomes blind on time.

std::int64_t require_range(const char* name, std::int64_t value, std::int64_t minimum, std::int64_t maximum) {
  if (value >= minimum && value <= maximum) return value;
  throw std::invalid_argument(std::string(name) + "=" + std::to_string(value) + " must be " + std::to_string(minimum) +
                              " to " + std::to_string(maximum));
}

std::int64_t get_max_age_ns(const SubscriberOptions& options) {
  return options.max_age_ns == 0 ? kDefaultMaxAgeNs
                                 : require_range("max_age_ns", options.max_age_ns, 0, kMaxAgeLimitNs);
}

SubscriberOptions adapt_options(SubscriberOptions options, ClockFunction clock) {
  if (options.start_after.epoch != Epoch{})
    throw std::invalid_argument("start_after does not apply to a backtest; use begin_time_ns");
  options.stream = "backtest";
  options.replay_until_lapped = true;
  options.clock = clock;
  return options;
}

bool selects_everything(const SubscriberOptions& options) noexcept {
  return options.symbols.empty() && options.prefixes.empty() && !options.starts_empty;
}

bool is_batched(UpdateKind kind) noexcept { return !is_marker(kind) && kind != UpdateKind::kFeedGap; }

}  // namespace

BacktestCore::BacktestCore(std::unique_ptr<Trace> trace, const BacktestOptions& options,
                           const SubscriberOptions& subscriber_options)
    : trace_(*trace),
      input_(complete_event_ends(std::move(trace)), PrivateHost::kMaxUnreadCount),
      start_time_ns_(require_range("the input's first time_ns", get_trace().get_start_time_ns(),
                                   -kMaxScheduledTimeNs / 4, 3 * kMaxScheduledTimeNs / 2)),
      now_ns_(start_time_ns_),
      poll_interval_ns_(
          require_range("poll_interval_ns", options.poll_interval_ns, 0, get_max_age_ns(subscriber_options) / 2)),
      allows_long_batches_(poll_interval_ns_ == 0 && !subscriber_options.conflate &&
                           (options.is_subscription_fixed || selects_everything(subscriber_options))),
      host_(std::make_unique<PrivateHost>(
          require_range("max_instruments", options.max_instruments, 1, kMaxInstrumentLimit),
          get_max_age_ns(subscriber_options))),
      subscriber_(adapt_options(subscriber_options, clock_.get_function()), host_->make_provider()) {
  while (input_.has_entry() && is_freshness_marker(input_.get_entry().kind)) publish_next_entries(now_ns_);
  if (input_.has_entry() && input_.get_entry().kind == kSnapshotBeginMarker) publish_next_entries(now_ns_);
  if (host_->get_position().epoch == Epoch{}) host_->install_table({}, false, now_ns_);
}

std::int64_t BacktestCore::read_clock() const noexcept {
  if (batch_times_ns_.empty()) return now_ns_;
  return batch_times_ns_[std::max(subscriber_.get_sequence(), batch_first_sequence_) - batch_first_sequence_];
}

bool BacktestCore::advance_clock(std::int64_t timeout_ns, bool acts_between_polls) {
  if (subscriber_.has_work()) return true;
  batch_times_ns_.clear();
  std::int64_t step_ns = kSnapshotRetryStepNs;
  if (host_->is_inside_event() ||
      host_->get_position() == ReaderPosition{subscriber_.get_epoch(), subscriber_.get_sequence()}) {
    if (!input_.has_entry()) return false;
    const bool is_stale = subscriber_.get_status() == Status::kStale;
    step_ns = std::clamp<std::int64_t>(timeout_ns, 0, is_stale ? kStaleStepNs : kMaxScheduledTimeNs);
    const std::int64_t delay_ns = std::max<std::int64_t>(0, start_time_ns_ + input_.get_time_ns() - now_ns_);
    if (delay_ns <= step_ns) {
      if (acts_between_polls || !allows_long_batches_) {
        step_ns = std::min(step_ns, delay_ns + (poll_interval_ns_ != 0 ? poll_interval_ns_ : kMaxBatchDurationNs));
      }
      publish_next_entries(add_times(now_ns_, step_ns));
      return true;
    }
  }
  now_ns_ += step_ns;
  host_->publish_heartbeat(now_ns_);
  return true;
}

void BacktestCore::publish_next_entries(std::int64_t deadline_ns) {
  now_ns_ = std::max(now_ns_, start_time_ns_ + input_.get_time_ns());
  const Update& entry = input_.get_entry();
  if (is_batched(entry.kind)) return publish_batch(deadline_ns);
  if (entry.kind == kSnapshotBeginMarker) return install_snapshot(false);
  if (entry.kind == kLiveMarker) return publish_live_marker();
  if (entry.kind == UpdateKind::kFeedGap) {
    host_->publish_feed_gap(get_missing_count(entry), now_ns_);
  } else if (entry.kind == kStaleMarker) {
    host_->set_live(false, now_ns_);
  } else {
    host_->skip_to_position(get_marker_position(entry), now_ns_);
  }
  input_.advance();
}

// A keyframe has its live marker before its snapshot, and so do the joins in a file that release 0.3 converted. The
// state before the snapshot must not become fresh.
void BacktestCore::publish_live_marker() {
  const std::int64_t time_ns = input_.get_time_ns();
  input_.advance();
  const bool has_stale_state = !host_->is_live() && host_->get_position().epoch != Epoch{};
  if (has_stale_state && input_.has_entry() && input_.get_time_ns() == time_ns &&
      input_.get_entry().kind == kSnapshotBeginMarker) {
    install_snapshot(true);
  }
  host_->set_live(true, now_ns_);
}

void BacktestCore::publish_batch(std::int64_t deadline_ns) {
  const std::int64_t end_ns = deadline_ns - start_time_ns_;
  const auto [times_ns, updates] = input_.get_buffered_entries();
  std::size_t count = 0;
  while (count < updates.size() && times_ns[count] <= end_ns && is_batched(updates[count].kind)) {
    // A definition can cause a snapshot, which would replace the rest of the batch.
    const Update& update = updates[count++];
    if (update.kind == UpdateKind::kDefinition && ((update.flags & kRefreshFlag) == 0 || host_->changes_symbol(update)))
      break;
  }
  batch_first_sequence_ = host_->get_position().sequence + 1;
  batch_times_ns_.resize(count);
  std::ranges::transform(times_ns.first(count), batch_times_ns_.begin(),
                         [start_ns = start_time_ns_, now_ns = now_ns_](std::int64_t time_ns) {
                           return std::max(now_ns, start_ns + time_ns);
                         });
  host_->publish_updates(updates.first(count), batch_times_ns_);
  now_ns_ = batch_times_ns_.back();
  input_.advance(count);
  if (poll_interval_ns_ != 0) batch_times_ns_.clear();
}

void BacktestCore::install_snapshot(bool is_after_gap) {
  MarketTable table;
  for (; input_.has_entry(); input_.advance()) {
    table.apply_entry(input_.get_entry());
    if (table.is_inside_snapshot()) continue;
    now_ns_ = std::max(now_ns_, start_time_ns_ + input_.get_time_ns());
    host_->install_table(table, is_after_gap || has_gap_cause(input_.get_entry()), now_ns_);
    return input_.advance();
  }
}

}  // namespace furlong
