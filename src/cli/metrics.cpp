#include "node/metrics.hpp"

#include <chrono>
#include <memory>
#include <thread>

#include "cli/commands.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"

namespace furlong {
namespace {

void run_metrics(const HostArguments& arguments) {
  const std::atomic<bool>& is_stop_requested = install_stop_handler();
  const Config config = load_config(arguments.config_path);
  const HostConfig& host = select_host(config.cluster, arguments.host_name);
  start_metrics_exporter(config, host, get_writer_role(host));
  while (!is_stop_requested) std::this_thread::sleep_for(std::chrono::milliseconds(100));
}

}  // namespace

void add_metrics_command(CLI::App& app) {
  const auto arguments = std::make_shared<HostArguments>();
  CLI::App& command = *app.add_subcommand("metrics", "Serve Prometheus metrics for a host with a linked feed handler");
  add_host_arguments(command, *arguments);
  command.callback([arguments] { run_metrics(*arguments); });
}

}  // namespace furlong
