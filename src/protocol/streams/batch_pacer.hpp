#pragma once

#include <algorithm>
#include <utility>

#include "core/no_time.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// Limits a sender's datagrams, since a receiver's thread pays about 2 us for each, whichever of its streams sent it
// (journal/many-streams.md). An update that follows a quiet interval is not delayed.
//
// Invariant: two batches with updates are batch_interval_ns apart, unless the rate gives them kTargetUpdateCount
// sooner.
class BatchPacer {
 public:
  explicit BatchPacer(const ClusterConfig& config) noexcept : interval_ns_(config.batch_interval_ns) {}

  // For a batch that ends before next_sequence. Returns when the next may be encoded.
  [[nodiscard]] std::int64_t record_batch(std::uint64_t next_sequence, std::int64_t now_ns) noexcept {
    if (interval_ns_ == 0 || next_sequence == next_sequence_) return kNoTimeNs;
    const std::uint64_t update_count = next_sequence - std::exchange(next_sequence_, next_sequence);
    const std::int64_t elapsed_ns = std::min(now_ns - std::exchange(batch_ns_, now_ns), interval_ns_);
    const auto target_ns = static_cast<std::int64_t>(kTargetUpdateCount * elapsed_ns / update_count);
    return now_ns + std::min(interval_ns_, target_ns);
  }

  // The least time from the end of that wait to the heartbeat that reveals a lost batch.
  [[nodiscard]] std::int64_t get_min_repeat_interval_ns() const noexcept { return interval_ns_; }

 private:
  static constexpr std::uint64_t kTargetUpdateCount = 128;

  std::int64_t interval_ns_;
  std::uint64_t next_sequence_ = 0;
  std::int64_t batch_ns_ = kNoTimeNs;
};

}  // namespace furlong
