#pragma once

#include <cstdint>
#include <string_view>

namespace furlong {

// Throws std::invalid_argument unless `stream` is 1 to 64 letters, digits, '_', '-' or '.', as it is part of paths.
void validate_stream_name(std::string_view stream);

// 64-bit FNV-1a.
[[nodiscard]] constexpr std::uint64_t hash_text(std::string_view text) noexcept {
  std::uint64_t hash = 0xCBF2'9CE4'8422'2325;
  for (const char character : text) hash = (hash ^ static_cast<unsigned char>(character)) * 0x100'0000'01B3;
  return hash;
}

// Segments and datagrams carry it.
[[nodiscard]] constexpr std::uint64_t get_stream_id(std::string_view stream) noexcept { return hash_text(stream); }

}  // namespace furlong
