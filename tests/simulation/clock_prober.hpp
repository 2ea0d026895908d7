#pragma once

#include <map>
#include <set>

#include "simulation/host.hpp"

namespace furlong::simulation {

// The faults of the path that one publisher's clock probes and their replies take.
struct ProbePath {
  std::int64_t fault_end_ns = 0;
  std::int64_t loss_percent = 0;
  std::int64_t max_probe_delay_ns = 0;
  std::int64_t max_reply_delay_ns = 0;
};

// Probes the clocks of the feed's senders, for the lifetime of one publisher's process.
class ClockProber {
 public:
  ClockProber(const FeedModel& feed, Host& host, Random& random) : feed_(feed), host_(host), random_(random) {}

  // The next round probes its sender. For a new session, that round is due at once.
  void record_item(const FeedItem& item);
  // Sends the probes that are due, and passes the replies that have arrived to the publisher.
  void poll(const ProbePath& path, std::int64_t now_ns);

 private:
  const FeedModel& feed_;
  Host& host_;
  Random& random_;
  std::set<std::uint32_t> run_indexes_;  // Of the items since the last round.
  std::set<std::uint32_t> known_run_indexes_;
  std::int64_t next_round_ns_ = 0;
  std::multimap<std::int64_t, SourceClockSample> replies_;  // By the time of their arrival.
};

}  // namespace furlong::simulation
