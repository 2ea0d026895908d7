#pragma once

#include "os/page_population.hpp"
#include "segment/segment_writer.hpp"
#include "wire/wire.hpp"

namespace furlong {

// Holds updates that arrived after a hole. It keeps the newest `capacity` sequences.
class ReorderWindow {
 public:
  explicit ReorderWindow(std::uint64_t capacity) : entries_(capacity) {}

  [[nodiscard]] std::uint64_t get_capacity() const noexcept { return entries_.get_size(); }
  [[nodiscard]] const RangeSet& get_held() const noexcept { return held_; }

  void clear() noexcept {
    held_.clear();
    end_ = 0;
  }

  // Holds `range` of `data`. False if it had all of it already.
  bool insert(const DataMessage& data, Range range) noexcept {
    end_ = std::max(end_, range.end);
    const std::uint64_t oldest = end_ - std::min(end_, get_capacity());
    range.begin = std::max(range.begin, oldest);
    if (range.is_empty() || held_.contains(range)) return false;
    std::uint64_t sequence = range.begin;
    for (const TimedUpdate& timed : data.get_updates(range.begin)) get_entry(sequence++) = timed;
    held_.remove({0, oldest});
    held_.add(range);
    return true;
  }

  // The first sequence from next_sequence on that it does not hold.
  [[nodiscard]] std::uint64_t find_hole(std::uint64_t next_sequence) const noexcept {
    for (const Range& range : held_.get_ranges()) {
      if (range.end > next_sequence) return range.begin <= next_sequence ? range.end : next_sequence;
    }
    return next_sequence;
  }

  // `sequence` must be held.
  [[nodiscard]] const TimedUpdate& get_update(std::uint64_t sequence) const noexcept {
    return entries_.get_data()[sequence & (entries_.get_size() - 1)];
  }

  // Appends up to max_count held updates that continue `writer`, and forgets them and all before them.
  void release(SegmentWriter& writer, std::uint64_t max_count) noexcept {
    if (held_.is_empty()) return;
    const std::uint64_t begin = writer.get_state().next_sequence;
    const std::uint64_t count = std::min(find_hole(begin) - begin, max_count);
    writer.append_updates(count, [&](std::uint64_t index) -> const TimedUpdate& { return get_entry(begin + index); });
    held_.remove({0, begin + count});
  }

 private:
  [[nodiscard]] TimedUpdate& get_entry(std::uint64_t sequence) noexcept {
    return entries_[sequence & (entries_.get_size() - 1)];
  }

  UninitializedArray<TimedUpdate> entries_;
  RangeSet held_{4096};
  std::uint64_t end_ = 0;
};

}  // namespace furlong
