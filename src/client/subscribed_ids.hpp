#pragma once

#include <cstdint>
#include <utility>

#include "client/instrument_table.hpp"
#include "client/symbol_scan.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Which entries of a segment's table have a filtered subscriber's symbols. Unless a symbol changed in the gap, the
// bindings from before it say so, and only the symbols of new ids need a lookup.
class SubscribedIds {
 public:
  explicit SubscribedIds(InstrumentTable& table) noexcept : table_(table) {}

  // Precedes the first copy from a segment, and one that has more symbols to look for.
  void reset() noexcept {
    has_bindings_ = false;
    candidates_ = {};
  }
  // For the copies until the first that succeeds, or until reset.
  void set_candidates(CandidateIds candidates) noexcept { candidates_ = std::move(candidates); }

  // `previous` is where the table was last exact.
  void begin_copy(const SegmentView& view, const StreamState& checkpoint, const StreamState& previous) noexcept;
  // Takes each id below the checkpoint's instrument count, in increasing order.
  [[nodiscard]] bool is_subscribed(std::uint32_t instrument_id) noexcept {
    if (instrument_id >= known_count_) return is_candidate(instrument_id) && look_up_symbol(instrument_id);
    prefetch_entry(instrument_id + kEntryPrefetchDistance);
    return table_.get_needed_keys().contains(instrument_id + 1);
  }
  // If so, is_subscribed may have missed an id, and the copy has failed.
  [[nodiscard]] bool has_unread_entry() const noexcept { return has_unread_entry_; }
  // Follows a successful copy.
  void finish_copy() noexcept {
    has_bindings_ = true;
    candidates_ = {};
  }

 private:
  static constexpr std::uint32_t kEntryPrefetchDistance = 256;

  [[nodiscard]] bool is_candidate(std::uint32_t instrument_id) noexcept {
    if (instrument_id >= scanned_count_) return true;
    const bool is_next =
        candidate_index_ < candidates_.ids.size() && candidates_.ids[candidate_index_] == instrument_id;
    candidate_index_ += is_next ? 1 : 0;
    return is_next;
  }
  [[nodiscard]] bool look_up_symbol(std::uint32_t instrument_id) noexcept;
  void prefetch_entry(std::uint32_t instrument_id) const noexcept {
    if (instrument_id < known_count_ && table_.get_needed_keys().contains(instrument_id + 1))
      view_->prefetch_entry(instrument_id);
  }

  InstrumentTable& table_;
  const SegmentView* view_ = nullptr;
  bool has_bindings_ = false;  // The table has every subscribed id as of `previous`.
  bool has_unread_entry_ = false;
  std::uint64_t known_count_ = 0;  // The current copy takes the ids below it from the bindings.
  std::uint64_t entry_count_ = 0;
  CandidateIds candidates_;
  std::uint64_t scanned_count_ = 0;  // The current copy takes the ids below it from candidates_.
  std::size_t candidate_index_ = 0;
};

}  // namespace furlong
