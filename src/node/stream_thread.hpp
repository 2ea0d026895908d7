#pragma once

#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "node/epoll_poller.hpp"
#include "node/shared_ports.hpp"

namespace furlong {

// A thread that runs one role's loops of several streams. Other threads add and remove them.
class StreamThread {
 public:
  struct Options {
    const char* name;     // Of the thread.
    const char* cpu_key;  // The setting of `cpu`, for an error.
    int cpu = -1;
    // Empty: it blocks until a stream needs a turn.
    std::optional<IdleStrategy> idle_strategy;
    std::int64_t idle_sleep_ns = 0;
  };

  // `ports` outlives it. Throws std::runtime_error.
  StreamThread(SharedPorts& ports, const Options& options);
  StreamThread(const StreamThread&) = delete;
  StreamThread& operator=(const StreamThread&) = delete;
  ~StreamThread();

  // Both return once the thread has made the change. `groups` are the sockets of task.transport.
  void add_task(StreamTask& task, const ChannelSockets& groups);
  void remove_task(StreamTask& task, const ChannelSockets& groups) noexcept;

  [[nodiscard]] StreamScheduler& get_scheduler() noexcept { return scheduler_; }
  [[nodiscard]] const SharedPorts& get_ports() const noexcept { return ports_; }
  // A round ends at least every 50 ms, unless a stream hangs. Any thread may call these.
  [[nodiscard]] bool has_finished_round() const noexcept { return has_finished_round_.load(std::memory_order_relaxed); }
  void forget_rounds() noexcept { has_finished_round_.store(false, std::memory_order_relaxed); }

 private:
  void run_between_rounds(std::packaged_task<void()> command);
  void run_rounds(const Options& options, const std::stop_token& stop_token) noexcept;

  SharedPorts& ports_;
  HostClock clock_;
  EpollPoller poller_;
  StreamScheduler scheduler_;
  std::mutex command_mutex_;            // Among the callers. The thread never takes it.
  std::packaged_task<void()> command_;  // It belongs to the thread while has_command_.
  std::atomic<bool> has_command_{false};
  std::atomic<bool> has_finished_round_{false};
  std::jthread thread_;
};

}  // namespace furlong
