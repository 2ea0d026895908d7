#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>

#include "metrics/counters.hpp"
#include "node/reload_request.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// Carries a reloaded host list from the monitor thread, which reads the file, to the polling threads. Each of those
// owns a ClusterConfig, and updates it between two polls.
class HostListReloader {
 public:
  HostListReloader(ClusterConfig config, HostConfig host, Counters& counters);

  // On the monitor thread. Logs a refusal instead of throwing.
  void reload_if_requested();
  // The same without a request, and with the file that read_config returns. False for a refusal.
  bool reload_config(const std::function<ClusterConfig()>& read_config);
  [[nodiscard]] const ClusterConfig& get_config() const noexcept { return config_; }
  [[nodiscard]] const HostConfig& get_host() const noexcept { return host_; }

  [[nodiscard]] std::uint64_t get_version() const noexcept { return version_.load(std::memory_order_relaxed); }

  // On the thread that owns `config`. Returns whether its hosts changed; if not, it costs one load.
  bool update_hosts(ClusterConfig& config) const {
    if (version_.load(std::memory_order_relaxed) == config.host_list_version) [[likely]]
      return false;
    const std::scoped_lock lock(mutex_);
    config.set_hosts(config_.hosts);
    config.host_list_version = version_;
    return true;
  }

 private:
  void apply_config(const ClusterConfig& reloaded);

  ClusterConfig config_;
  HostConfig host_;
  Counters& counters_;
  bool has_fixed_publishers_;
  ReloadListener listener_;
  mutable std::mutex mutex_;  // Guards config_.hosts and changes of version_.
  std::atomic<std::uint64_t> version_{0};
};

}  // namespace furlong
