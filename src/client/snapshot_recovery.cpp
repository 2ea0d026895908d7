#include "client/snapshot_recovery.hpp"

#include <algorithm>
#include <utility>

#include "segment/stream_diagnosis.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kLowerEpochDelayNs = 500 * kMillisecondNs;

bool is_segment_fresh(const SegmentView& view, std::int64_t max_age_ns, std::int64_t now_ns) noexcept {
  const std::optional<StreamState> head = view.read_head();
  return head && head->clock_bound.is_known() && get_age_ns(*head, now_ns) <= max_age_ns;
}

}  // namespace

std::optional<StreamState> SnapshotRecovery::take_snapshot(const SegmentView& view, std::int64_t stale_duration_ns,
                                                           std::int64_t now_ns) noexcept {
  // A wiped host can come back on a lower epoch whose publisher is the only one left. Its prices are true as well.
  const bool accepts_lower_epoch =
      stale_duration_ns >= kLowerEpochDelayNs && is_segment_fresh(view, batch_.max_age_ns, now_ns);
  // It has also forgotten its feed position, so it can follow a publisher whose feed is late.
  const bool is_behind = has_new_segment_ && segment_.is_behind_earlier_segments();
  if (subscription_.has_additions()) {
    subscription_.follow_all_additions();
    has_added_instruments_ = true;
    snapshot_.reserve(view.get_geometry().max_instruments);
  }
  const std::optional<StreamState> state =
      is_behind ? std::nullopt : snapshot_.take(view, reader_.get_state(), accepts_lower_epoch);
  batch_.user_values = state && view.get_geometry().user_kind_count != 0 ? &table_.get_user_values() : nullptr;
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
  may_have_unreported_loss_ = std::exchange(has_added_instruments_, false) || state.epoch != previous.epoch ||
                              state.feed_gap.sequence != previous.feed_gap.sequence ||
                              state.install_ring_position != previous.install_ring_position ||
                              state.invalidation_ring_position > previous.ring_position;
  has_new_segment_ = false;
  reader_.start(view, state, batch_.max_age_ns);
  describe_snapshot(snapshot_.get_changed_instruments());
  batch_.is_all_valid = snapshot_.is_all_valid() && state.feed_gap.sequence == 0;
  table_.set_all_handles_invalid(false);
  if (batch_.is_all_valid || batch_.is_conflating) return;
  for (std::uint32_t handle = 0; handle < table_.get_instrument_count(); ++handle) update_validity(handle);
}

bool SnapshotRecovery::add_instruments(const SegmentView& view) noexcept {
  // The reader skips feed steps. If the ring no longer has them, its next read finds a gap.
  const std::optional<FeedPosition> feed_position = view.find_feed_position(reader_.get_state().ring_position);
  if (!feed_position) return false;
  const Subscription::Progress progress = subscription_.advance_additions(view, reader_.get_state().ring_position);
  if (progress == Subscription::Progress::kFailed) next_addition_ns_ = batch_.clock() + kAdditionRetryNs;
  if (progress != Subscription::Progress::kAdded) return false;
  const std::span added_instruments = subscription_.get_added_instruments();
  may_have_unreported_loss_ = std::ranges::any_of(added_instruments, [&](InstrumentHandle instrument) {
    return detail::is_incomplete(table_.get_instruments()[instrument.index].state, batch_.feed_gap);
  });
  if (may_have_unreported_loss_) batch_.is_all_valid = false;
  for (const InstrumentHandle instrument : added_instruments) update_validity(instrument.index);
  describe_snapshot(added_instruments);
  batch_.snapshot.feed_position = *feed_position;
  return true;
}

bool SnapshotRecovery::prepare_incomplete_state_gap() noexcept {
  if (!may_have_unreported_loss_ || batch_.is_all_valid || count_incomplete_instruments() == 0) return false;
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
