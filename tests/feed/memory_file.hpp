#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <string>
#include <string_view>

#include "feed/files/open_files.hpp"
#include "os/mapping.hpp"

namespace furlong {

// A regular file in memory, named "input" in messages. What has opened it may outlive it.
class MemoryFile {
 public:
  explicit MemoryFile(std::string_view bytes) : descriptor_(memfd_create("input", MFD_CLOEXEC)) {
    if (write(descriptor_.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) throw_errno("write to a memfd");
  }

  [[nodiscard]] InputFile get_input() const { return {"/proc/self/fd/" + std::to_string(descriptor_.get()), "input"}; }

 private:
  FileDescriptor descriptor_;
};

inline std::unique_ptr<Trace> open_bytes(std::string_view bytes, const FileOptions& options = {}) {
  return open_files(std::array{MemoryFile(bytes).get_input()}, options);
}

}  // namespace furlong
