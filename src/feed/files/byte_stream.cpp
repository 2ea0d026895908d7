#include "feed/files/byte_stream.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <zstd.h>
#include <zstd_errors.h>
#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <filesystem>
#include <new>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace furlong {
namespace {

static_assert(std::endian::native == std::endian::little, "the feed formats are read and written in host byte order");

constexpr std::size_t kChunkSize = 1U << 16U;

int open_source(const std::string& path) {
  return path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0) : open(path.c_str(), O_RDONLY | O_CLOEXEC);
}

void destroy_gzip(z_stream* stream) {
  inflateEnd(stream);
  std::default_delete<z_stream>()(stream);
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

ByteStream::ByteStream(InputFile file, bool may_be_empty)
    : file_(std::move(file)),
      source_(open_source(file_.path)),
      zstd_(nullptr, ZSTD_freeDCtx),
      gzip_(nullptr, destroy_gzip) {
  if (!source_.is_open() && errno == EMFILE)
    file_.throw_error("too many open files; raise the limit with `ulimit -n`, or merge fewer files at a time");
  if (!source_.is_open()) throw std::system_error(errno, std::generic_category(), file_.name);
  if (is_zstd(peek_available(4))) {
    zstd_.reset(ZSTD_createDCtx());
    if (!zstd_) throw std::bad_alloc();
  } else if (starts_with("\x1F\x8B")) {
    gzip_.reset(new z_stream{});
    if (inflateInit2(gzip_.get(), 16 + MAX_WBITS) != Z_OK) throw std::bad_alloc();  // 16 selects the gzip header.
  } else if (file_.can_reopen()) {
    seekable_size_ = std::filesystem::file_size(file_.path);
  }
  if (is_compressed()) {
    compressed_buffer_.swap(buffer_);
    compressed_ = std::exchange(available_, {});
    is_source_finished_ = false;
  }
  if (!may_be_empty && is_at_end()) file_.throw_error("the file is empty");
}

void ByteStream::fill_buffer(std::size_t size) {
  if (is_source_finished_) return;
  std::size_t filled_size = available_.size();
  if (filled_size != 0) std::memmove(buffer_.data(), available_.data(), filled_size);
  buffer_.resize(std::max(buffer_.size(), size + kChunkSize));
  while (filled_size < size && !is_source_finished_) {
    const auto space = std::span(buffer_).subspan(filled_size, std::max(size - filled_size, kChunkSize));
    const std::size_t count = is_compressed() ? decompress_source(space) : read_source(space);
    filled_size += count;
    is_source_finished_ = count == 0;
  }
  available_ = std::span(buffer_).first(filled_size);
}

std::size_t ByteStream::read_source(std::span<std::byte> bytes) {
  const ssize_t count = read(source_.get(), bytes.data(), bytes.size());
  if (count < 0) throw_error("cannot read: " + std::generic_category().message(errno));
  return static_cast<std::size_t>(count);
}

// Whatever follows a frame must be another frame. zlib's gzread would take a damaged header for the end of the file.
std::size_t ByteStream::decompress_source(std::span<std::byte> bytes) {
  std::size_t count = 0;
  while (count == 0) {
    if (compressed_.empty()) compressed_ = std::span(compressed_buffer_).first(read_source(compressed_buffer_));
    const bool is_input_finished = compressed_.empty();
    if (is_input_finished && !is_inside_frame_) break;
    count = gzip_ ? decompress_gzip(bytes) : decompress_zstd(bytes);
    if (is_input_finished && count == 0 && is_inside_frame_)
      throw_error(gzip_ ? "the gzip stream is truncated" : "the zstd frame is truncated");
  }
  return count;
}

std::size_t ByteStream::decompress_gzip(std::span<std::byte> bytes) {
  if (!is_inside_frame_) inflateReset(gzip_.get());
  gzip_->next_in = reinterpret_cast<const Bytef*>(compressed_.data());
  gzip_->avail_in = static_cast<uInt>(compressed_.size());
  gzip_->next_out = reinterpret_cast<Bytef*>(bytes.data());
  gzip_->avail_out = static_cast<uInt>(bytes.size());
  const int result = inflate(gzip_.get(), Z_NO_FLUSH);
  if (result < Z_OK && result != Z_BUF_ERROR)
    throw_error(fmt::format("gzip: {}", gzip_->msg != nullptr ? gzip_->msg : zError(result)));
  is_inside_frame_ = result != Z_STREAM_END;
  compressed_ = compressed_.last(gzip_->avail_in);
  return bytes.size() - gzip_->avail_out;
}

std::size_t ByteStream::decompress_zstd(std::span<std::byte> bytes) {
  ZSTD_outBuffer output{bytes.data(), bytes.size(), 0};
  ZSTD_inBuffer input{compressed_.data(), compressed_.size(), 0};
  const std::size_t result = ZSTD_decompressStream(zstd_.get(), &output, &input);
  if (ZSTD_getErrorCode(result) == ZSTD_error_frameParameter_windowTooLarge)
    throw_error(
        "zstd: the frame's window is too large; decompress it into a pipe: `zstd -dc --long=31 FILE | furlong convert "
        "- OUTPUT`");
  if (ZSTD_isError(result) != 0) throw_error(fmt::format("zstd: {}", ZSTD_getErrorName(result)));
  is_inside_frame_ = result != 0;
  compressed_ = compressed_.subspan(input.pos);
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
  if (lseek(source_.get(), static_cast<off_t>(offset), SEEK_SET) < 0) throw_error("cannot seek");
  available_ = {};
  offset_ = offset;
  is_source_finished_ = false;
}

void ByteStream::throw_error(std::string_view message) const {
  file_.throw_error(fmt::format("{}byte {}: {}", is_compressed() ? "uncompressed " : "", offset_, message));
}

}  // namespace furlong
