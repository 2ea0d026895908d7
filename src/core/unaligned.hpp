#pragma once

#include <cstddef>
#include <cstring>
#include <span>
#include <type_traits>

namespace furlong {

// Reads a value from a datagram or a file, which have no alignment. The caller checks the bounds.
template <typename Value>
requires std::is_trivially_copyable_v<Value>
[[nodiscard]] inline Value read_unaligned(std::span<const std::byte> bytes, std::size_t offset = 0) noexcept {
  Value value;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

template <typename Value>
requires std::is_trivially_copyable_v<Value>
inline void write_unaligned(std::span<std::byte> bytes, std::size_t offset, const Value& value) noexcept {
  std::memcpy(bytes.data() + offset, &value, sizeof(value));
}

}  // namespace furlong
