#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "backtest/bound_clock.hpp"
#include "backtest/trace_player.hpp"
#include "furlong/backtest.hpp"

namespace furlong {

// Owns the recorded clock, and publishes the next entries of its traces whenever the subscriber has read the earlier
// ones.
class BacktestCore {
 public:
  // `traces` has one for each partition of `rule`. Some, but not all, may be null.
  BacktestCore(std::vector<std::unique_ptr<Trace>> traces, const PartitionRule& rule, const BacktestOptions& options,
               const SubscriberOptions& subscriber_options);

  // acts_between_polls: the program may look at the clock or the state outside its callbacks.
  [[nodiscard]] bool advance_clock(std::int64_t timeout_ns, bool acts_between_polls);
  [[nodiscard]] Subscriber& get_subscriber() noexcept { return subscriber_; }
  [[nodiscard]] Trace& get_trace() const noexcept { return players_.front()->get_trace(); }

 private:
  [[nodiscard]] std::int64_t read_clock() const noexcept;
  [[nodiscard]] bool advance_partitions(std::int64_t timeout_ns);
  bool publish_heartbeats(std::int64_t step_ns);

  std::int64_t now_ns_ = 0;
  std::int64_t max_age_ns_;
  std::int64_t poll_interval_ns_;
  bool allows_long_batches_;                           // Callbacks cannot tell how updates are divided into batches.
  std::vector<std::unique_ptr<TracePlayer>> players_;  // By partition. Null for one without files.
  std::int64_t heartbeat_ns_ = now_ns_;                // Of the last publish_heartbeats, or the start.
  BoundClock clock_{[this] { return read_clock(); }};
  Subscriber subscriber_;
};

}  // namespace furlong
