#pragma once

#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/clock.hpp"

namespace furlong {

// A token bucket, kept as the time at which everything charged so far would have been sent at the budgeted rate.
class ByteBudget {
 public:
  explicit ByteBudget(std::uint64_t bytes_per_second) noexcept
      : ns_per_byte_(static_cast<double>(kSecondNs) / static_cast<double>(bytes_per_second)) {}

  // credit_size bytes of the earlier charges do not count.
  [[nodiscard]] bool is_available(std::int64_t now_ns, std::uint64_t credit_size = 0) const noexcept {
    return virtual_finish_time_ns_ - get_duration_ns(credit_size) <= now_ns + kBurstNs;
  }

  // Returns true once for each kExhaustionNs in which the budget was the limit without a pause.
  bool charge(std::uint64_t size, std::int64_t now_ns) noexcept {
    if (virtual_finish_time_ns_ < now_ns) virtual_finish_time_ns_ = busy_since_ns_ = now_ns;
    virtual_finish_time_ns_ += get_duration_ns(size);
    if (now_ns - busy_since_ns_ < kExhaustionNs) return false;
    busy_since_ns_ = now_ns;
    return true;
  }

 private:
  // Longer than a server's sleep, so that sleeping does not lower the rate.
  static constexpr std::int64_t kBurstNs = 500 * kMicrosecondNs;
  static constexpr std::int64_t kExhaustionNs = 100 * kMillisecondNs;

  [[nodiscard]] std::int64_t get_duration_ns(std::uint64_t size) const noexcept {
    return static_cast<std::int64_t>(static_cast<double>(size) * ns_per_byte_);
  }

  double ns_per_byte_;
  std::int64_t virtual_finish_time_ns_ = kNoTimeNs;
  std::int64_t busy_since_ns_ = kNoTimeNs;
};

}  // namespace furlong
