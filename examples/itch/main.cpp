// A feed handler for Nasdaq TotalView-ITCH 5.0 over MoldUDP64, to top of book. docs/publishing.md explains it.
// Run it on each publisher host. It prints each change of its role. SIGINT and SIGTERM hand over first, and SIGHUP
// reloads the hosts. After an error it exits with status 1, for its supervisor to start it again.

#include <csignal>
#include <cstdlib>
#include <ctime>
#include <exception>
#include <iostream>

#include "feed_receiver.hpp"
#include "log.hpp"

namespace {

constexpr std::int64_t kSleepIntervalNs = 200 * furlong::kMicrosecondNs;
constexpr std::int64_t kHandoverTimeoutNs = furlong::kSecondNs;

volatile std::sig_atomic_t is_stop_requested = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

std::string_view describe_role(const furlong::Publisher& publisher) {
  if (publisher.is_active()) return "active";
  return publisher.is_ready() ? "ready" : publisher.describe_readiness();
}

void run_handler(const itch::Options& options) {
  furlong::Publisher publisher(options.publisher);
  itch::FeedReceiver receiver(options, publisher);
  std::string role;
  const auto poll_once = [&] {
    const bool has_received = receiver.poll_sockets();
    const bool has_worked = publisher.poll();
    if (const std::string_view new_role = describe_role(publisher); new_role != role) {
      role = new_role;
      itch::write_line(STDOUT_FILENO, "role: " + role);
    }
    if (options.sleeps && !has_received && !has_worked) receiver.wait_for_datagram(kSleepIntervalNs);
  };
  while (is_stop_requested == 0) {
    poll_once();
    if (publisher.is_segment_removed()) throw std::runtime_error("the segment was removed");
  }
  publisher.request_handover();
  const std::int64_t deadline_ns = furlong::get_time_ns() + kHandoverTimeoutNs;
  while (publisher.is_active() && furlong::get_time_ns() < deadline_ns) poll_once();
}

}  // namespace

int main(int argc, char** argv) try {
  itch::Options options;
  try {
    options = itch::parse_options({argv + 1, argv + argc});
  } catch (const std::runtime_error& error) {
    std::cerr << error.what() << '\n' << itch::kUsage;
    return 2;
  }
  setenv("TZ", options.time_zone.c_str(), 1);
  tzset();
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { is_stop_requested = 1; });
  std::signal(SIGHUP, [](int) { furlong::Publisher::request_reload(); });
  std::signal(SIGPIPE, SIG_IGN);
  run_handler(options);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
