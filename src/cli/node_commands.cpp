// `furlong receiver` and `furlong recovery`, which differ only in the node that they poll.

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <functional>
#include <memory>
#include <optional>

#include "cli/commands.hpp"
#include "cli/daemon_command.hpp"
#include "cli/daemon_monitor.hpp"
#include "cli/host_selection.hpp"
#include "node/idle.hpp"
#include "node/node.hpp"
#include "node/stream_pool.hpp"

namespace furlong {
namespace {

void run_stream_pool(Role role, const ClusterFile& file, const HostConfig& host,
                     const std::atomic<bool>& is_stop_requested) {
  const std::vector<const Config*> streams = list_host_streams(file, host.name, role);
  if (streams.empty()) {
    throw ConfigError(
        fmt::format(R"({}: host "{}" {} no stream)", file.shared.path, host.name,
                    role == Role::kRecovery ? R"(has the role "recovery" or "publisher" in)" : "receives"));
  }
  // The largest table bounds the time of a pass.
  const Config& config =
      *std::ranges::max(streams, {}, [](const Config* other) { return other->cluster.max_instruments; });
  std::optional<StreamPool> pool;  // The monitor uses it only after report_ready, and stops first.
  const auto running_file = std::make_shared<RunningFile>(file.shared.cluster.file);
  DaemonMonitor monitor(config, find_host(config.cluster, host.name), role,
                        {.check_progress = [&] { return pool->check_progress(); }, .running_file = running_file});
  pool.emplace(file, host.name, role, running_file);
  monitor.report_ready();
  constexpr timespec kInterval{0, 100 * kMillisecondNs};
  for (; !is_stop_requested; nanosleep(&kInterval, nullptr)) pool->maintain_streams();
}

void run_node(Role role, const ClusterFile& file, const HostArguments& arguments,
              const std::atomic<bool>& is_stop_requested) {
  const Config& config = file.shared;
  const HostConfig& host = select_host(config.cluster, arguments.host_name);
  raise_daemon_priority(host);
  if (file.has_stream_tables()) return run_stream_pool(role, file, host, is_stop_requested);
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
  add_daemon_command(app, "receiver", "Receive this host's streams and write their segments",
                     std::bind_front(run_node, Role::kReceiver));
}

void add_recovery_command(CLI::App& app) {
  add_daemon_command(app, "recovery", "Serve repairs and snapshots from this host's segment",
                     std::bind_front(run_node, Role::kRecovery));
}

}  // namespace furlong
