#pragma once

#include <sys/types.h>

#include <csignal>
#include <cstdint>
#include <string>
#include <vector>

#include "os/mapping.hpp"
#include "os/service_notification.hpp"

namespace furlong {

struct ServiceDefinition {
  std::string name;
  std::vector<std::string> arguments;
  // A daemon reports readiness, feeds the watchdog and is restarted after any exit. Any other service is restarted
  // only after a failure.
  bool is_daemon = true;
  bool is_start_failure_fatal = true;
  // Empty: this executable. Another program may be a script, so its service comprises every descendant of the
  // supervisor, which must have no other service.
  std::string program;
  std::string identity;         // What else makes a service of the same name another one, such as its host's address.
  bool is_independent = false;  // The others are of use without it, so its failed start is fatal only if all fail.
};

// Runs subcommands of this executable as child processes, which the kernel kills if the supervisor dies.
// Every other thread of the calling process must block all signals. Call configure_daemon_logging first, so that a
// blocked or closed log does not stop the supervision.
class Supervisor {
 public:
  enum class StopMode : std::uint8_t {
    kInterrupt,      // SIGINT: the whole cluster stops, so a handover is of no use.
    kForwardSignal,  // The signal that stopped the supervisor.
  };
  enum class Event : std::uint8_t { kOther, kReload, kStop };

  Supervisor(std::int64_t watchdog_timeout_ns, StopMode stop_mode);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  // Signals every child and waits for it. SIGKILL follows after a timeout.
  ~Supervisor();

  void start_service(ServiceDefinition definition);
  // Stops the services that `definitions` lacks, makes the others reload, and starts the new ones. None of those is
  // fatal if it fails to start.
  void replace_services(std::vector<ServiceDefinition> definitions);
  void reload_services() const;
  // Waits for the next event, for at most 250 ms, and handles it. Returns kStop after SIGINT, SIGTERM or, with
  // kInterrupt, the hangup of the terminal, and kReload after any other SIGHUP. Throws
  // std::runtime_error if a service reports an error before it was ever ready, since a restart would meet the same
  // error.
  [[nodiscard]] Event handle_events();
  [[nodiscard]] bool is_every_daemon_ready() const;

 private:
  static constexpr std::int64_t kNoDeadlineNs = INT64_MAX;

  struct Service {
    ServiceDefinition definition;
    pid_t process_id = 0;      // 0 while it is not running.
    bool was_ready = false;    // In any run.
    bool has_failed = false;   // In any run.
    bool is_ready = false;     // In this run.
    bool is_stopping = false;  // It is not restarted.
    int short_run_count = 0;   // Consecutive.
    std::int64_t start_time_ns = 0;
    std::int64_t deadline_ns = kNoDeadlineNs;  // Of the watchdog while it runs, and otherwise of the restart.
    std::uint64_t cpu_ticks = 0;               // At the last check of this run.
    std::int64_t next_cpu_check_ns = 0;
    FileDescriptor lifetime_pipe;  // Closing it kills another program's process group.
  };

  static void send_signal(const Service& service, int signal_number);
  void spawn_process(Service& service);
  [[nodiscard]] Event wait_for_event(std::int64_t deadline_ns);
  void read_notifications();
  void handle_notification(Service& service, const Notification& notification) const;
  void handle_exit(Service& service, int wait_status);
  static void check_start_progress(Service& service, std::int64_t now_ns);
  void handle_deadline(Service& service);

  std::int64_t watchdog_timeout_ns_;
  StopMode stop_mode_;
  int stop_signal_ = SIGINT;
  bool had_terminal_;
  std::string executable_path_;
  NotificationSocket notification_socket_;
  FileDescriptor signal_descriptor_;
  std::vector<Service> services_;
};

}  // namespace furlong
