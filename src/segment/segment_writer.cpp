#include "segment/segment_writer.hpp"

#include <utility>

#include <algorithm>
#include <atomic>

namespace furlong {

SegmentWriter::SegmentWriter(std::span<std::byte> memory)
    : SegmentView(memory),
      // A checkpoint is never lapped: it trails the newest slot by less than this and a batch.
      checkpoint_interval_(std::min<std::uint64_t>(512, geometry_.ring_slots / 4)),
      table_lag_(std::min(kMaxTableLag, geometry_.ring_slots / 32)) {
  if (!resume_table()) {
    state_.flags = 0;
    discard_table();
  }
  write_checkpoint();
  std::atomic_ref(get_publisher_exit_word()).store(0, std::memory_order_relaxed);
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
    SharedStore{}(get_former_symbol(index), Checksummed<FormerSymbol>::make(symbols[index], index));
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
  ring_writer_.prepare_rewrite(update, state_.next_sequence, state_.origin_time_ns);
  append_record(update, state_.origin_time_ns);
  ring_writer_.commit();
  table_writer_.skip_records(ring_writer_.get_cursor());
}

void SegmentWriter::prepare_install(std::span<const InstrumentState> instruments, std::uint64_t first_id,
                                    const detail::UserValueTable& user_values) noexcept {
  if (first_id == 0) discard_table();
  // A new writer's count is 0, so it trusts nothing that its predecessor left in the table.
  const std::uint64_t previous_count = table_writer_.get_instrument_count();
  for (auto instrument_id = static_cast<std::uint32_t>(first_id);
       !has_install_changed_symbols_ && instrument_id < std::min<std::uint64_t>(previous_count, instruments.size());
       ++instrument_id)
    has_install_changed_symbols_ = peek_symbol(instrument_id) != instruments[instrument_id].symbol;
  table_writer_.store_entries(instruments, first_id, user_values);  // The generation guards it.
  directory_.assign_symbols(first_id, instruments.size(),
                            [&](std::uint32_t instrument_id) { return instruments[instrument_id].symbol; });
}

void SegmentWriter::install(const StreamPosition& position, std::span<const InstrumentState> entries,
                            const ClockBound& clock_bound, std::uint64_t flags, const EpochStart& epoch_start,
                            const detail::UserValueTable& user_values, std::uint64_t prepared_count) noexcept {
  const std::span instruments = entries.first(entries.size() - position.former_symbol_count);
  prepare_install(instruments, prepared_count, user_values);
  directory_.clear_former_symbols();
  for (const InstrumentState& entry : entries.last(position.former_symbol_count)) {
    directory_.append_former_symbol(FormerSymbol::from_entry(entry));
  }
  store_former_symbols(0);
  const std::uint64_t previous_count = table_writer_.get_instrument_count();
  const bool has_same_symbols = !std::exchange(has_install_changed_symbols_, false) && previous_count != 0 &&
                                previous_count <= instruments.size();
  table_writer_.finish_install(instruments.size(), position.feed_gap);
  const std::uint64_t cursor = ring_writer_.get_cursor();
  const bool is_same_session = state_.is_in_session(position.feed_session_id, position.feed_generation);
  const FeedMark feed_mark = is_same_session ? state_.feed_mark : FeedMark{};
  const StatedLoss stated_loss = is_same_session ? state_.coverage.stated_loss : StatedLoss{};
  state_ = {position, cursor, cursor, clock_bound, flags, epoch_start, cursor, 0, feed_mark};
  if (position.coverage.has_gap_after(stated_loss))
    state_.coverage.stated_loss = std::max(position.coverage.stated_loss, stated_loss);
  state_.install_partial_count = position.get_feed_position().partial_update_count;
  directory_.truncate(instruments.size());
  if (!has_same_symbols) mark_symbol_change();
  mark_rebinding();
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
  user_values.get_books().set_row(instrument_id, table_writer_.get_book(instrument_id));
  // Only plain updates, which have keys, can still be missing from the table.
  for (std::uint64_t position = table_writer_.get_position(); position < ring_writer_.get_cursor(); ++position) {
    if (ring_writer_.get_staged_key(position) != instrument_id + 1) continue;
    const Record& record = ring_writer_.get_staged_record(position);
    user_values.apply_update(instrument_id, entry, record.update, record.sequence, table_writer_.get_feed_gap());
  }
  return entry;
}

void SegmentWriter::append_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
  if (updates.size() == 1) return append_record(updates.front(), origin_time_ns);
  append_updates(updates.size(), [=](std::uint64_t index) { return TimedUpdateView{updates[index], origin_time_ns}; });
}

void SegmentWriter::append_heartbeat(std::int64_t origin_time_ns) noexcept {
  append_record(Update{.kind = kHeartbeatRecord}, origin_time_ns);
}

void SegmentWriter::continue_in_epoch(const Epoch& epoch, const EpochStart& epoch_start, const ClockBound& clock_bound,
                                      std::int64_t origin_time_ns) noexcept {
  commit();  // So that the cursor passes these records together.
  SharedStore{}(header_->epoch_description, Checksummed<EpochDescription>::make({epoch, epoch_start}));
  Update update{.kind = kEpochRecord, .source_time_ns = clock_bound.offset_ns};
  update.payload_words = {epoch.counter, epoch.incarnation, static_cast<std::uint64_t>(clock_bound.valid_until_ns)};
  append_record(update, origin_time_ns);
  append_epoch_description(epoch_start);
  next_checkpoint_position_ = 0;  // A reader that has passed the record refuses a checkpoint of the earlier epoch.
  set_clock_bound(clock_bound);
}

void SegmentWriter::append_epoch_description(const EpochStart& epoch_start) noexcept {
  append_control(kEpochTimesRecord,
                 {static_cast<std::uint64_t>(epoch_start.times.first_origin_time_ns),
                  static_cast<std::uint64_t>(epoch_start.times.clock_shift_ns), epoch_start.feed_generation});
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
  if (mark != state_.feed_mark) append_record(mark.make_record(), state_.origin_time_ns);
}

void SegmentWriter::append_control(UpdateKind kind, const std::array<std::uint64_t, 3>& payload_words) noexcept {
  Update update{.kind = kind};
  update.payload_words = payload_words;
  append_record(update, state_.origin_time_ns);
}

void SegmentWriter::append_unindexed_record(const Update& update, std::int64_t origin_time_ns) noexcept {
  const bool defines_other_symbol =
      update.kind == UpdateKind::kDefinition && directory_.find_id(update.symbol) != update.instrument_id;
  const auto get_flushed_entry = [&](std::uint32_t instrument_id) {
    if (instrument_id >= state_.instrument_count) return InstrumentState{};
    flush_table();
    return table_writer_.get_state(instrument_id);
  };
  const bool rebinds_id = defines_other_symbol && get_flushed_entry(update.instrument_id) != InstrumentState{};
  SymbolDirectory::Resolution resolution = directory_.resolve_update(update, state_.next_sequence, get_flushed_entry);
  if (get_former_symbols().size() != state_.former_symbol_count) store_former_symbols(state_.former_symbol_count);
  const std::uint64_t position = state_.ring_position;
  const bool is_known_id = update.instrument_id < state_.instrument_count;
  set_feed_step(resolution.update, get_feed_step(update));
  ring_writer_.append_record(resolution.update, state_.next_sequence, origin_time_ns, kBroadcastKey);
  state_.advance(ring_writer_.get_staged_record(position));
  // A reader cannot replay across a change of symbol, so its next snapshot must start after it.
  // get_entry relies on the same checkpoint after the other updates without a key.
  if (!is_control(update.kind) && !is_empty_message(update)) next_checkpoint_position_ = 0;
  if (moves_symbol(resolution.update)) table_writer_.set_ended_id(resolution.ended_id);
  if (defines_other_symbol && (is_known_id || moves_symbol(resolution.update))) mark_symbol_change();
  if (rebinds_id || (defines_other_symbol && moves_symbol(resolution.update))) mark_rebinding();
}

void SegmentWriter::commit() noexcept {
  const std::uint64_t cursor = ring_writer_.get_position();
  const std::uint64_t previous_cursor = ring_writer_.get_cursor();
  if (previous_cursor == cursor) return;
  ring_writer_.commit();
  if (update_signal_ != nullptr) update_signal_->report_position(state_.next_sequence);
  // After a flush, the table has passed the records with which it would have prefetched these.
  if (const std::uint64_t end = table_writer_.get_position() + kMaxTableLag; previous_cursor < end) [[unlikely]]
    prefetch_rows(previous_cursor, std::min(cursor, end));
  if (cursor >= next_checkpoint_position_) [[unlikely]] {
    advance_table(cursor);
    write_checkpoint();
  } else if (cursor > table_writer_.get_position() + table_lag_ + table_lag_ / 4) {
    // Small commits share one call.
    advance_table(cursor - table_lag_);
  }
}

[[gnu::noinline]] void SegmentWriter::prefetch_rows(std::uint64_t begin, std::uint64_t end) const noexcept {
  const TableWriter::Prefetcher table = table_writer_.get_prefetcher();
  for (std::uint64_t position = begin; position < end; ++position) {
    const Update& update = ring_writer_.get_staged_record(position).update;
    table.prefetch_row(update.instrument_id, update.kind);
  }
}

void SegmentWriter::advance_table(std::uint64_t end) noexcept {
  while (table_writer_.get_position() < end) {
    const std::uint64_t position = table_writer_.get_position();
    const auto later_records = ring_writer_.get_staged_records(position + kMaxTableLag, end + kMaxTableLag);
    const auto records = ring_writer_.get_staged_records(position, position + later_records.size());
    table_writer_.apply_records(records, later_records.first(records.size()));
  }
}

bool SegmentWriter::has_intact_former_symbols() const noexcept {
  return header_->former_symbol_count == state_.former_symbol_count &&
         visit_former_symbols(state_, [](const FormerSymbol&) {});
}

std::uint64_t SegmentWriter::repair_segment() noexcept {
  flush_table();
  const std::uint64_t cursor = ring_writer_.get_cursor();
  std::uint64_t part_count = store_geometry(*header_, geometry_) ? 1 : 0;
  if (has_table_) part_count += table_writer_.repair_entries();
  if (has_table_ && !has_intact_former_symbols()) {
    store_former_symbols(0);
    ++part_count;
  }
  if (has_table_ && (header_->symbol_generation != generation_ || !has_same_symbols_since(cursor))) {
    mark_symbol_change();  // The true position is lost, but any later one is safe.
    store_shared(header_->symbol_generation, generation_, std::memory_order_relaxed);
    ++part_count;
  }
  if (header_->cursor == cursor && header_->generation == generation_ &&
      header_->checkpoint_number == checkpoint_number_ && has_intact_header()) {
    return part_count;
  }
  ring_writer_.commit();
  write_checkpoint();  // No snapshot needs the records before it.
  end_write(header_->generation, generation_);
  return part_count + 1;
}

void SegmentWriter::write_checkpoint() noexcept {
  table_writer_.clear_log();
  const std::uint64_t number = ++checkpoint_number_;
  header_->checkpoints[number % 2].write(number, state_);
  // Pairs with the load in read_checkpoint. It also keeps the number from moving before its checkpoint, which a
  // successor of this writer could not read if the process died between the two.
  store_shared(header_->checkpoint_number, number, std::memory_order_release);
  next_checkpoint_position_ = ring_writer_.get_cursor() + checkpoint_interval_;
  if (overwrite_guard_) overwrite_guard_(next_checkpoint_position_ + ring_writer_.get_max_batch_size());
}

}  // namespace furlong
