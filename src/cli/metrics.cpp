#include "node/metrics.hpp"

#include <chrono>
#include <thread>

#include "cli/commands.hpp"
#include "cli/daemon_command.hpp"
#include "cli/host_selection.hpp"

namespace furlong {
namespace {

void run_metrics(const ClusterFile& file, const HostArguments& arguments, const std::atomic<bool>& is_stop_requested) {
  const Config& config = select_published_stream(file, arguments);
  const HostConfig& host = select_host(config.cluster, arguments.host_name);
  start_metrics_exporter(config, host, get_writer_role(host));
  while (!is_stop_requested) std::this_thread::sleep_for(std::chrono::milliseconds(100));
}

}  // namespace

void add_metrics_command(CLI::App& app) {
  add_daemon_command(app, "metrics", "Serve Prometheus metrics for a host with a linked feed handler", run_metrics);
}

}  // namespace furlong
