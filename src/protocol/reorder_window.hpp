#pragma once

#include "core/huge_page_allocator.hpp"
#include "protocol/wire.hpp"

namespace furlong {

// Holds updates that arrived after a hole. It keeps the newest `capacity` sequences.
class ReorderWindow {
 public:
  explicit ReorderWindow(std::uint64_t capacity) : entries_(capacity) {}

  [[nodiscard]] std::uint64_t get_capacity() const noexcept { return entries_.size(); }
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
    data.visit_updates(range.begin, [&](const Update& update, std::int64_t origin_time_ns) {
      Entry& entry = get_entry(sequence++);
      entry.update = update;
      entry.origin_time_ns = origin_time_ns;
    });
    held_.remove({0, oldest});
    held_.add(range);
    return true;
  }

  // Calls on_update(update, origin_time_ns) for the held run that starts at next_sequence, and forgets it and all
  // before it.
  template <typename OnUpdate>
  void release(std::uint64_t next_sequence, OnUpdate&& on_update) noexcept {
    if (held_.is_empty() || held_.get_ranges().front().begin > next_sequence) return;
    held_.remove({0, next_sequence});
    if (held_.is_empty() || held_.get_ranges().front().begin != next_sequence) return;
    const Range run = held_.get_ranges().front();
    for (std::uint64_t sequence = run.begin; sequence < run.end; ++sequence) {
      on_update(get_entry(sequence).update, get_entry(sequence).origin_time_ns);
    }
    held_.remove(run);
  }

 private:
  struct Entry {
    Update update;
    std::int64_t origin_time_ns = 0;
  };

  [[nodiscard]] Entry& get_entry(std::uint64_t sequence) noexcept { return entries_[sequence & (entries_.size() - 1)]; }

  HugePageVector<Entry> entries_;
  RangeSet held_{4096};
  std::uint64_t end_ = 0;
};

}  // namespace furlong
