#include "feed/files/symbol_index.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <utility>

namespace furlong {

std::optional<SymbolIndex::Entry> SymbolIndex::find_or_add(const Symbol& symbol) {
  if (2 * std::size_t{symbol_count_} >= buckets_.size()) grow_table();
  Bucket& bucket = find_bucket(symbol);
  const bool is_new = bucket.symbol != symbol;
  if (is_new) {
    if (symbol_count_ == max_instruments_) return std::nullopt;
    bucket = {symbol, symbol_count_++, 0};
  }
  return Entry{bucket.instrument_id, std::exchange(bucket.generation, generation_) != generation_, is_new};
}

std::optional<std::uint32_t> SymbolIndex::find_id(const Symbol& symbol) noexcept {
  const Bucket& bucket = find_bucket(symbol);
  return bucket.symbol == symbol ? std::optional(bucket.instrument_id) : std::nullopt;
}

void SymbolIndex::prefetch_symbol(const Symbol& symbol) const noexcept {
  __builtin_prefetch(&buckets_[XXH3_64bits(&symbol, sizeof(symbol)) & (buckets_.size() - 1)], 1);
}

SymbolIndex::Bucket& SymbolIndex::find_bucket(const Symbol& symbol) noexcept {
  for (std::size_t index = XXH3_64bits(&symbol, sizeof(symbol));; ++index) {
    Bucket& bucket = buckets_[index & (buckets_.size() - 1)];
    if (bucket.symbol == symbol || bucket.symbol == Symbol{}) return bucket;
  }
}

void SymbolIndex::grow_table() {
  for (const Bucket& bucket : std::exchange(buckets_, HugePageVector<Bucket>(2 * buckets_.size()))) {
    if (bucket.symbol != Symbol{}) find_bucket(bucket.symbol) = bucket;
  }
}

}  // namespace furlong
