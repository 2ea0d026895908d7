#include "node/host_list_reloader.hpp"

#include <algorithm>

#include "config/host_list.hpp"
#include "os/logger.hpp"

namespace furlong {

HostListReloader::HostListReloader(ClusterConfig config, HostConfig host, Counters& counters)
    : config_(std::move(config)), host_(std::move(host)), counters_(counters) {
  counters_[Counter::kConfiguredHosts].set(config_.hosts.size());
}

void HostListReloader::reload_if_requested() {
  if (!listener_.consume_request()) return;
  try {
    reload_file();
    counters_[Counter::kHasReloadFailed].set(0);
  } catch (const ConfigError& error) {
    counters_[Counter::kHasReloadFailed].set(1);
    get_logger()->error("the reload was refused: {}", error.what());
  }
}

void HostListReloader::reload_file() {
  const ClusterConfig reloaded = load_config(config_.path).cluster;
  std::vector<HostConfig> hosts = merge_host_lists(config_, reloaded);
  if (!std::ranges::equal(hosts, config_.hosts, {}, &HostConfig::is_removed, &HostConfig::is_removed)) {
    const std::scoped_lock lock(mutex_);
    config_.hosts.swap(hosts);
    ++version_;
  }
  counters_[Counter::kConfiguredHosts].set(reloaded.hosts.size());
  get_logger()->info("reloaded the hosts: path={} host_count={}; any other change needs a restart", config_.path,
                     reloaded.hosts.size());
}

}  // namespace furlong
