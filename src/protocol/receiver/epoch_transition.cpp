#include "protocol/receiver/epoch_transition.hpp"

#include "protocol/clock_estimator.hpp"
#include "protocol/status_message.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kQueryIntervalNs = 2 * kMillisecondNs;
// A host waits this many announcements for a better publisher to take over, if it is more complete or far ahead, or if
// the epoch has no follower.
constexpr std::int64_t kIncompleteTableDelayFactor = 3;

}  // namespace

EpochTransition::EpochTransition(const HostContext& context, SegmentWriter& writer,
                                 const ServerDirectory& servers) noexcept
    : context_(context), writer_(writer), servers_(servers) {
  begin(writer.get_state().epoch);
}

StatedLoss EpochTransition::get_required_loss(const StateVersion& version) const noexcept {
  const StreamState& segment = writer_.get_state();
  const std::uint64_t session_id = version.position.session_id;
  if (segment.is_in_session(session_id, version.times)) return segment.get_loss();
  // An epoch that no other host followed did not interrupt a session that had started before it.
  if (segment.epoch == unfollowed_epoch_ && version.times.start_ms < segment.epoch.counter) return {};
  return {may_lack_updates(session_id, segment.get_feed_position()) ? 1U : 0U};
}

void EpochTransition::begin(const Epoch& epoch) noexcept {
  if ((writer_.get_state().flags & kUnfollowedFlag) != 0) unfollowed_epoch_ = writer_.get_state().epoch;
  epoch_ = epoch;
  epoch_start_ = {};
  omitted_epochs_.clear();
  method_ = Method::kUndecided;
  can_repair_ = true;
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

bool EpochTransition::on_status(const StatusMessage& status, std::int64_t now_ns) noexcept {
  const StatedLoss loss = get_required_loss({status.times, status.feed_position});
  if (!loss.is_covered_by(status.complete_from, status.loss))
    announce_loss(context_, epoch_, status.times, status.feed_position.session_id, loss);
  first_status_ns_ = std::min(first_status_ns_, now_ns);
  if (is_ahead_by_restatement(status, now_ns)) require_snapshot();
  if (method_ != Method::kRepair) epoch_start_ = status.epoch_start;
  if (method_ != Method::kUndecided) return false;
  if ((status.flags & kUnfollowedFlag) != 0) report_unfollowed_epoch();
  if (const std::optional<std::uint64_t> common_end = find_common_end(); common_end && can_repair_) {
    const StreamState& state = writer_.get_state();
    next_sequence_ = *common_end;
    entry_sequence_ = std::max(state.next_sequence, state.epoch == epoch_ ? 0 : epoch_start_.get_first_sequence());
    method_ = Method::kRepair;
  } else if (plan_snapshot(status, now_ns)) {
    method_ = Method::kSnapshot;
  }
  return method_ != Method::kUndecided;
}

// In a quiet market the epoch never reaches the segment's sequence. The wait lets its handler restate the same values.
bool EpochTransition::is_ahead_by_restatement(const StatusMessage& status, std::int64_t now_ns) const noexcept {
  return method_ == Method::kRepair && !is_reconciled() && status.next_sequence < entry_sequence_ &&
         !is_earlier(status.feed_position, writer_.get_state().get_feed_position()) &&
         now_ns - first_status_ns_ >= kIncompleteTableDelayFactor * get_announcement_interval_ns(context_.config);
}

void EpochTransition::report_unfollowed_epoch() const noexcept {
  if (!writer_.has_table() || writer_.get_state().epoch == epoch_) return;
  StatusMessage report = describe_segment(writer_.get_state(), {epoch_});
  report.flags |= kHighestUnfollowedFlag;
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
  // A publisher that continues its own epoch keeps the incarnation, and such epochs agree wherever they overlap.
  Epoch ancestor = state.epoch;
  for (const Continuation& own : state.epoch_start.continuations) {
    const auto common = std::ranges::find_if(epoch_start_.continuations, [&](const Continuation& entry) {
      return entry.previous_epoch != Epoch{} && entry.previous_epoch.incarnation == ancestor.incarnation;
    });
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

Epoch EpochTransition::get_repair_base() const noexcept {
  const Epoch& segment_epoch = writer_.get_state().epoch;
  const auto& continuations = epoch_start_.continuations;
  const bool may_omit_epoch = method_ == Method::kRepair && continuations.back().previous_epoch != Epoch{} &&
                              segment_epoch < continuations.front().previous_epoch;
  return may_omit_epoch ? segment_epoch : Epoch{};
}

void EpochTransition::on_repair(const Range& sequences, std::uint32_t epoch_distance) noexcept {
  if (epoch_distance == 0 || epoch_distance >= epoch_.counter) return;
  Range& range = omitted_epochs_.try_emplace(epoch_distance, sequences).first->second;
  range = {std::min(range.begin, sequences.begin), std::max(range.end, sequences.end)};
}

Epoch EpochTransition::find_omitted_epoch(const Epoch& listed_epoch) noexcept {
  while (!omitted_epochs_.empty() && omitted_epochs_.begin()->second.end <= next_sequence_)
    omitted_epochs_.erase(omitted_epochs_.begin());
  if (omitted_epochs_.empty() || next_sequence_ < omitted_epochs_.begin()->second.begin) return listed_epoch;
  const std::uint32_t distance = omitted_epochs_.begin()->first;
  const Epoch& segment_epoch = writer_.get_state().epoch;
  const bool is_segment_epoch =
      segment_epoch.incarnation == listed_epoch.incarnation && get_epoch_distance(segment_epoch, epoch_) == distance;
  if (is_segment_epoch) return segment_epoch;
  const Epoch epoch{epoch_.counter - distance, listed_epoch.incarnation};
  return distance != UINT32_MAX && segment_epoch < epoch && epoch < listed_epoch ? epoch : listed_epoch;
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
  if (continuations.empty() || next_sequence_ >= continuations.front().first_sequence)
    epoch = find_omitted_epoch(epoch);
  if (epoch == segment_epoch) return;
  EpochStart start{.times = epoch == epoch_ ? epoch_start_.times : EpochTimes{}};
  std::ranges::copy(continuations, start.continuations.begin());
  // This host's recovery server finds the end of an omitted epoch in that record.
  if (epoch != epoch_ && epoch.incarnation == segment_epoch.incarnation &&
      start.continuations[0].previous_epoch != segment_epoch) {
    start.add_continuation({segment_epoch, next_sequence_});
  }
  writer_.continue_in_epoch(epoch, start, {}, kNoTimeNs);  // Nothing is fresh, not in a snapshot of it either.
}

bool EpochTransition::plan_snapshot(const StatusMessage& status, std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t lead = state.next_sequence - find_common_end().value_or(state.next_sequence);
  if (writer_.has_table() &&
      (status.complete_from > state.complete_from || lead > context_.config.get_reorder_window_size() ||
       (status.flags & kUnfollowedFlag) != 0) &&
      now_ns - first_status_ns_ < kIncompleteTableDelayFactor * get_announcement_interval_ns(context_.config)) {
    return false;
  }
  const bool is_contradiction = state.is_in_session(status.feed_position.session_id, status.times) &&
                                status.feed_mark.is_of_earlier_run(status.feed_position.next_sequence, state.feed_mark,
                                                                   context_.config.max_feed_delay_ns);
  const StateVersion version{status.times, status.feed_position, status.has_instruments != 0};
  return !is_contradiction && version.may_replace(state.get_version());
}

bool EpochTransition::accept_snapshot(const StreamPosition& position) noexcept {
  const StreamState& state = writer_.get_state();
  const StateVersion version = position.get_version();
  if (version.may_replace(state.get_version()) && position.covers_loss(get_required_loss(version))) return true;
  minimum_snapshot_sequence_ = std::max(minimum_snapshot_sequence_, position.next_sequence + 1);
  return false;
}

void EpochTransition::poll(std::int64_t now_ns) noexcept {
  if (method_ != Method::kUndecided || now_ns < next_query_ns_) return;
  next_query_ns_ = now_ns + kQueryIntervalNs;
  ProbeMessage probe{.reset_ms = writer_.get_state().times.reset_ms};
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
