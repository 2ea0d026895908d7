#pragma once

#include <algorithm>
#include <bit>
#include <set>
#include <string>
#include <string_view>

#include "config/config.hpp"

namespace furlong {

// The first rule that the daemons rely on and `cluster` violates; empty if there is none.
inline std::string_view find_violated_invariant(const ClusterConfig& cluster) {
  if (cluster.stream.empty() || cluster.stream.find_first_of(std::string_view("/ \0", 3)) != std::string::npos) {
    return "stream is safe in a path";
  }
  if (cluster.max_instruments == 0 || cluster.max_instruments > (1U << 24U) - 2) return "max_instruments is in range";
  if (cluster.max_age_ns <= 0 || cluster.request_timeout_ns <= 0) return "durations are positive";
  if (cluster.takeover_timeout_ns < kMillisecondNs) return "takeover_timeout is at least 1 ms";
  if (cluster.clock_drift_ppm < 0 || cluster.clock_drift_ppm > 900) return "clock_drift_ppm is in range";
  if (cluster.mtu < 576 || cluster.mtu > 9000) return "mtu is in range";
  if (cluster.get_endpoint(0, Port::kSender).port < cluster.base_port) return "ports do not wrap";
  if (cluster.live_group >> 28U != 0xE || cluster.repair_group >> 28U != 0xE) return "groups are multicast";
  if (!std::has_single_bit(cluster.reorder_window_updates) || !std::has_single_bit(cluster.retained_feed_updates)) {
    return "windows are powers of two";
  }
  if (std::ranges::none_of(cluster.hosts, &HostConfig::is_publisher)) return "there is a publisher";
  std::set<std::string> names;
  std::set<std::uint32_t> addresses;
  for (const HostConfig& host : cluster.hosts) {
    if (host.name.empty() || !names.insert(host.name).second) return "names are unique";
    if (host.address == 0 || !addresses.insert(host.address).second) return "addresses are unique";
    if (!std::has_single_bit(host.ring_slots) || host.ring_slots < 4096) return "ring_slots is a power of two";
    if (host.is_publisher && !host.is_recovery) return "a publisher host is a recovery host";
  }
  return {};
}

// Parses `text` as "test.toml". Returns the violated rule of the parser's contract; empty if there is none.
inline std::string_view check_config_contract(std::string_view text, bool& is_accepted) {
  is_accepted = false;
  try {
    const Config config = parse_config(text, "test.toml");
    is_accepted = true;
    return find_violated_invariant(config.cluster);
  } catch (const ConfigError& error) {
    const std::string_view message = error.what();
    if (!message.starts_with("test.toml:")) return "an error names the file";
    const bool has_control_character = std::ranges::any_of(message, [](unsigned char byte) { return byte < ' '; });
    return has_control_character ? "an error has no control character" : "";
  }
}

}  // namespace furlong
