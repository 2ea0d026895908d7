#pragma once

#include <atomic>

// Every access to the mutable part of a segment goes through these three functions, except the writer's reads of what
// it wrote itself. The memory-model tests compile the segment against another version of this file.
namespace furlong {

template <typename Word>
[[nodiscard]] inline Word load_shared(const Word& word, std::memory_order order) noexcept {
  return __atomic_load_n(&word, static_cast<int>(order));
}

template <typename Word>
inline void store_shared(Word& word, Word value, std::memory_order order) noexcept {
  __atomic_store_n(&word, value, static_cast<int>(order));
}

inline void fence_shared(std::memory_order order) noexcept { std::atomic_thread_fence(order); }

}  // namespace furlong
