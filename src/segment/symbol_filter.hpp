#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "core/symbol_hash.hpp"

namespace furlong {

// A Bloom filter of symbols, which any thread may use at any time. It orders nothing, and never forgets a symbol.
class SymbolFilter {
 public:
  // With symbol_count symbols, it mistakes about 1 in 1,000 others for one of them.
  explicit SymbolFilter(std::uint32_t symbol_count) : words_(std::bit_ceil(symbol_count)) {}

  void add_symbol(const Symbol& symbol) noexcept {
    const std::uint64_t hash = hash_symbol(symbol);
    words_[hash & (words_.size() - 1)].fetch_or(get_bits(hash), std::memory_order_relaxed);
  }
  [[nodiscard]] bool may_have_symbol(const Symbol& symbol) const noexcept {
    const std::uint64_t hash = hash_symbol(symbol);
    return (~words_[hash & (words_.size() - 1)].load(std::memory_order_relaxed) & get_bits(hash)) == 0;
  }

 private:
  [[nodiscard]] static std::uint64_t get_bits(std::uint64_t hash) noexcept {
    hash *= 0x9E37'79B9'7F4A'7C15;  // The high bits then depend on all 32.
    std::uint64_t bits = 0;
    for (unsigned shift = 28; shift < 64; shift += 6) bits |= std::uint64_t{1} << (hash >> shift & 63U);
    return bits;
  }

  std::vector<std::atomic<std::uint64_t>> words_;
};

}  // namespace furlong
