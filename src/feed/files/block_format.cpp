#include "feed/files/block_format.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace furlong {

std::uint64_t compute_file_checksum(std::span<const std::byte> bytes, std::uint64_t seed) noexcept {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace furlong
