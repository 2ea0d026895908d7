#include "feed/files/byte_stream.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include <algorithm>
#include <new>

namespace furlong {

ByteStream::ByteStream(InputFile file) : file_(std::move(file)), decompressor_(nullptr, ZSTD_freeDCtx) {
  if (!file_.starts_with(kZstdMagic)) {
    available_ = file_.bytes;
    return;
  }
  decompressor_.reset(ZSTD_createDCtx());
  if (!decompressor_) throw std::bad_alloc();
  buffer_.resize(2 * kMaxReadSize);
}

bool ByteStream::fill(std::size_t size) {
  if (available_.size() >= size || !decompressor_) return available_.size() >= size;
  if (!available_.empty()) std::memmove(buffer_.data(), available_.data(), available_.size());
  ZSTD_outBuffer output{buffer_.data(), buffer_.size(), available_.size()};
  ZSTD_inBuffer input{file_.bytes.data(), file_.bytes.size(), compressed_offset_};
  while (output.pos < size && (input.pos < input.size || is_inside_frame_)) {
    const std::size_t old_progress = input.pos + output.pos;
    const std::size_t result = ZSTD_decompressStream(decompressor_.get(), &output, &input);
    if (ZSTD_isError(result) != 0) throw_error(fmt::format("zstd: {}", ZSTD_getErrorName(result)));
    is_inside_frame_ = result != 0;
    if (is_inside_frame_ && input.pos + output.pos == old_progress) throw_error("the zstd frame is truncated");
  }
  compressed_offset_ = input.pos;
  available_ = std::span(buffer_).first(output.pos);
  return output.pos >= size;
}

void ByteStream::skip_bytes(std::uint64_t size) {
  while (size != 0) size -= read_bytes(std::min<std::uint64_t>(size, kMaxReadSize)).size();
}

void ByteStream::throw_error(std::string_view message) const {
  file_.throw_error(fmt::format("{}byte {}: {}", decompressor_ ? "uncompressed " : "", offset_, message));
}

}  // namespace furlong
