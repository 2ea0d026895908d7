#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <utility>

namespace furlong {

inline constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE, from Linux 6.1, which older C libraries do not name.

// Throws std::system_error for errno, with `message` before the error's text.
[[noreturn]] void throw_errno(const std::string& message);

// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  // Renumbers 0, 1 and 2, which a program with closed standard streams gets, so that its output cannot reach the file.
  explicit FileDescriptor(int descriptor) noexcept;
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)),
        is_closed_on_fork_(std::exchange(other.is_closed_on_fork_, false)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(is_closed_on_fork_, other.is_closed_on_fork_);
    return *this;
  }
  ~FileDescriptor();

  // A child of fork then shares neither the locks nor the port of this descriptor.
  void set_close_on_fork();

  [[nodiscard]] int get() const noexcept { return descriptor_; }
  [[nodiscard]] bool is_open() const noexcept { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
  bool is_closed_on_fork_ = false;
};

// Owns a shared mapping of a file, with its pages already faulted in.
class Mapping {
 public:
  enum class Access : bool { kReadOnly, kReadWrite };

  Mapping() = default;
  // `path` is for error messages.
  Mapping(const FileDescriptor& descriptor, std::size_t size, Access access, const std::string& path);
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  [[nodiscard]] std::span<std::byte> get_bytes() const noexcept { return bytes_; }
  // A child of fork then lacks this mapping, so its access is SIGSEGV.
  void exclude_from_fork() const;

 private:
  std::span<std::byte> bytes_;
};

// Reserves the blocks of a new file, so that a full filesystem is an error here and never SIGBUS later.
// On tmpfs it uses huge pages where the kernel can.
void allocate_file(const FileDescriptor& descriptor, std::size_t size, const std::string& path);

}  // namespace furlong
