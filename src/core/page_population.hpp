#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <system_error>
#include <thread>
#include <vector>

#include "core/blocked_signals.hpp"
#include "core/huge_page_allocator.hpp"

// Allocating and zeroing pages is most of a writer's start-up, which is part of its host's outage, so several threads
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

template <typename Value>
[[nodiscard]] HugePageVector<Value> make_populated_vector(std::size_t count) {
  HugePageVector<Value> values;
  values.reserve(count);
  auto* const bytes = reinterpret_cast<std::byte*>(values.data());
  visit_huge_pages(count * sizeof(Value), [&](std::size_t offset) {
    return madvise(bytes + offset, kHugePageSize, kPopulateWriteAdvice) == 0;
  });
  values.resize(count);
  return values;
}

}  // namespace furlong
