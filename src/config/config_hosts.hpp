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
};

// Also sets cluster.hosts. Read [network] first.
[[nodiscard]] std::vector<FileHost> read_hosts(std::span<ConfigTable> tables, ClusterConfig& cluster,
                                               bool has_stream_tables);

// A server's ring must outlast the recovery of a large table.
[[nodiscard]] inline std::uint64_t get_min_recovery_ring_slots(const ClusterConfig& cluster) noexcept {
  return 2 * std::bit_ceil<std::uint64_t>(cluster.max_instruments);
}

// These read keys that a stream can override.
void read_ring_slots(ConfigTable& table, HostConfig& host);
void read_publisher_threads(ConfigTable& table, const ClusterConfig& cluster, HostConfig& host);

}  // namespace furlong
