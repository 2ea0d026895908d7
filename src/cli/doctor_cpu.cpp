#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cli/doctor_checks.hpp"
#include "config/config_values.hpp"
#include "metrics/statistics_file.hpp"
#include "node/idle.hpp"

namespace furlong {
namespace {

using enum Severity;

// `list` is in the kernel's format, such as "1,4-7".
bool contains_cpu(const std::string& list, int cpu) {
  std::istringstream stream(list);
  for (int first = 0; stream >> first; stream.ignore()) {
    int last = first;
    if (stream.peek() == '-') stream.ignore() >> last;
    if (cpu >= first && cpu <= last) return true;
  }
  return false;
}

// The delay that is exceeded at 0.1% of the instants of a spin loop. An instant within an interruption waits for its
// remainder, so the delay d solves sum(max(0, interruption - d)) = duration / 1000.
std::int64_t measure_noise_floor_ns(std::int64_t duration_ns) {
  constexpr std::int64_t kMinInterruptionNs = kMicrosecondNs;
  std::vector<std::int64_t> interruptions_ns(1U << 18U);
  std::size_t count = 0;
  const std::int64_t start_ns = get_time_ns();
  std::int64_t now_ns = start_ns;
  while (now_ns - start_ns < duration_ns && count < interruptions_ns.size()) {
    const std::int64_t previous_ns = std::exchange(now_ns, get_time_ns());
    if (now_ns - previous_ns > kMinInterruptionNs) interruptions_ns[count++] = now_ns - previous_ns;
  }
  interruptions_ns.resize(count);
  std::ranges::sort(interruptions_ns, std::greater{});
  std::int64_t excess_ns = -(now_ns - start_ns) / 1000;
  std::int64_t floor_ns = kMinInterruptionNs;
  for (std::size_t index = 0; index < count; ++index) {
    excess_ns += interruptions_ns[index];
    floor_ns = std::max(floor_ns, excess_ns / static_cast<std::int64_t>(index + 1));
  }
  return floor_ns;
}

}  // namespace

Finding check_clock_source() {
  constexpr int kCallCount = 1000;
  std::int64_t cost_ns = kSecondNs;
  for (int round = 0; round < 10; ++round) {
    const std::int64_t start_ns = get_time_ns();
    for (int call = 1; call < kCallCount; ++call) (void)get_time_ns();
    cost_ns = std::min(cost_ns, (get_time_ns() - start_ns) / kCallCount);
  }
  const std::string directory = "/sys/devices/system/clocksource/clocksource0/";
  return {cost_ns > 100 ? kWarning : kOk,
          fmt::format("clocksource={} read_cost={}", read_first_line(directory + "current_clocksource"),
                      format_duration(cost_ns)),
          fmt::format("every freshness check reads the clock: echo tsc > {}current_clocksource", directory)};
}

Finding check_cpu_isolation(const HostConfig& host) {
  const std::string online_list = read_first_line("/sys/devices/system/cpu/online");
  const std::string isolated_list = read_first_line("/sys/devices/system/cpu/isolated");
  std::vector<int> shared_cpus;
  for (const int cpu : {host.writer_cpu, host.sender_cpu, host.mirror_cpu, host.recovery_cpu}) {
    if (cpu < 0) continue;
    if (!contains_cpu(online_list, cpu)) {
      return {kError, fmt::format("cpu={} is not online: online_cpus={}", cpu, online_list),
              "correct writer_cpu, sender_cpu or recovery_cpu"};
    }
    if (!contains_cpu(isolated_list, cpu)) shared_cpus.push_back(cpu);
  }
  if (host.writer_cpu < 0 || (host.is_publisher && host.sender_cpu < 0)) {
    return {kWarning, "the host's threads are not all pinned",
            fmt::format("set writer_cpu{} to isolated CPUs", host.is_publisher ? " and sender_cpu" : "")};
  }
  if (shared_cpus.empty()) return {kOk, fmt::format("every pinned CPU is in isolated_cpus={}", isolated_list)};
  return {kWarning, fmt::format("cpus={} are not isolated", fmt::join(shared_cpus, ",")),
          fmt::format("boot with isolcpus={0} nohz_full={0} rcu_nocbs={0}, extended by the readers' CPUs",
                      fmt::join(shared_cpus, ","))};
}

// Spinning readers are affected too, so it does not matter whether the daemons have a real-time policy.
Finding check_real_time_throttling(const HostConfig& host) {
  if (host.idle_strategy != IdleStrategy::kSpin) return {kSkipped, "the host's threads sleep"};
  const std::string runtime_us = read_first_line("/proc/sys/kernel/sched_rt_runtime_us");
  const std::string period_us = read_first_line("/proc/sys/kernel/sched_rt_period_us");
  if (runtime_us.empty() || period_us.empty()) return {kSkipped, "the kernel has no sched_rt_runtime_us"};
  if (runtime_us == "-1" || runtime_us == period_us) return {kOk, "sched_rt_runtime_us=" + runtime_us};
  return {kWarning,
          fmt::format("sched_rt_runtime_us={} stops a spinning SCHED_FIFO or SCHED_RR thread for {} in every {}",
                      runtime_us, format_duration((std::stoll(period_us) - std::stoll(runtime_us)) * kMicrosecondNs),
                      format_duration(std::stoll(period_us) * kMicrosecondNs)),
          "if a daemon or a reader has such a policy: sysctl -w kernel.sched_rt_runtime_us=-1"};
}

Finding check_noise_floor(const ClusterConfig& cluster, const HostConfig& host, int cpu, std::int64_t duration_ns) {
  constexpr std::int64_t kLimitNs = 25 * kMicrosecondNs;  // Half of the latency target on the publisher's host.
  if (cpu < 0 && (is_statistics_access_denied(host.directory, cluster.stream) ||
                  !read_statistics(host.directory, cluster.stream).empty())) {
    return {kSkipped, "a spin loop would delay this host's running processes; pass --cpu with an idle CPU"};
  }
  if (cpu < 0) cpu = host.writer_cpu;
  pin_thread(cpu, "cpu");
  const std::int64_t floor_ns = measure_noise_floor_ns(duration_ns);
  return {floor_ns > kLimitNs ? kWarning : kOk,
          fmt::format("an empty loop on {} is delayed by {} at p99.9", cpu < 0 ? "any CPU" : fmt::format("cpu={}", cpu),
                      format_duration(floor_ns)),
          "no reader's p99.9 latency can be lower: isolate the CPU, move interrupts off it (irqaffinity=), use the "
          "performance governor, and avoid virtual machines"};
}

}  // namespace furlong
