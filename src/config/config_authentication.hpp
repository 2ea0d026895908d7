#pragma once

#include <string>

#include "config/config.hpp"
#include "config/config_table.hpp"

namespace furlong {

// The keys `key_file` and `authentication` of a table.
struct AuthenticationConfig {
  std::string key_path;
  bool is_disabled = false;
};

[[nodiscard]] AuthenticationConfig read_authentication(ConfigTable& table);

// Sets the key stores of config.cluster, which read no file yet. If a key is required and not configured, its store
// throws ConfigError at its first use, so no sender or receiver can start without it.
void set_key_stores(const AuthenticationConfig& network, const AuthenticationConfig& feed, Config& config);

// Throws ConfigError unless the keys of the cluster and, if has_live_feed, those of its live feed can be read.
void check_keys(const ClusterConfig& cluster, bool has_live_feed);

}  // namespace furlong
