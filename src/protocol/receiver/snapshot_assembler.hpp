#pragma once

#include <optional>

#include "os/page_population.hpp"
#include "protocol/receiver/reorder_window.hpp"
#include "segment/segment_writer.hpp"
#include "wire/wire.hpp"

namespace furlong {

// Builds a table from chunks of any servers and positions, whoever asked for them, and from the held updates. Entries
// that the chunks leave out come from the table in `writer`, which does not change meanwhile.
//
// The first chunk fixes the ids that are needed, since later ones start empty. The latest chunk of those fixes the
// table's position, and with that its former symbols. So a transfer ends however the table changes.
//
// Invariant: each received entry is exact at some sequence from get_next_sequence() to get_position().
class SnapshotAssembler {
 public:
  explicit SnapshotAssembler(const SegmentWriter& writer);

  [[nodiscard]] TableVersion get_base() const noexcept { return is_base_refuted_ ? TableVersion{} : base_; }
  void set_base(const TableVersion& base) noexcept { base_ = base; }

  void reset() noexcept;
  // `chunk` is of the followed epoch. minimum_sequence applies to the first one. False if it added nothing.
  bool add_chunk(const Message& chunk, std::uint64_t minimum_sequence) noexcept;
  // After the first chunk. Applies a bounded number of held updates: those below required_sequence, or, once it has
  // every instrument, those below its position.
  void apply_updates(const ReorderWindow& window, std::uint64_t required_sequence) noexcept;
  // Whether a chunk contradicted the host's table or the updates. The next snapshot is then a full one.
  [[nodiscard]] bool is_refuted() const noexcept { return is_refuted_; }

  // Of the latest chunk of instruments. Empty before the first chunk.
  [[nodiscard]] const std::optional<StreamPosition>& get_position() const noexcept { return position_; }
  // Every received entry includes the updates below it. A chunk of an earlier position is of no use.
  [[nodiscard]] std::uint64_t get_next_sequence() const noexcept { return next_sequence_; }
  [[nodiscard]] bool has_all_instruments() const noexcept { return position_ && received_.contains(first_indexes_); }
  // After the first chunk: the indexes to request, and the lowest position that a server must have for them.
  [[nodiscard]] Range get_expected() const noexcept;
  [[nodiscard]] std::uint64_t get_minimum_sequence() const noexcept {
    return position_ && has_all_instruments() ? position_->next_sequence : next_sequence_;
  }
  [[nodiscard]] bool has_all_entries() const noexcept { return position_ && received_.contains(get_expected()); }
  [[nodiscard]] bool is_complete() const noexcept {
    return has_all_entries() && next_sequence_ == position_->next_sequence && !is_refuted_;
  }
  [[nodiscard]] const RangeSet& get_received() const noexcept { return received_; }
  [[nodiscard]] std::span<const InstrumentState> get_instruments() const noexcept {
    return {entries_.get_data(), instrument_count_};
  }
  // Of a complete table: the instruments, and then the former symbols.
  [[nodiscard]] std::span<const InstrumentState> make_entries() noexcept;
  [[nodiscard]] const detail::UserValueTable& get_user_values() const noexcept { return user_values_; }

 private:
  [[nodiscard]] InstrumentState& get_entry(std::uint64_t index) const noexcept {
    return entries_[index < kFirstFormerIndex ? index
                                              : writer_.get_geometry().max_instruments + index - kFirstFormerIndex];
  }
  [[nodiscard]] InstrumentState get_own_entry(std::uint64_t index) noexcept;
  // False if the entries that it leaves out differ from the host's.
  [[nodiscard]] bool store_entries(const Message& chunk, const ChunkHeader& header) noexcept;
  [[nodiscard]] bool has_instrument_entry(std::uint64_t instrument_id) const noexcept {
    return instrument_id < instrument_count_ &&
           (instrument_id >= first_indexes_.end || received_.contains({instrument_id, instrument_id + 1}));
  }
  [[nodiscard]] bool lacks_update(std::uint32_t instrument_id, std::uint64_t sequence) const noexcept {
    return has_instrument_entry(instrument_id) && entries_[instrument_id].sequence < sequence;
  }
  void apply_update(const Update& update, std::uint64_t sequence) noexcept;
  void end_moved_symbol(const Update& definition, std::uint64_t sequence) noexcept;
  void index_symbol(std::uint32_t instrument_id) noexcept;

  const SegmentWriter& writer_;
  std::optional<StreamPosition> position_;
  std::uint64_t next_sequence_ = 0;
  // At next_sequence_.
  detail::FeedGapMark feed_gap_;
  std::uint64_t instrument_count_ = 0;
  Range first_indexes_;                          // The first chunk's instruments.
  UninitializedArray<InstrumentState> entries_;  // The former symbols follow max_instruments.
  detail::UserValueTable user_values_;
  SymbolDirectory directory_;  // Of the received instruments, from the first moved symbol on.
  bool has_directory_ = false;
  TableVersion base_;  // What the table in writer_ is.
  bool is_refuted_ = false;
  bool is_base_refuted_ = false;  // Until a complete table has replaced it.
  RangeSet received_{4096};
};

}  // namespace furlong
