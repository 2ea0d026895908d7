#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "furlong/clock.hpp"
#include "furlong/update.hpp"

namespace furlong {

// Distinguishes the jitter of real timestamps from a CSV that is not sorted by time, which would end on an old price.
class RowOrderChecker {
 public:
  static constexpr std::int64_t kMaxJitterNs = kSecondNs;
  static constexpr std::int64_t kMaxLatenessNs = 60 * kSecondNs;

  enum class Result : std::uint8_t {
    kOrdered,
    kLate,      // It replaces a value that is newer by at most kMaxJitterNs, or another row is newer by more.
    kReversed,  // It replaces a value that is newer by more.
    kUnsorted,  // Another row is newer by more than kMaxLatenessNs, as in a file that is sorted by symbol.
  };

  [[nodiscard]] Result check_update(const Update& update);
  // True if values were replaced by older ones more often than by newer ones.
  [[nodiscard]] bool is_mostly_reversed() const noexcept { return backward_count_ > forward_count_; }

 private:
  static constexpr std::int64_t kMinTimeNs = std::numeric_limits<std::int64_t>::min();

  struct Value {
    std::int64_t time_ns = kMinTimeNs;
    std::int64_t newest_time_ns = kMinTimeNs;
    std::array<std::uint64_t, 3> payload_words{};
  };

  std::vector<std::array<Value, 3>> values_;  // Each instrument's quote, trade and status.
  std::int64_t newest_time_ns_ = kMinTimeNs;
  std::uint64_t backward_count_ = 0;
  std::uint64_t forward_count_ = 0;
};

}  // namespace furlong
