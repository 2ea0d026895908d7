#pragma once

#include <fmt/format.h>

#include <random>

#include "feed/files/recorder.hpp"
#include "feed/refreshing_trace.hpp"
#include "feed/trace_helpers.hpp"
#include "segment/segment_file.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// Every field that a reader could present as fresh.
inline std::string describe_valid_fields(const MarketState& states) {
  std::string text;
  for (const auto& [symbol, state] : states) {
    if (state.valid_fields == 0) continue;
    text += fmt::format("\n{} valid={}", symbol, state.valid_fields);
    if (state.has_valid(kStatusValid)) text += fmt::format(" {}", get_name(state.status));
    if (state.has_valid(kQuoteValid)) {
      text += fmt::format(" quote={},{},{},{}@{}", state.quote.bid_price, state.quote.ask_price, state.quote.bid_size,
                          state.quote.ask_size, state.quote_time_ns);
    }
    if (state.has_valid(kTradeValid))
      text += fmt::format(" trade={},{}@{}", state.last_trade.price, state.last_trade.size, state.trade_time_ns);
    if (state.has_valid(kVolumeValid)) text += fmt::format(" volume={}", state.volume);
  }
  return text;
}

inline MarketState get_market_state(const Subscriber& subscriber) {
  MarketState states;
  for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index) {
    states[std::string(subscriber.get_symbol({index}))] = subscriber.get_last_state({index});
  }
  return states;
}

// A generated feed in a small segment, and a recorder that reads it.
class RecordedStream {
 public:
  static constexpr std::uint32_t kMaxInstruments = 64;
  static constexpr std::uint64_t kRingSlots = 1024;

  explicit RecordedStream(std::uint64_t seed, const std::vector<std::string>& symbols = {},
                          std::uint64_t rotate_size_bytes = 0, bool is_trades_only = false)
      : rotate_size_bytes_(rotate_size_bytes), is_trades_only_(is_trades_only) {
    start_recorder(symbols);
    start_session(seed);
  }

  // It replaces any earlier recorder.
  void start_recorder(const std::vector<std::string>& symbols) {
    recorder_.reset();
    recorder_ = std::make_unique<Recorder>(make_subscriber_options(symbols),
                                           RecordingOptions{.path = get_path(),
                                                            .rotate_size_bytes = rotate_size_bytes_,
                                                            .is_trades_only = is_trades_only_,
                                                            .read_wall_clock = read_wall_clock});
  }

  // A new epoch with no instruments. Each session has its own number of them.
  void start_session(std::uint64_t seed) {
    const GeneratorConfig config{.seed = seed,
                                 .instrument_count = static_cast<std::uint32_t>(3 + seed % 8),
                                 .rate = 1000,
                                 .listings_per_second = 5,
                                 .max_listing_count = 50,
                                 .book_depth = book_depth_};
    trace_ =
        std::make_unique<RefreshingTrace>(std::make_unique<Generator>(config), 300 * kMillisecondNs, kMaxInstruments);
    writer_.install({.epoch = {writer_.get_state().epoch.counter + 1, 1}, .feed_session_id = seed}, {},
                    {0, kMaxScheduledTimeNs, 0}, 0);
  }

  // For later sessions.
  void set_book_depth(std::uint32_t book_depth) noexcept { book_depth_ = book_depth; }

  void publish_updates(std::size_t count) {
    TraceBlock block(std::max(count, TraceBuffer::kMinSize));
    for (const Update& update : std::span(block.updates).first(trace_->read(block.get_buffer())))
      writer_.append_update(update, get_clock_ns());
    writer_.commit();
  }

  void publish_feed_gap() {
    TraceBlock lost(TraceBuffer::kMinSize);
    Update gap = make_feed_gap(0);
    const std::uint64_t sequence = writer_.get_state().get_feed_position().next_sequence;
    gap.feed_gap = {sequence, sequence + trace_->read(lost.get_buffer())};
    publish_update(gap);
  }

  void publish_update(const Update& update) {
    writer_.append_update(update, get_clock_ns());
    writer_.commit();
  }

  void publish_heartbeat() {
    writer_.append_heartbeat(get_clock_ns());
    writer_.commit();
  }

  // Some updates, which may follow a new session, a feed gap or an invalidation, and may lap the ring.
  void publish_random_step(std::mt19937_64& random) {
    const std::uint64_t choice = random() % 16;
    if (choice == 0) start_session(random());
    if (choice == 1 || choice == 2) publish_feed_gap();
    if (choice == 4) publish_update(make_invalidation(random() % 12, 0, random() % 32));
    publish_updates(choice == 3 ? 2 * kRingSlots : random() % 200);
  }

  static std::int64_t& get_clock_ns() noexcept {
    static std::int64_t time_ns = kSecondNs;
    return time_ns;
  }

  // If set, it runs after each reading of the subscriber's clock.
  static std::function<void()>& get_clock_hook() noexcept {
    static std::function<void()> hook;
    return hook;
  }

  static std::int64_t read_clock() noexcept {
    const std::int64_t time_ns = get_clock_ns();
    if (get_clock_hook()) get_clock_hook()();
    return time_ns;
  }

  // It is 100 ppm faster than the subscriber's clock.
  static std::int64_t read_wall_clock() noexcept { return get_clock_ns() + get_clock_ns() / 10'000; }

  // As a failover does.
  void continue_in_next_epoch() {
    const StreamState& state = writer_.get_state();
    writer_.continue_in_epoch({state.epoch.counter + 1, 1}, {{state.epoch, state.next_sequence}}, state.clock_bound,
                              get_clock_ns());
    writer_.commit();
  }

  [[nodiscard]] SubscriberOptions make_subscriber_options(const std::vector<std::string>& symbols) const {
    return {.stream = "test",
            .symbols = symbols,
            .directory = directory_.get_path(),
            .replay_until_lapped = true,
            .clock = read_clock};
  }

  void kill_recorder() { recorder_.reset(); }
  void poll_recorder() { recorder_->poll(); }

  // Polls until the recorder has seen everything, and returns the file.
  std::string record_all() {
    const StreamState& state = writer_.get_state();
    for (int count = 0; count < 100'000; ++count) {
      get_clock_ns() += kMicrosecondNs;
      recorder_->poll();
      const Subscriber& subscriber = get_subscriber();
      if (get_totals().snapshot_count != 0 && subscriber.get_epoch() == state.epoch &&
          subscriber.get_sequence() + 1 == state.next_sequence)
        break;
    }
    recorder_->flush();
    return read_file(get_path());
  }

  std::string finish_recording() {
    record_all();
    recorder_->finish();
    return read_file(get_path());
  }

  [[nodiscard]] std::string get_path() const { return directory_.get_path("recording"); }
  [[nodiscard]] MarketState get_reader_state() const { return get_market_state(get_subscriber()); }
  [[nodiscard]] const Subscriber& get_subscriber() const { return recorder_->get_subscriber(); }
  [[nodiscard]] const Recorder::Totals& get_totals() const { return recorder_->get_totals(); }

 private:
  TemporaryDirectory directory_;
  SegmentFile file_ = SegmentFile::open_for_writer({.directory = directory_.get_path(),
                                                    .stream = "test",
                                                    .ring_slots = kRingSlots,
                                                    .max_instruments = kMaxInstruments,
                                                    .max_age_ns = kMillisecondNs,
                                                    .user_kind_count = kMaxUserKindCount,
                                                    .book_depth = kMaxBookDepth});
  SegmentWriter writer_{file_.get_bytes()};
  std::unique_ptr<Trace> trace_;
  std::uint32_t book_depth_ = 0;
  std::uint64_t rotate_size_bytes_;
  bool is_trades_only_;
  std::unique_ptr<Recorder> recorder_;
};

}  // namespace furlong
