#pragma once

#include <bitset>
#include <optional>

#include "protocol/failover/delay_history.hpp"
#include "protocol/failover/election.hpp"
#include "protocol/failover/multicast_prober.hpp"
#include "protocol/failover/stall_detector.hpp"
#include "protocol/host_context.hpp"
#include "protocol/receiver/receiver.hpp"

namespace furlong {

// Measures the stream for the election, from a standby's own segment and from what other hosts report of theirs.
// Invariant: each stall counts only time in which this process ran and its own feed was live, in the followed epoch.
class StreamMonitor {
 public:
  StreamMonitor(const HostContext& context, const Receiver& receiver) noexcept
      : context_(context), receiver_(receiver), election_timeout_ns_(get_election_timeout_ns(context.config)) {}

  // Any host's view of its segment.
  void on_status(const Message& message, const StandbyStatus& own, std::int64_t now_ns) noexcept;
  void on_probe(const Message& message) noexcept;
  // In either role: the age of its feed at a poll that follows a message or a heartbeat.
  void record_feed_age(std::int64_t age_ns, std::int64_t now_ns) noexcept { own_delays_.add_sample(age_ns, now_ns); }
  // Of this process alone, so that no restart prolongs an inherited one.
  [[nodiscard]] std::uint16_t find_repeated_delay_ms() const noexcept {
    return static_cast<std::uint16_t>(std::min(own_delays_.find_repeated_delay_ns(), kMaxToleranceNs) / kMillisecondNs);
  }
  // Call it after draining the sockets. It may send probes to other hosts.
  [[nodiscard]] StreamHealth measure_health(const StandbyStatus& own, std::int64_t now_ns) noexcept;

  [[nodiscard]] Completeness compare_completeness(const StandbyStatus& own) const noexcept;
  // Hosts need it to enter this standby's epoch.
  [[nodiscard]] bool has_server() const noexcept {
    return last_check_ns_ - own_server_heard_ns_ <= election_timeout_ns_;
  }

 private:
  void track_epoch(const StandbyStatus& own) noexcept;
  void record_progress(const StatusMessage& status, const StandbyStatus& own, std::int64_t now_ns) noexcept;
  void measure_stalls(const StandbyStatus& own, std::int64_t now_ns) noexcept;
  void measure_deficit(const StandbyStatus& own, std::int64_t elapsed_ns) noexcept;
  void probe_witnesses(const StandbyStatus& own, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool can_serve_handover(const StandbyStatus& own, std::int64_t now_ns) const noexcept;

  HostContext context_;
  const Receiver& receiver_;
  std::int64_t election_timeout_ns_;

  Epoch epoch_;
  StatusMessage stream_;                    // The most advanced report of the newest epoch that has had one.
  std::int64_t gap_report_ns_ = kNoTimeNs;  // When it first had its coverage.
  std::uint64_t segment_sequence_ = 0;      // The next one of its own host.
  StreamHealth health_;
  StallDetector silence_;  // Counts progress reported by any host.
  // Counts only progress that is as good as this standby's would be, and not that of the active publisher's own host.
  StallDetector service_;
  DelayHistory own_delays_;
  // The active publisher's at this one's start. Until it has a whole history, it assumes an equal machine.
  std::int64_t inherited_delay_ns_ = 0;
  std::int64_t inheritance_ns_ = kNoTimeNs;
  DelaySum deficit_;
  DelaySum stale_time_;
  std::int64_t stall_end_ns_ = kNoTimeNs;
  std::int64_t settling_end_ns_ = kNoTimeNs;  // No outage counts before it.
  std::int64_t last_check_ns_ = kNoTimeNs;
  // The stream has not carried a message or heartbeat that arrives after this time.
  std::int64_t min_uncarried_arrival_ns_ = INT64_MAX;
  std::int64_t own_server_heard_ns_ = kNoTimeNs;
  std::int64_t server_silence_ns_ = 0;  // Since then, without the time in which this process did not run.
  MulticastProber multicast_{context_};

  std::int64_t first_handover_request_ns_ = kNoTimeNs;
  std::int64_t handover_request_ns_ = kNoTimeNs;
  bool is_handover_implied_ = false;               // By the exit of the active publisher, which has not asked for one.
  std::optional<FeedPosition> held_gap_position_;  // The active publisher's own, if it asks because of a feed gap.

  std::bitset<ClusterConfig::kMaxHostCount> witnesses_;  // The hosts that have answered since the failure began.
  std::bitset<ClusterConfig::kMaxHostCount> restarted_standbys_;  // Those that have said so in this epoch.
  std::uint32_t witness_index_ = 0;
  std::int64_t witness_probe_ns_ = kNoTimeNs;
};

}  // namespace furlong
