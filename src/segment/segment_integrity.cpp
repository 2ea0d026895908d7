// The members of SegmentView that detect damage.

#include "core/spin.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

bool SegmentView::has_intact_header() const noexcept {
  std::optional<Checksummed<StreamState>> checkpoint = read_stored_checkpoint();
  return checkpoint && checkpoint->is_intact() && checkpoint->value.ring_position <= load_cursor() &&
         replay_to_cursor(checkpoint->value, [&](const Record& record) {
           return is_record_intact(checkpoint->value.ring_position, record);
         });
}

bool SegmentView::is_record_intact(std::uint64_t position, const Record& record) const noexcept {
  const std::uint32_t checksum = compute_record_checksum(record, position);
  // The cursor orders nothing, so it can overtake a checksum as it can a slot.
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    if (load_shared(record_checksums_[get_offset(position)], std::memory_order_relaxed) == checksum) return true;
    pause_cpu();
  }
  return false;
}

// Also false if the writer stayed inside the entry for the whole bounded wait.
bool SegmentView::is_entry_intact(std::uint32_t instrument_id) const noexcept {
  const TableEntry& entry = table_[instrument_id];
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    const std::uint64_t version = begin_read(entry.state.sequence);
    const InstrumentState state = peek_payload(entry.state);
    std::uint64_t difference = peek_payload(entry.checksum) ^ compute_part_checksum(state, instrument_id);
    detail::visit_user_kinds(state.user_kinds, [&](std::uint32_t kind_index) {
      difference ^= fold_user_value(load_user_value(instrument_id, kind_index), kind_index);
    });
    if (version != kWriteInProgress && validate_read(entry.state.sequence, version)) return difference == 0;
    pause_cpu();
  }
  return false;
}

bool SegmentView::has_intact_table() const noexcept {
  const std::uint64_t generation = begin_read(header_->generation);
  const std::optional<Checksummed<StreamState>> checkpoint = read_stored_checkpoint();
  if (generation % 2 != 0 || !checkpoint || !checkpoint->is_intact()) return false;
  const std::uint64_t former_symbol_count = peek_payload(header_->former_symbol_count);
  if (checkpoint->value.instrument_count > geometry_.max_instruments ||
      former_symbol_count < checkpoint->value.former_symbol_count ||
      former_symbol_count > get_max_former_symbols(geometry_.max_instruments)) {
    return false;
  }
  for (std::uint64_t index = 0; index < former_symbol_count; ++index) {
    if (!peek_payload(former_symbols_[index]).is_intact(index)) return false;
  }
  for (std::uint32_t instrument_id = 0; instrument_id < checkpoint->value.instrument_count; ++instrument_id) {
    if (!is_entry_intact(instrument_id)) return false;
  }
  return validate_read(header_->generation, generation);
}

}  // namespace furlong
