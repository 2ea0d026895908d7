#include "cli/daemon_command.hpp"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <memory>
#include <optional>
#include <stdexcept>

#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "config/host_list.hpp"
#include "node/logging.hpp"

namespace furlong {
namespace {

// systemd's restart timer has an accuracy of 250 ms, which is half of the time that a host's readers may be stale.
// A reload calls define_services again.
void supervise_services(const std::function<std::vector<ServiceDefinition>()>& define_services) {
  configure_daemon_logging("supervisor");
  const ServiceNotifier notifier;  // Before the Supervisor replaces the environment variables.
  Supervisor supervisor(kSecondNs, Supervisor::StopMode::kForwardSignal);
  for (ServiceDefinition& service : define_services()) supervisor.start_service(std::move(service));
  bool is_ready = false;
  constexpr std::int64_t kExtensionIntervalNs = 30 * kSecondNs;
  std::int64_t next_extension_ns = get_time_ns() + kExtensionIntervalNs;
  for (auto event = supervisor.handle_events(); event != Supervisor::Event::kStop; event = supervisor.handle_events()) {
    try {
      if (event == Supervisor::Event::kReload) supervisor.replace_services(define_services());
    } catch (const std::runtime_error& error) {
      spdlog::error("the reload was refused: {}", error.what());
      supervisor.reload_services();  // They set has_reload_failed.
    }
    // A service that a reload adds must not make the watchdog end the others.
    if (is_ready || supervisor.is_every_daemon_ready()) {
      notifier.send_state(std::exchange(is_ready, true) ? "WATCHDOG=1" : "READY=1");
    } else if (get_time_ns() >= next_extension_ns) {
      // This process decides whether the start takes too long, not systemd's TimeoutStartSec.
      notifier.send_state("EXTEND_TIMEOUT_USEC=90000000");
      next_extension_ns = get_time_ns() + kExtensionIntervalNs;
    }
  }
  notifier.send_state("STOPPING=1");
}

ServiceDefinition define_daemon(const std::string& command, const HostArguments& arguments) {
  ServiceDefinition service{arguments.stream.empty() ? command : command + " " + arguments.stream, {command}};
  if (!arguments.host_name.empty()) service.arguments.push_back("--host=" + arguments.host_name);
  if (!arguments.stream.empty()) service.arguments.push_back("--stream=" + arguments.stream);
  service.arguments.insert(service.arguments.end(), {"--", arguments.config_path});
  service.is_daemon = command != "metrics";
  return service;
}

// `furlong publisher` for each stream that the host publishes from a [feed], or `furlong metrics` for each other one.
// It first replaces `running`, which is empty at the start, with the current file, unless the host's daemons refuse
// that.
std::vector<ServiceDefinition> define_stream_daemons(const std::string& command, HostArguments arguments,
                                                     std::optional<ClusterFile>& running) {
  ClusterFile reloaded = load_cluster_file(arguments.config_path);
  if (running)
    require_reloadable(*running, reloaded, select_host(running->shared.cluster, arguments.host_name),
                       {Role::kPublisher});
  const HostConfig host = select_host(reloaded.shared.cluster, arguments.host_name);
  const ClusterFile& file = running.emplace(std::move(reloaded));
  std::vector<ServiceDefinition> services;
  for (const Config* config : list_host_streams(file, host.name, Role::kPublisher)) {
    arguments.stream = config->cluster.stream;
    if (config->has_feed_table == (command == "publisher")) services.push_back(define_daemon(command, arguments));
  }
  for (ServiceDefinition& service : services) service.is_independent = true;
  if (services.empty()) spdlog::warn(R"(host "{}" has no stream for `furlong {}`)", host.name, command);
  return services;
}

bool is_of_one_stream(const std::string& command) { return command == "publisher" || command == "metrics"; }

void supervise_daemon(const std::string& command, const HostArguments& arguments,
                      const std::vector<std::string>& handler_command) {
  if (handler_command.empty() && is_of_one_stream(command) && arguments.stream.empty() &&
      load_cluster_file(arguments.config_path).has_stream_tables()) {
    std::optional<ClusterFile> running;
    return supervise_services([&] { return define_stream_daemons(command, arguments, running); });
  }
  ServiceDefinition service = define_daemon(command, arguments);
  if (!handler_command.empty()) {
    service.program = handler_command.front();
    service.arguments.assign(handler_command.begin() + 1, handler_command.end());
  }
  supervise_service(service);
}

// A writer holds a descriptor for each reader, and systemd's soft limit is 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

void supervise_service(const ServiceDefinition& service) {
  supervise_services([&] { return std::vector{service}; });
}

void add_daemon_command(CLI::App& app, const std::string& name, const std::string& description,
                        const DaemonFunction& run_daemon) {
  const auto arguments = std::make_shared<HostArguments>();
  CLI::App& command = *app.add_subcommand(name, description);
  add_host_arguments(
      command, *arguments,
      is_of_one_stream(name) ? "Default: the only one that the host publishes; with --supervise, all" : nullptr);
  CLI::Option* const supervise_flag =
      command.add_flag("--supervise")
          ->description("Run it as a child process, and restart that at once if it exits or freezes");
  const auto handler_command = std::make_shared<std::vector<std::string>>();
  if (name == "publisher") {
    command
        .add_option("handler", *handler_command,
                    "After --: a linked feed handler to supervise instead, and its arguments")
        ->needs(supervise_flag);
  }
  command.callback([name, arguments, handler_command, supervise_flag, run_daemon] {
    if (supervise_flag->count() != 0) {
      supervise_daemon(name, *arguments, *handler_command);
      return;
    }
    raise_descriptor_limit();
    install_reload_handler();
    const std::atomic<bool>& is_stop_requested = install_stop_handler();
    try {
      run_daemon(load_cluster_file(arguments->config_path), *arguments, is_stop_requested);
    } catch (const ConfigError&) {
      throw;
    } catch (const std::exception& error) {
      throw std::runtime_error(arguments->config_path + ": " + error.what());
    }
  });
}

}  // namespace furlong
