// `furlong receiver` and `furlong recovery`, which differ only in the node that they poll.

#include <fmt/format.h>

#include <functional>
#include <memory>

#include "cli/commands.hpp"
#include "cli/daemon_command.hpp"
#include "cli/daemon_monitor.hpp"
#include "cli/host_selection.hpp"
#include "node/node.hpp"

namespace furlong {
namespace {

void run_node(Role role, const Config& config, const std::string& host_name,
              const std::atomic<bool>& is_stop_requested) {
  const HostConfig& host = select_host(config.cluster, host_name);
  if (role == Role::kRecovery && !host.is_recovery) {
    throw ConfigError(fmt::format(R"({}: host "{}" does not have the role "recovery")", config.path, host.name));
  }
  DaemonMonitor monitor(config, host, role);
  const std::unique_ptr<Node> node =
      role == Role::kRecovery ? make_recovery_node(config.cluster, host) : make_receiver_node(config.cluster, host);
  monitor.report_ready();
  while (!is_stop_requested.load(std::memory_order_relaxed)) {
    if (!node->poll()) node->wait();
    monitor.report_progress();
  }
}

}  // namespace

void add_receiver_command(CLI::App& app) {
  add_daemon_command(app, "receiver", "Receive the stream and write this host's segment",
                     std::bind_front(run_node, Role::kReceiver));
}

void add_recovery_command(CLI::App& app) {
  add_daemon_command(app, "recovery", "Serve repairs and snapshots from this host's segment",
                     std::bind_front(run_node, Role::kRecovery));
}

}  // namespace furlong
