#include "config/host_list.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "transport/udp/address.hpp"

namespace furlong {
namespace {

// In the file's order, which is the publishers' priority.
std::string describe_role_hosts(const ClusterConfig& cluster) {
  std::vector<std::string> descriptions;
  for (const HostConfig& host : cluster.hosts) {
    if (!host.is_recovery && !host.is_relay) continue;
    descriptions.push_back(fmt::format("{} {}{}{}{}", host.name, format_address(host.address),
                                       host.is_publisher ? " publisher" : "", host.is_recovery ? " recovery" : "",
                                       host.is_relay ? " relay" : ""));
  }
  return fmt::format("[{}]", fmt::join(descriptions, ", "));
}

}  // namespace

std::vector<HostConfig> merge_host_lists(const ClusterConfig& running, const ClusterConfig& reloaded) {
  if (reloaded.stream != running.stream) {
    throw ConfigError(
        fmt::format(R"(stream changed from "{}" to "{}", which needs a restart)", running.stream, reloaded.stream));
  }
  if (describe_role_hosts(running) != describe_role_hosts(reloaded)) {
    throw ConfigError(fmt::format("the hosts with roles changed from {} to {}, which needs a restart",
                                  describe_role_hosts(running), describe_role_hosts(reloaded)));
  }
  std::vector<HostConfig> hosts = running.hosts;
  for (HostConfig& host : hosts)
    host.is_removed = std::ranges::count(reloaded.hosts, host.address, &HostConfig::address) == 0;
  for (const HostConfig& host : reloaded.hosts) {
    if (std::ranges::count(hosts, host.address, &HostConfig::address) == 0) hosts.push_back(host);
  }
  if (hosts.size() > ClusterConfig::kMaxHostCount) {
    throw ConfigError(fmt::format("with the removed ones, host_count={} exceeds {}, which needs a restart",
                                  hosts.size(), ClusterConfig::kMaxHostCount));
  }
  return hosts;
}

}  // namespace furlong
