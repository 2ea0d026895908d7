#include "config/host_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "core/stream_name.hpp"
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
    descriptions.push_back(fmt::format("{} {}{}{}{} recovery", host.name, format_address(host.address),
                                       host.site.empty() ? "" : " site=" + host.site,
                                       host.is_publisher ? " publisher" : "", host.is_gateway ? " gateway" : ""));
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

void require_same_partitions(const ClusterConfig& running, const ClusterConfig& reloaded) {
  if (reloaded.partition_rule == running.partition_rule) return;
  throw ConfigError(fmt::format(R"(the partitions of stream "{}" changed, which needs a restart of every daemon)",
                                get_whole_stream_name(running.stream)));
}

void require_same_partitions(const ClusterConfig& running, const ClusterFile& reloaded) {
  for (const Config& config : reloaded.streams) {
    if (get_whole_stream_name(config.cluster.stream) == get_whole_stream_name(running.stream))
      require_same_partitions(running, config.cluster);
  }
}

void require_reloadable(const ClusterConfig& running, const ClusterConfig& reloaded) {
  if (reloaded.stream != running.stream) {
    throw ConfigError(
        fmt::format(R"(stream changed from "{}" to "{}", which needs a restart)", running.stream, reloaded.stream));
  }
  require_same_partitions(running, reloaded);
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
}

}  // namespace furlong
