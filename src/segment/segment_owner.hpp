#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <string>

#include "os/mapping.hpp"

namespace furlong {

inline constexpr mode_t kSegmentMode = 0640;
inline constexpr int kOpenFlags = O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

// These throw std::runtime_error.
[[nodiscard]] struct stat get_file_status(const FileDescriptor& descriptor, const std::string& path);
// The directory may be world-writable, so another user can have created the path first.
void require_ownership(const FileDescriptor& descriptor, const std::string& path);
// An empty name means the process's own group.
[[nodiscard]] gid_t find_group_id(const std::string& name);
void set_permissions(const FileDescriptor& descriptor, const std::string& path, gid_t group_id, mode_t mode);

// Any local user can create a segment in a directory such as /dev/shm, so the path does not identify the writer.
// Throws std::runtime_error unless the owner in `status` is one that docs/operations.md lists as trusted.
void require_trusted_owner(const struct stat& status, const std::string& path);

}  // namespace furlong
