#include "cli/stop_signal.hpp"

#include <csignal>

#include "node/reload_request.hpp"

namespace furlong {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): a signal handler has no other state.
std::atomic<bool> has_stop_signal{false};
std::atomic<int> stop_signal{0};
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

const std::atomic<bool>& install_stop_handler() {
  struct sigaction action {};
  action.sa_handler = [](int signal_number) {
    stop_signal = signal_number;
    has_stop_signal = true;
  };
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
  return has_stop_signal;
}

int get_stop_signal() noexcept { return stop_signal; }

void install_reload_handler() {
  struct sigaction action {};
  action.sa_handler = [](int) { ReloadListener::request_reload(); };
  action.sa_flags = SA_RESTART;
  sigaction(SIGHUP, &action, nullptr);
  // The Supervisor starts a daemon with SIGHUP blocked, so that an early one does not terminate it.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace furlong
