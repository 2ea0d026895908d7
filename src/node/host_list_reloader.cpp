#include "node/host_list_reloader.hpp"

#include <algorithm>
#include <cstdlib>
#include <tuple>

#include "config/host_list.hpp"
#include "os/logger.hpp"
#include "wire/key_store.hpp"

namespace furlong {

HostListReloader::HostListReloader(ClusterConfig config, HostConfig host, Counters& counters)
    : config_(std::move(config)),
      host_(std::move(host)),
      counters_(counters),
      has_fixed_publishers_(secure_getenv(kFixedPublishersVariable) != nullptr) {
  counters_[Counter::kConfiguredHosts].set(config_.hosts.size());
}

void HostListReloader::reload_if_requested() {
  if (!listener_.consume_request()) return;
  reload_config([this] { return load_config(config_.path, config_.shares_ports() ? config_.stream : "").cluster; });
}

bool HostListReloader::reload_config(const std::function<ClusterConfig()>& read_config) try {
  apply_config(read_config());
  counters_[Counter::kHasReloadFailed].set(0);
  return true;
} catch (const ConfigError& error) {
  counters_[Counter::kHasReloadFailed].set(1);
  get_logger()->error("the reload was refused: {}", error.what());
  return false;
}

void HostListReloader::apply_config(const ClusterConfig& reloaded) {
  ClusterConfig running = config_;
  // A plain host needs only another's address, so it need not have reloaded the other's removal before it returns with
  // roles.
  const auto is_plain = [](const HostConfig& host) { return !host.is_recovery; };
  for (HostConfig& host : running.hosts)
    host.is_removed |= is_plain(host_) && is_plain(host) && host.address != host_.address;
  std::vector<HostConfig> hosts = merge_host_lists(running, reloaded);
  if (has_fixed_publishers_) require_same_publishers(config_, reloaded);
  if (host_.is_recovery && std::ranges::count(reloaded.hosts, host_.address, &HostConfig::address) == 0) {
    throw ConfigError(fmt::format(R"(the file does not have host "{}" any more; stop its daemons)", host_.name));
  }
  if ((config_.keys == nullptr) != (reloaded.keys == nullptr))
    throw ConfigError("authentication was turned on or off, which needs a restart of every daemon");
  for (const std::shared_ptr<KeyStore>& keys : {config_.keys, config_.feed_keys}) {
    if (keys) keys->reload_keys();
  }
  const auto get_roles = [](const HostConfig& host) {
    return std::tuple(host.is_removed, host.is_publisher, host.is_recovery, host.is_forwarding_allowed);
  };
  if (!std::ranges::equal(hosts, config_.hosts, {}, get_roles, get_roles)) {
    const std::scoped_lock lock(mutex_);
    config_.set_hosts(std::move(hosts));
    ++version_;
  }
  counters_[Counter::kConfiguredHosts].set(reloaded.hosts.size());
  get_logger()->info("reloaded the hosts: path={} host_count={}; any other change needs a restart", config_.path,
                     reloaded.hosts.size());
}

}  // namespace furlong
