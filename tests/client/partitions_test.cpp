// One subscriber of a stream with several partitions.

#include <fstream>
#include <map>
#include <set>

#include "client/recording_replay.hpp"
#include "client/subscriber_fixture.hpp"
#include "support/expected_failure.hpp"
#include "support/partitioned_host.hpp"

namespace furlong::test_support {
namespace {

using testing::Contains;
using testing::UnorderedElementsAre;

// Each line starts with the event's partition, except that of on_status.
struct PartitionLog {
  void on_update(const Update& update, const Delivery& delivery) {
    instrument_ids[delivery.instrument.index] = update.instrument_id;
    add_event(delivery.partition, [&](EventLog& log) { log.on_update(update, delivery); });
  }
  void on_change(const InstrumentState& state, const Change& change) {
    add_event(change.partition, [&](EventLog& log) { log.on_change(state, change); });
  }
  void on_gap(const Gap& gap) {
    add_event(gap.partition, [&](EventLog& log) { log.on_gap(gap); });
  }
  void on_snapshot(const Snapshot& snapshot) {
    add_event(snapshot.partition, [&](EventLog& log) { log.on_snapshot(snapshot); });
  }
  void on_partition_status(std::uint32_t partition, Status status) {
    add_event(partition, [&](EventLog& log) { log.on_status(status); });
  }
  void on_status(Status status) { add_line(std::string(get_name(status))); }

  void add_line(const std::string& line) {
    lines.push_back(line);
    if (after_event) after_event(line);
  }
  void add_event(std::uint32_t partition, const std::function<void(EventLog&)>& describe_event) {
    EventLog log{.subscriber = subscriber};
    describe_event(log);
    add_line(std::to_string(partition) + " " + log.lines.at(0));
  }

  Subscriber* subscriber = nullptr;
  std::vector<std::string> lines;
  std::function<void(const std::string&)> after_event;
  std::map<std::uint32_t, std::uint32_t> instrument_ids;  // By handle.
};

// The partitions 0, 1 and 2 have AAPL and BAC, IBM, and XOM, and the epochs 1, 2 and 3.
class Partitions : public testing::Test {
 protected:
  static constexpr std::int64_t kMaxAgeNs = PartitionedHost::kMaxAgeNs;

  explicit Partitions(std::uint32_t max_instruments = 16) : host(256, max_instruments) {}

  void start_host(const PartitionRule& rule = PartitionRule(3, {"H", "P"})) {
    host.set_rule(rule);
    for (const char* symbol : {"AAPL", "BAC", "IBM", "XOM"}) host.list_symbol(symbol);
    host.join_all_partitions();
  }
  std::vector<std::string> subscribe(SubscriberOptions options = {}) {
    if (options.stream.empty()) options.stream = "test";
    options.directory = host.get_directory();
    options.clock = &get_test_time_ns;
    log.subscriber = &subscriber.emplace(options);
    return drain();
  }
  std::vector<std::string> drain() {
    for (int count = 0; count < 16; ++count) subscriber->poll(log);
    return std::exchange(log.lines, {});
  }
  // Polls while `partitions` have heartbeats.
  std::vector<std::string> run_for(std::int64_t duration_ns, PartitionSet partitions = ~PartitionSet{0}) {
    for (const std::int64_t end_ns = test_time_ns + duration_ns; test_time_ns < end_ns;) {
      test_time_ns += kMaxAgeNs / 4;
      for (std::uint32_t index = 0; index < host.get_rule().get_count(); ++index) {
        if (has_partition(partitions, index)) host.publish_heartbeat(index);
      }
      subscriber->poll(log);
    }
    return drain();
  }
  [[nodiscard]] bool is_fresh(std::string_view symbol) const {
    const std::optional<InstrumentHandle> instrument = subscriber->find_instrument(symbol);
    return instrument && subscriber->get_fresh_quote(*instrument);
  }

  PartitionedHost host;
  std::optional<Subscriber> subscriber;
  PartitionLog log;
};

TEST_F(Partitions, ListedSymbolsKeepTheirOrderAndNeedOnlyTheirPartitions) {
  start_host();
  EXPECT_THAT(subscribe({.symbols = {"XOM", "BAC", "ZZZ", "AAA"}}),
              ElementsAre("0 snapshot 1:4 BAC", "0 live", "2 snapshot 3:2 XOM", "2 live", "live"));
  EXPECT_EQ(host.read_demand(), 0b101U);
  EXPECT_EQ(subscriber->get_partition_count(), 3U);
  EXPECT_EQ(subscriber->get_symbol({0}), "XOM");
  EXPECT_EQ(subscriber->get_partition({0}), 2U);
  EXPECT_EQ(subscriber->find_instrument("BAC"), InstrumentHandle{1});
  EXPECT_FALSE(subscriber->find_instrument("IBM"));
  EXPECT_THAT(subscriber->get_undefined_symbols(), ElementsAre("ZZZ", "AAA"));
  EXPECT_FALSE(subscriber->get_partition_state(1).is_subscribed);
  EXPECT_FALSE(subscriber->get_fresh_quote({4}));

  const Quote quote = host.publish_quote("XOM");
  host.publish_quote("IBM");
  EXPECT_THAT(drain(), ElementsAre("2 update 3 XOM"));
  EXPECT_EQ(subscriber->get_fresh_quote({0}), quote);
  EXPECT_EQ(subscriber->get_sequence(), 3U);
  EXPECT_EQ(subscriber->get_partition_state(0).sequence, 4U);
  subscriber.reset();
  EXPECT_EQ(host.read_demand(), 0U);
}

TEST_F(Partitions, HandlesAndIdsOfEveryInstrumentAreDistinct) {
  start_host();
  subscribe();
  host.list_symbol("MSFT");
  for (const char* symbol : {"AAPL", "BAC", "IBM", "XOM"}) host.publish_quote(symbol);
  drain();
  ASSERT_EQ(subscriber->get_instrument_count(), 5U);
  EXPECT_EQ(subscriber->get_symbol({4}), "MSFT");
  EXPECT_THAT(log.instrument_ids,
              ElementsAre(std::pair(0, 0), std::pair(1, 3), std::pair(2, 1), std::pair(3, 2), std::pair(4, 4)));
  EXPECT_THROW(subscriber->subscribe("IBM"), std::invalid_argument);
}

TEST_F(Partitions, SpansHaveTheProgramsHandles) {
  start_host();
  subscribe({.symbols = {"XOM", "BAC", "AAPL"}});
  for (const char* symbol : {"AAPL", "XOM", "BAC"}) host.publish_quote(symbol);
  struct {
    void on_updates(const UpdateSpan& span) {
      for (const DeliveredUpdate& update : span.updates) {
        EXPECT_TRUE(span.is_fresh() && update.is_event_end);
        handles.emplace_back(span.partition, update.instrument.index);
      }
    }
    std::vector<std::pair<std::uint32_t, std::uint32_t>> handles;
  } handler;
  EXPECT_EQ(subscriber->poll_pending(handler), 3U);
  EXPECT_THAT(handler.handles, ElementsAre(std::pair(0, 2), std::pair(0, 1), std::pair(2, 0)));
}

TEST_F(Partitions, SilentPartitionLeavesTheOthersFreshAndEachExpiryIsReported) {
  start_host();
  subscribe();
  EXPECT_THAT(run_for(2 * kMaxAgeNs, 0b101), ElementsAre("1 stale", "stale"));
  EXPECT_TRUE(is_fresh("AAPL") && is_fresh("XOM"));
  EXPECT_FALSE(is_fresh("IBM"));
  EXPECT_EQ(subscriber->get_status(), Status::kStale);
  EXPECT_EQ(subscriber->get_partition_state(2).status, Status::kLive);
  EXPECT_LT(subscriber->get_fresh_until_ns(), test_time_ns);
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("partition 1 (2 of 3 subscribed partitions are live): "));

  EXPECT_THAT(run_for(2 * kMaxAgeNs, 0b001), ElementsAre("2 stale", "stale"));
  EXPECT_THAT(run_for(kSecondNs, 0b101), ElementsAre("2 live", "1 blind", "blind"));
  EXPECT_THAT(run_for(kMaxAgeNs), ElementsAre("1 live", "live"));
  EXPECT_THAT(subscriber->describe_staleness(), IsEmpty());
}

TEST_F(Partitions, BacklogOfOnePartitionDoesNotDelayAnother) {
  start_host();
  subscribe();
  for (int count = 0; count < 200; ++count) host.publish_quote("AAPL");
  host.publish_quote("XOM");
  EXPECT_LE(subscriber->poll(log), 65U);
  EXPECT_THAT(log.lines, Contains("2 update 3 XOM"));
}

TEST_F(Partitions, GapIsOfOnePartition) {
  start_host();
  subscribe();
  run_for(kMaxAgeNs);
  for (int count = 0; count < 300; ++count) host.publish_quote("IBM");
  log.after_event = [&](const std::string&) { EXPECT_TRUE(is_fresh("XOM")); };
  EXPECT_THAT(drain(),
              ElementsAre("1 stale", "stale", "1 gap lapped 3..302", "1 snapshot 2:302 IBM", "1 live", "live"));
}

TEST_F(Partitions, PrefixMissesNoListingOfAnyPartition) {
  start_host(PartitionRule(4));
  subscribe({.prefixes = {"Q"}});
  EXPECT_EQ(host.read_demand(), 0b1111U);
  std::set<std::uint32_t> partitions;
  for (char letter = 'A'; letter <= 'P'; ++letter) {
    const std::string symbol{'Q', letter};
    host.list_symbol(symbol);
    drain();
    EXPECT_TRUE(is_fresh(symbol)) << symbol;
    partitions.insert(subscriber->get_partition({static_cast<std::uint32_t>(letter - 'A')}));
  }
  EXPECT_EQ(partitions.size(), 4U);
  subscriber->subscribe_prefix("IBM ");
  EXPECT_TRUE(subscriber->unsubscribe_prefix("Q"));
  EXPECT_FALSE(subscriber->unsubscribe_prefix("Q"));
  drain();
  EXPECT_EQ(host.read_demand(), PartitionSet{1} << host.get_rule().get_partition("IBM"));
}

TEST_F(Partitions, AddedPartitionIsAPendingAdditionUntilTheHostHasIt) {
  start_host();
  host.leave_partition(1);
  subscribe({.symbols = {"XOM"}});
  const InstrumentHandle ibm = subscriber->subscribe("IBM");
  EXPECT_THAT(run_for(100 * kMillisecondNs), IsEmpty());
  EXPECT_EQ(host.read_demand(), 0b110U);
  host.create_segment(1);
  EXPECT_THAT(run_for(20 * kMillisecondNs), IsEmpty());
  EXPECT_TRUE(subscriber->has_pending_additions());
  EXPECT_EQ(subscriber->get_status(), Status::kLive);
  EXPECT_FALSE(subscriber->get_fresh_quote(ibm));
  host.join_partition(1);
  EXPECT_THAT(run_for(11 * kMillisecondNs), ElementsAre("1 snapshot 2:2 IBM", "1 live"));
  EXPECT_FALSE(subscriber->has_pending_additions());

  EXPECT_TRUE(subscriber->unsubscribe("IBM"));
  EXPECT_THAT(drain(), IsEmpty());
  EXPECT_EQ(host.read_demand(), 0b100U);
  EXPECT_EQ(subscriber->get_symbol(ibm), "IBM");
  EXPECT_EQ(subscriber->get_last_state(ibm), InstrumentState{});
  EXPECT_FALSE(subscriber->unsubscribe("IBM"));
  EXPECT_EQ(subscriber->subscribe("MSFT"), InstrumentHandle{2});
  EXPECT_EQ(subscriber->subscribe("IBM"), ibm);
  EXPECT_THAT(drain(), ElementsAre("1 snapshot 2:2 IBM", "1 live"));
}

TEST_F(Partitions, OnlyPartitionIsAPendingAdditionWhileItsSegmentHasNoTable) {
  host.set_rule(PartitionRule(2));
  subscribe({.starts_empty = true});
  host.create_segment(subscriber->get_partition(subscriber->subscribe("IBM")));
  EXPECT_THAT(run_for(20 * kMillisecondNs), IsEmpty());
  EXPECT_TRUE(subscriber->has_pending_additions());
}

TEST_F(Partitions, AddedPartitionThatNeverComesMakesTheSubscriberBlindUntilItIsRemoved) {
  start_host();
  host.leave_partition(1);
  EXPECT_THAT(subscribe({.starts_empty = true}), ElementsAre("live"));
  subscriber->subscribe("IBM");
  EXPECT_THAT(run_for(kSecondNs), ElementsAre("1 blind", "blind"));
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("furlong-test+1.segment"));
  subscriber->unsubscribe("IBM");
  EXPECT_TRUE(subscriber->has_work());
  EXPECT_THAT(drain(), ElementsAre("live"));
}

TEST_F(Partitions, AddedPartitionWithALateSnapshotIsNotLive) {
  start_host();
  subscribe({.symbols = {"XOM"}});
  run_for(2 * kMaxAgeNs, 0b100);
  subscriber->subscribe("IBM");
  EXPECT_THAT(drain(), ElementsAre("1 snapshot 2:2 IBM", "stale"));
}

class LargePartitions : public Partitions {
 protected:
  static constexpr std::uint32_t kIdCount = 5000;

  // Partition 1 has "M0" and so on. The subscriber has partition 0, and has begun to read the table of the other.
  LargePartitions() : Partitions(2 * kIdCount) {
    host.set_rule(PartitionRule(2, {"H"}));
    for (std::uint32_t id = 0; id < kIdCount; ++id) host.publish(1, define_symbol(id, "M" + std::to_string(id)));
    host.join_partition(0);
    host.create_segment(1);
    subscribe({.symbols = {"BAC"}});
    subscriber->subscribe("M7");
    subscriber->subscribe_prefix("N");
    run_for(kMaxAgeNs);
    host.join_partition(1);
    EXPECT_THAT(run_for(kMaxAgeNs / 4), IsEmpty());
    EXPECT_TRUE(subscriber->has_pending_additions());
  }
};

TEST_F(LargePartitions, AddedPartitionIsReadInStepsAndMissesNoListing) {
  host.publish(1, define_symbol(kIdCount, "NEW"));
  subscriber->subscribe("M4999");
  EXPECT_THAT(run_for(2 * kMaxAgeNs), ElementsAre("1 snapshot 2:5001 M7 M4999 NEW", "1 live"));
}

TEST_F(LargePartitions, SymbolThatChangesBehindTheScanIsFound) {
  host.publish(1, define_symbol(3, "NEW"));
  for (int count = 0; count < 2000; ++count) host.publish(1, make_distinct_quote(9, count));  // Past a checkpoint.
  EXPECT_THAT(run_for(2 * kMaxAgeNs), ElementsAre("1 snapshot 2:7001 M7 NEW", "1 live"));
}

// An addition to a partition that is open takes steps of this size, which keep the other instruments fresh.
TEST_F(LargePartitions, FirstSnapshotOfAnAddedPartitionIsNoLargerThanAnAdditionStep) {
  constexpr std::uint32_t kMaxStepSize = 501;
  subscriber->subscribe_prefix("M");
  std::uint32_t max_added_count = 0;
  for (int poll_count = 0; subscriber->has_pending_additions() && poll_count < 1000; ++poll_count) {
    const std::uint32_t previous_count = subscriber->get_instrument_count();
    test_time_ns += kMaxAgeNs / 4;
    for (const std::uint32_t index : {0, 1}) host.publish_heartbeat(index);
    subscriber->poll(log);
    max_added_count = std::max(max_added_count, subscriber->get_instrument_count() - previous_count);
  }
  ASSERT_EQ(subscriber->get_instrument_count(), 1 + kIdCount);
  expect_failure("added-partition-stalls-reader", [&] { EXPECT_LE(max_added_count, kMaxStepSize); });
}

// The other partitions' on_event_end must not pass for the end of the open event.
TEST_F(Partitions, OpenEventIsAStalePeriodOfTheCombinedStatusOnly) {
  start_host();
  subscribe();
  Update part = make_distinct_quote(0, 7);
  part.flags = 0;
  host.publish(0, part);
  host.publish_heartbeat(0);
  host.publish_quote("IBM");
  EXPECT_THAT(drain(), ElementsAre("0 update 5 AAPL not_fresh", "stale", "1 update 3 IBM"));
  EXPECT_EQ(subscriber->get_fresh_until_ns(), kNeverFreshNs);
  EXPECT_TRUE(is_fresh("BAC") && is_fresh("IBM") && !is_fresh("AAPL"));
  EXPECT_THAT(run_for(kSecondNs * 9 / 10), IsEmpty());
  EXPECT_THAT(run_for(kSecondNs / 10), ElementsAre("blind"));
  host.publish_quote("BAC");
  EXPECT_THAT(drain(), ElementsAre("0 update 6 BAC", "live"));
  EXPECT_TRUE(is_fresh("AAPL"));
}

TEST_F(Partitions, SpanHasAWholeEventWhoseUpdatesHaveDifferentAges) {
  start_host();
  subscribe({.symbols = {"IBM", "BAC", "AAPL"}});
  Update part = make_distinct_quote(0, 7);
  part.flags = 0;
  host.publish(0, part);
  test_time_ns += kMaxAgeNs / 4;
  host.publish_quote("BAC");
  struct SpanLog {
    void on_updates(const UpdateSpan& span) {
      EXPECT_TRUE(span.is_fresh());
      for (const DeliveredUpdate& entry : span.updates) handles.push_back(entry.instrument.index);
    }
    std::vector<std::uint32_t> handles;
  } span_log;
  subscriber->poll_pending(span_log);
  EXPECT_THAT(span_log.handles, ElementsAre(2, 1));
}

TEST_F(Partitions, TimeWithoutARuleCountsTowardsBlind) {
  subscribe({.symbols = {"XOM"}});
  test_time_ns += kSecondNs / 2;
  host.set_rule(PartitionRule(2, {"H"}));
  EXPECT_THAT(run_for(kSecondNs / 2), ElementsAre("1 blind", "blind"));
}

TEST_F(Partitions, SubscriberCanStartBeforeTheHostKnowsTheStream) {
  EXPECT_THAT(subscribe({.symbols = {"XOM"}, .prefixes = {"AA"}}), IsEmpty());
  EXPECT_EQ(subscriber->subscribe("IBM"), InstrumentHandle{1});
  start_host();
  EXPECT_THAT(run_for(11 * kMillisecondNs), ElementsAre("0 snapshot 1:4 AAPL", "0 live", "1 snapshot 2:2 IBM", "1 live",
                                                        "2 snapshot 3:2 XOM", "2 live", "live"));
  EXPECT_EQ(subscriber->find_instrument("AAPL"), InstrumentHandle{2});
}

TEST_F(Partitions, HandlesOutliveAChangeOfTheRuleWhichIsAGap) {
  start_host(PartitionRule());
  subscribe({.symbols = {"XOM", "BAC"}});
  std::uint64_t epoch_counter = 1;
  for (const PartitionRule& rule : {PartitionRule(2, {"H"}), PartitionRule(2, {"A"}), PartitionRule()}) {
    start_host(rule);
    const std::vector<std::string> events = run_for(40 * kMillisecondNs);
    EXPECT_THAT(events, Contains("stale"));
    EXPECT_THAT(events, Contains(HasSubstr(std::to_string(rule.get_partition("XOM")) + " gap epoch_change")));
    EXPECT_EQ(events.back(), "live");
    EXPECT_EQ(subscriber->get_partition_count(), rule.get_count());
    EXPECT_GT(subscriber->get_epoch().counter, std::exchange(epoch_counter, subscriber->get_epoch().counter));
    const Quote quote = host.publish_quote("XOM");
    drain();
    EXPECT_EQ(subscriber->get_fresh_quote({0}), quote);
    EXPECT_TRUE(subscriber->get_fresh_quote({1}));
  }
}

TEST_F(Partitions, PrefixedInstrumentThatAChangeOfTheRuleUndefinesIsListed) {
  start_host();
  subscribe({.prefixes = {"BA"}, .conflate = true});
  host.set_rule(PartitionRule(2, {"H"}));
  host.list_symbol("AAPL");
  host.join_all_partitions();
  const std::vector<std::string> events = run_for(40 * kMillisecondNs);
  EXPECT_THAT(events, Contains(testing::MatchesRegex("0 snapshot .* BAC")));
  EXPECT_THAT(events, Contains(HasSubstr("0 change BAC")));
}

TEST_F(Partitions, SubscriberThatHasReplayedARecordingOutlivesAChangeOfTheRule) {
  struct EmptyReplay : RecordingReplay {
    Result read_next(InstrumentTable&, detail::PollBatch&) noexcept override { return Result::kAtEnd; }
    [[nodiscard]] ReaderPosition get_position() const noexcept override { return position; }
    ReaderPosition position;
  };
  struct EmptyRecording : Recording {
    [[nodiscard]] std::unique_ptr<RecordingReplay> start_replay(const std::string&,
                                                                const ReaderPosition& start_after) const override {
      auto replay = std::make_unique<EmptyReplay>();
      replay->position = start_after;
      return replay;
    }
  };
  start_host(PartitionRule());
  const ReaderPosition position{host.get_epoch(0).get_epoch(), 8};
  EXPECT_THAT(subscribe({.start_after = position, .recording = std::make_shared<EmptyRecording>()}), Contains("live"));
  start_host();
  EXPECT_EQ(run_for(40 * kMillisecondNs).back(), "live");
  EXPECT_TRUE(is_fresh("XOM"));
}

TEST_F(Partitions, SymbolThatTwoSegmentsHadKeepsBothHandlesAcrossAChangeOfTheRule) {
  start_host();
  host.publish(1, define_symbol(1, "BAC"));
  subscribe();
  start_host(PartitionRule(2, {"Y"}));
  run_for(40 * kMillisecondNs);
  std::vector<std::string_view> symbols;
  for (std::uint32_t index = 0; index < subscriber->get_instrument_count(); ++index) {
    symbols.push_back(subscriber->get_symbol({index}));
    EXPECT_EQ(subscriber->get_last_state({index}).symbol.get_text(), symbols.back());
  }
  EXPECT_THAT(symbols, ElementsAre("AAPL", "BAC", "IBM", "BAC", "XOM"));
}

TEST_F(Partitions, SegmentOfAnotherRuleIsNotUsed) {
  start_host();
  const PartitionFile file = PartitionFile::open_for_daemon(host.get_directory(), "test", PartitionRule(3), "");
  EXPECT_THAT(subscribe(), IsEmpty());
}

TEST_F(Partitions, DamagedPartitionFileIsAnError) {
  subscribe();
  std::ofstream(get_stream_path(host.get_directory(), "test", ".partitions")) << "damaged";
  test_time_ns += 10 * kMillisecondNs;
  drain();
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("the partition file is damaged"));
  EXPECT_THROW(subscribe(), std::runtime_error);
}

TEST_F(Partitions, PartitionsNameSelectsItAlone) {
  start_host();
  EXPECT_THAT(subscribe({.stream = "test+1"}), ElementsAre("1 snapshot 2:2 IBM", "1 live", "live"));
  EXPECT_EQ(host.read_demand(), 0b010U);
  EXPECT_EQ(subscriber->get_partition_count(), 3U);
  EXPECT_THROW(subscribe({.stream = "test+3"}), std::runtime_error);
}

TEST_F(Partitions, ResumePositionsContinueEachPartition) {
  start_host();
  subscribe({.symbols = {"IBM", "XOM"}});
  const std::vector<ReaderPosition> positions = subscriber->get_resume_positions();
  host.publish_quote("XOM");
  EXPECT_THAT(
      subscribe({.symbols = {"IBM", "XOM"}, .start_after_partitions = positions}),
      ElementsAre("1 snapshot 2:2 IBM", "1 live", "2 update 3 XOM not_fresh", "2 snapshot 3:3 XOM", "2 live", "live"));
  // One position says nothing of the other partitions.
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = positions[2]}),
              ElementsAre("1 gap epoch_change 3..", "1 snapshot 2:2 IBM", "1 live", "live"));
}

TEST_F(Partitions, SymbolThatHasMovedToAPartitionWithoutAResumePositionStartsWithAGap) {
  start_host();
  subscribe({.symbols = {"IBM"}});
  const std::vector<ReaderPosition> positions = subscriber->get_resume_positions();
  host.publish_quote("IBM");
  start_host(PartitionRule(3, {"J", "P"}));
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after_partitions = positions}),
              ElementsAre("0 gap epoch_change 3..", "0 snapshot 4:6 IBM", "0 live", "live"));
}

// As with one partition, the start position applies to whatever is subscribed by the first snapshot.
TEST_F(Partitions, SymbolThatIsAddedBeforeTheFirstSnapshotHasTheGapOfTheStartPosition) {
  start_host();
  subscribe({.symbols = {"XOM"}});
  const ReaderPosition position = subscriber->get_resume_position();
  subscribe({.starts_empty = true, .start_after = position});
  subscriber->subscribe("IBM");
  EXPECT_THAT(drain(), ElementsAre("1 gap epoch_change 3..", "1 snapshot 2:2 IBM", "1 live"));
  subscriber->subscribe("BAC");
  EXPECT_THAT(drain(), ElementsAre("0 snapshot 1:4 BAC", "0 live"));
}

TEST_F(Partitions, ConflationReportsEveryPartitionAlthoughEachCallbackThrows) {
  start_host();
  subscribe({.symbols = {"XOM", "BAC", "AAPL"}, .conflate = true});
  subscriber->request_change({0});
  log.after_event = [&](const std::string&) { throw std::runtime_error("callback"); };
  for (int count = 0; count < 2; ++count) {
    host.publish_quote("AAPL");
    EXPECT_THROW(subscriber->poll(log), std::runtime_error);
  }
  EXPECT_THAT(log.lines, UnorderedElementsAre("0 change AAPL 5..5 count=1", "2 change XOM 0..2 count=0"));
  EXPECT_EQ(subscriber->get_pending_change_count(), 0U);
}

TEST_F(Partitions, StatusFollowsAPartitionStatusThatThrew) {
  for (const PartitionRule& rule : {PartitionRule(), PartitionRule(2, {"H"})}) {
    start_host(rule);
    subscribe({.symbols = {"BAC"}});
    test_time_ns += 2 * kMaxAgeNs;
    log.after_event = [&](const std::string& line) {
      if (line == "0 stale") throw std::runtime_error("callback");
    };
    EXPECT_THROW(subscriber->poll(log), std::runtime_error);
    EXPECT_EQ(subscriber->get_poll_timeout_ns(), 0);
    EXPECT_THAT(drain(), ElementsAre("0 stale", "stale"));
  }
}

// After a wait, a partition has no recorded deadline until its own poll.
TEST_F(Partitions, UnreadPartitionThatACallbackFindsExpiredIsReported) {
  start_host();
  subscribe({.symbols = {"BAC", "XOM"}});
  subscriber->wait(0);
  test_time_ns += 2 * kMaxAgeNs;
  host.publish_quote("BAC");
  host.publish_heartbeat(2);
  log.after_event = [&](const std::string& line) { EXPECT_TRUE(line != "0 update 5 BAC" || !is_fresh("XOM")); };
  EXPECT_THAT(drain(), ElementsAre("0 update 5 BAC", "2 stale", "stale", "2 live", "live"));
}

TEST_F(Partitions, PriceThatExpiresInAnotherPartitionsCallbackIsReported) {
  start_host();
  subscribe({.symbols = {"BAC", "XOM"}});
  subscriber->wait(0);
  test_time_ns += kMaxAgeNs * 3 / 4;
  host.publish_quote("BAC");
  log.after_event = [&](const std::string& line) {
    if (line != "0 update 5 BAC") return;
    EXPECT_TRUE(is_fresh("XOM"));
    test_time_ns += kMaxAgeNs / 2;
    host.publish_heartbeat(2);
  };
  EXPECT_THAT(drain(), ElementsAre("0 update 5 BAC", "2 stale", "stale", "2 live", "live"));
}

}  // namespace
}  // namespace furlong::test_support
