#pragma once

#include <cstdint>
#include <fstream>
#include <string>

#include "config/config.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

enum class Severity : std::uint8_t {
  kOk,
  kSkipped,
  kWarning,  // Costs latency or causes recoveries.
  kError,    // The host's daemons do not start, or its readers are not live.
};

struct Finding {
  Severity severity = Severity::kOk;
  std::string detail;
  std::string remedy;
};

// No check sends a datagram or changes a setting.

[[nodiscard]] Finding check_socket_buffers(const ClusterConfig& cluster);
[[nodiscard]] Finding check_mtu(const ClusterConfig& cluster, const HostConfig& host);
// group_index is 0 for the live group, and 1 for the mirror group.
[[nodiscard]] Finding check_multicast(const ClusterConfig& cluster, const HostConfig& host, std::size_t group_index);
// Reports what the host's running writer has measured.
[[nodiscard]] Finding check_paths(const ClusterConfig& cluster, const HostConfig& host);
// For a remote gateway.
[[nodiscard]] Finding check_link(const ClusterConfig& cluster, const HostConfig& host);
[[nodiscard]] Finding check_multicast_route(const ClusterConfig& cluster, const HostConfig& host);
[[nodiscard]] Finding check_wire_format(const ClusterConfig& cluster, const HostConfig& host);
[[nodiscard]] Finding check_authentication(const Config& config, const HostConfig& host);
[[nodiscard]] Finding check_clock_offset(const ClusterConfig& cluster, const HostConfig& host);
[[nodiscard]] Finding check_feed_sockets(const FeedConfig& feed, const ClusterConfig& cluster, const HostConfig& host);
// Joins the feed's lines and listens briefly.
[[nodiscard]] Finding check_feed(const FeedConfig& feed, const ClusterConfig& cluster, const HostConfig& host);

[[nodiscard]] Finding check_shared_memory(const std::vector<const Config*>& streams, const HostConfig& host);
[[nodiscard]] Finding check_file_owner(const ClusterConfig& cluster, const HostConfig& host);
[[nodiscard]] Finding check_huge_pages(const HostConfig& host);
[[nodiscard]] Finding check_clock_source();
[[nodiscard]] Finding check_cpu_isolation(const HostConfig& host);
[[nodiscard]] Finding check_real_time_throttling(const HostConfig& host);
// Spins for duration_ns on `cpu`. With -1, it uses the host's writer_cpu, unless the host's daemons are running.
[[nodiscard]] Finding check_noise_floor(const ClusterConfig& cluster, const HostConfig& host, int cpu,
                                        std::int64_t duration_ns);

// Empty if the file cannot be read.
[[nodiscard]] inline std::string read_first_line(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

}  // namespace furlong
