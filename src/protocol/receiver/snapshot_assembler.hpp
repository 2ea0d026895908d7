#pragma once

#include <optional>

#include "os/page_population.hpp"
#include "segment/segment_writer.hpp"
#include "wire/wire.hpp"

namespace furlong {

// Collects the chunks of one snapshot: the first acceptable one that it sees, whoever asked for it. Entries that the
// chunks leave out come from the table in `writer`, which does not change meanwhile.
class SnapshotAssembler {
 public:
  explicit SnapshotAssembler(const SegmentWriter& writer)
      : writer_(writer),
        entries_(get_max_snapshot_entries(writer.get_geometry().max_instruments)),
        user_values_(writer.get_geometry().max_instruments, writer.get_geometry().user_kind_count) {}

  [[nodiscard]] TableVersion get_base() const noexcept { return is_base_refuted_ ? TableVersion{} : base_; }
  void set_base(const TableVersion& base) noexcept { base_ = base; }

  void reset() noexcept {
    position_.reset();
    received_.clear();
    expected_checksum_.reset();
  }

  // `chunk` is of the followed epoch. False if it added nothing.
  bool add_chunk(const Message& chunk, std::uint64_t minimum_sequence) noexcept {
    const auto header = chunk.read<ChunkHeader>();
    const StreamPosition& position = header.position;
    const bool is_delta = header.base_sequence != 0;
    if (is_delta && (get_base().next_sequence < header.base_sequence || !get_base().precedes(position))) return false;
    if (!position_) {
      if (position.next_sequence < minimum_sequence) return false;
      position_ = position;
    }
    // Snapshots of one sequence are identical, so their chunks mix, even from different servers.
    const Range range = get_chunk_range(chunk.bytes);
    if (position.next_sequence != position_->next_sequence || range.end > get_entry_range(*position_).end ||
        received_.contains(range)) {
      return false;
    }
    for (auto instrument_id = static_cast<std::uint32_t>(range.begin); is_delta && instrument_id < range.end;
         ++instrument_id) {
      entries_[instrument_id] = get_own_entry(instrument_id, position_->instrument_count);
    }
    visit_entries(chunk.bytes, [&](std::uint32_t instrument_id, const InstrumentState& entry,
                                   std::span<const std::byte> value_bytes) {
      entries_[instrument_id] = entry;
      detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
        user_values_.open_row(instrument_id)[kind_index] = read_unaligned<UserValue>(value_bytes);
        value_bytes = value_bytes.subspan(sizeof(UserValue));
      });
    });
    if (is_delta) expected_checksum_ = header.table_checksum;
    received_.add(range);
    server_index_ = chunk.host_index;
    return true;
  }

  // For a complete snapshot. False if the host's table was not that of the epoch. The next one is then full.
  [[nodiscard]] bool verify() noexcept {
    is_base_refuted_ = expected_checksum_ && compute_table_checksum(get_entries(), user_values_) != expected_checksum_;
    return !is_base_refuted_;
  }

  // Empty before the first chunk.
  [[nodiscard]] const std::optional<StreamPosition>& get_position() const noexcept { return position_; }
  [[nodiscard]] bool is_complete() const noexcept {
    return position_ && received_.contains(get_entry_range(*position_));
  }
  [[nodiscard]] const RangeSet& get_received() const noexcept { return received_; }
  [[nodiscard]] std::uint32_t get_server_index() const noexcept { return server_index_; }
  [[nodiscard]] std::span<const InstrumentState> get_entries() const noexcept {
    return {entries_.get_data(), position_ ? position_->get_entry_count() : 0};
  }
  [[nodiscard]] const detail::UserValueTable& get_user_values() const noexcept { return user_values_; }

 private:
  [[nodiscard]] InstrumentState get_own_entry(std::uint32_t index, std::uint64_t instrument_count) noexcept {
    if (index < instrument_count) {
      return index < writer_.get_state().instrument_count ? writer_.get_entry(index, user_values_) : InstrumentState{};
    }
    const std::span<const FormerSymbol> symbols = writer_.get_former_symbols();
    return index - instrument_count < symbols.size() ? symbols[index - instrument_count].to_entry() : InstrumentState{};
  }

  const SegmentWriter& writer_;
  std::optional<StreamPosition> position_;
  UninitializedArray<InstrumentState> entries_;
  detail::UserValueTable user_values_;
  std::optional<std::uint64_t> expected_checksum_;  // Set if any entry came from the host's own table.
  TableVersion base_;                               // What the table in writer_ is.
  bool is_base_refuted_ = false;
  RangeSet received_{4096};
  std::uint32_t server_index_ = 0;
};

}  // namespace furlong
