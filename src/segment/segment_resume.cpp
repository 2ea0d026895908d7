// The members of SegmentWriter that take over its predecessor's table.

#include "segment/segment_writer.hpp"

namespace furlong {

bool SegmentWriter::complete_table(const StreamState& checkpoint) noexcept {
  if (generation_ % 2 != 0 || state_.instrument_count > geometry_.max_instruments ||
      checkpoint.instrument_count > state_.instrument_count ||
      !visit_former_symbols(checkpoint, [](const FormerSymbol&) {}) ||
      !table_writer_.adopt_entries(checkpoint.ring_position, checkpoint.instrument_count, checkpoint.feed_gap)) {
    return false;
  }
  for (std::uint32_t instrument_id = 0; instrument_id < checkpoint.instrument_count; ++instrument_id) {
    if (table_writer_.get_state(instrument_id).sequence >= state_.next_sequence) return false;
  }
  ring_writer_.commit();  // A reader's snapshot relies on no entry being ahead of the cursor.
  for (RecordLine record; table_writer_.get_position() < ring_writer_.get_cursor();) {
    if (!read_record(table_writer_.get_position(), record) || record.update.kind == kInterruptRecord) return false;
    if (record.update.kind == UpdateKind::kDefinition) mark_symbol_change();
    table_writer_.redo_record(record);
  }
  table_writer_.repair_entries();  // For a writer that died in a repair, or had other spare words.
  return table_writer_.get_instrument_count() == state_.instrument_count;
}

// False if the table is damaged, or the last writer died in an install.
bool SegmentWriter::resume_table() noexcept {
  const std::optional<StreamState> checkpoint = read_checkpoint();
  if (!checkpoint || !complete_table(*checkpoint) ||
      !visit_former_symbols(state_, [&](const FormerSymbol& former) { directory_.append_former_symbol(former); })) {
    table_writer_.forget_entries();
    return false;
  }
  has_table_ = true;
  directory_.synchronize(state_.instrument_count,
                         [&](std::uint32_t instrument_id) { return peek_symbol(instrument_id); });
  store_former_symbols(get_former_symbols().size());
  Update update{.kind = kFlagsRecord};
  // The last writer died while a publisher ran, so this host has seen no clean stop of that publisher.
  const std::uint64_t lost_flag = (state_.flags & kPublisherHeardFlag) != 0 ? kPublisherLostFlag : 0;
  update.payload_words = {(state_.flags & (kInLossFlag | kPublisherLostFlag)) | lost_flag, 0, 0};
  append_first_record(update);
  if (const auto& epoch = header_->epoch_description;
      checkpoint->epoch != state_.epoch && epoch.is_intact() && epoch.value.epoch == state_.epoch) {
    write_checkpoint();  // The ring may have no free slots for these records otherwise.
    append_epoch_description(epoch.value.start);
    flush_table();
  }
  return true;
}

}  // namespace furlong
