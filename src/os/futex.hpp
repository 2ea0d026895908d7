#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// Futexes that also work between processes, and on a read-only mapping of a file.
namespace furlong {

struct FutexCondition {
  const void* word;  // 32 bits.
  std::uint32_t blocking_value;
};

inline constexpr std::size_t kMaxFutexConditionCount = 128;

// Blocks until a word differs from its blocking_value or is woken, a signal handler runs, or timeout_ns passes. It only
// sleeps for timeout_ns if `conditions` is empty or the kernel refuses it: for a word that is not mapped, and before
// Linux 5.16 for several words. It ignores all but the first kMaxFutexConditionCount conditions.
void wait_on_futexes(std::span<const FutexCondition> conditions, std::int64_t timeout_ns) noexcept;

// Returns the number of threads that were blocked on `word`.
int wake_futex(const void* word) noexcept;

}  // namespace furlong
