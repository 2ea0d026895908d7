#pragma once

#include <cstdint>
#include <vector>

#include "scenario/records/record_file.hpp"

namespace furlong::scenario {

// The times at which a sample of the first 16M updates passed one point. They stay in memory until the process ends.
class TimeSamples {
 public:
  static constexpr std::uint64_t kStride = 61;  // A prime, so that no index within a batch is preferred.

  explicit TimeSamples(bool is_enabled) : times_ns_(is_enabled ? kCapacity : 0) {}

  [[nodiscard]] bool is_enabled() const noexcept { return !times_ns_.empty(); }

  // For the feed counts in [first_feed_count, last_feed_count]. Each keeps the earliest time that it was given.
  void record_time(std::uint64_t first_feed_count, std::uint64_t last_feed_count, std::int64_t time_ns) noexcept {
    for (std::uint64_t index = (first_feed_count + kStride - 1) / kStride;
         index * kStride <= last_feed_count && index < times_ns_.size(); ++index) {
      if (times_ns_[index] == 0 || time_ns < times_ns_[index]) times_ns_[index] = time_ns;
    }
  }

  void merge_times(std::span<const std::int64_t> times_ns) noexcept {
    for (std::uint64_t index = 0; index < times_ns.size(); ++index) {
      if (times_ns[index] != 0) record_time(index * kStride, index * kStride, times_ns[index]);
    }
  }

  [[nodiscard]] std::span<const std::int64_t> get_times_ns() const noexcept { return times_ns_; }

  void append_to(RecordAppender& records) const {
    if (is_enabled()) records.append(TimeSamplesRecord{kStride}, std::span<const std::int64_t>(times_ns_));
  }

 private:
  static constexpr std::size_t kCapacity = std::size_t{1} << 18U;

  std::vector<std::int64_t> times_ns_;
};

// Empty if the process recorded none.
[[nodiscard]] inline std::span<const std::int64_t> find_time_samples(std::span<const RecordView> records) {
  for (const RecordView& view : records) {
    if (view.type == RecordType::kTimeSamples) return view.get_tail<TimeSamplesRecord, std::int64_t>();
  }
  return {};
}

}  // namespace furlong::scenario
