#include "protocol/sites/host_view.hpp"

namespace furlong {
namespace {

// A source whose round trip is not measured yet must not be asked twice for everything.
constexpr std::int64_t kLinkRequestTimeoutNs = 100 * kMillisecondNs;
// It spreads a window of requests over a round trip of 80 ms, where a burst would overflow the link's queue.
constexpr std::uint64_t kMaxLinkRepairBytesPerSecond = 200'000'000;

bool is_remote_site(std::span<const HostConfig> hosts, const std::string& site) noexcept {
  const auto publisher = std::ranges::find_if(hosts, &HostConfig::is_publisher);
  return publisher != hosts.end() && publisher->site != site;
}

ListedHosts select_site_hosts(const ListedHosts& listed, const std::string& site) {
  ListedHosts selected = listed;
  std::erase_if(selected.hosts, [&](const HostConfig& host) { return host.site != site; });
  std::erase_if(selected.subnets, [&](const Subnet& subnet) { return subnet.site != site; });
  if (!is_remote_site(listed.hosts, site)) return selected;
  for (HostConfig& host : selected.hosts) host.is_publisher = host.is_gateway;
  return selected;
}

// In a server's view, the "publishers" are those that get its announcements. In a client's they are its sources, and
// the LinkSelector's choice makes them members.
ListedHosts select_gateways(const ListedHosts& listed, HostView view, const HostConfig& own_host) {
  const bool is_own_site_remote = is_remote_site(listed.hosts, own_host.site);
  ListedHosts selected;
  for (const HostConfig& host : listed.hosts) {
    if (!host.is_gateway) continue;
    const bool is_own = host.address == own_host.address;
    const bool is_peer = is_own_site_remote && host.site == own_host.site;
    const bool is_remote = is_remote_site(listed.hosts, host.site);
    const bool is_across_link = view == HostView::kLinkServer ? is_remote && !is_own_site_remote : !is_remote;
    if (!is_own && !is_peer && !is_across_link) continue;
    HostConfig& gateway = selected.hosts.emplace_back(host);
    gateway.is_publisher = !is_own;
    gateway.is_on_demand = !is_own && view == HostView::kLinkClient;
    gateway.is_forwarding_allowed = false;
    gateway.mirror_address = 0;
  }
  return selected;
}

}  // namespace

bool is_remote_gateway(const ClusterConfig& cluster, const HostConfig& host) noexcept {
  return host.is_gateway && is_remote_site(cluster.hosts, host.site);
}

ListedHosts select_hosts(const ListedHosts& listed, HostView view, const HostConfig& own_host) {
  if (view == HostView::kCluster) return listed;
  return view == HostView::kSite ? select_site_hosts(listed, own_host.site) : select_gateways(listed, view, own_host);
}

ClusterConfig make_view(const ClusterConfig& cluster, const HostConfig& own_host, HostView view) {
  ClusterConfig config = cluster;
  config.view = view;
  const bool is_remote = is_remote_site(cluster.hosts, own_host.site);
  config.is_relayed = view != HostView::kSite || is_remote;
  if (const auto site = std::ranges::find(cluster.sites, own_host.site, &SiteConfig::name);
      site != cluster.sites.end()) {
    config.transport = site->transport.value_or(cluster.transport);
    if (is_remote) config.max_age_ns = site->max_age_ns.value_or(cluster.max_age_ns);
    config.link = site->link;
  }
  if (config.is_relayed || config.transport == TransportKind::kUnicast) config.mirror_group = 0;
  if (config.is_link()) {
    config.transport = TransportKind::kUnicast;
    config.base_port = static_cast<std::uint16_t>(
        cluster.link_base_port + (cluster.shares_ports() ? cluster.publisher_base_port - cluster.base_port : 0));
    config.publisher_base_port = 0;
    config.request_timeout_ns = std::max(cluster.request_timeout_ns, kLinkRequestTimeoutNs);
    config.batch_interval_ns = 0;
    config.host_repair_bytes_per_second = std::min(cluster.host_repair_bytes_per_second, kMaxLinkRepairBytesPerSecond);
    // It holds what arrives behind a hole for a round trip or two, as the source's ring must.
    config.reorder_window_updates = std::max(cluster.reorder_window_updates, own_host.ring_slots);
  }
  ListedHosts selected = select_hosts({cluster.hosts, cluster.subnets}, view, own_host);
  for (HostConfig& host : selected.hosts) host.has_mirror_thread &= config.mirror_group != 0;
  config.subnets = std::move(selected.subnets);
  config.set_hosts(std::move(selected.hosts));
  return config;
}

std::uint32_t find_host_index(const ClusterConfig& config, std::uint32_t address) noexcept {
  return static_cast<std::uint32_t>(std::ranges::find(config.hosts, address, &HostConfig::address) -
                                    config.hosts.begin());
}

}  // namespace furlong
