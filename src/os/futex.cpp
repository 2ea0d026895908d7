#include "os/futex.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <ctime>

#include "furlong/clock.hpp"

namespace furlong {
namespace {

// The headers of Linux before 5.16 lack futex_waitv. Its number is the same on every supported architecture.
constexpr long kWaitVectorCall = 449;
struct WaitVectorEntry {
  std::uint64_t blocking_value;
  std::uint64_t address;
  std::uint32_t flags;
  std::uint32_t reserved;
};
constexpr std::uint32_t kWordSizeFlag = 2;  // FUTEX_32

timespec make_timespec(std::int64_t time_ns) noexcept { return {time_ns / kSecondNs, time_ns % kSecondNs}; }

long wait_on_vector(std::span<const FutexCondition> conditions, std::int64_t timeout_ns) noexcept {
  std::array<WaitVectorEntry, kMaxFutexConditionCount> entries;
  const std::size_t count = std::min(conditions.size(), entries.size());
  for (std::size_t index = 0; index < count; ++index) {
    const auto& [word, blocking_value] = conditions[index];
    entries[index] = {blocking_value, reinterpret_cast<std::uintptr_t>(word), kWordSizeFlag, 0};
  }
  const timespec deadline = make_timespec(detail::read_clock_ns(CLOCK_MONOTONIC) + timeout_ns);
  return syscall(kWaitVectorCall, entries.data(), count, 0, &deadline, CLOCK_MONOTONIC);
}

}  // namespace

void wait_on_futexes(std::span<const FutexCondition> conditions, std::int64_t timeout_ns) noexcept {
  const timespec timeout = make_timespec(timeout_ns);
  if (!conditions.empty()) {
    const auto& [word, blocking_value] = conditions.front();
    const long result = conditions.size() == 1 ? syscall(SYS_futex, word, FUTEX_WAIT, blocking_value, &timeout)
                                               : wait_on_vector(conditions, timeout_ns);
    if (result >= 0 || errno == EAGAIN || errno == ETIMEDOUT || errno == EINTR) return;
  }
  nanosleep(&timeout, nullptr);
}

int wake_futex(const void* word) noexcept {
  return static_cast<int>(std::max(syscall(SYS_futex, word, FUTEX_WAKE, INT_MAX), 0L));
}

}  // namespace furlong
