#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "core/time_source.hpp"
#include "protocol/streams/stream_transport.hpp"

namespace furlong {

// Watches a thread's sockets: the multiplexer's, and the groups of the thread's streams.
class SocketPoller {
 public:
  virtual ~SocketPoller() = default;

  // Never blocks. Sets the readable flag of each stream's channel that has a datagram. Returns whether a socket of the
  // multiplexer has one.
  virtual bool find_readable_sockets() noexcept = 0;
  // Returns when any socket has a datagram, after interrupt_wait, or after timeout_ns.
  virtual void wait_for_sockets(std::int64_t timeout_ns) noexcept = 0;
  // Any thread may call it.
  virtual void interrupt_wait() noexcept = 0;
};

// One stream's loop.
struct StreamTask {
  StreamTransport& transport;
  // One pass. Returns whether it did any work. If not, it calls transport.wait_for_datagram, unless it needs another.
  std::function<bool()> run_pass;
};

// Runs the loops of several streams on one thread.
//
// Invariant: each round gives a turn to every stream that has a datagram or a due timer, and none to any other. A turn
// is one pass, which is repeated for a backlog while that takes less than the previous round's longest pass. So streams
// share the thread by time, however much input each has and however much one pass does.
class StreamScheduler {
 public:
  // The arguments outlive this object.
  StreamScheduler(PortMultiplexer& multiplexer, SocketPoller& poller, const TimeSource& clock) noexcept
      : multiplexer_(multiplexer), poller_(poller), clock_(clock) {}

  // Between two rounds.
  void add_task(StreamTask& task) { tasks_.push_back(&task); }
  void remove_task(StreamTask& task) noexcept { std::erase(tasks_, &task); }
  [[nodiscard]] bool has_tasks() const noexcept { return !tasks_.empty(); }

  // Never blocks. Returns whether any stream did work.
  bool run_round();
  // Blocks until a stream needs a turn, for at most max_timeout_ns.
  void wait_for_work(std::int64_t max_timeout_ns) noexcept;
  // Any thread may call it, after it has given a stream of this one a datagram.
  void end_wait() noexcept {
    if (is_waiting_ && is_waiting_.exchange(false)) poller_.interrupt_wait();
  }

  [[nodiscard]] PortMultiplexer& get_multiplexer() const noexcept { return multiplexer_; }
  [[nodiscard]] const TimeSource& get_clock() const noexcept { return clock_; }

 private:
  void poll_sockets() noexcept;

  PortMultiplexer& multiplexer_;
  SocketPoller& poller_;
  const TimeSource& clock_;
  std::vector<StreamTask*> tasks_;
  std::int64_t longest_pass_ns_ = 0;  // Of the last round.
  std::atomic<bool> is_waiting_{false};
};

}  // namespace furlong
