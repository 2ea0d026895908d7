#include "scenario/records/process.hpp"

#include <sched.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <string>
#include <system_error>

namespace furlong::scenario {

const std::atomic<bool>& install_stop_flag() {
  static std::atomic<bool> is_stop_requested = false;
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int) { is_stop_requested = true; });
  }
  return is_stop_requested;
}

void pin_to_cpu(int cpu) {
  if (cpu < 0) return;
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  if (sched_setaffinity(0, sizeof(cpus), &cpus) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_setaffinity failed: cpu=" + std::to_string(cpu));
  }
}

int run_program(int (*run)(int, char**), int argument_count, char** arguments) noexcept {
  try {
    return run(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", arguments[0], error.what());
    return 2;
  }
}

}  // namespace furlong::scenario
