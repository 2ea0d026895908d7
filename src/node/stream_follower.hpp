#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "node/feed_queue.hpp"
#include "os/two_thread_lock.hpp"
#include "protocol/publisher/publisher_core.hpp"
#include "protocol/receiver/receiver_loop.hpp"

namespace furlong {

// Runs a standby's receiver and election on the sender thread, which is otherwise idle. Its host's readers and its
// takeover then do not depend on how often, or how fast, the feed's thread calls.
//
// From start until it has taken over, this thread owns the transport and the PublisherCore, and the feed's thread
// passes it a FeedQueue. For a call that the queue does not take, the feed's thread borrows the core under a lock that
// no system call holds, except in a takeover. At all other times the feed's thread owns both, and needs no lock.
class StreamFollower {
 public:
  StreamFollower(const LoopContext& context, PublisherCore& core, bool is_feed_shared)
      : core_(core),
        queue_(context.config, kQueueCapacity, is_feed_shared),
        loop_(context, *this, core.get_receiver()) {}

  // For the feed's thread.
  void start() noexcept {
    queue_.close();
    publish_status();
    is_running_.store(true, std::memory_order_release);
  }
  [[nodiscard]] bool is_running() const noexcept { return is_running_.load(std::memory_order_acquire); }
  [[nodiscard]] FeedQueue& get_queue() noexcept { return queue_; }
  // The core then has every call. The last ones can have been queued during the takeover.
  [[nodiscard]] std::unique_lock<TwoThreadLock> lock_core() noexcept {
    auto lock = is_running() ? std::unique_lock(lock_) : std::unique_lock<TwoThreadLock>();
    if (!queue_.is_empty()) [[unlikely]]
      queue_.admit_calls(core_.get_admission());
    return lock;
  }
  // Relieves the other thread of the queued calls if it is behind, and is in a system call.
  void try_admit_backlog() noexcept {
    if (queue_.get_update_count() < kMinBacklogCount) return;
    if (const std::unique_lock lock(lock_, std::try_to_lock); lock) queue_.admit_calls(core_.get_admission());
  }
  [[nodiscard]] StandbyReadiness get_readiness() const noexcept {
    return is_running() ? readiness_.load(std::memory_order_relaxed) : core_.get_readiness();
  }
  [[nodiscard]] std::uint64_t get_reset_count() const noexcept {
    return is_running() ? reset_count_.load(std::memory_order_relaxed) : core_.get_admission().get_reset_count();
  }

  // A takeover writes its backlog on the sender thread, and calls send_batch between the slices, so that the other
  // hosts can start on it. Call this before start.
  void set_batch_sender(std::function<void()> send_batch) noexcept { send_batch_ = std::move(send_batch); }
  // For the sender thread, while is_running. Never blocks. Returns whether it did any work.
  bool run_pass() noexcept {
    const bool has_work = loop_.poll();
    if (has_taken_over_) is_running_.store(false, std::memory_order_release);
    return has_work;
  }

 private:
  friend class ReceiverLoop<StreamFollower>;
  friend struct LoopContext;

  // A scheduler's time slice at 10M updates/s, for which this thread may lose its CPU.
  static constexpr std::uint64_t kQueueCapacity = 1U << 16U;
  static constexpr std::uint64_t kMinBacklogCount = 1024;  // More than arrive between two of its polls at that rate.
  // An idle pass that took the lock would move the core's cache lines away from the feed's thread.
  static constexpr std::int64_t kIdleLockIntervalNs = 10 * kMicrosecondNs;

  void call_with_lock(const auto& function) noexcept {
    const std::scoped_lock lock(lock_);
    function();
  }
  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
    const std::scoped_lock lock(lock_);
    core_.on_datagrams(batch, source, now_ns);
    next_idle_lock_ns_ = kNoTimeNs;
  }
  bool on_live_socket_drained(std::int64_t now_ns) noexcept {
    if (now_ns < next_idle_lock_ns_) return false;
    const std::scoped_lock lock(lock_);
    const bool has_work = core_.on_live_socket_drained(now_ns);
    if (!has_work) next_idle_lock_ns_ = now_ns + kIdleLockIntervalNs;
    return has_work;
  }
  bool write_held_updates(std::int64_t now_ns) noexcept {
    const std::scoped_lock lock(lock_);
    return core_.write_held_updates(now_ns);
  }
  void poll(std::int64_t /*now_ns*/) noexcept {
    const std::scoped_lock lock(lock_);
    queue_.admit_calls(core_.get_admission());
    core_.set_backlog_observer(send_batch_ ? &send_batch_ : nullptr);
    core_.poll(get_time_ns());
    core_.set_backlog_observer(nullptr);  // The feed's thread can start an epoch too.
    publish_status();
  }
  void publish_status() noexcept {
    has_taken_over_ = core_.is_active();
    readiness_.store(core_.get_readiness(), std::memory_order_relaxed);
    reset_count_.store(core_.get_admission().get_reset_count(), std::memory_order_relaxed);
  }

  PublisherCore& core_;
  std::atomic<bool> is_running_ = false;
  std::atomic<StandbyReadiness> readiness_ = StandbyReadiness::kNoStream;
  std::atomic<std::uint64_t> reset_count_ = 0;
  FeedQueue queue_;
  alignas(128) TwoThreadLock lock_;                 // Apart from is_running_, which an idle follower loads in a loop.
  alignas(128) ReceiverLoop<StreamFollower> loop_;  // The feed's thread does not read from here on.
  std::int64_t next_idle_lock_ns_ = kNoTimeNs;
  bool has_taken_over_ = false;
  std::function<void()> send_batch_;
};

}  // namespace furlong
