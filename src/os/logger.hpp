#pragma once

// Header-only, because the subscriber libraries, which share this component, must not depend on spdlog.

#include <poll.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <type_traits>
#include <utility>

#include "os/blocked_signals.hpp"

namespace furlong {

inline void set_log_format_and_level(spdlog::logger& logger) {
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%-7l%$ [%n] %v", spdlog::pattern_time_type::utc);
  const char* const level_name = std::getenv("FURLONG_LOG_LEVEL");
  if (level_name == nullptr) return;
  // from_str returns `off` for an unknown name too.
  const spdlog::level::level_enum level = spdlog::level::from_str(level_name);
  if (level != spdlog::level::off || std::string_view(level_name) == "off") logger.set_level(level);
}

// Drops a line unless standard error can take it at once, and raises no SIGPIPE. It does not use stdio, whose lock a
// blocked thread of the program may hold.
class NonBlockingErrorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    const BlockedSignals blocked_signals;
    pollfd request{STDERR_FILENO, POLLOUT, 0};
    if (poll(&request, 1, 0) != 1 || request.revents != POLLOUT) return;
    if (write(STDERR_FILENO, line.data(), std::min<std::size_t>(line.size(), PIPE_BUF)) >= 0 || errno != EPIPE) return;
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGPIPE);
    const timespec timeout{};
    sigtimedwait(&signals, nullptr, &timeout);
  }
  void flush_() override {}
};

// Makes get_logger return `logger` on this thread, for as long as it exists.
class ScopedLogger {
 public:
  explicit ScopedLogger(const std::shared_ptr<spdlog::logger>& logger) noexcept
      : previous_(std::exchange(current, &logger)) {}
  ScopedLogger(const ScopedLogger&) = delete;
  ScopedLogger& operator=(const ScopedLogger&) = delete;
  ~ScopedLogger() { current = previous_; }

  [[nodiscard]] static const std::shared_ptr<spdlog::logger>* find_logger() noexcept { return current; }

 private:
  static inline thread_local const std::shared_ptr<spdlog::logger>* current = nullptr;
  const std::shared_ptr<spdlog::logger>* previous_;
};

// A Publisher or a FeedSender can still log after exit has destroyed spdlog's registry. The one instance of this class
// is constructed after that registry, and therefore destroyed before it.
class DefaultLoggerAccess {
 public:
  DefaultLoggerAccess() noexcept { static_cast<void>(spdlog::default_logger()); }
  DefaultLoggerAccess(const DefaultLoggerAccess&) = delete;
  DefaultLoggerAccess& operator=(const DefaultLoggerAccess&) = delete;
  ~DefaultLoggerAccess() {
    const std::scoped_lock lock(mutex);
    is_exiting = true;
  }

  // Null during exit.
  [[nodiscard]] static std::shared_ptr<spdlog::logger> find_logger() {
    const std::scoped_lock lock(mutex);
    return is_exiting ? nullptr : spdlog::default_logger();
  }

 private:
  static_assert(std::is_trivially_destructible_v<std::mutex>);
  static constinit inline std::mutex mutex;
  static constinit inline bool is_exiting = false;
};

inline const DefaultLoggerAccess kDefaultLoggerAccess;

// The logger of library code: spdlog's default logger if the program installed one, or else one on standard error.
// spdlog's initial logger has no name and writes to standard output, which belongs to the program.
[[nodiscard]] inline std::shared_ptr<spdlog::logger> get_logger() {
  if (const auto* const scoped_logger = ScopedLogger::find_logger()) return *scoped_logger;
  std::shared_ptr<spdlog::logger> logger = DefaultLoggerAccess::find_logger();
  if (logger && (!logger->name().empty() || logger->sinks().size() != 1 ||
                 !std::dynamic_pointer_cast<spdlog::sinks::stdout_color_sink_mt>(logger->sinks().front()))) {
    return logger;
  }
  logger = std::make_shared<spdlog::logger>("furlong", std::make_shared<NonBlockingErrorSink>());
  set_log_format_and_level(*logger);
  return logger;
}

}  // namespace furlong
