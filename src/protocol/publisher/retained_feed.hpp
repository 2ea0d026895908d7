#pragma once

#include <span>

#include "os/page_population.hpp"
#include "segment/stream_state.hpp"
#include "wire/range_set.hpp"

namespace furlong {

// The newest updates of a publisher's own feed since its last gap, with their arrival times, by feed sequence.
class RetainedFeed {
 public:
  // `capacity` is a power of two. Without should_populate, the first pass over the buffer stalls at each huge page.
  explicit RetainedFeed(std::uint64_t capacity, bool should_populate = false)
      : capacity_(capacity), updates_(capacity, should_populate) {}

  void restart(std::uint64_t next_sequence) noexcept { first_sequence_ = next_sequence_ = next_sequence; }

  void append(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
    for (const Update& update : updates) {
      __builtin_prefetch(&updates_[get_index(next_sequence_ + kPrefetchDistance)], 1);
      updates_[get_index(next_sequence_++)] = {update, origin_time_ns};
    }
  }

  [[nodiscard]] Range get_range() const noexcept {
    return {next_sequence_ - std::min(next_sequence_ - first_sequence_, capacity_), next_sequence_};
  }
  // True if it has every update from `sequence` to the feed's position, which is not before it.
  [[nodiscard]] bool covers(std::uint64_t sequence) const noexcept {
    return get_range().begin <= sequence && sequence <= next_sequence_;
  }
  // `sequence` is in get_range().
  [[nodiscard]] const TimedUpdate& get_update(std::uint64_t sequence) const noexcept {
    return updates_.get_data()[get_index(sequence)];
  }

 private:
  // A store that misses the cache holds up the feed handler's own stores.
  static constexpr std::uint64_t kPrefetchDistance = 32;

  [[nodiscard]] std::uint64_t get_index(std::uint64_t sequence) const noexcept {
    return (sequence - first_sequence_) & (capacity_ - 1);
  }

  std::uint64_t capacity_;
  std::uint64_t first_sequence_ = 1;
  std::uint64_t next_sequence_ = 1;
  UninitializedArray<TimedUpdate> updates_;
};

}  // namespace furlong
