#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "backtest/bound_clock.hpp"
#include "backtest/private_host.hpp"
#include "furlong/backtest.hpp"

namespace furlong {

// Owns the recorded clock, and publishes the next entries of a trace whenever the subscriber has read the earlier ones.
class BacktestCore {
 public:
  BacktestCore(std::unique_ptr<Trace> trace, const BacktestOptions& options,
               const SubscriberOptions& subscriber_options);

  // acts_between_polls: the program may look at the clock or the state outside its callbacks.
  [[nodiscard]] bool advance_clock(std::int64_t timeout_ns, bool acts_between_polls);
  [[nodiscard]] Subscriber& get_subscriber() noexcept { return subscriber_; }
  [[nodiscard]] Trace& get_trace() const noexcept { return trace_; }

 private:
  [[nodiscard]] std::int64_t read_clock() const noexcept;
  void publish_next_entries(std::int64_t deadline_ns);
  void publish_batch(std::int64_t deadline_ns);
  void publish_live_marker();
  void install_snapshot(bool is_after_gap);

  Trace& trace_;  // Owned by input_.
  TraceCursor input_;
  std::int64_t start_time_ns_;
  std::int64_t now_ns_;
  std::int64_t poll_interval_ns_;
  bool allows_long_batches_;  // Callbacks cannot tell how updates are divided into batches.
  // Updates are published in batches for speed. Until one has been read, the clock is the time of the update that the
  // subscriber has reached, so that no callback sees a later time or state.
  std::vector<std::int64_t> batch_times_ns_;
  std::uint64_t batch_first_sequence_ = 0;
  BoundClock clock_{[this] { return read_clock(); }};
  std::unique_ptr<PrivateHost> host_;
  Subscriber subscriber_;
};

}  // namespace furlong
