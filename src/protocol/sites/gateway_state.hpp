#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "core/no_time.hpp"
#include "furlong/update.hpp"

namespace furlong {

// All that a gateway host's writing thread and its Gateway's thread share, besides the segment.
class GatewayState {
 public:
  // A remote gateway sends until then. Its LinkSelector renews it, so it ends if the writing thread stalls.
  std::atomic<std::int64_t> active_until_ns{kNoTimeNs};
  // False while no host of a remote site takes the stream.
  std::atomic<bool> is_stream_needed{false};

  // Hosts behind this gateway follow `epoch`. Its Receiver does so too, and thereby tells the publishers, which move
  // above an epoch whose publisher died.
  void report_epoch(const Epoch& epoch) noexcept {
    const std::scoped_lock lock(mutex_);
    epoch_ = epoch;
    has_epoch_.store(true, std::memory_order_relaxed);
  }
  [[nodiscard]] std::optional<Epoch> take_epoch() noexcept {
    if (!has_epoch_.load(std::memory_order_relaxed)) [[likely]]
      return std::nullopt;
    const std::scoped_lock lock(mutex_);
    has_epoch_.store(false, std::memory_order_relaxed);
    return epoch_;
  }

 private:
  std::mutex mutex_;
  Epoch epoch_;
  std::atomic<bool> has_epoch_{false};
};

}  // namespace furlong
