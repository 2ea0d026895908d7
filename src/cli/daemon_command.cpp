#include "cli/daemon_command.hpp"

#include <memory>
#include <stdexcept>

#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"

namespace furlong {

void add_daemon_command(CLI::App& app, const std::string& name, const std::string& description,
                        const DaemonFunction& run_daemon) {
  const auto arguments = std::make_shared<HostArguments>();
  CLI::App& command = *app.add_subcommand(name, description);
  add_host_arguments(command, *arguments);
  command.callback([arguments, run_daemon] {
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
