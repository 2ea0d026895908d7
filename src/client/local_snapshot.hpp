#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "client/instrument_table.hpp"
#include "client/subscribed_ids.hpp"
#include "client/table_copy.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Brings an InstrumentTable to the segment's exact state, and tracks which instruments that changed.
class LocalSnapshot {
 public:
  // With is_updates_only the table is not the program's state, so every instrument counts as changed.
  explicit LocalSnapshot(InstrumentTable& table, bool is_updates_only = false)
      : table_(table), is_updates_only_(is_updates_only) {}

  // Precedes the first take() from a segment, and one for which the table has started to follow more symbols.
  void reserve(std::uint32_t max_instruments);
  // May follow reserve.
  void set_candidates(CandidateIds candidates) noexcept { subscribed_ids_.set_candidates(std::move(candidates)); }

  // `previous` is where the table was last exact. Fails for a segment that is behind it, except that with
  // accepts_lower_epoch any other epoch will do. A failure changes no state and no binding.
  [[nodiscard]] std::optional<StreamState> take(const SegmentView& view, const StreamState& previous,
                                                bool accepts_lower_epoch) noexcept;

  // Those of the last successful take().
  [[nodiscard]] std::span<const InstrumentHandle> get_changed_instruments() const noexcept { return changed_; }
  // Whether every entry that it copied has detail::kRequiredFields.
  [[nodiscard]] bool is_all_valid() const noexcept { return common_fields_ == detail::kRequiredFields; }
  // Whether an instrument is new or had a volume, and now lacks it. A trade can cause that.
  [[nodiscard]] bool has_lost_volume() const noexcept { return (lost_fields_ & kVolumeValid) != 0; }
  // Without a filter: how many ids had a definition, or updates without one.
  [[nodiscard]] std::size_t get_used_id_count() const noexcept { return used_id_count_; }

 private:
  friend class SegmentView;  // The sink of SegmentView::copy_table:
  static constexpr bool kAppliesSymbolMoves = true;
  bool begin(const StreamState& checkpoint) noexcept;
  bool needs_all_entries() const noexcept { return !table_.is_filtered(); }
  bool needs_entry(std::uint32_t instrument_id) noexcept;
  void on_entry(std::uint32_t instrument_id, const InstrumentState& entry) noexcept;
  void on_book(std::uint32_t instrument_id, std::span<const BookLevel> row) noexcept;
  bool on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept;

  [[nodiscard]] bool should_copy_again(const Record& first_record) noexcept;
  [[nodiscard]] bool replay_open_event(StreamState& state) noexcept;
  void install_copy() noexcept;
  void mark_changed(std::uint32_t handle, bool is_changed = true) noexcept;
  void collect_changes(const StreamState& state) noexcept;

  InstrumentTable& table_;
  bool is_updates_only_;
  const SegmentView* view_ = nullptr;
  StreamState previous_;
  bool accepts_lower_epoch_ = false;
  bool is_replay_start_ = false;
  bool was_abandoned_ = false;
  bool is_same_epoch_ = false;
  bool is_same_table_ = false;
  std::uint8_t common_fields_ = 0;
  std::uint8_t lost_fields_ = 0;
  std::uint64_t position_offset_ = 0;  // Ring position minus sequence, unless the replay has control records.
  std::size_t used_id_count_ = 0;
  std::uint64_t entry_count_ = 0;
  std::uint32_t move_count_ = 0;
  TableCopy copy_;
  SubscribedIds subscribed_ids_{table_};
  std::vector<std::uint8_t> is_changed_;  // By handle. It accumulates over failed attempts.
  std::vector<InstrumentHandle> changed_;
};

}  // namespace furlong
