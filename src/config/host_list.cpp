#include "config/host_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>

#include "config/key_access.hpp"
#include "config/key_file.hpp"
#include "core/stream_name.hpp"
#include "protocol/sites/host_view.hpp"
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

void require_same_partitions(const ClusterConfig& running, const ClusterConfig& reloaded) {
  if (reloaded.partition_rule == running.partition_rule) return;
  throw ConfigError(fmt::format(R"(the partitions of stream "{}" changed, which needs a restart of every daemon)",
                                get_whole_stream_name(running.stream)));
}

const HostConfig* find_host_by_address(const ClusterConfig& cluster, std::uint32_t address) {
  const auto host = std::ranges::find(cluster.hosts, address, &HostConfig::address);
  return host != cluster.hosts.end() ? &*host : nullptr;
}

void require_reloadable_stream(const Config& running, const Config& reloaded, const HostConfig& file_host) {
  const HostConfig* const host = find_host_by_address(running.cluster, file_host.address);
  const HostConfig* const new_host = find_host_by_address(reloaded.cluster, file_host.address);
  ClusterConfig cluster = running.cluster;
  // A plain host needs only another's address, so it need not have reloaded the other's removal before it returns with
  // roles.
  for (HostConfig& other : cluster.hosts)
    other.is_removed |=
        (host == nullptr || !host->is_recovery) && !other.is_recovery && other.address != file_host.address;
  require_reloadable(cluster, reloaded.cluster);
  if (secure_getenv(kFixedPublishersVariable) != nullptr &&
      list_publishers(cluster) != list_publishers(reloaded.cluster))
    throw ConfigError("the publisher hosts changed, which needs a restart of `furlong up`");
  if (running.has_feed_table != reloaded.has_feed_table) {
    throw ConfigError(fmt::format(R"(stream "{}" changed between a [feed] and a linked handler, which needs a restart)",
                                  cluster.stream));
  }
  if (host == nullptr) return;
  const auto is_relayed = [&](const Config& config) {
    return make_view(config.cluster, *host, HostView::kSite).is_relayed;
  };
  if (new_host != nullptr && (new_host->site != host->site || is_relayed(running) != is_relayed(reloaded)))
    throw ConfigError("the site of this host or of the publishers changed, which needs a restart");
  // With [[streams]], a host may leave a stream.
  const bool is_listed =
      running.number == 0 || std::ranges::count(reloaded.cluster.hosts, host->name, &HostConfig::name) != 0;
  if (host->is_recovery && new_host == nullptr && is_listed)
    throw ConfigError(fmt::format(R"(the file does not have host "{}" any more; stop its daemons)", host->name));
}

void require_usable_keys(std::span<const Config* const> streams, const HostConfig& file_host, Role role) {
  std::set<std::string> paths;
  for (const Config* config : streams) {
    const HostConfig* const host = find_host_by_address(config->cluster, file_host.address);
    paths.insert(config->cluster.key_path);
    if (host != nullptr && host->is_publisher && role != Role::kRecovery && config->has_feed_table &&
        config->feed.source == FeedSourceKind::kUdp) {
      paths.insert(config->cluster.feed_key_path);
    }
    require_private_keys(config->cluster);
  }
  paths.erase("");
  for (const std::string& path : paths) static_cast<void>(read_key_file(path));
}

std::vector<const Config*> list_streams(const ClusterFile& file, const HostConfig& host, const ReloadScope& scope) {
  if (!file.has_stream_tables()) return {&file.streams.front()};
  std::vector<const Config*> streams = list_host_streams(file, host.name, scope.role);
  std::erase_if(streams,
                [&](const Config* config) { return !scope.stream.empty() && config->cluster.stream != scope.stream; });
  return streams;
}

}  // namespace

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
  if (running.key_path != reloaded.key_path || running.feed_key_path != reloaded.feed_key_path ||
      (running.keys == nullptr) != (reloaded.keys == nullptr)) {
    throw ConfigError(
        "authentication was turned on or off, or a key_file changed, which needs a restart of every daemon");
  }
  const std::string old_roles = describe_fixed_hosts(running, reloaded);
  const std::string new_roles = describe_fixed_hosts(reloaded, running);
  if (old_roles != new_roles) {
    throw ConfigError(
        fmt::format("the hosts with roles changed from {} to {}, which needs a restart", old_roles, new_roles));
  }
}

void require_reloadable(const ClusterFile& running, const ClusterFile& reloaded, const HostConfig& host,
                        const ReloadScope& scope) {
  if (reloaded.has_stream_tables() != running.has_stream_tables())
    throw ConfigError("the file changed between `stream` and [[streams]], which needs a restart");
  if (running.has_stream_tables()) static_cast<void>(find_host(reloaded.shared.cluster, host.name));
  const std::vector<const Config*> new_streams = list_streams(reloaded, host, scope);
  std::set<std::string_view> names;
  for (const auto& streams : {list_streams(running, host, scope), new_streams}) {
    for (const Config* config : streams) names.insert(get_whole_stream_name(config->cluster.stream));
  }
  for (const Config& config : running.streams) {
    const std::string& name = config.cluster.stream;
    if (!names.contains(get_whole_stream_name(name)) || (!scope.stream.empty() && name != scope.stream)) continue;
    for (const Config& new_config : reloaded.streams) {
      const std::string& new_name = new_config.cluster.stream;
      if (get_whole_stream_name(new_name) == get_whole_stream_name(name))
        require_same_partitions(config.cluster, new_config.cluster);
      if (new_name == name || !running.has_stream_tables()) require_reloadable_stream(config, new_config, host);
    }
  }
  require_usable_keys(new_streams, host, scope.role);
}

}  // namespace furlong
