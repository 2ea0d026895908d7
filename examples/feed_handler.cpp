// The smallest feed handler for a sequenced feed; itch/ has one for a real exchange.
// Run it on each publisher host: one is active, and the others stand by.
// The cluster file needs [feed] max_clock_error. SIGINT and SIGTERM hand over first.
// Usage: feed_handler CONFIG [HOST]

#include <furlong/publisher.hpp>

#include <poll.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <exception>
#include <iostream>
#include <vector>

namespace {

constexpr std::array kSymbols{"IBM", "BAC"};  // The index is the instrument_id.
constexpr std::int64_t kSessionDurationNs = 24 * 3600 * furlong::kSecondNs;
constexpr std::int64_t kMessageIntervalNs = 100 * furlong::kMillisecondNs;

std::int64_t get_wall_time_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void log_refusal(furlong::PublishResult result) {
  if (result == furlong::PublishResult::kAccepted) return;
  pollfd request{STDERR_FILENO, POLLOUT, 0};  // A blocked or closed log must not stop the feed.
  if (poll(&request, 1, 0) == 1 && request.revents == POLLOUT) std::cerr << furlong::describe_result(result) << '\n';
}

// Stands in for an exchange with one session a day, whose ten messages a second each quote IBM and BAC. Content and
// sequence are functions of the wall clock, so every host gets the same feed.
class SyntheticFeed {
 public:
  // Publishes the next message, or the feed's heartbeat if none is due.
  void publish_next_message(furlong::Publisher& publisher) {
    const std::int64_t poll_time_ns = furlong::get_time_ns();
    const std::int64_t wall_time_ns = get_wall_time_ns();
    if (wall_time_ns < feed_time_ns_ + kMessageIntervalNs) {
      empty_time_ns_ = poll_time_ns;
      log_refusal(
          publisher.publish_heartbeat({get_session_start_ns(), get_sequence() + 1, wall_time_ns, poll_time_ns}));
      return;
    }
    feed_time_ns_ += kMessageIntervalNs;
    // The message arrived after the queue was last found empty. The present time would hide a backlog.
    const std::vector<furlong::Update> updates = get_sequence() == 1 ? make_state() : make_quotes();
    log_refusal(
        publisher.publish_message({get_session_start_ns(), get_sequence(), feed_time_ns_, empty_time_ns_, updates}));
    load_snapshot(publisher);
  }

  // Supplies what a late start or a feed gap has missed.
  void load_snapshot(furlong::Publisher& publisher) const {
    if (!publisher.needs_snapshot()) return;
    log_refusal(publisher.load_snapshot({get_session_start_ns(), get_sequence() + 1, make_state()}));
  }

 private:
  [[nodiscard]] std::int64_t get_session_start_ns() const { return feed_time_ns_ - feed_time_ns_ % kSessionDurationNs; }
  [[nodiscard]] std::uint64_t get_sequence() const {
    return 1 + feed_time_ns_ % kSessionDurationNs / kMessageIntervalNs;
  }

  [[nodiscard]] std::vector<furlong::Update> make_quotes() const {
    constexpr furlong::Price kCent = furlong::kPriceScale / 100;
    std::vector<furlong::Update> updates;
    for (std::uint32_t id = 0; id < kSymbols.size(); ++id) {
      const furlong::Price bid_price = static_cast<furlong::Price>(10'000 + (get_sequence() + id) % 7) * kCent;
      updates.push_back(furlong::make_quote(id, feed_time_ns_, {bid_price, bid_price + kCent, 100, 200}));
    }
    return updates;
  }

  [[nodiscard]] std::vector<furlong::Update> make_state() const {
    std::vector<furlong::Update> updates;
    for (const furlong::Update& quote : make_quotes()) {
      const std::uint32_t id = quote.instrument_id;
      updates.push_back(furlong::make_definition(id, feed_time_ns_, furlong::Symbol::parse(kSymbols[id]).value()));
      updates.push_back(furlong::make_status(id, feed_time_ns_, furlong::TradingStatus::kTrading));
      updates.push_back(furlong::make_trade_summary(id, 0, {{furlong::kNoPrice, 0}, 0}));
      updates.push_back(quote);
    }
    return updates;
  }

  std::int64_t empty_time_ns_ = furlong::get_time_ns();
  std::int64_t feed_time_ns_ = get_wall_time_ns() / kMessageIntervalNs * kMessageIntervalNs;  // Of the last message.
};

volatile std::sig_atomic_t is_stop_requested = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2 && argc != 3) {
    std::cerr << "usage: feed_handler CONFIG [HOST]\n";
    return 2;
  }
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { is_stop_requested = 1; });
  furlong::Publisher publisher({.config_path = argv[1], .host = argc == 3 ? argv[2] : ""});
  SyntheticFeed feed;
  feed.load_snapshot(publisher);
  while (is_stop_requested == 0) {
    feed.publish_next_message(publisher);
    if (publisher.is_segment_removed()) return 1;  // A restart creates it again.
  }
  publisher.request_handover();
  const std::int64_t deadline_ns = furlong::get_time_ns() + furlong::kSecondNs;
  while (publisher.is_active() && furlong::get_time_ns() < deadline_ns) feed.publish_next_message(publisher);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
