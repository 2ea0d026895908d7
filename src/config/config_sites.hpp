#pragma once

#include <span>

#include "config/config.hpp"
#include "config/config_table.hpp"

namespace furlong {

// Sets cluster.sites and cluster.link_base_port. Read the other keys of [network] first.
void read_sites(std::span<ConfigTable> site_tables, ConfigTable& network_table, ClusterConfig& cluster);

[[nodiscard]] TransportKind get_site_transport(const ClusterConfig& cluster, const std::string& site) noexcept;

struct SiteTables {
  const ConfigTable& network;
  std::span<const ConfigTable> sites;
  std::span<const ConfigTable> hosts;    // In the order of ClusterFile::shared.
  std::span<const ConfigTable> subnets;  // In the order of ClusterConfig::subnets.
};

// Throws ConfigError unless every stream can reach each site that takes it.
void validate_sites(const SiteTables& tables, const ClusterFile& file);

}  // namespace furlong
