#pragma once

#include "os/page_population.hpp"
#include "segment/segment_writer.hpp"
#include "wire/wire.hpp"

namespace furlong {

// Holds updates that arrived after a hole. It keeps the newest get_capacity() sequences.
class ReorderWindow {
 public:
  explicit ReorderWindow(std::uint64_t capacity, bool should_populate = true)
      : entries_(capacity, should_populate),
        extension_(std::min(kMaxExtensionFactor * capacity, std::max(capacity, kMaxExtensionSize)), false) {}

  [[nodiscard]] std::uint64_t get_capacity() const noexcept {
    return entries_.get_size() + extension_range_.get_size();
  }
  // It can hold first_sequence together with the sequences below the result. An extension does not count if the window
  // had passed first_sequence before it.
  [[nodiscard]] std::uint64_t get_end(std::uint64_t first_sequence) const noexcept {
    const std::uint64_t end = first_sequence + entries_.get_size();
    return end < extension_range_.begin ? end : first_sequence + get_capacity();
  }
  [[nodiscard]] const RangeSet& get_held() const noexcept { return held_; }

  void clear() noexcept {
    held_.clear();
    end_ = 0;
    end_extension();
  }

  // If first_sequence is about to be overwritten, diverts the next sequences to memory that is otherwise not resident.
  void retain_from(std::uint64_t first_sequence) noexcept {
    if (!extension_range_.is_empty() || end_ < first_sequence + entries_.get_size() / 4 * 3) return;
    extension_range_ = {end_, end_ + extension_.get_size()};
    unused_size_ = 0;
  }
  // Frees a part of an ended extension. All of it at once would take milliseconds.
  void free_unused_memory() noexcept {
    if (unused_size_ < kHugePageSize) return;
    unused_size_ -= kHugePageSize;
    madvise(reinterpret_cast<std::byte*>(&extension_[0]) + unused_size_, kHugePageSize, MADV_DONTNEED);
  }

  // Holds `range` of `data`, below max_end. False if it had all of that already.
  bool insert(const DataMessage& data, Range range, std::uint64_t max_end = kMaxSequence) noexcept {
    if (end_ > max_end) clear();
    range.end = std::min(range.end, max_end);
    end_ = std::max(end_, range.end);
    if (end_ >= extension_range_.end + entries_.get_size()) end_extension();
    const std::uint64_t limit = std::max(end_, extension_range_.end);
    const std::uint64_t oldest = limit - std::min(limit, get_capacity());
    range.begin = std::max(range.begin, oldest);
    if (range.is_empty() || held_.contains(range)) return false;
    std::uint64_t sequence = range.begin;
    for (const TimedUpdate& timed : data.get_updates(range.begin).first(range.get_size()))
      get_entry(sequence++) = timed;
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
  [[nodiscard]] const TimedUpdate& get_update(std::uint64_t sequence) const noexcept { return get_entry(sequence); }

  // Appends up to max_count held updates that continue `writer`, and forgets them and all before them.
  void release(SegmentWriter& writer, std::uint64_t max_count) noexcept {
    if (held_.is_empty()) return;
    const std::uint64_t begin = writer.get_state().next_sequence;
    const std::uint64_t count = std::min(find_hole(begin) - begin, max_count);
    writer.append_updates(count, [&](std::uint64_t index) -> const TimedUpdate& { return get_entry(begin + index); });
    held_.remove({0, begin + count});
    if (held_.is_empty()) end_extension();
  }

 private:
  static constexpr std::uint64_t kMaxExtensionFactor = 16;
  static constexpr std::uint64_t kMaxExtensionSize = 1U << 23U;

  void end_extension() noexcept {
    if (extension_range_.is_empty()) return;
    held_.remove(extension_range_);
    extension_range_ = {};
    unused_size_ = extension_.get_size() * sizeof(TimedUpdate) / kHugePageSize * kHugePageSize;
  }
  [[nodiscard]] TimedUpdate& get_entry(std::uint64_t sequence) const noexcept {
    if (sequence < extension_range_.end && sequence >= extension_range_.begin) [[unlikely]]
      return extension_[sequence - extension_range_.begin];
    return entries_[sequence & (entries_.get_size() - 1)];
  }

  UninitializedArray<TimedUpdate> entries_;
  // Its size is a multiple of that of entries_, so the sequences after it continue there where those before it ended.
  UninitializedArray<TimedUpdate> extension_;
  Range extension_range_;
  std::size_t unused_size_ = 0;  // Leading bytes of extension_ that are still to be freed.
  RangeSet held_{4096};
  std::uint64_t end_ = 0;
};

}  // namespace furlong
