#pragma once

#include <sched.h>
#include <x86intrin.h>

#include <cstdint>
#include <vector>

#include "furlong/clock.hpp"
#include "scenario/records/process.hpp"

namespace furlong::bench {

using scenario::pin_to_cpu;

inline std::vector<int> list_cpus_descending() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cpus;
  for (int cpu = CPU_SETSIZE - 1; cpu >= 0; --cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

// Loads no shared memory.
inline void spin_for(std::int64_t duration_ns) noexcept {
  if (duration_ns == 0) return _mm_pause();
  for (const std::int64_t end_ns = get_time_ns() + duration_ns; get_time_ns() < end_ns;) _mm_pause();
}

// get_time_ns() extrapolated with the time-stamp counter, which costs half as much to read.
class TscClock {
 public:
  TscClock() noexcept {
    constexpr std::int64_t kCalibrationNs = 100 * kMillisecondNs;
    const Sample first = take_sample();
    while (get_time_ns() < first.time_ns + kCalibrationNs) _mm_pause();
    base_ = take_sample();
    scale_ = static_cast<std::uint64_t>((static_cast<__int128>(base_.time_ns - first.time_ns) << kScaleBits) /
                                        (base_.ticks - first.ticks));
  }

  [[nodiscard]] std::int64_t read_ns() const noexcept { return convert_ticks(__rdtsc()); }
  // RDTSC may execute before an earlier load has completed, which would hide that load's cache miss. RDTSCP waits.
  [[nodiscard]] std::int64_t read_ordered_ns() const noexcept {
    unsigned processor = 0;
    return convert_ticks(__rdtscp(&processor));
  }

 private:
  static constexpr int kScaleBits = 48;
  struct Sample {
    std::int64_t time_ns;
    std::uint64_t ticks;
  };

  // The narrowest of several attempts, so that an interrupt cannot skew the calibration.
  static Sample take_sample() noexcept {
    Sample best{};
    std::uint64_t best_width = ~std::uint64_t{0};
    for (int attempt = 0; attempt < 100; ++attempt) {
      const std::uint64_t before = __rdtsc();
      const std::int64_t time_ns = get_time_ns();
      const std::uint64_t width = __rdtsc() - before;
      if (width < best_width) best = {time_ns, before + width / 2}, best_width = width;
    }
    return best;
  }
  [[nodiscard]] std::int64_t convert_ticks(std::uint64_t ticks) const noexcept {
    return base_.time_ns +
           static_cast<std::int64_t>((static_cast<unsigned __int128>(ticks - base_.ticks) * scale_) >> kScaleBits);
  }

  Sample base_{};
  std::uint64_t scale_ = 0;
};

}  // namespace furlong::bench
