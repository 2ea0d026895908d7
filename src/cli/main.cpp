#include <fcntl.h>
#include <sysexits.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <exception>

#include "cli/commands.hpp"
#include "config/config.hpp"
#include "config/config_values.hpp"
#include "node/logging.hpp"
#include "node/version.hpp"
#include "os/mapping.hpp"

namespace furlong {
namespace {

void add_commands(CLI::App& app) {
  // In the order of `furlong --help`.
  add_up_command(app);
  add_publisher_command(app);
  add_receiver_command(app);
  add_recovery_command(app);
  add_tail_command(app);
  add_top_command(app);
  add_events_command(app);
  add_doctor_command(app);
  add_key_command(app);
  add_handover_command(app);
  add_reset_feed_command(app);
  add_metrics_command(app);
  add_targets_command(app);
  add_feed_command(app);
  add_record_command(app);
  add_convert_command(app);
}

// Otherwise the next file would get a closed one's number, and the messages. Input and output still fail, but messages
// are discarded.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY) < 0) {
      throw_errno("cannot open path=/dev/null");
    }
  }
}

int run_command(int argc, char** argv) {
  reserve_standard_descriptors();
  configure_logging("furlong");
  CLI::App app("Market data fan-out through shared memory and UDP multicast", "furlong");
  app.set_version_flag("--version", "furlong " + std::string(get_version()) + " (" + describe_formats() + ")");
  app.require_subcommand(1);
  add_commands(app);
  if (argc == 1) {
    std::fputs(app.help().c_str(), stderr);
    return EX_USAGE;
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    // CLI11 reports an unknown command as a missing one.
    if (argv[1][0] != '-' && app.get_subcommands().empty()) {
      return app.exit(CLI::ParseError("Unknown command: " + escape_text(argv[1]), EX_USAGE));
    }
    return app.exit(error);
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) {
  try {
    return furlong::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "furlong: %s\n", error.what());
    // A service manager can tell from EX_CONFIG that a restart is of no use.
    return dynamic_cast<const furlong::ConfigError*>(&error) != nullptr ? EX_CONFIG : EXIT_FAILURE;
  }
}
