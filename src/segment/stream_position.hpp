#pragma once

#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/feed_event.hpp"
#include "segment/feed_order.hpp"

namespace furlong {

// The part of a stream's state that is the same on every host, apart from the table.
struct StreamPosition {
  Epoch epoch;
  std::uint64_t next_sequence = 1;
  std::int64_t origin_time_ns = kNoTimeNs;
  std::uint64_t feed_generation = 0;
  std::uint64_t feed_session_id = 0;
  // Feed sequence minus stream sequence, modulo 2^64. Unlike the feed sequence itself, it costs nothing for a message
  // of one update, and it gives a reader that skips updates an upper bound.
  std::uint64_t feed_sequence_offset = 0;
  detail::FeedGapMark feed_gap;
  std::uint64_t instrument_count = 0;  // The highest id of any update, plus one.
  // Records do not advance it. It is exact in a writer, in a snapshot and in a StateTable.
  std::uint64_t former_symbol_count = 0;
  FeedCoverage coverage;
  // The last message of which only some updates were included, and their number.
  std::uint64_t partial_feed_sequence = 0;
  std::uint64_t partial_update_count = 0;
  // The first sequence of a feed event of which only some updates were included, or 0. An entry with this sequence or a
  // later one has a part of that event.
  std::uint64_t open_event_sequence = 0;

  [[nodiscard]] bool is_in_session(std::uint64_t session_id, std::uint64_t generation) const noexcept {
    return feed_session_id == session_id && feed_generation == generation;
  }
  [[nodiscard]] std::uint64_t get_entry_count() const noexcept { return instrument_count + former_symbol_count; }
  [[nodiscard]] FeedPosition get_feed_position() const noexcept {
    const std::uint64_t feed_sequence = next_sequence + feed_sequence_offset;
    return {feed_session_id, feed_sequence, feed_sequence == partial_feed_sequence ? partial_update_count : 0};
  }
  void set_feed_position(const FeedPosition& position) noexcept {
    feed_session_id = position.session_id;
    feed_sequence_offset = position.next_sequence - next_sequence;
    partial_feed_sequence = position.next_sequence;
    partial_update_count = position.partial_update_count;
  }
  [[nodiscard]] StateVersion get_version() const noexcept {
    return {feed_generation, get_feed_position(), coverage.stated_loss};
  }

  // Every update of the stream must be passed here, in order.
  void apply_event_step(const Update& update, std::uint64_t sequence) noexcept {
    const std::uint64_t first_sequence = open_event_sequence != 0 ? open_event_sequence : sequence;
    open_event_sequence = detail::continues_event(update) ? first_sequence : 0;
  }
  // Accounts for the feed step of the update with `sequence`, in any order relative to next_sequence.
  void apply_feed_step(std::uint16_t step, std::uint64_t sequence) noexcept {
    if (step == detail::kFinalStep) [[likely]]
      return;
    --feed_sequence_offset;
    const std::uint64_t feed_sequence = sequence + 1 + feed_sequence_offset;
    partial_update_count = feed_sequence == partial_feed_sequence ? partial_update_count + 1 : 1;
    partial_feed_sequence = feed_sequence;
  }
};

}  // namespace furlong
