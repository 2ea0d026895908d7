#pragma once

#include <algorithm>
#include <cstdint>

#include "furlong/detail/poll_batch.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Estimates how far the writer is ahead, without loading its cursor, and chooses the size of each read from that.
// Near the writer each slot is a cache miss, for which the updates before it must not wait, so the reader takes one
// slot at a time. Further behind it takes more, which overlaps the misses on its own state.
class ReadPlanner {
 public:
  static constexpr std::uint64_t kMaxSlotCount = detail::PollBatch::kMaxUpdateCount;
  // With a long backlog, slots are prefetched this far ahead.
  static constexpr std::uint64_t kBacklogPrefetchDistance = 3 * kMaxSlotCount;
  // A reader takes this many single slots between two probes for a larger batch.
  static constexpr std::uint64_t kSingleReadCount = 8;

  // True if the next read is of one slot.
  [[nodiscard]] bool plan_single_reads(const SegmentView& view, std::uint64_t position) noexcept {
    if (!is_single_read_due() && !view.is_reached(position + kMinRunSize - 1)) {
      read_count_ = 0;
      slot_count_ = 1;
    }
    return is_single_read_due();
  }
  [[nodiscard]] bool is_single_read_due() const noexcept { return read_count_ < kSingleReadCount; }
  void record_single_read() noexcept {
    slot_count_ = 1;
    ++read_count_;
  }
  // Returns the number of slots for the next read, and counts that read.
  [[nodiscard]] std::uint64_t plan_read(const SegmentView& view, std::uint64_t position, bool can_scan) noexcept {
    if (plan_single_reads(view, position)) {
      slot_count_ = 1;
    } else {
      const bool can_grow = read_count_ >= kSingleReadCount + (can_scan ? 1 : kShortRunCount);
      slot_count_ = can_grow && view.is_reached(position + kMaxSlotCount - 1) ? kMaxSlotCount : kMinRunSize;
    }
    ++read_count_;
    return slot_count_;
  }

  // True if a full read's slots, and kBacklogPrefetchDistance more, are written. Prefetching any other is wasted, since
  // the writer invalidates it. The probed slot is a cache miss, so one probe covers many reads.
  [[nodiscard]] bool detect_backlog(const SegmentView& view, std::uint64_t position) noexcept {
    const std::uint64_t end = position + kMaxSlotCount + kBacklogPrefetchDistance;
    const bool is_probe_due = has_long_backlog(position) || read_count_ % kReadsPerBacklogProbe == 0;
    if (backlog_end_ < end && is_probe_due && view.is_reached(position + kMinBacklog - 1)) {
      backlog_end_ = position + kMinBacklog;
    }
    return backlog_end_ >= end;
  }

  // Without a long backlog: how far ahead of each slot to prefetch. That covers the next probe.
  [[nodiscard]] std::uint64_t get_prefetch_distance() const noexcept {
    return slot_count_ > 1 ? slot_count_ + kMinRunSize : slot_count_ * kSingleReadCount;
  }
  // Precedes the read of the first slot of `lap` by itself.
  void prefetch_after_single_slot(const LapView& lap) const noexcept {
    // The writer invalidates a slot that was prefetched too early, so the nearest are prefetched repeatedly.
    for (std::uint64_t index = 1; index <= kSingleReadCount; ++index) lap.prefetch_record(index);
    // A whole series of single reads covers the first two runs.
    constexpr std::uint64_t kShare = 2 * kMinRunSize / kSingleReadCount;
    for (std::uint64_t index = 1; index <= kShare; ++index) {
      lap.prefetch_record(kSingleReadCount + read_count_ * (kShare - 1) + index);
    }
  }

  // The read stopped at a slot that was not written yet.
  void record_ring_end() noexcept { slot_count_ = read_count_ = 0; }
  void record_index_scan() noexcept {
    slot_count_ = kMaxSlotCount;
    read_count_ = kSingleReadCount + 1;
  }

  [[nodiscard]] std::uint64_t get_slot_count() const noexcept { return slot_count_; }
  // False if the last read stopped at a slot that was not written yet.
  [[nodiscard]] bool may_have_backlog() const noexcept { return slot_count_ != 0; }
  // True if the last read was a complete run of kMinRunSize.
  [[nodiscard]] bool has_short_backlog() const noexcept { return slot_count_ == kMinRunSize; }
  // True if the writer is known to be several batches ahead.
  [[nodiscard]] bool has_long_backlog(std::uint64_t position) const noexcept { return backlog_end_ > position; }
  // True if the last read ended a series of single slots.
  [[nodiscard]] bool is_near_writer() const noexcept { return slot_count_ == 1 && !is_single_read_due(); }

 private:
  // A probe is a cache miss, in which a burst writes several slots. With shorter runs a reader would not gain on it.
  static constexpr std::uint64_t kMinRunSize = 16;
  // Full reads cost less for each update, but delay their first callback. They follow this many runs of kMinRunSize.
  static constexpr std::uint64_t kShortRunCount = 16;
  static constexpr std::uint64_t kMinBacklog = 1024;
  static constexpr std::uint64_t kReadsPerBacklogProbe = 8;

  std::uint64_t slot_count_ = 0;
  std::uint64_t read_count_ = 0;   // Reads since the reader was last found to be near the writer.
  std::uint64_t backlog_end_ = 0;  // The writer has reached every position below it.
};

}  // namespace furlong
