#include "segment/segment_view.hpp"

namespace furlong {

std::optional<StreamState> SegmentView::read_checkpoint() const noexcept {
  std::optional<StreamState> state;
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    // Pairs with the store in SegmentWriter::write_checkpoint.
    const std::uint64_t number = load_shared(header_->checkpoint_number, std::memory_order_acquire);
    if (header_->checkpoints[number % 2].read(number, state)) return state;
  }
  return std::nullopt;
}

bool SegmentView::has_same_symbols_since(std::uint64_t position) const noexcept {
  const bool is_maintained = load_shared(header_->symbol_generation, std::memory_order_relaxed) ==
                             load_shared(header_->generation, std::memory_order_relaxed);
  const std::uint64_t change_position = load_shared(header_->symbol_change_position, std::memory_order_relaxed);
  return is_maintained && change_position <= position &&
         is_checksum_equal(load_shared(header_->symbol_change_checksum, std::memory_order_relaxed),
                           compute_part_checksum(change_position, 0));
}

bool SegmentView::has_same_bindings_since(std::uint64_t position) const noexcept {
  const Checksummed<std::uint64_t> rebinding = peek_payload(header_->rebinding_position);
  return rebinding.is_intact() ? rebinding.value <= position : has_same_symbols_since(position);
}

std::optional<StreamState> SegmentView::read_head() const noexcept {
  const std::uint64_t generation = begin_read(header_->generation);
  if (generation % 2 != 0) return std::nullopt;
  std::optional<StreamState> state = read_checkpoint();
  const auto is_continuous = [](const Record& record) { return record.update.kind != kInterruptRecord; };
  if (!state || !replay_to_cursor(*state, is_continuous) || !validate_read(header_->generation, generation)) {
    return std::nullopt;
  }
  return state;
}

StreamState SegmentView::read_last_state() const noexcept {
  StreamState state = read_checkpoint().value_or(StreamState{});
  const std::uint64_t cursor = load_cursor();
  // A failed replay means foreign damage. The checkpoint is then the best available state.
  if (!replay_to_cursor(state, [](const Record&) { return true; }) || state.ring_position > load_cursor()) {
    state.ring_position = cursor;
  }
  // Readers can have delivered the complete slots of a commit that the writer did not finish.
  // A running writer's next commit includes them all. Following it further could take a whole lap.
  Record record;
  std::uint64_t max_count = geometry_.ring_slots;
  while (state.ring_position - cursor < max_count && poll_record(state.ring_position, record) == SlotStatus::kValid) {
    state.advance(record);
    if (max_count == geometry_.ring_slots && load_cursor() > cursor) {
      max_count = std::min(max_count, load_cursor() - cursor);
    }
  }
  return state;
}

bool SegmentView::has_intact_header() const noexcept {
  std::optional<StreamState> state = read_checkpoint();
  return state && state->ring_position <= load_cursor() && replay_to_cursor(*state, [](const Record&) { return true; });
}

bool SegmentView::has_intact_table(std::uint64_t first_id, std::uint64_t end_id) const noexcept {
  const std::uint64_t generation = begin_read(header_->generation);
  const std::optional<StreamState> checkpoint = read_checkpoint();
  if (generation % 2 != 0 || !checkpoint || checkpoint->instrument_count > geometry_.max_instruments ||
      !visit_former_symbols(*checkpoint, [](const FormerSymbol&) {})) {
    return false;
  }
  return !find_unreadable_entry(first_id, std::min(end_id, checkpoint->instrument_count)) &&
         validate_read(header_->generation, generation);
}

// Subtracts the steps up to the next known position, which is a feed gap or the end of the ring.
std::optional<FeedPosition> SegmentView::find_feed_position(std::uint64_t ring_position) const noexcept {
  std::optional<StreamState> state = read_checkpoint();
  if (!state || !replay_to_cursor(*state, [](const Record&) { return true; })) return std::nullopt;
  StreamState& last = *state;
  Record record;
  // A reader can be ahead of the cursor.
  for (; last.ring_position < ring_position; last.advance(record)) {
    if (poll_record(last.ring_position, record) != SlotStatus::kValid) return std::nullopt;
  }
  if (ring_position < last.install_ring_position) return std::nullopt;
  FeedPosition result = last.get_feed_position();
  if (ring_position == last.ring_position) return result;
  std::uint64_t advance = 0;
  for (std::uint64_t position = ring_position; position != last.ring_position; ++position) {
    if (!read_record(position, record)) return std::nullopt;
    if (record.update.kind == UpdateKind::kFeedGap) {
      result.next_sequence = record.update.feed_gap.first_missing_sequence;
      break;
    }
    if (!is_control(record.update.kind) && !continues_message(record.update)) ++advance;
  }
  result = {result.session_id, result.next_sequence - advance};
  for (; ring_position != last.install_ring_position; --ring_position) {
    if (!read_record(ring_position - 1, record)) return result;
    if (is_control(record.update.kind)) continue;
    if (!continues_message(record.update)) return result;
    ++result.partial_update_count;
  }
  result.partial_update_count += last.install_partial_count;
  return result;
}

// A control record has the sequence of the update after it, so the update is the last record with its sequence.
std::optional<std::uint64_t> SegmentView::find_ring_position(const StreamState& head,
                                                             std::uint64_t sequence) const noexcept {
  const std::uint64_t ring_slots = geometry_.ring_slots;
  std::uint64_t high = head.ring_position;
  const std::uint64_t oldest = std::max(head.install_ring_position, high - std::min(high, ring_slots));
  std::uint64_t low = oldest;
  Record record;
  // Most requests are for recent updates, and each step is a cache miss, so the steps grow from the head.
  for (std::uint64_t max_step = 64; low < high; max_step = std::min(4 * max_step, ring_slots)) {
    const std::uint64_t middle = high - std::min((high - low + 1) / 2, max_step);
    if (read_record(middle, record) && record.sequence > sequence) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  const bool is_found =
      low > oldest && read_record(low - 1, record) && record.sequence == sequence && !is_control(record.update.kind);
  return is_found ? std::optional(low - 1) : std::nullopt;
}

}  // namespace furlong
