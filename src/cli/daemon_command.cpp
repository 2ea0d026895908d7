#include "cli/daemon_command.hpp"

#include <sys/resource.h>

#include <memory>
#include <stdexcept>

#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "node/logging.hpp"

namespace furlong {
namespace {

void supervise_daemon(const std::string& command, const HostArguments& arguments,
                      const std::vector<std::string>& handler_command) {
  ServiceDefinition service{command, {command}};
  if (!arguments.host_name.empty()) service.arguments.push_back("--host=" + arguments.host_name);
  service.arguments.insert(service.arguments.end(), {"--", arguments.config_path});
  service.is_daemon = command != "metrics";
  if (!handler_command.empty()) {
    service.program = handler_command.front();
    service.arguments.assign(handler_command.begin() + 1, handler_command.end());
  }
  supervise_service(std::move(service));
}

// A writer holds a descriptor for each reader, and systemd's soft limit is 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

// systemd's restart timer has an accuracy of 250 ms, which is half of the time that a host's readers may be stale.
void supervise_service(ServiceDefinition service) {
  configure_daemon_logging("supervisor");
  const ServiceNotifier notifier;  // Before the Supervisor replaces the environment variables.
  Supervisor supervisor(kSecondNs, Supervisor::StopMode::kForwardSignal);
  supervisor.start_service(std::move(service));
  bool is_ready = false;
  constexpr std::int64_t kExtensionIntervalNs = 30 * kSecondNs;
  std::int64_t next_extension_ns = get_time_ns() + kExtensionIntervalNs;
  for (auto event = supervisor.handle_events(); event != Supervisor::Event::kStop; event = supervisor.handle_events()) {
    if (event == Supervisor::Event::kReload) supervisor.reload_services();
    if (supervisor.is_every_daemon_ready()) {
      notifier.send_state(std::exchange(is_ready, true) ? "WATCHDOG=1" : "READY=1");
    } else if (get_time_ns() >= next_extension_ns) {
      // This process decides whether the start takes too long, not systemd's TimeoutStartSec.
      notifier.send_state("EXTEND_TIMEOUT_USEC=90000000");
      next_extension_ns = get_time_ns() + kExtensionIntervalNs;
    }
  }
  notifier.send_state("STOPPING=1");
}

void add_daemon_command(CLI::App& app, const std::string& name, const std::string& description,
                        const DaemonFunction& run_daemon) {
  const auto arguments = std::make_shared<HostArguments>();
  CLI::App& command = *app.add_subcommand(name, description);
  add_host_arguments(command, *arguments);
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
      run_daemon(load_config(arguments->config_path), arguments->host_name, is_stop_requested);
    } catch (const ConfigError&) {
      throw;
    } catch (const std::exception& error) {
      throw std::runtime_error(arguments->config_path + ": " + error.what());
    }
  });
}

}  // namespace furlong
