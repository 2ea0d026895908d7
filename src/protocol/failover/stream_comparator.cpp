#include "protocol/failover/stream_comparator.hpp"

#include <bitset>
#include <utility>

namespace furlong {
namespace {

constexpr std::uint64_t kMaxLookbackCount = 1024;
constexpr std::uint64_t kMinMatchingMessageCount = 1024;
constexpr std::uint64_t kNoIndex = UINT64_MAX;

// The epoch of `start` has the updates of `ancestor` below this sequence. 0 if it does not continue that.
std::uint64_t find_common_end(const EpochStart& start, const Epoch& ancestor) noexcept {
  std::uint64_t end = UINT64_MAX;
  for (const auto& [previous_epoch, first_sequence] : start.continuations) {
    end = std::min(end, first_sequence);
    if (previous_epoch == ancestor) return end;
  }
  return 0;
}

// Which ids the updates of `feed` define, from first_index on. It reads them once for each block of ids, without an
// allocation, so query the ids in ascending order.
class DefinitionIndex {
 public:
  DefinitionIndex(const RetainedFeed& feed, std::uint64_t first_index) noexcept
      : feed_(feed), first_index_(first_index) {}

  [[nodiscard]] bool has_any(std::uint32_t instrument_id) noexcept {
    load_block(instrument_id / kBlockSize);
    return defined_ids_[instrument_id % kBlockSize];
  }
  [[nodiscard]] bool has_non_refresh(std::uint32_t instrument_id) noexcept {
    load_block(instrument_id / kBlockSize);
    return non_refresh_ids_[instrument_id % kBlockSize];
  }

 private:
  static constexpr std::uint32_t kBlockSize = 1U << 17U;

  void load_block(std::uint32_t block_index) noexcept {
    if (std::exchange(block_index_, block_index) == block_index) return;
    defined_ids_.reset();
    non_refresh_ids_.reset();
    for (std::uint64_t index = first_index_; index < feed_.get_indexes().end; ++index) {
      const Update& update = feed_.get_entry(index).update;
      if (update.kind != UpdateKind::kDefinition || update.instrument_id / kBlockSize != block_index) continue;
      defined_ids_[update.instrument_id % kBlockSize] = true;
      if ((update.flags & kRefreshFlag) == 0) non_refresh_ids_[update.instrument_id % kBlockSize] = true;
    }
  }

  const RetainedFeed& feed_;
  std::uint64_t first_index_;
  std::uint32_t block_index_ = UINT32_MAX;
  std::bitset<kBlockSize> defined_ids_;
  std::bitset<kBlockSize> non_refresh_ids_;
};

}  // namespace

void StreamComparator::skip_records(const StreamState& segment) noexcept {
  ring_position_ = segment.ring_position;
  position_ = segment.get_feed_position();
  awaited_record_.reset();
}

void StreamComparator::skip_uncompared_records(const SegmentWriter& writer) noexcept {
  const StreamState& segment = writer.get_state();
  const bool has_checked_symbols = !needs_symbol_check_ && ring_position_ >= segment.install_ring_position &&
                                   segment.instrument_count == checked_instrument_count_ &&
                                   writer.has_same_symbols_since(ring_position_);
  needs_symbol_check_ = segment.instrument_count != 0 && !has_checked_symbols;
  has_skipped_updates_ = true;
  skip_records(segment);
}

void StreamComparator::resume_comparison(const StreamState& segment) noexcept {
  if (!std::exchange(is_diverged_, false)) return;
  skip_records(segment);
  difference_end_ = position_.next_sequence + kMinMatchingMessageCount;
}

void StreamComparator::confirm_moved_symbol(const StateTable& table) noexcept {
  if (!moved_symbol_) return;
  const auto [symbol, instrument_id] = *moved_symbol_;
  if (instrument_id >= table.get_entries().size()) return;
  const InstrumentState& own = table.get_entries()[instrument_id];
  if (own.symbol != symbol || !has_valid_symbol(own, table.get_position())) return;
  moved_symbol_.reset();
  is_diverged_ = false;
  needs_symbol_check_ = true;
}

void StreamComparator::compare_updates(const RetainedFeed& feed, const SegmentWriter& writer, std::uint64_t min_count,
                                       std::uint64_t max_count) noexcept {
  const StreamState& segment = writer.get_state();
  const bool is_new_table = ring_position_ < segment.install_ring_position;
  // The table of another epoch may have another handler's ids.
  if (const Epoch epoch = std::exchange(epoch_, segment.epoch); epoch != segment.epoch && is_new_table) {
    if (is_diverged_ || find_common_end(segment.epoch_start, epoch) <= match_sequence_) match_sequence_ = kNoMatch;
    is_diverged_ = has_other_details_ = false;
    difference_end_ = matched_end_ = 0;
    moved_symbol_.reset();
  }
  if (is_new_table ||
      (!awaited_record_ && segment.ring_position - ring_position_ >= writer.get_geometry().ring_slots)) {
    skip_uncompared_records(writer);
    // In a quiet market, the few updates since the install may be the only ones that both feeds have.
    const bool is_recent = is_new_table && ring_position_ - segment.install_ring_position <= kMaxLookbackCount;
    if (const auto start = is_recent ? writer.find_feed_position(segment.install_ring_position) : std::nullopt) {
      std::tie(ring_position_, position_) = std::pair(segment.install_ring_position, *start);
    }
  }
  if (segment.instrument_count == 0 && ring_position_ == segment.ring_position) matched_end_ = segment.next_sequence;
  if (segment.ring_position - ring_position_ < min_count) return;
  const Range sequences = feed.get_sequences();
  // A restarted standby repairs many records that precede its feed.
  if (!is_diverged_ && segment.get_feed_position().next_sequence < sequences.begin) return skip_records(segment);
  const std::uint64_t end_index = feed.get_indexes().end;
  const std::uint64_t end_position = ring_position_ + std::min(segment.ring_position - ring_position_, max_count);
  std::uint64_t index = kNoIndex;
  for (Record record = awaited_record_.value_or(Record{}); ring_position_ != end_position && !is_diverged_;
       ++ring_position_, awaited_record_.reset()) {
    if (!awaited_record_ && !writer.read_record(ring_position_, record))
        [[unlikely]] {  // It is overwritten or damaged.
      return skip_uncompared_records(writer);
    }
    const Update& update = record.update;
    if (is_control(update.kind)) continue;
    if (update.kind == UpdateKind::kFeedGap) [[unlikely]] {
      position_ = {position_.session_id, update.feed_gap.next_sequence};
      index = kNoIndex;
      continue;
    }
    const std::uint64_t sequence = position_.next_sequence;
    if (sequence >= sequences.end) {
      awaited_record_ = record;
      return;
    }
    const bool is_partial = continues_message(update);
    const std::uint64_t earlier_count = position_.partial_update_count;
    if (index == kNoIndex && sequence >= sequences.begin) [[unlikely]] {
      index = feed.find_index({0, sequence, earlier_count}).value_or(kNoIndex);
      is_diverged_ = index == kNoIndex;
    }
    position_ = {position_.session_id, is_partial ? sequence : sequence + 1, is_partial ? earlier_count + 1 : 0};
    if (index == kNoIndex) continue;
    if (index != end_index && feed.get_entry(index).feed_sequence == sequence) [[likely]] {
      const Update& own = feed.get_entry(index++).update;
      const bool is_same = has_same_content(update, own);
      is_diverged_ = !is_same || is_partial != continues_message(own);
      ++matched_end_;
      if (own.kind == UpdateKind::kInvalidation) continue;
      if (is_same) match_sequence_ = std::min(match_sequence_, record.sequence);
      has_other_details_ = has_other_details_ || update.source_time_ns != own.source_time_ns ||
                           ((update.flags ^ own.flags) & (kEndOfEventFlag | kRefreshFlag)) != 0;
      // It is usually followed by a run of identical messages of one update each.
      const auto matches = [&feed, index, sequence](std::uint64_t offset, const Update& next) {
        const RetainedFeed::Entry& entry = feed.get_entry(index + offset);
        __builtin_prefetch(&entry + RetainedFeed::kPrefetchDistance);
        return entry.feed_sequence == sequence + 1 + offset && !continues_message(next) &&
               is_identical(entry.update, next);
      };
      const std::uint64_t max_run_size = std::min(end_index - index, end_position - ring_position_ - 1);
      const auto count = is_partial ? 0 : writer.count_matching_records(ring_position_ + 1, max_run_size, matches);
      index += count;
      matched_end_ += count;
      ring_position_ += count;
      position_.next_sequence += count;
    } else {
      is_diverged_ = true;
    }
  }
}

bool StreamComparator::compare_symbols(const StateTable& table, const RetainedFeed& feed, SegmentWriter& writer,
                                       bool is_feed_shared) noexcept {
  // The one that is ahead may have changed a symbol since the position that both have reached.
  if (!can_compare_symbols(feed, writer)) return false;
  const std::uint64_t first_index = find_feed_index(feed).value_or(0);
  const bool has_skipped_symbols = std::exchange(needs_symbol_check_, false) && !is_feed_shared;
  checked_instrument_count_ = writer.get_state().instrument_count;
  DefinitionIndex later_definitions(feed, first_index);
  writer.flush_table();
  const auto get_published_entry = [&](std::uint32_t instrument_id) {
    return instrument_id < writer.get_state().instrument_count ? writer.get_entry(instrument_id) : InstrumentState{};
  };
  const std::uint64_t count = table.get_entries().size();
  std::uint64_t old_match_sequence = kNoMatch;  // Of its symbols from before its own feed gap.
  for (std::uint32_t instrument_id = 0; instrument_id < count && !is_diverged_; ++instrument_id) {
    const InstrumentState& own = table.get_entries()[instrument_id];
    const bool is_own_valid = has_valid_symbol(own, table.get_position());
    // A symbol from before its own feed gap may have been renamed since, but has rarely moved to another id.
    if (!is_own_valid && (!has_skipped_symbols || own.is_defined == 0)) continue;
    const InstrumentState published = get_published_entry(instrument_id);
    if (!is_own_valid || !has_valid_symbol(published, writer.get_state())) {
      const std::uint32_t published_id = writer.find_symbol_id(own.symbol);
      is_diverged_ = published_id != instrument_id &&
                     has_valid_symbol(get_published_entry(published_id), writer.get_state()) &&
                     !later_definitions.has_any(instrument_id);
      if (is_diverged_ && !is_own_valid) moved_symbol_.emplace(own.symbol, published_id);
      if (old_match_sequence == kNoMatch && published_id == instrument_id &&
          has_valid_symbol(published, writer.get_state()) && !later_definitions.has_non_refresh(instrument_id))
        old_match_sequence = published.sequence;
      continue;
    }
    if (!has_match() && own.symbol == published.symbol && !later_definitions.has_non_refresh(instrument_id))
      match_sequence_ = published.sequence;
    is_diverged_ = own.symbol != published.symbol && !later_definitions.has_any(instrument_id);
  }
  if (!has_match() && !is_diverged_) match_sequence_ = old_match_sequence;
  if (has_match() || is_diverged_ || is_feed_shared) return true;
  // A stream without any valid symbol still has those from before its feed gap. They match only if none differs.
  std::uint64_t match_sequence = kNoMatch;
  for (std::uint32_t instrument_id = 0; instrument_id < writer.get_state().instrument_count; ++instrument_id) {
    const InstrumentState published = writer.get_entry(instrument_id);
    if (has_valid_symbol(published, writer.get_state())) return true;
    if (instrument_id >= count || !has_valid_symbol(table.get_entries()[instrument_id], table.get_position())) continue;
    if (published.symbol != table.get_entries()[instrument_id].symbol) return true;
    if (!later_definitions.has_non_refresh(instrument_id))
      match_sequence = std::min(match_sequence, published.sequence);
  }
  match_sequence_ = match_sequence;
  return true;
}

}  // namespace furlong
