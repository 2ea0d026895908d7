#include "protocol/publisher/standby_state.hpp"

#include <exception>
#include <utility>

#include "protocol/publisher/feed_writer.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kMinCatchUpDistance = 2048;

}  // namespace

StandbyState::StandbyState(const ClusterConfig& config, SegmentWriter& writer, std::uint64_t first_sequence,
                           bool is_feed_shared)
    : writer_(writer),
      table_(config.max_instruments, config.user_kind_count),
      retained_(config.retained_feed_updates, config.count_publishers() > 1),
      unpublished_(config.max_instruments),
      first_sequence_(first_sequence),
      max_write_count_(std::min(config.retained_feed_updates, writer.get_geometry().ring_slots / 4 * 3)),
      is_feed_shared_(is_feed_shared) {}

bool StandbyState::is_catching_up() const noexcept {
  const std::uint64_t own = retained_.get_sequences().end;
  const std::uint64_t stream = writer_.get_state().get_feed_position().next_sequence;
  return std::max(own, stream) - std::min(own, stream) > kMinCatchUpDistance && is_segment_usable();
}

void StandbyState::replay_updates(std::uint64_t max_count) noexcept {
  for (std::uint64_t count = std::min(max_count, get_pending_count()); count != 0;) {
    const auto batch = std::span(batch_).first(std::min<std::uint64_t>(batch_.size(), count));
    for (Update& update : batch) update = retained_.get_entry(table_index_++).update;
    table_.apply(batch);
    count -= batch.size();
  }
}

void StandbyState::skip_by_copying() noexcept {
  const std::uint64_t copy_cost = kMinCatchUpDistance + 2 * writer_.get_state().instrument_count;  // In updates.
  if (get_pending_count() <= copy_cost || unpublished_.has_marks() ||
      table_.get_position().complete_from < writer_.get_state().complete_from)
    return;
  if (const auto index = find_extension(); index && *index > table_index_ + copy_cost) copy_table(*index);
}

StateTable& StandbyState::apply_pending_updates() noexcept {
  skip_by_copying();
  replay_updates(kMaxSequence);
  return table_;
}

bool StandbyState::has_unknown_symbol(const Update& restated) noexcept {
  if (restated.kind != UpdateKind::kDefinition) return false;
  if (!is_segment_usable()) return true;
  const std::uint32_t instrument_id = restated.instrument_id;
  const Symbol published =
      instrument_id < writer_.get_state().instrument_count ? writer_.peek_symbol(instrument_id) : Symbol{};
  if (published == restated.symbol) return false;
  if (published != Symbol{} || !is_segment_verified()) return true;
  // A symbol that only its own table has is compared with the message that defined it, or was checked when restated.
  const std::span<const InstrumentState> entries = apply_pending_updates().get_entries();
  return instrument_id >= entries.size() || entries[instrument_id].symbol != restated.symbol;
}

void StandbyState::apply_special_run(UpdateRun run, std::int64_t origin_time_ns) noexcept {
  if (run.numbering == UpdateRun::Numbering::kRestated && run.first_sequence == 1) may_have_opening_ = true;
  if (run.numbering == UpdateRun::Numbering::kRestated &&
      std::ranges::any_of(run.updates, [&](const Update& update) { return has_unknown_symbol(update); })) {
    has_unchecked_symbols_ = true;
  }
  if (run.numbering == UpdateRun::Numbering::kRestated && is_segment_verified() && !is_catching_up())
    return retain_changes(run, origin_time_ns);
  skip_by_copying();
  if (run.numbering == UpdateRun::Numbering::kRestated) {
    for (const Update& update : run.updates) mark_restatement(update);
  }
  for (std::span<const Update> rest = run.updates; !rest.empty(); rest = rest.subspan(run.updates.size())) {
    run.updates = rest.first(std::min<std::uint64_t>(rest.size(), retained_.get_capacity()));
    replay_updates(kTableBatchSize + run.updates.size());
    retained_.append(run, origin_time_ns);
    if (run.numbering == UpdateRun::Numbering::kOneEach) run.first_sequence += run.updates.size();
  }
}

void StandbyState::retain_changes(const UpdateRun& restatement, std::int64_t origin_time_ns) noexcept {
  has_restatements_ = true;
  std::optional<std::uint32_t> changed_id;
  for (const Update& update : restatement.updates) {
    if (!changes_table(apply_pending_updates(), update) && !changes_table(writer_, update) &&
        update.instrument_id != changed_id)
      continue;
    changed_id = update.instrument_id;
    mark_restatement(update);
    retained_.append({restatement.first_sequence, restatement.numbering, {&update, 1}}, origin_time_ns);
  }
}

void StandbyState::mark_restatement(const Update& update) noexcept {
  if (!is_feed_shared_ && !is_private_session(get_feed_position().session_id))
    unpublished_.mark_restatement(update, writer_, is_covered_by_segment());
}

void StandbyState::start_session(const StateVersion& version) noexcept {
  times_ = version.times;
  table_.reset(version.position.session_id, first_sequence_, times_);
  retained_.restart(1);
  lacks_definitions_ = false;
  has_restatements_ = may_have_opening_ = false;
  refusal_sequence_ = 0;
  loss_ = checked_loss_ = {};
  unpublished_.clear();
  table_index_ = retained_.get_indexes().end;
  comparator_ = {};
  own_install_position_.reset();
  has_copied_stream_ = has_unchecked_symbols_ = false;
  if (!is_empty(version.position)) apply_gap(version.position.next_sequence);
}

void StandbyState::apply_gap(std::uint64_t next_sequence) noexcept {
  if (next_sequence == retained_.get_sequences().end) refusal_sequence_ = next_sequence;
  restart_after_gap(next_sequence);
}

void StandbyState::restart_after_gap(std::uint64_t next_sequence) noexcept {
  compare_with_stream(1);
  apply_pending_updates().apply(std::array{make_gap_update(next_sequence, next_sequence)});
  // If no sequence is missing, the lost updates may be the only difference.
  if (next_sequence == retained_.get_sequences().end && comparator_.is_diverged()) {
    comparator_ = {};
    own_install_position_.reset();
  }
  retained_.restart(next_sequence);
  checked_loss_ = loss_;
  lacks_definitions_ = is_private_session(get_feed_position().session_id);
  has_restatements_ = false;
  unpublished_.clear();
}

void StandbyState::invalidate_table() noexcept {
  apply_pending_updates();
  table_.apply(std::array{make_gap_update(retained_.get_sequences().end, retained_.get_sequences().end)});
}

// At one feed sequence, only the time at which it learns of a loss orders that loss and its own restatement.
void StandbyState::cancel_restatements_before_loss() noexcept {
  if (std::exchange(checked_loss_, loss_) == loss_) return;
  // A table whose feed gap is at that sequence may also have restatements that the retained feed lacks.
  const bool has_gap_at_loss = loss_.count != 0 && table_.get_position().complete_from == loss_.sequence;
  if (!retained_.cancel_restatements(loss_.sequence) && !has_gap_at_loss) return;
  invalidate_table();
  unpublished_.clear();
}

void StandbyState::enforce_stated_loss() noexcept {
  const bool is_private = is_private_session(get_feed_position().session_id);
  if (loss_.sequence != 0 && !is_private) cancel_restatements_before_loss();
  const std::uint64_t next_sequence = retained_.get_sequences().end;
  if (table_.get_position().complete_from >= loss_.sequence || next_sequence < loss_.sequence) return;
  // In a sequenced session, a restatement can precede a loss at sequence 1.
  if (loss_.sequence != 1 || (!is_private && may_have_opening_)) return invalidate_table();
  apply_pending_updates().invalidate_derived_fields(next_sequence);  // The loss precedes every update of the session.
}

void StandbyState::restart_from_segment() noexcept {
  // Any publisher may continue an empty table, with its own ids.
  const StreamState& segment = writer_.get_state();
  own_install_position_ = segment.instrument_count != 0 ? std::optional(segment.install_ring_position) : std::nullopt;
  retained_.restart(segment.get_feed_position().next_sequence);
  copy_table(retained_.get_indexes().end);
  comparator_ = {};
  comparator_.skip_records(segment);
  own_epoch_ = segment.epoch;
  checked_loss_ = segment.covers_loss(loss_) ? loss_ : StatedLoss{};
  unpublished_.clear();
  if (!is_feed_shared_ && !is_private_session(segment.feed_session_id) && segment.complete_from != 0)
    unpublished_.mark_instruments(segment.instrument_count);
  has_copied_stream_ = has_unchecked_symbols_ = false;
}

void StandbyState::compare_with_stream(std::uint64_t min_count) noexcept {
  if (!is_segment_in_session()) return;
  check_skipped_symbols();  // A feed that trails by a whole ring is at the compared position only now.
  comparator_.compare_updates(retained_, writer_, min_count, table_.get_entries());
  check_skipped_symbols();
  if (comparator_.is_diverged()) on_divergence();
  // The updates that the active publisher's handler has lost may be the only difference.
  if (!is_feed_shared_ && comparator_.has_omission_before(writer_.get_state().loss_sequence)) {
    comparator_ = {};
    comparator_.skip_records(writer_.get_state());
    has_unchecked_symbols_ = true;
    own_install_position_.reset();
  }
}

void StandbyState::check_skipped_symbols() noexcept {
  if (has_skipped_symbols() && comparator_.can_compare_symbols(retained_, writer_))
    static_cast<void>(comparator_.compare_symbols(apply_pending_updates(), retained_, writer_));
}

// With the ids of another handler, only what its own feed has stated since counts. A shared feed that differs is wrong.
void StandbyState::on_divergence() noexcept {
  if (is_feed_shared_) {
    comparator_.resume_comparison(writer_.get_state());
    return invalidate_table();
  }
  if (!std::exchange(has_copied_stream_, false)) return;
  const Range sequences = retained_.get_sequences();
  table_.reset(get_feed_position().session_id, table_.get_position().next_sequence, times_);
  table_.apply(std::array{make_gap_update(sequences.begin, sequences.begin)});
  table_index_ = retained_.find_index({0, sequences.begin}).value_or(retained_.get_indexes().end);
}

bool StandbyState::reconcile_tables() noexcept {
  if (lacks_definitions_) {
    lacks_definitions_ = std::ranges::none_of(apply_pending_updates().get_entries(), [&](const InstrumentState& entry) {
      return has_valid_symbol(entry, table_.get_position());
    });
    return true;
  }
  if (comparator_.has_moved_symbol()) comparator_.confirm_moved_symbol(apply_pending_updates());
  if (!is_segment_usable()) return compare_fields();
  bool is_compared = !is_segment_verified() && retained_.get_indexes().get_size() != 0;
  if (is_compared) {
    compare_with_stream(1);
    is_compared = comparator_.compare_symbols(apply_pending_updates(), retained_, writer_, is_feed_shared_);
    if (is_compared) has_unchecked_symbols_ = false;
    if (comparator_.is_diverged()) on_divergence();
  }
  if (compare_fields()) {
    is_compared = true;
    if (unpublished_.get_comparison(table_, writer_).own_count != 0) return true;
  }
  const std::optional<std::uint64_t> index = find_segment_end();
  if (!index) return is_compared;
  if (const std::uint64_t complete_from = table_.get_position().complete_from;
      complete_from == writer_.get_state().complete_from) {
    // What could not be compared is taken from the stream: a shared feed may differ, and a handler may have restated.
    if (!comparator_.has_skipped_updates() || (!is_feed_shared_ && complete_from == 0)) return is_compared;
    if (is_feed_shared_ || !has_more_valid_fields()) copy_table(*index);
    return true;
  }
  // Once refreshes have repaired a gap that only the stream had, its own table is not worth a gap for every reader.
  // Without further refreshes it is, because an instrument that is new after a gap needs one too.
  if (find_extension() || (!has_more_valid_fields() && (has_restatements_ || retained_.has_refresh())))
    copy_table(*index);
  return true;
}

bool StandbyState::compare_fields() noexcept {
  const StreamState& segment = writer_.get_state();
  const std::uint64_t complete_from = table_.get_position().complete_from;
  if (is_feed_shared_ || !is_segment_in_session() || is_private_session(segment.feed_session_id) ||
      (!unpublished_.has_marks() && (complete_from == 0 || complete_from >= segment.complete_from)))
    return false;
  // After a step-down, the segment has its own table until the host enters the other epoch.
  const bool is_covered = is_covered_by_segment() && segment.epoch != own_epoch_;
  unpublished_.find_pending_fields(retained_, find_segment_end().value_or(retained_.get_indexes().end));
  unpublished_.compare_tables(apply_pending_updates(), writer_, is_covered, comparator_.get_restatement_count());
  return true;
}

bool StandbyState::has_more_complete_segment() const noexcept {
  const UnpublishedFields::Comparison fields = unpublished_.get_comparison(table_, writer_);
  // Tables that may have other ids cannot be merged, so the one with more valid definitions counts.
  return fields.own_complete_from != 0 && fields.own_complete_from < fields.segment_complete_from &&
         is_segment_in_session() && (is_segment_verified() ? fields.segment_count != 0 : fields.definition_lead > 0);
}

bool StandbyState::has_unpublished_fields() const noexcept {
  const UnpublishedFields::Comparison fields = unpublished_.get_comparison(table_, writer_);
  if (!fields.is_lasting || !is_segment_usable()) return false;
  if (!is_segment_verified())
    return fields.segment_count == 0 && fields.own_complete_from == fields.segment_complete_from;
  return find_continuation() || is_earlier(get_feed_position(), writer_.get_state().get_feed_position());
}

void StandbyState::write_unpublished_fields(std::int64_t origin_time_ns) noexcept {
  if (!unpublished_.has_marks() && table_.get_position().complete_from >= writer_.get_state().complete_from) return;
  replay_updates(kMaxSequence);
  origin_time_ns = std::max(origin_time_ns, writer_.get_state().origin_time_ns);
  unpublished_.restate_fields(table_, writer_, [this, origin_time_ns](const Update& update) {
    write_run(writer_, {0, UpdateRun::Numbering::kRestated, {&update, 1}}, origin_time_ns);
  });
}

void StandbyState::merge_segment_table() noexcept {
  const std::optional<std::uint64_t> index = find_extension();
  if (!index || unpublished_.get_comparison(table_, writer_).own_count == 0) return;
  replay_updates(kMaxSequence);
  std::vector<Update> restatement;
  unpublished_.restate_fields(table_, writer_, [&](const Update& update) { restatement.push_back(update); });
  copy_table(*index);
  replay_updates(kMaxSequence);
  table_.apply(restatement);
}

bool StandbyState::has_more_valid_fields() noexcept {
  const StateTable& table = apply_pending_updates();
  unpublished_.find_pending_fields(retained_, find_segment_end().value_or(retained_.get_indexes().end));
  return unpublished_.has_more_valid_fields(table, writer_);
}

bool StandbyState::is_segment_in_session() const noexcept {
  const StreamState& segment = writer_.get_state();
  return writer_.has_table() && segment.is_in_session(get_feed_position().session_id, times_);
}

bool StandbyState::is_voided_by(const StateTimes& other) const noexcept {
  return table_.get_position().times.is_voided_by(other) ||
         (is_segment_in_session() && writer_.get_state().times.is_voided_by(other));
}

bool StandbyState::is_segment_verified() const noexcept {
  const StreamState& segment = writer_.get_state();
  const Range own = retained_.get_sequences();
  if (!is_segment_usable() || has_unchecked_symbols_ || has_skipped_symbols()) return false;
  if (segment.install_ring_position == own_install_position_) return true;
  const bool has_same_ids = comparator_.has_match() || segment.instrument_count == 0;
  if (segment.is_mark_comparable(own.begin, !own.is_empty())) return is_feed_shared_ || has_same_ids;
  // Another run has the same symbols too, so equal ids count only with a message in common.
  return has_same_ids && (own.begin == 1 || own.begin < segment.get_feed_position().next_sequence);
}

std::uint64_t StandbyState::get_complete_from() const noexcept {
  if (is_private_session(get_feed_position().session_id) && !is_segment_in_session()) return lacks_definitions_ ? 1 : 0;
  const StreamState& segment = writer_.get_state();
  const std::uint64_t own = table_.get_position().complete_from;
  if (has_more_complete_segment()) return std::max(loss_.sequence, segment.complete_from);
  return std::max(loss_.sequence, is_covered_by_segment() ? std::min(own, segment.complete_from) : own);
}

bool StandbyState::is_covered_by_segment() const noexcept {
  const StreamState& segment = writer_.get_state();
  return is_segment_verified() && segment.covers_loss(loss_) &&
         segment.get_feed_position().next_sequence >= std::max(retained_.get_sequences().begin, refusal_sequence_ + 1);
}

std::optional<std::uint64_t> StandbyState::find_segment_end() const noexcept {
  const StreamState& segment = writer_.get_state();
  if (!is_segment_verified() || segment.get_feed_position().next_sequence <= refusal_sequence_) return std::nullopt;
  if (!segment.covers_loss(loss_) && loss_.sequence <= retained_.get_sequences().end) return std::nullopt;
  if (segment.lacks_feed_mark() && comparator_.get_matched_end() != segment.next_sequence) return std::nullopt;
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
  has_copied_stream_ = may_have_opening_ = true;
}

void StandbyState::install_table(const Epoch& epoch, std::uint64_t flags) noexcept {
  enforce_stated_loss();
  merge_segment_table();
  StreamPosition position = apply_pending_updates().get_position();
  position.set_feed_position({position.feed_session_id, retained_.get_sequences().end});
  position.epoch = epoch;
  position.set_loss(loss_);
  // A reset by any publisher that has heard of this epoch voids the table, whatever the wall clocks showed.
  position.times = {times_.reset_ms, std::max(times_.reset_ms, std::min(position.times.start_ms, epoch.counter))};
  position.origin_time_ns = kNoTimeNs;  // The content has no known age until the next feed message.
  writer_.install(position, table_.make_snapshot_entries(), kOwnClockBound, flags, {}, table_.get_user_values());
}

}  // namespace furlong
