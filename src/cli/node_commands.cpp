// `furlong receiver` and `furlong recovery`, which differ only in the node that they poll.

#include <fmt/format.h>

#include <memory>

#include "cli/commands.hpp"
#include "cli/daemon_monitor.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "node/node.hpp"

namespace furlong {
namespace {

void run_node(const HostArguments& arguments, Role role) {
  const std::atomic<bool>& is_stop_requested = install_stop_handler();
  const Config config = load_config(arguments.config_path);
  const HostConfig& host = select_host(config.cluster, arguments.host_name);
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

void add_node_command(CLI::App& app, Role role, const std::string& description) {
  const auto arguments = std::make_shared<HostArguments>();
  CLI::App& command = *app.add_subcommand(std::string(get_name(role)), description);
  add_host_arguments(command, *arguments);
  command.callback([arguments, role] { run_node(*arguments, role); });
}

}  // namespace

void add_receiver_command(CLI::App& app) {
  add_node_command(app, Role::kReceiver, "Receive the stream and write this host's segment");
}

void add_recovery_command(CLI::App& app) {
  add_node_command(app, Role::kRecovery, "Serve repairs and snapshots from this host's segment");
}

}  // namespace furlong
