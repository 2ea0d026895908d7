#include "protocol/publisher/feed_writer.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kMaxLookbackCount = 32;  // More than the restatement of one instrument.

// get_user_value(kind_index) is the entry's value of a user-defined kind.
template <typename GetUserValue>
bool changes_entry(InstrumentState before, const detail::FeedGapMark& feed_gap, const Update& update,
                   GetUserValue get_user_value) noexcept {
  if (detail::is_placeholder(update)) return !is_empty_message(update);
  before.valid_fields = detail::get_valid_fields(before, feed_gap);
  InstrumentState after = before;
  detail::apply_fields(after, update, before.valid_fields, feed_gap);
  after.quote_time_ns = before.quote_time_ns;
  after.trade_time_ns = before.trade_time_ns;
  return after != before ||
         (is_user_kind(update.kind) && get_user_value(get_user_kind_index(update.kind)).payload != update.user_payload);
}

// True if the stream ends with a restated definition or status of the instrument, and no update of this kind follows
// it. Readers could not use the value while that field was invalid.
bool follows_restated_field(const SegmentWriter& writer, const Update& update) noexcept {
  const auto is_required = [](UpdateKind kind) {
    return kind == UpdateKind::kDefinition || kind == UpdateKind::kStatus;
  };
  const StreamState& state = writer.get_state();
  if (is_required(update.kind) || update.kind == UpdateKind::kInvalidation ||
      writer.get_entry(update.instrument_id).sequence + 1 != state.next_sequence)
    return false;
  Record record;
  for (std::uint64_t age = 1; age <= std::min(kMaxLookbackCount, state.ring_position - state.install_ring_position);
       ++age) {
    if (!writer.read_record(state.ring_position - age, record)) return false;
    const Update& earlier = record.update;
    if (is_control(earlier.kind)) continue;
    if (earlier.reserved != kRestatementStep || earlier.instrument_id != update.instrument_id ||
        earlier.kind == update.kind)
      return false;
    if (is_required(earlier.kind)) return true;
  }
  return false;
}

// The update's reserved field is its UpdateRun::Numbering.
void write_update(SegmentWriter& writer, const Update& update, std::int64_t origin_time_ns) noexcept {
  if (update.reserved != kRestatementStep || changes_table(writer, update) || follows_restated_field(writer, update))
    writer.append_update(update, origin_time_ns);
}

}  // namespace

bool changes_table(SegmentWriter& writer, const Update& update) noexcept {
  const std::uint32_t instrument_id = update.instrument_id;
  if (instrument_id >= writer.get_state().instrument_count) return true;
  writer.flush_table();
  return changes_entry(writer.get_entry(instrument_id), writer.get_state().feed_gap, update,
                       [&](std::uint32_t kind_index) { return writer.load_user_value(instrument_id, kind_index); });
}

bool changes_table(const StateTable& table, const Update& update) noexcept {
  const std::uint32_t instrument_id = update.instrument_id;
  if (instrument_id >= table.get_entries().size()) return true;
  return changes_entry(
      table.get_entries()[instrument_id], table.get_position().feed_gap, update,
      [&](std::uint32_t kind_index) { return table.get_user_values().get_value(instrument_id, kind_index); });
}

void write_run(SegmentWriter& writer, const UpdateRun& run, std::int64_t origin_time_ns) noexcept {
  const std::span<const Update> updates = run.updates;
  if (run.numbering != UpdateRun::Numbering::kOneEach) [[unlikely]] {
    for (Update update : updates) {
      update.reserved = static_cast<std::uint16_t>(run.numbering);
      write_update(writer, update, origin_time_ns);
    }
    return;
  }
  writer.append_updates(updates, origin_time_ns);
}

void write_retained(SegmentWriter& writer, const RetainedFeed& feed, const Range& indexes) noexcept {
  const auto get_update = [&](std::uint64_t index) {
    const RetainedFeed::Entry& entry = feed.get_entry(index);
    return TimedUpdateView{entry.update, entry.origin_time_ns};
  };
  constexpr std::uint64_t kMaxRunSize = 128;  // The entries stay in the cache between the two passes.
  for (std::uint64_t index = indexes.begin, end = indexes.end; index != end;) {
    std::uint64_t count = 0;
    while (count != std::min(end - index, kMaxRunSize) && !feed.get_entry(index + count).is_restated()) {
      ++count;
    }
    writer.append_updates(count, [&](std::uint64_t offset) { return get_update(index + offset); });
    if (count == 0) {
      write_update(writer, get_update(index).update, get_update(index).origin_time_ns);
    }
    index += std::max<std::uint64_t>(count, 1);
  }
}

}  // namespace furlong
