#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>

namespace furlong::detail {

[[nodiscard]] inline std::int64_t read_clock_ns(clockid_t clock_id) noexcept {
  timespec time{};
  clock_gettime(clock_id, &time);
  return time.tv_sec * std::int64_t{1'000'000'000} + time.tv_nsec;
}

// The total time for which the operating system has been suspended: CLOCK_BOOTTIME minus CLOCK_MONOTONIC. It is exactly
// 0 on a host that never was. journal/freshness-and-clocks.md has the alternatives.
class alignas(64) SuspendedTime {  // Every thread reads it, so it shares its cache line with nothing.
 public:
  // raw_time_ns is a reading of CLOCK_MONOTONIC_RAW. The result includes every suspension before that reading.
  [[nodiscard]] std::int64_t get_total_ns(std::int64_t raw_time_ns) noexcept {
    // Pairs with the release store of update_total.
    if (raw_time_ns >= next_update_ns_.load(std::memory_order_acquire)) [[unlikely]] {
      update_total(raw_time_ns);
    }
    return total_ns_.load(std::memory_order_relaxed);
  }

 private:
  // CLOCK_MONOTONIC_RAW runs while the kernel freezes tasks and stops devices, which takes milliseconds. So no
  // suspension fits between two readings that are this close.
  static constexpr std::int64_t kUpdateIntervalNs = 100'000;
  static constexpr std::int64_t kUnknownOffsetNs = INT64_MIN;

  [[gnu::noinline]] void update_total(std::int64_t raw_time_ns) noexcept {
    if (namespace_offset_ns_ == kUnknownOffsetNs) namespace_offset_ns_ = read_namespace_offset_ns();
    // A preemption between the two readings can only lower a sample, so one that raised the total is taken again.
    for (int sample_index = 0; sample_index < 4; ++sample_index) {
      const std::int64_t boot_time_ns = read_clock_ns(CLOCK_BOOTTIME);
      const std::int64_t sample_ns = boot_time_ns - read_clock_ns(CLOCK_MONOTONIC) - namespace_offset_ns_;
      if (!raise_total(sample_ns)) break;
    }
    next_update_ns_.store(raw_time_ns + kUpdateIntervalNs, std::memory_order_release);
  }

  bool raise_total(std::int64_t sample_ns) noexcept {
    for (std::int64_t total_ns = total_ns_; total_ns < sample_ns;) {
      if (total_ns_.compare_exchange_weak(total_ns, sample_ns)) return true;
    }
    return false;
  }

  // The part of the two clocks' difference that a time namespace adds.
  [[nodiscard]] static std::int64_t read_namespace_offset_ns() noexcept {
    std::FILE* const file = std::fopen("/proc/self/timens_offsets", "re");
    if (file == nullptr) return 0;
    std::array<char, 128> text{};
    const bool has_text = std::fread(text.data(), 1, text.size() - 1, file) != 0;
    std::fclose(file);
    return has_text ? parse_offset_ns(text.data(), "boottime") - parse_offset_ns(text.data(), "monotonic") : 0;
  }

  // Each line of `text` is a clock's name, seconds and nanoseconds.
  [[nodiscard]] static std::int64_t parse_offset_ns(const char* text, const char* clock_name) noexcept {
    const char* const line = std::strstr(text, clock_name);
    if (line == nullptr) return 0;
    char* end = nullptr;
    const std::int64_t seconds = std::strtoll(line + std::strlen(clock_name), &end, 10);
    return seconds * 1'000'000'000 + std::strtoll(end, nullptr, 10);
  }

  std::atomic<std::int64_t> next_update_ns_ = 0;
  std::atomic<std::int64_t> total_ns_ = 0;
  std::atomic<std::int64_t> namespace_offset_ns_ = kUnknownOffsetNs;
};

inline constinit SuspendedTime suspended_time;

}  // namespace furlong::detail
