// A feed handler for a sequenced feed. Run it on each publisher host: one is active, and the others stand by.
// SIGINT and SIGTERM hand over first. Usage: feed_handler CONFIG [HOST]

#include <furlong/publisher.hpp>

#include <array>
#include <chrono>
#include <csignal>
#include <exception>
#include <iostream>

namespace {

// Stands in for an exchange, with ten quotes a second for each of IBM and BAC. Content and sequence are functions of
// the wall clock, so every host gets the same feed. Each event restates its instrument, as a refresh cycle would.
class SyntheticFeed {
 public:
  // The next event, or a heartbeat if none is due. It is valid until the next call.
  furlong::FeedBatch receive_message() {
    const std::int64_t poll_time_ns = furlong::get_time_ns();
    const std::uint64_t first_sequence = 1 + next_event_index_ * kUpdatesPerEvent;
    if (next_event_index_ > get_current_event_index()) {
      empty_time_ns_ = poll_time_ns;
      return {kSessionId, first_sequence, empty_time_ns_, {}};
    }
    normalize_event(next_event_index_++);
    // A message arrived after the queue was last found empty. The present time would hide a backlog.
    return {kSessionId, first_sequence, empty_time_ns_, updates_};
  }

 private:
  static constexpr std::array kSymbols{"IBM", "BAC"};  // The index is the instrument_id.
  static constexpr std::uint64_t kSessionId = 1;
  static constexpr std::uint64_t kUpdatesPerEvent = 4;

  static std::uint64_t get_current_event_index() {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(50);
  }

  void normalize_event(std::uint64_t event_index) {
    constexpr furlong::Price kCent = furlong::kPriceScale / 100;
    const auto id = static_cast<std::uint32_t>(event_index % kSymbols.size());
    const auto time_ns = static_cast<std::int64_t>(event_index) * 50 * furlong::kMillisecondNs;
    const furlong::Price bid_price = static_cast<furlong::Price>(10'000 + event_index % 7) * kCent;
    updates_ = {furlong::make_definition(id, time_ns, furlong::Symbol::parse(kSymbols[id]).value()),
                furlong::make_status(id, time_ns, furlong::TradingStatus::kTrading),
                furlong::make_trade_summary(id, 0, {{furlong::kNoPrice, 0}, 0}),
                furlong::make_quote(id, time_ns, {bid_price, bid_price + kCent, 100, 200})};
  }

  std::uint64_t next_event_index_ = get_current_event_index() - 1;
  std::int64_t empty_time_ns_ = furlong::get_time_ns();
  std::array<furlong::Update, kUpdatesPerEvent> updates_;
};

volatile std::sig_atomic_t is_stop_requested = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

void publish_next_message(SyntheticFeed& feed, furlong::Publisher& publisher) {
  const furlong::PublishResult result = publisher.publish(feed.receive_message());
  if (result != furlong::PublishResult::kAccepted) std::cerr << furlong::describe_result(result) << '\n';
  publisher.poll();
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2 && argc != 3) {
    std::cerr << "usage: feed_handler CONFIG [HOST]\n";
    return 2;
  }
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { is_stop_requested = 1; });
  furlong::Publisher publisher({.config_path = argv[1], .host = argc == 3 ? argv[2] : ""});
  SyntheticFeed feed;
  while (is_stop_requested == 0) {
    publish_next_message(feed, publisher);
    if (publisher.is_segment_removed()) return 1;  // A restart creates it again.
  }
  publisher.request_handover();
  const std::int64_t deadline_ns = furlong::get_time_ns() + furlong::kSecondNs;
  while (publisher.is_active() && furlong::get_time_ns() < deadline_ns) publish_next_message(feed, publisher);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
