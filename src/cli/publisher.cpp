#include <csignal>

#include "cli/commands.hpp"
#include "cli/daemon_command.hpp"
#include "cli/daemon_monitor.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "node/feed_publisher.hpp"
#include "node/idle.hpp"

namespace furlong {
namespace {

void run_publisher(const ClusterFile& file, const HostArguments& arguments,
                   const std::atomic<bool>& is_stop_requested) {
  const Config& config = select_published_stream(file, arguments);
  const std::string& host_name = arguments.host_name;
  const bool needs_selection = has_standby_host(config.cluster) && host_name.empty();
  const HostConfig& host =
      find_publisher_host(config.cluster, needs_selection ? select_host(config.cluster, "").name : host_name);
  if (!config.has_feed_table) {
    throw ConfigError(config.path +
                      R"(: `furlong publisher` needs a [feed] table with source = "udp", "file" or "generator")");
  }
  raise_daemon_priority(host);
  FeedPublisher publisher(config, host);
  DaemonMonitor monitor(config, host, Role::kPublisher, {.periodic_task = [&] { publisher.maintain_feed(); }});
  publisher.start();
  monitor.report_ready();
  while (!is_stop_requested.load(std::memory_order_relaxed)) {
    publisher.poll_feed();
    monitor.report_progress();
  }
  if (get_stop_signal() == SIGTERM && publisher.has_standby_host()) publisher.hand_over();
}

}  // namespace

void add_publisher_command(CLI::App& app) {
  add_daemon_command(app, "publisher", "Publish the configured feed, or stand by to take over", run_publisher);
}

}  // namespace furlong
