#include "node/logging.hpp"

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <spdlog/async.h>
#include <cstdlib>
#include <memory>

#include "os/blocked_signals.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 256;

spdlog::sink_ptr make_sink() { return std::make_shared<spdlog::sinks::stderr_color_sink_mt>(); }

void install_logger(std::shared_ptr<spdlog::logger> logger) {
  set_log_format_and_level(*logger);
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace

void configure_logging(const std::string& process_name) {
  install_logger(std::make_shared<spdlog::logger>(process_name, make_sink()));
}

void configure_daemon_logging(const std::string& process_name) {
  const BlockedSignals blocked_signals;  // Including SIGPIPE, for a log that nobody reads any more.
  spdlog::init_thread_pool(kMaxQueuedLineCount, 1);
  install_logger(std::make_shared<spdlog::async_logger>(process_name, make_sink(), spdlog::thread_pool(),
                                                        spdlog::async_overflow_policy::overrun_oldest));
}

}  // namespace furlong
