#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "segment/clock_bound.hpp"
#include "segment/epoch_start.hpp"
#include "segment/feed_mark.hpp"
#include "segment/record.hpp"
#include "segment/stream_flags.hpp"
#include "segment/stream_position.hpp"

namespace furlong {

// Everything that the records before ring_position determine, apart from the table. A checkpoint holds its
// bytes, so a field that is added anywhere but at its end, its members included, changes the segment format.
struct StreamState : StreamPosition {
  std::uint64_t ring_position = 0;
  std::uint64_t install_ring_position = 0;  // The ring continues the table's last install from here.
  ClockBound clock_bound;
  std::uint64_t flags = 0;
  EpochStart epoch_start;
  std::uint64_t epoch_ring_position = 0;         // The records before it have the origin times of earlier epochs.
  std::uint64_t invalidation_ring_position = 0;  // After the last update that invalidated a single instrument.
  FeedMark feed_mark;
  std::uint64_t install_partial_count = 0;  // FeedPosition::partial_update_count at install_ring_position.
  Epoch previous_epoch;  // That of the records directly before epoch_ring_position. Zero after an install.
  // Later releases add fields here.

  // Without the feed time of any of its messages, it may be of an earlier use of the session start.
  [[nodiscard]] bool lacks_feed_mark() const noexcept {
    return feed_mark.next_sequence <= 1 &&
           get_feed_position().next_sequence > std::max<std::uint64_t>(coverage.complete_from, 1) &&
           !is_private_session(feed_session_id);
  }
  // Whether feed_mark would show that a feed from first_sequence on is of another use of the session start. That needs
  // a message in common, unless the stream has stopped exactly there. A late stream passes through every such
  // position, but a feed without messages has only joined where the stream already was.
  [[nodiscard]] bool is_mark_comparable(std::uint64_t first_sequence, bool has_messages) const noexcept {
    return feed_mark.next_sequence > first_sequence ||
           (first_sequence >= get_feed_position().next_sequence && (!has_messages || feed_mark.is_late == 0));
  }

  // Accounts for a plain record at `position`, and for the plain records before it, except for their feed and event
  // steps.
  void skip_plain(std::uint64_t position, std::uint64_t sequence, std::int64_t record_origin_time_ns) noexcept {
    ring_position = position + 1;
    next_sequence = sequence + 1;
    origin_time_ns = record_origin_time_ns;
  }

  // Accounts for the records from ring_position on: at least one, and only updates that advance() has no case for.
  // partial_count of them have kPartialStep. Only those of an unfinished event cost a branch.
  template <typename RecordType>
  void advance_run(std::span<const RecordType> records, std::uint64_t partial_count) noexcept {
    std::size_t closed_count = records.size();
    for (; closed_count != 0 && detail::continues_event(records[closed_count - 1].update); --closed_count)
      partial_count -= continues_message(records[closed_count - 1].update) ? 1 : 0;
    feed_sequence_offset -= partial_count;
    if (closed_count != 0) open_event_sequence = 0;
    for (const RecordType& record : records.subspan(closed_count)) {
      apply_feed_step(get_feed_step(record.update), record.sequence);
      apply_event_step(record.update, record.sequence);
    }
    skip_plain(ring_position + records.size() - 1, records.back().sequence, records.back().origin_time_ns);
  }

  // Accounts for the record at ring_position. Plain records may be skipped, by increasing ring_position alone, if a
  // later record is then passed here. The feed position is then wrong; SegmentView::find_feed_position has it.
  template <typename RecordType = Record>
  void advance(const RecordType& record) noexcept {
    const Update& update = record.update;
    ++ring_position;
    origin_time_ns = record.origin_time_ns;
    next_sequence = record.sequence + (is_control(update.kind) ? 0 : 1);
    apply_feed_step(get_feed_step(update), record.sequence);
    if (!is_control(update.kind)) apply_event_step(update, record.sequence);
    if (is_plain(update.kind) && update.instrument_id < instrument_count) [[likely]]
      return;
    if (has_instrument(update)) {
      if (detail::may_invalidate_instrument(update)) invalidation_ring_position = ring_position;
      instrument_count = std::max<std::uint64_t>(instrument_count, update.instrument_id + std::uint64_t{1});
    } else if (update.kind == UpdateKind::kFeedGap) {
      feed_gap = {record.sequence};
      coverage = {1, update.feed_gap.next_sequence, std::max(coverage.stated_loss, get_stated_loss(update))};
      set_feed_position({feed_session_id, coverage.complete_from});
    } else if (update.kind == kClockBoundRecord) {
      clock_bound = std::bit_cast<ClockBound>(update.payload_words);
    } else if (update.kind == kFlagsRecord) {
      flags = update.payload_words[0];
    } else if (update.kind == kEpochRecord) {
      previous_epoch = epoch;
      epoch = {update.payload_words[0], update.payload_words[1]};
      clock_bound.offset_ns = update.source_time_ns;
      clock_bound.valid_until_ns = static_cast<std::int64_t>(update.payload_words[2]);
      epoch_start = {.feed_generation = feed_generation};
      epoch_ring_position = ring_position;
    } else if (update.kind == kContinuationRecord) {
      epoch_start.continuations[update.flags % epoch_start.continuations.size()] = {
          {update.payload_words[0], update.payload_words[1]}, update.payload_words[2]};
    } else if (update.kind == kFeedMarkRecord) {
      feed_mark = FeedMark::from_record(update);
    } else if (update.kind == kEpochTimesRecord) {
      epoch_start.times = std::bit_cast<EpochTimes>(std::array{update.payload_words[0], update.payload_words[1]});
      epoch_start.feed_generation = feed_generation = std::max(feed_generation, update.payload_words[2]);
    }
  }
};

}  // namespace furlong
