#include "node/host_list_reloader.hpp"

#include <algorithm>
#include <tuple>

#include "config/host_list.hpp"
#include "os/logger.hpp"
#include "protocol/sites/host_view.hpp"
#include "wire/key_store.hpp"

namespace furlong {

HostListReloader::HostListReloader(ClusterConfig config, HostConfig host, Counters& counters)
    : config_(std::move(config)),
      host_(std::move(host)),
      site_config_(make_view(config_, host_, HostView::kSite)),
      counters_(counters),
      listed_hosts_(std::make_shared<ListedHosts>(ListedHosts{config_.hosts, config_.subnets})),
      // Each thread's first update removes the hosts without a lease.
      version_(config_.has_leases || host_.is_gateway || is_at_remote_site_ ? 1 : 0) {
  counters_[Counter::kConfiguredHosts].set(config_.hosts.size());
}

void HostListReloader::set_members(std::vector<Member> members) {
  const std::scoped_lock lock(mutex_);
  members_.swap(members);
  ++version_;
}

void HostListReloader::set_demand(bool has_demand) {
  if (!is_at_remote_site_) return;
  const std::scoped_lock lock(mutex_);
  if (std::exchange(has_demand_, has_demand) != has_demand) ++version_;
}

std::vector<Member> HostListReloader::get_members() const {
  const std::scoped_lock lock(mutex_);
  return members_;
}

std::shared_ptr<const ListedHosts> HostListReloader::get_listed_hosts() const {
  const std::scoped_lock lock(mutex_);
  if (!has_demand_) return listed_hosts_;
  auto listed_hosts = std::make_shared<ListedHosts>(*listed_hosts_);
  for (HostConfig& host : listed_hosts->hosts) host.is_pinned |= host.address == host_.address;
  return listed_hosts;
}

void HostListReloader::copy_hosts(ClusterConfig& config) const {
  config.host_list_version = version_;  // First, so that a concurrent change causes another update.
  assign_hosts(config, select_hosts(*get_listed_hosts(), config.view, host_), get_members(), host_.address);
}

void HostListReloader::reload_if_requested() {
  if (!listener_.consume_request()) return;
  reload_config([this] {
    const ClusterFile file = load_cluster_file(config_.path);
    require_reloadable(*config_.file, file, host_, {.stream = config_.stream});
    return find_stream(file, config_.shares_ports() ? config_.stream : "").cluster;
  });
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
  // A publisher process has only this stream, so it cannot leave it.
  if (host_.is_recovery && std::ranges::count(reloaded.hosts, host_.address, &HostConfig::address) == 0)
    throw ConfigError(fmt::format(R"(the stream does not have host "{}" any more; stop its daemons)", host_.name));
  for (const std::shared_ptr<KeyStore>& keys : {config_.keys, config_.feed_keys}) {
    if (keys) keys->reload_keys();
  }
  config_.file = reloaded.file;
  const auto get_roles = [](const HostConfig& host) {
    return std::tie(host.address, host.site, host.is_publisher, host.is_recovery, host.is_forwarding_allowed,
                    host.is_on_demand, host.is_pinned);
  };
  if (!std::ranges::equal(reloaded.hosts, config_.hosts, {}, get_roles, get_roles) ||
      reloaded.subnets != config_.subnets) {
    ClusterConfig reloaded_site = make_view(reloaded, host_, HostView::kSite);
    config_.subnets = reloaded.subnets;
    config_.set_hosts(reloaded.hosts);
    site_config_.subnets = std::move(reloaded_site.subnets);
    site_config_.set_hosts(std::move(reloaded_site.hosts));
    auto listed_hosts = std::make_shared<const ListedHosts>(ListedHosts{config_.hosts, config_.subnets});
    const std::scoped_lock lock(mutex_);
    listed_hosts_.swap(listed_hosts);
    ++version_;
  }
  counters_[Counter::kConfiguredHosts].set(reloaded.hosts.size());
  get_logger()->info("reloaded the hosts: path={} host_count={}; any other change needs a restart", config_.path,
                     reloaded.hosts.size());
}

}  // namespace furlong
