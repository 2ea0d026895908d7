// Prints fresh bids from an epoll loop, and changes the subscription by the lines of standard input: "+IBM", "-IBM".
// Printing is slow, so the subscriber conflates.
// Usage: event_loop STREAM

#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <furlong/subscriber.hpp>

#include <array>
#include <iostream>
#include <system_error>

namespace {

int check_result(int result, const char* function_name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), function_name);
  return result;
}

struct BidPrinter {
  furlong::Subscriber* subscriber;

  static void on_change(const furlong::InstrumentState& state, const furlong::Change& change) {
    if (state.quote.bid_price == furlong::kNoPrice || !change.is_fresh()) return;
    std::cout << state.symbol.get_text() << " bid=" << furlong::format_price(state.quote.bid_price) << '\n';
  }
  void on_snapshot(const furlong::Snapshot&) const {
    for (const std::string& symbol : subscriber->get_undefined_symbols()) std::cout << symbol << " is undefined\n";
  }
  void on_status(furlong::Status status) const {
    std::cout << "status " << furlong::get_name(status) << '\n';
    if (status != furlong::Status::kLive) return;
    for (std::uint32_t index = 0; index < subscriber->get_instrument_count(); ++index)
      subscriber->request_change({index});
  }
};

// Reads one byte, which cannot block. False at the end of the input.
bool read_command(furlong::Subscriber& subscriber, std::string& line) {
  char character = 0;
  if (read(STDIN_FILENO, &character, 1) != 1) return false;
  if (character != '\n') {
    line += character;
    return true;
  }
  if (line.starts_with('+')) subscriber.subscribe(line.substr(1));
  if (line.starts_with('-')) subscriber.unsubscribe(line.substr(1));
  line.clear();
  return true;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) {
    std::cerr << "usage: event_loop STREAM\n";
    return 2;
  }
  furlong::Subscriber subscriber({.stream = argv[1], .starts_empty = true, .conflate = true});
  const int epoll_descriptor = check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  const int timer_descriptor = check_result(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create");
  for (const int descriptor : {timer_descriptor, STDIN_FILENO}) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
    check_result(epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }
  for (std::string line; std::cout.flush();) {
    // A timeout of 0 would disarm the timer.
    const std::int64_t timeout_ns = std::max<std::int64_t>(subscriber.get_poll_timeout_ns(), 1);
    const itimerspec timer{.it_value = {timeout_ns / furlong::kSecondNs, timeout_ns % furlong::kSecondNs}};
    check_result(timerfd_settime(timer_descriptor, 0, &timer, nullptr), "timerfd_settime");
    std::array<epoll_event, 2> events{};
    const int event_count = epoll_wait(epoll_descriptor, events.data(), events.size(), -1);
    for (int index = 0; index < event_count; ++index) {
      if (events[index].data.fd == STDIN_FILENO && !read_command(subscriber, line)) return 0;
    }
    subscriber.poll_pending(BidPrinter{&subscriber});
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
