#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "core/no_time.hpp"
#include "protocol/status_message.hpp"

namespace furlong {

// All that a gateway host's writing thread and its Gateway's thread share, besides the segment.
class GatewayState {
 public:
  // A remote gateway sends until then. Its LinkSelector renews it, so it ends if the writing thread stalls.
  std::atomic<std::int64_t> active_until_ns{kNoTimeNs};
  // False while no host of a remote site takes the stream.
  std::atomic<bool> is_stream_needed{false};

  // What the hosts behind this gateway know. Its Receiver passes that on to the publishers, which move above an epoch
  // whose publisher died, and above a generation that those hosts would not leave.
  void report_highest(const HighestKnown& highest) noexcept {
    const std::scoped_lock lock(mutex_);
    highest_ = highest;
    has_report_.store(true, std::memory_order_relaxed);
  }
  [[nodiscard]] std::optional<HighestKnown> take_report() noexcept {
    if (!has_report_.load(std::memory_order_relaxed)) [[likely]]
      return std::nullopt;
    const std::scoped_lock lock(mutex_);
    has_report_.store(false, std::memory_order_relaxed);
    return highest_;
  }

 private:
  std::mutex mutex_;
  HighestKnown highest_;
  std::atomic<bool> has_report_{false};
};

}  // namespace furlong
