#pragma once

#include <optional>
#include <ranges>

#include "os/page_population.hpp"
#include "protocol/sequencer/feed_sink.hpp"
#include "wire/range_set.hpp"

namespace furlong {

// The newest updates of a publisher's own feed since its last gap. Indexes only rise.
class RetainedFeed {
 public:
  // A store that misses the cache holds up the feed handler's own stores.
  static constexpr std::uint64_t kPrefetchDistance = 32;

  // Its update's feed step is its UpdateRun::Numbering.
  struct Entry : TimedUpdate {
    std::uint64_t feed_sequence = 0;
  };

  // `capacity` is a power of two. Without should_populate, the first pass over the buffer stalls at each huge page.
  explicit RetainedFeed(std::uint64_t capacity, bool should_populate = false)
      : capacity_(capacity), entries_(capacity, should_populate) {}

  void restart(std::uint64_t next_sequence) noexcept {
    first_index_ = end_index_;
    first_sequence_ = next_sequence_ = next_sequence;
  }
  void append(const UpdateRun& run, std::int64_t origin_time_ns) noexcept {
    const std::uint64_t increment = run.numbering == UpdateRun::Numbering::kOneEach ? 1 : 0;
    std::uint64_t sequence = run.first_sequence;
    std::uint64_t index = end_index_;
    Entry* const entries = &entries_[0];
    const std::uint64_t mask = capacity_ - 1;
    for (const Update& update : run.updates) {
      __builtin_prefetch(&entries[(index + kPrefetchDistance) & mask], 1);
      Entry& entry = entries[index++ & mask];
      entry.update = update;
      set_feed_step(entry.update, static_cast<std::uint16_t>(run.numbering));
      entry.origin_time_ns = origin_time_ns;
      entry.feed_sequence = sequence;
      sequence += increment;
    }
    end_index_ = index;
    if (increment != 0) next_sequence_ = sequence;
  }

  [[nodiscard]] std::uint64_t get_capacity() const noexcept { return capacity_; }
  [[nodiscard]] Range get_indexes() const noexcept {
    return {end_index_ - std::min(end_index_ - first_index_, capacity_), end_index_};
  }
  // `index` is one of the last get_capacity(). It may precede a restart.
  [[nodiscard]] const Entry& get_entry(std::uint64_t index) const noexcept {
    return entries_.get_data()[index & (capacity_ - 1)];
  }
  // Of the update half a capacity before the end, or kNoTimeNs if there have been fewer.
  [[nodiscard]] std::int64_t find_middle_origin_ns() const noexcept {
    return end_index_ < capacity_ / 2 ? kNoTimeNs : get_entry(end_index_ - capacity_ / 2).origin_time_ns;
  }
  // The messages of which it has every update.
  [[nodiscard]] Range get_sequences() const noexcept {
    const std::uint64_t begin = get_indexes().begin;
    return {begin == first_index_ ? first_sequence_ : get_entry(begin).feed_sequence + 1, next_sequence_};
  }

  // The first entry that a state at `position` lacks. Empty unless it has every update from there to its end.
  [[nodiscard]] std::optional<std::uint64_t> find_index(const FeedPosition& position) const noexcept {
    const Range sequences = get_sequences();
    if (position.next_sequence < sequences.begin ||
        position.next_sequence + (position.partial_update_count != 0 ? 1 : 0) > sequences.end) {
      return std::nullopt;
    }
    // Exact for a feed with one update a message, which saves the search its cache misses.
    const std::uint64_t distance = next_sequence_ - position.next_sequence;
    const auto is_before = [&](std::uint64_t index) { return get_entry(index).feed_sequence < position.next_sequence; };
    std::uint64_t index = end_index_ - distance;
    if (distance >= get_indexes().get_size() || !is_before(index - 1) || (distance != 0 && is_before(index))) {
      const auto indexes = std::views::iota(get_indexes().begin, end_index_);
      index = get_indexes().begin + (std::ranges::partition_point(indexes, is_before) - indexes.begin());
    }
    for (const std::uint64_t end = index + position.partial_update_count; index != end; ++index) {
      if (index == end_index_ || !continues_message(get_entry(index).update)) return std::nullopt;
    }
    return index;
  }

 private:
  std::uint64_t capacity_;
  std::uint64_t first_index_ = 0;
  std::uint64_t end_index_ = 0;
  std::uint64_t first_sequence_ = 1;
  std::uint64_t next_sequence_ = 1;
  UninitializedArray<Entry> entries_;
};

}  // namespace furlong
