#pragma once

#include "protocol/publisher/retained_feed.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// Compares one session of a standby's own feed with the stream in its host's ring, whichever of them is ahead.
class StreamComparator {
 public:
  StreamComparator() = default;
  explicit StreamComparator(std::uint64_t first_feed_sequence) noexcept : next_sequence_(first_feed_sequence) {}

  // Compares the updates that both have and that it has not seen, if there are at least min_count. While they are far
  // apart, it compares only a sample, and only for a min_count of 1. The segment must have a table in the feed's
  // session.
  void compare_updates(const RetainedFeed& feed, const SegmentWriter& writer, std::uint64_t min_count) noexcept;

  void skip_to(std::uint64_t feed_sequence) noexcept {
    next_sequence_ = feed_sequence;
    ring_position_ = 0;
  }

  // The two feed handlers normalize differently, so neither may continue the other's table.
  [[nodiscard]] bool is_diverged() const noexcept { return is_diverged_; }
  [[nodiscard]] std::uint64_t get_match_count() const noexcept { return match_count_; }

 private:
  // For updates that the ring does not have, as after a snapshot. Only the newest ones are compared.
  void compare_with_table(const RetainedFeed& feed, const SegmentWriter& writer, const Range& range) noexcept;

  bool is_diverged_ = false;
  bool has_compared_table_ = false;
  std::uint64_t match_count_ = 0;
  std::uint64_t next_sequence_ = 0;  // Of the feed.
  std::uint64_t ring_position_ = 0;  // At or before that update, with only control records between.
};

}  // namespace furlong
