#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <new>
#include <vector>

namespace furlong {

inline constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;

// Asks for transparent huge pages for large arrays. That makes filling them at start-up several times faster, which is
// part of a restarted writer's outage, and saves TLB misses on random access.
template <typename Value>
struct HugePageAllocator {
  using value_type = Value;  // NOLINT(readability-identifier-naming): the standard's name.

  HugePageAllocator() = default;
  template <typename Other>
  explicit HugePageAllocator(const HugePageAllocator<Other>& /*other*/) noexcept {}

  [[nodiscard]] static Value* allocate(std::size_t count) {
    void* const memory = ::operator new(count * sizeof(Value), get_alignment(count));
    if (count * sizeof(Value) >= kHugePageSize) madvise(memory, count * sizeof(Value), MADV_HUGEPAGE);  // Only a hint.
    return static_cast<Value*>(memory);
  }
  static void deallocate(Value* memory, std::size_t count) noexcept { ::operator delete(memory, get_alignment(count)); }
  friend bool operator==(const HugePageAllocator&, const HugePageAllocator&) = default;

 private:
  static std::align_val_t get_alignment(std::size_t count) noexcept {
    return std::align_val_t{count * sizeof(Value) >= kHugePageSize ? kHugePageSize : alignof(Value)};
  }
};

template <typename Value>
using HugePageVector = std::vector<Value, HugePageAllocator<Value>>;

}  // namespace furlong
