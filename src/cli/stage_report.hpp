#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "metrics/counters.hpp"

// The histograms and busy times of `furlong top`.
namespace furlong {

// The upper bound of the bucket that holds the quantile of the durations recorded between the two samples.
[[nodiscard]] std::optional<std::int64_t> find_quantile_ns(const DurationHistogram& previous,
                                                           const DurationHistogram& current, double quantile);
[[nodiscard]] std::string format_quantile(const DurationHistogram& previous, const DurationHistogram& current,
                                          double quantile);

// A line for each of a daemon's stages, and one for its threads.
[[nodiscard]] std::string format_stages(const Counters& previous, const Counters& current, std::int64_t elapsed_ns);
// Totals since the daemon started.
void add_stages_json(nlohmann::ordered_json& entry, const Counters& counters);

}  // namespace furlong
