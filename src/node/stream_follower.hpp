#pragma once

#include <atomic>
#include <mutex>

#include "os/two_thread_lock.hpp"
#include "protocol/publisher/publisher_core.hpp"
#include "protocol/receiver/receiver_loop.hpp"

namespace furlong {

// Runs a standby's receiver and election on the sender thread, which is otherwise idle. Its host's readers and its
// takeover then do not depend on how often, or how fast, the feed's thread calls.
//
// From start until it has taken over, the two threads share the PublisherCore under a lock that no system call holds,
// and only this one uses the transport. At all other times the feed's thread owns both, and needs no lock.
class StreamFollower {
 public:
  StreamFollower(const LoopContext& context, PublisherCore& core)
      : core_(core), loop_(context, *this, core.get_receiver()) {}

  // For the feed's thread.
  void start() noexcept {
    publish_status();
    is_running_.store(true, std::memory_order_release);
  }
  [[nodiscard]] bool is_running() const noexcept { return is_running_.load(std::memory_order_acquire); }
  [[nodiscard]] std::unique_lock<TwoThreadLock> lock_core() noexcept {
    return is_running() ? std::unique_lock(lock_) : std::unique_lock<TwoThreadLock>();
  }
  // Runs work() on the core, and returns true, unless that would have to wait for the other thread.
  template <typename Work>
  bool try_use_core(Work work) noexcept {
    const auto lock = is_running() ? std::unique_lock(lock_, std::try_to_lock) : std::unique_lock<TwoThreadLock>();
    if (lock.mutex() != nullptr && !lock.owns_lock()) return false;
    work();
    return true;
  }
  [[nodiscard]] StandbyReadiness get_readiness() const noexcept {
    return is_running() ? readiness_.load(std::memory_order_relaxed) : core_.get_readiness();
  }
  [[nodiscard]] std::uint64_t get_reset_count() const noexcept {
    return is_running() ? reset_count_.load(std::memory_order_relaxed) : core_.get_admission().get_reset_count();
  }

  // For the sender thread, while is_running. Never blocks. Returns whether it did any work.
  bool run_pass() noexcept {
    const bool has_work = loop_.poll();
    if (has_taken_over_) is_running_.store(false, std::memory_order_release);
    return has_work;
  }

 private:
  friend class ReceiverLoop<StreamFollower>;
  friend struct LoopContext;

  // An idle pass that took the lock would move the core's cache lines away from the feed's thread.
  static constexpr std::int64_t kIdleLockIntervalNs = 10 * kMicrosecondNs;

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
  void poll(std::int64_t now_ns) noexcept {
    const std::scoped_lock lock(lock_);
    core_.poll(now_ns);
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
  alignas(128) TwoThreadLock lock_;                 // Apart from is_running_, which an idle follower loads in a loop.
  alignas(128) ReceiverLoop<StreamFollower> loop_;  // The feed's thread does not read from here on.
  std::int64_t next_idle_lock_ns_ = kNoTimeNs;
  bool has_taken_over_ = false;
};

}  // namespace furlong
