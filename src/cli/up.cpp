#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <memory>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/supervisor.hpp"
#include "config/config.hpp"
#include "config/config_authentication.hpp"
#include "config/host_list.hpp"
#include "node/logging.hpp"
#include "node/metrics.hpp"
#include "segment/segment_file.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

struct UpOptions {
  std::string config_path;
  std::vector<std::string> host_names;
  std::int64_t watchdog_timeout_ns = 2 * kSecondNs;
  bool has_external_feed = false;
};

std::vector<HostConfig> select_hosts(const Config& config, const std::vector<std::string>& names) {
  for (const std::string& name : names) (void)find_host(config.cluster, name);
  std::vector<HostConfig> hosts;
  for (const HostConfig& host : config.cluster.hosts) {
    if (!names.empty() && std::ranges::count(names, host.name) == 0) continue;
    if (!find_interface(host.address)) {
      throw ConfigError(
          fmt::format(R"({}: this machine does not have address={} of host "{}"; select hosts with --host)",
                      config.path, format_address(host.address), host.name));
    }
    hosts.push_back(host);
  }
  return hosts;
}

// Without a [feed] table, the writer of a publisher host is the user's feed handler.
bool is_writer_supervised(const Config& config, const HostConfig& host) {
  return config.has_feed_table || !host.is_publisher;
}

// Whether the configured feed is sent from this machine, by `furlong feed`.
bool is_feed_supervised(const Config& config, const UpOptions& options) {
  return config.feed.source == FeedSourceKind::kUdp && options.host_names.empty() && !options.has_external_feed &&
         (config.feed.has_generator_key || !config.feed.path.empty()) &&
         std::ranges::all_of(config.feed.sender_addresses, is_loopback_address);
}

ServiceDefinition define_daemon(const Config& config, const HostConfig& host, Role role) {
  const std::string command(get_name(role));
  return {command + " " + host.name, {command, "--host", host.name, "--", config.path}};
}

std::vector<ServiceDefinition> define_services(const Config& config, const HostConfig& host) {
  std::vector<ServiceDefinition> services;
  if (is_writer_supervised(config, host)) {
    services.push_back(define_daemon(config, host, get_writer_role(host)));
  } else if (config.metrics.base_port != 0) {
    services.push_back({"metrics " + host.name, {"metrics", "--host", host.name, "--", config.path}, false});
  }
  if (host.is_recovery) services.push_back(define_daemon(config, host, Role::kRecovery));
  return services;
}

// Starts the daemons of the hosts that the file gained, and stops those of the ones that it lost. A host with
// another address is both, as when a removal shifts the default addresses.
void reload_hosts(Supervisor& supervisor, const Config& config, std::vector<HostConfig>& hosts) try {
  const Config new_config = load_config(config.path);
  ClusterConfig running = config.cluster;
  running.hosts = hosts;
  std::erase_if(running.hosts, [](const HostConfig& host) { return host.is_removed; });
  static_cast<void>(merge_host_lists(running, new_config.cluster));  // Throws if the daemons refuse the file.
  require_same_publishers(running, new_config.cluster);
  const std::vector<HostConfig> new_hosts = select_hosts(new_config, {});
  supervisor.reload_services();
  for (HostConfig& host : hosts) {
    const auto match = std::ranges::find(new_hosts, host.name, &HostConfig::name);
    if (host.is_removed || (match != new_hosts.end() && match->address == host.address)) continue;
    for (const ServiceDefinition& service : define_services(config, host)) supervisor.stop_service(service.name);
    host.is_removed = true;
  }
  for (const HostConfig& host : new_hosts) {
    if (std::ranges::any_of(hosts,
                            [&](const HostConfig& other) { return other.name == host.name && !other.is_removed; }))
      continue;
    for (ServiceDefinition& service : define_services(config, host)) {
      service.is_start_failure_fatal = false;
      supervisor.start_service(std::move(service));
    }
    hosts.push_back(host);
  }
} catch (const ConfigError& error) {
  spdlog::error("the reload was refused: {}", error.what());
  supervisor.reload_services();  // They set has_reload_failed.
}

// Returns after a stop signal. The result says whether the cluster had started by then.
bool supervise_cluster(const Config& config, std::vector<HostConfig>& hosts, const UpOptions& options) {
  Supervisor supervisor(options.watchdog_timeout_ns, Supervisor::StopMode::kInterrupt);
  for (const HostConfig& host : hosts) {
    if (!is_writer_supervised(config, host)) {
      spdlog::info("there is no [feed] table, so host {} waits for a linked feed handler", host.name);
    }
    for (ServiceDefinition& service : define_services(config, host)) supervisor.start_service(std::move(service));
  }
  const auto handle_events = [&] {
    const Supervisor::Event event = supervisor.handle_events();
    if (event == Supervisor::Event::kReload && options.host_names.empty()) reload_hosts(supervisor, config, hosts);
    if (event == Supervisor::Event::kReload && !options.host_names.empty()) supervisor.reload_services();
    return event != Supervisor::Event::kStop;
  };
  while (!supervisor.is_every_daemon_ready()) {
    if (!handle_events()) return false;
  }
  if (is_feed_supervised(config, options)) supervisor.start_service({"feed", {"feed", "--", config.path}, false});
  spdlog::info("the cluster is up; see it with: furlong tail --config {} --host {}", config.path, hosts.back().name);
  while (handle_events()) {
  }
  spdlog::info("stopping");
  return true;
}

void run_up(const UpOptions& options) {
  if (options.host_names.empty()) setenv(kFixedPublishersVariable, "1", 1);  // NOLINT(concurrency-mt-unsafe)
  configure_daemon_logging("up");
  const Config config = load_config(options.config_path);
  std::vector<HostConfig> hosts = select_hosts(config, options.host_names);
  check_keys(config.cluster, false);
  std::vector<std::string> created_directories;
  for (const HostConfig& host : hosts) {
    if (!std::filesystem::exists(host.directory)) created_directories.push_back(host.directory);
  }
  if (!supervise_cluster(config, hosts, options)) return;
  // Segments are memory, and files or directories of this user would keep another user from running the cluster.
  for (const HostConfig& host : hosts) remove_unused_stream_files(host.directory, config.cluster.stream);
  // The event histories stay, so whoever could have created a directory may use it.
  for (const std::filesystem::path directory : created_directories) {
    std::error_code error;
    const std::filesystem::perms mode = std::filesystem::status(directory / "..", error).permissions();
    if (!error) std::filesystem::permissions(directory, mode, error);
  }
}

}  // namespace

void add_up_command(CLI::App& app) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster on this machine, and restart what dies");
  command.add_option("config", options->config_path, "The cluster's TOML file")->required();
  command.add_option("--host", options->host_names, "Run only this host; may be repeated")->allow_extra_args(false);
  add_duration_option(command, "--watchdog", options->watchdog_timeout_ns, "Kill a daemon that is frozen this long",
                      400 * kMillisecondNs);
  command.add_flag("--no-feed", options->has_external_feed, "Do not run `furlong feed` for a UDP feed on loopback");
  command.callback([options] { run_up(*options); });
}

}  // namespace furlong
