#pragma once

// Header-only, because the subscriber libraries, which share this component, must not depend on spdlog.

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <memory>

namespace furlong {

inline void set_log_format_and_level(spdlog::logger& logger) {
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%-7l%$ [%n] %v", spdlog::pattern_time_type::utc);
  const char* const level_name = std::getenv("FURLONG_LOG_LEVEL");
  if (level_name == nullptr) return;
  // from_str returns `off` for an unknown name too.
  const spdlog::level::level_enum level = spdlog::level::from_str(level_name);
  if (level != spdlog::level::off || std::string_view(level_name) == "off") logger.set_level(level);
}

// The logger of library code: spdlog's default logger if the program installed one, or else one on standard error.
// spdlog's initial logger has no name and writes to standard output, which belongs to the program.
[[nodiscard]] inline std::shared_ptr<spdlog::logger> get_logger() {
  std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
  if (logger && (!logger->name().empty() || logger->sinks().size() != 1 ||
                 !std::dynamic_pointer_cast<spdlog::sinks::stdout_color_sink_mt>(logger->sinks().front()))) {
    return logger;
  }
  logger = std::make_shared<spdlog::logger>("furlong", std::make_shared<spdlog::sinks::stderr_color_sink_mt>());
  set_log_format_and_level(*logger);
  return logger;
}

}  // namespace furlong
