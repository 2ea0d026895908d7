#pragma once

#include "protocol/publisher/publisher_core.hpp"
#include "protocol/receiver/receiver_loop.hpp"

namespace furlong {

// The publishing thread's work between feed messages. A standby runs a receiver's loop. The active publisher leaves
// the groups, and reads only its control channel.
class PublisherLoop {
 public:
  PublisherLoop(const LoopContext& context, PublisherCore& core)
      : context_(context), core_(core), standby_loop_(context, core, core.get_receiver()) {}

  // Call it after each PublisherCore::publish. It runs a pass if one is due.
  void on_feed_message(std::int64_t now_ns) noexcept {
    has_new_feed_message_ = true;
    poll_if_due(now_ns);
  }
  // The same for a caller that polls only when its feed has nothing.
  void poll_if_due(std::int64_t now_ns) noexcept {
    if (now_ns >= next_pass_ns_) [[unlikely]]
      run_pass();
  }
  // Never blocks. Returns whether it did any work.
  bool poll() noexcept;

 private:
  bool run_pass() noexcept;

  LoopContext context_;
  PublisherCore& core_;
  ReceiverLoop<PublisherCore> standby_loop_;
  std::int64_t next_pass_ns_ = kNoTimeNs;
  bool has_new_feed_message_ = false;  // Since the last poll.
  bool has_work_ = false;              // In the last pass.
};

}  // namespace furlong
