#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

#include "metrics/counters.hpp"
#include "node/reload_request.hpp"
#include "protocol/membership/member.hpp"

namespace furlong {

// Carries the listed hosts from the monitor thread, which reads the file, and the members from the thread that learns
// them, to the polling threads. Each of those owns a ClusterConfig, and updates it between two polls.
class HostListReloader {
 public:
  // `config` has the hosts of all sites.
  HostListReloader(ClusterConfig config, HostConfig host, Counters& counters);

  // On the monitor thread. Logs a refusal instead of throwing.
  void reload_if_requested();
  // The same without a request, and with what read_config returns, which throws ConfigError for a refusal. False for
  // one.
  bool reload_config(const std::function<ClusterConfig()>& read_config);
  // With the listed hosts of this host's site.
  [[nodiscard]] const ClusterConfig& get_config() const noexcept { return site_config_; }
  [[nodiscard]] const HostConfig& get_host() const noexcept { return host_; }

  // On any thread.
  void set_members(std::vector<Member> members);
  // At a remote site, a host whose readers need the partition counts as one that has pinned it.
  void set_demand(bool has_demand);
  [[nodiscard]] std::vector<Member> get_members() const;
  [[nodiscard]] std::shared_ptr<const ListedHosts> get_listed_hosts() const;
  [[nodiscard]] std::uint64_t get_version() const noexcept { return version_.load(std::memory_order_relaxed); }

  // On the thread that owns `config`. Returns whether its hosts changed; if not, it costs one load.
  bool update_hosts(ClusterConfig& config) const {
    if (version_.load(std::memory_order_relaxed) == config.host_list_version) [[likely]]
      return false;
    copy_hosts(config);
    return true;
  }

 private:
  void copy_hosts(ClusterConfig& config) const;
  void apply_config(const ClusterConfig& reloaded);

  ClusterConfig config_;
  HostConfig host_;
  ClusterConfig site_config_;
  Counters& counters_;
  bool is_at_remote_site_ = site_config_.is_relayed;
  ReloadListener listener_;
  mutable std::mutex mutex_;  // Guards the next three.
  std::shared_ptr<const ListedHosts> listed_hosts_;
  std::vector<Member> members_;
  bool has_demand_ = false;
  std::atomic<std::uint64_t> version_;  // It rises after each change of those.
};

}  // namespace furlong
