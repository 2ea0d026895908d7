#pragma once

#include <CLI/CLI.hpp>

namespace furlong {

// Each function adds one subcommand, whose callback runs it. A callback reports a failure by throwing: main prints a
// std::exception and exits with status 1 (78 for a ConfigError), and exits silently with the status of a
// CLI::RuntimeError.
void add_tail_command(CLI::App& app);
void add_top_command(CLI::App& app);
void add_events_command(CLI::App& app);
void add_metrics_command(CLI::App& app);
void add_targets_command(CLI::App& app);
void add_key_command(CLI::App& app);
void add_feed_command(CLI::App& app);
void add_record_command(CLI::App& app);
void add_convert_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_up_command(CLI::App& app);
void add_publisher_command(CLI::App& app);
void add_receiver_command(CLI::App& app);
void add_recovery_command(CLI::App& app);
void add_handover_command(CLI::App& app);
void add_reset_feed_command(CLI::App& app);

}  // namespace furlong
