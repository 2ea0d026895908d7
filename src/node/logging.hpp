#pragma once

#include <string>

namespace furlong {

// Sends spdlog's default logger to standard error, with process_name on each line. $FURLONG_LOG_LEVEL sets the level.
void configure_logging(const std::string& process_name);

}  // namespace furlong
