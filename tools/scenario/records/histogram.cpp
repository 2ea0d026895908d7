#include "scenario/records/histogram.hpp"

#include <cmath>
#include <functional>
#include <numeric>

namespace furlong::scenario {

std::int64_t Histogram::get_lower_bound_ns(std::size_t bucket_index) noexcept {
  const std::size_t shift = std::max<std::size_t>(bucket_index / 64, 1) - 1;
  return static_cast<std::int64_t>((bucket_index - shift * 64) << shift);
}

void Histogram::add(const Histogram& other) noexcept {
  std::transform(counts.begin(), counts.end(), other.counts.begin(), counts.begin(), std::plus<>());
}

std::uint64_t Histogram::get_count() const noexcept {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

std::int64_t Histogram::get_percentile_ns(double fraction) const noexcept {
  double remaining_count = fraction * static_cast<double>(get_count());
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    const auto count = static_cast<double>(counts[index]);
    if (count > 0 && remaining_count <= count) {
      const std::int64_t lower_ns = get_lower_bound_ns(index);
      const auto span_ns = static_cast<double>(get_lower_bound_ns(index + 1) - 1 - lower_ns);
      return lower_ns + std::llround(span_ns * remaining_count / count);
    }
    remaining_count -= count;
  }
  return 0;
}

}  // namespace furlong::scenario
