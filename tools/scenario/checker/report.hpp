#pragma once

#include <nlohmann/json.hpp>

#include "scenario/checker/checker.hpp"

namespace furlong::scenario {

using Json = nlohmann::ordered_json;

// The numbers, violations, histograms and timelines of a run.
[[nodiscard]] Json make_report(const CheckedRun& checked);

// Adds the feeder's rates and, if the run has publisher intervals, the comparison of faulted with baseline.
void add_publisher_figures(const CheckedRun& checked, Json& report, Json& histograms);

[[nodiscard]] Json describe_histogram(const Histogram& histogram, bool includes_buckets = true);

// One element of the report's `readers`.
[[nodiscard]] Json describe_reader(const CheckedRun& checked, const CheckedReader& reader);

}  // namespace furlong::scenario
