#include "protocol/publisher/stream_comparator.hpp"

#include "protocol/publisher/feed_history.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kPrefetchDistance = 32;
constexpr std::uint64_t kMaxTableComparisonCount = 1024;
constexpr std::uint64_t kTableSampleInterval = 64;
// Feed and stream are further apart than this while the standby catches up, for which it needs the time.
constexpr std::uint64_t kMaxUnsampledDistance = 8192;
constexpr std::uint64_t kSampleSize = 256;

// Source times and flags may differ, as for the digest, which is only needed where a writer changes the update.
bool has_same_content(const Update& left, const Update& right) noexcept {
  const bool is_same = left.instrument_id == right.instrument_id && left.kind == right.kind &&
                       std::bit_cast<Symbol>(left.payload_words) == std::bit_cast<Symbol>(right.payload_words);
  return is_same || get_update_digest(left) == get_update_digest(right);
}

// Whether `entry` can have had `update` as its last one.
bool is_result_of(const InstrumentState& entry, const Update& update) noexcept {
  if (update.kind == UpdateKind::kDefinition) return entry.symbol == update.symbol;
  if (entry.is_defined == 0) return true;
  if (update.kind == UpdateKind::kQuote) return entry.quote == update.quote;
  if (update.kind == UpdateKind::kStatus) return entry.status == update.status;
  return entry.last_trade == (update.kind == UpdateKind::kTrade ? update.trade : update.trade_summary.last_trade);
}

}  // namespace

void StreamComparator::compare_with_table(const RetainedFeed& feed, const SegmentWriter& writer,
                                          const Range& range) noexcept {
  const StreamState& state = writer.get_state();
  // An entry costs more than a standby has for an update, so one that is a ring behind would never catch up.
  const bool is_repeated = next_sequence_ == range.begin && has_compared_table_;
  const std::uint64_t count = is_repeated ? range.get_size() / kTableSampleInterval + 1 : range.get_size();
  has_compared_table_ = true;
  for (std::uint64_t age = 1; age <= std::min(count, kMaxTableComparisonCount); ++age) {
    const Update& update = feed.get_update(range.end - age).update;
    if (update.kind > UpdateKind::kTradeSummary) continue;
    const bool is_known_id = update.instrument_id < state.instrument_count;
    const InstrumentState entry = is_known_id ? writer.get_entry(update.instrument_id) : InstrumentState{};
    const std::uint64_t sequence = range.end - age - state.feed_sequence_offset;
    const bool is_comparable = entry.sequence == sequence;
    is_diverged_ = is_diverged_ || entry.sequence < sequence || (is_comparable && !is_result_of(entry, update));
    match_count_ += is_comparable ? 1 : 0;
  }
  next_sequence_ = range.end;
  ring_position_ = 0;
}

void StreamComparator::compare_updates(const RetainedFeed& feed, const SegmentWriter& writer,
                                       std::uint64_t min_count) noexcept {
  const StreamState& state = writer.get_state();
  Range range = feed.get_range().intersect(
      {std::max(next_sequence_, state.get_complete_from()), state.get_feed_position().next_sequence});
  if (is_diverged_ || range.is_empty() || range.get_size() < min_count) return;
  const std::uint64_t distance = std::max(feed.get_range().end, state.get_feed_position().next_sequence) - range.end;
  if (distance > kMaxUnsampledDistance) {
    if (min_count > 1) return;
    range.begin = range.end - std::min(range.get_size(), kSampleSize);
  }

  Record record;
  const std::uint64_t oldest_position =
      std::max(state.install_ring_position,
               state.ring_position - std::min(state.ring_position, writer.get_geometry().ring_slots));
  if (range.begin != next_sequence_ || ring_position_ < oldest_position) {
    const bool has_records = oldest_position != state.ring_position && writer.read_record(oldest_position, record);
    const std::uint64_t first_sequence = std::max(range.begin - state.feed_sequence_offset, record.sequence);
    const bool is_in_ring = has_records && first_sequence + state.feed_sequence_offset < range.end;
    const auto position = is_in_ring ? writer.find_ring_position(state, first_sequence) : std::nullopt;
    if (!position) {
      compare_with_table(feed, writer, range);
      return;
    }
    next_sequence_ = first_sequence + state.feed_sequence_offset;
    ring_position_ = *position;
  }
  for (; next_sequence_ != range.end && writer.read_record(ring_position_, record); ++ring_position_) {
    writer.prefetch_record(std::min(ring_position_ + kPrefetchDistance, state.ring_position - 1));
    if (is_control(record.update.kind)) continue;
    if (!has_same_content(record.update, feed.get_update(next_sequence_++).update)) [[unlikely]] {
      is_diverged_ = true;
      return;
    }
    ++match_count_;
  }
}

}  // namespace furlong
