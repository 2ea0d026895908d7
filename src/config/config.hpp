#pragma once

#include <cstddef>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "feed/feed_config.hpp"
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

// The contents of a cluster's TOML file. docs/configuration.md is the reference.
struct Config {
  std::string path;
  ClusterConfig cluster;
  bool has_feed_table = false;  // Without one, each publisher is a linked feed handler.
  FeedConfig feed;
  MetricsConfig metrics;
};

// These throw ConfigError.
[[nodiscard]] Config load_config(const std::string& path);
// Relative paths in `text` are resolved against the directory of `path`.
[[nodiscard]] Config parse_config(std::string_view text, const std::string& path);
[[nodiscard]] const HostConfig& find_host(const ClusterConfig& cluster, const std::string& name);
// An empty name selects the cluster's only publisher host.
[[nodiscard]] const HostConfig& find_publisher_host(const ClusterConfig& cluster, const std::string& name);

[[nodiscard]] bool has_standby_host(const ClusterConfig& cluster);

// The name of the host with this address, or else the address.
[[nodiscard]] std::string describe_host_address(const ClusterConfig& cluster, std::uint32_t address);

[[nodiscard]] constexpr bool is_loopback_address(std::uint32_t address) noexcept { return address >> 24U == 127; }

}  // namespace furlong
