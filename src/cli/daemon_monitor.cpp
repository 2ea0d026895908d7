#include "cli/daemon_monitor.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <optional>

#include "node/keepalive_thread.hpp"
#include "node/logging.hpp"
#include "node/version.hpp"
#include "transport/udp/address.hpp"

namespace furlong {

DaemonMonitor::DaemonMonitor(const Config& config, const HostConfig& host, Role role, Options options)
    : progress_(config.cluster), config_(config), host_(host), role_(role), options_(std::move(options)) {
  const bool names_stream = role == Role::kPublisher && config.cluster.shares_ports();
  configure_daemon_logging(
      fmt::format("{} {}{}", get_name(role), host.name, names_stream ? " " + config.cluster.stream : ""));
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
}

void DaemonMonitor::report_ready() {
  const std::scoped_lock lock(mutex_);
  is_ready_ = true;
  condition_.notify_one();
}

void DaemonMonitor::run_thread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "furlong-monitor");
  std::unique_lock lock(mutex_);
  if (!condition_.wait(lock, stop_token, [this] { return is_ready_; })) return;
  const bool has_one_stream = role_ == Role::kPublisher || !config_.cluster.shares_ports();
  spdlog::info("running: {}address={} directory={} version={} {}",
               has_one_stream ? "stream=" + config_.cluster.stream + " " : "", format_address(host_.address),
               host_.directory, get_version(), describe_formats());
  start_exporter();
  progress_.report_pass();
  std::optional<KeepaliveThread> keepalive(std::in_place, notifier_,
                                           [this](std::int64_t timeout_ns, std::int64_t now_ns) {
                                             if (options_.check_progress && options_.check_progress())
                                               progress_.report_pass();
                                             return progress_.check_liveness(timeout_ns, now_ns);
                                           });
  for (std::uint64_t count = 1; !stop_token.stop_requested(); ++count) {
    if (options_.periodic_task) options_.periodic_task();
    if (count % 16 == 0) start_exporter();
    condition_.wait_for(lock, stop_token, std::chrono::milliseconds(100), [] { return false; });
  }
  keepalive.reset();
  notifier_.send_state("STOPPING=1");
}

// Prices do not depend on monitoring, so a port that is in use is not fatal.
void DaemonMonitor::start_exporter() {
  if (is_exporting_ || config_.metrics.base_port == 0) return;
  try {
    start_metrics_exporter(config_, host_, role_, options_.running_file);
    is_exporting_ = true;
  } catch (const std::runtime_error& error) {
    if (!std::exchange(has_exporter_failed_, true)) spdlog::error("{}; retrying", error.what());
  }
}

}  // namespace furlong
