#include "protocol/publisher/parallel_session.hpp"

namespace furlong {
namespace {

// Between two calls of update_source_times, a quiet market adds fewer heartbeats than this.
constexpr std::uint64_t kMaxSearchCount = 64;

bool is_market_event(const Update& update) noexcept {
  return (update.kind == UpdateKind::kQuote || update.kind == UpdateKind::kTrade) && (update.flags & kRefreshFlag) == 0;
}

}  // namespace

void ParallelSession::update_source_times() noexcept {
  const RetainedFeed& feed = standby_.get_retained_feed();
  for (std::uint64_t age = 1; age <= std::min(kMaxSearchCount, feed.get_range().get_size()); ++age) {
    const Update& update = feed.get_update(feed.get_range().end - age).update;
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
}

bool ParallelSession::covers_segment(std::int64_t status_cutoff_ns) noexcept {
  std::fill(has_new_status_.begin(), has_new_status_.end(), false);
  const RetainedFeed& feed = standby_.get_retained_feed();
  for (Range range = feed.get_range(); !range.is_empty(); --range.end) {
    const auto& [update, origin_time_ns] = feed.get_update(range.end - 1);
    if (origin_time_ns <= status_cutoff_ns) break;
    if (update.kind == UpdateKind::kStatus) has_new_status_[update.instrument_id] = true;
  }
  writer_.flush_table();
  const StateTable& table = standby_.get_table();
  for (std::uint32_t instrument_id = 0; instrument_id < writer_.get_state().instrument_count; ++instrument_id) {
    const InstrumentState entry = writer_.get_entry(instrument_id);
    if (entry.is_defined == 0) continue;
    if (instrument_id >= table.get_entries().size()) return false;
    const InstrumentState& own = table.get_entries()[instrument_id];
    bool has_user_values = (entry.user_kinds & ~own.user_kinds) == 0;
    detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
      const UserValue value = writer_.load_user_value(instrument_id, kind_index);
      const UserValue own_value = table.get_user_values().get_value(instrument_id, kind_index);
      has_user_values &= own_value.payload == value.payload || own_value.source_time_ns >= value.source_time_ns;
    });
    if (!has_user_values || own.symbol != entry.symbol || own.volume < entry.volume ||
        (own.quote != entry.quote && own.quote_time_ns < entry.quote_time_ns) ||
        (own.status != entry.status && !has_new_status_[instrument_id])) {
      return false;
    }
  }
  return true;
}

}  // namespace furlong
