#include <fmt/format.h>
#include <grp.h>
#include <mntent.h>
#include <sys/mman.h>

#include <filesystem>
#include <memory>

#include "cli/doctor_checks.hpp"
#include "os/mapping.hpp"
#include "segment/segment_file.hpp"

namespace furlong {
namespace {

using enum Severity;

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

}  // namespace furlong
