#pragma once

#include <memory>

#include "config/config.hpp"
#include "feed/feed_source.hpp"
#include "metrics/busy_timer.hpp"
#include "node/idle.hpp"
#include "node/publisher_node.hpp"
#include "protocol/delivery/backlog_pacer.hpp"

namespace furlong {

// The loop of `furlong publisher`: it passes the configured feed to a PublisherNode.
class FeedPublisher {
 public:
  // Loads a feed file, so that neither its errors nor its loading time affect the stream. The arguments must outlive
  // it.
  FeedPublisher(const Config& config, const HostConfig& host);

  // Opens the segment and the sockets, and pins the calling thread. Call it before the functions below.
  void start();
  // The critical path: it neither allocates nor logs. Throws std::runtime_error if the segment file was removed.
  void poll_feed();
  // As of the last reload.
  [[nodiscard]] bool has_standby_host() const {
    return furlong::has_standby_host(node_->get_host().get_context().config);
  }
  // Polls until a standby has taken over, for at most a second.
  void hand_over();
  // For another thread: logs refusals, and keeps the lines on their interfaces.
  void maintain_feed();

 private:
  const Config& config_;
  const HostConfig& host_;
  bool is_feed_shared_;
  std::uint64_t reset_count_ = 0;
  std::unique_ptr<PublisherNode> node_;
  std::unique_ptr<FeedSource> source_;  // It may refer to the node's counters.
  Idler idler_;
  BacklogPacer pacer_{host_.ring_slots};
  BusyTimer busy_timer_{DaemonThread::kPublisher};
  bool is_source_started_ = false;
  bool is_interruption_logged_ = false;
  PublishResult logged_rejection_ = PublishResult::kAccepted;
};

}  // namespace furlong
