#include "os/truncation_guard.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <mutex>

namespace furlong {

// An element of a list that the signal handler reads without a lock. It is reused, and never freed.
struct TruncationGuard::Range {
  std::atomic<std::byte*> begin = nullptr;  // Null while it is unused.
  std::atomic<std::size_t> size = 0;
  std::atomic<int> protection = 0;
  std::atomic<bool> was_triggered = false;
  Range* next = nullptr;
};

namespace {

using Range = TruncationGuard::Range;

struct Registry {
  std::mutex mutex;
  std::atomic<Range*> first_range = nullptr;
  std::size_t used_count = 0;
  bool is_installed = false;  // The handler is the process's, or a later one may call it.
  struct sigaction previous_action {};
};
constinit Registry registry;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

bool try_replace_mapping(const void* address) noexcept {
  for (Range* range = registry.first_range; range != nullptr; range = range->next) {
    std::byte* const begin = range->begin;
    const std::size_t size = range->size;
    const std::size_t offset = reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(begin);
    if (begin == nullptr || offset >= size || begin != range->begin) continue;
    // Another thread can have faulted at the same time, and only one may replace the mapping.
    if (range->was_triggered.exchange(true)) return true;
    constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED;
    return mmap(begin, size, range->protection, kFlags, -1, 0) != MAP_FAILED;
  }
  return false;
}

void handle_bus_error(int signal_number, siginfo_t* information, void* context) {
  const int saved_errno = errno;
  const bool is_handled = information->si_code == BUS_ADRERR && try_replace_mapping(information->si_addr);
  errno = saved_errno;
  if (is_handled) return;
  const struct sigaction& previous = registry.previous_action;
  const bool is_fault = information->si_code > 0;
  if (previous.sa_handler == SIG_DFL || (previous.sa_handler == SIG_IGN && is_fault)) {
    static_cast<void>(std::signal(signal_number, SIG_DFL));
    static_cast<void>(std::raise(signal_number));
  } else if (previous.sa_handler != SIG_IGN) {
    if ((previous.sa_flags & SA_RESETHAND) != 0) static_cast<void>(std::signal(signal_number, SIG_DFL));
    (previous.sa_flags & SA_SIGINFO) != 0 ? previous.sa_sigaction(signal_number, information, context)
                                          : previous.sa_handler(signal_number);
  }
}

struct sigaction get_current_action() noexcept {
  struct sigaction action {};
  sigaction(SIGBUS, nullptr, &action);
  return action;
}

void install_handler() noexcept {
  const struct sigaction current = get_current_action();
  if (registry.is_installed && current.sa_handler != SIG_DFL) return;
  registry.previous_action = current;
  struct sigaction action {};
  action.sa_sigaction = handle_bus_error;
  action.sa_mask = current.sa_mask;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  registry.is_installed = sigaction(SIGBUS, &action, nullptr) == 0;
}

}  // namespace

TruncationGuard::TruncationGuard(std::span<std::byte> mapping, int protection) {
  const auto unlock_registry = [] { registry.mutex.unlock(); };
  [[maybe_unused]] static const int result =
      pthread_atfork([] { registry.mutex.lock(); }, unlock_registry, unlock_registry);
  const std::scoped_lock lock(registry.mutex);
  Range* range = registry.first_range;
  while (range != nullptr && range->begin != nullptr) range = range->next;
  if (range == nullptr) registry.first_range = range = new Range{.next = registry.first_range};
  range->size = mapping.size();
  range->protection = protection;
  range->was_triggered = false;
  range->begin = mapping.data();
  range_.reset(range);
  ++registry.used_count;
  install_handler();
}

bool TruncationGuard::was_triggered() const noexcept { return range_ && range_->was_triggered; }

// The last one removes the handler, since the program may unload this library.
void TruncationGuard::RangeReleaser::operator()(Range* range) const noexcept {
  const std::scoped_lock lock(registry.mutex);
  range->begin = nullptr;
  if (--registry.used_count != 0 || get_current_action().sa_sigaction != handle_bus_error) return;
  sigaction(SIGBUS, &registry.previous_action, nullptr);
  registry.is_installed = false;
}

}  // namespace furlong
