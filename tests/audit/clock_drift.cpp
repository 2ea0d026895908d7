// A preloaded library that makes CLOCK_MONOTONIC_RAW run faster by $AUDIT_CLOCK_DRIFT_PPM. libfaketime scales the time
// since each process's start, so the processes of one host would not share a clock.

#include <dlfcn.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

std::int64_t read_drift_ppm() {
  const char* text = std::getenv("AUDIT_CLOCK_DRIFT_PPM");
  return text == nullptr ? 0 : std::strtoll(text, nullptr, 10);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  constexpr std::int64_t kSecondNs = 1'000'000'000;
  static const auto read_real_clock =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const std::int64_t drift_ppm = read_drift_ppm();
  const int result = read_real_clock(clock_id, time);
  if (result != 0 || clock_id != CLOCK_MONOTONIC_RAW) return result;
  const std::int64_t time_ns =
      time->tv_sec * (kSecondNs + drift_ppm * 1000) + time->tv_nsec + time->tv_nsec * drift_ppm / 1'000'000;
  *time = {time_ns / kSecondNs, time_ns % kSecondNs};
  return 0;
}
