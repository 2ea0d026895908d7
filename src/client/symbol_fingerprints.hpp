#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "core/symbol_hash.hpp"

namespace furlong {

// One symbol, or every symbol that starts with `text`.
struct SymbolPattern {
  Symbol text{};
  bool is_prefix = false;
};

// The first two bytes and a hash of each id's symbol, subscribed or not. A segment has no index of symbols, and this
// finds the ids of an added subscription in 1/32 of the memory of the segment's table.
class SymbolFingerprints {
 public:
  static constexpr std::uint32_t kBlockSize = 128;  // Ids that find_candidates tests at a time.

  void reset(std::uint32_t max_instruments) {
    hashes_.assign(max_instruments + kBlockSize, 0);
    initials_.assign(max_instruments + kBlockSize, 0);
    id_count_ = 0;
  }
  // Forgets the ids from id_count on.
  void truncate(std::uint64_t id_count) noexcept {
    for (; id_count_ > id_count; --id_count_) initials_[id_count_ - 1] = 0;
  }
  void record_symbol(std::uint32_t instrument_id, const Symbol& symbol) noexcept {
    const auto hash = static_cast<std::uint16_t>(hash_symbol(symbol));
    const std::uint16_t initials = get_initials(symbol);
    if (hashes_[instrument_id] == hash && initials_[instrument_id] == initials) return;
    hashes_[instrument_id] = hash;
    initials_[instrument_id] = initials;
    id_count_ = std::max(id_count_, instrument_id + 1);
    ++version_;
  }

  // Changes whenever an id gets another fingerprint.
  [[nodiscard]] std::uint64_t get_version() const noexcept { return version_; }
  // In increasing order: every id from begin_id to below end_id whose symbol matches one of `patterns`, and a few
  // others. It stops after max_count.
  [[nodiscard]] std::vector<std::uint32_t> find_candidates(std::span<const SymbolPattern> patterns,
                                                           std::uint32_t begin_id = 0,
                                                           std::uint32_t end_id = UINT32_MAX,
                                                           std::size_t max_count = SIZE_MAX) const;

 private:
  [[nodiscard]] static std::uint16_t get_initials(const Symbol& symbol) noexcept {
    return static_cast<std::uint8_t>(symbol.bytes[0]) * 256U + static_cast<std::uint8_t>(symbol.bytes[1]);
  }

  std::vector<std::uint16_t> hashes_;
  std::vector<std::uint16_t> initials_;  // 0 for an id without a symbol.
  std::uint32_t id_count_ = 0;
  std::uint64_t version_ = 0;
};

}  // namespace furlong
