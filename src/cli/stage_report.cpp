#include "cli/stage_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "config/config_values.hpp"

namespace furlong {
namespace {

// The buckets that are not empty, by their upper bound in ns.
nlohmann::ordered_json convert_histogram(const DurationHistogram& histogram) {
  auto buckets = nlohmann::ordered_json::object();
  for (std::size_t index = 0; index < histogram.size(); ++index) {
    if (histogram[index].get() != 0) buckets[std::to_string(std::int64_t{1} << index)] = histogram[index].get();
  }
  return buckets;
}

std::string format_quantiles(const DurationHistogram& previous, const DurationHistogram& current) {
  return fmt::format("p50 {:<8} p99 {:<8} max {:<8}", format_quantile(previous, current, 0.5),
                     format_quantile(previous, current, 0.99), format_quantile(previous, current, 1));
}

}  // namespace

std::optional<std::int64_t> find_quantile_ns(const DurationHistogram& previous, const DurationHistogram& current,
                                             double quantile) {
  std::array<std::uint64_t, Counters::kLatencyBucketCount> counts{};
  for (std::size_t index = 0; index < counts.size(); ++index)
    counts[index] = current[index].get() - previous[index].get();
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  if (counts.back() == 0) return std::nullopt;
  const auto bucket = std::ranges::find_if(counts, [&](std::uint64_t count) {
    return static_cast<double>(count) >= quantile * static_cast<double>(counts.back());
  });
  return std::int64_t{1} << (bucket - counts.begin());
}

std::string format_quantile(const DurationHistogram& previous, const DurationHistogram& current, double quantile) {
  const std::optional<std::int64_t> duration_ns = find_quantile_ns(previous, current, quantile);
  return duration_ns ? "<" + format_duration(*duration_ns) : "-";
}

std::string format_stages(const Counters& previous, const Counters& current, std::int64_t elapsed_ns) {
  std::string text;
  for (std::size_t index = 0; index < kStageCount; ++index) {
    const StageCounters& before = previous.stages[index];
    const StageCounters& after = current.stages[index];
    if (!after.has_samples()) continue;
    text += fmt::format("  {:<11}  age {}  delay {}  late {}\n", get_name(static_cast<DataStage>(index)),
                        format_quantiles(before.ages, after.ages), format_quantiles(before.delays, after.delays),
                        after.late_count.get() - before.late_count.get());
  }
  std::string threads;
  for (std::size_t index = 0; index < kDaemonThreadCount; ++index) {
    const std::uint64_t busy_ns = current.busy_times_ns[index].get();
    if (busy_ns == 0) continue;
    threads += fmt::format(
        "  {} {:.1f}%", get_name(static_cast<DaemonThread>(index)),
        100 * static_cast<double>(busy_ns - previous.busy_times_ns[index].get()) / static_cast<double>(elapsed_ns));
  }
  return threads.empty() ? text : text + "  busy:" + threads + "\n";
}

void add_stages_json(nlohmann::ordered_json& entry, const Counters& counters) {
  for (std::size_t index = 0; index < kStageCount; ++index) {
    const StageCounters& stage = counters.stages[index];
    if (!stage.has_samples()) continue;
    entry["stages"][std::string(get_name(static_cast<DataStage>(index)))] = {
        {"ages", convert_histogram(stage.ages)},
        {"delays", convert_histogram(stage.delays)},
        {"late_count", stage.late_count.get()}};
  }
  for (std::size_t index = 0; index < kDaemonThreadCount; ++index) {
    if (const std::uint64_t busy_ns = counters.busy_times_ns[index].get(); busy_ns != 0)
      entry["busy_ns"][std::string(get_name(static_cast<DaemonThread>(index)))] = busy_ns;
  }
}

}  // namespace furlong
