#include "protocol/receiver/snapshot_assembler.hpp"

namespace furlong {
namespace {

// Each can be a cache miss, and the live socket must not overflow meanwhile.
constexpr std::uint64_t kMaxUpdatesPerCall = 16'384;
constexpr std::uint64_t kPrefetchDistance = 16;

}  // namespace

SnapshotAssembler::SnapshotAssembler(const SegmentWriter& writer)
    : writer_(writer),
      entries_(get_max_snapshot_entries(writer.get_geometry().max_instruments)),
      user_values_(writer.get_geometry().max_instruments, writer.get_geometry().user_kind_count,
                   writer.get_geometry().book_depth),
      directory_(writer.get_geometry().max_instruments) {}

void SnapshotAssembler::reset() noexcept {
  position_.reset();
  received_.clear();
  has_directory_ = is_refuted_ = false;
}

Range SnapshotAssembler::get_expected() const noexcept {
  return position_ && has_all_instruments() ? get_index_range(*position_, kFirstFormerIndex) : first_indexes_;
}

bool SnapshotAssembler::add_chunk(const Message& chunk, std::uint64_t minimum_sequence) noexcept {
  const auto header = chunk.read<ChunkHeader>();
  const StreamPosition& position = header.position;
  const Range range = get_chunk_range(chunk.bytes);
  const bool has_instruments = range.begin < kFirstFormerIndex;
  if (header.base_sequence != 0 && (get_base().next_sequence < header.base_sequence || !get_base().precedes(position)))
    return false;
  if (!position_) {
    if (position.next_sequence < minimum_sequence || !has_instruments) return false;
    position_ = position;
    next_sequence_ = position.next_sequence;
    feed_gap_ = position.feed_gap;
    instrument_count_ = position.instrument_count;
    first_indexes_ = get_index_range(position, 0);
  }
  const Range needed = has_instruments ? range.intersect(first_indexes_) : range;
  if (received_.contains(needed) || (has_instruments && position.next_sequence < next_sequence_)) return false;
  if (!store_entries(chunk, header)) {
    is_refuted_ = is_base_refuted_ = true;
    return false;
  }
  if (has_instruments && position.next_sequence > position_->next_sequence) position_ = position;
  received_.add(needed);
  for (std::uint64_t index = range.begin; has_directory_ && index < std::min(range.end, instrument_count_); ++index)
    index_symbol(static_cast<std::uint32_t>(index));
  return true;
}

bool SnapshotAssembler::store_entries(const Message& chunk, const ChunkHeader& header) noexcept {
  const Range range = get_chunk_range(chunk.bytes);
  for (std::uint64_t index = range.begin; header.base_sequence != 0 && index < range.end; ++index)
    get_entry(index) = get_own_entry(index);
  visit_entries(chunk.bytes,
                [&](std::uint32_t index, const InstrumentState& entry, std::span<const std::byte> value_bytes) {
                  get_entry(index) = entry;
                  detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
                    user_values_.open_row(index)[kind_index] = read_unaligned<UserValue>(value_bytes);
                    value_bytes = value_bytes.subspan(sizeof(UserValue));
                  });
                  const std::span book = user_values_.get_books().open_row(index, entry.book_depth);
                  std::copy_n(value_bytes.begin(), book.size_bytes(), std::as_writable_bytes(book).begin());
                });
  if (header.base_sequence == 0) return true;
  const std::size_t count = range.begin == 0 && header.position.instrument_count == 0 ? 0 : range.get_size();
  return compute_entries_checksum({&get_entry(range.begin), count}, user_values_, range.begin) == header.checksum;
}

InstrumentState SnapshotAssembler::get_own_entry(std::uint64_t index) noexcept {
  if (index < kFirstFormerIndex) {
    return index < writer_.get_state().instrument_count
               ? writer_.get_entry(static_cast<std::uint32_t>(index), user_values_)
               : InstrumentState{};
  }
  const std::span<const FormerSymbol> symbols = writer_.get_former_symbols();
  return index - kFirstFormerIndex < symbols.size() ? symbols[index - kFirstFormerIndex].to_entry() : InstrumentState{};
}

std::span<const InstrumentState> SnapshotAssembler::make_entries() noexcept {
  const std::uint64_t former_count = position_ ? position_->former_symbol_count : 0;
  std::memmove(&entries_[instrument_count_], &get_entry(kFirstFormerIndex), former_count * sizeof(InstrumentState));
  is_base_refuted_ = false;
  return {entries_.get_data(), instrument_count_ + former_count};
}

void SnapshotAssembler::apply_updates(const ReorderWindow& window, std::uint64_t required_sequence) noexcept {
  if (!position_) return;
  const std::uint64_t end = std::min({has_all_instruments() ? position_->next_sequence : required_sequence,
                                      window.find_hole(next_sequence_), next_sequence_ + kMaxUpdatesPerCall});
  for (; next_sequence_ < end; ++next_sequence_) {
    if (next_sequence_ + kPrefetchDistance < end) {
      const Update& later = window.get_update(next_sequence_ + kPrefetchDistance).update;
      if (later.instrument_id < instrument_count_) {
        __builtin_prefetch(&entries_[later.instrument_id], 1);
        __builtin_prefetch(&entries_[later.instrument_id].volume, 1);
      }
    }
    apply_update(window.get_update(next_sequence_).update, next_sequence_);
  }
  if (next_sequence_ == position_->next_sequence && instrument_count_ != position_->instrument_count)
    is_refuted_ = true;
}

// The publisher has resolved `update` with its SymbolDirectory.
void SnapshotAssembler::apply_update(const Update& update, std::uint64_t sequence) noexcept {
  if (update.kind == UpdateKind::kFeedGap) feed_gap_ = {sequence};
  if (moves_symbol(update)) end_moved_symbol(update, sequence);
  if (!has_instrument(update)) return;
  while (instrument_count_ <= update.instrument_id) entries_[instrument_count_++] = {};
  if (!lacks_update(update.instrument_id, sequence)) return;
  user_values_.apply_update(update.instrument_id, entries_[update.instrument_id], update, sequence, feed_gap_);
  if (update.kind == UpdateKind::kDefinition) index_symbol(update.instrument_id);
}

void SnapshotAssembler::end_moved_symbol(const Update& definition, std::uint64_t sequence) noexcept {
  if (!std::exchange(has_directory_, true)) {
    directory_.synchronize(instrument_count_, [&](std::uint32_t instrument_id) {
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

}  // namespace furlong
