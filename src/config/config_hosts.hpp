#pragma once

#include <bit>
#include <optional>
#include <span>

#include "config/config.hpp"
#include "config/config_table.hpp"

namespace furlong {

// One [[hosts]] table.
struct FileHost {
  HostConfig config;
  HostThreads threads;
  bool has_recovery_role = false;  // Unlike config.is_recovery, the role "publisher" does not imply it.
  bool has_ring_slots = false;
  std::optional<std::vector<std::string>> streams;  // Those that it takes. Empty: all.
  std::vector<std::string> pinned_partitions;       // Those that it takes without a reader's demand.
};

// Also sets cluster.hosts and cluster.subnets. Read [network] first. A table with a subnet yields a host only on a
// machine that is to join by it. Afterwards `tables` has those of the hosts.
[[nodiscard]] std::vector<FileHost> read_hosts(std::vector<ConfigTable>& tables, ClusterConfig& cluster,
                                               bool has_stream_tables);

// A ring must outlast a snapshot of a large table. A host or a reader would otherwise need the next one at once.
[[nodiscard]] inline std::uint64_t get_default_ring_slots(const ClusterConfig& cluster,
                                                          std::uint64_t min_slots) noexcept {
  const bool is_large = cluster.max_instruments > ClusterConfig().max_instruments;
  return std::max(min_slots, is_large ? 2 * std::bit_ceil<std::uint64_t>(cluster.max_instruments) : 0);
}

// These read keys that a stream can override.
void read_ring_slots(ConfigTable& table, HostConfig& host);
void read_publisher_threads(ConfigTable& table, const ClusterConfig& cluster, HostConfig& host);

}  // namespace furlong
