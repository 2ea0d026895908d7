#pragma once

#include <utility>

#include "protocol/delivery/sender.hpp"
#include "protocol/loop_context.hpp"

namespace furlong {

// The sender thread's loop.
class SenderLoop {
 public:
  // mirror_sender is null unless this thread also serves the mirror group.
  SenderLoop(const LoopContext& context, Sender& sender, Sender* mirror_sender = nullptr) noexcept
      : context_(context), sender_(sender), next_sender_(&sender), other_sender_(mirror_sender) {}

  // One pass, which never blocks. Returns whether it sent anything.
  bool poll() noexcept {
    const std::int64_t now_ns = context_.clock.read_time_ns();
    // A pass that sent is followed by the next at once, so one clock reading serves both.
    if (has_sent_) {
      context_.counters[Counter::kSenderMaxDutyCycleNs].raise_to(now_ns - pass_start_ns_);
      context_.counters.add_busy_time(DaemonThread::kSender, now_ns - pass_start_ns_);
    }
    pass_start_ns_ = now_ns;
    has_sent_ = poll_next_sender(now_ns) || (other_sender_ != nullptr && poll_next_sender(now_ns));
    if (now_ns >= next_receive_ns_) {
      next_receive_ns_ = now_ns + kReceiveIntervalNs;
      context_.receive_once(Channel::kControl, sender_);
    }
    return has_sent_;
  }

 private:
  static constexpr std::int64_t kReceiveIntervalNs = 200 * kMicrosecondNs;

  // The paths take turns. One that holds a batch keeps its turn, so that the next update completes that batch.
  bool poll_next_sender(std::int64_t now_ns) noexcept {
    const bool has_sent = next_sender_->poll(now_ns);
    if (other_sender_ != nullptr && !next_sender_->is_holding_batch()) std::swap(next_sender_, other_sender_);
    return has_sent;
  }

  LoopContext context_;
  Sender& sender_;
  Sender* next_sender_;
  Sender* other_sender_;
  std::int64_t pass_start_ns_ = kNoTimeNs;
  std::int64_t next_receive_ns_ = kNoTimeNs;
  bool has_sent_ = false;
};

}  // namespace furlong
