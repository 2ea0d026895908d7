#include "config/host_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "transport/udp/address.hpp"

namespace furlong {
namespace {

bool has_host(const ClusterConfig& cluster, std::uint32_t address) {
  return std::ranges::any_of(cluster.hosts,
                             [&](const HostConfig& host) { return host.address == address && !host.is_removed; });
}

// The hosts with roles that a reload cannot change: those that `other` has too.
std::string describe_fixed_hosts(const ClusterConfig& cluster, const ClusterConfig& other) {
  std::vector<std::string> descriptions;
  for (const HostConfig& host : cluster.hosts) {
    if (!host.is_recovery || !has_host(other, host.address)) continue;
    descriptions.push_back(fmt::format("{} {}{} recovery", host.name, format_address(host.address),
                                       host.is_publisher ? " publisher" : ""));
  }
  std::ranges::sort(descriptions);
  return fmt::format("[{}]", fmt::join(descriptions, ", "));
}

std::map<std::string, std::uint32_t> list_publishers(const ClusterConfig& cluster) {
  std::map<std::string, std::uint32_t> addresses;
  for (const HostConfig& host : cluster.hosts) {
    if (host.is_publisher) addresses[host.name] = host.address;
  }
  return addresses;
}

}  // namespace

void require_same_publishers(const ClusterConfig& running, const ClusterConfig& reloaded) {
  if (list_publishers(running) != list_publishers(reloaded))
    throw ConfigError("the publisher hosts changed, which needs a restart of `furlong up`");
}

std::vector<HostConfig> merge_host_lists(const ClusterConfig& running, const ClusterConfig& reloaded) {
  if (reloaded.stream != running.stream) {
    throw ConfigError(
        fmt::format(R"(stream changed from "{}" to "{}", which needs a restart)", running.stream, reloaded.stream));
  }
  if (reloaded.publisher_base_port != running.publisher_base_port) {
    throw ConfigError(
        fmt::format(R"(the number or the ports of stream "{}" changed, which needs a restart)", running.stream));
  }
  const std::string old_roles = describe_fixed_hosts(running, reloaded);
  const std::string new_roles = describe_fixed_hosts(reloaded, running);
  if (old_roles != new_roles) {
    throw ConfigError(
        fmt::format("the hosts with roles changed from {} to {}, which needs a restart", old_roles, new_roles));
  }
  std::vector<HostConfig> hosts = running.hosts;
  for (HostConfig& host : hosts) {
    if (has_host(reloaded, host.address)) continue;
    host.is_removed = true;
    host.is_publisher = host.is_recovery = false;
  }
  for (const HostConfig& host : reloaded.hosts) {
    const auto entry = std::ranges::find(hosts, host.address, &HostConfig::address);
    if (has_host(running, host.address)) {
      entry->is_forwarding_allowed = host.is_forwarding_allowed;
    } else {
      (entry != hosts.end() ? *entry : hosts.emplace_back()) = host;
    }
  }
  if (hosts.size() > ClusterConfig::kMaxHostCount) {
    throw ConfigError(fmt::format("with the removed ones, host_count={} exceeds {}, which needs a restart",
                                  hosts.size(), ClusterConfig::kMaxHostCount));
  }
  return hosts;
}

}  // namespace furlong
