#pragma once

#include "protocol/failover/retained_feed.hpp"
#include "protocol/state_table.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// Source times and flags may differ. An invalidation stands for a bad update, and says nothing about its id or content.
[[nodiscard]] inline bool has_same_content(const Update& left, const Update& right) noexcept {
  if (left.kind != right.kind || left.kind == UpdateKind::kInvalidation) [[unlikely]]
    return left.kind == right.kind;
  // A handler may leave the bytes after a status uninitialized.
  return left.instrument_id == right.instrument_id &&
         (std::bit_cast<Symbol>(left.payload_words) == std::bit_cast<Symbol>(right.payload_words) ||
          (left.kind == UpdateKind::kStatus && left.status == right.status));
}

[[nodiscard]] inline bool has_valid_symbol(const InstrumentState& entry, const StreamPosition& position) noexcept {
  return (detail::get_valid_fields(entry, position.feed_gap) & kDefinitionValid) != 0;
}

// Compares one session of a standby's own feed with the stream in its host's segment, whichever of them is ahead. The
// segment must have a table in that session.
//
// Invariant: unless is_diverged(), each record before ring_position_ matched the feed's, was skipped, or precedes the
// feed.
class StreamComparator {
 public:
  // Compares every update that both have and that it has not seen, if the ring has at least min_count new records.
  // It stops after max_count records.
  void compare_updates(const RetainedFeed& feed, const SegmentWriter& writer, std::uint64_t min_count,
                       std::uint64_t max_count = UINT64_MAX) noexcept;
  // The most records of the ring, or updates of `feed`, that follow the compared ones. UINT64_MAX if unknown.
  [[nodiscard]] std::uint64_t measure_lag(const RetainedFeed& feed, const SegmentWriter& writer) const noexcept {
    const std::optional<std::uint64_t> index = find_feed_index(feed);
    return index ? std::max(writer.get_state().ring_position - ring_position_, feed.get_indexes().end - *index)
                 : UINT64_MAX;
  }
  // The first update of `feed` that it has yet to compare.
  [[nodiscard]] std::optional<std::uint64_t> find_feed_index(const RetainedFeed& feed) const noexcept {
    return feed.find_index(position_);
  }
  // False if the distance between the two would leave the result of compare_symbols open.
  [[nodiscard]] bool can_compare_symbols(const RetainedFeed& feed, const SegmentWriter& writer) const noexcept {
    return find_feed_index(feed) && writer.has_same_symbols_since(ring_position_);
  }
  // Compares the symbol of each id, and the id of each symbol, that both tables know. `table` has `feed` at least up to
  // find_feed_index. Unless is_feed_shared, symbols from before a feed gap count too. Returns can_compare_symbols.
  [[nodiscard]] bool compare_symbols(const StateTable& table, const RetainedFeed& feed, SegmentWriter& writer,
                                     bool is_feed_shared = false) noexcept;
  // True if the difference is a symbol from before its own feed gap, which may have moved to another id in that gap.
  [[nodiscard]] bool has_moved_symbol() const noexcept { return moved_symbol_.has_value(); }
  // Ends that difference if `table` now has the symbol at the stream's id. All symbols are then compared again.
  void confirm_moved_symbol(const StateTable& table) noexcept;
  // Continues after the segment's records, which are this feed's own.
  void skip_records(const StreamState& segment) noexcept;
  // After a difference, compares again from the segment's end. is_diverged ends once enough messages had no other.
  void resume_comparison(const StreamState& segment) noexcept;

  // The two feed handlers normalize differently, so neither may continue the other's table.
  [[nodiscard]] bool is_diverged() const noexcept { return is_diverged_ || position_.next_sequence < difference_end_; }
  // Only the source times or flags differ, which costs a snapshot on the hosts that are ahead of a takeover.
  [[nodiscard]] bool has_other_details() const noexcept { return has_other_details_; }
  // An update or a symbol has shown that both give an instrument the same id.
  [[nodiscard]] bool has_match() const noexcept { return match_sequence_ != kNoMatch; }
  // Equals the segment's next_sequence only if it has compared every update since the table was empty.
  [[nodiscard]] std::uint64_t get_matched_end() const noexcept { return matched_end_; }
  // The stream has had updates that it could not compare: those before a snapshot or a lap of the ring.
  [[nodiscard]] bool has_skipped_updates() const noexcept { return has_skipped_updates_; }
  void clear_skipped_updates() noexcept { has_skipped_updates_ = false; }
  // It has skipped records that may have definitions, and compare_symbols has had no result since.
  [[nodiscard]] bool needs_symbol_check() const noexcept { return needs_symbol_check_; }
  // For symbols that the feed's table has from a snapshot, and not from a message.
  void require_symbol_check() noexcept { needs_symbol_check_ = true; }

 private:
  static constexpr std::uint64_t kNoMatch = UINT64_MAX;

  void skip_uncompared_records(const SegmentWriter& writer) noexcept;

  std::uint64_t checked_instrument_count_ = 0;  // The segment's, at the last result of compare_symbols.
  bool has_skipped_updates_ = false;
  bool needs_symbol_check_ = false;
  bool is_diverged_ = false;
  std::optional<std::pair<Symbol, std::uint32_t>> moved_symbol_;  // With the stream's id.
  std::uint64_t difference_end_ = 0;                              // A feed sequence.
  std::uint64_t matched_end_ = 0;
  bool has_other_details_ = false;
  std::uint64_t match_sequence_ = kNoMatch;  // The stream had shown equal ids by the update with this sequence.
  Epoch epoch_;
  std::uint64_t ring_position_ = 0;
  FeedPosition position_;  // The stream's, before that record.
  // That record, while the feed has not reached it. Otherwise a feed that trails by a whole ring would never be
  // compared.
  std::optional<Record> awaited_record_;
};

}  // namespace furlong
