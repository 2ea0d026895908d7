#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "furlong/update.hpp"

namespace furlong {

inline constexpr unsigned kOriginUnitBits = 6;

inline void encode_update(const Update& update, std::int64_t delay_ns, std::byte* record) noexcept {
  const auto delay = static_cast<std::uint16_t>(std::clamp<std::int64_t>(delay_ns >> kOriginUnitBits, 0, 0xFFFF));
  std::memcpy(record, &update, sizeof(update));
  std::memcpy(record + offsetof(Update, reserved), &delay, sizeof(delay));
}

// Returns the delay. The caller copies `update` 16 bytes at a time, and a load that spans two stores stalls.
inline std::int64_t decode_update(const std::byte* record, Update& update) noexcept {
  using Pair [[gnu::vector_size(16)]] = std::uint64_t;
  Pair head;
  std::memcpy(&head, record, sizeof(head));
  const auto delay_ns = static_cast<std::int64_t>(head[0] >> 48U << kOriginUnitBits);
  head &= Pair{0xFFFF'FFFF'FFFF, ~std::uint64_t{0}};
  std::memcpy(static_cast<void*>(&update), &head, sizeof(head));
  std::memcpy(&update.payload_words, record + sizeof(head), sizeof(update.payload_words));
  return delay_ns;
}

}  // namespace furlong
