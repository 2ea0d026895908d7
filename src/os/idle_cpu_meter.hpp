#pragma once

#include <cstdint>
#include <optional>

namespace furlong {

// Measures the idle time of the CPUs that the calling thread may use. It subtracts the time that a hypervisor took,
// because such a machine's idle CPUs are slow to wake.
class IdleCpuMeter {
 public:
  // Since the previous call, from 0 to 1. Empty at the first call, and if /proc/stat cannot be read. The kernel counts
  // in steps of 10 ms.
  [[nodiscard]] std::optional<double> measure_idle_fraction();

 private:
  std::int64_t idle_ticks_ = 0;
  std::int64_t total_ticks_ = 0;
};

}  // namespace furlong
