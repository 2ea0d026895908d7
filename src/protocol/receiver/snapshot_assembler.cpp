#include "protocol/receiver/snapshot_assembler.hpp"

namespace furlong {
namespace {

// Each can be a cache miss, and the live socket must not overflow meanwhile.
constexpr std::uint64_t kMaxUpdatesPerCall = 16'384;

}  // namespace

SnapshotAssembler::SnapshotAssembler(const SegmentWriter& writer)
    : writer_(writer),
      entries_(get_max_snapshot_entries(writer.get_geometry().max_instruments)),
      user_values_(writer.get_geometry().max_instruments, writer.get_geometry().user_kind_count),
      directory_(writer.get_geometry().max_instruments) {}

void SnapshotAssembler::reset() noexcept {
  position_.reset();
  received_.clear();
  server_index_.reset();
  has_directory_ = is_combined_ = false;
}

bool SnapshotAssembler::can_combine(const StreamPosition& position, std::uint32_t host_index) const noexcept {
  if (!position_ || position.next_sequence < next_sequence_) return false;
  // Snapshots of one sequence are identical, so their chunks mix, even from different servers.
  if (position.next_sequence == position_->next_sequence)
    return position.instrument_count == position_->instrument_count &&
           position.former_symbol_count == position_->former_symbol_count;
  // The chunk of an empty table settles an id without an entry.
  if (server_index_.value_or(host_index) != host_index || position.get_entry_count() == 0) return false;
  return position.next_sequence > position_->next_sequence
             ? position.instrument_count >= position_->instrument_count &&
                   position.former_symbol_count >= position_->former_symbol_count
             : position.instrument_count == position_->instrument_count &&
                   position.former_symbol_count <= position_->former_symbol_count;
}

bool SnapshotAssembler::add_chunk(const Message& chunk, std::uint64_t minimum_sequence) noexcept {
  const auto header = chunk.read<ChunkHeader>();
  const StreamPosition& position = header.position;
  const bool is_delta = header.base_sequence != 0;
  if (is_delta && (get_base().next_sequence < header.base_sequence || !get_base().precedes(position))) return false;
  if (!position_) {
    if (position.next_sequence < minimum_sequence) return false;
    position_ = position;
    next_sequence_ = position.next_sequence;
    feed_gap_ = position.feed_gap;
  }
  const Range range = get_chunk_range(chunk.bytes);
  if (!can_combine(position, chunk.host_index)) return false;
  if (position.instrument_count != position_->instrument_count) {
    change_instrument_count(*position_, position.instrument_count);
  } else if (received_.contains(range)) {
    return false;
  }
  is_combined_ = is_combined_ || is_delta || position.next_sequence != position_->next_sequence;
  if (position.next_sequence >= position_->next_sequence) {
    position_ = position;
    table_checksum_ = header.table_checksum;
  }
  for (auto instrument_id = static_cast<std::uint32_t>(range.begin); is_delta && instrument_id < range.end;
       ++instrument_id) {
    entries_[instrument_id] = get_own_entry(instrument_id, position.instrument_count);
  }
  visit_entries(chunk.bytes,
                [&](std::uint32_t instrument_id, const InstrumentState& entry, std::span<const std::byte> value_bytes) {
                  entries_[instrument_id] = entry;
                  detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
                    user_values_.open_row(instrument_id)[kind_index] = read_unaligned<UserValue>(value_bytes);
                    value_bytes = value_bytes.subspan(sizeof(UserValue));
                  });
                });
  received_.add(range);
  for (auto instrument_id = static_cast<std::uint32_t>(range.begin);
       has_directory_ && instrument_id < std::min(range.end, position.instrument_count); ++instrument_id) {
    index_symbol(instrument_id);
  }
  server_index_ = chunk.host_index;
  return true;
}

// The former symbols follow the instruments. Those before the first missing one are kept.
void SnapshotAssembler::change_instrument_count(const StreamPosition& current,
                                                std::uint64_t instrument_count) noexcept {
  const Range former_indexes{current.instrument_count, current.get_entry_count()};
  const std::uint64_t kept_count =
      std::min(received_.find_first_hole(former_indexes).begin, former_indexes.end) - former_indexes.begin;
  std::copy_backward(&entries_[former_indexes.begin], &entries_[former_indexes.begin] + kept_count,
                     &entries_[instrument_count] + kept_count);
  received_.remove({former_indexes.begin, kMaxSequence});
  received_.add({instrument_count, instrument_count + kept_count});
}

InstrumentState SnapshotAssembler::get_own_entry(std::uint32_t index, std::uint64_t instrument_count) noexcept {
  if (index < instrument_count) {
    return index < writer_.get_state().instrument_count ? writer_.get_entry(index, user_values_) : InstrumentState{};
  }
  const std::span<const FormerSymbol> symbols = writer_.get_former_symbols();
  return index - instrument_count < symbols.size() ? symbols[index - instrument_count].to_entry() : InstrumentState{};
}

void SnapshotAssembler::apply_updates(const ReorderWindow& window, std::uint64_t required_sequence) noexcept {
  if (!position_) return;
  const std::uint64_t end = std::min({has_all_entries() ? position_->next_sequence : required_sequence,
                                      window.find_hole(next_sequence_), next_sequence_ + kMaxUpdatesPerCall});
  for (; next_sequence_ < end; ++next_sequence_) apply_update(window.get_update(next_sequence_).update, next_sequence_);
}

// The publisher has resolved `update` with its SymbolDirectory.
void SnapshotAssembler::apply_update(const Update& update, std::uint64_t sequence) noexcept {
  if (update.kind == UpdateKind::kFeedGap) feed_gap_ = {sequence};
  if (moves_symbol(update)) end_moved_symbol(update, sequence);
  if (!has_instrument(update) || !lacks_update(update.instrument_id, sequence)) return;
  detail::apply_update(entries_[update.instrument_id], update, sequence, feed_gap_);
  user_values_.apply_update(update.instrument_id, update);
  if (update.kind == UpdateKind::kDefinition) index_symbol(update.instrument_id);
}

void SnapshotAssembler::end_moved_symbol(const Update& definition, std::uint64_t sequence) noexcept {
  if (position_ && !std::exchange(has_directory_, true)) {
    directory_.synchronize(position_->instrument_count, [&](std::uint32_t instrument_id) {
      return has_instrument_entry(instrument_id) ? entries_[instrument_id].symbol : Symbol{};
    });
  }
  // An entry of a later snapshot can have the symbol too.
  const std::uint32_t ended_id = directory_.find_id(
      definition.symbol, [&](std::uint32_t instrument_id) { return lacks_update(instrument_id, sequence); });
  if (ended_id == SymbolDirectory::kNoId) return;
  entries_[ended_id] = {.sequence = sequence};
  index_symbol(ended_id);
}

void SnapshotAssembler::index_symbol(std::uint32_t instrument_id) noexcept {
  if (has_directory_) directory_.assign_symbol(instrument_id, entries_[instrument_id].symbol);
}

bool SnapshotAssembler::verify() noexcept {
  is_base_refuted_ = is_combined_ && compute_table_checksum(get_entries(), user_values_) != table_checksum_;
  return !is_base_refuted_;
}

}  // namespace furlong
