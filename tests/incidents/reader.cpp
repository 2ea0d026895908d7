// Usage: reader DIRECTORY NAME. It subscribes to IBM, whose bid size is its feed sequence, and prints that with the
// wall-clock time at each update and snapshot. SIGUSR1 makes the next on_update take 300 ms.

#include <chrono>
#include <csignal>
#include <furlong/subscriber.hpp>
#include <iostream>
#include <string>
#include <thread>

namespace {

volatile std::sig_atomic_t last_signal = 0;

struct Handler {
  void on_update(const furlong::Update& update, const furlong::Delivery&) const {
    if (update.kind == furlong::UpdateKind::kQuote) print_quote(update.quote);
    if (last_signal != SIGUSR1) return;
    last_signal = 0;
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  }
  void on_snapshot(const furlong::Snapshot&) const { print_quote(subscriber.get_last_state({0}).quote); }

  static void print_quote(const furlong::Quote& quote) {
    std::cout << quote.bid_size << ' ' << std::chrono::system_clock::now().time_since_epoch().count() << '\n';
  }

  const furlong::Subscriber& subscriber;
};

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) return 2;
  for (const int signal : {SIGINT, SIGUSR1}) {
    if (std::signal(signal, [](int number) { last_signal = number; }) == SIG_ERR) return 1;
  }
  furlong::SubscriberOptions options;
  options.stream = "demo";
  options.symbols = {"IBM"};
  options.directory = arguments[1];
  options.name = arguments[2];
  options.wait_strategy = furlong::WaitStrategy::kSleep;
  options.replay_until_lapped = options.name == "replaying";
  furlong::Subscriber subscriber(options);
  Handler handler{subscriber};
  while (last_signal != SIGINT) {
    if (subscriber.poll(handler) == 0) subscriber.wait(furlong::kMillisecondNs);
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
