#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

#include "backtest/private_host.hpp"
#include "core/partition_rule.hpp"

namespace furlong {

// Publishes the entries of one trace on a PrivateHost of its own, and advances the backtest's clock to their times.
class TracePlayer {
 public:
  struct Options {
    std::uint32_t max_instruments = 0;
    std::int64_t max_age_ns = 0;
    PartitionRule rule;
    std::uint32_t partition = 0;
  };

  // now_ns is the clock, and outlives this object.
  TracePlayer(std::unique_ptr<Trace> trace, const Options& options, std::int64_t& now_ns);

  // Installs the first table. It precedes publish_next_entries.
  void publish_start();
  // One marker, feed gap or snapshot, or the updates up to deadline_ns. Throws std::runtime_error at bad input.
  void publish_next_entries(std::int64_t deadline_ns);

  [[nodiscard]] bool has_started() const noexcept { return host_.get_position().epoch != Epoch{}; }
  [[nodiscard]] bool has_entry() { return input_.has_entry(); }
  // has_entry must be true.
  [[nodiscard]] std::int64_t get_entry_time_ns() const noexcept { return start_time_ns_ + input_.get_time_ns(); }
  [[nodiscard]] PrivateHost& get_host() noexcept { return host_; }
  [[nodiscard]] Trace& get_trace() const noexcept { return trace_; }

  // Updates are published in batches for speed. Until one has been read, the clock is the time of the update that the
  // subscriber has reached, so that no callback sees a later time or state.
  [[nodiscard]] bool has_batch() const noexcept { return !batch_times_ns_.empty(); }
  [[nodiscard]] std::int64_t get_batch_time_ns(std::uint64_t sequence) const noexcept {
    return batch_times_ns_[std::max(sequence, batch_first_sequence_) - batch_first_sequence_];
  }
  void forget_batch() noexcept { batch_times_ns_.clear(); }

 private:
  void check_partition(const Update& entry) const;
  void publish_batch(std::int64_t deadline_ns);
  void publish_live_marker();
  void install_snapshot(bool is_after_gap);

  Trace& trace_;  // Owned by input_.
  TraceCursor input_;
  std::int64_t start_time_ns_;
  PartitionRule rule_;
  std::uint32_t partition_;
  std::int64_t& now_ns_;
  PrivateHost host_;
  std::vector<std::int64_t> batch_times_ns_;
  std::uint64_t batch_first_sequence_ = 0;
};

}  // namespace furlong
