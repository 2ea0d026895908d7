#pragma once

#include "protocol/membership/member.hpp"

// With sites, no state machine sees the whole cluster. Each runs on the configuration of a smaller one, a site or the
// link, so forwarding, repairs and snapshots cannot leave it (journal/sites.md).
namespace furlong {

// Whether `host` is a gateway of a site without publishers, so that the link feeds its segment.
[[nodiscard]] bool is_remote_gateway(const ClusterConfig& cluster, const HostConfig& host) noexcept;

// The hosts of `listed` as own_host's threads with this view see them.
[[nodiscard]] ListedHosts select_hosts(const ListedHosts& listed, HostView view, const HostConfig& own_host);

// `cluster` has the view HostView::kCluster. Without sites, the result for HostView::kSite has the same settings.
[[nodiscard]] ClusterConfig make_view(const ClusterConfig& cluster, const HostConfig& own_host, HostView view);

// The view of the thread that writes the host's segment.
[[nodiscard]] inline HostView get_writer_view(const ClusterConfig& cluster, const HostConfig& host) noexcept {
  return is_remote_gateway(cluster, host) ? HostView::kLinkClient : HostView::kSite;
}

// `config` must have the address.
[[nodiscard]] std::uint32_t find_host_index(const ClusterConfig& config, std::uint32_t address) noexcept;

}  // namespace furlong
