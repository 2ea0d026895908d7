#include <fmt/format.h>
#include <grp.h>
#include <mntent.h>
#include <sys/mman.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <memory>
#include <sstream>

#include "cli/doctor_checks.hpp"
#include "node/config_values.hpp"
#include "node/idle.hpp"
#include "segment/mapping.hpp"
#include "segment/segment_file.hpp"
#include "segment/statistics_file.hpp"

namespace furlong {
namespace {

using enum Severity;

// Empty if the file cannot be read.
std::string read_first_line(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

// The writer creates a missing directory.
std::filesystem::path find_existing_ancestor(const std::string& directory) {
  std::filesystem::path path = std::filesystem::weakly_canonical(std::filesystem::absolute(directory));
  while (!std::filesystem::exists(path)) path = path.parent_path();
  return path;
}

struct Mount {
  std::string directory;
  std::string type;
  std::string options;
};

Mount find_mount(const std::filesystem::path& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), &endmntent);
  Mount mount;
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    const std::string directory = entry->mnt_dir;
    if ((path / "").string().starts_with((std::filesystem::path(directory) / "").string()) &&
        directory.size() >= mount.directory.size()) {
      mount = {directory, entry->mnt_type, entry->mnt_opts};
    }
  }
  return mount;
}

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

Finding check_shared_memory(const ClusterConfig& cluster, const HostConfig& host) {
  const std::filesystem::path directory = find_existing_ancestor(host.directory);
  const Mount mount = find_mount(directory);
  const std::size_t required_bytes =
      get_segment_size({.max_instruments = cluster.max_instruments, .ring_slots = host.ring_slots});
  std::error_code error;
  const std::uintmax_t segment_bytes =
      std::filesystem::file_size(get_stream_path(host.directory, cluster.stream, ".segment"), error);
  const std::uintmax_t available_bytes = std::filesystem::space(directory).available + (error ? 0 : segment_bytes);
  const std::string detail = fmt::format("directory={} filesystem={} required_bytes={} available_bytes={}",
                                         host.directory, mount.type, required_bytes, available_bytes);
  if (available_bytes < required_bytes) {
    return {kError, detail, fmt::format("lower ring_slots, or: mount -o remount,size=BYTES {}", mount.directory)};
  }
  if (!cluster.segment_group.empty() && getgrnam(cluster.segment_group.c_str()) == nullptr) {
    return {kError, fmt::format("segment_group={} does not exist", cluster.segment_group),
            "create the group, and add the daemons' user and the readers' users to it"};
  }
  return {mount.type == "tmpfs" || mount.type == "hugetlbfs" ? kOk : kWarning, detail,
          "use a directory on tmpfs, such as /dev/shm: writeback to a disk stalls the writer"};
}

Finding check_huge_pages(const HostConfig& host) {
  const Mount mount = find_mount(find_existing_ancestor(host.directory));
  const std::string policy = read_first_line("/sys/kernel/mm/transparent_hugepage/shmem_enabled");
  if (mount.type != "tmpfs") return {kSkipped, fmt::format("{} is not on tmpfs", host.directory)};
  if (policy.empty() || policy.find("[deny]") != std::string::npos) {
    return {kWarning, "the kernel has no transparent huge pages for shared memory",
            "echo advise > /sys/kernel/mm/transparent_hugepage/shmem_enabled, on a kernel that has this file"};
  }
  // With MADV_COLLAPSE, which an empty range tests for, the writer needs no mount option.
  const bool has_huge_pages = madvise(nullptr, 0, kCollapseAdvice) == 0 ||
                              policy.find("[force]") != std::string::npos ||
                              mount.options.find("huge=always") != std::string::npos ||
                              mount.options.find("huge=within_size") != std::string::npos;
  return {has_huge_pages ? kOk : kWarning, fmt::format("{} is mounted with {}", mount.directory, mount.options),
          fmt::format("mount -o remount,huge=within_size {}, then remove the segment and restart its writer",
                      mount.directory)};
}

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
  for (const int cpu : {host.writer_cpu, host.sender_cpu, host.recovery_cpu}) {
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

Finding check_noise_floor(const ClusterConfig& cluster, const HostConfig& host, int cpu, std::int64_t duration_ns) {
  constexpr std::int64_t kLimitNs = 25 * kMicrosecondNs;  // Half of the latency target on the publisher's host.
  if (cpu < 0 && !read_statistics(host.directory, cluster.stream).empty()) {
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
