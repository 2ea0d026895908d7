#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "furlong/feed_message.hpp"

namespace furlong {

// A call whose sequence is so far ahead that it may be misnumbered. Positions never decrease, so it waits until the
// feed's next call shows whether the numbering continues from it. It allocates only in its constructor.
class HeldJump {
 public:
  static constexpr std::size_t kMaxUpdateCount = 2048;  // More than a datagram has.

  HeldJump() { updates_.reserve(kMaxUpdateCount); }

  // `call` has at most kMaxUpdateCount updates.
  void hold_call(const FeedBatch& call, std::uint64_t message_count) noexcept {
    updates_.assign(call.updates.begin(), call.updates.end());
    call_ = call;
    call_.updates = updates_;
    message_count_ = message_count;
    precedes_loss_ = false;
  }
  // For a further part of the held datagram, which has its feed time. Both have one update for each message.
  [[nodiscard]] bool try_append_call(const FeedBatch& call) noexcept {
    if (call.feed_time_ns != call_.feed_time_ns || call.first_sequence != call_.first_sequence + message_count_ ||
        call.updates.empty() || updates_.size() + call.updates.size() > kMaxUpdateCount || precedes_loss_) {
      return false;
    }
    updates_.insert(updates_.end(), call.updates.begin(), call.updates.end());
    call_.updates = updates_;
    message_count_ += call.updates.size();
    return true;
  }
  // Updates after the held call are lost, so a feed gap must follow it too.
  void record_loss() noexcept { precedes_loss_ = true; }
  void clear() noexcept { message_count_ = 0; }

  [[nodiscard]] bool is_empty() const noexcept { return message_count_ == 0; }
  // Valid until the next hold_call.
  [[nodiscard]] const FeedBatch& get_call() const noexcept { return call_; }
  [[nodiscard]] std::uint64_t get_message_count() const noexcept { return message_count_; }
  [[nodiscard]] bool precedes_loss() const noexcept { return precedes_loss_; }

 private:
  std::vector<Update> updates_;
  FeedBatch call_;
  std::uint64_t message_count_ = 0;
  bool precedes_loss_ = false;
};

}  // namespace furlong
