#include "os/idle_cpu_meter.hpp"

#include <sched.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <numeric>
#include <utility>

namespace furlong {

std::optional<double> IdleCpuMeter::measure_idle_fraction() {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof cpus, &cpus) != 0) return std::nullopt;
  std::ifstream file("/proc/stat");
  std::int64_t idle_ticks = 0;
  std::int64_t total_ticks = 0;
  // The first line has the sum of the lines "cpuN user nice system idle iowait irq softirq steal ..." after it.
  for (int cpu = 0;
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n') && file.peek() == 'c' && file.ignore(3) >> cpu;) {
    std::array<std::int64_t, 8> ticks{};
    for (std::int64_t& count : ticks) file >> count;
    if (!CPU_ISSET(cpu, &cpus)) continue;
    idle_ticks += ticks[3] + ticks[4] - ticks[7];
    total_ticks += std::reduce(ticks.begin(), ticks.end());
  }
  const std::int64_t previous_idle_ticks = std::exchange(idle_ticks_, idle_ticks);
  const std::int64_t previous_total_ticks = std::exchange(total_ticks_, total_ticks);
  if (previous_total_ticks == 0 || total_ticks <= previous_total_ticks) return std::nullopt;
  const auto idle_difference = static_cast<double>(idle_ticks - previous_idle_ticks);
  return std::clamp(idle_difference / static_cast<double>(total_ticks - previous_total_ticks), 0.0, 1.0);
}

}  // namespace furlong
