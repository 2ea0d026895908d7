// The members of SegmentWriter that take over its predecessor's table.

#include <algorithm>

#include "segment/segment_writer.hpp"

namespace furlong {

// Copies the checkpoint's entries. One in which the last writer died gets its state from before that change.
bool SegmentWriter::adopt_table(std::uint64_t instrument_count) noexcept {
  const std::span<const TableEntry> entries(table_, instrument_count);
  const auto is_torn = [](const TableEntry& entry) { return entry.state.sequence == kWriteInProgress; };
  const auto torn_id = static_cast<std::uint32_t>(std::ranges::find_if(entries, is_torn) - entries.begin());
  if (!has_intact_table(0, torn_id) || !has_intact_table(torn_id + 1, instrument_count)) return false;
  table_writer_.adopt_entries(instrument_count);
  if (torn_id != instrument_count && !table_writer_.undo_change(torn_id)) return false;
  for (std::uint32_t instrument_id = 0; instrument_id < instrument_count; ++instrument_id) {
    if (table_writer_.get_state(instrument_id).sequence >= state_.next_sequence) return false;
  }
  return true;
}

// Applies what the table lacks of a record after the checkpoint. Ids that are new since then start empty again.
void SegmentWriter::redo_record(const Record& record) noexcept {
  const Update& update = record.update;
  if (update.kind == UpdateKind::kFeedGap) table_feed_gap_ = {record.sequence};
  if (!has_instrument(update)) return;
  while (table_instrument_count_ <= update.instrument_id) table_writer_.replace_entry(table_instrument_count_++, {});
  for (std::uint32_t other_id = 0; moves_symbol(update) && other_id < table_instrument_count_; ++other_id) {
    const InstrumentState& other = table_writer_.get_state(other_id);
    if (other.symbol == update.symbol && other.sequence < record.sequence)
      table_writer_.clear_entry(other_id, record.sequence);
  }
  if (record.sequence > table_writer_.get_state(update.instrument_id).sequence)
    table_writer_.apply_record(record, table_feed_gap_);
}

bool SegmentWriter::complete_table(const StreamState& checkpoint) noexcept {
  if (state_.instrument_count > geometry_.max_instruments || checkpoint.instrument_count > state_.instrument_count ||
      !adopt_table(checkpoint.instrument_count)) {
    return false;
  }
  table_feed_gap_ = checkpoint.feed_gap;
  table_instrument_count_ = checkpoint.instrument_count;
  // A reader's snapshot relies on no entry being ahead of the cursor.
  store_shared(header_->cursor, cursor_, std::memory_order_relaxed);
  RecordLine record;
  for (std::uint64_t position = checkpoint.ring_position; position < cursor_; ++position) {
    if (!read_record(position, record) || record.update.kind == kInterruptRecord) return false;
    if (record.update.kind == UpdateKind::kDefinition) mark_symbol_change();
    redo_record(record);
  }
  static_cast<void>(table_writer_.repair_entries(table_instrument_count_));  // For a writer that died in a repair.
  return table_instrument_count_ == state_.instrument_count;
}

// False if the table is damaged, or the last writer died in an install.
bool SegmentWriter::resume_table() noexcept {
  const std::optional<StreamState> checkpoint = read_checkpoint();
  if (!checkpoint || !complete_table(*checkpoint) ||
      !visit_former_symbols(state_, [&](const FormerSymbol& former) { directory_.append_former_symbol(former); })) {
    table_instrument_count_ = 0;
    return false;
  }
  has_table_ = true;
  directory_.synchronize(table_instrument_count_,
                         [&](std::uint32_t instrument_id) { return peek_symbol(instrument_id); });
  store_former_symbols(get_former_symbols().size());
  Update update{.kind = kFlagsRecord};
  // The last writer died while a publisher ran, so this host has seen no clean stop of that publisher.
  const std::uint64_t lost_flag = (state_.flags & kPublisherHeardFlag) != 0 ? kPublisherLostFlag : 0;
  update.payload_words = {(state_.flags & (kInLossFlag | kPublisherLostFlag)) | lost_flag, 0, 0};
  append_first_record(update);
  if (const auto& epoch = header_->change_log.epoch;
      checkpoint->epoch != state_.epoch && epoch.is_intact() && epoch.value.epoch == state_.epoch) {
    write_checkpoint();  // The ring may have no room for these records otherwise.
    append_epoch_description(epoch.value.start);
    flush_table();
  }
  return true;
}

}  // namespace furlong
