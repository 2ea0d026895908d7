#include "cli/supervisor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <filesystem>

#include "config/config.hpp"
#include "config/config_values.hpp"
#include "furlong/clock.hpp"
#include "node/keepalive_thread.hpp"
#include "os/process_status.hpp"

namespace furlong {
namespace {

// It starts again whenever the daemon has used CPU time, as one does that loads a large file.
constexpr std::int64_t kStartTimeoutNs = 60 * kSecondNs;
constexpr std::int64_t kCpuCheckIntervalNs = 2 * kSecondNs;
constexpr std::int64_t kStopTimeoutNs = 5 * kSecondNs;
constexpr std::int64_t kShortRunNs = kSecondNs;

FileDescriptor create_signal_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGCHLD, SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal_number);
  // An inherited SIG_IGN for SIGCHLD would make the kernel reap the children without a signal.
  std::signal(SIGCHLD, SIG_DFL);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  const int descriptor = signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK);
  if (descriptor < 0) throw_errno("cannot create a signalfd");
  return FileDescriptor(descriptor);
}

// False under nohup, whose purpose is to outlive the terminal.
bool depends_on_terminal() {
  struct sigaction hangup_action {};
  sigaction(SIGHUP, nullptr, &hangup_action);
  return hangup_action.sa_handler != SIG_IGN &&
         FileDescriptor(open("/dev/tty", O_RDONLY | O_CLOEXEC | O_NONBLOCK)).is_open();
}

// PR_SET_PDEATHSIG does not reach a script's children. The kernel sends this process group SIGKILL once the pipe's
// write end is closed, which includes any exit of the supervisor.
void bind_group_lifetime(int read_descriptor) {
  fcntl(read_descriptor, F_SETOWN, -getpid());
  fcntl(read_descriptor, F_SETSIG, SIGKILL);
  fcntl(read_descriptor, F_SETFL, O_ASYNC);
  fcntl(read_descriptor, F_SETFD, 0);
}

// Returns whether any child remains.
bool reap_children() {
  pid_t result = 1;
  while (result > 0) result = waitpid(-1, nullptr, WNOHANG);
  return result == 0;
}

// Returns once they have exited, and so have released the writer lock and their ports.
void kill_descendants() {
  const std::int64_t deadline_ns = get_time_ns() + kStopTimeoutNs;
  while (reap_children() && get_time_ns() < deadline_ns) {
    for (const ProcessStatus& process : find_descendants(getpid())) kill(process.process_id, SIGKILL);
    poll(nullptr, 0, 1);
  }
}

// Furlong's background threads run even if the program hangs, so they do not count.
std::uint64_t measure_cpu_ticks(pid_t process_id, bool may_have_children) {
  std::vector<ProcessStatus> processes;
  if (may_have_children) processes = find_descendants(process_id);
  processes.push_back({.process_id = process_id});
  std::uint64_t cpu_ticks = 0;
  for (const ProcessStatus& process : processes) {
    for (const ProcessStatus& thread : find_threads(process.process_id)) {
      if (thread.name == "furlong-monitor" || thread.name == "furlong-sender" || thread.name == "furlong-groups" ||
          thread.name == KeepaliveThread::kName)
        continue;
      cpu_ticks += thread.cpu_ticks;
    }
  }
  return cpu_ticks;
}

[[noreturn]] void execute_child(std::string executable_path, std::vector<std::string> arguments, pid_t parent_id,
                                const FileDescriptor& lifetime_pipe) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_id) _exit(EXIT_FAILURE);
  setpgid(0, 0);  // Keeps the terminal's signals away, so that only the supervisor stops the child.
  std::signal(SIGINT, SIG_DFL);
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  // Until the child handles it. Another program would not unblock it.
  if (!lifetime_pipe.is_open()) {
    sigaddset(&blocked_signals, SIGHUP);
  } else {
    std::signal(SIGHUP, SIG_IGN);
    bind_group_lifetime(lifetime_pipe.get());
  }
  sigprocmask(SIG_SETMASK, &blocked_signals, nullptr);
  std::vector<char*> pointers{executable_path.data()};
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  execvp(executable_path.c_str(), pointers.data());
  // A child of fork lacks the logger's thread.
  dprintf(STDERR_FILENO, "furlong: cannot execute path=%s: %s\n", executable_path.c_str(), std::strerror(errno));
  _exit(EXIT_FAILURE);
}

// The first three restarts are immediate. After that the delay doubles from 100 ms to 3.2 s.
std::int64_t get_restart_delay_ns(int short_run_count) {
  constexpr int kImmediateRestartCount = 3;
  if (short_run_count <= kImmediateRestartCount) return 0;
  return (100 * kMillisecondNs) << std::min(short_run_count - kImmediateRestartCount - 1, 5);
}

// False for a signal that another process sends.
bool is_own_failure(int wait_status) {
  if (!WIFSIGNALED(wait_status)) return wait_status != 0;
  return std::ranges::count(std::array{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}, WTERMSIG(wait_status)) != 0;
}

std::string describe_exit(int wait_status) {
  return WIFSIGNALED(wait_status) ? fmt::format("was killed by signal {}", WTERMSIG(wait_status))
                                  : fmt::format("exited with status {}", WEXITSTATUS(wait_status));
}

}  // namespace

Supervisor::Supervisor(std::int64_t watchdog_timeout_ns, StopMode stop_mode)
    : watchdog_timeout_ns_(watchdog_timeout_ns),
      stop_mode_(stop_mode),
      had_terminal_(stop_mode == StopMode::kInterrupt && depends_on_terminal()),
      // The path and not the inode, so that a restart runs an upgraded executable.
      executable_path_(std::filesystem::read_symlink("/proc/self/exe")),
      signal_descriptor_(create_signal_descriptor()) {
  setenv("NOTIFY_SOCKET", notification_socket_.get_address().c_str(), 1);
  setenv("WATCHDOG_USEC", std::to_string(watchdog_timeout_ns / kMicrosecondNs).c_str(), 1);
  unsetenv("WATCHDOG_PID");
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // An orphan stays a descendant.
}

Supervisor::~Supervisor() {
  for (const Service& service : services_) {
    send_signal(service, SIGCONT);  // First: at the exit, it would discard the SIGSTOP that LeakSanitizer waits for.
    send_signal(service, stop_signal_);
  }
  const std::int64_t deadline_ns = get_time_ns() + kStopTimeoutNs;
  while (reap_children() && get_time_ns() < deadline_ns) {
    (void)wait_for_event(deadline_ns);
    read_notifications();
  }
  for (const ProcessStatus& process : find_descendants(getpid())) {
    spdlog::warn("process_id={} did not stop within {}; killing it", process.process_id,
                 format_duration(kStopTimeoutNs));
  }
  kill_descendants();
}

void Supervisor::send_signal(const Service& service, int signal_number) {
  // Its process group, because a shell forwards no signal to its children.
  if (service.process_id != 0 && kill(-service.process_id, signal_number) != 0) kill(service.process_id, signal_number);
}

void Supervisor::start_service(ServiceDefinition definition) {
  spawn_process(services_.emplace_back(Service{.definition = std::move(definition)}));
}

void Supervisor::replace_services(std::vector<ServiceDefinition> definitions) {
  for (Service& service : services_) {
    if (service.is_stopping) continue;
    const auto is_same = [&](const ServiceDefinition& definition) {
      return definition.name == service.definition.name && definition.identity == service.definition.identity;
    };
    service.is_stopping = std::erase_if(definitions, is_same) == 0;
    send_signal(service, service.is_stopping ? SIGINT : SIGHUP);
  }
  for (ServiceDefinition& definition : definitions) {
    definition.is_start_failure_fatal = false;
    start_service(std::move(definition));
  }
}

void Supervisor::reload_services() const {
  for (const Service& service : services_) {
    if (!service.is_stopping) send_signal(service, SIGHUP);
  }
}

void Supervisor::spawn_process(Service& service) {
  const pid_t parent_id = getpid();
  const std::string& program = service.definition.program;
  std::array pipe_ends{-1, -1};
  const pid_t process_id = program.empty() || pipe2(pipe_ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  const FileDescriptor read_end(pipe_ends[0]);
  if (process_id == 0) {
    execute_child(program.empty() ? executable_path_ : program, service.definition.arguments, parent_id, read_end);
  }
  service.lifetime_pipe = FileDescriptor(pipe_ends[1]);
  service.is_ready = false;
  service.cpu_ticks = 0;
  service.start_time_ns = get_time_ns();
  service.next_cpu_check_ns = service.start_time_ns + kCpuCheckIntervalNs;
  if (process_id < 0) {
    spdlog::error("cannot start {}: {}; retrying", service.definition.name, std::strerror(errno));
    service.deadline_ns = service.start_time_ns + kSecondNs;
    return;
  }
  service.process_id = process_id;
  service.deadline_ns = service.definition.is_daemon ? service.start_time_ns + kStartTimeoutNs : kNoDeadlineNs;
  spdlog::info("started {}: process_id={}", service.definition.name, process_id);
}

bool Supervisor::is_every_daemon_ready() const {
  return std::ranges::all_of(services_, [](const Service& service) {
    return service.was_ready || !service.definition.is_daemon ||
           (service.definition.is_independent && service.has_failed);
  });
}

Supervisor::Event Supervisor::handle_events() {
  std::erase_if(services_, [](const Service& service) { return service.is_stopping && service.process_id == 0; });
  std::int64_t deadline_ns = get_time_ns() + 250 * kMillisecondNs;
  for (const Service& service : services_) deadline_ns = std::min(deadline_ns, service.deadline_ns);
  const Event event = wait_for_event(deadline_ns);
  if (event == Event::kStop) return event;
  const std::int64_t now_ns = get_time_ns();
  const bool was_suspended = now_ns - deadline_ns > watchdog_timeout_ns_ / 4;
  read_notifications();
  int wait_status = 0;
  for (pid_t process_id = 0; (process_id = waitpid(-1, &wait_status, WNOHANG)) > 0;) {
    const auto service = std::ranges::find(services_, process_id, &Service::process_id);
    if (service != services_.end()) handle_exit(*service, wait_status);
  }
  for (Service& service : services_) {
    // While this process or the whole machine was suspended, a healthy daemon could not report.
    if (was_suspended) service.deadline_ns = std::max(service.deadline_ns, now_ns + watchdog_timeout_ns_);
    if (!service.is_ready && now_ns >= service.next_cpu_check_ns) check_start_progress(service, now_ns);
    if (now_ns >= service.deadline_ns) handle_deadline(service);
  }
  return event;
}

Supervisor::Event Supervisor::wait_for_event(std::int64_t deadline_ns) {
  std::array<pollfd, 2> descriptors{
      {{signal_descriptor_.get(), POLLIN, 0}, {notification_socket_.get_descriptor(), POLLIN, 0}}};
  const std::int64_t timeout_ms = std::max<std::int64_t>(deadline_ns - get_time_ns(), 0) / kMillisecondNs + 1;
  poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout_ms));
  Event event = Event::kOther;
  signalfd_siginfo signal_info{};
  while (read(signal_descriptor_.get(), &signal_info, sizeof signal_info) > 0) {
    if (signal_info.ssi_signo == SIGCHLD) continue;
    if (signal_info.ssi_signo == SIGTERM && stop_mode_ == StopMode::kForwardSignal) stop_signal_ = SIGTERM;
    if (signal_info.ssi_signo != SIGHUP || (had_terminal_ && !depends_on_terminal())) return Event::kStop;
    event = Event::kReload;
  }
  return event;
}

void Supervisor::read_notifications() {
  while (const auto notification = notification_socket_.receive_notification()) {
    for (Service& service : services_) {
      if (service.process_id == 0 || notification->process_id == 0) continue;
      // A script's child, such as systemd-notify, may have exited already. Then only its user identifies it.
      const bool is_from_program =
          !service.definition.program.empty() &&
          (notification->user_id == geteuid() || getpgid(notification->process_id) == service.process_id);
      if (is_from_program || notification->process_id == service.process_id)
        handle_notification(service, *notification);
    }
  }
}

void Supervisor::handle_notification(Service& service, const Notification& notification) const {
  const std::int64_t now_ns = get_time_ns();
  if (notification.find_value("READY") == "1") service.was_ready = service.is_ready = true;
  if (notification.find_value("STOPPING") == "1") {
    service.deadline_ns = now_ns + kStopTimeoutNs;
  } else if (service.is_ready) {
    service.deadline_ns = now_ns + watchdog_timeout_ns_;
  } else if (service.definition.is_daemon) {
    service.deadline_ns = now_ns + kStartTimeoutNs;
  }
}

void Supervisor::handle_exit(Service& service, int wait_status) {
  const std::string event = fmt::format("{} {}", service.definition.name, describe_exit(wait_status));
  service.process_id = 0;
  service.deadline_ns = kNoDeadlineNs;
  if (!service.definition.program.empty()) {
    kill_descendants();
    read_notifications();  // Discards theirs, which would count for the next run.
  }
  // A service that reports no readiness has started once it has run for kShortRunNs, unless it exits with an error.
  if (!service.definition.is_daemon && WIFSIGNALED(wait_status) && get_time_ns() - service.start_time_ns >= kShortRunNs)
    service.was_ready = true;
  service.has_failed = service.has_failed || is_own_failure(wait_status);
  const auto has_failed_start = [](const Service& other) { return other.has_failed && !other.was_ready; };
  if (has_failed_start(service) && service.definition.is_start_failure_fatal &&
      (!service.definition.is_independent || std::ranges::all_of(services_, has_failed_start))) {
    if (WEXITSTATUS(wait_status) == EX_CONFIG) throw ConfigError(event);
    throw std::runtime_error(event);
  }
  if (service.is_stopping || (wait_status == 0 && !service.definition.is_daemon)) {
    spdlog::info("{} finished", service.definition.name);
    return;
  }
  const std::int64_t now_ns = get_time_ns();
  service.short_run_count = now_ns - service.start_time_ns < kShortRunNs ? service.short_run_count + 1 : 0;
  // Like a receiver's streams, a stream's publisher is started again every second.
  const std::int64_t delay_ns = std::min(get_restart_delay_ns(service.short_run_count),
                                         service.definition.is_independent ? kSecondNs : kNoDeadlineNs);
  service.deadline_ns = now_ns + delay_ns;
  spdlog::warn("{}; restarting it{}", event, delay_ns == 0 ? "" : " in " + format_duration(delay_ns));
  if (delay_ns == 0) spawn_process(service);
}

void Supervisor::check_start_progress(Service& service, std::int64_t now_ns) {
  if (service.process_id == 0 || service.deadline_ns == kNoDeadlineNs) return;
  service.next_cpu_check_ns = now_ns + kCpuCheckIntervalNs;
  const std::uint64_t cpu_ticks = measure_cpu_ticks(service.process_id, !service.definition.program.empty());
  if (std::exchange(service.cpu_ticks, cpu_ticks) != cpu_ticks) service.deadline_ns = now_ns + kStartTimeoutNs;
}

void Supervisor::handle_deadline(Service& service) {
  if (service.process_id == 0) {
    spawn_process(service);
    return;
  }
  spdlog::error("{} missed its watchdog deadline; killing process_id={}", service.definition.name, service.process_id);
  send_signal(service, SIGKILL);
  service.deadline_ns = kNoDeadlineNs;
}

}  // namespace furlong
