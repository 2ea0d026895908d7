#include "client/symbol_fingerprints.hpp"

#include <bitset>

namespace furlong {
namespace {

// A set of 16-bit values. Its bounds reject a block of values with a few vector instructions.
class ValueSet {
 public:
  void insert(std::uint16_t value) noexcept {
    bits_[value] = true;
    min_value_ = std::min(min_value_, value);
    max_value_ = std::max(max_value_, value);
  }
  [[nodiscard]] bool contains(std::uint16_t value) const noexcept { return bits_[value]; }
  [[nodiscard]] bool may_contain_any(const std::uint16_t* block) const noexcept {
    if (min_value_ > max_value_) return false;
    const auto width = static_cast<std::uint16_t>(max_value_ - min_value_);
    std::uint16_t match_count = 0;
    for (std::size_t index = 0; index < SymbolFingerprints::kBlockSize; ++index) {
      match_count += static_cast<std::uint16_t>(block[index] - min_value_) <= width ? 1 : 0;
    }
    return match_count != 0;
  }

 private:
  std::bitset<65'536> bits_;
  std::uint16_t min_value_ = 0xFFFF;
  std::uint16_t max_value_ = 0;
};

}  // namespace

std::vector<std::uint32_t> SymbolFingerprints::find_candidates(std::span<const SymbolPattern> patterns,
                                                               std::uint32_t begin_id, std::uint32_t end_id,
                                                               std::size_t max_count) const {
  if (patterns.empty()) return {};
  ValueSet hashes;
  ValueSet initials;
  for (const SymbolPattern& pattern : patterns) {
    if (!pattern.is_prefix) {
      hashes.insert(static_cast<std::uint16_t>(hash_symbol(pattern.text)));
      continue;
    }
    const unsigned value_count = pattern.text.bytes[1] == '\0' ? 256 : 1;
    for (unsigned index = 0; index < value_count; ++index) initials.insert(get_initials(pattern.text) + index);
  }
  std::vector<std::uint32_t> candidates;
  end_id = std::min(end_id, id_count_);
  for (std::uint32_t first_id = begin_id; first_id < end_id; first_id += kBlockSize) {
    if (!hashes.may_contain_any(&hashes_[first_id]) && !initials.may_contain_any(&initials_[first_id])) continue;
    const std::uint32_t block_end_id = std::min(first_id + kBlockSize, end_id);
    for (std::uint32_t instrument_id = first_id; instrument_id < block_end_id; ++instrument_id) {
      if (hashes.contains(hashes_[instrument_id]) || initials.contains(initials_[instrument_id])) {
        candidates.push_back(instrument_id);
        if (candidates.size() == max_count) return candidates;
      }
    }
  }
  return candidates;
}

}  // namespace furlong
