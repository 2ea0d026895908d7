// Scripted calls of two linked handlers of one sequenced feed, and a reader on a third host.

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <functional>
#include <optional>
#include <vector>

#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "node/node.hpp"
#include "support/temporary_directory.hpp"

namespace furlong {
namespace {

using enum PublishResult;

constexpr InstrumentHandle kInstrument{0};

std::int64_t read_wall_clock_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

Update make_bid(Price price) { return make_quote(0, 0, {price, price + 1, 1, 1}); }

std::vector<Update> make_opening(Price bid_price, TradingStatus status = TradingStatus::kTrading) {
  return {make_definition(0, 0, Symbol::parse("IBM").value_or(Symbol{})), make_status(0, 0, status),
          make_bid(bid_price)};
}

class LinkedFeedTest : public ::testing::Test {
 public:
  void on_gap(const Gap& gap) { gap_causes_.push_back(gap.cause); }

 protected:
  // The addresses and groups contain the process id, so that parallel runs share none.
  LinkedFeedTest() {
    const std::uint32_t suffix = (static_cast<std::uint32_t>(getpid()) % 0xFFFFFU + 0x1000U) << 2U;
    ClusterConfig config{.stream = "test",
                         .max_instruments = 16,
                         .max_age_ns = 200 * kMillisecondNs,
                         .live_group = 0xEF00'0000 + suffix,
                         .repair_group = 0xEF00'0001 + suffix,
                         .socket_buffer_bytes = 200'000,
                         .reorder_window_updates = 1U << 12U};
    config.feed_clock = FeedClock::kDeclared;
    config.max_clock_error_ns = kMillisecondNs;
    config.takeover_timeout_ns = 200 * kMillisecondNs;
    config.retained_feed_updates = 1U << 12U;
    for (const std::uint32_t number : {1, 2, 3}) {
      config.hosts.push_back({.name = std::to_string(number),
                              .address = 0x7F00'0000 + suffix + number,
                              .is_publisher = number != 3,
                              .is_recovery = number != 3,
                              .directory = directory_.get_path(std::to_string(number)),
                              .ring_slots = 1U << 14U,
                              .idle_strategy = IdleStrategy::kSleep});
    }
    for (const HostConfig& host : config.hosts) {
      nodes_.push_back(host.is_publisher ? make_recovery_node(config, host) : make_receiver_node(config, host));
      if (host.is_publisher) publishers_.emplace_back(config, host.name);
    }
    config_ = config;
    subscriber_.emplace(
        SubscriberOptions{.stream = "test", .symbols = {"IBM"}, .directory = config.hosts[2].directory});
  }

  // Both handlers get the feed's heartbeats meanwhile.
  bool poll_until(const std::function<bool()>& is_done, std::int64_t timeout_ns = 5 * kSecondNs) {
    for (const std::int64_t deadline_ns = get_time_ns() + timeout_ns; get_time_ns() < deadline_ns;) {
      for (Publisher& publisher : publishers_) {
        if (has_unsequenced_heartbeats_) publisher.publish_heartbeat(get_time_ns(), read_wall_clock_ns());
        if (!has_unsequenced_heartbeats_) publisher.poll();
        if (!has_feed_heartbeats_) continue;
        static_cast<void>(
            publisher.publish_heartbeat({session_start_ns_, next_sequence_, read_wall_clock_ns(), get_time_ns()}));
      }
      for (const auto& node : nodes_) node->poll();
      nodes_.back()->wait();
      subscriber_->poll(*this);
      if (is_done()) return true;
    }
    return false;
  }

  void publish_message(const std::vector<Update>& updates, PublishResult expected_result = kAccepted,
                       std::int64_t arrival_offset_ns = 0) {
    const FeedMessage message{session_start_ns_, next_sequence_++, read_wall_clock_ns(),
                              get_time_ns() + arrival_offset_ns, updates};
    for (Publisher& publisher : publishers_) EXPECT_EQ(publisher.publish_message(message), expected_result);
  }

  void open_session(Price bid_price) {
    session_start_ns_ = read_wall_clock_ns();
    next_sequence_ = 1;
    has_feed_heartbeats_ = true;
    publish_message(make_opening(bid_price));
    EXPECT_TRUE(poll_until([&] { return get_fresh_bid() == bid_price && has_ready_standby(); }));
    gap_causes_.clear();
  }

  [[nodiscard]] bool has_ready_standby() const {
    return std::ranges::all_of(publishers_, &Publisher::is_ready) &&
           std::ranges::count_if(publishers_, &Publisher::is_active) == 1;
  }

  [[nodiscard]] std::optional<Price> get_fresh_bid() const {
    const std::optional<Quote> quote = subscriber_->get_fresh_quote(kInstrument);
    return quote ? std::optional(quote->bid_price) : std::nullopt;
  }

  void expect_nothing_fresh() {
    const auto is_fresh = [&] { return get_fresh_bid() || subscriber_->get_fresh_trading_status(kInstrument); };
    EXPECT_TRUE(poll_until(std::not_fn(is_fresh)));
    EXPECT_FALSE(poll_until(is_fresh, 500 * kMillisecondNs));
  }

  void expect_recovery_by_snapshot() {
    const std::vector<Update> updates = make_opening(200, TradingStatus::kHalted);
    for (Publisher& publisher : publishers_) {
      EXPECT_TRUE(publisher.needs_snapshot());
      EXPECT_EQ(publisher.load_snapshot({session_start_ns_, next_sequence_, updates}), kAccepted);
      EXPECT_FALSE(publisher.needs_snapshot());
    }
    EXPECT_TRUE(poll_until([&] {
      return get_fresh_bid() == 200 && subscriber_->get_fresh_trading_status(kInstrument) == TradingStatus::kHalted &&
             has_ready_standby();
    }));
  }

  void expect_failover_without_a_gap() {
    gap_causes_.clear();
    std::erase_if(publishers_, std::mem_fn(&Publisher::is_active));
    publish_message({make_bid(300)});
    EXPECT_TRUE(poll_until([&] { return get_fresh_bid() == 300; }));
    EXPECT_EQ(gap_causes_, std::vector<GapCause>{});
  }

  TemporaryDirectory directory_;
  ClusterConfig config_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<Publisher> publishers_;
  std::optional<Subscriber> subscriber_;
  std::vector<GapCause> gap_causes_;
  std::int64_t session_start_ns_ = read_wall_clock_ns();
  std::uint64_t next_sequence_ = 1;
  bool has_feed_heartbeats_ = false;
  bool has_unsequenced_heartbeats_ = true;
};

TEST_F(LinkedFeedTest, UnsequencedHeartbeatsBeforeTheFeedDelayNeitherItNorAFailover) {
  ASSERT_TRUE(poll_until([&] { return has_ready_standby(); }));
  open_session(100);
  expect_failover_without_a_gap();
}

TEST_F(LinkedFeedTest, StandbyFollowsTheStreamWithoutACallOfItsHandler) {
  open_session(100);
  const std::size_t standby_index = publishers_[0].is_active() ? 1 : 0;
  subscriber_.emplace(SubscriberOptions{
      .stream = "test", .symbols = {"IBM"}, .directory = directory_.get_path(std::to_string(standby_index + 1))});
  const Publisher standby = std::move(publishers_[standby_index]);
  publishers_.erase(publishers_.begin() + static_cast<std::ptrdiff_t>(standby_index));
  publish_message({make_bid(200)});
  EXPECT_TRUE(poll_until([&] { return get_fresh_bid() == 200; }));
}

TEST_F(LinkedFeedTest, SequencedHeartbeatsBeforeTheFirstMessageElectAPublisher) {
  has_feed_heartbeats_ = true;
  ASSERT_TRUE(poll_until([&] { return has_ready_standby(); }));
  open_session(100);
  expect_failover_without_a_gap();
}

TEST_F(LinkedFeedTest, OnlyAHeartbeatAtTheFeedsPositionKeepsPricesFresh) {
  open_session(100);
  const Epoch epoch = subscriber_->get_epoch();
  has_feed_heartbeats_ = false;
  expect_nothing_fresh();
  has_feed_heartbeats_ = true;
  for (const std::uint64_t wrong_sequence : {1, 3}) {
    next_sequence_ = wrong_sequence;
    expect_nothing_fresh();
  }
  next_sequence_ = 2;
  EXPECT_TRUE(poll_until([&] { return get_fresh_bid() == 100; }));
  EXPECT_EQ(subscriber_->get_epoch(), epoch);
  for (Publisher& publisher : publishers_) EXPECT_EQ(publisher.publish(make_bid(1), get_time_ns()), kInvalidSequence);
}

TEST_F(LinkedFeedTest, RestartUnderTheSameSessionStartIsAConflictUntilALaterSession) {
  open_session(100);
  for (int index = 0; index < 300; ++index) publish_message({make_bid(101)});
  ASSERT_TRUE(poll_until([&] { return get_fresh_bid() == 101; }));
  next_sequence_ = 201;
  publish_message({make_status(0, 0, TradingStatus::kHalted)}, kFeedConflict);
  for (int index = 0; index < 200; ++index) publish_message({make_bid(102)}, kFeedConflict);
  expect_nothing_fresh();
  EXPECT_EQ(subscriber_->get_last_state(kInstrument).quote.bid_price, 101);
  open_session(103);
  expect_failover_without_a_gap();
}

TEST_F(LinkedFeedTest, StatedFeedGapOutlastsTheNextSequence) {
  open_session(100);
  for (Publisher& publisher : publishers_) publisher.publish_feed_gap();
  publish_message({make_trade(0, 0, {100, 1})});
  expect_nothing_fresh();
  EXPECT_EQ(gap_causes_, std::vector{GapCause::kFeedGap});
  expect_recovery_by_snapshot();
  expect_failover_without_a_gap();
}

TEST_F(LinkedFeedTest, FeedGapBeforeTheFirstMessageOpensNoPrivateSession) {
  for (Publisher& publisher : publishers_) publisher.publish_feed_gap();
  ASSERT_TRUE(poll_until([&] { return subscriber_->get_status() == Status::kLive; }));
  has_feed_heartbeats_ = true;
  publish_message(make_opening(100));
  ASSERT_TRUE(poll_until([&] { return get_fresh_bid() == 100; }));
  EXPECT_FALSE(subscriber_->get_last_state(kInstrument).has_valid(kVolumeValid));
}

TEST_F(LinkedFeedTest, FeedGapOfAnUnsequencedFeedHidesNoBacklog) {
  publishers_.pop_back();
  Publisher& publisher = publishers_[0];
  ASSERT_TRUE(poll_until([&] { return publisher.is_active(); }));
  EXPECT_EQ(publisher.publish(make_opening(100), get_time_ns(), read_wall_clock_ns()), kAccepted);
  ASSERT_TRUE(poll_until([&] { return get_fresh_bid() == 100; }));
  const std::int64_t arrival_time_ns = get_time_ns();
  has_unsequenced_heartbeats_ = false;
  expect_nothing_fresh();
  publisher.publish_feed_gap();
  EXPECT_EQ(publisher.publish(make_opening(101), arrival_time_ns, read_wall_clock_ns()), kAccepted);
  EXPECT_FALSE(poll_until([&] { return get_fresh_bid().has_value(); }, 300 * kMillisecondNs));
  has_unsequenced_heartbeats_ = true;
  EXPECT_TRUE(poll_until([&] { return get_fresh_bid() == 101; }));
  EXPECT_FALSE(subscriber_->get_last_state(kInstrument).has_valid(kVolumeValid));
}

TEST_F(LinkedFeedTest, ChildOfForkMayDestroyAPublisher) {
  open_session(100);
  const pid_t child_id = fork();
  if (child_id == 0) {
    alarm(5);
    publishers_.clear();
    _exit(0);
  }
  int status = -1;
  ASSERT_TRUE(poll_until([&] { return waitpid(child_id, &status, WNOHANG) == child_id; }, 10 * kSecondNs));
  EXPECT_EQ(status, 0);
  publish_message({make_bid(101)});
  EXPECT_TRUE(poll_until([&] { return get_fresh_bid() == 101; }));
}

TEST_F(LinkedFeedTest, RefusedHaltIsAFeedGapEvenIfItsSequenceIsUsedAgain) {
  open_session(100);
  publish_message({make_status(0, 0, TradingStatus::kHalted)}, kInvalidArrivalTime, kSecondNs);
  --next_sequence_;
  publish_message({make_trade(0, 0, {100, 1})});
  expect_nothing_fresh();
  EXPECT_EQ(gap_causes_, std::vector{GapCause::kFeedGap});
  expect_recovery_by_snapshot();
}

TEST_F(LinkedFeedTest, HaltThatIsRefusedForLackOfASequenceIsAFeedGap) {
  open_session(100);
  for (Publisher& publisher : publishers_) {
    EXPECT_EQ(publisher.publish(make_status(0, 0, TradingStatus::kHalted), get_time_ns()), kInvalidSequence);
  }
  publish_message({make_trade(0, 0, {100, 1})});
  expect_nothing_fresh();
  expect_recovery_by_snapshot();
}

TEST_F(LinkedFeedTest, InvalidStatusOutlastsTheNextSequence) {
  open_session(100);
  publish_message({make_status(0, 0, static_cast<TradingStatus>(99))}, kInvalidStatus);
  publish_message({make_bid(101)});
  expect_nothing_fresh();
  publish_message({make_status(0, 0, TradingStatus::kTrading)});
  EXPECT_TRUE(poll_until([&] { return get_fresh_bid() == 101 && has_ready_standby(); }));
  expect_failover_without_a_gap();
}

TEST_F(LinkedFeedTest, MessageThatOneHandlerSkipsCostsReadersNoField) {
  open_session(100);
  const std::vector trade{make_trade(0, 0, {100, 1})};
  for (const bool is_active : {false, true}) {
    Publisher& other = *std::ranges::find(publishers_, !is_active, &Publisher::is_active);
    EXPECT_EQ(other.publish_message({session_start_ns_, next_sequence_++, read_wall_clock_ns(), get_time_ns(), trade}),
              kAccepted);
    publish_message(trade);
    ASSERT_TRUE(poll_until(
        [&] { return subscriber_->get_fresh_volume(kInstrument) == (is_active ? 4U : 2U) && has_ready_standby(); }));
    EXPECT_EQ(get_fresh_bid(), 100);
  }
}

TEST_F(LinkedFeedTest, StatedLossOfOnlyTheStandbyIsAFeedGap) {
  open_session(100);
  std::ranges::find(publishers_, false, &Publisher::is_active)->publish_feed_gap();
  ASSERT_TRUE(poll_until([&] { return !gap_causes_.empty(); }));
  EXPECT_EQ(gap_causes_.front(), GapCause::kFeedGap);
  publish_message({make_trade(0, 0, {100, 1})});
  expect_nothing_fresh();
}

TEST_F(LinkedFeedTest, SnapshotOfOnlyTheStandbyReplacesAStreamWithAFeedGap) {
  open_session(100);
  next_sequence_ += 3;
  publish_message({make_trade(0, 0, {100, 1})});
  expect_nothing_fresh();
  Publisher& standby = *std::ranges::find(publishers_, false, &Publisher::is_active);
  EXPECT_EQ(standby.load_snapshot({session_start_ns_, next_sequence_, make_opening(200)}), kAccepted);
  EXPECT_TRUE(poll_until(
      [&] { return get_fresh_bid() == 200 && std::ranges::count_if(publishers_, &Publisher::is_active) == 1; }));
  // An update that its host gets within the snapshot cannot be compared.
  EXPECT_TRUE(poll_until([&] { return publishers_[0].get_epoch() == publishers_[1].get_epoch(); }));
  publish_message({make_bid(201)});  // It shows the other publisher that the ids are equal.
  EXPECT_TRUE(poll_until([&] { return get_fresh_bid() == 201 && has_ready_standby(); }));
  EXPECT_EQ(subscriber_->get_fresh_volume(kInstrument), std::nullopt);
  expect_failover_without_a_gap();
}

TEST_F(LinkedFeedTest, UnsequencedTakeoverWaitsUntilItsFeedTimePassesTheStreams) {
  ASSERT_TRUE(poll_until([&] { return has_ready_standby(); }));
  has_unsequenced_heartbeats_ = false;
  const auto publish_bid = [&](Publisher& publisher, Price bid_price, std::int64_t feed_time_ns) {
    EXPECT_EQ(publisher.publish(make_opening(bid_price), get_time_ns(), feed_time_ns), kAccepted);
  };
  const std::int64_t old_time_ns = read_wall_clock_ns();
  ASSERT_TRUE(poll_until([&] {
    publish_bid(*std::ranges::find(publishers_, true, &Publisher::is_active), 101, read_wall_clock_ns());
    return get_fresh_bid() == 101;
  }));
  std::erase_if(publishers_, std::mem_fn(&Publisher::is_active));
  EXPECT_FALSE(poll_until(
      [&] {
        publish_bid(publishers_[0], 100, old_time_ns);
        return subscriber_->get_last_state(kInstrument).quote.bid_price == 100;
      },
      1500 * kMillisecondNs));
  EXPECT_TRUE(poll_until([&] {
    publish_bid(publishers_[0], 102, read_wall_clock_ns());
    return get_fresh_bid() == 102;
  }));
}

TEST_F(LinkedFeedTest, UnsequencedCallNeedsAFeedTime) {
  EXPECT_EQ(publishers_[0].publish(make_bid(100), get_time_ns()), kInvalidFeedTime);
  publishers_.clear();
  config_.feed_clock = FeedClock::kArrival;
  EXPECT_EQ(Publisher(config_, "1").publish(make_bid(100), get_time_ns()), kUnorderedFeed);
  config_.feed_clock = FeedClock::kProbed;
  EXPECT_THROW(Publisher(config_, "1"), std::runtime_error);
}

TEST_F(LinkedFeedTest, LongRunOfMessagesWithoutUpdatesCostsNoGap) {
  // Each message takes a slot, so the reader must poll within a lap of the ring.
  const auto publish_empty_messages = [&] {
    for (int batch_index = 0; batch_index < 100; ++batch_index) {
      const std::uint64_t sequence = subscriber_->get_sequence();
      for (int index = 0; index < 1000; ++index) publish_message({});
      ASSERT_TRUE(poll_until([&] { return subscriber_->get_sequence() >= sequence + 1000; }));
    }
  };
  open_session(100);
  publish_empty_messages();
  publish_message({make_trade(0, 0, {100, 1}), make_bid(101)});
  publish_empty_messages();
  ASSERT_TRUE(poll_until([&] { return get_fresh_bid() == 101 && has_ready_standby(); }));
  EXPECT_EQ(gap_causes_, std::vector<GapCause>{});
  expect_failover_without_a_gap();
}

TEST_F(LinkedFeedTest, MessagesWithoutUpdatesThatLapTheRingCostNoField) {
  open_session(100);
  for (int index = 0; index < 100'000; ++index) publish_message({});
  publish_message({make_trade(0, 0, {100, 1}), make_bid(101)});
  for (int index = 0; index < 100'000; ++index) publish_message({});
  ASSERT_TRUE(poll_until([&] { return get_fresh_bid() == 101 && has_ready_standby(); }));
  EXPECT_EQ(subscriber_->get_fresh_volume(kInstrument), 1U);
  EXPECT_EQ(std::ranges::count(gap_causes_, GapCause::kFeedGap), 0);
  gap_causes_.clear();
  expect_failover_without_a_gap();
}

}  // namespace
}  // namespace furlong
