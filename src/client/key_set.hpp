#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

namespace furlong {

// The id index keys whose slots a filtered subscriber must read. It always has 0 and max_key, and a key above max_key
// counts as max_key. Besides a bitmap it keeps a Bloom filter that is small enough for vector registers.
class KeySet {
 public:
  // A key has one bit in each row. With h = hash_key(key), that is bit (h >> 8) % 8 of byte ((h >> 24) + row * (h >>
  // 16)) % 128, so that one byte permutation looks up 64 keys in a row.
  struct alignas(64) BloomRow : std::array<std::uint8_t, 128> {};
  using BloomFilter = std::array<BloomRow, 8>;
  static constexpr std::uint32_t kHashFactor = 0x9E37'79B1;

  // The square scatters a range of consecutive keys, which would otherwise set every bit of a row.
  [[nodiscard]] static constexpr std::uint32_t hash_key(std::uint32_t key) noexcept { return key * key * kHashFactor; }

  void reset(std::uint32_t max_key) {
    max_key_ = max_key;
    bitmap_.assign(max_key / 64 + 1, 0);
    insert(max_key);
    reset_bloom_filter();
  }
  // Removes the erased keys from the Bloom filter. Every key must have been erased.
  void reset_bloom_filter() noexcept {
    bloom_filter_ = {};
    insert(0);
  }

  void insert(std::uint32_t key) noexcept {
    bitmap_[key / 64] |= std::uint64_t{1} << (key % 64);
    const std::uint32_t hash = hash_key(key);
    for (std::uint32_t row = 0; row < bloom_filter_.size(); ++row) {
      bloom_filter_[row][((hash >> 24U) + row * (hash >> 16U)) % 128] |= 1U << ((hash >> 8U) % 8);
    }
  }
  void erase(std::uint32_t key) noexcept { bitmap_[key / 64] &= ~(std::uint64_t{1} << (key % 64)); }

  [[nodiscard]] bool contains(std::uint32_t key) const noexcept {
    key = std::min(key, max_key_);
    return (bitmap_[key / 64] >> (key % 64) & 1U) != 0;
  }
  [[nodiscard]] std::uint32_t get_max_key() const noexcept { return max_key_; }
  [[nodiscard]] const std::uint64_t* get_bitmap() const noexcept { return bitmap_.data(); }
  // Includes every key of the set below max_key.
  [[nodiscard]] const BloomFilter& get_bloom_filter() const noexcept { return bloom_filter_; }

 private:
  BloomFilter bloom_filter_{};
  std::vector<std::uint64_t> bitmap_ = std::vector<std::uint64_t>(1);
  std::uint32_t max_key_ = 0;
};

}  // namespace furlong
