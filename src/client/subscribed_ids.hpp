#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/instrument_table.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Which entries of a segment's table have a filtered subscriber's symbols. Finding them takes a lookup of every symbol,
// so the result is kept for later snapshots until a symbol changes.
class SubscribedIds {
 public:
  explicit SubscribedIds(const InstrumentTable& table) noexcept : table_(table) {}

  // Precedes the first copy from a segment.
  void reset();

  void begin_copy(const SegmentView& view, const StreamState& checkpoint) noexcept;
  // Takes each id below the checkpoint's instrument count, in increasing order.
  [[nodiscard]] bool is_subscribed(std::uint32_t instrument_id) noexcept {
    if (instrument_id >= known_count_) return look_up_symbol(instrument_id);
    if (next_index_ == ids_.size() || ids_[next_index_] != instrument_id) return false;
    prefetch_entry(next_index_++ + kEntryPrefetchDistance);
    return true;
  }
  // Follows only a successful copy.
  void finish_copy() noexcept { known_count_ = version_ ? entry_count_ : 0; }

 private:
  static constexpr std::size_t kEntryPrefetchDistance = 16;

  [[nodiscard]] bool look_up_symbol(std::uint32_t instrument_id) noexcept;
  void prefetch_entry(std::size_t index) const noexcept {
    if (index < ids_.size()) view_->prefetch_entry(ids_[index]);
  }

  const InstrumentTable& table_;
  const SegmentView* view_ = nullptr;
  std::vector<std::uint32_t> ids_;
  // While the segment has this symbol version, ids_ is complete below known_count_.
  std::optional<std::uint64_t> version_;
  std::uint64_t known_count_ = 0;
  std::size_t next_index_ = 0;
  std::uint64_t entry_count_ = 0;
};

}  // namespace furlong
