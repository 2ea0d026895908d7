#pragma once

#include <string>

namespace furlong {

// Sends spdlog's default logger to standard error, with process_name on each line. $FURLONG_LOG_LEVEL sets the level.
void configure_logging(const std::string& process_name);
// The same through a thread, so that a blocked log stops neither the data path nor the watchdog's keepalives. The
// oldest lines are then dropped.
void configure_daemon_logging(const std::string& process_name);

}  // namespace furlong
