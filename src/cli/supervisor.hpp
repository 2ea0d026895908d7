#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "cli/service_notification.hpp"
#include "os/mapping.hpp"

namespace furlong {

struct ServiceDefinition {
  std::string name;
  std::vector<std::string> arguments;  // Of this executable.
  // A daemon reports readiness, feeds the watchdog and is restarted after any exit. Any other service is restarted
  // only after a failure.
  bool is_daemon = true;
};

// Runs subcommands of this executable as child processes, which the kernel kills if the supervisor dies.
// The calling process must have one thread.
class Supervisor {
 public:
  explicit Supervisor(std::int64_t watchdog_timeout_ns);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  // Sends SIGINT to every child and waits for it. SIGKILL follows after a timeout.
  ~Supervisor();

  void start_service(ServiceDefinition definition);
  // Waits for the next event, and handles it. Returns false after SIGINT, SIGTERM or SIGHUP. Throws std::runtime_error
  // if a service reports an error before it was ever ready, since a restart would meet the same error.
  [[nodiscard]] bool handle_events();
  [[nodiscard]] bool is_every_daemon_ready() const;

 private:
  static constexpr std::int64_t kNoDeadlineNs = INT64_MAX;

  struct Service {
    ServiceDefinition definition;
    pid_t process_id = 0;  // 0 while it is not running.
    bool was_ready = false;
    int short_run_count = 0;  // Consecutive.
    std::int64_t start_time_ns = 0;
    std::int64_t deadline_ns = kNoDeadlineNs;  // Of the watchdog while it runs, and otherwise of the restart.
  };

  void spawn_process(Service& service);
  [[nodiscard]] bool wait_for_event(std::int64_t deadline_ns);
  void read_notifications();
  void handle_exit(Service& service, int wait_status);
  void handle_deadline(Service& service);

  std::int64_t watchdog_timeout_ns_;
  std::string executable_path_;
  NotificationSocket notification_socket_;
  FileDescriptor signal_descriptor_;
  std::vector<Service> services_;
};

}  // namespace furlong
