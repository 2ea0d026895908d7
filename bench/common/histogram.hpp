#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace furlong::bench {

// A log-linear histogram with a relative error under 1/64. It holds no pointer, so it can be in shared memory.
class Histogram {
 public:
  void record(std::int64_t value, std::uint64_t count = 1) noexcept {
    const auto magnitude = static_cast<std::uint64_t>(std::clamp<std::int64_t>(value, 0, kMaxValue));
    const int shift = std::bit_width(magnitude | kSubBucketCount) - kSubBucketBits - 1;
    counts_[shift * kSubBucketCount + (magnitude >> shift)] += count;
  }

  // The upper bound of the bucket that holds the quantile `fraction`; 0 for an empty histogram.
  [[nodiscard]] std::int64_t get_quantile(double fraction) const noexcept {
    std::uint64_t total_count = 0;
    for (const std::uint64_t count : counts_) total_count += count;
    std::uint64_t cumulative_count = 0;
    for (std::uint64_t index = 0; index < counts_.size(); ++index) {
      cumulative_count += counts_[index];
      if (static_cast<double>(cumulative_count) < fraction * static_cast<double>(total_count)) continue;
      const std::uint64_t shift = std::max(index / kSubBucketCount, std::uint64_t{1}) - 1;
      return static_cast<std::int64_t>(((index - shift * kSubBucketCount + 1) << shift) - 1);
    }
    return kMaxValue;
  }

 private:
  static constexpr int kSubBucketBits = 6;
  static constexpr std::uint64_t kSubBucketCount = 1 << kSubBucketBits;
  static constexpr int kValueBits = 36;
  static constexpr std::int64_t kMaxValue = (std::int64_t{1} << kValueBits) - 1;

  std::array<std::uint64_t, (kValueBits - kSubBucketBits + 1) * kSubBucketCount> counts_{};
};

}  // namespace furlong::bench
