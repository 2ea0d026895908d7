#include "feed/files/block_format.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace furlong {

std::uint64_t compute_file_checksum(std::span<const std::byte> bytes, std::uint64_t seed) noexcept {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

RecordedContent RecordedContent::describe_stream(std::string_view stream, std::uint32_t flags) noexcept {
  return {static_cast<std::uint32_t>(compute_file_checksum(std::as_bytes(std::span(stream)))) | 1U, flags};
}

}  // namespace furlong
