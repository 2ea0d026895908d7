#include "protocol/publisher/parallel_session.hpp"

namespace furlong {
namespace {

// Between two calls of find_progress, a quiet market adds fewer heartbeats than this.
constexpr std::uint64_t kMaxSearchCount = 64;
// The check reads both tables, which delays the standby's own readers.
constexpr std::int64_t kCheckIntervalNs = 5 * kMillisecondNs;
// A feed that has only heartbeats for this long has probably missed the stream's last updates.
constexpr std::int64_t kCatchUpTimeoutNs = 150 * kMillisecondNs;
// A feed that has advanced within this time is still catching up. Waiting for it costs no field.
constexpr std::int64_t kMinQuietNs = 50 * kMillisecondNs;

// Of the last `count` updates, the newest market event among those with the highest source time. get_update(age) is
// empty for one that is gone.
template <typename GetUpdate>
std::optional<Update> find_newest_event(std::uint64_t count, GetUpdate get_update) noexcept {
  std::optional<Update> newest;
  for (std::uint64_t age = 1; age <= std::min(kMaxSearchCount, count); ++age) {
    const std::optional<Update> update = get_update(age);
    if (update && SourceTimeFloor::is_market_event(*update) &&
        (!newest || update->source_time_ns > newest->source_time_ns))
      newest = update;
  }
  return newest;
}

}  // namespace

void ParallelSession::find_own_event() noexcept {
  const RetainedFeed& feed = standby_.get_retained_feed();
  const Range indexes = feed.get_indexes();
  const auto get_update = [&](std::uint64_t age) { return std::optional(feed.get_entry(indexes.end - age).update); };
  const std::optional<Update> event = find_newest_event(indexes.get_size(), get_update);
  if (event && std::exchange(own_event_, *event).source_time_ns != event->source_time_ns)
    own_change_ns_ = feed.get_entry(indexes.end - 1).origin_time_ns;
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

std::pair<std::int64_t, std::int64_t> ParallelSession::find_progress() noexcept {
  if (are_both_replays()) {
    return {static_cast<std::int64_t>(standby_.get_feed_position().next_sequence),
            static_cast<std::int64_t>(writer_.get_state().get_feed_position().next_sequence)};
  }
  find_own_event();
  find_stream_event();
  return {own_event_.source_time_ns, stream_event_.source_time_ns};
}

std::uint64_t ParallelSession::get_resume_sequence() const noexcept {
  const FeedPosition stream = writer_.get_state().get_feed_position();
  const std::uint64_t own_id = standby_.get_feed_position().session_id;
  if (own_id == stream.session_id || !are_replays_of_one_input(own_id, stream.session_id)) return 0;
  const bool has_advanced = writer_.get_state().clock_bound.is_known() && start_ns_ < get_data_time_ns();
  return has_advanced || !is_new_run_ ? stream.next_sequence : 0;
}

// Any other feed that started after the stream's last data is its successor, and has nothing to catch up with.
bool ParallelSession::is_parallel() const noexcept {
  if (get_resume_sequence() != 0) return true;
  const StreamState& state = writer_.get_state();
  const std::uint64_t own_id = standby_.get_feed_position().session_id;
  return writer_.has_table() && state.feed_session_id != own_id && is_private_session(state.feed_session_id | own_id) &&
         start_ns_ < get_data_time_ns();
}

std::int64_t ParallelSession::get_data_time_ns() const noexcept {
  const StreamState& state = writer_.get_state();
  return state.clock_bound.is_known() ? state.origin_time_ns + state.clock_bound.offset_ns : kMaxTimeNs;
}

template <typename Visit>
void ParallelSession::visit_older_fields(Visit visit) noexcept {
  // A table has no time for a status, so only one that arrived after the stream's last data counts as newer.
  std::fill(has_new_status_.begin(), has_new_status_.end(), false);
  const RetainedFeed& feed = standby_.get_retained_feed();
  for (Range range = feed.get_indexes(); !range.is_empty(); --range.end) {
    const RetainedFeed::Entry& entry = feed.get_entry(range.end - 1);
    const std::int64_t time_ns = entry.update.source_time_ns;
    if (entry.origin_time_ns <= get_data_time_ns() && time_ns <= stream_event_.source_time_ns) break;
    if (entry.update.kind == UpdateKind::kStatus && time_ns >= stream_event_.source_time_ns)
      has_new_status_[entry.update.instrument_id] = true;
  }
  writer_.flush_table();
  StateTable& table = standby_.apply_pending_updates();
  const StreamState& segment = writer_.get_state();
  for (std::uint32_t stream_id = 0; stream_id < segment.instrument_count; ++stream_id) {
    const InstrumentState entry = writer_.get_entry(stream_id);
    const std::uint32_t own_id =
        entry.is_defined != 0 ? table.synchronize_directory().find_id(entry.symbol) : SymbolDirectory::kNoId;
    if (own_id == SymbolDirectory::kNoId) continue;
    const InstrumentState& own = table.get_entries()[own_id];
    unsigned fields = own.volume < entry.volume ? kVolumeValid : 0U;
    if (own.quote != entry.quote && own.quote_time_ns <= entry.quote_time_ns) fields |= kQuoteValid;
    if (own.last_trade != entry.last_trade && own.trade_time_ns <= entry.trade_time_ns) fields |= kTradeValid;
    if (own.status != entry.status && !has_new_status_[own_id]) fields |= kStatusValid;
    detail::visit_user_kinds(entry.user_kinds & own.user_kinds, [&](std::uint32_t kind_index) {
      const UserValue value = writer_.load_user_value(stream_id, kind_index);
      const UserValue own_value = table.get_user_values().get_value(own_id, kind_index);
      if (own_value.payload != value.payload && own_value.source_time_ns <= value.source_time_ns)
        fields |= kUserValuesValid;
    });
    fields &= detail::get_valid_fields(own, table.get_position().feed_gap);
    // A value that the stream has since invalidated still supersedes that of a feed which is behind.
    if (own_event_.source_time_ns >= stream_event_.source_time_ns) {
      fields &= detail::get_valid_fields(entry, segment.feed_gap);
    } else if (entry.status == TradingStatus::kUnspecified) {
      fields &= ~kStatusValid;
    }
    if (fields != 0) visit(own_id, static_cast<std::uint8_t>(fields));
  }
}

bool ParallelSession::prepare_takeover(bool is_stream_silent, std::int64_t now_ns) noexcept {
  if (!is_parallel()) return true;
  const auto progress = find_progress();
  const auto [own_progress, stream_progress] = progress;
  if (is_replay_session(standby_.get_feed_position().session_id)) return own_progress >= stream_progress;
  if (own_progress < stream_progress) {
    if (now_ns < next_check_ns_) return false;
    next_check_ns_ = now_ns + kCheckIntervalNs;
    if (std::exchange(checked_progress_, progress) != progress || !is_stream_silent) progress_change_ns_ = now_ns;
    if (now_ns - own_change_ns_ < kMinQuietNs) return false;
    bool has_older_field = false;
    visit_older_fields([&](std::uint32_t /*instrument_id*/, std::uint8_t /*fields*/) { has_older_field = true; });
    if (has_older_field && now_ns - progress_change_ns_ < kCatchUpTimeoutNs) return false;
    floor_.start(stream_progress, writer_, standby_.apply_pending_updates().get_entries());
  }
  visit_older_fields([&](std::uint32_t instrument_id, std::uint8_t fields) {
    standby_.apply_pending_updates().apply(std::array{make_invalidation(instrument_id, 0, fields)});
  });
  return true;
}

}  // namespace furlong
