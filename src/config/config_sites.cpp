#include "config/config_sites.hpp"

#include <set>

#include "config/config_values.hpp"

namespace furlong {
namespace {

constexpr int kLinkPortOffset = 2000;  // Above the ports of every stream's publishers.
constexpr int kPortCount = static_cast<int>(Port::kSender) + 1;
constexpr int kMaxPort = 65'535;
constexpr std::string_view kSiteRule = "if one host has a site, every host needs one";

const std::string& get_home_site(const ClusterConfig& cluster) {
  return std::ranges::find_if(cluster.hosts, &HostConfig::is_publisher)->site;
}

std::set<std::string> list_sites(const ClusterConfig& cluster) {
  std::set<std::string> sites;
  for (const HostConfig& host : cluster.hosts) sites.insert(host.site);
  for (const Subnet& subnet : cluster.subnets) sites.insert(subnet.site);
  return sites;
}

void validate_stream(const SiteTables& tables, const ClusterConfig& shared, const ClusterConfig& cluster) {
  const auto get_table = [&](const HostConfig& host) -> const ConfigTable& {
    return tables.hosts[&find_host(shared, host.name) - shared.hosts.data()];
  };
  const std::string& home_site = get_home_site(cluster);
  for (const HostConfig& host : cluster.hosts) {
    if (host.is_publisher && host.site != home_site) {
      get_table(host).reject_value(
          "site", fmt::format(R"(all publishers of stream "{}" must be at one site, and one is at "{}")",
                              cluster.stream, home_site));
    }
    if (host.is_publisher && host.is_gateway)
      get_table(host).reject_value("roles", "a publisher host cannot be a gateway");
    if (host.mirror_cpu >= 0 &&
        (host.site != home_site || get_site_transport(cluster, host.site) == TransportKind::kUnicast))
      get_table(host).reject_value("mirror_cpu",
                                   "only the publishers' site has the mirror group, and only with multicast");
  }
  std::set<std::string> sites;
  for (const HostConfig& host : cluster.hosts) sites.insert(host.site);
  for (const std::string& site : sites.size() > 1 ? sites : std::set<std::string>{}) {
    const auto is_at_site = [&](const HostConfig& host) { return host.site == site; };
    if (std::ranges::any_of(cluster.hosts, [&](const HostConfig& host) { return is_at_site(host) && host.is_gateway; }))
      continue;
    get_table(*std::ranges::find_if(cluster.hosts, is_at_site))
        .reject_value("site",
                      fmt::format(R"(stream "{}" has several sites, so each needs a host with roles = ["gateway"])",
                                  cluster.stream));
  }
}

// Every price at a remote site is at least as old as the link's delay.
void validate_link_delay(const ConfigTable& table, const SiteConfig& site, const ClusterConfig& cluster) {
  const std::int64_t max_age_ns = site.max_age_ns.value_or(cluster.max_age_ns);
  if (site.link.min_delay_ns < max_age_ns || get_home_site(cluster) == site.name ||
      std::ranges::count(cluster.hosts, site.name, &HostConfig::site) == 0) {
    return;
  }
  table.reject_value(
      "min_link_delay",
      fmt::format(R"(must be below the site's max_age for stream "{}", or no price is fresh: max_age={})",
                  cluster.stream, format_duration(max_age_ns)));
}

void validate_link_ports(const ConfigTable& network_table, const ClusterFile& file) {
  const ClusterConfig& shared = file.shared.cluster;
  int port_count = kPortCount;
  for (const Config& config : file.streams)
    port_count = std::max(port_count, config.cluster.publisher_base_port - shared.base_port + kPortCount);
  if (shared.link_base_port == 0 || shared.link_base_port + port_count - 1 > kMaxPort ||
      std::abs(shared.link_base_port - shared.base_port) < port_count) {
    network_table.reject_value(
        network_table.has_key("link_base_port") ? "link_base_port" : "base_port",
        fmt::format("the link needs port_count={} ports from link_base_port, apart from as many from base_port",
                    port_count));
  }
}

}  // namespace

void read_sites(std::span<ConfigTable> site_tables, ConfigTable& network_table, ClusterConfig& cluster) {
  if (cluster.base_port + kLinkPortOffset <= kMaxPort) cluster.link_base_port = cluster.base_port + kLinkPortOffset;
  network_table.read_integer("link_base_port", cluster.link_base_port, {1024, kMaxPort - kPortCount + 1});
  for (ConfigTable& table : site_tables) {
    SiteConfig site;
    table.read_name("name", site.name);
    if (table.has_key("transport")) {
      table.read_choice("transport", site.transport.emplace(),
                        {{"multicast", TransportKind::kMulticast}, {"unicast", TransportKind::kUnicast}});
    }
    if (table.has_key("max_age"))
      table.read_duration("max_age", site.max_age_ns.emplace(), {10 * kMicrosecondNs, 60 * kSecondNs});
    table.read_integer("link_copies", site.link.copy_count, {1, 2});
    table.read_duration("min_link_delay", site.link.min_delay_ns, {0, 150 * kMillisecondNs});
    table.reject_unknown_keys();
    table.require_key("name", "each site needs a name");
    if (std::ranges::count(cluster.sites, site.name, &SiteConfig::name) != 0)
      table.reject_value("name", "names must be unique");
    cluster.sites.push_back(std::move(site));
  }
}

TransportKind get_site_transport(const ClusterConfig& cluster, const std::string& site) noexcept {
  const auto entry = std::ranges::find(cluster.sites, site, &SiteConfig::name);
  return entry != cluster.sites.end() ? entry->transport.value_or(cluster.transport) : cluster.transport;
}

void validate_sites(const SiteTables& tables, const ClusterFile& file) {
  const ClusterConfig& shared = file.shared.cluster;
  const std::set<std::string> sites = list_sites(shared);
  for (std::size_t index = 0; index < shared.hosts.size() && sites.size() > 1; ++index)
    tables.hosts[index].require_key("site", kSiteRule);
  for (std::size_t index = 0; index < shared.subnets.size() && sites.size() > 1; ++index) {
    tables.subnets[index].require_key("site", kSiteRule);
    const auto is_gateway_of_subnet = [&](const HostConfig& host) {
      return host.is_recovery && host.site == shared.subnets[index].site;
    };
    if (std::ranges::none_of(shared.hosts, is_gateway_of_subnet))
      tables.subnets[index].reject_value("site", "this site has no gateway");
  }
  for (const Config& config : file.streams) validate_stream(tables, shared, config.cluster);
  for (std::size_t index = 0; index < shared.sites.size(); ++index) {
    const SiteConfig& site = shared.sites[index];
    const ConfigTable& table = tables.sites[index];
    if (!sites.contains(site.name)) table.reject_value("name", "no [[hosts]] table has this site");
    for (const Config& config : file.streams) validate_link_delay(table, site, config.cluster);
    if (std::ranges::any_of(file.streams,
                            [&](const Config& config) { return get_home_site(config.cluster) != site.name; }))
      continue;
    for (const char* const key : {"max_age", "link_copies", "min_link_delay"}) {
      if (table.has_key(key))
        table.reject_value(
            key, "applies to streams that another site publishes; the publishers' site has the top-level max_age");
    }
  }
  if (std::ranges::any_of(shared.hosts, &HostConfig::is_gateway)) validate_link_ports(tables.network, file);
}

}  // namespace furlong
