#pragma once

#include <sys/stat.h>

#include <string>

namespace furlong {

// Any local user can create a segment in a directory such as /dev/shm, so the path does not identify the writer.
// Throws std::runtime_error unless the owner in `status` is one that docs/operations.md lists as trusted.
void require_trusted_owner(const struct stat& status, const std::string& path);

}  // namespace furlong
