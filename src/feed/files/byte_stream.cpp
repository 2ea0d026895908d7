#include "feed/files/byte_stream.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <bit>
#include <filesystem>
#include <new>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace furlong {
namespace {

static_assert(std::endian::native == std::endian::little, "the feed formats are read and written in host byte order");

constexpr std::size_t kChunkSize = 1U << 16U;

gzFile open_source(const std::string& path) {
  return path == "-" ? gzdopen(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "rb") : gzopen(path.c_str(), "rbe");
}

// pzstd starts a file with a skippable frame.
bool is_zstd(std::span<const std::byte> bytes) {
  const auto magic = bytes.size() < 4 ? 0 : read_unaligned<std::uint32_t>(bytes, 0);
  return magic == ZSTD_MAGICNUMBER || (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
}

}  // namespace

bool InputFile::can_reopen() const {
  std::error_code error;
  return path != "-" && !std::filesystem::is_other(path, error);
}

void InputFile::throw_error(std::string_view message) const {
  throw std::runtime_error(fmt::format("{}: {}", name, message));
}

ByteStream::ByteStream(InputFile file)
    : file_(std::move(file)), source_(open_source(file_.path), gzclose), decompressor_(nullptr, ZSTD_freeDCtx) {
  if (!source_) throw std::system_error(errno, std::generic_category(), file_.name);
  if (is_zstd(peek_available(4))) {
    decompressor_.reset(ZSTD_createDCtx());
    if (!decompressor_) throw std::bad_alloc();
    compressed_buffer_.swap(buffer_);
    compressed_ = std::exchange(available_, {});
  } else if (file_.can_reopen() && gzdirect(source_.get()) != 0) {
    seekable_size_ = std::filesystem::file_size(file_.path);
  }
  if (is_at_end()) file_.throw_error("the file is empty");
}

void ByteStream::fill_buffer(std::size_t size) {
  if (is_source_finished_) return;
  std::size_t filled_size = available_.size();
  if (filled_size != 0) std::memmove(buffer_.data(), available_.data(), filled_size);
  buffer_.resize(std::max(buffer_.size(), size + kChunkSize));
  while (filled_size < size && !is_source_finished_) {
    const auto space = std::span(buffer_).subspan(filled_size, std::max(size - filled_size, kChunkSize));
    const std::size_t count = decompressor_ ? decompress_source(space) : read_source(space);
    filled_size += count;
    is_source_finished_ = count == 0;
  }
  available_ = std::span(buffer_).first(filled_size);
}

std::size_t ByteStream::read_source(std::span<std::byte> bytes) {
  const int count = gzread(source_.get(), bytes.data(), static_cast<unsigned>(bytes.size()));
  if (count > 0) return static_cast<std::size_t>(count);
  int status = Z_OK;
  const std::string_view message = gzerror(source_.get(), &status);  // The path, ": " and the reason.
  if (status == Z_OK) return 0;
  if (status == Z_BUF_ERROR) throw_error("the gzip stream is truncated");
  throw_error(fmt::format("{}{}", status == Z_ERRNO ? "cannot read" : "gzip",
                          message.substr(std::min(message.rfind(": "), message.size()))));
}

std::size_t ByteStream::decompress_source(std::span<std::byte> bytes) {
  ZSTD_outBuffer output{bytes.data(), bytes.size(), 0};
  while (output.pos == 0) {
    if (compressed_.empty()) compressed_ = std::span(compressed_buffer_).first(read_source(compressed_buffer_));
    if (compressed_.empty() && !is_inside_frame_) break;
    ZSTD_inBuffer input{compressed_.data(), compressed_.size(), 0};
    const std::size_t result = ZSTD_decompressStream(decompressor_.get(), &output, &input);
    if (ZSTD_isError(result) != 0) throw_error(fmt::format("zstd: {}", ZSTD_getErrorName(result)));
    is_inside_frame_ = result != 0;
    if (is_inside_frame_ && input.pos + output.pos == 0) throw_error("the zstd frame is truncated");
    compressed_ = compressed_.subspan(input.pos);
  }
  return output.pos;
}

void ByteStream::skip_bytes(std::uint64_t size) {
  while (size != 0) size -= read_bytes(std::min<std::uint64_t>(size, kChunkSize)).size();
}

bool ByteStream::skip_zeros_to_end() {
  while (!is_at_end()) {
    const auto nonzero = std::ranges::find_if(available_, [](std::byte value) { return value != std::byte{}; });
    read_bytes(static_cast<std::size_t>(nonzero - available_.begin()));
    if (!available_.empty()) return false;
  }
  return true;
}

void ByteStream::seek_to(std::uint64_t offset) {
  if (gzseek(source_.get(), static_cast<z_off_t>(offset), SEEK_SET) < 0) throw_error("cannot seek");
  available_ = {};
  offset_ = offset;
  is_source_finished_ = false;
}

void ByteStream::throw_error(std::string_view message) const {
  const bool is_compressed = decompressor_ || gzdirect(source_.get()) == 0;
  file_.throw_error(fmt::format("{}byte {}: {}", is_compressed ? "uncompressed " : "", offset_, message));
}

}  // namespace furlong
