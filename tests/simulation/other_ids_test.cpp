// Handlers that give some symbols other ids, and whose comparable updates are equal.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class RewoundStandby : public ScriptedClusterFixture {
 protected:
  static constexpr std::uint32_t kCommonId = 2;

  static std::vector<Update> make_listings(std::uint32_t ibm_id, std::uint32_t bac_id) {
    std::vector<Update> updates;
    for (const auto& [instrument_id, name] : {std::pair{ibm_id, "IBM"}, {bac_id, "BAC"}, {kCommonId, "XOM"}}) {
      updates.push_back(make_definition(instrument_id, 1, Symbol::parse(name).value_or(Symbol{})));
      updates.push_back(make_status(instrument_id, 1, TradingStatus::kTrading));
      updates.push_back(make_quote(instrument_id, 1, {100, 101, 1, 1}));
    }
    return updates;
  }

  // The standby's host gets the definitions in a snapshot, and its handler then rewinds behind the stream.
  void rewind_standby(std::uint32_t ibm_id, std::uint32_t bac_id, std::uint64_t missing_sequence = 0) {
    const std::vector common_updates{make_quote(kCommonId, 1, {300, 301, 1, 1})};
    hosts_[kStandby]->crash_writer(300 * kMillisecondNs);
    std::vector<std::int64_t> feed_times_ns;
    for (int count = 0; count < 500; ++count, run_for(kMillisecondNs)) {
      feed_times_ns.push_back(kWallOriginNs + now_ns_);
      send_message(count == 0 ? make_listings(0, 1) : common_updates, 1U << kPrimary);
    }
    const std::vector listings = make_listings(ibm_id, bac_id);
    for (std::uint64_t sequence = 1; sequence != next_sequence_; ++sequence) {
      if (sequence == missing_sequence) continue;
      hosts_[kStandby]->publish(FeedMessage{kWallOriginNs, sequence, feed_times_ns[sequence - 1],
                                            hosts_[kStandby]->read_time_ns(),
                                            sequence == 1 ? listings : common_updates});
    }
    send_updates_for(200 * kMillisecondNs, common_updates.front());
    ASSERT_TRUE(get_publisher(kPrimary).is_active());
    ASSERT_EQ(get_fresh_bid(), 100);
    reader_.gap_count = 0;
  }

  void expect_takeover_with_true_bid(std::uint32_t ibm_id, std::uint32_t bac_id) {
    crash_host(kPrimary);
    send_message({make_quote(ibm_id, 1, {102, 103, 1, 1})});
    send_updates_for(500 * kMillisecondNs, make_quote(bac_id, 1, {50, 51, 1, 1}));
    EXPECT_EQ(get_fresh_bid(), 102);
  }
};

TEST_F(RewoundStandby, WithExchangedIdsDoesNotContinueTheStream) {
  rewind_standby(1, 0);
  EXPECT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kFeedDiffers);
  expect_takeover_with_true_bid(1, 0);
}

TEST_F(RewoundStandby, WithIdsThatTheStreamLacksDoesNotContinueIt) {
  rewind_standby(3, 4);
  EXPECT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kFeedDiffers);
  expect_takeover_with_true_bid(3, 4);
}

TEST_F(RewoundStandby, WithExchangedIdsAndAFeedGapDoesNotContinueTheStream) {
  rewind_standby(1, 0, 5);
  EXPECT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kFeedDiffers);
}

TEST_F(RewoundStandby, WithEqualIdsAndAFeedGapContinuesTheStream) {
  rewind_standby(0, 1, 5);
  expect_takeover_with_true_bid(0, 1);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RewoundStandby, WithEqualIdsContinuesTheStream) {
  rewind_standby(0, 1);
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
  expect_takeover_with_true_bid(0, 1);
  EXPECT_EQ(reader_.gap_count, 0U);
}

}  // namespace
}  // namespace furlong::simulation
