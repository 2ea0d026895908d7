#pragma once

#include <optional>

#include "protocol/host_context.hpp"
#include "protocol/publisher/stall_detector.hpp"
#include "protocol/receiver/receiver.hpp"

namespace furlong {

// The unit of every wait before a takeover that is not a continuation after silence. Those cost a snapshot, or rest on
// slower evidence, so a short takeover_timeout does not shorten them.
[[nodiscard]] inline std::int64_t get_election_timeout_ns(const ClusterConfig& config) noexcept {
  return std::max(config.takeover_timeout_ns, 50 * kMillisecondNs);
}

// Decides when a standby should start an epoch: when it is asked to, when its state is more complete than the stream's,
// or when no host sees the stream serve the feed. Only availability depends on it: two live epochs both carry true
// prices. docs/architecture.md has the table of waits.
class TakeoverPolicy {
 public:
  TakeoverPolicy(const HostContext& context, const Receiver& receiver);

  [[nodiscard]] bool is_sole_publisher() const noexcept { return publishers_.size() == 1; }
  // False until some epoch has advanced since this process started.
  [[nodiscard]] bool has_seen_progress() const noexcept { return has_seen_progress_; }

  // Any host's view of its segment, this host's included.
  void on_stream_status(const StatusMessage& status, const StandbyStatus& own, std::int64_t now_ns) noexcept;
  void on_host_heard(std::uint32_t host_index, std::int64_t now_ns) noexcept {
    (host_index == context_.host_index ? own_server_heard_ns_ : other_host_heard_ns_) = now_ns;
  }
  // For a step-down that this publisher did not ask for.
  void on_displacement(std::int64_t now_ns) noexcept;
  // Call it after draining the sockets. It may send probes to other hosts.
  [[nodiscard]] bool is_takeover_due(const StandbyStatus& own, std::int64_t now_ns) noexcept;
  // True if it could take over now, and lose no state.
  [[nodiscard]] bool is_ready(const StandbyStatus& own, std::int64_t now_ns) const noexcept {
    return is_state_complete(own) && is_feed_live(own, now_ns) && !own.is_lagging;
  }

 private:
  void track_epoch(const StandbyStatus& own) noexcept;
  void measure_stalls(const StandbyStatus& own, std::int64_t now_ns) noexcept;
  void probe_witnesses(std::int64_t now_ns) noexcept;
  [[nodiscard]] std::int64_t get_rank() const noexcept;
  [[nodiscard]] bool is_feed_live(const StandbyStatus& own, std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool is_state_complete(const StandbyStatus& own) const noexcept;
  [[nodiscard]] bool is_more_complete(const StandbyStatus& own) const noexcept;
  [[nodiscard]] bool accepts_handover(const StandbyStatus& own, std::int64_t now_ns) const noexcept;

  HostContext context_;
  const Receiver& receiver_;
  std::int64_t election_timeout_ns_;
  std::int64_t silence_timeout_ns_;  // takeover_timeout, or more while this publisher has lately been displaced.
  std::vector<std::uint32_t> publishers_;

  Epoch epoch_;
  StatusMessage stream_;  // The most advanced report of the newest epoch that has had one.
  bool has_seen_progress_ = false;
  StallDetector silence_{false};  // Counts progress reported by any host.
  StallDetector lag_{true};
  // Leaves out the active publisher's host, which may be publishing to hosts that it cannot give a snapshot.
  StallDetector undelivered_{false};
  StallDetector staleness_{false};  // Counts only the other hosts, and only while they are fresh.
  std::int64_t last_check_ns_ = kNoTimeNs;
  std::int64_t own_server_heard_ns_ = kNoTimeNs;
  std::int64_t other_host_heard_ns_ = kNoTimeNs;

  // A preemption is a takeover from a publisher that still serves hosts, although late.
  std::int64_t preemption_ns_ = kNoTimeNs;
  std::int64_t next_preemption_ns_ = kNoTimeNs;
  std::int64_t preemption_backoff_ns_ = 0;
  std::int64_t next_undelivered_takeover_ns_ = kNoTimeNs;

  std::int64_t first_handover_request_ns_ = kNoTimeNs;
  std::int64_t handover_request_ns_ = kNoTimeNs;
  bool is_handover_for_gap_ = false;
  FeedPosition handover_position_;  // The active publisher's own. A mirror takes the stream beyond it.

  std::uint32_t witness_index_ = 0;
  std::int64_t witness_probe_ns_ = kNoTimeNs;
  std::int64_t displacement_ns_ = kNoTimeNs;
  std::int64_t repeated_displacement_ns_ = kNoTimeNs;
  std::int64_t backoff_ns_ = 0;
};

}  // namespace furlong
