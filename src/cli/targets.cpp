#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/commands.hpp"
#include "node/metrics.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

std::string format_target(const Config& config, const HostConfig& host, Role role) {
  const Endpoint endpoint = get_metrics_endpoint(config, host, role);
  if (is_loopback_address(endpoint.address) && !is_loopback_address(host.address)) {
    throw ConfigError(fmt::format(R"({}: host "{}" serves metrics only on loopback; set metrics.address = "host")",
                                  config.path, host.name));
  }
  // A daemon that listens on 0.0.0.0 is reached at its host's address.
  return format_endpoint({endpoint.address != 0 ? endpoint.address : host.address, endpoint.port});
}

void run_targets(const std::vector<std::string>& config_paths) {
  nlohmann::json group;
  std::set<std::string> targets;
  const auto add_target = [&](const std::string& target) {
    if (targets.insert(target).second) group["targets"].push_back(target);
  };
  for (const std::string& path : config_paths) {
    const ClusterFile file = load_cluster_file(path);
    for (const Config& config : file.streams) {
      for (const HostConfig& host : config.cluster.hosts) {
        add_target(format_target(config, host, get_writer_role(host)));
        if (host.is_recovery) add_target(format_target(config, host, Role::kRecovery));
      }
    }
  }
  fmt::print("{}\n", nlohmann::json::array({group}).dump(2));
}

}  // namespace

void add_targets_command(CLI::App& app) {
  const auto config_paths = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *app.add_subcommand("targets", "Print the scrape targets for Prometheus's file_sd_configs");
  command.add_option("config", *config_paths, "The TOML file of each cluster")->required();
  command.callback([config_paths] { run_targets(*config_paths); });
}

}  // namespace furlong
