#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/unaligned.hpp"
#include "os/mapping.hpp"

struct z_stream_s;  // NOLINT(readability-identifier-naming): zlib fixes the name.
struct ZSTD_DCtx_s;

namespace furlong {

struct InputFile {
  std::string path;         // "-" is standard input.
  std::string name = path;  // For messages.

  // False for a pipe, which can be read only once.
  [[nodiscard]] bool can_reopen() const;
  // Throws std::runtime_error with the file's name and `message`.
  [[noreturn]] void throw_error(std::string_view message) const;
};

[[nodiscard]] inline std::string_view view_text(std::span<const std::byte> bytes) noexcept {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Reads a file or a pipe through a buffer of fixed size, and decompresses gzip and zstd. Offsets count uncompressed
// bytes. Errors throw std::runtime_error.
class ByteStream {
 public:
  static constexpr std::size_t kMaxReadSize = 1U << 19U;

  explicit ByteStream(InputFile file, bool may_be_empty = false);

  // A returned span is valid until the next call, and `size` is at most kMaxReadSize.

  // The next `size` bytes, or fewer at the end of the file.
  [[nodiscard]] std::span<const std::byte> peek_available(std::size_t size) {
    if (available_.size() < size) fill_buffer(size);
    return available_.first(std::min(size, available_.size()));
  }
  [[nodiscard]] std::span<const std::byte> peek_bytes(std::size_t size) {
    const auto bytes = peek_available(size);
    if (bytes.size() != size) throw_error("the file is truncated");
    return bytes;
  }
  std::span<const std::byte> read_bytes(std::size_t size) {
    const auto bytes = peek_bytes(size);
    available_ = available_.subspan(size);
    offset_ += size;
    return bytes;
  }
  [[nodiscard]] bool is_at_end() { return peek_available(1).empty(); }
  [[nodiscard]] bool starts_with(std::string_view prefix) { return view_text(peek_available(prefix.size())) == prefix; }
  void skip_bytes(std::uint64_t size);
  // Advances to the next byte that is not zero, and returns whether there is none.
  [[nodiscard]] bool skip_zeros_to_end();

  [[nodiscard]] bool is_compressed() const noexcept { return gzip_ || zstd_; }
  // The size of an uncompressed regular file. Only such a file supports seek_to.
  [[nodiscard]] std::optional<std::uint64_t> get_seekable_size() const noexcept { return seekable_size_; }
  void seek_to(std::uint64_t offset);

  [[nodiscard]] std::uint64_t get_offset() const noexcept { return offset_; }
  [[nodiscard]] const InputFile& get_file() const noexcept { return file_; }
  // Adds the file's name and the offset to `message`.
  [[noreturn]] void throw_error(std::string_view message) const;

 private:
  void fill_buffer(std::size_t size);
  // Each returns the number of bytes that it stored: 0 only at the end.
  [[nodiscard]] std::size_t read_source(std::span<std::byte> bytes);
  [[nodiscard]] std::size_t decompress_source(std::span<std::byte> bytes);
  // Each consumes some of compressed_, and returns the number of bytes that it stored, which may be 0.
  [[nodiscard]] std::size_t decompress_gzip(std::span<std::byte> bytes);
  [[nodiscard]] std::size_t decompress_zstd(std::span<std::byte> bytes);

  InputFile file_;
  FileDescriptor source_;
  std::optional<std::uint64_t> seekable_size_;
  std::vector<std::byte> buffer_;
  std::span<const std::byte> available_;
  std::uint64_t offset_ = 0;
  bool is_source_finished_ = false;

  std::unique_ptr<ZSTD_DCtx_s, std::size_t (*)(ZSTD_DCtx_s*)> zstd_;
  std::unique_ptr<z_stream_s, void (*)(z_stream_s*)> gzip_;
  std::vector<std::byte> compressed_buffer_;
  std::span<const std::byte> compressed_;
  bool is_inside_frame_ = false;  // Or inside a gzip member.
};

}  // namespace furlong
