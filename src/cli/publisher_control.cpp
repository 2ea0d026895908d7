#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <thread>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/host_selection.hpp"
#include "config/config.hpp"
#include "metrics/statistics_file.hpp"
#include "node/control_pipe.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

struct ControlOptions {
  HostArguments host;
  std::int64_t timeout_ns = 3 * kSecondNs;
};

std::unique_ptr<Counters> find_publisher_counters(const ClusterConfig& cluster, const HostConfig& host) {
  std::vector<ProcessStatistics> processes = read_statistics(host.directory, cluster.stream);
  const auto publisher = std::ranges::find(processes, Role::kPublisher, &ProcessStatistics::role);
  return publisher != processes.end() ? std::move(publisher->counters) : nullptr;
}

std::uint64_t read_publisher_counter(const ClusterConfig& cluster, const HostConfig& host, Counter counter) {
  const std::unique_ptr<Counters> counters = find_publisher_counters(cluster, host);
  if (!counters) {
    require_statistics_access(host.directory, cluster.stream);
    throw std::runtime_error(
        fmt::format(R"(no publisher of host "{}" is running: directory={})", host.name, host.directory));
  }
  return (*counters)[counter].get();
}

// False if `counter` keeps its value for timeout_ns.
bool send_and_await_change(const ClusterConfig& cluster, const HostConfig& host, std::uint8_t request, Counter counter,
                           std::int64_t timeout_ns) {
  const std::uint64_t value = read_publisher_counter(cluster, host, counter);
  ControlPipe::send_request(cluster, host, request);
  const std::int64_t deadline_ns = get_time_ns() + timeout_ns;
  for (int poll_count = 1; read_publisher_counter(cluster, host, counter) == value; ++poll_count) {
    if (get_time_ns() > deadline_ns) return false;
    // The publisher drops a handover request after a second, so that it does not outlast this command.
    if (request == kHandoverRequest && poll_count % 100 == 0) ControlPipe::send_request(cluster, host, request);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

// Among several hosts on this machine, the default is the active publisher's, or else the first with a running one.
const HostConfig& select_publisher(const ClusterConfig& cluster, const std::string& name) {
  const HostConfig* standby_host = nullptr;
  for (const HostConfig& host : cluster.hosts) {
    if (!name.empty() || !host.is_publisher || !find_interface(host.address)) continue;
    const std::unique_ptr<Counters> counters = find_publisher_counters(cluster, host);
    if (!counters) continue;
    if ((*counters)[Counter::kIsActive].get() != 0) return host;
    if (standby_host == nullptr) standby_host = &host;
  }
  return standby_host != nullptr ? *standby_host : find_publisher_host(cluster, select_host(cluster, name).name);
}

// Calls `control` for each selected partition, also if it fails for an earlier one.
void control_partitions(const ControlOptions& options, void (*control)(const ClusterConfig&, const ControlOptions&)) {
  const ClusterFile file = load_cluster_file(options.host.config_path);
  std::vector<const Config*> configs;
  if (!options.host.stream.empty() || file.streams.size() == file.streams.front().cluster.partition_rule.get_count())
    configs = find_partitions(file, options.host.stream);
  if (configs.size() <= 1) return control(select_published_stream(file, options.host).cluster, options);
  std::vector<std::string> errors;
  for (const Config* config : configs) {
    try {
      control(config->cluster, options);
    } catch (const std::runtime_error& error) {
      errors.push_back(fmt::format("stream {}: {}", config->cluster.stream, error.what()));
    }
  }
  if (!errors.empty()) throw std::runtime_error(fmt::format("{}", fmt::join(errors, "\n")));
}

std::string describe_publisher(const ClusterConfig& cluster, const HostConfig& host) {
  return cluster.shares_ports() ? fmt::format("stream {}: host {}", cluster.stream, host.name) : "host " + host.name;
}

void run_handover(const ClusterConfig& cluster, const ControlOptions& options) {
  if (!has_standby_host(cluster)) {
    throw ConfigError(fmt::format("{}: a handover needs a second publisher host", options.host.config_path));
  }
  const HostConfig& host = select_publisher(cluster, options.host.host_name);
  if (read_publisher_counter(cluster, host, Counter::kIsActive) == 0) {
    fmt::print("{} is already a standby\n", describe_publisher(cluster, host));
    return;
  }
  if (!send_and_await_change(cluster, host, kHandoverRequest, Counter::kIsActive, options.timeout_ns)) {
    throw std::runtime_error(fmt::format(
        R"(no standby took over within {}, and host "{}" is still active; check the standby with `furlong top`)",
        format_duration(options.timeout_ns), host.name));
  }
  fmt::print("{} handed over, and is now a standby\n", describe_publisher(cluster, host));
}

void run_feed_reset(const ClusterConfig& cluster, const ControlOptions& options) {
  const HostConfig& host = select_publisher(cluster, options.host.host_name);
  if (!send_and_await_change(cluster, host, kFeedResetRequest, Counter::kFeedResets, options.timeout_ns)) {
    throw std::runtime_error(
        fmt::format(R"(the publisher of host "{}" did not answer within {}; it resets the feed when it runs again)",
                    host.name, format_duration(options.timeout_ns)));
  }
  fmt::print("{} reset the feed; every host now accepts the next session that it publishes\n",
             describe_publisher(cluster, host));
}

}  // namespace

void add_handover_command(CLI::App& app) {
  const auto options = std::make_shared<ControlOptions>();
  CLI::App& command =
      *app.add_subcommand("handover", "Make the active publisher on this machine hand over to a standby");
  add_host_arguments(command, options->host, kPublishedStreamHelp);
  add_duration_option(command, "--timeout", options->timeout_ns, "How long to wait for the standby");
  command.callback([options] { control_partitions(*options, run_handover); });
}

void add_reset_feed_command(CLI::App& app) {
  const auto options = std::make_shared<ControlOptions>();
  CLI::App& command = *app.add_subcommand(
      "reset-feed", "Make every host forget its prices and feed position, after a feed conflict or a wrong session");
  add_host_arguments(command, options->host, kPublishedStreamHelp);
  add_duration_option(command, "--timeout", options->timeout_ns, "How long to wait for the publisher");
  command.callback([options] { control_partitions(*options, run_feed_reset); });
}

}  // namespace furlong
