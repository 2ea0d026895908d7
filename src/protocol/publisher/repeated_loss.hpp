#pragma once

#include <algorithm>
#include <cstdint>

#include "segment/stream_state.hpp"

namespace furlong {

// Assigns StatedLoss::count to the losses of this publisher's handler. Each exceeds every count that the publisher
// knows at its sequence, and so invalidates all restatements there. The exception is a loss that another handler has
// stated within kSharedLossTimeoutNs, or that the stream has passed: both handlers then report one upstream loss.
class RepeatedLosses {
 public:
  static constexpr std::int64_t kSharedLossTimeoutNs = 50 * kMillisecondNs;

  // `known` is the session's highest loss. next_sequence is that of its own feed, and stream_sequence that of the
  // stream, or 0.
  void observe_loss(const StatedLoss& known, std::uint64_t next_sequence, std::uint64_t stream_sequence,
                    std::int64_t now_ns) noexcept {
    const bool is_recent = now_ns < timeout_end_ns_;
    if (!is_recent && stream_sequence <= observed_.sequence) end_shared_loss();
    if (known <= observed_ || next_sequence < known.sequence) return;
    is_series_ = is_recent && known.sequence == observed_.sequence;
    observed_ = known;
    timeout_end_ns_ = now_ns + kSharedLossTimeoutNs;
  }
  // Its handler's next loss is a new one.
  void end_shared_loss() noexcept { own_ = std::max(own_, observed_); }
  [[nodiscard]] StatedLoss count_own_loss(std::uint64_t next_sequence) noexcept {
    return own_ = {next_sequence, own_.sequence == next_sequence ? std::min(own_.count + 1, StatedLoss::kMaxCount) : 1};
  }
  // True while losses at one sequence follow each other within kSharedLossTimeoutNs.
  [[nodiscard]] bool is_in_series(std::int64_t now_ns) const noexcept { return is_series_ && now_ns < timeout_end_ns_; }

 private:
  StatedLoss observed_;  // The highest that its feed has reached.
  StatedLoss own_;       // The highest that its handler has stated, or can no longer share.
  std::int64_t timeout_end_ns_ = kNoTimeNs;
  bool is_series_ = false;
};

}  // namespace furlong
