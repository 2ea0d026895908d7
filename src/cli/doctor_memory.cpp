#include <fmt/format.h>
#include <grp.h>
#include <mntent.h>
#include <pwd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cstring>
#include <filesystem>
#include <memory>

#include "cli/doctor_checks.hpp"
#include "node/host_diagnosis.hpp"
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

std::string quote_for_shell(const std::string& text) {
  const auto is_literal = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::strchr("/._-", character) != nullptr;
  };
  if (std::ranges::all_of(text, is_literal)) return text;
  std::string quoted_text = "'";
  for (const char character : text) quoted_text += character == '\'' ? R"('\'')" : std::string(1, character);
  return quoted_text + "'";
}

// A glob pattern would also match the files of a stream whose name is this one, a dot and a suffix.
std::string format_removal_command(const std::string& directory, const std::string& stream) {
  std::string command = "rm -rf";
  for (const char* suffix : {".segment", ".control", ".statistics", ".lock"}) {
    command += ' ' + quote_for_shell(std::filesystem::absolute(get_stream_path(directory, stream, suffix)));
  }
  return command;
}

}  // namespace

Finding check_shared_memory(const std::vector<const Config*>& streams, const HostConfig& host) {
  const std::filesystem::path directory = find_existing_ancestor(host.directory);
  const Mount mount = find_mount(directory);
  std::size_t required_bytes = 0;
  std::uintmax_t available_bytes = std::filesystem::space(directory).available;
  for (const Config* config : streams) {
    const ClusterConfig& cluster = config->cluster;
    required_bytes += get_segment_size({.max_instruments = cluster.max_instruments,
                                        .ring_slots = find_host(cluster, host.name).ring_slots,
                                        .user_kind_count = cluster.user_kind_count,
                                        .book_depth = cluster.book_depth});
    std::error_code error;
    const std::uintmax_t segment_bytes =
        std::filesystem::file_size(get_stream_path(host.directory, cluster.stream, ".segment"), error);
    if (!error) available_bytes += segment_bytes;
  }
  const std::string detail = fmt::format("directory={} filesystem={} required_bytes={} available_bytes={}",
                                         host.directory, mount.type, required_bytes, available_bytes);
  if (available_bytes < required_bytes) {
    return {kError, detail,
            fmt::format("lower ring_slots, or: mount -o remount,size=BYTES {}", quote_for_shell(mount.directory))};
  }
  for (const Config* config : streams) {
    const std::string& group = config->cluster.segment_group;
    if (group.empty() || getgrnam(group.c_str()) != nullptr) continue;
    return {kError, fmt::format("segment_group={} does not exist", group),
            "create the group, and add the daemons' user and the readers' users to it"};
  }
  return {mount.type == "tmpfs" || mount.type == "hugetlbfs" ? kOk : kWarning, detail,
          "use a directory on tmpfs, such as /dev/shm: writeback to a disk stalls the writer"};
}

Finding check_file_owner(const ClusterConfig& cluster, const HostConfig& host) {
  if (find_writer(read_statistics(host.directory, cluster.stream)) != nullptr)
    return {kOk, "the host's writer is running"};
  for (const char* suffix : {".lock", ".segment", ".statistics"}) {
    const std::string path = get_stream_path(host.directory, cluster.stream, suffix);
    struct stat status {};
    if (lstat(path.c_str(), &status) != 0 || status.st_uid == geteuid()) continue;
    const passwd* const service_user = getpwnam("furlong");
    if (service_user != nullptr && service_user->pw_uid == status.st_uid) {
      return {kOk,
              "the files belong to the user furlong, so only that user can start the daemons, as the systemd units do"};
    }
    return {
        kError,
        fmt::format("path={} has owner_uid={}, so uid={} cannot start the daemons", path, status.st_uid, geteuid()),
        "run them as that user, or stop that user's and: " + format_removal_command(host.directory, cluster.stream)};
  }
  const std::string directory = find_existing_ancestor(host.directory);
  if (access(directory.c_str(), W_OK | X_OK) == 0)
    return {kOk, fmt::format("uid={} can write to directory={}", geteuid(), directory)};
  return {kError, fmt::format("uid={} cannot write to directory={}", geteuid(), directory),
          "run this command as the daemons' user, or give that user write access"};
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
                      quote_for_shell(mount.directory))};
}

}  // namespace furlong
