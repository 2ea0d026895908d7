#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "scenario/records/feed_schedule.hpp"
#include "scenario/records/mapped_file.hpp"

namespace furlong::scenario {

// A schedule file is this header, then Cursor::get_time_ns of each update of the first lap, for a start time of 0.
// It tells a reader when an update was scheduled, at a sixth of the memory traffic of the feed file.
struct ScheduleHeader {
  std::int64_t magic = 0x0001'4548'4353'4C46;  // "FLSCHE", then a 16-bit format version.
  std::int64_t start_time_ns = 0;              // On the oracle's clock. A feeder stores it before its first update.
  std::int64_t lap_duration_ns = 0;
};

// Both throw std::runtime_error.
void write_schedule_file(const std::string& path, const FeedSchedule& schedule, std::int64_t start_time_ns);
[[nodiscard]] ScheduleHeader& get_schedule_header(const MappedFile& file, const std::string& path);

class ScheduledTimes {
 public:
  // Maps every page, so that no lookup faults.
  explicit ScheduledTimes(const std::string& path);

  // 0 until the feeder has started.
  [[nodiscard]] std::int64_t get_start_time_ns() const noexcept { return load_word(header_.start_time_ns); }
  // The scheduled time with kBurstBit. It can be 2 ns earlier than the feeder's.
  [[nodiscard]] std::int64_t get_time_ns(std::uint64_t feed_sequence) noexcept {
    constexpr std::uint64_t kPrefetchDistance = 128;  // Hardware prefetching stops at each page boundary.
    std::uint64_t index = feed_sequence - 1 - lap_index_ * offsets_ns_.size();
    if (index >= offsets_ns_.size()) [[unlikely]] {
      lap_index_ = (feed_sequence - 1) / offsets_ns_.size();
      index = (feed_sequence - 1) % offsets_ns_.size();
    }
    __builtin_prefetch(&offsets_ns_[std::min<std::uint64_t>(index + kPrefetchDistance, offsets_ns_.size() - 1)]);
    const auto lap_offset_ns = static_cast<std::int64_t>(lap_index_) * header_.lap_duration_ns;
    return ((load_word(header_.start_time_ns) + lap_offset_ns) & ~kBurstBit) + offsets_ns_[index];
  }

 private:
  MappedFile file_;
  const ScheduleHeader& header_;
  std::span<const std::int64_t> offsets_ns_;
  std::uint64_t lap_index_ = 0;
};

}  // namespace furlong::scenario
