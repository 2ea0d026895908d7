#include "segment/segment_owner.hpp"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <stdexcept>

#include "os/accounts.hpp"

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

}  // namespace

void require_trusted_owner(const struct stat& status, const std::string& path) {
  if (status.st_uid == 0 || status.st_uid == geteuid()) return;
  const std::string owner_id = std::to_string(status.st_uid);
  const std::string owner_name = get_user_name(status.st_uid);
  if (const char* const writer_user = secure_getenv(kWriterUserVariable); writer_user != nullptr && *writer_user != 0) {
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
