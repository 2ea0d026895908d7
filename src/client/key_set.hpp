#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace furlong {

// The id index keys whose slots a filtered subscriber must read. It always has 0 and max_key, and a key above max_key
// counts as max_key.
class KeySet {
 public:
  void reset(std::uint32_t max_key) {
    max_key_ = max_key;
    bitmap_.assign(max_key / 64 + 1, 0);
    insert(max_key);
    insert(0);
  }
  void insert(std::uint32_t key) noexcept { bitmap_[key / 64] |= std::uint64_t{1} << (key % 64); }
  void erase(std::uint32_t key) noexcept { bitmap_[key / 64] &= ~(std::uint64_t{1} << (key % 64)); }

  [[nodiscard]] bool contains(std::uint32_t key) const noexcept {
    key = std::min(key, max_key_);
    return (bitmap_[key / 64] >> (key % 64) & 1U) != 0;
  }
  [[nodiscard]] std::uint32_t get_max_key() const noexcept { return max_key_; }
  [[nodiscard]] const std::uint64_t* get_bitmap() const noexcept { return bitmap_.data(); }

 private:
  std::vector<std::uint64_t> bitmap_ = std::vector<std::uint64_t>(1);
  std::uint32_t max_key_ = 0;
};

}  // namespace furlong
