#pragma once

#include <optional>

#include "os/page_population.hpp"
#include "protocol/receiver/reorder_window.hpp"
#include "segment/segment_writer.hpp"
#include "wire/wire.hpp"

namespace furlong {

// Collects the chunks of the first acceptable snapshot that it sees, whoever asked for it. Entries that the chunks
// leave out come from the table in `writer`, which does not change meanwhile.
//
// A transfer can outlast the reorder window, so its server continues it from later snapshots. The updates in between
// bring the earlier entries up to the latest one, whose checksum then verifies the table.
class SnapshotAssembler {
 public:
  explicit SnapshotAssembler(const SegmentWriter& writer);

  [[nodiscard]] TableVersion get_base() const noexcept { return is_base_refuted_ ? TableVersion{} : base_; }
  void set_base(const TableVersion& base) noexcept { base_ = base; }

  void reset() noexcept;
  // `chunk` is of the followed epoch. minimum_sequence applies to the first one. False if it added nothing.
  bool add_chunk(const Message& chunk, std::uint64_t minimum_sequence) noexcept;
  // After the first chunk. Applies a bounded number of held updates: those below required_sequence, or, once it has
  // every entry, those below the latest snapshot.
  void apply_updates(const ReorderWindow& window, std::uint64_t required_sequence) noexcept;
  // For a complete snapshot. False if the host's table was not that of the epoch. The next one is then full.
  [[nodiscard]] bool verify() noexcept;

  // Of the latest snapshot. Empty before the first chunk.
  [[nodiscard]] const std::optional<StreamPosition>& get_position() const noexcept { return position_; }
  // Every received entry includes the updates below it. A chunk of an earlier snapshot is of no use.
  [[nodiscard]] std::uint64_t get_next_sequence() const noexcept { return next_sequence_; }
  [[nodiscard]] bool has_all_entries() const noexcept {
    return position_ && received_.contains(get_entry_range(*position_));
  }
  [[nodiscard]] bool is_complete() const noexcept {
    return has_all_entries() && next_sequence_ == position_->next_sequence;
  }
  [[nodiscard]] const RangeSet& get_received() const noexcept { return received_; }
  // The last chunk's. While there is one, no other server can continue the transfer from another snapshot.
  [[nodiscard]] std::optional<std::uint32_t> get_server_index() const noexcept { return server_index_; }
  void forget_server() noexcept { server_index_.reset(); }
  [[nodiscard]] std::span<const InstrumentState> get_entries() const noexcept {
    return {entries_.get_data(), position_ ? position_->get_entry_count() : 0};
  }
  [[nodiscard]] const detail::UserValueTable& get_user_values() const noexcept { return user_values_; }

 private:
  [[nodiscard]] bool can_combine(const StreamPosition& position, std::uint32_t host_index) const noexcept;
  void change_instrument_count(const StreamPosition& current, std::uint64_t instrument_count) noexcept;
  [[nodiscard]] InstrumentState get_own_entry(std::uint32_t index, std::uint64_t instrument_count) noexcept;
  [[nodiscard]] bool has_instrument_entry(std::uint64_t instrument_id) const noexcept {
    return position_ && instrument_id < position_->instrument_count &&
           received_.contains({instrument_id, instrument_id + 1});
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
  detail::FeedGapMark feed_gap_;  // At next_sequence_.
  UninitializedArray<InstrumentState> entries_;
  detail::UserValueTable user_values_;
  SymbolDirectory directory_;  // Of the received instruments, from the first moved symbol on.
  bool has_directory_ = false;
  std::uint64_t table_checksum_ = 0;  // At position_.
  bool is_combined_ = false;          // With the host's own table, or from several snapshots.
  TableVersion base_;                 // What the table in writer_ is.
  bool is_base_refuted_ = false;
  RangeSet received_{4096};
  std::optional<std::uint32_t> server_index_;
};

}  // namespace furlong
