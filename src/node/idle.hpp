#pragma once

#include <pthread.h>

#include <cstdint>
#include <utility>

#include "protocol/cluster_config.hpp"

namespace furlong {

// Restricts `thread` to `cpu`; -1 does nothing. `key` names the setting in the error. Threads that it
// starts later inherit the restriction. Throws std::runtime_error.
void pin_thread(int cpu, const char* key, pthread_t thread = pthread_self());

// Warns if a sending thread that the caller starts would inherit the only CPU of a spinning one.
void check_sender_affinity(const HostConfig& host);

// For a daemon that sleeps, and so shares CPUs with the host's readers. It lowers the nice value of the calling thread,
// and of those that it starts later, by 10 if the process may. Twenty readers would otherwise take most of a saturated
// host's CPU time, to replay a ring that then stays late (journal/writer-priority.md).
void raise_daemon_priority(const HostConfig& host) noexcept;

// What a polling loop does after an iteration without work. Construct it on the thread that uses it.
//
// kSleep is a timed sleep rather than a blocking receive: the kernel wakes a blocked receiver on the core that
// delivers the datagram, which on a shared machine is the sender's.
class Idler {
 public:
  Idler(IdleStrategy strategy, std::int64_t sleep_ns) noexcept;

  void wait() const noexcept;

 private:
  IdleStrategy strategy_;
  std::int64_t sleep_ns_;
};

// An Idler for a loop that can block on its sockets. With kSleep it does so while datagrams are further apart than one
// sleep, and otherwise sleeps, so that it wakes neither without work nor for every datagram of a dense stream.
class BlockingIdler {
 public:
  BlockingIdler(IdleStrategy strategy, std::int64_t sleep_ns) noexcept
      : idler_(strategy, sleep_ns), sleep_ns_(sleep_ns), is_spinning_(strategy == IdleStrategy::kSpin) {}

  // Returns has_work.
  bool record_pass(bool has_work) noexcept {
    should_sleep_ = should_sleep_ || (has_work && was_wait_short_);
    return has_work;
  }

  // block() returns when a socket has a datagram or a timer is due.
  template <typename Block>
  void wait(Block block) noexcept {
    if (is_spinning_ || std::exchange(should_sleep_, false)) return idler_.wait();
    const std::int64_t start_ns = get_time_ns();
    block();
    should_sleep_ = was_wait_short_ = get_time_ns() - start_ns < sleep_ns_;
  }

 private:
  Idler idler_;
  std::int64_t sleep_ns_;
  bool is_spinning_;
  bool should_sleep_ = false;
  bool was_wait_short_ = false;  // The last blocking one.
};

}  // namespace furlong
