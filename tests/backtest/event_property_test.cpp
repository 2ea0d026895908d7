// Only the feed ends an event: through every stage, each fresh state is a part of the input's state at an event end.

#include "feed/dbn_builder.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/fixed_record_file.hpp"
#include "feed/partition_router.hpp"
#include "feed/recorded_stream.hpp"
#include "furlong/backtest.hpp"
#include "support/checking_feed_sink.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kIdCount = 6;
constexpr std::uint32_t kIdLimit = 64;
constexpr std::int64_t kStepNs = 50 * kMicrosecondNs;
constexpr std::uint64_t kSeedCount = 40;
constexpr std::uint64_t kRecordingSeedCount = 12;
constexpr std::uint64_t kRestartSeedCount = 4;

// "SYMBOL bid" and "SYMBOL volume".
using Values = std::map<std::string, std::int64_t>;

Values list_valid_values(const MarketTable& table) {
  Values values;
  for (std::uint32_t id = 0; id < table.get_instrument_count(); ++id) {
    const InstrumentState state = table.get_state(id);
    if (!table.is_defined(id) || !state.has_valid(kDefinitionValid) || !state.has_valid(kStatusValid)) continue;
    const std::string symbol(state.symbol.get_text());
    if (state.has_valid(kQuoteValid)) values[symbol + " bid"] = state.quote.bid_price;
    if (state.has_valid(kVolumeValid)) values[symbol + " volume"] = static_cast<std::int64_t>(state.volume);
  }
  return values;
}

Values list_fresh_values(const Subscriber& subscriber) {
  Values values;
  for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index) {
    const std::string symbol(subscriber.get_symbol({index}));
    if (const auto quote = subscriber.get_fresh_quote({index})) values[symbol + " bid"] = quote->bid_price;
    if (const auto volume = subscriber.get_fresh_volume({index}))
      values[symbol + " volume"] = static_cast<std::int64_t>(*volume);
  }
  return values;
}

// Events with bad updates, refreshes, renames and moves of symbols at any index.
struct EventFeed {
  explicit EventFeed(std::uint64_t seed) : random(seed) {
    for (std::uint32_t id = 0; id < kIdCount; ++id) events.push_back({make_definition(id, 1, draw_symbol(id))});
    for (std::int64_t time_ns = 2; time_ns < 60; ++time_ns) {
      std::vector<Update>& event = events.emplace_back(1 + random() % 5);
      for (Update& update : event) {
        update = draw_update(time_ns);
        if (&update != &event.back()) continue_event(update);
      }
    }
    MarketTable table;
    for (const std::vector<Update>& event : events) {
      for (const Update& update : event) table.apply_entry(make_publishable(update, config));
      states.push_back(list_valid_values(table));
    }
  }

  static Symbol draw_symbol(std::uint64_t index) { return make_symbol(std::string(1, static_cast<char>('A' + index))); }

  Update draw_update(std::int64_t time_ns) {
    const auto id = static_cast<std::uint32_t>(random() % kIdCount);
    const Price price = ++last_price;
    switch (random() % 24) {
      case 0:
        return make_definition(id, time_ns, draw_symbol(random() % 10));
      case 1:
        return make_definition(random() % 4 == 0 ? 10 * kIdLimit : id, time_ns, draw_symbol(id));
      case 2:
        return make_quote(10 * kIdLimit, time_ns, {price, price, 1, 1});
      case 3:
        return make_status(id, time_ns, TradingStatus{200});
      case 4:
        return make_user_update(id, time_ns, 3, price);
      case 5:
      case 6:
        return make_trade_summary(id, time_ns, {{price, 1}, static_cast<std::uint64_t>(price)});
      case 7:
      case 8:
      case 9:
      case 10:
        return make_status(id, time_ns, TradingStatus::kTrading);
      case 11:
      case 12:
      case 13:
        return make_trade(id, time_ns, {price, 1});
      default:
        return make_quote(id, time_ns, {price, price, 1, 1});
    }
  }

  std::mt19937_64 random;
  ClusterConfig config{.max_instruments = kIdLimit};
  Price last_price = 0;
  std::vector<std::vector<Update>> events;
  std::vector<Values> states;  // After each event.
};

// Checks the fresh values of every callback.
class FreshStateChecker {
 public:
  FreshStateChecker(const Subscriber& subscriber, std::span<const Values> states)
      : subscriber_(&subscriber), states_(states) {}

  void check_values() {
    const Values values = list_fresh_values(*subscriber_);
    while (!states_.empty() && !std::ranges::includes(states_.front(), values)) states_ = states_.subspan(1);
    if (states_.empty() && !std::exchange(has_failed_, true))
      ADD_FAILURE() << "no event ends with the fresh values " << testing::PrintToString(values);
  }
  void on_update(const Update& /*update*/, const Delivery& /*delivery*/) { check_values(); }
  void on_event_end() { check_values(); }
  void on_snapshot(const Snapshot& /*snapshot*/) { check_values(); }
  void on_status(Status /*status*/) { check_values(); }

 private:
  const Subscriber* subscriber_;
  std::span<const Values> states_;
  bool has_failed_ = false;
};

// `outputs` stand for `input`. is_open is the state of the output's event, before and after.
void check_event_ends(const Update& input, std::span<const Update> outputs, bool& is_open) {
  for (const Update& output : outputs) {
    is_open = detail::continues_event(output);
    const bool may_end = &output == &outputs.back() && !detail::continues_event(input);
    EXPECT_TRUE(is_open || may_end) << "input=" << input << " output=" << output;
  }
  EXPECT_FALSE(is_open && !detail::continues_event(input)) << "input=" << input;
}

TEST(EventProperty, AdmissionRefreshCycleAndPartitionRouterEndOnlyTheFeedsEvents) {
  for (std::uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const EventFeed feed(seed);
    CheckingFeedSink sink(kIdLimit);
    RefreshCycle refresh_cycle(1, kIdLimit);
    const PartitionRule rule(2, {"D"});
    PartitionRouter router(rule, std::array{kIdLimit / 2, kIdLimit / 2});
    std::array<bool, 2> is_partition_open{};
    std::uint64_t sequence = 1;
    for (const std::vector<Update>& event : feed.events) {
      for (const Update& update : event) {
        const bool is_continuing = &update != &event.back();
        const FeedBatch batch{
            CheckingFeedSink::kWallOffsetNs, sequence++, sink.clocks.get_wall_time_ns(), sink.now_ns, {&update, 1}};
        EXPECT_EQ(sink.admission.admit_batch(batch, sink.now_ns), check_update(update, feed.config));
        EXPECT_EQ(sink.get_table().get_position().open_event_sequence != 0, is_continuing) << update;
        refresh_cycle.apply_entry(make_publishable(update, feed.config), 0);
        EXPECT_EQ(refresh_cycle.is_refresh_due(kSecondNs), !is_continuing) << update;
        router.route_entry(update);
        for (const std::uint32_t index : {0, 1}) {
          const ClusterConfig config{.partition_rule = rule, .partition_index = index, .max_instruments = kIdLimit / 2};
          std::vector<Update> outputs;
          for (const Update& output : router.get_output(index)) outputs.push_back(make_publishable(output, config));
          check_event_ends(update, outputs, is_partition_open.at(index));
        }
        router.clear_outputs();
      }
    }
    EXPECT_EQ(sink.get_violation(), "");
  }
}

// What a live reader had between two events.
struct Sample {
  std::int64_t time_ns;
  Values values;
};

// Publishes the feed with pauses inside its events, and checks the recorder's subscriber.
std::vector<Sample> record_feed(EventFeed& feed, RecordedStream& stream) {
  FreshStateChecker checker(stream.get_subscriber(), feed.states);
  const auto run_step = [&] {
    stream.publish_heartbeat();
    for (int index = 0; index < 5; ++index) {
      stream.poll_recorder();
      checker.check_values();
    }
    RecordedStream::get_clock_ns() += kStepNs;
  };
  std::vector<Sample> samples;
  for (const std::vector<Update>& event : feed.events) {
    for (const Update& update : event) {
      stream.publish_update(make_publishable(update, feed.config));
      if (feed.random() % 3 == 0) run_step();
    }
    for (int index = 0; index < 6; ++index) run_step();
    samples.push_back({RecordedStream::read_wall_clock(), list_fresh_values(stream.get_subscriber())});
    run_step();
  }
  stream.finish_recording();
  return samples;
}

// The file's time 0 is origin_ns on the samples' clock.
void check_backtest(const std::string& path, std::span<const Values> states, std::span<const Sample> samples,
                    std::int64_t origin_ns = 0) {
  Backtest backtest({.paths = {path}, .max_instruments = kIdLimit});
  Subscriber& subscriber = backtest.get_subscriber();
  FreshStateChecker checker(subscriber, states);
  for (const Sample& sample : samples) {
    const std::int64_t time_ns = sample.time_ns - origin_ns;
    if (time_ns <= subscriber.get_time_ns()) continue;
    while (subscriber.get_time_ns() < time_ns && backtest.advance_clock(time_ns - subscriber.get_time_ns()))
      subscriber.poll(checker);
    subscriber.poll(checker);
    if (subscriber.get_time_ns() < time_ns) break;
    ASSERT_EQ(list_fresh_values(subscriber), sample.values) << "sample_index=" << &sample - samples.data();
  }
  backtest.run_to_end(checker);
}

class RecordedEventProperty : public testing::TestWithParam<std::vector<std::string>> {};

TEST_P(RecordedEventProperty, RecordingRangeAndExportsHaveTheLiveReadersStates) {
  for (std::uint64_t seed = 0; seed < kRecordingSeedCount && !HasFailure(); ++seed) {
    EventFeed feed(seed);
    RecordedStream stream(1, GetParam());
    const std::int64_t start_ns = RecordedStream::read_wall_clock();
    const std::vector<Sample> samples = record_feed(feed, stream);
    const auto draw_time = [&] {
      return FileTime{static_cast<std::int64_t>(feed.random() % (samples.back().time_ns - start_ns)) / 2, true};
    };
    FileOptions range{.begin_time = draw_time(), .end_time = draw_time()};
    range.end_time->time_ns += range.begin_time->time_ns + 1;
    const TemporaryDirectory directory;
    for (const FileOptions& options : {FileOptions{}, range}) {
      const auto open_input = [&] { return open_files(find_input_files(std::array{stream.get_path()}), options); };
      const auto check_output = [&](const std::string& name, const std::string& content, std::int64_t origin_ns) {
        SCOPED_TRACE(fmt::format("seed={} format={} is_range={}", seed, name, options.begin_time.has_value()));
        check_backtest(directory.write_file(name, content), feed.states, samples, origin_ns);
      };
      check_output("binary", encode_trace(*open_input(), write_binary_feed), 0);
      check_output("csv", export_csv(open_input()), 0);
      check_output("fixed", encode_trace(*flatten_snapshots(open_input(), [] {}), write_fixed_record_feed),
                   open_input()->get_start_time_ns());
    }
    SCOPED_TRACE(fmt::format("seed={}", seed));
    check_backtest(stream.get_path(), feed.states, samples);
  }
}

TEST_P(RecordedEventProperty, PartsOfARecorderThatRestartsInsideEventsAndTheirExportsHaveWholeEvents) {
  for (std::uint64_t seed = 0; seed < kRestartSeedCount && !HasFailure(); ++seed) {
    EventFeed feed(seed);
    RecordedStream stream(1, GetParam(), 1000);
    for (const std::vector<Update>& event : feed.events) {
      for (const Update& update : event) {
        stream.publish_update(make_publishable(update, feed.config));
        const std::uint64_t choice = feed.random() % 32;
        if (choice > 12) continue;
        RecordedStream::get_clock_ns() += kStepNs;
        stream.publish_heartbeat();
        if (choice == 0) stream.finish_recording();
        if (choice <= 1) stream.start_recorder(GetParam());
        if (feed.random() % 4 != 0) stream.record_all();
      }
    }
    stream.finish_recording();
    std::vector<std::string> patterns{stream.get_path() + ".*"};
    for (const auto& [part_number, path] : find_parts(stream.get_path())) patterns.push_back(path);
    const TemporaryDirectory directory;
    for (const std::string& pattern : patterns) {
      SCOPED_TRACE(fmt::format("seed={} pattern={}", seed, pattern));
      check_backtest(pattern, feed.states, {});
      const std::string csv = export_csv(open_files(find_input_files(std::array{pattern}), {}));
      SCOPED_TRACE("csv");
      check_backtest(directory.write_file("csv", csv), feed.states, {});
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Subscriptions, RecordedEventProperty,
                         testing::Values(std::vector<std::string>{}, std::vector<std::string>{"A", "B", "C", "H"}));

// Events of two instruments: some trades, and then a change of the book. Their packets interleave.
struct DbnEventFeed {
  enum class Schema : std::uint8_t { kMbp1, kTbbo, kTrades };
  struct Record {
    std::uint32_t id;
    std::int64_t event_time_ns;
    std::int64_t receive_time_ns;
    Price bid;
    bool is_trade;
  };

  explicit DbnEventFeed(std::mt19937_64& random) {
    struct Instrument {
      std::int64_t event_time_ns = 0;  // 0 between events.
      Price bid = 0;
      std::int64_t volume = 0;
    };
    std::array<Instrument, 2> instruments{};
    std::int64_t time_ns = DbnBuilder::kTimeNs;
    for (std::int64_t index = 1; index <= 100; ++index) {
      const auto id = static_cast<std::uint32_t>(index <= 2 || index >= 99 ? index % 2 : random() % 2);
      Instrument& instrument = instruments.at(id);
      const bool is_trade = index > 2 && index < 99 && random() % 2 == 0;
      time_ns += static_cast<std::int64_t>(random() % 2) * kStepNs;
      if (instrument.event_time_ns == 0) instrument.event_time_ns = DbnBuilder::kTimeNs - 1000 + index;
      if (!is_trade) instrument.bid = index;
      records.push_back({id, instrument.event_time_ns, time_ns, instrument.bid, is_trade});
      if (is_trade) {
        ++instrument.volume;
        continue;
      }
      instrument.event_time_ns = 0;
      states.at(id).push_back(
          {{fmt::format("{} bid", id), instrument.bid}, {fmt::format("{} volume", id), instrument.volume}});
    }
  }

  [[nodiscard]] std::string encode_file(Schema schema, std::optional<std::uint32_t> id = std::nullopt) const {
    DbnBuilder builder(3, {{"0", 20201228, 20201229, "0"}, {"1", 20201228, 20201229, "1"}});
    for (const Record& record : records) {
      if (id.value_or(record.id) != record.id || (schema != Schema::kMbp1 && !record.is_trade)) continue;
      if (schema == Schema::kTrades) {
        builder.add_trade(record.id, {record.bid, 1});
      } else {
        builder.add_book(record.id, record.is_trade ? 'T' : 'C', {record.bid, 1}, {record.bid, 1000, 1, 1},
                         record.is_trade ? 0 : 0x80);
      }
      builder.put_value(8, record.event_time_ns).put_value(32, record.receive_time_ns);
    }
    return builder.get_bytes();
  }

  std::vector<Record> records;
  std::array<std::vector<Values>, 2> states;  // By id, after each of its events.
};

TEST(EventProperty, DbnFilesInAnyOrderTheirRangesAndTheirExportsHaveWholeEvents) {
  using enum DbnEventFeed::Schema;
  for (std::uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const DbnEventFeed feed(random);
    std::vector contents = seed % 2 == 0 ? std::vector{feed.encode_file(kMbp1)}
                                         : std::vector{feed.encode_file(kMbp1, 0), feed.encode_file(kMbp1, 1)};
    for (const DbnEventFeed::Schema schema : {kMbp1, kTbbo, kTrades}) {
      if (random() % 3 == 0) contents.push_back(feed.encode_file(schema));
    }
    std::ranges::shuffle(contents, random);
    const TemporaryDirectory directory;
    std::vector<std::string> paths(contents.size());
    for (std::size_t index = 0; index < paths.size(); ++index)
      paths[index] = directory.write_file(std::to_string(index), contents[index]);
    const std::string csv = encode_trace(*open_files(find_input_files(paths), {}), write_csv_feed);
    const std::int64_t begin_time_ns = feed.records[random() % 80].receive_time_ns + 1;
    for (const BacktestOptions& options :
         {BacktestOptions{.paths = paths}, BacktestOptions{.paths = paths, .begin_time_ns = begin_time_ns},
          BacktestOptions{.paths = {directory.write_file("csv", csv)}}}) {
      for (const std::uint32_t id : {0, 1}) {
        SCOPED_TRACE(fmt::format("seed={} id={} path={}", seed, id, options.paths.front()));
        std::vector<Values> states = feed.states.at(id);
        states.insert(states.begin(), {{fmt::format("{} volume", id), 0}});
        Backtest backtest(options, {.symbols = {std::to_string(id)}});
        backtest.run_to_end(FreshStateChecker(backtest.get_subscriber(), states));
        EXPECT_EQ(list_fresh_values(backtest.get_subscriber()), states.back());
      }
    }
  }
}

}  // namespace
}  // namespace furlong
