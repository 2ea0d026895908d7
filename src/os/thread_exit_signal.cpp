#include "os/thread_exit_signal.hpp"

#include <sys/syscall.h>
#include <unistd.h>

namespace furlong {

ThreadExitSignal::ThreadExitSignal(std::uint32_t& word) noexcept : word_(&word) {
  entry_.next = &head_.list;
  head_.list.next = &entry_;
  head_.futex_offset =
      static_cast<long>(reinterpret_cast<std::uintptr_t>(word_) - reinterpret_cast<std::uintptr_t>(&entry_));
  if (syscall(SYS_get_robust_list, 0, &previous_head_, &previous_head_size_) == 0)
    syscall(SYS_set_robust_list, &head_, sizeof(head_));
  // The kernel marks only a word that has the id of the exiting thread.
  std::atomic_ref(word).store(static_cast<std::uint32_t>(syscall(SYS_gettid)), std::memory_order_relaxed);
}

ThreadExitSignal::~ThreadExitSignal() {
  std::atomic_ref(*word_).store(kExited, std::memory_order_release);
  if (previous_head_size_ != 0) syscall(SYS_set_robust_list, previous_head_, previous_head_size_);
}

}  // namespace furlong
