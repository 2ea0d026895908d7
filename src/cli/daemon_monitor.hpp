#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>

#include "config/config.hpp"
#include "node/loop_progress.hpp"
#include "node/metrics.hpp"
#include "os/service_notification.hpp"

namespace furlong {

// A thread that does everything in a daemon that could block, and another that feeds the watchdog for as long as the
// main loop makes progress.
class DaemonMonitor {
 public:
  struct Options {
    std::function<void()> periodic_task;        // It runs every 100 ms, and may block.
    std::function<bool()> check_progress;       // For a daemon that does not call report_progress. It must not block.
    std::shared_ptr<RunningFile> running_file;  // Of a daemon that serves several streams.
  };

  // Construct it before the main thread is pinned, since a new thread inherits the affinity. `config` and `host` must
  // outlive this object.
  DaemonMonitor(const Config& config, const HostConfig& host, Role role, Options options = {});

  void report_ready();
  void report_progress() noexcept { progress_.report_pass(); }

 private:
  void run_thread(const std::stop_token& stop_token);
  void start_exporter();

  LoopProgress progress_;
  const Config& config_;
  const HostConfig& host_;
  Role role_;
  Options options_;
  ServiceNotifier notifier_;
  bool is_exporting_ = false;
  bool has_exporter_failed_ = false;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool is_ready_ = false;
  std::jthread thread_;  // Last, so that it stops first.
};

}  // namespace furlong
