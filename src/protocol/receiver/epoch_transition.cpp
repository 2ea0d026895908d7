#include "protocol/receiver/epoch_transition.hpp"

#include "protocol/clock_estimator.hpp"
#include "protocol/status_message.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kQueryIntervalNs = 2 * kMillisecondNs;
// A host waits this many announcements for a better publisher to take over, if it is more complete or far ahead, or if
// the epoch has no follower.
constexpr std::int64_t kIncompleteTableDelayFactor = 3;

// The reports of a remote site reach no publisher. A table with a later gap includes the stated loss without naming it.
bool may_replace_segment(StateVersion version, const FeedCoverage& coverage, const StreamState& segment) noexcept {
  if (coverage.has_gap_after(segment.coverage.stated_loss)) version.stated_loss = segment.coverage.stated_loss;
  return version.may_replace(segment.get_version());
}

}  // namespace

EpochTransition::EpochTransition(const HostContext& context, SegmentWriter& writer,
                                 const ServerDirectory& servers) noexcept
    : context_(context), writer_(writer), servers_(servers) {
  begin(writer.get_state().epoch);
}

void EpochTransition::begin(const Epoch& epoch) noexcept {
  epoch_ = epoch;
  epoch_start_ = {};
  method_ = Method::kUndecided;
  can_repair_ = true;
  is_awaiting_origin_ = false;
  minimum_snapshot_sequence_ = 0;
  first_status_ns_ = kMaxTimeNs;
  next_query_ns_ = kNoTimeNs;
  if (!writer_.has_table()) require_snapshot();
}

void EpochTransition::require_snapshot() noexcept {
  can_repair_ = false;
  if (method_ == Method::kSnapshot) return;
  if (method_ == Method::kRepair) first_status_ns_ = kMaxTimeNs;
  const Epoch& segment_epoch = writer_.get_state().epoch;
  method_ = segment_epoch == epoch_ || segment_epoch == Epoch{} ? Method::kSnapshot : Method::kUndecided;
  next_query_ns_ = kNoTimeNs;
}

bool EpochTransition::on_status(const StatusMessage& status, const ClockBound& clock_bound,
                                std::int64_t now_ns) noexcept {
  first_status_ns_ = std::min(first_status_ns_, now_ns);
  if (method_ != Method::kRepair) epoch_start_ = status.epoch_start;
  if (get_version(status).lacks_loss_of(writer_.get_state().get_version())) report_segment(0);
  if (method_ != Method::kUndecided) return false;
  if ((status.flags & kUnfollowedFlag) != 0) report_segment(kHighestUnfollowedFlag);
  if (const std::optional<std::uint64_t> common_end = find_common_end(); common_end && can_repair_) {
    const StreamState& state = writer_.get_state();
    next_sequence_ = *common_end;
    entry_sequence_ = std::max(state.next_sequence, state.epoch == epoch_ ? 0 : epoch_start_.get_first_sequence());
    method_ = Method::kRepair;
  } else if (plan_snapshot(status, clock_bound, now_ns)) {
    method_ = Method::kSnapshot;
  }
  return method_ != Method::kUndecided;
}

void EpochTransition::report_segment(std::uint64_t flags) const noexcept {
  if (!writer_.has_table() || writer_.get_state().epoch == epoch_) return;
  StatusMessage report = describe_segment(writer_.get_state(), {epoch_});
  report.flags |= flags;
  for (std::uint32_t index = 0; index < context_.config.hosts.size(); ++index) {
    if (context_.config.hosts[index].is_publisher && index != context_.host_index)
      context_.send_message(index, Port::kWriter, report);
  }
}

std::optional<std::uint64_t> EpochTransition::find_common_end() const noexcept {
  const StreamState& state = writer_.get_state();
  std::uint64_t end = state.next_sequence;
  if (state.epoch == epoch_) return end;
  // The two epochs agree below every first sequence on their paths from the last epoch that both continue.
  Epoch ancestor = state.epoch;
  for (const Continuation& own : state.epoch_start.continuations) {
    const auto* const common = std::ranges::find(epoch_start_.continuations, ancestor, &Continuation::previous_epoch);
    if (ancestor != Epoch{} && common != epoch_start_.continuations.end()) {
      for (const Continuation& continuation : std::span(epoch_start_.continuations.begin(), common + 1)) {
        end = std::min(end, continuation.first_sequence);
      }
      return end;
    }
    ancestor = own.previous_epoch;
    end = std::min(end, own.first_sequence);
  }
  return std::nullopt;
}

TableVersion EpochTransition::get_table_version() const noexcept {
  const std::uint64_t next_sequence = writer_.get_state().next_sequence;
  return writer_.has_table() && find_common_end() == next_sequence ? TableVersion{epoch_, next_sequence}
                                                                   : TableVersion{};
}

// Each update is delivered with the epoch that published it, also if this host never followed that epoch. Epochs only
// rise, so after a higher one that was abandoned it is the next epoch that continues the update.
void EpochTransition::enter_skipped_epoch() noexcept {
  const Epoch& segment_epoch = writer_.get_state().epoch;
  Epoch epoch = epoch_;
  std::span<const Continuation> continuations = epoch_start_.continuations;
  for (; !continuations.empty(); continuations = continuations.subspan(1)) {
    const auto& [previous_epoch, first_sequence] = continuations.front();
    if (next_sequence_ >= first_sequence || previous_epoch < segment_epoch) break;
    epoch = previous_epoch;
  }
  if (epoch == segment_epoch) return;
  EpochStart start = epoch == epoch_ ? epoch_start_ : EpochStart{};
  std::ranges::copy(continuations, start.continuations.begin());
  writer_.continue_in_epoch(epoch, start, {}, kNoTimeNs);  // Nothing is fresh, not in a snapshot of it either.
}

bool EpochTransition::plan_snapshot(const StatusMessage& status, const ClockBound& clock_bound,
                                    std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t lead = state.next_sequence - find_common_end().value_or(state.next_sequence);
  if (writer_.has_table() &&
      (status.coverage > state.coverage || lead > context_.config.get_reorder_window_size() ||
       (status.flags & kUnfollowedFlag) != 0) &&
      now_ns - first_status_ns_ < kIncompleteTableDelayFactor * get_announcement_interval_ns(context_.config)) {
    return false;
  }
  const FeedPosition& position = status.feed_position;
  if (!may_replace_segment(get_version(status), status.coverage, state) ||
      (state.is_in_session(position.session_id, status.feed_generation) &&
       status.feed_mark.is_of_earlier_run(position.next_sequence, state.feed_mark))) {
    return false;
  }
  if (!needs_later_origin(position.session_id, state.get_feed_position())) return true;
  is_awaiting_origin_ = status.origin_time_ns + clock_bound.offset_ns <= first_status_ns_ || !clock_bound.is_known();
  if (!is_awaiting_origin_) minimum_snapshot_sequence_ = std::max(minimum_snapshot_sequence_, status.next_sequence);
  return !is_awaiting_origin_;
}

bool EpochTransition::accept_snapshot(const StreamPosition& position) noexcept {
  if (may_replace_segment(position.get_version(), position.coverage, writer_.get_state())) return true;
  minimum_snapshot_sequence_ = std::max(minimum_snapshot_sequence_, position.next_sequence + 1);
  return false;
}

void EpochTransition::poll(std::int64_t now_ns) noexcept {
  if (method_ != Method::kUndecided || now_ns < next_query_ns_) return;
  next_query_ns_ = now_ns + kQueryIntervalNs;
  ProbeMessage probe{.feed_generation = writer_.get_state().feed_generation};
  probe.header.epoch = epoch_;
  for (const std::uint32_t index : servers_.get_servers()) context_.send_message(index, Port::kRecovery, probe);
  if (const auto root = servers_.get_root()) context_.send_message(*root, Port::kSender, probe);
}

bool EpochTransition::reconcile_updates(const ReorderWindow& window) noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t end = std::min(window.find_hole(next_sequence_), entry_sequence_);
  if (const std::uint64_t overlap_end = std::min(end, state.next_sequence); next_sequence_ < overlap_end) {
    const std::optional<std::uint64_t> first_position = writer_.find_ring_position(state, next_sequence_);
    if (!first_position) return false;
    Record record;
    for (std::uint64_t position = *first_position; next_sequence_ != overlap_end; ++position) {
      if (!writer_.read_record(position, record)) return false;
      if (is_control(record.update.kind)) continue;
      if (!is_identical(record.update, window.get_update(next_sequence_++).update)) return false;
    }
  }
  // These belong to an old epoch, whose clock the repairs do not have. They are no older than their predecessor.
  for (; next_sequence_ != end; ++next_sequence_) {
    enter_skipped_epoch();
    writer_.append_update(window.get_update(next_sequence_).update, state.origin_time_ns);
  }
  writer_.commit();
  return true;
}

// local - new = (local - old) + (old - new), and each term has drifted since it was measured.
ClockBound EpochTransition::convert_clock_bound(std::int64_t now_ns) const noexcept {
  const StreamState& state = writer_.get_state();
  const EpochTimes& times = epoch_start_.times;
  if (!state.clock_bound.is_known()) return {};
  const std::int64_t drift_ppm = context_.config.clock_drift_ppm;
  ClockBound bound{now_ns - get_latest_publisher_time_ns(state.clock_bound, now_ns, drift_ppm), now_ns,
                   std::min(state.clock_bound.measured_ns, now_ns)};
  if (state.epoch == epoch_) return bound;
  if (state.epoch != epoch_start_.continuations[0].previous_epoch || times.clock_shift_ns == kNoTimeNs) return {};
  bound.offset_ns += times.clock_shift_ns;
  // Doubled, because this estimate of the elapsed time lacks the drift itself.
  bound.offset_ns -= 2 * get_max_drift_ns(now_ns - bound.offset_ns - times.first_origin_time_ns, drift_ppm);
  return bound;
}

}  // namespace furlong
