#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "client/symbol_fingerprints.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Unless a symbol has changed since ring_position, only `ids` of those below id_count can have a subscribed symbol.
struct CandidateIds {
  std::uint64_t ring_position = 0;
  std::uint64_t id_count = 0;
  std::vector<std::uint32_t> ids;  // In increasing order.
};

// Records the fingerprints of a segment's table in steps. The first snapshot of an added partition would otherwise read
// every entry in one poll, and make the subscriber's other partitions stale (journal/spanning-subscriber.md).
class SymbolScan {
 public:
  // True once it is complete. A step reads max_entry_count entries, or more if that would take over kMaxStepCount.
  [[nodiscard]] bool advance_scan(const SegmentView& view, SymbolFingerprints& fingerprints,
                                  std::uint64_t max_entry_count) noexcept {
    if (!start_ && !view.read_head()) return false;  // The host has no table yet.
    if (!start_) start_ = view.read_checkpoint();
    if (!start_ || start_->instrument_count > view.get_geometry().max_instruments) return true;
    const std::uint64_t id_count = start_->instrument_count;
    const std::uint64_t end_id = std::min(id_count, next_id_ + std::max(max_entry_count, id_count / kMaxStepCount));
    for (InstrumentState entry; next_id_ < end_id; ++next_id_) {
      if (next_id_ + kPrefetchDistance < id_count) view.prefetch_entry(next_id_ + kPrefetchDistance);
      if (!view.read_entry(next_id_, entry)) return true;  // The snapshot reads the rest.
      fingerprints.record_symbol(next_id_, entry.symbol);
    }
    return next_id_ == id_count;
  }

  [[nodiscard]] CandidateIds find_candidates(const SymbolFingerprints& fingerprints,
                                             std::span<const SymbolPattern> patterns) const {
    return {start_ ? start_->ring_position : 0, next_id_, fingerprints.find_candidates(patterns, 0, next_id_)};
  }

 private:
  static constexpr std::uint64_t kMaxStepCount = 256;
  static constexpr std::uint32_t kPrefetchDistance = 64;

  std::optional<StreamState> start_;
  std::uint32_t next_id_ = 0;
};

}  // namespace furlong
