#include "protocol/status_message.hpp"

#include "protocol/clock_estimator.hpp"

namespace furlong {
namespace {

std::int64_t shift_offset(std::int64_t offset_ns, std::int64_t shift_ns) noexcept {
  return offset_ns != kNoTimeNs ? offset_ns + shift_ns : kNoTimeNs;
}

void send_to_publishers(const HostContext& context, const StatusMessage& status, bool is_own_host_skipped) noexcept {
  for (std::uint32_t index = 0; index < context.config.hosts.size(); ++index) {
    if (!context.config.hosts[index].is_publisher || (is_own_host_skipped && index == context.host_index)) continue;
    context.send_message(index, Port::kWriter, status);
  }
}

}  // namespace

StatusMessage describe_segment(const std::optional<StreamState>& head, const HighestKnown& highest,
                               std::optional<std::int64_t> now_ns) noexcept {
  StatusMessage status{.highest_epoch = highest.epoch, .highest_reset_ms = highest.reset_ms};
  if (!head) return status;
  status.header.epoch = head->epoch;
  status.highest_epoch = std::max(highest.epoch, head->epoch);
  status.highest_reset_ms = std::max(highest.reset_ms, head->times.reset_ms);
  status.times = head->times;
  status.next_sequence = head->next_sequence;
  status.origin_time_ns = head->origin_time_ns;
  status.feed_position = head->get_feed_position();
  status.has_instruments = head->instrument_count != 0 ? 1 : 0;
  status.complete_from = head->complete_from;
  status.loss = head->get_loss();
  status.feed_mark = head->feed_mark;
  FeedMark& mark = status.feed_mark;
  mark.clock_offset_ns =
      now_ns ? shift_offset(mark.clock_offset_ns, get_slow_time_ns(*now_ns, mark.drift_ppm)) : kNoTimeNs;
  mark.reference_offset_ns =
      now_ns ? shift_offset(mark.reference_offset_ns, get_fast_time_ns(*now_ns, mark.drift_ppm)) : kNoTimeNs;
  status.epoch_start = head->epoch_start;
  status.flags = head->flags;
  return status;
}

FeedMark get_local_mark(const ClusterConfig& config, const StatusMessage& status, std::int64_t now_ns) noexcept {
  FeedMark mark = status.feed_mark;
  mark.drift_ppm = config.clock_drift_ppm & FeedMark::kMaxDriftPpm;
  mark.clock_offset_ns = shift_offset(mark.clock_offset_ns, -get_slow_time_ns(now_ns, mark.drift_ppm));
  // The reference is too low by the status's delay, which only the round trip of a probe bounds.
  const bool is_reply =
      status.reason == StatusReason::kProbeReply && status.probe_time_ns != kNoTimeNs && status.probe_time_ns <= now_ns;
  mark.reference_offset_ns =
      is_reply ? shift_offset(mark.reference_offset_ns, -get_fast_time_ns(status.probe_time_ns, mark.drift_ppm))
               : kNoTimeNs;
  return mark;
}

void answer_probe(const HostContext& context, const Message& probe, const std::optional<StreamState>& head,
                  const HighestKnown& highest, std::int64_t now_ns) noexcept {
  const auto body = probe.read<ProbeMessage>();
  StatusMessage status = describe_segment(head, highest, now_ns);
  status.reason = StatusReason::kProbeReply;
  status.cookie = context.get_cookie(probe.host_index);
  status.nonce = body.nonce;
  status.probe_time_ns = body.send_time_ns;
  if (head && head->clock_bound.is_known()) {
    status.publisher_time_ns = get_latest_publisher_time_ns(head->clock_bound, now_ns, context.config.clock_drift_ppm);
    status.bound_age_ns = std::max<std::int64_t>(0, now_ns - head->clock_bound.measured_ns);
  }
  context.send_message(probe.host_index, Port::kWriter, status);
}

void announce_to_publishers(const HostContext& context, const std::optional<StreamState>& head,
                            const HighestKnown& highest, bool is_own_host_skipped, std::int64_t now_ns) noexcept {
  const StatusMessage status = describe_segment(head, highest, now_ns);
  send_to_publishers(context, status, is_own_host_skipped);
}

void announce_loss(const HostContext& context, const Epoch& epoch, const StateTimes& times, std::uint64_t session_id,
                   const StatedLoss& loss) noexcept {
  const StatusMessage status{.highest_epoch = epoch,
                             .highest_reset_ms = times.reset_ms,
                             .times = times,
                             .feed_position = {session_id, loss.sequence},
                             .reason = StatusReason::kStatedLoss,
                             .loss = loss};
  send_to_publishers(context, status, true);
}

}  // namespace furlong
