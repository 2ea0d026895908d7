#pragma once

#include <linux/futex.h>

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace furlong {

// Sets a shared word to kExited when the constructing thread destroys this object or dies. The word is a robust futex,
// which the kernel marks before it frees a killed process's memory; a file lock or a pidfd shows the exit only after
// that. The list of robust futexes is in private memory, so damage to the word cannot affect this process.
//
// Meanwhile the thread must not lock a robust pthread mutex. If the kernel refuses the list, only the destructor
// signals.
class ThreadExitSignal {
 public:
  static constexpr std::uint32_t kExited = FUTEX_OWNER_DIED;

  explicit ThreadExitSignal(std::uint32_t& word) noexcept;
  ThreadExitSignal(const ThreadExitSignal&) = delete;
  ThreadExitSignal& operator=(const ThreadExitSignal&) = delete;
  ~ThreadExitSignal();

  // `word` may be in a read-only mapping.
  [[nodiscard]] static bool has_exited(std::uint32_t& word) noexcept {
    return std::atomic_ref(word).load(std::memory_order_acquire) == kExited;  // Pairs with the destructor.
  }

 private:
  std::uint32_t* word_;
  robust_list_head head_{};
  robust_list entry_{};
  robust_list_head* previous_head_ = nullptr;
  std::size_t previous_head_size_ = 0;
};

}  // namespace furlong
