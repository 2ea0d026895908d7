#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/sequencer/feed_admission.hpp"
#include "protocol/sequencer/update_check.hpp"

namespace furlong {

// A feed call: one message, a batch with one update for each message, or a heartbeat, which is a batch without any.
struct FeedCall {
  const FeedBatch& batch;  // A copy's wide loads would wait for the caller's narrow stores.
  bool is_one_message = false;

  [[nodiscard]] std::uint64_t get_end_sequence() const noexcept {
    return batch.first_sequence + (is_one_message ? 1 : batch.updates.size());
  }
  PublishResult admit_to(FeedAdmission& admission, std::int64_t now_ns) const noexcept {
    if (!is_one_message) return admission.admit_batch(batch, now_ns);
    const auto& [session_start_ns, sequence, feed_time_ns, arrival_time_ns, updates] = batch;
    return admission.admit_message({session_start_ns, sequence, feed_time_ns, arrival_time_ns, updates}, now_ns);
  }
};

// Passes a standby's feed calls to its FeedAdmission on another thread, without a lock (journal/feed-queue.md).
//
// It takes only a call whose result the caller can know by itself: a valid one that follows the previous call, or
// repeats an earlier one. Every other call goes to the admission directly, after the queued ones.
//
// Invariant: the admission gets the messages in the order of the calls, none with a later time than its own. If the
// stream or a reset makes it refuse one, the queue takes no more until a direct call has been accepted.
class FeedQueue {
 public:
  // `capacity` is a power of two. is_feed_shared is as in FeedAdmission.
  FeedQueue(const ClusterConfig& config, std::uint64_t capacity, bool is_feed_shared)
      : config_(config), calls_(capacity), updates_(capacity), max_merged_feed_ns_(is_feed_shared ? 0 : kMaxMergedNs) {}

  // For the feed's thread. False, and changes nothing, if the call must be a direct one. Otherwise it is kAccepted.
  [[nodiscard]] bool push_call(const FeedCall& call, std::int64_t now_ns) noexcept {
    const FeedBatch& batch = call.batch;
    if (!is_open_.load(std::memory_order_relaxed) || batch.session_start_ns != session_start_ns_ ||
        !is_valid_arrival_time(batch.arrival_time_ns, now_ns)) [[unlikely]] {
      return false;
    }
    if (batch.first_sequence != next_sequence_) return is_repeat(call);
    const bool is_untimed = batch.feed_time_ns == kNoFeedTime && call.get_end_sequence() == next_sequence_;
    if (((batch.feed_time_ns < feed_time_ns_ || batch.feed_time_ns >= kMaxFeedTimeNs) && !is_untimed) ||
        check_updates(batch.updates, config_) != PublishResult::kAccepted) [[unlikely]] {
      return false;
    }
    const std::uint64_t index = call_end_.load(std::memory_order_relaxed);
    const std::uint64_t capacity = updates_.size();
    const std::uint64_t mask = capacity - 1;
    // A handler may publish heartbeats in a spin loop.
    if (const Entry& last = calls_[(index - 1) & mask]; call.get_end_sequence() == next_sequence_ &&
                                                        batch.feed_time_ns - last.feed_time_ns < kMaxMergedNs &&
                                                        batch.arrival_time_ns - last.arrival_time_ns < kMaxMergedNs) {
      return true;
    }
    // The updates of a call are contiguous.
    const std::uint64_t count = batch.updates.size();
    const std::uint64_t begin = (update_end_ & mask) + count > capacity ? (update_end_ | mask) + 1 : update_end_;
    // Acquire: the counterpart is the end of admit_calls.
    if (index - call_begin_.load(std::memory_order_acquire) == capacity ||
        begin + count - update_begin_.load(std::memory_order_acquire) > capacity) [[unlikely]] {
      return false;
    }
    // A store that misses the cache holds up the handler's own stores.
    __builtin_prefetch(&calls_[(index + kPrefetchDistance) & mask], 1);
    __builtin_prefetch(&updates_[(begin + count + kPrefetchDistance) & mask], 1);
    std::ranges::copy(batch.updates, &updates_[begin & mask]);
    update_end_ = begin + count;
    calls_[index & mask] = {batch.feed_time_ns, std::min(batch.arrival_time_ns, now_ns), update_end_,
                            static_cast<std::uint32_t>(count), call.is_one_message && count != 1};
    record_call(call);
    call_end_.store(index + 1, std::memory_order_release);  // The counterpart is the start of admit_calls.
    return true;
  }
  [[nodiscard]] bool is_empty() const noexcept {
    return call_end_.load(std::memory_order_relaxed) == call_begin_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t get_update_count() const noexcept {
    return update_end_ - update_begin_.load(std::memory_order_relaxed);
  }
  // For that thread, while it owns the admission and the queue is empty, after each direct call.
  void follow_call(const FeedCall& call, PublishResult result, const FeedAdmission& admission) noexcept;
  void close() noexcept { is_open_.store(false, std::memory_order_relaxed); }

  // For the thread that owns the admission.
  void admit_calls(FeedAdmission& admission) noexcept;

 private:
  // Calls within this time of each other are admitted as one, with the times of the first.
  static constexpr std::int64_t kMaxMergedNs = 20 * kMicrosecondNs;
  static constexpr std::uint64_t kPrefetchDistance = 32;

  struct Entry {
    std::int64_t feed_time_ns = 0;
    std::int64_t arrival_time_ns = 0;
    std::uint64_t update_end = 0;
    std::uint32_t update_count = 0;
    bool is_one_message = false;  // False also for a message of one update, which equals a batch.
  };

  [[nodiscard]] bool is_repeat(const FeedCall& call) const noexcept {
    const FeedBatch& batch = call.batch;
    return batch.first_sequence - 1 < next_sequence_ && call.get_end_sequence() <= next_sequence_ &&
           batch.feed_time_ns >= std::max<std::int64_t>(session_start_ns_, 1) &&
           (batch.feed_time_ns == message_time_ns_ ||
            (batch.feed_time_ns < message_time_ns_ && call.get_end_sequence() < next_sequence_));
  }
  void record_call(const FeedCall& call) noexcept {
    next_sequence_ = call.get_end_sequence();
    feed_time_ns_ = std::max(feed_time_ns_, call.batch.feed_time_ns);
    if (next_sequence_ != call.batch.first_sequence) message_time_ns_ = call.batch.feed_time_ns;
  }

  const ClusterConfig& config_;
  std::vector<Entry> calls_;
  std::vector<Update> updates_;
  std::int64_t max_merged_feed_ns_;  // Publishers compare the feed times of a shared feed exactly.
  std::int64_t session_start_ns_ = 0;
  std::atomic<bool> is_open_ = false;

  // The feed's thread writes these.
  alignas(128) std::atomic<std::uint64_t> call_end_ = 0;
  std::uint64_t update_end_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::int64_t feed_time_ns_ = 0;     // The latest of the session.
  std::int64_t message_time_ns_ = 0;  // That of its newest message.

  // The admission's owner writes these.
  alignas(128) std::atomic<std::uint64_t> call_begin_ = 0;
  std::atomic<std::uint64_t> update_begin_ = 0;
  std::uint64_t first_sequence_ = 0;  // Of the call at call_begin_.
};

}  // namespace furlong
