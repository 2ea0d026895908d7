#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace furlong {

// Returns whether `path` exists. Throws std::runtime_error if it does and may not be replaced.
[[nodiscard]] bool check_existing_output(const std::string& path, bool should_overwrite);

enum class WriteMode : std::uint8_t {
  kAtomic,   // The file appears at commit(), complete, or not at all.
  kInPlace,  // What was flushed remains if the process is killed.
};

// Permissions before the umask. As with a segment, other users cannot read a private file.
inline constexpr unsigned kPublicPermissions = 0666;
inline constexpr unsigned kPrivatePermissions = 0640;

// A buffered output file. Every failure, a full disk included, throws std::runtime_error with the path.
class OutputFile {
 public:
  // An existing file is an error unless should_overwrite.
  OutputFile(std::string path, WriteMode mode, bool should_overwrite, unsigned permissions = kPrivatePermissions);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  void append(std::span<const std::byte> bytes) {
    if (bytes.size() > buffer_.size() - buffered_size_) [[unlikely]]
      return append_large(bytes);
    std::memcpy(buffer_.data() + buffered_size_, bytes.data(), bytes.size());
    buffered_size_ += bytes.size();
  }
  template <typename Value>
  void append_value(const Value& value) {
    append(std::as_bytes(std::span(&value, 1)));
  }
  void overwrite_start(std::span<const std::byte> bytes);
  [[nodiscard]] std::uint64_t get_size() const noexcept { return written_size_ + buffered_size_; }
  void flush();
  // Flushes, synchronizes the file with the disk and, for kAtomic, gives it its name.
  void commit();

 private:
  void append_large(std::span<const std::byte> bytes);
  void write_bytes(std::span<const std::byte> bytes);
  void release_page_cache() noexcept;
  void synchronize_directory() const;
  [[noreturn]] void throw_errno(std::string_view operation) const;

  std::string path_;
  std::string temporary_path_;
  bool should_overwrite_;
  int descriptor_ = -1;
  std::vector<std::byte> buffer_;
  std::size_t buffered_size_ = 0;
  std::uint64_t written_size_ = 0;
  std::uint64_t submitted_size_ = 0;  // Writeback has been started below this offset.
};

}  // namespace furlong
