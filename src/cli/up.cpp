#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <set>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/supervisor.hpp"
#include "config/config.hpp"
#include "config/config_authentication.hpp"
#include "config/host_list.hpp"
#include "config/key_access.hpp"
#include "core/stream_name.hpp"
#include "node/logging.hpp"
#include "node/partition_demand.hpp"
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

// Whether the configured feed is sent from this machine, by `furlong feed`.
bool is_feed_supervised(const Config& config, const UpOptions& options) {
  return config.feed.source == FeedSourceKind::kUdp && options.host_names.empty() && !options.has_external_feed &&
         (config.feed.has_generator_key || !config.feed.path.empty()) &&
         std::ranges::all_of(config.feed.sender_addresses, is_loopback_address);
}

// `stream` is null for a daemon of all streams, and `host` for the feed.
ServiceDefinition define_service(const std::string& command, const ClusterFile& file, const HostConfig* host,
                                 const Config* stream) {
  ServiceDefinition service{command, {command}, command != "metrics" && command != "feed"};
  const auto add_option = [&](const char* option, const std::string& value) {
    service.name += " " + value;
    service.arguments.insert(service.arguments.end(), {option, value});
  };
  if (host != nullptr) {
    add_option("--host", host->name);
    service.identity = format_address(host->address);  // A removal shifts the default addresses.
  }
  if (stream != nullptr && file.has_stream_tables()) {
    const std::string& name = stream->cluster.stream;
    add_option("--stream", host != nullptr ? name : std::string(get_whole_stream_name(name)));
  }
  service.arguments.insert(service.arguments.end(), {"--", file.shared.path});
  return service;
}

std::vector<ServiceDefinition> define_host_services(const ClusterFile& file, const UpOptions& options) {
  std::vector<ServiceDefinition> services;
  for (const HostConfig& host : select_hosts(file.shared, options.host_names)) {
    for (const Config* config : list_host_streams(file, host.name, Role::kPublisher)) {
      // Without a [feed] table, the writer of a publisher host is the user's feed handler.
      if (config->has_feed_table || config->metrics.base_port != 0)
        services.push_back(define_service(config->has_feed_table ? "publisher" : "metrics", file, &host, config));
    }
    for (const Role role : {Role::kReceiver, Role::kRecovery}) {
      if (!list_host_streams(file, host.name, role).empty())
        services.push_back(define_service(std::string(get_name(role)), file, &host, nullptr));
    }
  }
  return services;
}

std::vector<ServiceDefinition> define_feed_services(const ClusterFile& file, const UpOptions& options) {
  std::vector<ServiceDefinition> services;
  for (const Config& config : file.streams) {
    if (config.cluster.partition_index == 0 && is_feed_supervised(config, options))
      services.push_back(define_service("feed", file, nullptr, &config));
  }
  return services;
}

// The file as daemons that run with `running` apply it: a remaining stream gets only its new hosts. Throws ConfigError
// if they refuse it.
ClusterFile reload_file(const ClusterFile& running, const UpOptions& options) {
  ClusterFile file = load_cluster_file(running.shared.path);
  for (const HostConfig& host : select_hosts(file.shared, options.host_names)) require_reloadable(running, file, host);
  for (Config& config : file.streams) {
    const auto previous = std::ranges::find_if(running.streams, [&](const Config& other) {
      return !file.has_stream_tables() || other.cluster.stream == config.cluster.stream;
    });
    if (previous == running.streams.end()) continue;
    std::vector<HostConfig> hosts = config.cluster.hosts;
    config = *previous;
    config.cluster.set_hosts(std::move(hosts));
  }
  return file;
}

// The directory and the stream of each segment.
using SegmentSet = std::set<std::pair<std::string, std::string>>;

void add_segments(const ClusterFile& file, const UpOptions& options, SegmentSet& segments) {
  for (const HostConfig& host : select_hosts(file.shared, options.host_names)) {
    for (const Config* config : list_host_streams(file, host.name, Role::kReader))
      segments.emplace(host.directory, config->cluster.stream);
  }
}

// Starts the daemons of the hosts and streams that the file gained, and stops those of the ones that it lost.
void reload_cluster(Supervisor& supervisor, ClusterFile& file, const UpOptions& options, bool has_feeds) try {
  if (!options.host_names.empty() && !file.has_stream_tables()) return supervisor.reload_services();
  ClusterFile new_file = reload_file(file, options);
  std::vector<ServiceDefinition> services = define_host_services(new_file, options);
  if (has_feeds) std::ranges::move(define_feed_services(new_file, options), std::back_inserter(services));
  supervisor.replace_services(std::move(services));
  file = std::move(new_file);
} catch (const ConfigError& error) {
  spdlog::error("the reload was refused: {}", error.what());
  supervisor.reload_services();  // They set has_reload_failed.
}

// Returns after a stop signal, with every segment of the run. There is none if the cluster had not started by then.
SegmentSet supervise_cluster(ClusterFile file, const UpOptions& options) {
  Supervisor supervisor(options.watchdog_timeout_ns, Supervisor::StopMode::kInterrupt);
  const std::vector<HostConfig> hosts = select_hosts(file.shared, options.host_names);
  for (const HostConfig& host : hosts) {
    for (const Config* config : list_host_streams(file, host.name, Role::kPublisher)) {
      if (config->has_feed_table) continue;
      spdlog::info("there is no [feed] table, so host {} waits for a linked feed handler: stream={}", host.name,
                   config->cluster.stream);
    }
  }
  for (ServiceDefinition& service : define_host_services(file, options)) supervisor.start_service(std::move(service));
  SegmentSet segments;
  add_segments(file, options, segments);
  const auto handle_events = [&](bool has_feeds) {
    const Supervisor::Event event = supervisor.handle_events();
    if (event == Supervisor::Event::kReload) {
      reload_cluster(supervisor, file, options, has_feeds);
      add_segments(file, options, segments);
    }
    return event != Supervisor::Event::kStop;
  };
  while (!supervisor.is_every_daemon_ready()) {
    if (!handle_events(false)) return {};
  }
  for (ServiceDefinition& service : define_feed_services(file, options)) supervisor.start_service(std::move(service));
  spdlog::info("the cluster is up; see it with: furlong {} --config {} --host {}",
               file.has_stream_tables() ? "top" : "tail", file.shared.path, hosts.back().name);
  while (handle_events(true)) {
  }
  spdlog::info("stopping");
  return segments;
}

void run_up(const UpOptions& options) {
  if (options.host_names.empty()) setenv(kFixedPublishersVariable, "1", 1);  // NOLINT(concurrency-mt-unsafe)
  configure_daemon_logging("up");
  const ClusterFile file = load_cluster_file(options.config_path);
  std::vector<std::string> created_directories;
  for (const HostConfig& host : select_hosts(file.shared, options.host_names)) {
    if (!std::filesystem::exists(host.directory)) created_directories.push_back(host.directory);
  }
  check_keys(file.streams.front().cluster, false);
  require_private_keys(file.streams.front().cluster);
  const SegmentSet segments = supervise_cluster(file, options);
  if (segments.empty()) return;
  // Segments are memory, and files or directories of this user would keep another user from running the cluster.
  for (const auto& [directory, stream] : segments) {
    remove_unused_stream_files(directory, stream);
    remove_unused_partition_file(directory, std::string(get_whole_stream_name(stream)));
  }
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
  CLI::App& command =
      *app.add_subcommand("up", "Run a whole cluster on this machine, and restart each daemon that exits");
  command.add_option("config", options->config_path, "The cluster's TOML file")->required();
  command.add_option("--host", options->host_names, "Run only this host; may be repeated")->allow_extra_args(false);
  add_duration_option(command, "--watchdog", options->watchdog_timeout_ns, "Kill a daemon that is frozen this long",
                      400 * kMillisecondNs);
  command.add_flag("--no-feed", options->has_external_feed, "Do not run `furlong feed` for a UDP feed on loopback");
  command.callback([options] { run_up(*options); });
}

}  // namespace furlong
