#pragma once

#include <CLI/CLI.hpp>
#include <atomic>
#include <functional>
#include <string>

#include "cli/host_selection.hpp"
#include "cli/supervisor.hpp"
#include "config/config.hpp"

namespace furlong {

// Implements --supervise: runs `service` as a child process until a stop signal arrives.
void supervise_service(const ServiceDefinition& service);

// Runs until is_stop_requested is set.
using DaemonFunction = std::function<void(const ClusterFile& file, const HostArguments& arguments,
                                          const std::atomic<bool>& is_stop_requested)>;

// Adds the command "NAME CONFIG --host HOST --supervise". Each of its errors names CONFIG, also one that depends on the
// machine, such as an unknown group or CPU. Such an error is not a ConfigError, because a restart may fix it.
void add_daemon_command(CLI::App& app, const std::string& name, const std::string& description,
                        const DaemonFunction& run_daemon);

}  // namespace furlong
