#pragma once

#include <pthread.h>

#include <cstdint>

#include "protocol/cluster_config.hpp"

namespace furlong {

// Restricts `thread` to `cpu`; -1 does nothing. `key` names the setting in the error. Threads that it
// starts later inherit the restriction. Throws std::runtime_error.
void pin_thread(int cpu, const char* key, pthread_t thread = pthread_self());

// Warns if a sending thread that the caller starts would inherit the only CPU of a spinning one.
void check_sender_affinity(const HostConfig& host);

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

}  // namespace furlong
