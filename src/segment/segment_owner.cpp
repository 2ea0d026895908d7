#include "segment/segment_owner.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <limits>
#include <stdexcept>

#include "os/accounts.hpp"
#include "os/mapping.hpp"

namespace furlong {
namespace {

constexpr const char* kPackageUserName = "furlong";
constexpr const char* kWriterUserVariable = "FURLONG_WRITER_USER";

// True if each directory of `path` is writable only by its owner. A symbolic link has every permission bit.
bool has_exclusive_directories(const std::string& path) {
  std::filesystem::path directory;
  for (const std::filesystem::path& component : std::filesystem::absolute(path).parent_path()) {
    directory /= component;
    struct stat status {};
    if (lstat(directory.c_str(), &status) != 0 || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) return false;
  }
  return true;
}

// A user namespace shows every user that it does not map as the overflow id. Only the initial one maps all.
bool may_be_unmapped(uid_t user_id) {
  uid_t overflow_id = 65534;
  std::ifstream("/proc/sys/kernel/overflowuid") >> overflow_id;
  uid_t first_id = 0;
  uid_t mapped_count = 0;
  std::ifstream("/proc/self/uid_map") >> first_id >> first_id >> mapped_count;
  return user_id == overflow_id && mapped_count != std::numeric_limits<uid_t>::max();
}

// The kernel allows O_NOATIME only to the true owner, or with a capability over a mapped one.
bool has_owner_rights(const struct stat& status, const std::string& path) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_NOATIME | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat current {};
  return fstat(descriptor.get(), &current) == 0 && current.st_dev == status.st_dev && current.st_ino == status.st_ino;
}

}  // namespace

struct stat get_file_status(const FileDescriptor& descriptor, const std::string& path) {
  struct stat status {};
  if (fstat(descriptor.get(), &status) != 0) throw_errno("fstat failed: path=" + path);
  return status;
}

void require_ownership(const FileDescriptor& descriptor, const std::string& path) {
  const uid_t owner_id = get_file_status(descriptor, path).st_uid;
  if (owner_id == geteuid()) return;
  throw std::runtime_error("the file belongs to another user: path=" + path + " owner_uid=" + std::to_string(owner_id) +
                           " writer_uid=" + std::to_string(geteuid()) + "; remove it or run as that user");
}

gid_t find_group_id(const std::string& name) {
  if (name.empty()) return getegid();
  const std::optional<gid_t> group_id = find_group_by_name(name);
  if (!group_id) throw std::runtime_error("no such group: segment_group=" + name);
  return *group_id;
}

void set_permissions(const FileDescriptor& descriptor, const std::string& path, gid_t group_id, mode_t mode) {
  require_ownership(descriptor, path);
  if (fchown(descriptor.get(), static_cast<uid_t>(-1), group_id) != 0 || fchmod(descriptor.get(), mode) != 0) {
    throw_errno("cannot set permissions (the writer must be a member of segment_group): path=" + path +
                " gid=" + std::to_string(group_id));
  }
}

void require_trusted_owner(const struct stat& status, const std::string& path) {
  if (may_be_unmapped(status.st_uid) && !has_owner_rights(status, path)) {
    if (has_exclusive_directories(path)) return;
    throw std::runtime_error(
        "the segment's owner is unknown in this user namespace: path=" + path +
        "; give the host a directory that only its daemons' user can write, and mount it outside /dev/shm");
  }
  if (status.st_uid == 0 || status.st_uid == geteuid()) return;
  const std::string owner_id = std::to_string(status.st_uid);
  const std::string owner_name = get_user_name(status.st_uid);
  // A set-user-ID program does not trust its caller. Any other trusts that user's own segments already.
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the library does not change the environment.
  const char* const writer_user = getuid() == geteuid() ? std::getenv(kWriterUserVariable) : nullptr;
  if (writer_user != nullptr && *writer_user != 0) {
    if (owner_name == writer_user || owner_id == writer_user) return;
  } else {
    // Only an administrator can add the reader to the owner's private group.
    const bool is_group_member = group_member(status.st_gid) != 0 || status.st_gid == getegid();
    if (owner_name == kPackageUserName || (is_group_member && get_group_name(status.st_gid) == owner_name) ||
        has_exclusive_directories(path)) {
      return;
    }
  }
  throw std::runtime_error("the segment belongs to an untrusted user: path=" + path + " owner=" + owner_name +
                           " owner_uid=" + owner_id + "; if this host's daemons run as that user, set " +
                           kWriterUserVariable + "=" + owner_name);
}

}  // namespace furlong
