#include "protocol/publisher/parallel_session.hpp"

namespace furlong {
namespace {

// Between two calls of find_source_times, a quiet market adds fewer heartbeats than this.
constexpr std::uint64_t kMaxSearchCount = 64;
// Updates with one source time arrive within this interval.
constexpr std::int64_t kMaxEventDurationNs = 5 * kMillisecondNs;
// Between the source times that two unsequenced handlers give one update, if each uses its own clock.
constexpr std::int64_t kSourceTimeToleranceNs = 5 * kMillisecondNs;

bool is_market_event(const Update& update) noexcept {
  using enum UpdateKind;
  return (update.kind == kQuote || update.kind == kTrade || update.kind == kStatus) &&
         (update.flags & kRefreshFlag) == 0;
}

// Of the last `count` updates, the newest market event among those with the highest source time. get_update(age) is
// empty for one that is gone.
template <typename GetUpdate>
std::optional<Update> find_newest_event(std::uint64_t count, GetUpdate get_update) noexcept {
  std::optional<Update> newest;
  for (std::uint64_t age = 1; age <= std::min(kMaxSearchCount, count); ++age) {
    const std::optional<Update> update = get_update(age);
    if (update && is_market_event(*update) && (!newest || update->source_time_ns > newest->source_time_ns))
      newest = update;
  }
  return newest;
}

}  // namespace

void ParallelSession::find_own_event(std::int64_t now_ns) noexcept {
  const RetainedFeed& feed = standby_.get_retained_feed();
  const Range indexes = feed.get_indexes();
  const auto get_update = [&](std::uint64_t age) { return std::optional(feed.get_entry(indexes.end - age).update); };
  const Update event = find_newest_event(indexes.get_size(), get_update).value_or(own_event_);
  if (std::exchange(own_event_, event).source_time_ns != event.source_time_ns) own_change_ns_ = now_ns;
}

void ParallelSession::find_stream_event() noexcept {
  const StreamState& state = writer_.get_state();
  if (std::exchange(install_ring_position_, state.install_ring_position) != state.install_ring_position) {
    writer_.flush_table();
    stream_event_ = kNoEvent;
    std::int64_t& time_ns = stream_event_.source_time_ns;
    for (std::uint32_t instrument_id = 0; instrument_id < state.instrument_count; ++instrument_id) {
      const InstrumentState entry = writer_.get_entry(instrument_id);
      if (entry.quote != InstrumentState{}.quote) time_ns = std::max(time_ns, entry.quote_time_ns);
      if (entry.volume != 0) time_ns = std::max(time_ns, entry.trade_time_ns);
    }
  }
  const auto get_update = [&](std::uint64_t age) {
    Record record;
    return writer_.read_record(state.ring_position - age, record) ? std::optional(record.update) : std::nullopt;
  };
  stream_event_ =
      find_newest_event(state.ring_position - state.install_ring_position, get_update).value_or(stream_event_);
}

std::pair<std::int64_t, std::int64_t> ParallelSession::find_source_times(std::int64_t now_ns) noexcept {
  find_own_event(now_ns);
  find_stream_event();
  return {own_event_.source_time_ns, stream_event_.source_time_ns};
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

bool ParallelSession::is_behind_stream(std::int64_t now_ns) noexcept {
  if (!is_parallel()) return false;
  const auto [own_time_ns, stream_time_ns] = find_source_times(now_ns);
  if (own_time_ns > stream_time_ns) return false;
  if (!is_replay_session(standby_.get_feed_position().session_id)) {
    if (own_time_ns == kNoTimeNs) return false;  // A live feed without any event has no value that could go back.
    const bool is_same_event =
        own_event_.kind == stream_event_.kind && own_event_.payload_words == stream_event_.payload_words;
    if (is_same_event && own_time_ns >= std::max(stream_time_ns, kNoTimeNs) - kSourceTimeToleranceNs) return false;
  }
  return own_time_ns < stream_time_ns || now_ns - own_change_ns_ < kMaxEventDurationNs;
}

}  // namespace furlong
