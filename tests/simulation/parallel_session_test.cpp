// Two publishers whose feeds have sessions of their own, as unsequenced and file feeds do.

#include <gtest/gtest.h>

#include "furlong/subscriber.hpp"
#include "simulation/failover_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kStepNs = 500 * kMicrosecondNs;

thread_local std::int64_t reader_time_ns = 0;

class ParallelSessions : public testing::Test {
 protected:
  struct Handler {
    std::int64_t start_ns = 0;
    std::int64_t delay_ns = 0;  // Of its data behind the market.
    std::uint64_t next_sequence = 1;
    std::uint32_t instrument_id = 0;
    std::int64_t source_time_offset_ns = 0;
    std::uint64_t restart_count = 0;
  };

  explicit ParallelSessions(std::uint32_t publisher_count = 2) {
    config_.hosts[1].is_publisher = config_.hosts[1].is_recovery = publisher_count == 2;
    for (std::uint32_t index = 0; index < config_.hosts.size(); ++index) {
      hosts_.push_back(std::make_unique<Host>(config_, index, network_, random_, 1));
      hosts_.back()->step(0);
    }
    attach_reader(2);
  }

  void attach_reader(std::uint32_t host_index) {
    reader_host_index_ = host_index;
    reader_time_ns = hosts_[host_index]->get_local_time_ns(now_ns_);
    const SubscriberOptions options{
        .stream = config_.stream, .symbols = {"A"}, .clock = []() noexcept { return reader_time_ns; }};
    subscriber_ = std::make_unique<Subscriber>(options, hosts_[host_index]->make_provider());
  }

  // The bid is the market's time. The first trade is at 100 ms, and the only trade summary at summary_time_ns_.
  void publish_updates(std::uint32_t host_index) {
    Handler& handler = handlers_[host_index];
    Host& host = *hosts_[host_index];
    host.set_time(now_ns_);
    if (!host.can_publish() || now_ns_ < handler.start_ns) return;
    const std::int64_t time_ns = now_ns_ - handler.delay_ns;
    const std::int64_t exact_time_ns = time_ns + handler.source_time_offset_ns + get_source_time_error_ns(time_ns);
    const std::int64_t source_time_ns = has_source_times_ ? exact_time_ns - exact_time_ns % resolution_ns_ : 0;
    std::vector<Update> updates;
    if (handler.next_sequence == 1 || time_ns == restatement_time_ns_) {
      updates.push_back(make_definition(handler.instrument_id, source_time_ns, {{'A'}}));
      if (has_status_) updates.push_back(make_status(handler.instrument_id, source_time_ns, TradingStatus::kTrading));
    }
    if (time_ns == summary_time_ns_)
      updates.push_back(make_trade_summary(handler.instrument_id, source_time_ns, {{1, 5000}, 5000}));
    if (time_ns == 100 * kMillisecondNs)
      updates.push_back(make_trade(handler.instrument_id, source_time_ns, {1, 5000}));
    if (time_ns == second_trade_ns_) updates.push_back(make_trade(handler.instrument_id, source_time_ns, {1, 6000}));
    if (time_ns < quiet_start_ns_)
      updates.push_back(make_quote(handler.instrument_id, source_time_ns, {time_ns, time_ns + 1, 1, 1}));
    if (has_repeated_status_)
      updates.push_back(make_status(handler.instrument_id, source_time_ns, TradingStatus::kTrading));
    if (has_user_values_) {
      updates.push_back(
          {.instrument_id = handler.instrument_id, .kind = get_user_kind(0), .source_time_ns = source_time_ns});
      updates.back().payload_words = {static_cast<std::uint64_t>(time_ns)};
    }
    if (time_ns < opening_times_ns_[host_index]) updates.clear();
    const std::uint64_t seed = host_index + 2 * handler.restart_count;
    host.publish(FeedBatch{is_replay_ ? make_replay_session(seed) : make_private_session(seed), handler.next_sequence,
                           kNoFeedTime, host.read_time_ns(), updates});
    handler.next_sequence += updates.size();
  }

  void run_until(std::int64_t end_ns) {
    struct Strategy {
      void on_status(Status /*status*/) {}
    };
    for (; now_ns_ < end_ns; now_ns_ += kStepNs) {
      for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
        network_.advance(now_ns_, [&](const Packet& packet) { hosts_[packet.host_index]->deliver(packet); });
        if (index < handlers_.size()) publish_updates(index);
        hosts_[index]->step(now_ns_);
      }
      reader_time_ns = hosts_[reader_host_index_]->get_local_time_ns(now_ns_);
      subscriber_->poll(Strategy{});
      if (const auto quote = subscriber_->get_fresh_quote({0})) {
        ASSERT_GE(quote->bid_price, std::exchange(last_bid_, quote->bid_price));
      }
      if (const auto value = subscriber_->get_fresh_user_value({0}, 0)) {
        ASSERT_GE(value->source_time_ns, std::exchange(last_user_time_ns_, value->source_time_ns));
      }
      if (now_ns_ > 200 * kMillisecondNs) {
        const std::uint64_t volume = subscriber_->get_fresh_volume({0}).value_or(5000);
        ASSERT_TRUE(volume == 5000 || (volume == 11'000 && now_ns_ >= second_trade_ns_)) << "volume=" << volume;
      }
    }
  }

  [[nodiscard]] std::int64_t get_source_time_error_ns(std::int64_t time_ns) const {
    const bool is_erroneous = time_ns <= erroneous_time_ns_ && time_ns >= erroneous_time_ns_ - error_duration_ns_;
    return is_erroneous ? source_time_error_ns_ : 0;
  }

  void publish_refresh(std::uint32_t host_index, Update update) {
    update.flags |= kRefreshFlag;
    publish_update(host_index, update);
  }

  void publish_update(std::uint32_t host_index, const Update& update) {
    Host& host = *hosts_[host_index];
    host.publish(FeedBatch{make_private_session(host_index),
                           handlers_[host_index].next_sequence++,
                           kNoFeedTime,
                           host.read_time_ns(),
                           {&update, 1}});
  }

  void crash_first_publisher() { hosts_[0]->crash_writer(1000 * kSecondNs); }

  ClusterConfig config_{
      .stream = "simulation",
      .max_instruments = 8,
      .user_kind_count = 1,
      .max_age_ns = 5 * kMillisecondNs,
      .hosts = {{.address = 0x0A00'0001, .is_publisher = true, .is_recovery = true, .ring_slots = 512},
                {.address = 0x0A00'0002, .is_publisher = true, .is_recovery = true, .ring_slots = 512},
                {.address = 0x0A00'0003, .ring_slots = 512}},
      .reorder_window_updates = 1024,
      .retained_feed_updates = 1024};
  Random random_{1};
  Network network_{config_, random_};
  std::vector<std::unique_ptr<Host>> hosts_;
  std::unique_ptr<Subscriber> subscriber_;
  std::uint32_t reader_host_index_ = 0;
  std::array<Handler, 2> handlers_{};
  std::array<std::int64_t, 2> opening_times_ns_{INT64_MIN, INT64_MIN};  // Until then, a feed has only heartbeats.
  std::int64_t now_ns_ = 0;
  std::int64_t quiet_start_ns_ = INT64_MAX;  // From then on, the feed has only heartbeats.
  std::int64_t summary_time_ns_ = INT64_MAX;
  std::int64_t second_trade_ns_ = INT64_MAX;
  std::int64_t restatement_time_ns_ = INT64_MAX;
  std::int64_t erroneous_time_ns_ = INT64_MAX;  // The updates of this time have source_time_error_ns_.
  std::int64_t error_duration_ns_ = 0;          // So have those of this duration before it.
  std::int64_t source_time_error_ns_ = 0;
  std::int64_t resolution_ns_ = 1;  // Of the source times.
  std::int64_t last_user_time_ns_ = 0;
  bool has_user_values_ = false;
  bool has_repeated_status_ = false;
  bool has_source_times_ = true;
  bool has_status_ = true;
  bool is_replay_ = false;
  Price last_bid_ = 0;
};

TEST_F(ParallelSessions, StandbyKeepsTheVolumeThatItsFeedHasStated) {
  summary_time_ns_ = 300 * kMillisecondNs;
  run_until(kSecondNs);
  EXPECT_TRUE(hosts_[1]->get_publisher()->is_ready());
  crash_first_publisher();
  run_until(1100 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

TEST_F(ParallelSessions, StandbyWithOtherIdsAndEarlierSourceTimesTakesOverInAQuietMarket) {
  summary_time_ns_ = 300 * kMillisecondNs;
  handlers_[1] = {.instrument_id = 3, .source_time_offset_ns = -1};
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1150 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

// The feed states no status and no volume before the crash. The parameter gives the standby other ids and times.
class ParallelSessionsWithoutSummary : public ParallelSessions, public testing::WithParamInterface<bool> {
 protected:
  void run_through_failover() {
    has_status_ = false;
    if (GetParam()) {
      handlers_[1] = {.instrument_id = 3, .source_time_offset_ns = -1};
      quiet_start_ns_ = 900 * kMillisecondNs;
    }
    run_until(kSecondNs);
    crash_first_publisher();
    run_until(1100 * kMillisecondNs);
  }
};

TEST_P(ParallelSessionsWithoutSummary, ReplayKeepsTheVolume) {
  is_replay_ = true;
  run_through_failover();
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

TEST_P(ParallelSessionsWithoutSummary, UnsequencedFeedHasNoVolumeUntilItStatesOne) {
  run_through_failover();
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_FALSE(subscriber_->get_fresh_volume({0}));
  has_status_ = true;
  restatement_time_ns_ = summary_time_ns_ = now_ns_;
  run_until(now_ns_ + 10 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

INSTANTIATE_TEST_SUITE_P(HasOtherIds, ParallelSessionsWithoutSummary, testing::Bool());

TEST_F(ParallelSessions, ReplayThatStartedLateWaitsUntilItHasCaughtUp) {
  is_replay_ = true;
  has_status_ = false;
  handlers_[1] = {.start_ns = 12 * kSecondNs, .delay_ns = 12 * kSecondNs};
  run_until(13 * kSecondNs);
  EXPECT_FALSE(hosts_[1]->get_publisher()->is_ready());
  crash_first_publisher();
  run_until(25'100 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

TEST_F(ParallelSessions, HandlerThatMissedATradeStartsWithAFeedGap) {
  handlers_[1] = {.start_ns = 500 * kMillisecondNs};
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1150 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_FALSE(subscriber_->get_fresh_volume({0}));
  EXPECT_EQ(hosts_[1]->get_counters()[Counter::kFeedGaps].get(), 1U);
}

TEST_F(ParallelSessions, LaterTradeDoesNotHideAMissedOne) {
  handlers_[1] = {.start_ns = 500 * kMillisecondNs};
  second_trade_ns_ = 1010 * kMillisecondNs;
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1150 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
  EXPECT_FALSE(subscriber_->get_fresh_volume({0}));
}

TEST_F(ParallelSessions, DefaultStatusIsNotValidAfterAFailover) {
  has_status_ = false;
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1150 * kMillisecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_TRUE(subscriber_->get_last_state({0}).has_valid(kDefinitionValid));
  EXPECT_FALSE(subscriber_->get_last_state({0}).has_valid(kStatusValid));
}

TEST_F(ParallelSessions, StandbyThatRebootsInAPartitionPublishesNoPartialVolume) {
  run_until(500 * kMillisecondNs);
  network_.impair({1500 * kMillisecondNs, 2U, ~2U, Impairment::kAll, 100});
  network_.impair({1500 * kMillisecondNs, ~2U, 2U, Impairment::kAll, 100});
  hosts_[1]->crash_writer(now_ns_);
  hosts_[1]->crash_server(now_ns_);
  hosts_[1]->wipe_segment();
  handlers_[1] = {.restart_count = 1};
  run_until(2 * kSecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
  summary_time_ns_ = now_ns_;
  run_until(now_ns_ + 10 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

TEST_F(ParallelSessions, HandoverToASlowerStandbyTakesNoQuoteBack) {
  handlers_[1] = {.start_ns = 20 * kMillisecondNs, .delay_ns = 20 * kMillisecondNs};
  run_until(kSecondNs);
  hosts_[0]->get_publisher()->request_handover(hosts_[0]->read_time_ns());
  run_until(1200 * kMillisecondNs);
  hosts_[0]->stop_writer(1000 * kSecondNs);
  run_until(1300 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessions, LaterReplayKeepsFollowingAPublisherThatPaused) {
  is_replay_ = true;
  handlers_[1] = {.start_ns = 2 * kSecondNs, .delay_ns = 2 * kSecondNs};
  run_until(3 * kSecondNs);
  network_.impair({1000 * kSecondNs, 4U, 2U, Impairment::kAll, 100});  // The standby has no witness.
  hosts_[0]->writer_thread.paused_until_ns = 3500 * kMillisecondNs;
  run_until(3700 * kMillisecondNs);
  EXPECT_LT(hosts_[0]->get_position().next_sequence - hosts_[1]->get_position().next_sequence, 5U);
  run_until(6 * kSecondNs);
  EXPECT_TRUE(hosts_[0]->get_publisher()->is_active());
}

TEST_F(ParallelSessions, StandbyIsReadyAfterAFeedGapOfBothHandlers) {
  run_until(500 * kMillisecondNs);
  for (Handler& handler : handlers_) ++handler.next_sequence;
  run_until(600 * kMillisecondNs);
  EXPECT_FALSE(hosts_[1]->get_publisher()->is_ready());
  restatement_time_ns_ = now_ns_;
  run_until(kSecondNs);
  EXPECT_TRUE(hosts_[0]->get_publisher()->is_active());
  EXPECT_TRUE(hosts_[1]->get_publisher()->is_ready());
}

TEST_F(ParallelSessions, ReplayWithoutSourceTimesWaitsUntilItHasCaughtUp) {
  is_replay_ = true;
  has_source_times_ = false;
  handlers_[1] = {.start_ns = kSecondNs, .delay_ns = kSecondNs};
  run_until(2 * kSecondNs);
  crash_first_publisher();
  run_until(3200 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessions, FormerActiveReplayTakesOverInAQuietMarket) {
  is_replay_ = true;
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(kSecondNs);
  hosts_[0]->get_publisher()->request_handover(hosts_[0]->read_time_ns());
  run_until(1500 * kMillisecondNs);
  ASSERT_TRUE(hosts_[1]->get_publisher()->is_active());
  hosts_[1]->crash_writer(1000 * kSecondNs);
  run_until(1800 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

TEST_F(ParallelSessions, ClockOffsetOfTheStandbyDoesNotPreventATakeover) {
  handlers_[1] = {.source_time_offset_ns = -20 * kMillisecondNs};
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1300 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

class ParallelSessionsWithAMissedQuote : public ParallelSessions {
 protected:
  void miss_last_quotes_and_crash() {
    quiet_start_ns_ = 900 * kMillisecondNs;
    run_until(quiet_start_ns_ - kMillisecondNs);
    handlers_[1].start_ns = quiet_start_ns_;
    run_until(kSecondNs);
    crash_first_publisher();
    run_until(1500 * kMillisecondNs);
  }
};

TEST_F(ParallelSessionsWithAMissedQuote, EqualSourceTimesKeepNoOlderQuote) {
  has_source_times_ = false;
  miss_last_quotes_and_crash();
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_FALSE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithAMissedQuote, StandbyTakesOverInAQuietMarket) {
  miss_last_quotes_and_crash();
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_FALSE(subscriber_->get_fresh_quote({0}));
  quiet_start_ns_ = INT64_MAX;
  run_until(now_ns_ + 10 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithAMissedQuote, SlowFeedTakesNoQuoteBackAfterTheTakeover) {
  miss_last_quotes_and_crash();
  ASSERT_TRUE(hosts_[1]->get_publisher()->is_active());
  handlers_[1].delay_ns = now_ns_ - 890 * kMillisecondNs;
  run_until(now_ns_ + 20 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_quote({0}).value_or(Quote{}).bid_price, quiet_start_ns_ - kStepNs);
}

TEST_F(ParallelSessionsWithAMissedQuote, RefreshWithTheHandlersClockTakesNoQuoteBack) {
  miss_last_quotes_and_crash();
  publish_refresh(1, make_quote(0, now_ns_, {890 * kMillisecondNs, 891 * kMillisecondNs, 1, 1}));
  run_until(now_ns_ + 300 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  quiet_start_ns_ = INT64_MAX;
  run_until(now_ns_ + 10 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithAMissedQuote, RefreshesRestoreAQuoteInAQuietMarket) {
  miss_last_quotes_and_crash();
  while (now_ns_ < 4 * kSecondNs) {
    publish_refresh(1, make_quote(0, now_ns_, {kSecondNs, kSecondNs + 1, 1, 1}));
    run_until(now_ns_ + 100 * kMillisecondNs);
  }
  EXPECT_EQ(subscriber_->get_fresh_quote({0}).value_or(Quote{}).bid_price, kSecondNs);
}

// The standby's feed stops 10 ms before the market becomes quiet, and its handler keeps refreshing.
class ParallelSessionsWithAStalledFeed : public ParallelSessions {
 protected:
  static constexpr std::int64_t kStallStartNs = 890 * kMillisecondNs;

  void stall_feed_and_crash(bool has_stated_loss = false) {
    quiet_start_ns_ = 900 * kMillisecondNs;
    run_until(kStallStartNs + kStepNs);
    opening_times_ns_[1] = INT64_MAX;
    run_until(kSecondNs);
    if (has_stated_loss) ++handlers_[0].next_sequence;
    run_until(1010 * kMillisecondNs);
    crash_first_publisher();
    run_until(1500 * kMillisecondNs);
  }

  template <typename MakeUpdate>
  void refresh_until(std::int64_t end_ns, MakeUpdate make_update) {
    while (now_ns_ < end_ns && !HasFatalFailure()) {
      publish_refresh(1, make_update());
      run_until(now_ns_ + 100 * kMillisecondNs);
    }
  }

  void resume_feed() {
    opening_times_ns_[1] = INT64_MIN;
    handlers_[1].delay_ns = now_ns_ - kStallStartNs - kStepNs;
    run_until(now_ns_ + 300 * kMillisecondNs);
    EXPECT_EQ(subscriber_->get_fresh_quote({0}).value_or(Quote{}).bid_price, quiet_start_ns_ - kStepNs);
  }
};

TEST_F(ParallelSessionsWithAStalledFeed, RefreshWithTheHandlersClockTakesNoQuoteBack) {
  stall_feed_and_crash();
  refresh_until(6 * kSecondNs, [&] { return make_quote(0, now_ns_, {kStallStartNs, kStallStartNs + 1, 1, 1}); });
  resume_feed();
}

TEST_F(ParallelSessionsWithAStalledFeed, RefreshOfAnotherFieldDoesNotEndTheFloor) {
  stall_feed_and_crash();
  refresh_until(6 * kSecondNs, [&] { return make_status(0, now_ns_, TradingStatus::kTrading); });
  resume_feed();
}

TEST_F(ParallelSessionsWithAStalledFeed, RefreshOfANewValueDoesNotEndTheFloor) {
  stall_feed_and_crash();
  refresh_until(4 * kSecondNs, [&] { return make_trade_summary(0, now_ns_, {{2, 1000}, 5000}); });
  resume_feed();
}

TEST_F(ParallelSessionsWithAStalledFeed, RefreshWithAConstantLaterSourceTimeRestoresTheQuote) {
  stall_feed_and_crash();
  last_bid_ = 0;  // The market has returned to the standby's last bid.
  refresh_until(4 * kSecondNs, [&] { return make_quote(0, kSecondNs, {kStallStartNs, kStallStartNs + 1, 1, 1}); });
  EXPECT_EQ(subscriber_->get_fresh_quote({0}).value_or(Quote{}).bid_price, kStallStartNs);
}

TEST_F(ParallelSessionsWithAStalledFeed, RefreshRestoresAFieldThatTheStreamHasLost) {
  stall_feed_and_crash(true);
  refresh_until(4 * kSecondNs, [&] { return make_status(0, now_ns_, TradingStatus::kTrading); });
  EXPECT_TRUE(subscriber_->get_last_state({0}).has_valid(kStatusValid));
  resume_feed();
}

// The active handler misses the quotes from 900 to 950 ms, and has the last one only from a refresh.
class ParallelSessionsAfterARefresh : public ParallelSessions {
 protected:
  void refresh_quote(bool has_stated_loss, std::int64_t source_time_ns = 950 * kMillisecondNs) {
    quiet_start_ns_ = 900 * kMillisecondNs;
    run_until(kSecondNs);
    if (has_stated_loss) ++handlers_[0].next_sequence;
    publish_refresh(0, make_definition(0, 0, {{'A'}}));
    publish_refresh(0, make_status(0, 0, TradingStatus::kTrading));
    publish_refresh(0, make_quote(0, source_time_ns, {950 * kMillisecondNs, kSecondNs, 1, 1}));
    run_until(1100 * kMillisecondNs);
    ASSERT_EQ(last_bid_, 950 * kMillisecondNs);
  }

  void crash_and_deliver_quotes() {
    crash_first_publisher();
    run_until(now_ns_ + 400 * kMillisecondNs);
    handlers_[1].delay_ns = now_ns_ - quiet_start_ns_;
    quiet_start_ns_ = INT64_MAX;
    restatement_time_ns_ = 1050 * kMillisecondNs;
    run_until(now_ns_ + 200 * kMillisecondNs);
    EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
  }
};

TEST_F(ParallelSessionsAfterARefresh, SlowFeedTakesNoQuoteBack) {
  refresh_quote(true);
  crash_and_deliver_quotes();
}

TEST_F(ParallelSessionsAfterARefresh, SlowFeedTakesNoQuoteBackWithoutAStatedLoss) {
  refresh_quote(false);
  crash_and_deliver_quotes();
}

TEST_F(ParallelSessionsAfterARefresh, SlowFeedTakesNoQuoteBackWithTheHandlersClock) {
  refresh_quote(true, kSecondNs);
  crash_and_deliver_quotes();
}

TEST_F(ParallelSessionsAfterARefresh, SlowFeedTakesNoQuoteBackAfterARestart) {
  refresh_quote(true);
  hosts_[0]->crash_writer(now_ns_);
  handlers_[0] = {.restart_count = 1};
  opening_times_ns_[0] = INT64_MAX;
  run_until(1500 * kMillisecondNs);
  crash_and_deliver_quotes();
}

TEST_F(ParallelSessionsAfterARefresh, FeedThatIsThreeSecondsSlowerTakesNoQuoteBack) {
  refresh_quote(true);
  crash_first_publisher();
  run_until(3900 * kMillisecondNs);
  handlers_[1].delay_ns = now_ns_ - quiet_start_ns_;
  quiet_start_ns_ = INT64_MAX;
  test_support::expect_failure("tail-blocks-next-day", [&] { run_until(now_ns_ + 100 * kMillisecondNs); });
}

TEST_F(ParallelSessionsAfterARefresh, StalledFeedWithSourceTimesInSecondsTakesNoQuoteBack) {
  resolution_ns_ = kSecondNs;
  for (Handler& handler : handlers_) handler.source_time_offset_ns = 1000 * kSecondNs;
  refresh_quote(true, 1001 * kSecondNs);
  run_until(2 * kSecondNs);
  publish_refresh(0, make_quote(0, 1001 * kSecondNs, {1900 * kMillisecondNs, 2 * kSecondNs, 1, 1}));
  run_until(2100 * kMillisecondNs);
  crash_first_publisher();
  run_until(2700 * kMillisecondNs);
  handlers_[1].delay_ns = now_ns_ - quiet_start_ns_;
  quiet_start_ns_ = INT64_MAX;
  test_support::expect_failure("tail-blocks-next-day", [&] { run_until(now_ns_ + 900 * kMillisecondNs); });
}

TEST_F(ParallelSessionsAfterARefresh, ClockThatIsAnHourAheadDelaysTheTakeoverByTwoSeconds) {
  refresh_quote(true, 3600 * kSecondNs);
  crash_first_publisher();
  quiet_start_ns_ = INT64_MAX;
  restatement_time_ns_ = 3300 * kMillisecondNs;
  run_until(3400 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

// Both feeds are timely. After the last market event, the active handler states a loss, refreshes one symbol and
// crashes.
class ParallelSessionsAfterAQuietLoss : public ParallelSessions {
 protected:
  void refresh_and_crash(std::uint32_t instrument_id, const Symbol& symbol, bool has_status = true) {
    quiet_start_ns_ = 900 * kMillisecondNs;
    run_until(kSecondNs);
    ++handlers_[0].next_sequence;
    publish_refresh(0, make_definition(instrument_id, kSecondNs, symbol));
    publish_refresh(0, has_status ? make_status(instrument_id, kSecondNs, TradingStatus::kTrading)
                                  : make_quote(instrument_id, kSecondNs, {last_bid_, last_bid_ + 1, 1, 1}));
    run_until(1100 * kMillisecondNs);
    crash_first_publisher();
    run_until(1600 * kMillisecondNs);
  }

  void open_next_day(std::int64_t time_ns) {
    run_until(time_ns);
    handlers_[1].source_time_offset_ns = -3600 * kSecondNs;
    quiet_start_ns_ = INT64_MAX;
  }
};

TEST_F(ParallelSessionsAfterAQuietLoss, NextDayWithLowerSourceTimesIsFreshAtOnce) {
  refresh_and_crash(0, {{'A'}});
  open_next_day(4 * kSecondNs);
  run_until(now_ns_ + 10 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsAfterAQuietLoss, NextDayDirectlyAfterTheTakeoverIsFreshAfterTwoSeconds) {
  refresh_and_crash(0, {{'A'}});
  open_next_day(2 * kSecondNs);
  run_until(3500 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsAfterAQuietLoss, StandbyKeepsTheSymbolsThatWereNotRefreshed) {
  refresh_and_crash(1, {{'B'}});
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsAfterAQuietLoss, StandbyKeepsTheStatusOfASymbolWithOnlyARefreshedQuote) {
  refresh_and_crash(0, {{'A'}}, false);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  test_support::expect_failure("failover-keeps-invalid-status",
                               [&] { EXPECT_TRUE(subscriber_->get_fresh_quote({0})); });
}

TEST_F(ParallelSessionsAfterAQuietLoss, StandbyKeepsTheStatusOfTheNextDaysFirstRefresh) {
  refresh_and_crash(0, {{'A'}});
  run_until(4 * kSecondNs);
  publish_refresh(1, make_status(0, now_ns_ - 3600 * kSecondNs, TradingStatus::kAuction));
  open_next_day(now_ns_ + 500 * kMillisecondNs);
  run_until(now_ns_ + 500 * kMillisecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  test_support::expect_failure("failover-keeps-invalid-status",
                               [&] { EXPECT_TRUE(subscriber_->get_last_state({0}).has_valid(kStatusValid)); });
}

// Both handlers have stated their instrument, but no market event.
class ParallelSessionsBeforeTheFirstEvent : public ParallelSessions {
 protected:
  void SetUp() override {
    has_status_ = false;
    quiet_start_ns_ = 0;
    run_until(50 * kMillisecondNs);
    opening_times_ns_ = {INT64_MAX, INT64_MAX};
    for (const std::uint32_t host_index : {0U, 1U}) {
      publish_refresh(host_index, make_trade_summary(0, 0, {{1, 5000}, 5000}));
      publish_refresh(host_index, make_status(0, 0, TradingStatus::kTrading));
      publish_refresh(host_index, make_quote(0, 0, {1, 2, 1, 1}));
    }
    has_status_ = true;
    run_until(kSecondNs);
  }

  void crash_and_start_quotes() {
    crash_first_publisher();
    run_until(now_ns_ + 400 * kMillisecondNs);
    opening_times_ns_ = {INT64_MIN, INT64_MIN};
    quiet_start_ns_ = INT64_MAX;
  }
};

TEST_F(ParallelSessionsBeforeTheFirstEvent, OwnClockRefreshDoesNotDelayATakeover) {
  for (const std::uint32_t host_index : {0U, 1U})
    publish_refresh(host_index, make_status(0, (3600 + host_index) * kSecondNs, TradingStatus::kTrading));
  run_until(1100 * kMillisecondNs);
  crash_and_start_quotes();
  run_until(now_ns_ + 10 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsBeforeTheFirstEvent, SlowFeedTakesNoRefreshedQuoteBack) {
  publish_refresh(0, make_quote(0, kSecondNs, {kSecondNs, kSecondNs + 1, 1, 1}));
  run_until(1100 * kMillisecondNs);
  ASSERT_EQ(last_bid_, kSecondNs);
  handlers_[1].delay_ns = 600 * kMillisecondNs;
  crash_and_start_quotes();
  test_support::expect_failure("slow-standby-before-first-event", [&] { run_until(2 * kSecondNs); });
}

TEST_F(ParallelSessionsBeforeTheFirstEvent, OwnClockQuoteInTheTableDoesNotBlockAStandbyThatStartsLater) {
  publish_refresh(0, make_quote(0, 3600 * kSecondNs, {2, 3, 1, 1}));
  run_until(1100 * kMillisecondNs);
  hosts_[1]->crash_writer(now_ns_);
  handlers_[1] = {.restart_count = 1};
  run_until(2 * kSecondNs);
  crash_and_start_quotes();
  run_until(10 * kSecondNs);
  test_support::expect_failure("own-clock-in-table-blocks-takeover",
                               [&] { EXPECT_TRUE(subscriber_->get_fresh_quote({0})); });
}

// The parameter is the refresh's source time: below or above the limit for the clock of the events.
class ParallelSessionsWithAConstantSourceTime : public ParallelSessionsAfterARefresh,
                                                public testing::WithParamInterface<std::int64_t> {};

TEST_P(ParallelSessionsWithAConstantSourceTime, OwnClockRefreshDelaysTheTakeoverByAtMostTwoSeconds) {
  resolution_ns_ = 1000 * kSecondNs;
  for (Handler& handler : handlers_) handler.source_time_offset_ns = resolution_ns_;
  refresh_quote(true, resolution_ns_ + GetParam());
  crash_first_publisher();
  quiet_start_ns_ = INT64_MAX;
  run_until(3400 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

INSTANTIATE_TEST_SUITE_P(RefreshTime, ParallelSessionsWithAConstantSourceTime,
                         testing::Values(kSecondNs, 3600 * kSecondNs));

TEST_F(ParallelSessionsAfterARefresh, SourceTimesThatStartAgainDelayTheTakeoverByAtMostTwoSeconds) {
  for (Handler& handler : handlers_) handler.source_time_offset_ns = 1000 * kSecondNs;
  refresh_quote(true, 3600 * kSecondNs);
  crash_first_publisher();
  handlers_[1].source_time_offset_ns = 0;
  quiet_start_ns_ = INT64_MAX;
  run_until(3400 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

// The slow feed has already had the refreshed status, whose source time equals that of the quotes that it lacks.
TEST_F(ParallelSessions, RefreshWithinTheSecondOfTheLastEventTakesNoQuoteBack) {
  resolution_ns_ = kSecondNs;
  restatement_time_ns_ = 1100 * kMillisecondNs;
  quiet_start_ns_ = 1700 * kMillisecondNs;
  handlers_[1] = {.start_ns = 500 * kMillisecondNs, .delay_ns = 500 * kMillisecondNs};
  run_until(quiet_start_ns_);
  ++handlers_[0].next_sequence;
  publish_refresh(0, make_status(0, kSecondNs, TradingStatus::kTrading));
  run_until(1750 * kMillisecondNs);
  crash_first_publisher();
  run_until(2400 * kMillisecondNs);
  quiet_start_ns_ = INT64_MAX;
  run_until(2600 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

// The stream's last update ends the quote: an invalidation, or with the parameter a definition of another symbol.
class ParallelSessionsWithAnEndedQuote : public ParallelSessions, public testing::WithParamInterface<bool> {
 protected:
  void end_quote(std::uint32_t host_index) {
    publish_update(host_index,
                   GetParam() ? make_definition(0, kSecondNs, {{'B'}}) : make_invalidation(0, kSecondNs, kQuoteValid));
  }
};

TEST_P(ParallelSessionsWithAnEndedQuote, SlowFeedDoesNotRestoreIt) {
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(kSecondNs);
  end_quote(0);
  run_until(1050 * kMillisecondNs);
  crash_first_publisher();
  while (now_ns_ < 1500 * kMillisecondNs) {
    run_until(now_ns_ + kStepNs);
    ASSERT_FALSE(subscriber_->get_fresh_quote({0}));
  }
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  end_quote(1);
  quiet_start_ns_ = INT64_MAX;
  restatement_time_ns_ = now_ns_;
  run_until(now_ns_ + 10 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

INSTANTIATE_TEST_SUITE_P(IsRenamed, ParallelSessionsWithAnEndedQuote, testing::Bool());

TEST_F(ParallelSessions, FailoverRestoresAStatusThatOnlyTheActiveHandlerInvalidated) {
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(kSecondNs);
  publish_update(0, make_invalidation(0, kSecondNs, kStatusValid));
  run_until(1050 * kMillisecondNs);
  crash_first_publisher();
  run_until(1500 * kMillisecondNs);
  quiet_start_ns_ = INT64_MAX;
  run_until(4 * kSecondNs);
  const bool is_fresh_before_restatement = subscriber_->get_fresh_quote({0}).has_value();
  restatement_time_ns_ = now_ns_;
  run_until(now_ns_ + 10 * kMillisecondNs);
  ASSERT_TRUE(subscriber_->get_fresh_quote({0}));
  test_support::expect_failure("failover-keeps-invalid-status", [&] { EXPECT_TRUE(is_fresh_before_restatement); });
}

TEST_F(ParallelSessions, RefreshWithALeadingClockDoesNotDelayATakeover) {
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(kSecondNs);
  publish_refresh(0, make_quote(0, 3600 * kSecondNs, {last_bid_, last_bid_ + 1, 1, 1}));
  run_until(1100 * kMillisecondNs);
  EXPECT_TRUE(hosts_[1]->get_publisher()->is_ready());
  crash_first_publisher();
  quiet_start_ns_ = INT64_MAX;
  run_until(1250 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithAMissedQuote, FeedGapOfTheStreamKeepsNoOlderQuote) {
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(quiet_start_ns_ - kMillisecondNs);
  handlers_[1].start_ns = quiet_start_ns_;
  run_until(950 * kMillisecondNs);
  ++handlers_[0].next_sequence;
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1500 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
}

TEST_F(ParallelSessions, SlowFeedWithoutTheInstrumentTakesNoQuoteBack) {
  handlers_[1] = {.start_ns = 100 * kMillisecondNs, .delay_ns = 100 * kMillisecondNs};
  opening_times_ns_[1] = 480 * kMillisecondNs;
  run_until(500 * kMillisecondNs);
  crash_first_publisher();
  run_until(800 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessions, SlowFeedTakesNoQuoteBackAfterARestartOfTheActiveHandler) {
  handlers_[1] = {.start_ns = 2 * kSecondNs, .delay_ns = 2 * kSecondNs};
  quiet_start_ns_ = 3 * kSecondNs;
  run_until(quiet_start_ns_);
  hosts_[0]->crash_writer(now_ns_);
  handlers_[0] = {.restart_count = 1};
  run_until(4 * kSecondNs);
  ASSERT_TRUE(hosts_[0]->get_publisher()->is_active());
  crash_first_publisher();
  opening_times_ns_[1] = INT64_MAX;
  run_until(4500 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  opening_times_ns_[1] = INT64_MIN;
  quiet_start_ns_ = INT64_MAX;
  restatement_time_ns_ = 3100 * kMillisecondNs;
  run_until(5200 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessions, OneEarlySourceTimeDoesNotDelayATakeover) {
  run_until(kSecondNs);
  for (Handler& handler : handlers_) handler.source_time_offset_ns = 3 * kSecondNs;
  run_until(now_ns_ + kStepNs);
  for (Handler& handler : handlers_) handler.source_time_offset_ns = 0;
  crash_first_publisher();
  network_.impair({1040 * kMillisecondNs, 4U, 2U, Impairment::kAll, 100});  // The early one leaves the last 64.
  run_until(1500 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

// run_until asserts that no fresh value decreases.
class ParallelSessionsWithASlowFeed : public ParallelSessions {
 protected:
  void run_through_crash() {
    handlers_[1] = {.start_ns = 600 * kMillisecondNs, .delay_ns = 600 * kMillisecondNs};
    run_until(1900 * kMillisecondNs);
    crash_first_publisher();
    run_until(2600 * kMillisecondNs);
    EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  }
};

TEST_F(ParallelSessionsWithASlowFeed, LateTradeTakesNoQuoteBack) {
  quiet_start_ns_ = 1700 * kMillisecondNs;
  second_trade_ns_ = erroneous_time_ns_ = 1800 * kMillisecondNs;
  source_time_error_ns_ = -kSecondNs;
  run_through_crash();
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithASlowFeed, EarlySourceTimeTakesNoQuoteBack) {
  erroneous_time_ns_ = 1600 * kMillisecondNs;
  source_time_error_ns_ = 3600 * kSecondNs;
  run_through_crash();
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithASlowFeed, SecondClockTakesNoQuoteBack) {
  erroneous_time_ns_ = 1600 * kMillisecondNs;
  error_duration_ns_ = 100 * kMillisecondNs;
  source_time_error_ns_ = 5 * kSecondNs;
  run_through_crash();
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessions, StandbyThatStalledDuringTheLastQuotesTakesNoneBack) {
  quiet_start_ns_ = 500 * kMillisecondNs;
  run_until(2 * kSecondNs);
  hosts_[1]->writer_thread.paused_until_ns = 2120 * kMillisecondNs;
  quiet_start_ns_ = 2010 * kMillisecondNs;
  opening_times_ns_[1] = INT64_MAX;
  run_until(2300 * kMillisecondNs);
  crash_first_publisher();
  run_until(2700 * kMillisecondNs);
  opening_times_ns_[1] = INT64_MIN;
  handlers_[1].delay_ns = now_ns_ - 2 * kSecondNs;
  run_until(2750 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_quote({0}).value_or(Quote{}).bid_price, quiet_start_ns_ - kStepNs);
}

TEST_F(ParallelSessionsWithASlowFeed, SourceTimesInSecondsTakeNoQuoteBack) {
  resolution_ns_ = kSecondNs;
  run_through_crash();
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithASlowFeed, RepeatedEventWithinASecondTakesNoQuoteBack) {
  resolution_ns_ = kSecondNs;
  has_repeated_status_ = true;
  run_through_crash();
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithASlowFeed, WithoutSourceTimesTakesNoQuoteBack) {
  has_source_times_ = false;
  run_through_crash();
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessions, FeedThatIsThreeSecondsSlowerWithoutSourceTimesTakesNoQuoteBack) {
  has_source_times_ = false;
  handlers_[1] = {.start_ns = 3 * kSecondNs, .delay_ns = 3 * kSecondNs};
  run_until(5 * kSecondNs);
  crash_first_publisher();
  test_support::expect_failure("slow-standby-without-source-times", [&] { run_until(8100 * kMillisecondNs); });
}

// The market has asks 1 to 8, 9, and 1 to 8 again. The standby's feed has reached the first 8 at the crash.
TEST_F(ParallelSessions, SlowFeedWithoutSourceTimesTakesNoQuoteBackIfTheLastEventsRepeat) {
  has_source_times_ = false;
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(kSecondNs);
  const auto publish_asks = [&](std::uint32_t host_index, Price first_ask, Price last_ask) {
    for (Price ask = first_ask; ask <= last_ask; ++ask)
      publish_update(host_index, make_quote(0, 0, {kSecondNs, kSecondNs + ask, 1, 1}));
    run_until(now_ns_ + 10 * kMillisecondNs);
  };
  publish_asks(1, 1, 8);
  publish_asks(0, 1, 9);
  publish_asks(0, 1, 8);
  crash_first_publisher();
  run_until(now_ns_ + 500 * kMillisecondNs);
  publish_asks(1, 9, 9);
  test_support::expect_failure("slow-standby-without-source-times", [&] {
    EXPECT_NE(subscriber_->get_fresh_quote({0}).value_or(Quote{}).ask_price, kSecondNs + 9);
  });
}

TEST_F(ParallelSessions, TimelyStandbyWithoutSourceTimesTakesOverInTime) {
  has_source_times_ = false;
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1100 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessions, StandbyWithoutSourceTimesThatMissedTheLastQuoteTakesOver) {
  has_source_times_ = false;
  run_until(kSecondNs);
  handlers_[1].start_ns = now_ns_ + 5 * kMillisecondNs;
  run_until(now_ns_ + 2 * kMillisecondNs);
  crash_first_publisher();
  run_until(3100 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

// Its source times are those of a feed that is 3 s slower, whose quotes would be older than the stream's.
TEST_F(ParallelSessions, StandbyWithALaggingClockIsNotReadyAndTakesOverAfterTheLag) {
  handlers_[1] = {.source_time_offset_ns = -3 * kSecondNs};
  run_until(kSecondNs);
  EXPECT_EQ(hosts_[1]->get_publisher()->get_readiness(), StandbyReadiness::kFeedBehind);
  crash_first_publisher();
  run_until(3900 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_status(), Status::kBlind);
  run_until(4100 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsWithASlowFeed, TakesNoUserValueBack) {
  quiet_start_ns_ = 0;
  has_user_values_ = true;
  run_through_crash();
  EXPECT_TRUE(subscriber_->get_fresh_user_value({0}, 0));
}

TEST_F(ParallelSessions, StandbyIsReadyAfterARestartWithLowerSourceTimes) {
  handlers_[0] = {.source_time_offset_ns = 3600 * kSecondNs};
  run_until(kSecondNs);
  hosts_[0]->crash_writer(now_ns_);
  handlers_[0] = {.restart_count = 1};
  run_until(4 * kSecondNs);
  EXPECT_TRUE(hosts_[1]->get_publisher()->is_ready());
  crash_first_publisher();
  run_until(4150 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

class ParallelSessionsAfterAnEarlySourceTime : public ParallelSessions {
 protected:
  void miss_last_quotes_and_crash() {
    erroneous_time_ns_ = 500 * kMillisecondNs;
    source_time_error_ns_ = 3600 * kSecondNs;
    run_until(3 * kSecondNs);
    handlers_[1].start_ns = now_ns_ + 5 * kMillisecondNs;
    run_until(now_ns_ + 2 * kMillisecondNs);
    crash_first_publisher();
  }
};

TEST_F(ParallelSessionsAfterAnEarlySourceTime, StandbyThatMissedTheLastQuoteTakesOver) {
  miss_last_quotes_and_crash();
  run_until(4500 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsAfterAnEarlySourceTime, StandbyThatMissedTheLastQuoteTakesOverInTime) {
  miss_last_quotes_and_crash();
  run_until(now_ns_ + 500 * kMillisecondNs);
  test_support::expect_failure("early-source-time-blocks-takeover",
                               [&] { EXPECT_TRUE(subscriber_->get_fresh_quote({0})); });
}

TEST_F(ParallelSessions, RestartedReplayTakesNoQuoteBack) {
  is_replay_ = true;
  handlers_[1] = {.start_ns = 2 * kSecondNs, .delay_ns = 2 * kSecondNs};
  run_until(3 * kSecondNs);
  hosts_[0]->crash_writer(now_ns_);
  handlers_[0] = {.start_ns = now_ns_, .delay_ns = now_ns_, .restart_count = 1};
  run_until(5200 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessions, IsolationOfTheStandbyCostsNoVolume) {
  run_until(500 * kMillisecondNs);
  network_.impair({kSecondNs, 2U, ~2U, Impairment::kAll, 100});
  network_.impair({kSecondNs, ~2U, 2U, Impairment::kAll, 100});
  run_until(2 * kSecondNs);
  ASSERT_TRUE(subscriber_->get_fresh_quote({0}));
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
  EXPECT_EQ(hosts_[1]->get_position().epoch, hosts_[0]->get_active_epoch());
}

// The reader is on the active publisher's host, which is isolated for long enough that the standby takes over.
class ParallelSessionsAfterAPartition : public ParallelSessions {
 protected:
  // Returns at the partition's end.
  void run_through_partition(std::int64_t delay_ns) {
    attach_reader(0);
    handlers_[1] = {.start_ns = delay_ns, .delay_ns = delay_ns};
    run_until(delay_ns + kSecondNs);
    const std::int64_t end_ns = now_ns_ + delay_ns + kSecondNs;
    network_.impair({end_ns, 1U, ~1U, Impairment::kAll, 100});
    network_.impair({end_ns, ~1U, 1U, Impairment::kAll, 100});
    run_until(end_ns);
    ASSERT_TRUE(hosts_[1]->get_publisher()->is_active());
  }
};

TEST_F(ParallelSessionsAfterAPartition, SlowFeedTakesNoQuoteBack) {
  run_through_partition(500 * kMillisecondNs);
  run_until(now_ns_ + 800 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsAfterAPartition, TimelyFeedIsFreshWithoutDelay) {
  run_through_partition(0);
  run_until(now_ns_ + 200 * kMillisecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
}

TEST_F(ParallelSessionsAfterAPartition, FeedThatNeverPassesTheTableIsAcceptedAfterATimeout) {
  run_through_partition(500 * kMillisecondNs);
  opening_times_ns_ = {INT64_MAX, INT64_MAX};
  run_until(now_ns_ + 1900 * kMillisecondNs);
  last_bid_ = 0;
  run_until(now_ns_ + 500 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
}

TEST_F(ParallelSessionsAfterAPartition, FeedThatIsThreeSecondsSlowerTakesNoQuoteBack) {
  run_through_partition(3 * kSecondNs);
  test_support::expect_failure("slow-standby-after-partition", [&] { run_until(now_ns_ + 3200 * kMillisecondNs); });
}

TEST_F(ParallelSessionsAfterAPartition, SourceTimesInSecondsTakeNoQuoteBack) {
  resolution_ns_ = kSecondNs;
  run_through_partition(300 * kMillisecondNs);
  test_support::expect_failure("slow-standby-after-partition", [&] { run_until(now_ns_ + 800 * kMillisecondNs); });
}

TEST_F(ParallelSessionsWithAStalledFeed, RestartOfTheStandbyAfterItsTakeoverTakesNoQuoteBack) {
  stall_feed_and_crash();
  hosts_[1]->crash_writer(now_ns_);
  handlers_[1].restart_count = 1;
  handlers_[1].next_sequence = 1;
  run_until(2 * kSecondNs);
  test_support::expect_failure("slow-standby-restarts", [&] { resume_feed(); });
}

class SoleUnsequencedPublisher : public ParallelSessions, public testing::WithParamInterface<bool> {
 protected:
  SoleUnsequencedPublisher() : ParallelSessions(1) {}
};

TEST_P(SoleUnsequencedPublisher, RestartGivesNoPartialVolume) {
  run_until(500 * kMillisecondNs);
  ASSERT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
  hosts_[0]->crash_writer(now_ns_);
  if (GetParam()) hosts_[0]->wipe_segment();
  handlers_[0] = {.restart_count = 1};
  run_until(kSecondNs);
  EXPECT_TRUE(subscriber_->get_fresh_quote({0}));
  summary_time_ns_ = now_ns_;
  run_until(now_ns_ + 10 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

INSTANTIATE_TEST_SUITE_P(IsSegmentWiped, SoleUnsequencedPublisher, testing::Bool());

using SessionChange = FailoverFixture<>;

TEST_F(SessionChange, FeedGapOfTheLastSessionCausesNoTakeover) {
  world_.truth.allows_feed_gaps = true;
  for (const std::uint32_t host_index : {kPrimary, kStandby}) lose_feed_messages(host_index);
  world_.run_for(300 * kMillisecondNs);
  delay_feed(kPrimary, 2 * kMillisecondNs);
  world_.feed.start_session();
  world_.run_for(300 * kMillisecondNs);
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 0U) << world_.log;
  expect_settled_on(kPrimary);
}

}  // namespace
}  // namespace furlong::simulation
