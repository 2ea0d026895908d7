#pragma once

#include <cstddef>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "feed/feed_config.hpp"
#include "metrics/counters.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

inline constexpr std::uint32_t kLoopbackAddress = 0x7F00'0001;
inline constexpr std::size_t kMaxConfigBytes = 1U << 20U;

// The message names the file and, where there is one, the line, the key and the value.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct MetricsConfig {
  std::uint32_t address = kLoopbackAddress;
  bool uses_host_address = false;
  std::uint16_t base_port = 0;  // TCP port of a host's writer; its recovery server has the next. 0 disables metrics.
};

// The settings of one stream, or of one of its partitions. Its hosts are those that take it.
struct Config {
  std::string path;
  std::uint32_t number = 0;  // 0 in a file of one stream.
  ClusterConfig cluster;
  bool has_feed_table = false;  // Without one, each publisher is a linked feed handler.
  FeedConfig feed;
  MetricsConfig metrics;
};

// The CPU of each thread of a host's receiver and recovery server. -1: not pinned.
struct HostThreads {
  std::vector<int> writer_cpus;
  std::vector<int> recovery_cpus;
};

// The contents of a cluster's TOML file. docs/configuration.md is the reference.
struct ClusterFile {
  Config shared;                     // Every host, and the [network] and [metrics] tables.
  std::vector<HostThreads> threads;  // By the index of the host in `shared`.
  std::vector<Config> streams;       // At least one. A stream's partitions are in the order of their indexes.

  [[nodiscard]] bool has_stream_tables() const noexcept { return streams.front().number != 0; }
};

// These throw ConfigError.
[[nodiscard]] ClusterFile load_cluster_file(const std::string& path);
// Relative paths in `text` are resolved against the directory of `path`.
[[nodiscard]] ClusterFile parse_cluster_file(std::string_view text, const std::string& path);
// An empty name selects the file's only stream, and STREAM+INDEX one partition. find_stream refuses to select several.
[[nodiscard]] std::vector<const Config*> find_partitions(const ClusterFile& file, const std::string& name);
[[nodiscard]] const Config& find_stream(const ClusterFile& file, const std::string& name);
[[nodiscard]] Config load_config(const std::string& path, const std::string& stream = "");
[[nodiscard]] Config parse_config(std::string_view text, const std::string& path);
[[nodiscard]] const HostConfig& find_host(const ClusterConfig& cluster, const std::string& name);
// An empty name selects the cluster's only publisher host.
[[nodiscard]] const HostConfig& find_publisher_host(const ClusterConfig& cluster, const std::string& name);

// The streams that a host's daemon with `role` serves. With Role::kReader, all that the host takes.
[[nodiscard]] std::vector<const Config*> list_host_streams(const ClusterFile& file, const std::string& host_name,
                                                           Role role);

// The thread that serves the stream, in a daemon that has thread_count.
[[nodiscard]] inline std::size_t get_thread_index(const Config& config, std::size_t thread_count) noexcept {
  return (config.number + thread_count - 1) % thread_count;
}

[[nodiscard]] bool has_standby_host(const ClusterConfig& cluster);

// The name of the host with this address, or else the address.
[[nodiscard]] std::string describe_host_address(const ClusterConfig& cluster, std::uint32_t address);

[[nodiscard]] constexpr bool is_loopback_address(std::uint32_t address) noexcept { return address >> 24U == 127; }

}  // namespace furlong
