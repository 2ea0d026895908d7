#pragma once

#include <optional>

#include "protocol/host_context.hpp"
#include "protocol/publisher/stall_detector.hpp"
#include "protocol/receiver/receiver.hpp"

namespace furlong {

// Decides when a standby starts an epoch. Only availability depends on it: two live epochs both carry true prices.
class TakeoverPolicy {
 public:
  struct Situation {
    FeedPosition own_feed;
    std::int64_t feed_arrival_ns = kNoTimeNs;  // Of the newest feed message.
    bool can_cover = false;                    // A takeover would not be a feed gap.
  };

  TakeoverPolicy(const HostContext& context, const Receiver& receiver, const SegmentWriter& writer);

  [[nodiscard]] bool is_sole_publisher() const noexcept { return publishers_.size() == 1; }

  void on_status(const Message& message, const FeedPosition& own_feed, std::int64_t now_ns) noexcept;
  void on_step_down(std::int64_t now_ns) noexcept;
  // Call it after draining the sockets.
  [[nodiscard]] bool is_takeover_due(const Situation& situation, std::int64_t now_ns) noexcept;

 private:
  void track_epoch(const FeedPosition& own_feed) noexcept;
  [[nodiscard]] std::int64_t get_rank() const noexcept;

  HostContext context_;
  const Receiver& receiver_;
  const SegmentWriter& writer_;
  std::vector<std::uint32_t> publishers_;
  Epoch epoch_;
  StallDetector published_;  // Believes anyone.
  // Does not believe the active publisher's host, which may be publishing to hosts that it cannot give a snapshot.
  StallDetector delivered_;
  std::int64_t last_check_ns_ = kNoTimeNs;
  std::int64_t feed_arrival_ns_ = kNoTimeNs;
  std::int64_t feed_silence_ns_ = 0;  // Time that this process has run since feed_arrival_ns_ last changed.
  std::int64_t own_server_heard_ns_ = kNoTimeNs;
  std::int64_t handover_request_ns_ = kNoTimeNs;
  std::int64_t step_down_ns_ = kNoTimeNs;
  std::int64_t backoff_ns_ = 0;
};

}  // namespace furlong
