#include "feed/generator/zipf_sampler.hpp"

#include <cmath>
#include <numeric>
#include <vector>

namespace furlong {

ZipfSampler::ZipfSampler(std::uint32_t rank_count, double exponent) {
  std::vector<double> weights(rank_count);
  for (std::uint32_t rank = 0; rank < rank_count; ++rank) weights[rank] = std::pow(rank + 1.0, -exponent);
  const double segment_weight = std::accumulate(weights.begin(), weights.end(), 0.0) / (1U << kSegmentBits);

  std::uint32_t rank = 0;
  double weight_below = 0;
  for (std::uint32_t segment = 0; segment < 1U << kSegmentBits; ++segment) {
    const double target = segment * segment_weight;
    while (weight_below + weights[rank] <= target) weight_below += weights[rank++];
    quantiles_[segment] =
        static_cast<std::uint64_t>(std::ldexp(rank + (target - weight_below) / weights[rank], kFractionBits));
  }
  quantiles_.back() = std::uint64_t{rank_count} << kFractionBits;
}

}  // namespace furlong
