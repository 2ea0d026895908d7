#include "protocol/failover/isolation_monitor.hpp"

#include "protocol/status_message.hpp"

namespace furlong {

void IsolationMonitor::prepare_takeover(bool is_isolated, std::int64_t now_ns) noexcept {
  contact_ns_ = is_isolated ? kNoTimeNs : now_ns;
  isolation_end_ns_ = kNoTimeNs;
}

void IsolationMonitor::on_status(const Message& message, const StreamState& segment, std::int64_t now_ns) noexcept {
  if (message.host_index == context_.host_index) return;
  // A host that it hears may not hear it, or may follow another epoch.
  const bool is_contact_restored = has_lost_contact(now_ns) && message.epoch == segment.epoch;
  if (is_contact_restored) isolation_end_ns_ = now_ns + election_timeout_ns_;
  if (is_contact_restored || !has_lost_contact(now_ns)) contact_ns_ = now_ns;
  if ((segment.flags & kOriginFlag) != 0) own_epoch_ = segment.epoch;  // A new generation can have started another.
  if (segment.epoch != own_epoch_ || now_ns - poll_ns_ > election_timeout_ns_) return;
  const auto status = message.read<StatusMessage>();
  if (message.epoch == own_epoch_) {
    follower_ = status;
    probed_host_index_ = message.host_index;
    next_probe_ns_ = now_ns + 3 * get_announcement_interval_ns(context_.config) / 2;
  }
  if (should_replace_epoch(status, segment, now_ns)) should_reclaim_stream_ = true;
}

// Without its feed it would be replaced again, so each reclaim needs a message or a heartbeat since the last.
bool IsolationMonitor::can_serve_hosts(const StreamState& segment, const FeedPosition& other,
                                       std::int64_t now_ns) const noexcept {
  // After a pause of the feed, a new session can reach the other publisher first.
  const bool has_stalled = now_ns - segment.origin_time_ns > election_timeout_ns_ &&
                           other.session_id == segment.feed_session_id &&
                           is_earlier(segment.get_feed_position(), other);
  return !is_isolated(now_ns) && !has_stalled && segment.origin_time_ns != reclaimed_origin_ns_;
}

bool IsolationMonitor::should_replace_epoch(const StatusMessage& status, const StreamState& segment,
                                            std::int64_t now_ns) const noexcept {
  if (status.header.epoch <= own_epoch_) {
    return (status.flags & kHighestUnfollowedFlag) != 0 && status.highest_epoch > own_epoch_ &&
           can_serve_hosts(segment, status.feed_position, now_ns);
  }
  if ((status.flags & kUnfollowedFlag) != 0 && can_serve_hosts(segment, status.feed_position, now_ns)) return true;
  // Both have followers, but that epoch starts too far behind this publisher's for them to be repaired.
  return status.epoch_start.continuations[0].previous_epoch == own_epoch_ && follower_.header.epoch == own_epoch_ &&
         now_ns - follower_.origin_time_ns < election_timeout_ns_ &&
         follower_.next_sequence > status.epoch_start.get_first_sequence() + context_.config.get_reorder_window_size();
}

void IsolationMonitor::poll(const StreamState& segment, std::int64_t now_ns) noexcept {
  record_own_epoch(segment, now_ns);
  if (now_ns < next_probe_ns_) return;
  next_probe_ns_ = now_ns + get_announcement_interval_ns(context_.config);
  ProbeMessage probe{.purpose = ProbePurpose::kWitness};
  probe.header.epoch = own_epoch_;
  const auto& hosts = context_.config.hosts;
  for (std::size_t count = 0; count < hosts.size(); ++count) {
    const auto host_index = static_cast<std::uint32_t>(probed_host_index_++ % hosts.size());
    if (host_index != context_.host_index && !hosts[host_index].is_removed)
      return context_.send_message(host_index, Port::kWriter, probe);
  }
}

}  // namespace furlong
