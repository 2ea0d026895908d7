#include "node/host_list_reloader.hpp"

#include <algorithm>

#include "config/host_list.hpp"
#include "os/logger.hpp"

namespace furlong {

HostListReloader::HostListReloader(ClusterConfig config, HostConfig host, Counters& counters)
    : config_(std::move(config)),
      host_(std::move(host)),
      counters_(counters),
      is_sole_publisher_(host_.is_publisher && config_.count_publishers() == 1) {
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
  if (host_.is_recovery && std::ranges::count(reloaded.hosts, host_.address, &HostConfig::address) == 0) {
    throw ConfigError(fmt::format(R"(the file does not have host "{}" any more; stop its daemons)", host_.name));
  }
  if (is_sole_publisher_ && reloaded.count_publishers() > 1) {
    throw ConfigError(
        fmt::format(R"(host "{}" started as the only publisher, so a second one needs a restart)", host_.name));
  }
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
