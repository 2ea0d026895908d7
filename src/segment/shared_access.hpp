#pragma once

#include <atomic>
#include <cstdint>

#include "segment/line_group.hpp"

// Every access to the mutable part of a segment goes through these functions, except the writer's reads of what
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

// The memory-model tests ignore checksums, so that none can hide a missing ordering.
[[nodiscard]] inline bool is_checksum_equal(std::uint64_t stored, std::uint64_t computed) noexcept {
  return stored == computed;
}

// Each word of a vector is a relaxed atomic; nothing relies on the vector being one.
[[nodiscard]] inline WordPair load_shared_pair(const std::uint64_t* words) noexcept {
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)  // ThreadSanitizer takes a vector load for a plain one.
  return *reinterpret_cast<const volatile WordPair*>(words);
#else
  return WordPair{load_shared(words[0], std::memory_order_relaxed), load_shared(words[1], std::memory_order_relaxed)};
#endif
}

inline void load_shared_vector(const std::uint64_t* words, WordPair& value) noexcept {
  value = load_shared_pair(words);
}
inline void load_shared_vector(const std::uint64_t* words, WordQuad& value) noexcept {
  value = *reinterpret_cast<const volatile WordQuad*>(words);
}

// The caller must ignore the last word.
template <std::size_t Width>
[[nodiscard]] inline WordLine<Width> load_shared_line(const std::uint64_t* words) noexcept {
  WordLine<Width> line;
  line.visit_indexes([&](std::size_t index) { load_shared_vector(words + index * Width, line.vectors[index]); });
  return line;
}

// Four relaxed atomics, aligned to their total size.
inline void store_shared_quad(std::uint64_t* words, const WordQuad& value) noexcept {
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
  using AliasingQuad [[gnu::vector_size(32), gnu::may_alias]] = std::uint64_t;
  *reinterpret_cast<volatile AliasingQuad*>(words) = value;
#else
  for (int index = 0; index < 4; ++index) store_shared(words[index], value[index], std::memory_order_relaxed);
#endif
}

// Bypasses the cache. Only fence_streamed orders it: a release store or fence_shared does not.
inline void stream_shared_vector(std::uint64_t* words, WordPair value) noexcept {
#if defined(__x86_64__)
  asm volatile("movntdq %1, %0" : "=m"(*reinterpret_cast<WordPair*>(words)) : "x"(value));
#else
  store_shared(words[0], value[0], std::memory_order_relaxed);
  store_shared(words[1], value[1], std::memory_order_relaxed);
#endif
}

#if defined(__x86_64__)
[[gnu::target("avx2")]] inline void stream_shared_vector(std::uint64_t* words, const WordQuad& value) noexcept {
  asm volatile("vmovntdq %1, %0" : "=m"(*reinterpret_cast<WordQuad*>(words)) : "x"(value));
}
#endif

// The last word is last in program order.
template <std::size_t Width>
inline void stream_shared_line(std::uint64_t* words, const WordLine<Width>& line) noexcept {
  line.visit_indexes([&](std::size_t index) { stream_shared_vector(words + index * Width, line.vectors[index]); });
}

#if defined(FURLONG_HAS_LINE_GROUPS)
[[nodiscard, FURLONG_AVX512]] inline WordOctet load_shared_octet(const std::uint64_t* words) noexcept {
  return *reinterpret_cast<const volatile WordOctet*>(words);
}

// The words of `value` that have a bit in word_mask, as relaxed atomics with the alignment of one word.
[[FURLONG_AVX512]] inline void store_shared_words(std::uint64_t* words, std::uint8_t word_mask,
                                                  WordOctet value) noexcept {
  std::atomic_signal_fence(std::memory_order_seq_cst);  // A successor relies on the program order of the stores.
  if (word_mask == kHalfOctetMask) {
    *reinterpret_cast<VectorTypes<kAvx2Width>::Unaligned*>(words) = __builtin_shufflevector(value, value, 0, 1, 2, 3);
  } else {
    _mm512_mask_storeu_epi64(words, word_mask, reinterpret_cast<__m512i>(value));  // NOLINT(portability-*)
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

[[FURLONG_AVX512]] inline void stream_shared_octet(std::uint64_t* words, WordOctet value) noexcept {
  asm volatile("vmovntdq %1, %0" : "=m"(*reinterpret_cast<WordOctet*>(words)) : "v"(value));
}
#endif

// A release fence that also covers the streamed stores.
inline void fence_streamed() noexcept {
#if defined(__x86_64__)
  asm volatile("sfence" ::: "memory");
#endif
  fence_shared(std::memory_order_release);
}

}  // namespace furlong
