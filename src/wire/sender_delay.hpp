#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace furlong {

// How long a live datagram's first update waited for the sender, as a 7-bit floating-point number in the highest bits
// of DataHeader::feed_flags. That part of its age is no sign of a queue on a host's link.
class SenderDelay {
 public:
  [[nodiscard]] static constexpr SenderDelay from_flags(std::uint16_t flags) noexcept {
    return SenderDelay(flags >> kFlagsShift);
  }
  [[nodiscard]] static constexpr SenderDelay from_ns(std::int64_t delay_ns) noexcept {
    const auto unit_count = static_cast<std::uint64_t>(std::max<std::int64_t>(delay_ns, 0)) >> kUnitShift;
    const std::uint64_t exponent = std::bit_width(unit_count >> 5U);
    return SenderDelay(std::min<std::uint64_t>(16 * exponent + (unit_count >> exponent), kMaxCode));
  }

  constexpr void write_to(std::uint16_t& flags) const noexcept {
    flags = static_cast<std::uint16_t>(flags % (1U << kFlagsShift) | code_ << kFlagsShift);
  }
  [[nodiscard]] constexpr std::int64_t get_min_ns() const noexcept {
    return static_cast<std::int64_t>((code_ - 16 * get_exponent()) << get_exponent() << kUnitShift);
  }
  // Rounded down to 16 us. The highest code stands for every delay from 32 ms on.
  [[nodiscard]] constexpr std::int64_t get_max_ns() const noexcept {
    if (code_ == kMaxCode) return std::int64_t{1} << 40U;
    return get_min_ns() + static_cast<std::int64_t>(((std::uint64_t{1} << get_exponent()) - 1) << kUnitShift);
  }

 private:
  static constexpr unsigned kFlagsShift = 9;
  static constexpr unsigned kUnitShift = 14;
  static constexpr std::uint64_t kMaxCode = 127;

  explicit constexpr SenderDelay(std::uint64_t code) noexcept : code_(code) {}
  [[nodiscard]] constexpr std::uint64_t get_exponent() const noexcept { return code_ < 32 ? 0 : code_ / 16 - 1; }

  std::uint64_t code_;
};

}  // namespace furlong
