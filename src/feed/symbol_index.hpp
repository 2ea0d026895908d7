#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "furlong/update.hpp"

namespace furlong {

// Gives symbols dense instrument ids in the order of their first use.
class SymbolIndex {
 public:
  struct Entry {
    std::uint32_t instrument_id;
    bool needs_definition;  // This is the first use, or the first since invalidate_definitions().
  };

  explicit SymbolIndex(std::uint32_t max_instruments) : max_instruments_(max_instruments) {}

  // Empty if the id would reach max_instruments.
  [[nodiscard]] std::optional<Entry> find_or_add(const Symbol& symbol) {
    Use& use = uses_.try_emplace(symbol, Use{static_cast<std::uint32_t>(uses_.size()), 0}).first->second;
    if (use.instrument_id >= max_instruments_) return std::nullopt;
    return Entry{use.instrument_id, std::exchange(use.generation, generation_) != generation_};
  }
  // For a feed gap.
  void invalidate_definitions() noexcept { ++generation_; }
  [[nodiscard]] std::uint32_t get_max_instruments() const noexcept { return max_instruments_; }

 private:
  struct Hash {
    std::size_t operator()(const Symbol& symbol) const noexcept {
      return std::hash<std::string_view>()({symbol.bytes.data(), symbol.bytes.size()});
    }
  };

  struct Use {
    std::uint32_t instrument_id;
    std::uint64_t generation;
  };

  std::uint32_t max_instruments_;
  std::uint64_t generation_ = 1;
  std::unordered_map<Symbol, Use, Hash> uses_;
};

}  // namespace furlong
