#include <fmt/format.h>

#include <array>
#include <functional>
#include <memory>

#include "cli/commands.hpp"
#include "cli/doctor_checks.hpp"
#include "cli/duration_option.hpp"
#include "cli/host_selection.hpp"
#include "config/config.hpp"
#include "protocol/sites/host_view.hpp"

namespace furlong {
namespace {

struct DoctorOptions {
  HostArguments host;
  int cpu = -1;
  std::int64_t noise_duration_ns = kSecondNs;
  bool is_strict = false;
};

Severity run_check(std::string_view name, const std::function<Finding()>& check) {
  constexpr std::array kLabels{"ok", "skipped", "WARNING", "ERROR"};
  Finding finding;
  try {
    finding = check();
  } catch (const std::runtime_error& error) {
    finding = {Severity::kError, error.what()};
  }
  fmt::print("{:<8} {:<15} {}\n", kLabels.at(static_cast<std::size_t>(finding.severity)), name, finding.detail);
  if (finding.severity >= Severity::kWarning && !finding.remedy.empty()) {
    fmt::print("{:<24} remedy: {}\n", "", finding.remedy);
  }
  std::fflush(stdout);
  return finding.severity;
}

Severity check_stream(const Config& config, const HostConfig& host) {
  const ClusterConfig cluster = make_view(config.cluster, host, HostView::kSite);
  return std::max({
      run_check("configuration",
                [&] {
                  return Finding{Severity::kOk, fmt::format("stream={} host={} host_count={}", cluster.stream,
                                                            host.name, cluster.hosts.size())};
                }),
      run_check("file owner", [&] { return check_file_owner(cluster, host); }),
      run_check("MTU", [&] { return check_mtu(cluster, host); }),
      run_check("multicast", [&] { return check_multicast(cluster, host, 0); }),
      run_check("mirror", [&] { return check_multicast(cluster, host, 1); }),
      run_check("multicast route", [&] { return check_multicast_route(cluster, host); }),
      run_check("feed sockets", [&] { return check_feed_sockets(config.feed, cluster, host); }),
      run_check("feed", [&] { return check_feed(config.feed, cluster, host); }),
      run_check("paths", [&] { return check_paths(cluster, host); }),
      is_remote_gateway(config.cluster, host) ? run_check("link", [&] { return check_link(cluster, host); })
                                              : Severity::kOk,
      run_check("wire format", [&] { return check_wire_format(cluster, host); }),
      run_check("authentication", [&] { return check_authentication(config, host); }),
      run_check("clock offset", [&] { return check_clock_offset(cluster, host); }),
      run_check("CPU isolation", [&] { return check_cpu_isolation(host); }),
  });
}

void run_doctor(const DoctorOptions& options) {
  const ClusterFile file = load_cluster_file(options.host.config_path);
  const std::string& host_name = select_host(file.shared.cluster, options.host.host_name).name;
  const std::vector<const Config*> streams =
      select_host_streams(file, find_host(file.shared.cluster, host_name), options.host);
  Severity severity = Severity::kOk;
  for (const Config* config : streams) {
    severity = std::max(severity, check_stream(*config, find_host(config->cluster, host_name)));
    if (streams.size() > 1) fmt::print("\n");
  }
  const ClusterConfig& cluster = streams.front()->cluster;
  const HostConfig& host = find_host(cluster, host_name);
  severity = std::max({
      severity,
      run_check("socket buffers", [&] { return check_socket_buffers(cluster); }),
      run_check("shared memory", [&] { return check_shared_memory(streams, host); }),
      run_check("huge pages", [&] { return check_huge_pages(host); }),
      run_check("clock source", check_clock_source),
      run_check("RT throttling", [&] { return check_real_time_throttling(host); }),
      run_check("noise floor",
                [&] { return check_noise_floor(cluster, host, options.cpu, options.noise_duration_ns); }),
  });
  if (severity >= (options.is_strict ? Severity::kWarning : Severity::kError)) throw CLI::RuntimeError(EXIT_FAILURE);
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  const auto options = std::make_shared<DoctorOptions>();
  CLI::App& command = *app.add_subcommand("doctor", "Check this machine for a host, and print the remedies");
  add_host_arguments(command, options->host, "Default: all that the host takes");
  command.add_option("--cpu", options->cpu, "Where to measure the noise floor. Default: the host's writer_cpu")
      ->check(CLI::Range(0, CPU_SETSIZE - 1));
  add_duration_option(command, "--noise-duration", options->noise_duration_ns, "Of that measurement", kMillisecondNs);
  command.add_flag("--strict", options->is_strict, "Exit with status 1 for a warning too");
  command.callback([options] { run_doctor(*options); });
}

}  // namespace furlong
