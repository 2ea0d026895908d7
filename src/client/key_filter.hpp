#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "segment/segment_view.hpp"

namespace furlong {

// Tests the keys of an index block against a bitmap. A key above max_key counts as max_key.
class KeyFilter {
 public:
  KeyFilter(const std::uint64_t* bitmap, std::uint32_t max_key) noexcept : bitmap_(bitmap), max_key_(max_key) {}

  // Bit i of the result is the bitmap's bit keys[i].
  [[nodiscard]] std::uint64_t match_keys(const IndexBlock& keys) const noexcept {
#if defined(__x86_64__)
    if (has_avx2_) return match_keys_with_avx2(keys);
#endif
    return match_keys_portably(keys);
  }

  [[nodiscard]] std::uint64_t match_keys_portably(const IndexBlock& keys) const noexcept {
    std::uint64_t matches = 0;
#pragma GCC unroll 16
    for (unsigned index = 0; index < kKeysPerIndexBlock; ++index) {
      const std::uint32_t key = std::min(keys[index], max_key_);
      matches |= (bitmap_[key / 64] >> (key % 64) & 1U) << index;
    }
    return matches;
  }

 private:
  const std::uint64_t* bitmap_;
  std::uint32_t max_key_;
#if defined(__x86_64__)
  [[nodiscard, gnu::target("avx2")]] std::uint64_t match_keys_with_avx2(const IndexBlock& keys) const noexcept;

  bool has_avx2_ = __builtin_cpu_supports("avx2") != 0;
#endif
};

}  // namespace furlong
