#include "protocol/publisher/source_time_progress.hpp"

#include <utility>

namespace furlong {
namespace {

constexpr std::uint64_t kSampleCount = 64;
// A mark that has lasted this long is searched for in more of the feed: in at least kMinSearchCount updates, and as far
// back as kSearchDurationNs before the stream had it.
constexpr std::int64_t kSearchDelayNs = 5 * kMillisecondNs;
constexpr std::int64_t kSearchDurationNs = kSecondNs;
constexpr std::uint64_t kMinSearchCount = 1U << 14U;
constexpr std::uint64_t kMaxSearchCount = 1U << 20U;
// Lower source times that last longer are no opening or late report: the higher one was wrong, or of another day.
constexpr std::int64_t kEarlierMarkTimeoutNs = 2 * kSecondNs;
// The coarsest source times that are assumed. Equal ones that last longer have no order.
constexpr std::int64_t kMaxResolutionNs = kSecondNs;
// Without that order, a feed that lacks the stream's last event this long after the stream had it has missed it.
constexpr std::int64_t kMaxUnorderedLagNs = 2 * kSecondNs;
// An update that is further ahead of the last event's source time plus the time since then has another clock.
constexpr std::int64_t kMaxTailLeadNs = 2 * kSecondNs;

void add_tied_event(SourceTimeMark& mark, const Update& update) noexcept {
  if (update.source_time_ns == mark.last_event->source_time_ns && !mark.is_last_event(update) &&
      mark.tied_count != mark.tied_events.size())
    mark.tied_events[mark.tied_count++] = update;
}

// Of the last `count` updates. get_update(age) is empty for one that is gone. Empty without a market event.
template <typename GetUpdate>
std::optional<SourceTimeMark> find_mark(std::uint64_t count, GetUpdate get_update) noexcept {
  SourceTimeMark mark;
  for (std::uint64_t age = 1; age <= std::min(kSampleCount, count); ++age) {
    const std::optional<Update> update = get_update(age);
    if (!update || !is_market_event(*update)) continue;
    if (!mark.last_event) mark.last_event = update;
    add_tied_event(mark, *update);
    mark.max_time_ns = std::max(mark.max_time_ns, update->source_time_ns);
  }
  return mark.last_event ? std::optional(mark) : std::nullopt;
}

bool has_same_last_event(const SourceTimeMark& mark, const SourceTimeMark& other) noexcept {
  return mark.last_event && other.last_event && mark.last_event->instrument_id == other.last_event->instrument_id &&
         mark.is_last_event(*other.last_event);
}

bool has_same_tied_event(const SourceTimeMark& mark, const SourceTimeMark& other) noexcept {
  return mark.tied_count == 0 || is_same_event(mark.tied_events[0], other.tied_events[0]);
}

std::int64_t get_last_time_ns(const SourceTimeMark& mark) noexcept {
  return mark.last_event ? mark.last_event->source_time_ns : kNoTimeNs;
}

}  // namespace

SourceTimeMark SourceTimeProgress::read_table_mark() noexcept {
  writer_.flush_table();
  std::int64_t time_ns = kNoTimeNs;
  for (std::uint32_t instrument_id = 0; instrument_id < writer_.get_state().instrument_count; ++instrument_id) {
    const InstrumentState entry = writer_.get_entry(instrument_id);
    if (entry.quote != InstrumentState{}.quote) time_ns = std::max(time_ns, entry.quote_time_ns);
    if (entry.volume != 0) time_ns = std::max(time_ns, entry.trade_time_ns);
    detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
      time_ns = std::max(time_ns, writer_.load_user_value(instrument_id, kind_index).source_time_ns);
    });
  }
  return {time_ns, std::nullopt};
}

void SourceTimeProgress::set_stream_mark(const SourceTimeMark& mark, std::int64_t now_ns) noexcept {
  const Target previous = std::exchange(stream_.latest, {mark, now_ns, mark.max_time_ns == kNoTimeNs});
  // A table keeps a wrong source time for long, so any later event replaces its mark.
  const bool is_replaced = mark.has_market_event() && !previous.mark.has_market_event();
  if (!previous.is_reached && !is_replaced && previous.mark.max_time_ns > mark.max_time_ns &&
      (stream_.earlier.is_reached || previous.mark.max_time_ns > stream_.earlier.mark.max_time_ns)) {
    stream_.earlier = previous;
    stream_.first_lower_event_ns.reset();
  }
  if (!mark.has_market_event()) return;
  stream_.adopted_tail = {};
  stream_.event_time_ns = mark.max_time_ns;
  stream_.event_sample_ns = now_ns;
  age_peak_times(now_ns);
  stream_.peak_times_ns[0] = std::max(stream_.peak_times_ns[0], mark.max_time_ns);
}

void SourceTimeProgress::extend_tail(const Update& update) noexcept {
  const bool reuses_id = update.kind == UpdateKind::kDefinition && (update.flags & kRefreshFlag) == 0 &&
                         update.instrument_id < stream_.sampled_instrument_count;
  const bool ends_values = reuses_id || (update.kind == UpdateKind::kInvalidation && !detail::is_placeholder(update));
  stream_.has_loss |= ends_values || update.kind == UpdateKind::kFeedGap;
  if (!ends_values && !has_market_value(update)) return;
  SourceTimeMark& tail = stream_.tail;
  if (tail.last_event && update.source_time_ns <= tail.max_time_ns) return add_tied_event(tail, update);
  tail.max_time_ns = update.source_time_ns;
  tail.last_event = update;
  tail.tied_count = 0;
}

std::int64_t SourceTimeProgress::get_tail_limit_ns(std::int64_t now_ns) const noexcept {
  std::int64_t limit_ns = 0;
  const bool has_limit =
      stream_.event_time_ns != kNoTimeNs &&
      !__builtin_add_overflow(stream_.event_time_ns, now_ns - stream_.event_sample_ns + kMaxTailLeadNs, &limit_ns);
  return has_limit ? limit_ns : INT64_MAX;
}

void SourceTimeProgress::adopt_tail(std::int64_t now_ns) noexcept {
  if (!has_later_tail()) return;
  SourceTimeMark mark = std::exchange(stream_.tail, {});
  mark.max_time_ns = std::min(mark.max_time_ns, get_tail_limit_ns(now_ns));
  if (!stream_.adopted_tail.is_reached && mark.max_time_ns < stream_.adopted_tail.mark.max_time_ns) return;
  stream_.adopted_tail = {mark, now_ns, false};
}

// The feed's events may never pass the tail's source time, if that is of another clock or day, or if theirs is
// constant.
bool SourceTimeProgress::is_adopted_tail_expired() const noexcept {
  return own_event_arrival_ns_ - own_time_arrival_ns_ > kMaxUnorderedLagNs || is_tail_timed_out(own_event_arrival_ns_);
}

bool SourceTimeProgress::is_tail_timed_out(std::int64_t event_arrival_ns) const noexcept {
  return event_arrival_ns - stream_.adopted_tail.sample_ns > kMaxUnorderedLagNs;
}

void SourceTimeProgress::age_peak_times(std::int64_t now_ns) noexcept {
  if (now_ns - stream_.period_start_ns <= kEarlierMarkTimeoutNs) return;
  stream_.peak_times_ns = {kNoTimeNs, stream_.peak_times_ns[0]};
  stream_.period_start_ns = now_ns;
}

std::optional<SourceTimeMark> SourceTimeProgress::read_ring_mark() noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t begin =
      std::max(std::exchange(stream_.sampled_ring_position, state.ring_position), state.install_ring_position);
  const auto read_update = [&](std::uint64_t position) {
    Record record;
    return writer_.read_record(position, record) ? std::optional(record.update) : std::nullopt;
  };
  // After a stall of this process, any number of heartbeats and refreshes can follow the last event.
  std::optional<SourceTimeMark> mark;
  std::uint64_t end = state.ring_position;
  for (; end > begin; --end) {
    const std::optional<Update> update = read_update(end - 1);
    if (!update) {
      stream_.has_loss = true;  // The overwritten records may have had one.
      return read_table_mark();
    }
    if (!is_market_event(*update)) continue;
    mark = find_mark(end - state.install_ring_position, [&](std::uint64_t age) { return read_update(end - age); });
    stream_.tail = {};
    stream_.has_loss = false;
    break;
  }
  for (; end < state.ring_position; ++end) extend_tail(read_update(end).value_or(Update{}));
  stream_.sampled_instrument_count = state.instrument_count;
  return mark;
}

void SourceTimeProgress::sample_stream(std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  if (std::exchange(stream_.install_ring_position, state.install_ring_position) != state.install_ring_position) {
    if (std::exchange(stream_.has_loss, true)) adopt_tail(now_ns);
    stream_.tail = {};
    stream_.sampled_instrument_count = 0;
    set_stream_mark(read_table_mark(), now_ns);
    stream_.first_lower_event_ns.reset();
  }
  const std::optional<SourceTimeMark> mark = read_ring_mark();
  if (!mark) return;
  set_stream_mark(*mark, now_ns);
  stream_.first_lower_event_ns = stream_.first_lower_event_ns.value_or(now_ns);
  if (now_ns - *stream_.first_lower_event_ns > kEarlierMarkTimeoutNs) stream_.earlier = {};
}

void SourceTimeProgress::sample_feed(std::int64_t now_ns) noexcept {
  const Range indexes = feed_.get_indexes();
  const auto get_update = [&](std::uint64_t age) { return std::optional(feed_.get_entry(indexes.end - age).update); };
  const std::optional<SourceTimeMark> mark = find_mark(indexes.get_size(), get_update);
  if (mark && (!has_same_last_event(*mark, own_mark_) || !has_same_tied_event(*mark, own_mark_))) {
    own_event_arrival_ns_ = feed_.get_entry(indexes.end - 1).origin_time_ns;
    if (get_last_time_ns(*mark) != get_last_time_ns(own_mark_)) own_time_arrival_ns_ = own_event_arrival_ns_;
    own_mark_ = *mark;
    age_peak_times(now_ns);
  }
  if (is_adopted_tail_expired()) stream_.adopted_tail = {};
  for (Target* target : {&stream_.adopted_tail, &stream_.latest, &stream_.earlier}) {
    if (!target->is_reached) update_target(*target, now_ns);
  }
}

void SourceTimeProgress::update_target(Target& target, std::int64_t now_ns) const noexcept {
  const SourceTimeMark& mark = target.mark;
  const std::int64_t own_time_ns = get_last_time_ns(own_mark_);
  // Venues' clocks differ, so the stream may have had an event with a higher source time before its mark.
  const bool is_timed_out =
      now_ns - own_time_arrival_ns_ > kMaxResolutionNs && now_ns - target.sample_ns > kMaxUnorderedLagNs;
  target.is_reached = own_time_ns == mark.max_time_ns ? is_timed_out : own_time_ns > get_peak_time_ns();
  const Range indexes = feed_.get_indexes();
  const bool is_search_due = now_ns - target.sample_ns >= kSearchDelayNs;
  const std::uint64_t count = std::min(
      {indexes.get_size(), indexes.end - target.searched_end_index, is_search_due ? kMaxSearchCount : kSampleCount});
  if (is_search_due) target.searched_end_index = indexes.end;
  for (std::uint64_t age = 1; age <= count && !target.is_reached; ++age) {
    const RetainedFeed::Entry& entry = feed_.get_entry(indexes.end - age);
    if (age > kMinSearchCount && entry.origin_time_ns < target.sample_ns - kSearchDurationNs) break;
    if (entry.update.kind == UpdateKind::kDefinition && (!mark.last_event || mark.has_market_event())) continue;
    target.has_max_time |= entry.update.source_time_ns == mark.max_time_ns;
    target.has_last_event |= mark.is_last_event(entry.update);
    for (std::size_t index = 0; index < mark.tied_count; ++index)
      target.found_tied_events |= (is_same_event(entry.update, mark.tied_events[index]) ? 1U : 0U) << index;
    target.is_reached =
        target.has_max_time && target.has_last_event && target.found_tied_events + 1 == 1U << mark.tied_count;
  }
}

}  // namespace furlong
