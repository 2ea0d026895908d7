#pragma once

#include <array>
#include <cstdint>

namespace furlong {

// Samples ranks from a Zipf distribution through a piecewise linear inverse of its distribution function. The table
// is 8 KiB for any number of ranks, so a sample causes no cache miss.
class ZipfSampler {
 public:
  ZipfSampler(std::uint32_t rank_count, double exponent);

  // Maps uniform random bits to a rank below rank_count; 0 is the most frequent.
  [[nodiscard]] std::uint32_t sample_rank(std::uint32_t random_bits) const noexcept {
    const std::uint32_t segment = random_bits >> kOffsetBits;
    const std::uint64_t offset = random_bits & ((1U << kOffsetBits) - 1);
    const std::uint64_t width = quantiles_[segment + 1] - quantiles_[segment];
    return static_cast<std::uint32_t>((quantiles_[segment] + (width * offset >> kOffsetBits)) >> kFractionBits);
  }

 private:
  static constexpr unsigned kSegmentBits = 10;
  static constexpr unsigned kOffsetBits = 32 - kSegmentBits;
  static constexpr unsigned kFractionBits = 16;

  std::array<std::uint64_t, (1U << kSegmentBits) + 1> quantiles_{};  // Ranks in fixed point.
};

}  // namespace furlong
