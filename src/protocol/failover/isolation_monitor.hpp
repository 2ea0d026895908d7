#pragma once

#include "protocol/failover/election.hpp"
#include "protocol/host_context.hpp"
#include "protocol/message_decoder.hpp"
#include "protocol/receiver/epoch_transition.hpp"

namespace furlong {

// Tracks whether other hosts follow an active publisher. If two epochs meet after a partition, it lets the one with
// followers win: that publisher continues its stream in a still higher epoch, which costs its hosts no gap.
// Invariant: it requests a reclaim only for the epoch that this publisher was lately active in.
class IsolationMonitor {
 public:
  explicit IsolationMonitor(const HostContext& context) noexcept : context_(context) {}

  // Call it before a standby starts an epoch. is_isolated: no host has answered it since the stream stopped.
  void prepare_takeover(bool is_isolated, std::int64_t now_ns) noexcept;
  // `segment` is this host's, in either role.
  void on_status(const Message& message, const StreamState& segment, std::int64_t now_ns) noexcept;
  // Call it after each start of an epoch.
  void record_own_epoch(const StreamState& segment, std::int64_t now_ns) noexcept {
    own_epoch_ = segment.epoch;
    poll_ns_ = now_ns;
  }
  void record_reclaim(const StreamState& segment) noexcept { reclaimed_origin_ns_ = segment.origin_time_ns; }
  // While active. If no follower reports by itself, it asks one host in each announcement interval.
  void poll(const StreamState& segment, std::int64_t now_ns) noexcept;

  // It stays true for an election timeout after another host has followed its epoch, so that the other publisher learns
  // of it.
  [[nodiscard]] bool is_isolated(std::int64_t now_ns) const noexcept {
    return has_lost_contact(now_ns) || now_ns < isolation_end_ns_;
  }
  // True once after a status of a higher epoch that this publisher should replace.
  [[nodiscard]] bool take_reclaim_request() noexcept { return std::exchange(should_reclaim_stream_, false); }

 private:
  [[nodiscard]] bool has_lost_contact(std::int64_t now_ns) const noexcept {
    return now_ns - contact_ns_ > 2 * election_timeout_ns_;
  }
  [[nodiscard]] bool should_replace_epoch(const StatusMessage& status, const StreamState& segment,
                                          std::int64_t now_ns) const noexcept;
  // Whether it may replace an epoch without followers. `other` is that epoch's feed position.
  [[nodiscard]] bool can_serve_hosts(const StreamState& segment, const FeedPosition& other,
                                     std::int64_t now_ns) const noexcept;

  HostContext context_;
  std::int64_t election_timeout_ns_ = get_election_timeout_ns(context_.config);
  Epoch own_epoch_;  // At poll_ns_.
  std::int64_t poll_ns_ = kNoTimeNs;
  std::int64_t contact_ns_ = kNoTimeNs;  // Of the last status from another host.
  std::int64_t isolation_end_ns_ = kNoTimeNs;
  StatusMessage follower_;                        // The last from another host in an epoch of this publisher.
  std::int64_t reclaimed_origin_ns_ = kNoTimeNs;  // The segment's origin time after the last reclaim.
  std::uint32_t probed_host_index_ = 0;
  std::int64_t next_probe_ns_ = kNoTimeNs;
  bool should_reclaim_stream_ = false;
};

}  // namespace furlong
