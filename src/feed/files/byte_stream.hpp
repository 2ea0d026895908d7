#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "feed/files/file_io.hpp"

struct ZSTD_DCtx_s;

namespace furlong {

inline constexpr std::string_view kZstdMagic = "\x28\xB5\x2F\xFD";

// Reads a file in order, and decompresses it if it starts with kZstdMagic. Errors throw std::runtime_error.
class ByteStream {
 public:
  static constexpr std::size_t kMaxReadSize = 1U << 16U;

  explicit ByteStream(InputFile file);

  [[nodiscard]] bool is_at_end() { return !fill(1); }
  // The next `size` bytes, valid until the next call. `size` is at most kMaxReadSize.
  [[nodiscard]] std::span<const std::byte> peek_bytes(std::size_t size) {
    if (available_.size() < size && !fill(size)) throw_error("the file is truncated");
    return available_.first(size);
  }
  std::span<const std::byte> read_bytes(std::size_t size) {
    const auto bytes = peek_bytes(size);
    available_ = available_.subspan(size);
    offset_ += size;
    return bytes;
  }
  void skip_bytes(std::uint64_t size);

  // The number of uncompressed bytes read.
  [[nodiscard]] std::uint64_t get_offset() const noexcept { return offset_; }
  // Adds the file's name and the offset to `message`.
  [[noreturn]] void throw_error(std::string_view message) const;

 private:
  // Returns whether `size` bytes are available.
  bool fill(std::size_t size);

  InputFile file_;
  std::span<const std::byte> available_;
  std::uint64_t offset_ = 0;
  std::unique_ptr<ZSTD_DCtx_s, std::size_t (*)(ZSTD_DCtx_s*)> decompressor_;
  std::vector<std::byte> buffer_;
  std::size_t compressed_offset_ = 0;
  bool is_inside_frame_ = false;
};

}  // namespace furlong
