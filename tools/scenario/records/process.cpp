#include "scenario/records/process.hpp"

#include <arpa/inet.h>
#include <sched.h>

#include <cerrno>
#include <charconv>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <string>
#include <system_error>

#include "furlong/clock.hpp"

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

std::int64_t measure_wall_clock_offset_ns() {
  std::int64_t offset_ns = 0;
  std::int64_t min_width_ns = INT64_MAX;
  for (int attempt = 0; attempt < 3; ++attempt) {
    const std::int64_t before_ns = get_time_ns();
    const std::int64_t wall_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
    const std::int64_t width_ns = get_time_ns() - before_ns;
    if (width_ns >= min_width_ns) continue;
    min_width_ns = width_ns;
    offset_ns = wall_ns - before_ns - width_ns / 2;
  }
  return offset_ns;
}

sockaddr_in parse_endpoint(const std::string& text) {
  const std::size_t separator_index = text.find(':');
  const char* const end = text.data() + text.size();
  sockaddr_in endpoint{.sin_family = AF_INET};
  std::uint16_t port = 0;
  if (inet_pton(AF_INET, text.substr(0, separator_index).c_str(), &endpoint.sin_addr) != 1 ||
      std::from_chars(text.data() + (separator_index + 1), end, port).ptr != end || port == 0) {
    throw std::runtime_error("expected ADDRESS:PORT: endpoint=" + text);
  }
  endpoint.sin_port = htons(port);
  return endpoint;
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
