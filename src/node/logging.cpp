#include "node/logging.hpp"

#include <spdlog/cfg/helpers.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <memory>

namespace furlong {

void configure_logging(const std::string& process_name) {
  auto logger = std::make_shared<spdlog::logger>(process_name, std::make_shared<spdlog::sinks::stderr_color_sink_mt>());
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%-7l%$ [%n] %v", spdlog::pattern_time_type::utc);
  spdlog::set_default_logger(std::move(logger));
  if (const char* level = std::getenv("FURLONG_LOG_LEVEL")) spdlog::cfg::helpers::load_levels(level);
}

}  // namespace furlong
