#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "furlong/update.hpp"

namespace furlong {

[[nodiscard]] inline std::uint32_t hash_symbol(const Symbol& symbol) noexcept {
  std::uint64_t hash = 0;
  for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, 3>>(symbol)) {
    hash = (hash ^ word) * 0x9E37'79B9'7F4A'7C15;
    hash ^= hash >> 32U;
  }
  return static_cast<std::uint32_t>(hash);
}

}  // namespace furlong
