#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "protocol/publisher/retained_feed.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

[[nodiscard]] inline bool has_market_value(const Update& update) noexcept {
  using enum UpdateKind;
  const UpdateKind kind = update.kind;
  return kind == kQuote || kind == kTrade || kind == kStatus || kind == kTradeSummary || is_user_kind(kind);
}

// An update that the source has sent once, in the order of its feed.
[[nodiscard]] inline bool is_market_event(const Update& update) noexcept {
  return has_market_value(update) && (update.flags & kRefreshFlag) == 0;
}

// Instrument ids do not count, since each handler has its own.
[[nodiscard]] inline bool is_same_event(const Update& update, const Update& other) noexcept {
  return update.source_time_ns == other.source_time_ns && update.kind == other.kind &&
         update.payload_words == other.payload_words;
}

// A position in a feed without sequences. Source times alone are not one: they can be equal, late or ahead.
struct SourceTimeMark {
  std::int64_t max_time_ns = kNoTimeNs;  // Of the last few market events.
  std::optional<Update> last_event;      // Empty if only a table is known. It is no market event in the mark of a tail.
  // Some of the events before it that have its source time. With coarse times, one event can equal an earlier one.
  std::array<Update, 7> tied_events{};
  std::size_t tied_count = 0;

  // False for the mark of a table or a tail, whose time can be that of a handler's own clock.
  [[nodiscard]] bool has_market_event() const noexcept { return last_event && is_market_event(*last_event); }
  [[nodiscard]] bool is_last_event(const Update& update) const noexcept {
    return last_event ? is_same_event(update, *last_event) : update.source_time_ns == max_time_ns;
  }
};

// Decides whether a standby's feed has reached a stream of another session: it has had the stream's last market event,
// or one with a higher source time than any of the stream's.
class SourceTimeProgress {
 public:
  SourceTimeProgress(const RetainedFeed& feed, SegmentWriter& writer) noexcept : feed_(feed), writer_(writer) {}

  // Call both about once a millisecond. A sample of the stream reads only its last few market events.
  void sample_stream(std::int64_t now_ns) noexcept;
  void sample_feed(std::int64_t now_ns) noexcept;
  // The stream's tail is what follows its last market event: refreshes, which can have the values of events that its
  // handler has lost, and updates that end values. True if that has a source time that the feed may not have reached.
  [[nodiscard]] bool has_later_tail() const noexcept {
    return stream_.tail.last_event && stream_.tail.max_time_ns >= stream_.latest.mark.max_time_ns &&
           // Only an event's source time shows whether later events can pass it.
           stream_.event_time_ns != kNoTimeNs && stream_.event_time_ns != 0;
  }
  // True if the tail has a feed gap, an invalidation, a reused id or a new table.
  [[nodiscard]] bool has_loss_in_tail() const noexcept { return stream_.has_loss; }
  // True if the tail's source time is too high for the clock of the stream's events.
  [[nodiscard]] bool has_other_clock_in_tail(std::int64_t now_ns) const noexcept {
    return stream_.tail.max_time_ns > get_tail_limit_ns(now_ns);
  }
  void adopt_tail(std::int64_t now_ns) noexcept;  // As a further mark to reach, if has_later_tail().
  void forget_stream() noexcept { stream_ = {}; }
  void forget_feed() noexcept { own_mark_ = {}; }

  [[nodiscard]] bool is_behind() const noexcept { return lacks_event() || !stream_.adopted_tail.is_reached; }
  [[nodiscard]] bool lacks_event() const noexcept { return !stream_.latest.is_reached || !stream_.earlier.is_reached; }
  // True if a market event that arrives at this time ends the wait for the adopted tail.
  [[nodiscard]] bool is_tail_timed_out(std::int64_t event_arrival_ns) const noexcept;
  // The highest one that the feed has to reach.
  [[nodiscard]] const SourceTimeMark& get_stream_mark() const noexcept {
    const SourceTimeMark* mark = &stream_.latest.mark;
    for (const Target* target : {&stream_.earlier, &stream_.adopted_tail}) {
      if (!target->is_reached && target->mark.max_time_ns > mark->max_time_ns) mark = &target->mark;
    }
    return *mark;
  }
  // Only an event with a higher source time is known to follow all of the stream's.
  [[nodiscard]] std::int64_t get_peak_time_ns() const noexcept {
    return std::max(get_stream_mark().max_time_ns, std::ranges::max(stream_.peak_times_ns));
  }
  [[nodiscard]] SourceTimeMark make_floor_mark() const noexcept {
    SourceTimeMark mark = lacks_event() ? stream_.latest.mark : stream_.adopted_tail.mark;
    mark.max_time_ns = get_peak_time_ns();
    return mark;
  }
  [[nodiscard]] std::int64_t get_own_time_ns() const noexcept {
    return std::max(own_mark_.max_time_ns, stream_.latest.is_reached ? stream_.latest.mark.max_time_ns : kNoTimeNs);
  }
  // When the feed's last market event arrived, or shortly after.
  [[nodiscard]] std::int64_t get_own_event_arrival_ns() const noexcept { return own_event_arrival_ns_; }

 private:
  // A mark of the stream, and the search for it in the feed.
  struct Target {
    SourceTimeMark mark;
    std::int64_t sample_ns = kNoTimeNs;
    bool is_reached = true;
    bool has_max_time = false;
    bool has_last_event = false;
    unsigned found_tied_events = 0;        // A bit for each.
    std::uint64_t searched_end_index = 0;  // In the retained feed.
  };
  struct Stream {
    Target latest;
    // The highest source times of the events since period_start_ns, and of those in the period before it.
    std::array<std::int64_t, 2> peak_times_ns{kNoTimeNs, kNoTimeNs};
    std::int64_t period_start_ns = kNoTimeNs;
    std::uint64_t sampled_ring_position = 0;
    std::optional<std::uint64_t> install_ring_position;  // Of the table that `latest` belongs to.
    // A late trade, or the old values after a restart or a feed gap, lower the mark. This is the higher one before
    // that, until the feed reaches it, or the stream has had lower events for some time since first_lower_event_ns.
    Target earlier;
    std::optional<std::int64_t> first_lower_event_ns;
    SourceTimeMark tail;  // Its updates with the highest source time.
    // It never replaces `latest`, because a feed can have an update of the tail before the stream's last event.
    Target adopted_tail;
    std::uint64_t sampled_instrument_count = 0;
    bool has_loss = false;
    std::int64_t event_time_ns = kNoTimeNs;  // The max_time_ns of the last sample with a market event.
    std::int64_t event_sample_ns = kNoTimeNs;
  };

  [[nodiscard]] bool is_adopted_tail_expired() const noexcept;
  [[nodiscard]] SourceTimeMark read_table_mark() noexcept;
  // Of the records since the last sample. Empty if they have no market event. It also samples the tail.
  [[nodiscard]] std::optional<SourceTimeMark> read_ring_mark() noexcept;
  void extend_tail(const Update& update) noexcept;
  [[nodiscard]] std::int64_t get_tail_limit_ns(std::int64_t now_ns) const noexcept;
  void set_stream_mark(const SourceTimeMark& mark, std::int64_t now_ns) noexcept;
  void age_peak_times(std::int64_t now_ns) noexcept;  // At each new event of the stream or the feed.
  void update_target(Target& target, std::int64_t now_ns) const noexcept;

  const RetainedFeed& feed_;
  SegmentWriter& writer_;
  Stream stream_;
  SourceTimeMark own_mark_;
  std::int64_t own_event_arrival_ns_ = kNoTimeNs;
  std::int64_t own_time_arrival_ns_ = kNoTimeNs;  // Of the first of its events that have the last one's source time.
};

}  // namespace furlong
