#include "client/symbol_fingerprints.hpp"

#include <bitset>

namespace furlong {

std::vector<std::uint32_t> SymbolFingerprints::find_candidates(std::span<const SymbolPattern> patterns) const {
  std::bitset<65'536> matching_hashes;
  std::bitset<65'536> matching_initials;
  for (const SymbolPattern& pattern : patterns) {
    if (!pattern.is_prefix) {
      matching_hashes[static_cast<std::uint16_t>(hash_symbol(pattern.text))] = true;
      continue;
    }
    const unsigned value_count = pattern.text.bytes[1] == '\0' ? 256 : 1;
    for (unsigned index = 0; index < value_count; ++index) matching_initials[get_initials(pattern.text) + index] = true;
  }
  std::vector<std::uint32_t> candidates;
  const std::span hashes = std::span(hashes_).first(id_count_);
  const std::span initials(initials_);
  for (std::size_t instrument_id = 0; instrument_id < hashes.size(); ++instrument_id) {
    if (matching_hashes[hashes[instrument_id]] || matching_initials[initials[instrument_id]]) [[unlikely]] {
      candidates.push_back(static_cast<std::uint32_t>(instrument_id));
    }
  }
  return candidates;
}

}  // namespace furlong
