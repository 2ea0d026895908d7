#include "protocol/status_message.hpp"

#include "protocol/clock_estimator.hpp"

namespace furlong {

StatusMessage describe_segment(const std::optional<StreamState>& head, const HighestKnown& highest) noexcept {
  StatusMessage status{.highest_epoch = highest.epoch, .highest_generation = highest.generation};
  if (!head) return status;
  status.header.epoch = head->epoch;
  status.highest_epoch = std::max(highest.epoch, head->epoch);
  status.highest_generation = std::max(highest.generation, head->feed_generation);
  status.feed_generation = head->feed_generation;
  status.next_sequence = head->next_sequence;
  status.origin_time_ns = head->origin_time_ns;
  status.feed_position = head->get_feed_position();
  status.coverage = head->coverage;
  status.feed_mark = head->feed_mark;
  status.epoch_start = head->epoch_start;
  status.flags = head->flags;
  return status;
}

void answer_probe(const HostContext& context, const Message& probe, const std::optional<StreamState>& head,
                  const HighestKnown& highest, std::int64_t now_ns) noexcept {
  const auto body = probe.read<ProbeMessage>();
  StatusMessage status = describe_segment(head, highest);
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
                            const HighestKnown& highest, bool is_own_host_skipped) noexcept {
  const StatusMessage status = describe_segment(head, highest);
  for (std::uint32_t index = 0; index < context.config.hosts.size(); ++index) {
    if (context.config.hosts[index].is_publisher && !(is_own_host_skipped && index == context.host_index))
      context.send_message(index, Port::kWriter, status);
  }
}

}  // namespace furlong
