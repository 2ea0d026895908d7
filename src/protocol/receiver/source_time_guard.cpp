#include "protocol/receiver/source_time_guard.hpp"

#include <utility>

namespace furlong {
namespace {

constexpr std::int64_t kRefusalTimeoutNs = 2 * kSecondNs;
constexpr std::int64_t kRequestIntervalNs = 50 * kMillisecondNs;
// Half of the shortest silence after which an unsequenced standby replaces a crashed publisher.
constexpr std::int64_t kMaxOverlapAgeNs = 25 * kMillisecondNs;
// A session that starts its epoch sooner is a restart, whose source times may start again too.
constexpr std::uint64_t kMinStandbyDurationMs = 500;

}  // namespace

void SourceTimeGuard::poll(std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  if (std::exchange(table_epoch_, state.epoch) != state.epoch) {
    // The standby has seen the end of a stream that had stopped before its epoch.
    const bool has_overlap = state.clock_bound.is_known() &&
                             now_ns - (state.origin_time_ns + state.clock_bound.offset_ns) < kMaxOverlapAgeNs;
    deadline_ns_ = has_overlap ? now_ns + kRefusalTimeoutNs : now_ns;
  }
  if (now_ns >= deadline_ns_) minimum_sequence_ = 0;
}

bool SourceTimeGuard::is_behind_table(const StreamPosition& position,
                                      const SnapshotAssembler& snapshot) const noexcept {
  std::int64_t max_time_ns = kNoTimeNs;
  std::int64_t max_own_time_ns = kNoTimeNs;
  bool has_older_value = false;
  for (std::uint32_t instrument_id = 0; instrument_id < position.instrument_count; ++instrument_id) {
    const InstrumentState& entry = snapshot.get_entries()[instrument_id];
    const std::uint32_t own_id = entry.is_defined != 0 ? writer_.find_symbol_id(entry.symbol) : SymbolDirectory::kNoId;
    if (own_id == SymbolDirectory::kNoId) continue;
    const InstrumentState own = writer_.get_entry(own_id);
    const unsigned valid_fields = detail::get_valid_fields(entry, position.feed_gap);
    const auto compare_times = [&](unsigned field, bool is_different, std::int64_t time_ns, std::int64_t own_time_ns) {
      max_time_ns = std::max(max_time_ns, time_ns);
      max_own_time_ns = std::max(max_own_time_ns, own_time_ns);
      has_older_value |= (valid_fields & field) != 0 && is_different && time_ns < own_time_ns;
    };
    compare_times(kQuoteValid, entry.quote != own.quote, entry.quote_time_ns, own.quote_time_ns);
    compare_times(kTradeValid, entry.last_trade != own.last_trade, entry.trade_time_ns, own.trade_time_ns);
    detail::visit_user_kinds(entry.user_kinds & own.user_kinds, [&](std::uint32_t kind_index) {
      const UserValue value = snapshot.get_user_values().get_value(instrument_id, kind_index);
      const UserValue own_value = writer_.load_user_value(own_id, kind_index);
      compare_times(kUserValuesValid, value.payload != own_value.payload, value.source_time_ns,
                    own_value.source_time_ns);
    });
  }
  return has_older_value && max_time_ns < max_own_time_ns;
}

bool SourceTimeGuard::accept_snapshot(const StreamPosition& position, const SnapshotAssembler& snapshot,
                                      std::uint64_t live_sequence, std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  if (position.epoch == state.epoch) return true;
  poll(now_ns);
  if (now_ns >= deadline_ns_ || !writer_.has_table() || !is_unsequenced_session(state.feed_session_id) ||
      !may_lack_updates(position.feed_session_id, state.get_feed_position()) ||
      state.times.is_voided_by(position.times) ||
      position.epoch.counter < position.times.start_ms + kMinStandbyDurationMs)
    return true;
  writer_.flush_table();
  if (!is_behind_table(position, snapshot)) return true;
  refused_epoch_ = position.epoch;
  minimum_sequence_ = std::max(position.next_sequence + 1, live_sequence);
  next_request_ns_ = now_ns + kRequestIntervalNs;
  return false;
}

}  // namespace furlong
