#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "segment/seqlock.hpp"

// The checksum of a segment's parts: a seed, XORed with each word rotated by its index. It detects every change within
// one word. It is linear, so a writer adjusts it by what it changes (journal/bugs/damaged-segment.md).
namespace furlong {

inline constexpr std::uint64_t kChecksumMultiplier = 0x9E37'79B9'7F4A'7C15;
inline constexpr std::size_t kChecksumRotation = 19;  // Bits for each index.

// Never zero, so that zeroed memory is damaged. `index` is an instrument id, a ring position or a list index.
[[nodiscard]] inline std::uint64_t get_checksum_seed(std::uint64_t index) noexcept {
  return (index + 1) * kChecksumMultiplier;
}

[[nodiscard]] inline std::uint64_t get_checksum_term(std::uint64_t word, std::size_t word_index) noexcept {
  return std::rotl(word, static_cast<int>(word_index * kChecksumRotation % 64));
}

template <typename Value>
[[nodiscard]] inline std::uint64_t fold_words(const Value& value, std::size_t first_word_index = 0) noexcept {
  static_assert(kIsWordSized<Value>);
  std::uint64_t checksum = 0;
#pragma GCC unroll 16
  for (std::size_t index = 0; index < sizeof(Value) / 8; ++index)
    checksum ^= get_checksum_term(read_word(&value, index), first_word_index + index);
  return checksum;
}

// The terms of the shared words from begin_index to below end_index.
[[nodiscard]] inline std::uint64_t fold_shared_words(const std::uint64_t* words, std::size_t begin_index,
                                                     std::size_t end_index) noexcept {
  std::uint64_t checksum = 0;
  for (std::size_t index = begin_index; index < end_index; ++index)
    checksum ^= get_checksum_term(load_shared(words[index], std::memory_order_relaxed), index);
  return checksum;
}

template <typename Value>
[[nodiscard]] inline std::uint64_t compute_part_checksum(const Value& value, std::uint64_t index) noexcept {
  return get_checksum_seed(index) ^ fold_words(value);
}

template <typename Value>
struct Checksummed {
  Value value;
  std::uint64_t checksum = 0;

  [[nodiscard]] static Checksummed make(const Value& value, std::uint64_t index = 0) noexcept {
    Checksummed result{value};
    result.checksum = compute_part_checksum(result.value, index);
    return result;
  }
  [[nodiscard]] bool is_intact(std::uint64_t index = 0) const noexcept {
    return is_checksum_equal(checksum, compute_part_checksum(value, index));
  }
};

}  // namespace furlong
