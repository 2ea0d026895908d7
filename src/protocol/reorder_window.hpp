#pragma once

#include "core/page_population.hpp"
#include "protocol/wire.hpp"
#include "segment/segment_writer.hpp"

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
    const auto read_update = data.make_reader(range.begin);
    for (std::uint64_t index = 0; index < range.get_size(); ++index)
      get_entry(range.begin + index) = read_update(index);
    held_.remove({0, oldest});
    held_.add(range);
    return true;
  }

  // Appends the held run that continues `writer`, and forgets it and all before it.
  void release(SegmentWriter& writer) noexcept {
    const std::uint64_t next_sequence = writer.get_state().next_sequence;
    if (held_.is_empty() || held_.get_ranges().front().begin > next_sequence) return;
    held_.remove({0, next_sequence});
    if (held_.is_empty() || held_.get_ranges().front().begin != next_sequence) return;
    const Range run = held_.get_ranges().front();
    writer.append_updates(run.get_size(),
                          [&](std::uint64_t index) -> const TimedUpdate& { return get_entry(run.begin + index); });
    held_.remove(run);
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
