// The CPU time of one update in the publisher and in a subscriber with a backlog. Both run in turn on one thread.

#include <fmt/format.h>

#include <map>

#include "common/processes.hpp"
#include "common/workload.hpp"
#include "feed/feed_factory.hpp"
#include "furlong/furlong.h"
#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "node/node.hpp"
#include "segment/line_group.hpp"

namespace furlong::bench {
namespace {

using Updates = std::vector<Update>;

constexpr std::uint32_t kInstrumentCount = 40'000;
constexpr std::size_t kRoundSize = 1U << 18U;

std::string make_symbol_text(std::uint32_t instrument_id) { return "S" + std::to_string(instrument_id); }

Updates make_opening() {
  Updates updates;
  for (std::uint32_t id = 0; id < kInstrumentCount; ++id) {
    updates.push_back(make_definition(id, 1, Symbol::parse(make_symbol_text(id)).value_or(Symbol{})));
    updates.push_back(make_status(id, 1, TradingStatus::kTrading));
    updates.push_back(make_quote(id, 1, {id, id + 1, 100, 100}));
  }
  return updates;
}

// With has_hot_set, eight instruments take nine of ten updates.
Updates make_traffic(const Workload& workload, bool has_hot_set) {
  Updates updates(kRoundSize);
  for (std::size_t index = 0; index < updates.size(); ++index) {
    workload.write_update(index, 1, updates[index]);
    const std::uint64_t checksum = updates[index].payload_words[1];
    if (has_hot_set && checksum % 10 != 0) updates[index].instrument_id = workload.get_instrument_id(checksum / 10 % 8);
  }
  return updates;
}

// Events of ten updates for one instrument, as the levels of a book are.
void group_into_events(Updates& updates) {
  constexpr std::size_t kEventSize = 10;
  for (std::size_t index = updates.size() - 1; index-- != 0;) {
    if (index % kEventSize == kEventSize - 1) continue;
    updates[index].flags = 0;
    updates[index].instrument_id = updates[index + 1].instrument_id;
  }
}

// The file's quotes and trades, repeated if it is short.
Updates read_traffic(const std::string& path) {
  Updates updates;
  TraceCursor cursor(
      make_trace({.source = FeedSourceKind::kFile, .path = path}, kInstrumentCount, TraceUse::kConversion));
  for (; updates.size() < kRoundSize && cursor.has_entry(); cursor.advance()) {
    if (cursor.get_entry().kind <= UpdateKind::kTrade) updates.push_back(cursor.get_entry());
  }
  if (updates.empty()) throw std::runtime_error("the file has no quote or trade: path=" + path);
  for (std::size_t index = 0; updates.size() < kRoundSize; ++index) updates.push_back(updates[index]);
  return updates;
}

struct Cost {
  double publisher_ns = 0;
  double subscriber_ns = 0;
};

struct Interface {
  bool is_c = false;
  bool takes_spans = false;
  bool is_updates_only = false;
};

// A subscriber that sums one word of each update.
class Reader {
 public:
  Reader(const SubscriberOptions& options, const Interface& interface) : takes_spans_(interface.takes_spans) {
    if (!interface.is_c) {
      subscriber_.emplace(options);
      return;
    }
    std::vector<const char*> symbols(options.symbols.size());
    std::ranges::transform(options.symbols, symbols.begin(), &std::string::c_str);
    const FurlongSubscriberOptions c_options{.stream = options.stream.c_str(),
                                             .symbols = symbols.data(),
                                             .symbol_count = symbols.size(),
                                             .directory = options.directory.c_str(),
                                             .max_age_ns = options.max_age_ns,
                                             .updates_only = options.updates_only};
    FurlongError error;
    c_subscriber_.reset(furlong_subscriber_open(&c_options, &error));
    if (!c_subscriber_) throw std::runtime_error(error.message);
  }

  // Returns the sequence after the poll.
  std::uint64_t poll() {
    if (c_subscriber_) return poll_c_subscriber();
    takes_spans_ ? subscriber_->poll(SpanHandler{*this}) : subscriber_->poll(*this);
    return subscriber_->get_sequence();
  }
  [[nodiscard]] bool is_live() const {
    return c_subscriber_ ? furlong_subscriber_get_status(c_subscriber_.get()) == FURLONG_STATUS_LIVE
                         : subscriber_->get_status() == Status::kLive;
  }
  void on_update(const Update& update, const Delivery& delivery) noexcept {
    checksum += update.payload_words[0];
    fresh_until_ns_ = delivery.fresh_until_ns;
  }

  std::uint64_t checksum = 0;

 private:
  struct SpanHandler {
    Reader& reader;
    void on_updates(const UpdateSpan& span) const noexcept { reader.add_span(span.updates, span.fresh_until_ns); }
  };

  template <typename Entry>
  void add_span(std::span<const Entry> entries, std::int64_t fresh_until_ns) noexcept {
    std::uint64_t sum = 0;
    for (const Entry& entry : entries) sum += static_cast<std::uint64_t>(entry.update.quote.bid_price);
    checksum += sum;
    fresh_until_ns_ = fresh_until_ns;
  }
  std::uint64_t poll_c_subscriber() {
    FurlongHandler handler{.context = this};
    if (takes_spans_) {
      handler.on_updates = [](void* reader, const FurlongUpdateSpan* span) {
        static_cast<Reader*>(reader)->add_span(std::span(span->updates, span->update_count), span->fresh_until_ns);
      };
    } else {
      handler.on_update = [](void* reader, const FurlongUpdate* update, const FurlongDelivery*) {
        static_cast<Reader*>(reader)->checksum += static_cast<std::uint64_t>(update->quote.bid_price);
      };
    }
    furlong_subscriber_poll(c_subscriber_.get(), &handler);
    return furlong_subscriber_get_sequence(c_subscriber_.get());
  }

  bool takes_spans_;
  std::optional<Subscriber> subscriber_;
  std::unique_ptr<FurlongSubscriber, decltype(&furlong_subscriber_close)> c_subscriber_{nullptr,
                                                                                        &furlong_subscriber_close};
  std::int64_t fresh_until_ns_ = 0;  // Keeps the compiler from removing the deadline's computation.
};

class Stream {
 public:
  // No subscribed_ids means every instrument.
  explicit Stream(const Interface& interface, const std::vector<std::uint32_t>& subscribed_ids = {})
      : is_subscribed_(kInstrumentCount, subscribed_ids.empty()),
        reader_(make_options(subscribed_ids, interface), interface) {
    for (const std::uint32_t instrument_id : subscribed_ids) is_subscribed_[instrument_id] = true;
    wait_until("the stream", [&] {
      publisher_.publish_heartbeat(get_time_ns());
      reader_.poll();
      return reader_.is_live();
    });
  }

  void publish_feed_gap() { publisher_.publish_feed_gap(); }

  // Throws std::runtime_error unless the subscriber receives exactly its part of `updates`.
  Cost run_round(std::span<const Update> updates, std::size_t call_size) {
    const std::int64_t start_ns = get_time_ns();
    for (std::size_t index = 0; index < updates.size(); index += call_size) {
      static_cast<void>(
          publisher_.publish(updates.subspan(index, std::min(call_size, updates.size() - index)), get_time_ns()));
    }
    const std::int64_t published_ns = get_time_ns();
    for (std::uint64_t sequence = 0; sequence < publisher_.get_sequence();) sequence = reader_.poll();
    const std::int64_t end_ns = get_time_ns();
    for (const Update& update : updates)
      reader_.checksum -= is_subscribed_[update.instrument_id] ? update.payload_words[0] : 0;
    if (reader_.checksum != 0) throw std::runtime_error("the subscriber received other updates than were published");
    const auto count = static_cast<double>(updates.size());
    return {static_cast<double>(published_ns - start_ns) / count, static_cast<double>(end_ns - published_ns) / count};
  }

 private:
  [[nodiscard]] ClusterConfig make_config() const {
    return {.stream = "bench",
            .hosts = {{.name = "host",
                       .address = 0x7F40'0000U + static_cast<std::uint32_t>(getpid()),
                       .is_publisher = true,
                       .is_recovery = true,
                       .directory = directory_.get_host_path(0),
                       .ring_slots = 1U << 20U}},
            .feed_clock = FeedClock::kArrival};
  }
  [[nodiscard]] SubscriberOptions make_options(const std::vector<std::uint32_t>& subscribed_ids,
                                               const Interface& interface) const {
    SubscriberOptions options{.stream = "bench", .directory = directory_.get_host_path(0), .max_age_ns = kSecondNs};
    options.updates_only = interface.is_updates_only && subscribed_ids.empty();
    for (const std::uint32_t instrument_id : subscribed_ids) options.symbols.push_back(make_symbol_text(instrument_id));
    return options;
  }

  SharedMemoryDirectory directory_{"/dev/shm"};
  std::vector<bool> is_subscribed_;
  Publisher publisher_{make_config(), "host"};
  Reader reader_;
};

// The lower quartile, because a round is slower while another thread shares its core.
void print_costs(const std::string& name, int round_count, const std::function<Cost()>& run_round) {
  std::vector<Cost> costs(round_count);
  std::ranges::generate(costs, run_round);
  const auto get_quartile = [&](double Cost::*member) {
    std::ranges::sort(costs, {}, member);
    return costs[costs.size() / 4].*member;
  };
  fmt::print("{:16} publisher_ns={:.2f} subscriber_ns={:.2f}\n", name, get_quartile(&Cost::publisher_ns),
             get_quartile(&Cost::subscriber_ns));
}

void run_case(const std::string& name, const Workload& workload, std::size_t call_size, const Interface& interface) {
  const Updates opening = make_opening();
  if (name == "opening") return print_costs(name, 9, [&] { return Stream(interface).run_round(opening, 30); });
  if (name == "filtered-opening") {
    return print_costs(name, 9,
                       [&] { return Stream(interface, workload.select_instruments(400)).run_round(opening, 30); });
  }
  const std::map<std::string, std::uint32_t> subscribed_counts{
      {"zipf", 0},        {"hot", 0},          {"events", 0},         {"filtered-events", 400}, {"after-gap", 0},
      {"one-invalid", 0}, {"filtered-10", 10}, {"filtered-400", 400}, {"filtered-4000", 4000}};
  const auto match = subscribed_counts.find(name);
  const bool is_file = match == subscribed_counts.end();
  Updates traffic = is_file ? read_traffic(name) : make_traffic(workload, name == "hot");
  if (!is_file && name.ends_with("events")) group_into_events(traffic);
  Stream stream(interface, workload.select_instruments(is_file ? 0 : match->second));
  if (name == "after-gap") stream.publish_feed_gap();
  stream.run_round(opening, call_size);
  if (name == "one-invalid") stream.run_round(Updates{make_invalidation(0, 1, kStatusValid)}, call_size);
  print_costs(std::filesystem::path(name).filename(), 61, [&] { return stream.run_round(traffic, call_size); });
}

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) try {
  using namespace furlong::bench;
  CLI::App app("Nanoseconds for each update in the publisher and in a subscriber");
  std::vector<std::string> cases{"opening",       "filtered-opening", "zipf",           "hot",
                                 "after-gap",     "one-invalid",      "filtered-10",    "filtered-400",
                                 "filtered-4000", "events",           "filtered-events"};
  Options options{.instrument_count = kInstrumentCount};
  app.option_defaults()->always_capture_default();
  app.add_option("cases", cases, "Names of cases, or feed files");
  app.add_option("--batch", options.max_batch_size, "Updates in one publish call")->check(CLI::Range(1, 1024));
  app.add_option("--seed", options.seed);
  Interface interface;
  app.add_flag("--c", interface.is_c, "Subscribe through the C API");
  app.add_flag("--spans", interface.takes_spans, "Use on_updates instead of on_update");
  app.add_flag("--updates-only", interface.is_updates_only, "Keep no states, unless the case has a filter");
  app.add_flag_callback("--no-avx512", [] { furlong::is_avx512_enabled = false; });
  CLI11_PARSE(app, argument_count, arguments);
  const Workload workload(options);
  for (const std::string& name : cases) run_case(name, workload, options.max_batch_size, interface);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s: %s\n", arguments[0], error.what());
  return 1;
}
