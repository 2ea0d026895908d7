#pragma once

#include <cstdint>
#include <optional>

#include "furlong/update.hpp"
#include "os/huge_page_allocator.hpp"

namespace furlong {

// Gives symbols dense instrument ids in the order of their first use.
class SymbolIndex {
 public:
  struct Entry {
    std::uint32_t instrument_id;
    bool needs_definition;  // This is the first use, or the first since invalidate_definitions().
    bool is_new;            // This is the first use.
  };

  explicit SymbolIndex(std::uint32_t max_instruments) : max_instruments_(max_instruments) {}

  // Empty if the id would reach max_instruments.
  [[nodiscard]] std::optional<Entry> find_or_add(const Symbol& symbol);
  [[nodiscard]] std::optional<std::uint32_t> find_id(const Symbol& symbol) noexcept;
  void prefetch_symbol(const Symbol& symbol) const noexcept;
  // For a feed gap.
  void invalidate_definitions() noexcept { ++generation_; }
  [[nodiscard]] std::uint32_t get_max_instruments() const noexcept { return max_instruments_; }

 private:
  struct alignas(32) Bucket {
    Symbol symbol;  // All zero if the bucket is empty.
    std::uint32_t instrument_id;
    std::uint32_t generation;
  };

  [[nodiscard]] Bucket& find_bucket(const Symbol& symbol) noexcept;
  void grow_table();

  std::uint32_t max_instruments_;
  std::uint32_t generation_ = 1;
  std::uint32_t symbol_count_ = 0;
  // With linear probing, because a node-based map takes three cache misses for each row.
  HugePageVector<Bucket> buckets_ = HugePageVector<Bucket>(16);
};

}  // namespace furlong
