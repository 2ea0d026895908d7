#include "protocol/failover/standby_state.hpp"

#include <exception>
#include <utility>

#include "protocol/sequencer/update_check.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kMinCatchUpDistance = 2048;
constexpr std::uint64_t kComparisonSliceSize = 2048;
constexpr std::uint64_t kWriteSliceSize = 4096;  // Nearly one full send call.

}  // namespace

StandbyState::StandbyState(const ClusterConfig& config, SegmentWriter& writer, std::uint64_t first_sequence,
                           bool is_feed_shared)
    : config_(config),
      writer_(writer),
      table_(config.max_instruments, config.user_kind_count, config.book_depth),
      retained_(config.retained_feed_updates, config.count_publishers() > 1),
      first_sequence_(first_sequence),
      max_write_count_(std::min(config.retained_feed_updates, writer.get_geometry().ring_slots / 4 * 3)),
      is_feed_shared_(is_feed_shared) {}

void StandbyState::replay_updates(std::uint64_t max_count) noexcept {
  for (std::uint64_t count = std::min(max_count, get_pending_count()); count != 0;) {
    const auto batch = std::span(batch_).first(std::min<std::uint64_t>(batch_.size(), count));
    for (Update& update : batch) {
      update = retained_.get_entry(table_index_++).update;
      has_trade_summaries_ |= update.kind == UpdateKind::kTradeSummary;
    }
    table_.apply(batch);
    count -= batch.size();
  }
}

void StandbyState::skip_by_copying() noexcept {
  const std::uint64_t copy_cost = kMinCatchUpDistance + 2 * writer_.get_state().instrument_count;  // In updates.
  if (get_pending_count() <= copy_cost) return;
  if (const auto index = find_extension(); index && *index > table_index_ + copy_cost) copy_table(*index);
}

StateTable& StandbyState::apply_pending_updates() noexcept {
  skip_by_copying();
  replay_updates(kMaxSequence);
  return table_;
}

void StandbyState::apply_overflowing_run(UpdateRun run, std::int64_t origin_time_ns) noexcept {
  skip_by_copying();
  for (std::span<const Update> rest = run.updates; !rest.empty(); rest = rest.subspan(run.updates.size())) {
    run.updates = rest.first(std::min<std::uint64_t>(rest.size(), retained_.get_capacity()));
    replay_updates(kTableBatchSize + run.updates.size());
    retained_.append(run, origin_time_ns);
    if (run.numbering == UpdateRun::Numbering::kOneEach) run.first_sequence += run.updates.size();
  }
}

void StandbyState::start_session(const StateVersion& version) noexcept {
  const FeedPosition& position = version.position;
  generation_ = version.generation;
  table_.reset(position.session_id, first_sequence_);
  retained_.restart(position.next_sequence);
  table_index_ = retained_.get_indexes().end;
  refusal_sequence_ = 0;
  comparator_ = {};
  own_install_position_.reset();
  has_copied_stream_ = has_trade_summaries_ = false;
  // Nothing shows that an unsequenced session starts with the trading day.
  if (!is_empty(position) || is_unsequenced_session(position.session_id) || version.stated_loss != StatedLoss{})
    clear_table(position.next_sequence, version.stated_loss);
}

void StandbyState::clear_table(std::uint64_t next_sequence, const StatedLoss& stated_loss) noexcept {
  table_.reset(get_feed_position().session_id, table_.get_position().next_sequence);
  table_.apply(std::array{make_gap_update(next_sequence, next_sequence, stated_loss)});
  has_copied_stream_ = false;
}

void StandbyState::apply_gap(std::uint64_t next_sequence, const StatedLoss& stated_loss) noexcept {
  compare_with_stream(1);
  if (next_sequence == retained_.get_sequences().end && stated_loss <= get_table_coverage().stated_loss)
    refusal_sequence_ = next_sequence;
  apply_pending_updates().apply(std::array{make_gap_update(next_sequence, next_sequence, stated_loss)});
  retained_.restart(next_sequence);
}

bool StandbyState::try_include_loss(const StatedLoss& stated_loss) noexcept {
  if (!get_table_coverage().has_gap_after(stated_loss)) return false;
  table_.include_stated_loss(stated_loss);
  return true;
}

void StandbyState::load_snapshot(std::uint64_t next_sequence, const StatedLoss& stated_loss,
                                 std::span<const Update> updates) noexcept {
  clear_table(next_sequence, stated_loss);
  for (std::size_t index = 0; index < updates.size(); index += batch_.size()) {
    const auto part = updates.subspan(index, std::min(batch_.size(), updates.size() - index));
    std::ranges::transform(part, batch_.begin(), [&](const Update& update) {
      Update restated = make_publishable(update, config_);
      restated.flags |= kRefreshFlag;
      return restated;
    });
    table_.apply(std::span(batch_).first(part.size()));
  }
  table_.mark_handler_snapshot();
  // A standby that has passed the feed gap keeps its retained feed, with which it can still copy the stream's table.
  if (next_sequence != retained_.get_sequences().end) retained_.restart(next_sequence);
  table_index_ = retained_.get_indexes().end;
  comparator_.require_symbol_check();
}

void StandbyState::restart_from_segment() noexcept {
  // Any publisher may continue an empty table, with its own ids.
  const StreamState& segment = writer_.get_state();
  own_install_position_ = segment.instrument_count != 0 ? std::optional(segment.install_ring_position) : std::nullopt;
  retained_.restart(segment.get_feed_position().next_sequence);
  copy_table(retained_.get_indexes().end);
  comparator_ = {};
  comparator_.skip_records(segment);
  has_copied_stream_ = false;
}

void StandbyState::compare_with_stream(std::uint64_t min_count, std::uint64_t max_count) noexcept {
  if (!is_segment_in_session()) return;
  check_skipped_symbols();  // A feed that trails by a whole ring is at the compared position only now.
  comparator_.compare_updates(retained_, writer_, min_count, max_count);
  check_skipped_symbols();
  if (comparator_.is_diverged()) on_divergence();
}

void StandbyState::advance_comparison(std::uint64_t min_count, bool has_stream_backlog) noexcept {
  if (!is_segment_verified()) return compare_with_stream(min_count);
  // The rest of each buffer is for what arrives until the next call.
  const std::uint64_t max_lag = std::min(retained_.get_capacity(), writer_.get_geometry().ring_slots) / 4 * 3;
  const std::uint64_t excess = std::max(comparator_.measure_lag(retained_, writer_), max_lag) - max_lag;
  compare_with_stream(min_count, std::max(excess, has_stream_backlog ? 0 : kComparisonSliceSize));
}

void StandbyState::check_skipped_symbols() noexcept {
  if (!has_skipped_symbols() || !comparator_.can_compare_symbols(retained_, writer_)) return;
  // After a restart the feed is far ahead of the segment, which would wait for the replay of that lead.
  replay_updates(std::max(comparator_.find_feed_index(retained_).value_or(0), table_index_) - table_index_);
  static_cast<void>(comparator_.compare_symbols(table_, retained_, writer_));
}

// With the ids of another handler, only what its own feed has stated since counts. A shared feed that differs is wrong.
void StandbyState::on_divergence() noexcept {
  const Range sequences = retained_.get_sequences();
  if (is_feed_shared_) {
    comparator_.resume_comparison(writer_.get_state());
    apply_pending_updates().apply(std::array{make_gap_update(sequences.end, sequences.end)});
  } else if (has_copied_stream_) {
    const StatedLoss stated_loss = get_table_coverage().stated_loss;
    clear_table(sequences.begin, stated_loss.sequence <= sequences.begin ? stated_loss : StatedLoss{});
    table_index_ = retained_.find_index({0, sequences.begin}).value_or(retained_.get_indexes().end);
  }
}

bool StandbyState::reconcile_tables() noexcept {
  if (comparator_.has_moved_symbol()) comparator_.confirm_moved_symbol(apply_pending_updates());
  if (!is_segment_usable()) return false;
  bool is_compared = !is_segment_verified() &&
                     (retained_.get_indexes().get_size() != 0 || table_.get_position().instrument_count != 0);
  if (is_compared) {
    compare_with_stream(1);
    is_compared = comparator_.can_compare_symbols(retained_, writer_) &&
                  comparator_.compare_symbols(apply_pending_updates(), retained_, writer_, is_feed_shared_);
    if (comparator_.is_diverged()) on_divergence();
  }
  // A shared feed may differ where it could not be compared, so that part is taken from the stream too.
  const bool needs_copy =
      writer_.get_state().coverage < get_table_coverage() || (is_feed_shared_ && comparator_.has_skipped_updates());
  // A table with an earlier feed gap or none is not worth a gap for every reader if the stream has each of its fields
  // again. Without a gap it would still give a later listing a volume, so the feed must be one that states volumes.
  const FeedCoverage own = get_table_coverage();
  const FeedCoverage& stream = writer_.get_state().coverage;
  const bool is_gapless = own == FeedCoverage{};
  const bool may_be_equal =
      own < stream && own.stated_loss == stream.stated_loss && (is_gapless || own.lacks_snapshot != 0);
  const auto index = may_be_equal ? find_retained_index() : needs_copy ? find_extension() : std::nullopt;
  if (index && (!may_be_equal || (has_segment_every_field(*index) && (!is_gapless || has_trade_summaries_))))
    copy_table(*index);
  return is_compared || index;
}

bool StandbyState::has_segment_every_field(std::uint64_t next_index) noexcept {
  const std::span<const InstrumentState> entries = apply_pending_updates().get_entries();
  const StreamState& segment = writer_.get_state();
  writer_.flush_table();
  return std::ranges::all_of(
      std::views::iota(0U, static_cast<std::uint32_t>(entries.size())), [&](std::uint32_t instrument_id) {
        const InstrumentState& own = entries[instrument_id];
        InstrumentState entry =
            instrument_id < segment.instrument_count ? writer_.get_entry(instrument_id) : InstrumentState{};
        const unsigned own_fields = detail::get_valid_fields(own, table_.get_position().feed_gap);
        const auto has_own_fields = [&] {
          return (own_fields & ~detail::get_valid_fields(entry, segment.feed_gap)) == 0 &&
                 ((own_fields & kUserValuesValid) == 0 || (own.user_kinds & ~entry.user_kinds) == 0);
        };
        for (std::uint64_t index = next_index; index != retained_.get_indexes().end && !has_own_fields(); ++index) {
          const Update& update = retained_.get_entry(index).update;
          if (update.instrument_id == instrument_id)
            detail::apply_update(entry, update, segment.next_sequence, segment.feed_gap);
        }
        return has_own_fields();
      });
}

bool StandbyState::is_segment_in_session() const noexcept {
  return writer_.has_table() && writer_.get_state().is_in_session(get_feed_position().session_id, generation_);
}

bool StandbyState::is_segment_verified() const noexcept {
  const StreamState& segment = writer_.get_state();
  const Range own = retained_.get_sequences();
  if (!is_segment_usable() || has_skipped_symbols()) return false;
  if (segment.install_ring_position == own_install_position_) return true;
  const bool has_same_ids = comparator_.has_match() || segment.instrument_count == 0;
  if (segment.is_mark_comparable(own.begin, !own.is_empty())) return is_feed_shared_ || has_same_ids;
  // Another run has the same symbols too, so equal ids count only with a message in common.
  return has_same_ids && (own.begin == 1 || own.begin < segment.get_feed_position().next_sequence);
}

FeedCoverage StandbyState::get_coverage() const noexcept {
  const StreamState& segment = writer_.get_state();
  const std::uint64_t min_sequence = std::max(retained_.get_sequences().begin, refusal_sequence_ + 1);
  const bool can_be_copied = is_segment_verified() && segment.get_feed_position().next_sequence >= min_sequence;
  return can_be_copied ? std::min(get_table_coverage(), segment.coverage) : get_table_coverage();
}

std::optional<std::uint64_t> StandbyState::find_extension() const noexcept {
  return get_table_coverage() < writer_.get_state().coverage ? std::nullopt : find_retained_index();
}

std::optional<std::uint64_t> StandbyState::find_retained_index() const noexcept {
  const StreamState& segment = writer_.get_state();
  if (!is_segment_verified() || segment.get_feed_position().next_sequence <= refusal_sequence_ ||
      (segment.lacks_feed_mark() && comparator_.get_matched_end() != segment.next_sequence)) {
    return std::nullopt;
  }
  return retained_.find_index(segment.get_feed_position());
}

std::optional<std::uint64_t> StandbyState::find_continuation() const noexcept {
  const std::optional<std::uint64_t> index = find_extension();
  return index && retained_.get_indexes().end - *index <= max_write_count_ ? index : std::nullopt;
}

void StandbyState::copy_table(std::uint64_t next_index) noexcept {
  // The copy cannot race with the writer, which is this thread, so it fails only if the segment is damaged.
  writer_.commit();
  if (!table_.copy_from(writer_)) {
    writer_.repair_segment();
    if (!table_.copy_from(writer_)) std::terminate();
  }
  table_index_ = next_index;
  comparator_.clear_skipped_updates();
  has_copied_stream_ = true;
}

void StandbyState::write_retained(const Range& indexes) noexcept {
  for (std::uint64_t begin = indexes.begin; begin < indexes.end; begin += kWriteSliceSize) {
    writer_.append_updates(std::min(indexes.end - begin, kWriteSliceSize), [&](std::uint64_t offset) {
      const RetainedFeed::Entry& entry = retained_.get_entry(begin + offset);
      return TimedUpdateView{entry.update, entry.origin_time_ns};
    });
    if (write_observer_ == nullptr || indexes.end - begin <= kWriteSliceSize) continue;
    writer_.commit();
    (*write_observer_)();
  }
}

void StandbyState::install_table(const Epoch& epoch, std::uint64_t flags) noexcept {
  StreamPosition position = apply_pending_updates().get_position();
  position.set_feed_position(get_feed_position());
  position.epoch = epoch;
  position.feed_generation = generation_;
  position.origin_time_ns = kNoTimeNs;  // The content has no known age until the next feed message.
  writer_.install(position, table_.make_snapshot_entries(), kOwnClockBound, flags, {.feed_generation = generation_},
                  table_.get_user_values());
}

}  // namespace furlong
