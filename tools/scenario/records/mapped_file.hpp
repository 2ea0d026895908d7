#pragma once

#include <cstddef>
#include <span>
#include <string>

namespace furlong::scenario {

// Throws std::system_error for errno, with `operation` and `path` in the message.
[[noreturn]] void throw_file_error(const std::string& operation, const std::string& path);

// A shared mapping of a whole file.
class MappedFile {
 public:
  enum class Access { kRead, kReadWrite };

  explicit MappedFile(const std::string& path, Access access = Access::kRead);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  [[nodiscard]] std::span<std::byte> get_bytes() const noexcept { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

}  // namespace furlong::scenario
