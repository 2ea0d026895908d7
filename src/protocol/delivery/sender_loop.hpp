#pragma once

#include "protocol/delivery/sender.hpp"
#include "protocol/loop_context.hpp"

namespace furlong {

// The sender thread's loop.
class SenderLoop {
 public:
  SenderLoop(const LoopContext& context, Sender& sender) noexcept : context_(context), sender_(sender) {}

  // One pass, which never blocks. Returns whether it sent anything.
  bool poll() noexcept {
    const std::int64_t now_ns = context_.clock.read_time_ns();
    // A pass that sent is followed by the next at once, so one clock reading serves both.
    if (has_sent_) context_.counters[Counter::kSenderMaxDutyCycleNs].raise_to(now_ns - pass_start_ns_);
    pass_start_ns_ = now_ns;
    has_sent_ = sender_.poll(now_ns);
    if (now_ns >= next_receive_ns_) {
      next_receive_ns_ = now_ns + kReceiveIntervalNs;
      context_.receive_once(Channel::kControl, sender_);
    }
    return has_sent_;
  }

 private:
  static constexpr std::int64_t kReceiveIntervalNs = 200 * kMicrosecondNs;

  LoopContext context_;
  Sender& sender_;
  std::int64_t pass_start_ns_ = kNoTimeNs;
  std::int64_t next_receive_ns_ = kNoTimeNs;
  bool has_sent_ = false;
};

}  // namespace furlong
