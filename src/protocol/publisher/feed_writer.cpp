#include "protocol/publisher/feed_writer.hpp"

namespace furlong {
namespace {

// Source times do not count: two handlers may restate one value with different ones.
bool changes_table(SegmentWriter& writer, const Update& update) noexcept {
  const StreamState& state = writer.get_state();
  if (update.instrument_id >= state.instrument_count || update.kind == UpdateKind::kInvalidation) return true;
  writer.flush_table();
  InstrumentState before = writer.get_entry(update.instrument_id);
  before.valid_fields = detail::get_valid_fields(before, state.feed_gap);
  InstrumentState after = before;
  detail::apply_fields(after, update, before.valid_fields, state.feed_gap);
  after.quote_time_ns = before.quote_time_ns;
  after.trade_time_ns = before.trade_time_ns;
  return after != before || (is_user_kind(update.kind) &&
                             writer.load_user_value(update.instrument_id, get_user_kind_index(update.kind)).payload !=
                                 update.user_payload);
}

// The update's reserved field is its UpdateRun::Numbering.
void write_update(SegmentWriter& writer, Update update, std::uint64_t feed_sequence,
                  std::int64_t origin_time_ns) noexcept {
  if (update.reserved != kRestatementStep) {
    std::uint64_t skipped_count = feed_sequence - writer.get_state().get_feed_position().next_sequence;
    for (; skipped_count > kMaxSkippedMessageCount; skipped_count -= kMaxSkippedMessageCount + 1) {
      Update placeholder = make_invalidation(0, 0, 0);
      placeholder.reserved = make_feed_step(kMaxSkippedMessageCount, false);
      writer.append_update(placeholder, origin_time_ns);
    }
    update.reserved = make_feed_step(skipped_count, update.reserved != 0);
  } else if (!changes_table(writer, update)) {
    return;
  }
  writer.append_update(update, origin_time_ns);
}

}  // namespace

void write_run(SegmentWriter& writer, const UpdateRun& run, std::int64_t origin_time_ns) noexcept {
  std::span<const Update> updates = run.updates;
  if (run.numbering != UpdateRun::Numbering::kOneEach) [[unlikely]] {
    for (Update update : updates) {
      update.reserved = static_cast<std::uint16_t>(run.numbering);
      write_update(writer, update, run.first_sequence, origin_time_ns);
    }
    return;
  }
  if (run.first_sequence != writer.get_state().get_feed_position().next_sequence) {
    write_update(writer, updates.front(), run.first_sequence, origin_time_ns);
    updates = updates.subspan(1);
  }
  writer.append_updates(updates, origin_time_ns);
}

void write_retained(SegmentWriter& writer, const RetainedFeed& feed, std::uint64_t first_index) noexcept {
  const auto get_update = [&](std::uint64_t index) {
    const RetainedFeed::Entry& entry = feed.get_entry(index);
    return TimedUpdateView{entry.update, entry.origin_time_ns};
  };
  constexpr std::uint64_t kMaxRunSize = 128;  // The entries stay in the cache between the two passes.
  for (std::uint64_t index = first_index, end = feed.get_indexes().end; index != end;) {
    const std::uint64_t sequence = writer.get_state().get_feed_position().next_sequence;
    std::uint64_t count = 0;
    while (count != std::min(end - index, kMaxRunSize) && feed.get_entry(index + count).update.reserved == 0 &&
           feed.get_entry(index + count).feed_sequence == sequence + count) {
      ++count;
    }
    writer.append_updates(count, [&](std::uint64_t offset) { return get_update(index + offset); });
    if (count == 0) {
      write_update(writer, get_update(index).update, feed.get_entry(index).feed_sequence,
                   get_update(index).origin_time_ns);
    }
    index += std::max<std::uint64_t>(count, 1);
  }
}

}  // namespace furlong
