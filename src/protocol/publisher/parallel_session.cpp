#include "protocol/publisher/parallel_session.hpp"

namespace furlong {
namespace {

// Between two calls of update_source_times, a quiet market adds fewer heartbeats than this.
constexpr std::uint64_t kMaxSearchCount = 64;
// The check reads both tables, which delays the standby's own readers.
constexpr std::int64_t kCheckIntervalNs = 5 * kMillisecondNs;

bool is_market_event(const Update& update) noexcept {
  return (update.kind == UpdateKind::kQuote || update.kind == UpdateKind::kTrade) && (update.flags & kRefreshFlag) == 0;
}

}  // namespace

std::pair<std::int64_t, std::int64_t> ParallelSession::find_source_times() noexcept {
  const RetainedFeed& feed = standby_.get_retained_feed();
  for (std::uint64_t age = 1; age <= std::min(kMaxSearchCount, feed.get_indexes().get_size()); ++age) {
    const Update& update = feed.get_entry(feed.get_indexes().end - age).update;
    if (!is_market_event(update)) continue;
    own_source_time_ns_ = update.source_time_ns;
    break;
  }
  const StreamState& state = writer_.get_state();
  Record record;
  for (std::uint64_t age = 1; age <= std::min(kMaxSearchCount, state.ring_position - state.install_ring_position);
       ++age) {
    if (!writer_.read_record(state.ring_position - age, record) || !is_market_event(record.update)) continue;
    stream_source_time_ns_ = record.update.source_time_ns;
    break;
  }
  return {own_source_time_ns_, stream_source_time_ns_};
}

// A feed that started after the stream's last data is its successor, and has nothing to catch up with.
bool ParallelSession::is_parallel() const noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t own_id = standby_.get_feed_position().session_id;
  return writer_.has_table() && state.feed_session_id != own_id && is_private_session(state.feed_session_id | own_id) &&
         start_ns_ < get_data_time_ns();
}

std::int64_t ParallelSession::get_data_time_ns() const noexcept {
  const StreamState& state = writer_.get_state();
  return state.clock_bound.is_known() ? state.origin_time_ns + state.clock_bound.offset_ns : kMaxTimeNs;
}

bool ParallelSession::reconcile(std::int64_t timeout_ns, std::int64_t now_ns) noexcept {
  if (now_ns < next_check_ns_) return false;
  next_check_ns_ = now_ns + kCheckIntervalNs;
  const std::int64_t data_time_ns = writer_.get_state().clock_bound.is_known() ? get_data_time_ns() : start_ns_;
  if (covers_segment(data_time_ns - timeout_ns)) return true;
  const auto [own_time_ns, stream_time_ns] = find_source_times();
  if (own_time_ns < stream_time_ns || now_ns - data_time_ns < timeout_ns) return false;
  standby_.invalidate_table();
  return true;
}

bool ParallelSession::covers_segment(std::int64_t status_cutoff_ns) noexcept {
  std::fill(has_new_status_.begin(), has_new_status_.end(), false);
  const RetainedFeed& feed = standby_.get_retained_feed();
  for (Range range = feed.get_indexes(); !range.is_empty(); --range.end) {
    const auto& [update, origin_time_ns] = static_cast<const TimedUpdate&>(feed.get_entry(range.end - 1));
    if (origin_time_ns <= status_cutoff_ns) break;
    if (update.kind == UpdateKind::kStatus) has_new_status_[update.instrument_id] = true;
  }
  writer_.flush_table();
  StateTable& table = standby_.apply_pending_updates();
  for (std::uint32_t instrument_id = 0; instrument_id < writer_.get_state().instrument_count; ++instrument_id) {
    const InstrumentState entry = writer_.get_entry(instrument_id);
    if (entry.is_defined == 0) continue;
    const std::uint32_t own_id = table.synchronize_directory().find_id(entry.symbol);
    if (own_id == SymbolDirectory::kNoId) return false;
    const InstrumentState& own = table.get_entries()[own_id];
    bool has_user_values = (entry.user_kinds & ~own.user_kinds) == 0;
    detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
      const UserValue value = writer_.load_user_value(instrument_id, kind_index);
      const UserValue own_value = table.get_user_values().get_value(own_id, kind_index);
      has_user_values &= own_value.payload == value.payload || own_value.source_time_ns >= value.source_time_ns;
    });
    if (!has_user_values || own.volume < entry.volume ||
        (own.quote != entry.quote && own.quote_time_ns < entry.quote_time_ns) ||
        (own.status != entry.status && !has_new_status_[own_id])) {
      return false;
    }
  }
  return true;
}

}  // namespace furlong
