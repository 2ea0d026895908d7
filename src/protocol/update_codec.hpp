#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "segment/stream_state.hpp"

namespace furlong {

inline constexpr unsigned kOriginUnitBits = 6;

inline void encode_update(const Update& update, std::int64_t delay_ns, std::byte* record) noexcept {
  const auto delay = static_cast<std::uint16_t>(std::clamp<std::int64_t>(delay_ns >> kOriginUnitBits, 0, 0xFFFF));
  std::memcpy(record, &update, sizeof(update));
  std::memcpy(record + offsetof(Update, reserved), &delay, sizeof(delay));
}

// The result keeps the delay in its reserved field, which every consumer clears or replaces.
inline TimedUpdate decode_update(const std::byte* record, std::int64_t base_time_ns) noexcept {
  TimedUpdate timed;
  std::memcpy(&timed.update, record, sizeof(Update));
  timed.origin_time_ns = base_time_ns + (std::int64_t{timed.update.reserved} << kOriginUnitBits);
  return timed;
}

}  // namespace furlong
