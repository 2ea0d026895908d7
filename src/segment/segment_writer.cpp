#include "segment/segment_writer.hpp"

#include <algorithm>

namespace furlong {

SegmentWriter::SegmentWriter(std::span<std::byte> memory)
    : SegmentView(memory),
      cursor_(load_cursor()),
      // A checkpoint is never lapped: it trails the newest slot by less than these two together.
      max_batch_size_(std::min<std::uint64_t>(128, geometry_.ring_slots / 4)),
      checkpoint_interval_(std::min<std::uint64_t>(512, geometry_.ring_slots / 4)) {
  state_ = read_checkpoint().value_or(StreamState{});
  // A failed replay means foreign damage. The checkpoint is then the best available fence.
  static_cast<void>(replay_to_cursor(state_, [](const Record&) { return true; }));
  // Positions from the cursor on may hold the dead writer's uncommitted records, which no reader has looked at.
  state_.ring_position = cursor_;
  state_.flags = 0;
  interrupt_readers();
  write_checkpoint();
}

void SegmentWriter::interrupt_readers() noexcept {
  commit();
  has_table_ = false;
  begin_write(header_->generation, header_->generation | 1U);
  append_control(kInterruptRecord, {});
  commit();
}

void SegmentWriter::install(const StreamPosition& position, std::span<const InstrumentState> entries,
                            const ClockBound& clock_bound, std::uint64_t flags) noexcept {
  interrupt_readers();
  for (std::uint32_t instrument_id = 0; instrument_id < entries.size(); ++instrument_id) {
    SharedStore{}(table_[instrument_id].state, entries[instrument_id]);  // The generation guards these stores.
  }
  state_ = {position, cursor_, cursor_, clock_bound, flags};
  table_feed_gap_ = position.feed_gap;
  table_instrument_count_ = position.instrument_count;
  write_checkpoint();
  end_write(header_->generation, header_->generation + 1);
  has_table_ = true;
}

void SegmentWriter::append_heartbeat(std::int64_t origin_time_ns) noexcept {
  append_record({Update{.kind = kHeartbeatRecord}, state_.next_sequence, origin_time_ns});
}

void SegmentWriter::set_clock_bound(const ClockBound& clock_bound) noexcept {
  append_control(kClockBoundRecord, std::bit_cast<std::array<std::uint64_t, 3>>(clock_bound));
}

void SegmentWriter::set_flags(std::uint64_t flags) noexcept {
  if (flags != state_.flags) append_control(kFlagsRecord, {flags, 0, 0});
}

void SegmentWriter::append_control(UpdateKind kind, const std::array<std::uint64_t, 3>& payload_words) noexcept {
  Update update{.kind = kind};
  update.payload_words = payload_words;
  append_record({update, state_.next_sequence, state_.origin_time_ns});
}

void SegmentWriter::commit() noexcept {
  const std::uint64_t begin = cursor_;
  const std::uint64_t end = state_.ring_position;
  if (begin == end) return;
  cursor_ = end;
  store_shared(header_->cursor, end, std::memory_order_release);  // Pairs with the load in load_cursor.
  for (std::uint64_t position = begin; position != end; ++position) apply_to_table(slots_[get_offset(position)].value);
  if (end >= next_checkpoint_position_) write_checkpoint();
}

void SegmentWriter::apply_to_table(const Record& record) noexcept {
  const Update& update = record.update;
  if (!is_plain(update.kind)) [[unlikely]] {
    if (update.kind == UpdateKind::kFeedGap) table_feed_gap_ = {record.sequence, 1};
    if (update.kind != UpdateKind::kDefinition) return;
    // Entries past the count hold leftovers of earlier installs. Readers ignore them until a checkpoint covers them.
    while (table_instrument_count_ <= update.instrument_id) {
      SharedStore{}(table_[table_instrument_count_++].state, InstrumentState{});
    }
    // A reader cannot replay across a change of symbol, so its next snapshot must start after it.
    next_checkpoint_position_ = 0;
  }
  if (update.instrument_id >= table_instrument_count_) [[unlikely]]
    return;
  InstrumentState& entry = table_[update.instrument_id].state;
  const std::uint8_t valid_fields = detail::get_valid_fields(entry, table_feed_gap_);
  begin_write(entry.sequence);
  detail::apply_fields(entry, update, valid_fields, table_feed_gap_, SharedStore{});
  end_write(entry.sequence, record.sequence);
}

void SegmentWriter::write_checkpoint() noexcept {
  const std::uint64_t number = header_->checkpoint_number + 1;
  header_->checkpoints[number % 2].write(number, state_);
  // Pairs with the load in read_checkpoint. It also keeps the number from moving before its checkpoint, which a
  // successor of this writer could not read if the process died between the two.
  store_shared(header_->checkpoint_number, number, std::memory_order_release);
  next_checkpoint_position_ = cursor_ + checkpoint_interval_;
}

}  // namespace furlong
