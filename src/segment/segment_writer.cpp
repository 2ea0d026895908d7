#include "segment/segment_writer.hpp"

#include <algorithm>

namespace furlong {

SegmentWriter::SegmentWriter(std::span<std::byte> memory)
    : SegmentView(memory),
      // A checkpoint is never lapped: it trails the newest slot by less than these two together.
      max_batch_size_(std::min(kMaxBatchSize, geometry_.ring_slots / 4)),
      checkpoint_interval_(std::min<std::uint64_t>(512, geometry_.ring_slots / 4)),
      table_lag_(std::min(kMaxTableLag, geometry_.ring_slots / 32)) {
  recover_state();
  if (!resume_table()) {
    state_.flags = 0;
    discard_table();
  }
  write_checkpoint();
}

void SegmentWriter::recover_state() noexcept {
  const std::uint64_t old_cursor = load_cursor();
  state_ = read_last_state();
  cursor_ = table_position_ = state_.ring_position;
  write_index_lines(old_cursor, cursor_);
}

void SegmentWriter::stop() noexcept {
  if (!has_table_) return;
  flush_table();
  set_flags(kStoppedFlag | (state_.flags & (kInLossFlag | kPublisherLostFlag)));
  flush_table();
}

// Stores the directory's list from first_index on.
void SegmentWriter::store_former_symbols(std::size_t first_index) noexcept {
  const std::span<const FormerSymbol> symbols = get_former_symbols();
  state_.former_symbol_count = symbols.size();
  if (symbols.empty() && header_->former_symbol_count == 0) return;
  for (std::size_t index = first_index; index < symbols.size(); ++index) {
    SharedStore{}(former_symbols_[index], Checksummed<FormerSymbol>::make(symbols[index], index));
  }
  end_write(header_->former_symbol_count, symbols.size());
  fence_streamed();  // Pairs with the first load in Slot::read: the count covers every record that was read.
}

void SegmentWriter::discard_table() noexcept {
  commit();
  has_table_ = false;
  generation_ |= 1U;
  begin_write(header_->generation, generation_);
  append_first_record({.kind = kInterruptRecord});
}

// A dead writer may have begun its slot.
void SegmentWriter::append_first_record(const Update& update) noexcept {
  open_slot().prepare_rewrite(get_slot_lap(cursor_), pack_record(update, state_.next_sequence, state_.origin_time_ns));
  append_record(update, state_.origin_time_ns);
  advance_cursor();
  table_position_ = cursor_;
}

void SegmentWriter::install(const StreamPosition& position, std::span<const InstrumentState> entries,
                            const ClockBound& clock_bound, std::uint64_t flags, const EpochStart& epoch_start,
                            const detail::UserValueTable& user_values) noexcept {
  discard_table();
  directory_.clear_former_symbols();
  for (const InstrumentState& entry : entries.last(position.former_symbol_count)) {
    directory_.append_former_symbol(FormerSymbol::from_entry(entry));
  }
  entries = entries.first(entries.size() - position.former_symbol_count);
  store_former_symbols(0);
  // A new writer's count is 0, so it trusts nothing that its predecessor left in the table.
  bool has_same_symbols = table_instrument_count_ != 0 && table_instrument_count_ <= entries.size();
  for (std::uint32_t instrument_id = 0; instrument_id < entries.size(); ++instrument_id) {
    has_same_symbols &=
        instrument_id >= table_instrument_count_ || peek_symbol(instrument_id) == entries[instrument_id].symbol;
    table_writer_.replace_entry(instrument_id, entries[instrument_id], user_values);  // The generation guards it.
  }
  const bool is_same_session = state_.is_in_session(position.feed_session_id, position.times);
  const FeedMark feed_mark = is_same_session ? state_.feed_mark : FeedMark{};
  state_ = {position, cursor_, cursor_, clock_bound, flags, epoch_start, cursor_, 0, feed_mark};
  state_.install_partial_count = position.get_feed_position().partial_update_count;
  table_feed_gap_ = position.feed_gap;
  table_instrument_count_ = position.instrument_count;
  directory_.synchronize(entries.size(), [&](std::uint32_t instrument_id) { return entries[instrument_id].symbol; });
  if (!has_same_symbols) mark_symbol_change();
  store_shared(header_->symbol_generation, ++generation_, std::memory_order_relaxed);
  write_checkpoint();
  end_write(header_->generation, generation_);
  has_table_ = true;
}

InstrumentState SegmentWriter::get_entry(std::uint32_t instrument_id) const noexcept {
  detail::UserValueTable no_values;
  return get_entry(instrument_id, no_values);
}

InstrumentState SegmentWriter::get_entry(std::uint32_t instrument_id,
                                         detail::UserValueTable& user_values) const noexcept {
  InstrumentState entry = table_writer_.get_state(instrument_id);
  detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
    if (kind_index < user_values.get_kind_count())
      user_values.open_row(instrument_id)[kind_index] = load_user_value(instrument_id, kind_index);
  });
  // Only plain updates, which have keys, can still be missing from the table.
  for (std::uint64_t position = table_position_; position < cursor_; ++position) {
    if (staged_keys_[position % kStagedCount] != instrument_id + 1) continue;
    const Record& record = staged_[position % kStagedCount];
    detail::apply_update(entry, record.update, record.sequence, table_feed_gap_);
    user_values.apply_update(instrument_id, record.update);
  }
  return entry;
}

void SegmentWriter::append_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
  append_updates(updates.size(), [=](std::uint64_t index) { return TimedUpdateView{updates[index], origin_time_ns}; });
}

void SegmentWriter::append_heartbeat(std::int64_t origin_time_ns) noexcept {
  append_record(Update{.kind = kHeartbeatRecord}, origin_time_ns);
}

void SegmentWriter::continue_in_epoch(const Epoch& epoch, const EpochStart& epoch_start, const ClockBound& clock_bound,
                                      std::int64_t origin_time_ns) noexcept {
  commit();  // So that the cursor passes these records together.
  SharedStore{}(header_->change_log.epoch, Checksummed<ChangeLog::EpochDescription>::make({epoch, epoch_start}));
  Update update{.kind = kEpochRecord, .source_time_ns = clock_bound.offset_ns};
  update.payload_words = {epoch.counter, epoch.incarnation, static_cast<std::uint64_t>(clock_bound.valid_until_ns)};
  append_record(update, origin_time_ns);
  append_epoch_description(epoch_start);
  next_checkpoint_position_ = 0;  // A reader that has passed the record refuses a checkpoint of the earlier epoch.
  set_clock_bound(clock_bound);
}

void SegmentWriter::append_epoch_description(const EpochStart& epoch_start) noexcept {
  append_control(kEpochTimesRecord, {static_cast<std::uint64_t>(epoch_start.times.first_origin_time_ns),
                                     static_cast<std::uint64_t>(epoch_start.times.clock_shift_ns), 0});
  Update update{.kind = kContinuationRecord};
  for (const Continuation& continuation : epoch_start.continuations) {
    const auto& [previous_epoch, first_sequence] = continuation;
    update.payload_words = {previous_epoch.counter, previous_epoch.incarnation, first_sequence};
    if (continuation.previous_epoch != Epoch{}) append_record(update, state_.origin_time_ns);
    ++update.flags;
  }
}

void SegmentWriter::set_clock_bound(const ClockBound& clock_bound) noexcept {
  append_control(kClockBoundRecord, std::bit_cast<std::array<std::uint64_t, 3>>(clock_bound));
}

void SegmentWriter::set_flags(std::uint64_t flags) noexcept {
  if (flags != state_.flags) append_control(kFlagsRecord, {flags, 0, 0});
}

void SegmentWriter::set_feed_mark(const FeedMark& mark) noexcept {
  if (mark == state_.feed_mark) return;
  const std::array records = mark.make_records();
  const std::array previous_records = state_.feed_mark.make_records();
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (!is_identical(records[index], previous_records[index])) append_record(records[index], state_.origin_time_ns);
  }
}

void SegmentWriter::append_control(UpdateKind kind, const std::array<std::uint64_t, 3>& payload_words) noexcept {
  Update update{.kind = kind};
  update.payload_words = payload_words;
  append_record(update, state_.origin_time_ns);
}

void SegmentWriter::append_unindexed_record(const Update& update, std::int64_t origin_time_ns) noexcept {
  SymbolDirectory::Resolution resolution =
      directory_.resolve_update(update, state_.next_sequence, [&](std::uint32_t instrument_id) {
        if (instrument_id >= state_.instrument_count) return InstrumentState{};
        flush_table();
        return table_writer_.get_state(instrument_id);
      });
  if (get_former_symbols().size() != state_.former_symbol_count) store_former_symbols(state_.former_symbol_count);
  const std::uint64_t position = state_.ring_position;
  const bool is_known_id = update.instrument_id < state_.instrument_count;
  resolution.update.reserved = update.reserved;
  write_slot(resolution.update, origin_time_ns);
  staged_keys_[position % kStagedCount] = 0;
  state_.advance(get_staged(position));
  // A reader cannot replay across a change of symbol, so its next snapshot must start after it.
  // get_entry relies on the same checkpoint after the other updates without a key.
  if (!is_control(update.kind) && !is_empty_message(update)) next_checkpoint_position_ = 0;
  if (moves_symbol(resolution.update)) ended_id_ = resolution.ended_id;
  if (update.kind == UpdateKind::kDefinition && (is_known_id || moves_symbol(resolution.update))) mark_symbol_change();
}

void SegmentWriter::commit() noexcept {
  if (cursor_ == state_.ring_position) return;
  advance_cursor();
  if (cursor_ >= next_checkpoint_position_) [[unlikely]] {
    advance_table(cursor_);
    write_checkpoint();
  } else if (cursor_ > table_lag_) {
    advance_table(cursor_ - table_lag_);
  }
}

inline void SegmentWriter::advance_cursor() noexcept {
  const std::uint64_t end = state_.ring_position;
  write_index_lines(cursor_, end);
  cursor_ = end;
  store_shared(header_->cursor, end, std::memory_order_relaxed);
}

// Writes the lines that the positions [begin, end) complete.
inline void SegmentWriter::write_index_lines(std::uint64_t begin, std::uint64_t end) noexcept {
  for (std::uint64_t line = begin / kKeysPerIndexLine; line < end / kKeysPerIndexLine; ++line) {
    const std::uint64_t position = line * kKeysPerIndexLine;
    const auto keys = std::as_bytes(std::span(&staged_keys_[position % kStagedCount], kKeysPerIndexLine));
    std::uint64_t* const words = get_index_words(position);
    const std::uint64_t laps = get_index_laps(position);
    for (std::size_t index = 0; index < kKeysPerIndexLine / 4; ++index) {
      const WordPair entries = read_unaligned<WordPair>(keys, index * sizeof(WordPair)) | laps;
      stream_shared_vector(words + 2 * index, toggle_index_parity(entries));
    }
  }
}

void SegmentWriter::advance_table(std::uint64_t end) noexcept {
  while (table_position_ < end) {
    const std::span<const RecordLine> records(
        &get_staged(table_position_), std::min(end - table_position_, kStagedCount - table_position_ % kStagedCount));
    std::size_t count = table_writer_.apply_quotes_and_trades(records, table_instrument_count_, table_feed_gap_);
    if (count != records.size()) [[unlikely]]
      apply_to_table(records[count++]);
    table_position_ += count;
  }
}

void SegmentWriter::apply_to_table(const Record& record) noexcept {
  const Update& update = record.update;
  if (update.kind == UpdateKind::kFeedGap) table_feed_gap_ = {record.sequence};
  if (!has_instrument(update)) return;
  // Entries past the count hold leftovers of earlier installs. Readers ignore them until a checkpoint covers them.
  while (table_instrument_count_ <= update.instrument_id) table_writer_.replace_entry(table_instrument_count_++, {});
  if (moves_symbol(update)) table_writer_.clear_entry(ended_id_, record.sequence);
  table_writer_.apply_record(record, table_feed_gap_);
}

bool SegmentWriter::has_intact_former_symbols() const noexcept {
  return header_->former_symbol_count == state_.former_symbol_count &&
         visit_former_symbols(state_, [](const FormerSymbol&) {});
}

std::uint64_t SegmentWriter::repair_segment() noexcept {
  flush_table();
  std::uint64_t part_count = store_geometry(*header_, geometry_) ? 1 : 0;
  if (has_table_) part_count += table_writer_.repair_entries(table_instrument_count_);
  if (has_table_ && !has_intact_former_symbols()) {
    store_former_symbols(0);
    ++part_count;
  }
  if (has_table_ && (header_->symbol_generation != generation_ || !has_same_symbols_since(cursor_))) {
    mark_symbol_change();  // The true position is lost, but any later one is safe.
    store_shared(header_->symbol_generation, generation_, std::memory_order_relaxed);
    ++part_count;
  }
  if (header_->cursor == cursor_ && header_->generation == generation_ &&
      header_->checkpoint_number == checkpoint_number_ && has_intact_header()) {
    return part_count;
  }
  store_shared(header_->cursor, cursor_, std::memory_order_relaxed);
  write_checkpoint();  // No snapshot needs the records before it.
  end_write(header_->generation, generation_);
  return part_count + 1;
}

void SegmentWriter::write_checkpoint() noexcept {
  table_writer_.clear_log();
  const std::uint64_t number = ++checkpoint_number_;
  header_->checkpoints[number % 2].write(number, Checksummed<StreamState>::make(state_));
  // Pairs with the load in read_checkpoint. It also keeps the number from moving before its checkpoint, which a
  // successor of this writer could not read if the process died between the two.
  store_shared(header_->checkpoint_number, number, std::memory_order_release);
  next_checkpoint_position_ = cursor_ + checkpoint_interval_;
}

}  // namespace furlong
