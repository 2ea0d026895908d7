#include "client/snapshot_recovery.hpp"

#include <algorithm>
#include <utility>

#include "segment/stream_diagnosis.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kLowerEpochDelayNs = 500 * kMillisecondNs;
constexpr std::int64_t kEntryAdditionNs = 250;
constexpr std::int64_t kEntryScanNs = 40;

bool is_segment_fresh(const SegmentView& view, std::int64_t max_age_ns, std::int64_t now_ns) noexcept {
  const std::optional<StreamState> head = view.read_head();
  return head && head->clock_bound.is_known() && get_age_ns(*head, now_ns) <= max_age_ns;
}

}  // namespace

bool SnapshotRecovery::can_accept_lower_epoch(const SegmentView& view, std::int64_t stale_duration_ns,
                                              std::int64_t now_ns) const noexcept {
  // A wiped host can come back on a lower epoch whose publisher is the only one left. Its prices are true as well.
  // A backtest has the recorded epochs, in the order of their recordings.
  return !segment_.is_real_time() ||
         (stale_duration_ns >= kLowerEpochDelayNs && is_segment_fresh(view, batch_.max_age_ns, now_ns));
}

std::optional<StreamState> SnapshotRecovery::take_snapshot(const SegmentView& view, bool accepts_lower_epoch) noexcept {
  // A wiped host has forgotten its feed position, so it can follow a publisher whose feed is late.
  if (!has_new_segment_) segment_.prepare_snapshot(reader_.get_state());
  const bool is_behind = (has_new_segment_ || segment_.can_reset_repeat()) && segment_.is_behind_earlier_segments();
  if (subscription_.has_additions()) {
    const bool is_added_partition = batch_.sharing_count > 1 && batch_.epoch == Epoch{} && segment_.is_real_time();
    const std::vector patterns =
        is_added_partition ? subscription_.get_first_additions() : std::vector<SymbolPattern>();
    const std::uint64_t max_entry_count = 1 + batch_.max_age_ns / 8 / kEntryScanNs / batch_.sharing_count;
    if (!patterns.empty() && !scan_.advance_scan(view, table_.get_fingerprints(), max_entry_count)) return std::nullopt;
    subscription_.follow_all_additions();
    has_added_instruments_ = true;
    snapshot_.reserve(view.get_geometry().max_instruments);
    if (!patterns.empty()) snapshot_.set_candidates(scan_.find_candidates(table_.get_fingerprints(), patterns));
  }
  const std::optional<StreamState> state =
      is_behind ? std::nullopt : snapshot_.take(view, reader_.get_state(), accepts_lower_epoch);
  batch_.user_values = state && !table_.get_user_values().has_shape(0, 0) ? &table_.get_user_values() : nullptr;
  segment_.get_counters()[state ? Counter::kLocalSnapshots : Counter::kLocalSnapshotRetries].add();
  return state;
}

void SnapshotRecovery::resume_reading(const SegmentView& view, const StreamState& state, GapCause cause) noexcept {
  const StreamState& previous = reader_.get_state();
  // Without an install between them, each later epoch has continued the numbering, and did not cause this gap.
  const bool is_continued = !has_new_segment_ && state.install_ring_position == previous.install_ring_position &&
                            cause != GapCause::kHostRecovery && state.next_sequence > previous.next_sequence;
  batch_.gap = state.epoch == previous.epoch || is_continued
                   ? Gap{cause, previous.epoch, previous.next_sequence, state.next_sequence - 1}
                   : Gap{GapCause::kEpochChange, previous.epoch, previous.next_sequence, kUnknownSequence};
  may_have_unreported_loss_ = has_added_instruments_ || has_new_segment_ || state.epoch != previous.epoch ||
                              state.feed_gap.sequence != previous.feed_gap.sequence ||
                              state.install_ring_position != previous.install_ring_position ||
                              state.invalidation_ring_position > previous.ring_position || snapshot_.has_lost_volume();
  has_new_segment_ = false;
  reader_.start(view, state, batch_.max_age_ns);
  exact_state_ = state;
  is_known_incomplete_ = false;
  describe_snapshot(snapshot_.get_changed_instruments());
  batch_.is_all_valid = snapshot_.is_all_valid() && state.feed_gap.sequence == 0;
  table_.set_all_handles_invalid(false);
  if (batch_.is_all_valid || batch_.is_conflating) return;
  for (std::uint32_t handle = 0; handle < table_.get_instrument_count(); ++handle) update_validity(handle);
}

bool SnapshotRecovery::add_instruments(const SegmentView& view) noexcept {
  // One step of every partition takes about an eighth of max_age, and all steps half of the time. In a backtest they
  // take no time.
  const std::size_t max_entry_count = segment_.is_real_time()
                                          ? 1 + batch_.max_age_ns / 8 / kEntryAdditionNs / batch_.sharing_count
                                          : view.get_geometry().max_instruments + 1;
  const std::int64_t start_ns = batch_.clock();
  const Subscription::Progress progress =
      subscription_.advance_additions(view, reader_.get_state().ring_position, max_entry_count);
  const std::int64_t end_ns = batch_.clock();
  step_duration_ns_ += end_ns - start_ns;
  // The delay follows a whole step. Copies that await the reader are installed in the poll that reaches them.
  if (subscription_.has_pending_copies()) return false;
  const std::int64_t delay_ns =
      std::min(std::exchange(step_duration_ns_, 0) * (2 * batch_.sharing_count - 1), batch_.max_age_ns);
  if (subscription_.has_additions()) next_addition_ns_ = end_ns + delay_ns;
  if (progress == Subscription::Progress::kFailed)
    next_addition_ns_ = std::max(next_addition_ns_, end_ns + kAdditionRetryNs);
  if (progress != Subscription::Progress::kAdded) return false;
  describe_partial_snapshot(subscription_.get_added_instruments(),
                            subscription_.get_addition_position().get_feed_position());
  if (batch_.feed_gap.sequence != 0 && subscription_.may_addition_lack_symbols()) may_have_unreported_loss_ = true;
  return true;
}

// A definition with another symbol starts a new instrument, so its state needs nothing of the segment's table.
bool SnapshotRecovery::change_symbol(const SegmentView& view) noexcept {
  Record record;
  if (!view.read_record(reader_.get_state().ring_position, record) || record.update.kind != UpdateKind::kDefinition ||
      record.update.instrument_id >= table_.get_id_count() || !advance_exact_state(view)) {
    return false;
  }
  const Update& definition = record.update;
  const std::uint32_t old_handle = table_.get_handle(definition.instrument_id);
  const std::uint32_t new_handle = table_.resolve_symbol(definition.symbol, definition.instrument_id);
  if (table_.is_filtered()) table_.get_fingerprints().record_symbol(definition.instrument_id, definition.symbol);
  std::size_t changed_count = 0;
  for (const std::uint32_t handle : {std::min(old_handle, new_handle), std::max(old_handle, new_handle)}) {
    if (handle == InstrumentTable::kNone) continue;
    table_.clear_instrument(handle);
    renamed_instruments_[changed_count++] = {handle};
  }
  if (new_handle != InstrumentTable::kNone) {
    table_.bind(new_handle, definition.instrument_id);
    detail::apply_update(table_.get_instruments()[new_handle].state, definition, record.sequence, batch_.feed_gap);
  }
  reader_.skip_record(record, batch_);
  exact_state_.advance(record);
  batch_.gap = {GapCause::kSymbolChange, batch_.epoch, record.sequence, record.sequence};
  describe_partial_snapshot(std::span(renamed_instruments_).first(changed_count), exact_state_.get_feed_position());
  return true;
}

// The reader skips feed steps. This reads them from the nearer of exact_state_ and the writer's cursor, so that a
// backlog with many changes of symbol takes linear time.
bool SnapshotRecovery::advance_exact_state(const SegmentView& view) noexcept {
  constexpr std::uint64_t kCheckpointDistance = 512;
  const std::uint64_t position = reader_.get_state().ring_position;
  const std::uint64_t backlog = std::max(view.load_cursor(), position) - position;
  const auto replay_records = [&] {
    for (Record record; exact_state_.ring_position < position; exact_state_.advance(record)) {
      if (!view.read_record(exact_state_.ring_position, record)) return false;
    }
    return true;
  };
  if (position - exact_state_.ring_position <= backlog + kCheckpointDistance && replay_records()) return true;
  const std::optional<FeedPosition> feed_position = view.find_feed_position(position);
  if (!feed_position) return replay_records();
  exact_state_ = reader_.get_state();
  exact_state_.set_feed_position(*feed_position);
  return true;
}

void SnapshotRecovery::describe_partial_snapshot(std::span<const InstrumentHandle> instruments,
                                                 const FeedPosition& feed_position) noexcept {
  is_known_incomplete_ = false;
  for (const InstrumentHandle instrument : instruments) {
    const InstrumentState& state = table_.get_instruments()[instrument.index].state;
    if (state.is_defined == 0) continue;
    if (detail::is_incomplete(state, batch_.feed_gap)) is_known_incomplete_ = true;
    update_validity(instrument.index);
  }
  may_have_unreported_loss_ = is_known_incomplete_;
  if (is_known_incomplete_) batch_.is_all_valid = false;
  describe_snapshot(instruments);
  batch_.snapshot.feed_position = feed_position;
}

bool SnapshotRecovery::prepare_incomplete_state_gap() noexcept {
  // No table shows which symbols a feed gap has hidden from a subscriber that does not list them.
  const bool may_lack_symbols =
      batch_.feed_gap.sequence != 0 && (!table_.is_filtered() || subscription_.has_prefixes());
  if (!may_have_unreported_loss_ || (!is_known_incomplete_ && !may_lack_symbols && count_incomplete_instruments() == 0))
    return false;
  const std::uint64_t sequence = batch_.feed_gap.sequence != 0 ? batch_.feed_gap.sequence : batch_.sequence;
  batch_.gap = {GapCause::kFeedGap, batch_.epoch, sequence, sequence};
  return true;
}

// After a feed gap, a symbol or an id without a definition may have lost it there.
std::size_t SnapshotRecovery::count_incomplete_instruments() const noexcept {
  const bool has_feed_gap = batch_.feed_gap.sequence != 0;
  std::size_t incomplete_count = 0;
  std::size_t defined_count = 0;
  for (std::uint32_t handle = 0; handle < table_.get_instrument_count(); ++handle) {
    if (!table_.is_followed(handle)) continue;
    const InstrumentState& state = table_.get_instruments()[handle].state;
    const bool is_defined = state.is_defined != 0;
    if (is_defined) ++defined_count;
    if (is_defined ? detail::is_incomplete(state, batch_.feed_gap) : has_feed_gap && table_.is_filtered())
      ++incomplete_count;
  }
  if (!has_feed_gap || table_.is_filtered()) return incomplete_count;
  return incomplete_count + std::max<std::size_t>({snapshot_.get_used_id_count(), defined_count, 1}) - defined_count;
}

void SnapshotRecovery::describe_snapshot(std::span<const InstrumentHandle> changed_instruments) noexcept {
  const StreamState& state = reader_.get_state();
  batch_.snapshot = {state.epoch, state.next_sequence - 1, state.get_feed_position(), changed_instruments,
                     state.feed_gap.sequence != 0};
}

void SnapshotRecovery::update_validity(std::uint32_t handle) noexcept {
  table_.get_invalid_handles().update(handle, table_.get_instruments()[handle].state, reader_.get_state().feed_gap);
}

}  // namespace furlong
