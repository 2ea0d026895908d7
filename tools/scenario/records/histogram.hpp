#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace furlong::scenario {

// Counts durations in log-linear buckets: exact below 128 ns, then 64 buckets for each power of two (at most 1.6%
// wide), up to 18 minutes. It is trivially copyable, so it can be stored in a record file.
struct Histogram {
  static constexpr std::int64_t kMaxValueNs = (std::int64_t{1} << 40) - 1;
  static constexpr std::size_t kBucketCount = 35 * std::size_t{64};

  std::array<std::uint64_t, kBucketCount> counts{};

  [[nodiscard]] static std::size_t get_bucket_index(std::int64_t value_ns) noexcept {
    const auto value = static_cast<std::uint64_t>(std::clamp<std::int64_t>(value_ns, 0, kMaxValueNs));
    const std::uint64_t shift = std::bit_width(value | 127U) - 7;
    return shift * 64 + (value >> shift);
  }
  // The bucket holds [get_lower_bound_ns(index), get_lower_bound_ns(index + 1)).
  [[nodiscard]] static std::int64_t get_lower_bound_ns(std::size_t bucket_index) noexcept;

  void record(std::int64_t value_ns, std::uint64_t count = 1) noexcept { counts[get_bucket_index(value_ns)] += count; }
  void add(const Histogram& other) noexcept;

  [[nodiscard]] std::uint64_t get_count() const noexcept;
  // Interpolates within the bucket. `fraction` is in (0, 1]. An empty histogram gives 0.
  [[nodiscard]] std::int64_t get_percentile_ns(double fraction) const noexcept;
};

}  // namespace furlong::scenario
