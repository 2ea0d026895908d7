#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace furlong {

// A value with one writing thread, so an increment needs no locked instruction.
class SharedValue {
 public:
  void set(std::uint64_t value) noexcept { value_.store(value, std::memory_order_relaxed); }
  void add(std::uint64_t amount = 1) noexcept { set(get() + amount); }
  // For a value that several threads increment.
  void add_concurrently(std::uint64_t amount = 1) noexcept { value_.fetch_add(amount, std::memory_order_relaxed); }
  void raise_to(std::uint64_t value) noexcept {
    if (value > get()) set(value);
  }
  [[nodiscard]] std::uint64_t get() const noexcept { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_{0};
};

// Bucket i counts durations below 2^i ns and at least 2^(i-1) ns.
using DurationHistogram = std::array<SharedValue, 40>;

[[nodiscard]] inline std::size_t get_duration_bucket(std::int64_t duration_ns) noexcept {
  constexpr std::int64_t kMaxDurationNs = std::int64_t{1} << (std::tuple_size_v<DurationHistogram> - 2);
  return std::bit_width(static_cast<std::uint64_t>(std::clamp<std::int64_t>(duration_ns, 0, kMaxDurationNs)));
}

}  // namespace furlong
