#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>
#include <span>
#include <system_error>
#include <thread>
#include <type_traits>
#include <vector>

#include "os/blocked_signals.hpp"
#include "os/huge_page_allocator.hpp"

// Allocating and zeroing pages is most of a writer's start-up, which is part of its host's outage, so other threads
// share it (journal/new-host.md).
namespace furlong {

inline constexpr int kPopulateWriteAdvice = 23;  // MADV_POPULATE_WRITE, since Linux 5.14.

// Calls on_page(offset) for each whole huge page of `size` bytes, concurrently, until one call returns false.
template <typename OnPage>
void visit_huge_pages(std::size_t size, OnPage on_page) {
  constexpr std::size_t kMaxThreadCount = 4;
  constexpr std::size_t kMinSizePerThread = 2 * kHugePageSize;
  std::atomic<std::size_t> next_offset = 0;
  const auto visit_pages = [&] {
    for (std::size_t offset = 0; (offset = next_offset.fetch_add(kHugePageSize)) + kHugePageSize <= size;) {
      if (!on_page(offset)) next_offset = size;
    }
  };
  const BlockedSignals blocked_signals;
  std::vector<std::jthread> threads;
  try {
    while (threads.size() + 1 < std::min(kMaxThreadCount, size / kMinSizePerThread)) threads.emplace_back(visit_pages);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the existing threads visit every page.
  }
  visit_pages();
}

// Allocates the pages without changing a byte, also while another thread writes them. MADV_POPULATE_WRITE would hold
// the process's memory map lock, for which every brk and mmap of the start-up waits. A page fault does not.
#if defined(__clang__)
[[clang::disable_sanitizer_instrumentation, gnu::noinline]]
#else
[[gnu::no_sanitize_thread]]
#endif
inline void
touch_pages(volatile unsigned char* bytes, std::size_t size) noexcept {
  constexpr std::size_t kMinPageSize = 4096;
  for (std::size_t offset = 0; offset < size; offset += kMinPageSize) {
    __atomic_fetch_add(bytes + offset, 0, __ATOMIC_RELAXED);
  }
}

// Other threads allocate the pages of `bytes`. The result must be destroyed before that memory is freed.
[[nodiscard]] inline std::jthread start_page_population(std::span<std::byte> bytes) {
  const BlockedSignals blocked_signals;
  return std::jthread([bytes] {
    visit_huge_pages(bytes.size() + kHugePageSize - 1, [&](std::size_t offset) {
      touch_pages(reinterpret_cast<unsigned char*>(&bytes[offset]), std::min(kHugePageSize, bytes.size() - offset));
      return true;
    });
  });
}

// A process with many streams sets this, since most of them never use their arrays: each UninitializedArray then gets
// small pages as it is written.
inline std::atomic<bool> is_page_population_disabled{false};

// An array whose elements are indeterminate until they are assigned. It is usable at once: threads allocate the pages
// of a large one in the background, so that later accesses cause no page fault.
template <typename Value>
class UninitializedArray {
 public:
  static_assert(std::is_trivially_copyable_v<Value>);

  explicit UninitializedArray(std::size_t size, bool should_populate = true)
      : values_(HugePageAllocator<Value>::allocate(size), Deleter{size}) {
    const std::size_t size_bytes = size * sizeof(Value);
    if (size_bytes < kHugePageSize) return;
    if (is_page_population_disabled) madvise(values_.get(), size_bytes, MADV_NOHUGEPAGE);
    if (is_page_population_disabled || !should_populate) return;
    thread_ = start_page_population({reinterpret_cast<std::byte*>(values_.get()), size_bytes});
  }

  [[nodiscard]] std::size_t get_size() const noexcept { return values_.get_deleter().size; }
  [[nodiscard]] const Value* get_data() const noexcept { return values_.get(); }
  [[nodiscard]] Value& operator[](std::size_t index) const noexcept { return values_.get()[index]; }

 private:
  struct Deleter {
    std::size_t size;
    void operator()(Value* values) const noexcept { HugePageAllocator<Value>::deallocate(values, size); }
  };

  std::unique_ptr<Value, Deleter> values_;
  std::jthread thread_;  // Joined before the memory is freed.
};

}  // namespace furlong
