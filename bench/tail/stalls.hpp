#pragma once

#include <algorithm>
#include <span>
#include <thread>
#include <vector>

#include "common/cpu.hpp"
#include "furlong/clock.hpp"
#include "scenario/records/histogram.hpp"

// The intervals in which a spinning thread makes no progress, and the latency that they alone give a pipeline.
namespace furlong::bench {

inline constexpr std::int64_t kDurationNs = 2 * kSecondNs;
inline constexpr std::int64_t kMinStallNs = 2 * kMicrosecondNs;
inline constexpr std::int64_t kUpdateIntervalNs = 100;  // 10M updates/s.

struct Stall {
  std::int64_t begin_ns;
  std::int64_t end_ns;
};
using Stalls = std::vector<Stall>;

// Times are relative to start_ns.
inline Stalls record_stalls(int cpu, std::int64_t start_ns) {
  pin_to_cpu(cpu);
  Stalls stalls(1U << 16U);  // Takes the page faults now.
  stalls.clear();
  for (std::int64_t previous_ns = get_time_ns() - start_ns; previous_ns < kDurationNs;) {
    const std::int64_t now_ns = get_time_ns() - start_ns;
    if (now_ns - previous_ns >= kMinStallNs && now_ns > 0) stalls.push_back({previous_ns, now_ns});
    previous_ns = now_ns;
  }
  return stalls;
}

// A core that processes updates in order.
class Stage {
 public:
  explicit Stage(std::span<const Stall> stalls) : stalls_(stalls) {}

  // Returns when the update leaves. arrival_ns never decreases.
  std::int64_t process_update(std::int64_t arrival_ns, std::int64_t cost_ns) {
    time_ns_ = std::max(time_ns_, arrival_ns);
    for (; !stalls_.empty() && stalls_.front().begin_ns <= time_ns_; stalls_ = stalls_.subspan(1)) {
      time_ns_ = std::max(time_ns_, stalls_.front().end_ns);
    }
    return time_ns_ += cost_ns;
  }

 private:
  std::span<const Stall> stalls_;
  std::int64_t time_ns_ = 0;
};

inline std::int64_t compute_p999_ns(std::vector<Stage> stages, std::int64_t cost_ns) {
  scenario::Histogram latencies;
  for (std::int64_t origin_ns = 0; origin_ns < kDurationNs; origin_ns += kUpdateIntervalNs) {
    std::int64_t time_ns = origin_ns;
    for (Stage& stage : stages) time_ns = stage.process_update(time_ns, cost_ns);
    latencies.record(time_ns - origin_ns);
  }
  return latencies.get_percentile_ns(0.999);
}

// Each core is the first stage of one pipeline. The result is sorted.
inline std::vector<std::int64_t> compute_pipeline_p999s_ns(std::span<const Stalls> cores, std::size_t stage_count,
                                                           std::int64_t cost_ns) {
  std::vector<std::int64_t> results_ns(cores.size());
  std::vector<std::jthread> threads;
  for (std::size_t first = 0; first < cores.size(); ++first) {
    std::vector<Stage> stages;
    while (stages.size() < stage_count) stages.emplace_back(cores[(first + stages.size()) % cores.size()]);
    threads.emplace_back([&, first, stages] { results_ns[first] = compute_p999_ns(stages, cost_ns); });
  }
  threads.clear();
  std::ranges::sort(results_ns);
  return results_ns;
}

}  // namespace furlong::bench
