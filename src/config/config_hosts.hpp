#pragma once

#include <span>

#include "config/config_table.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// Fills cluster.hosts from the [[hosts]] tables, and checks them against each other and against cluster.transport.
void read_hosts(std::span<ConfigTable> tables, ClusterConfig& cluster);

}  // namespace furlong
