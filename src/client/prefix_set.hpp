#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <set>
#include <string>

#include "furlong/update.hpp"

namespace furlong {

class PrefixSet {
 public:
  // These return whether the set changed.
  bool insert(const Symbol& prefix) {
    length_bits_ |= 1U << prefix.get_text().size();
    return prefixes_.emplace(prefix.get_text()).second;
  }
  bool erase(const Symbol& prefix) noexcept {
    const auto found = prefixes_.find(prefix.get_text());
    if (found == prefixes_.end()) return false;
    prefixes_.erase(found);
    return true;
  }

  [[nodiscard]] auto begin() const noexcept { return prefixes_.begin(); }
  [[nodiscard]] auto end() const noexcept { return prefixes_.end(); }
  [[nodiscard]] bool is_empty() const noexcept { return prefixes_.empty(); }
  [[nodiscard]] bool contains(const Symbol& prefix) const noexcept { return prefixes_.contains(prefix.get_text()); }
  [[nodiscard]] bool has_prefix_of(const Symbol& symbol) const noexcept {
    for (std::uint32_t bits = length_bits_; bits != 0; bits &= bits - 1) {
      if (prefixes_.contains(std::string_view(symbol.bytes.data(), std::countr_zero(bits)))) return true;
    }
    return false;
  }
  // Whether a symbol can start with both `prefix` and one of the set.
  [[nodiscard]] bool overlaps(const Symbol& prefix) const noexcept {
    const auto next = prefixes_.lower_bound(prefix.get_text());
    return has_prefix_of(prefix) || (next != prefixes_.end() && next->starts_with(prefix.get_text()));
  }

 private:
  std::set<std::string, std::less<>> prefixes_;
  std::uint32_t length_bits_ = 0;  // Bit i is set if a prefix of i bytes was inserted.
};

}  // namespace furlong
