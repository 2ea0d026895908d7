// A standby whose handler restarts after a stated loss, and restates instruments that the stream lacks.

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

class RestartedStandby : public ScriptedClusterFixture {
 protected:
  static constexpr std::uint32_t kIbmId = 0;
  static constexpr std::uint32_t kBacId = 1;
  static constexpr std::uint32_t kXomId = 2;
  static constexpr int kBacklogSize = 13'000;  // Between the limits of a continuation and of the retained feed.

  static Update make_price(std::uint32_t instrument_id, std::int64_t bid_price) {
    return make_quote(instrument_id, 1, {bid_price, bid_price + 1, 1, 1});
  }
  static std::vector<Update> make_listing(std::uint32_t instrument_id, const char* name, std::int64_t bid_price) {
    return {make_definition(instrument_id, 1, Symbol::parse(name).value_or(Symbol{})),
            make_status(instrument_id, 1, TradingStatus::kTrading), make_price(instrument_id, bid_price)};
  }

  // Afterwards the stream has no valid symbol, and the standby's handler has made no call.
  void SetUp() override {
    open_session();
    send_message(make_listing(kBacId, "BAC", 50));
    send_message(make_listing(kXomId, "XOM", 300));
    run_for(kMillisecondNs);
    hosts_[kPrimary]->report_feed_loss();
    send_updates_for(kMillisecondNs, make_price(kBacId, 51));
    hosts_[kStandby]->crash_writer(now_ns_ + 10 * kMillisecondNs);
    run_for(20 * kMillisecondNs);
    reader_.gap_count = 0;
  }

  void send_heartbeats_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs)) send_heartbeat();
  }

  void take_over_with_long_backlog() {
    send_updates_for(50 * kMillisecondNs, make_price(kBacId, 52));
    ASSERT_TRUE(get_publisher(kPrimary).is_active());
    ASSERT_TRUE(get_publisher(kStandby).is_ready());
    crash_host(kPrimary);
    for (int count = 0; count < kBacklogSize; ++count) send_message({make_price(kBacId, 53)});
    send_updates_for(500 * kMillisecondNs, make_price(kBacId, 54));
    ASSERT_TRUE(get_publisher(kStandby).is_active());
  }
};

TEST_F(RestartedStandby, KeepsTheStreamsFieldsInATakeoverWithALongBacklog) {
  restate_values(kPrimary, make_listing(kIbmId, "IBM", 101));
  restate_values(kStandby, make_listing(kXomId, "XOM", 301));
  take_over_with_long_backlog();
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RestartedStandby, KeepsItsOwnFieldsInATakeoverWithALongBacklog) {
  restate_values(kPrimary, make_listing(kXomId, "XOM", 301));
  restate_values(kStandby, make_listing(kIbmId, "IBM", 101));
  take_over_with_long_backlog();
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RestartedStandby, PublishesAPartialRestatementInAQuietMarketWithoutAGap) {
  restate_values(kStandby, make_listing(kIbmId, "IBM", 101));
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestartedStandby, WithExchangedIdsIsNotVerifiedByOneEqualSymbol) {
  restate_values(kStandby, make_listing(kIbmId, "BAC", 51));
  restate_values(kStandby, make_listing(kBacId, "IBM", 101));
  restate_values(kStandby, make_listing(kXomId, "XOM", 301));
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kFeedUnverified);
  crash_host(kPrimary);
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RestartedStandby, IsReadyAgainOnceItHasRestatedASymbolThatMovedInALoss) {
  constexpr std::uint32_t kNewId = 3;
  for (const std::uint32_t ibm_id : {kIbmId, kNewId}) {
    if (ibm_id == kNewId) hosts_[kPrimary]->report_feed_loss();
    for (const std::uint32_t host_index : {kPrimary, kStandby}) {
      send_updates_for(200 * kMillisecondNs, make_price(kBacId, 52));
      restate_values(host_index, make_listing(ibm_id, "IBM", 101));
    }
    send_updates_for(300 * kMillisecondNs, make_price(kBacId, 52));
    ASSERT_TRUE(get_publisher(kPrimary).is_active());
    EXPECT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kReady) << "ibm_id=" << ibm_id;
  }
  reader_.gap_count = 0;
  crash_host(kPrimary);
  send_updates_for(500 * kMillisecondNs, make_price(kNewId, 102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 0U);
}

// Verified by XOM, the standby continues the stream and restates the other two symbols with each other's ids.
class RestartedStandbyWithOtherIds : public RestartedStandby, public testing::WithParamInterface<bool> {
 protected:
  void run_market_for(std::int64_t duration_ns) {
    const bool is_quiet = GetParam();
    if (is_quiet) return send_heartbeats_for(duration_ns);
    send_updates_for(duration_ns, make_price(kXomId, 301));
  }
};

TEST_P(RestartedStandbyWithOtherIds, IsNotContinuedByTheFormerPublisher) {
  restate_values(kStandby, make_listing(kXomId, "XOM", 301));
  run_market_for(200 * kMillisecondNs);
  restate_values(kStandby, make_listing(kIbmId, "BAC", 51));
  restate_values(kStandby, make_listing(kBacId, "IBM", 101));
  run_market_for(2 * kSecondNs);
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  ASSERT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(get_publisher(kPrimary).get_readiness(), StandbyReadiness::kFeedDiffers);
  crash_host(kStandby);
  run_market_for(kSecondNs);
  send_updates_for(10 * kMillisecondNs, make_price(kBacId, 52));
  EXPECT_EQ(get_fresh_bid(), 0);
  restate_values(kPrimary, make_listing(kIbmId, "IBM", 102));
  run_market_for(100 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 102);
}

INSTANTIATE_TEST_SUITE_P(QuietOrMovingMarket, RestartedStandbyWithOtherIds, testing::Bool());

TEST_F(RestartedStandby, WithoutACommonValidSymbolPublishesItsRestatementInAQuietMarket) {
  restate_values(kPrimary, make_listing(kXomId, "XOM", 301));
  restate_values(kStandby, make_listing(kIbmId, "IBM", 101));
  send_heartbeats_for(2 * kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  test_support::expect_failure("restarted-standby-restatement", [&] { EXPECT_EQ(get_fresh_bid(), 101); });
  send_updates_for(kSecondNs, make_price(kBacId, 52));
  EXPECT_EQ(get_fresh_bid(), 101);
}

}  // namespace
}  // namespace furlong::simulation
