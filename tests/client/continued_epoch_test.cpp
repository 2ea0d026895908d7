#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

class ContinuedEpoch : public SubscriberFixture {
 protected:
  static constexpr std::int64_t kClockLeadNs = 3600 * kSecondNs;  // Of the new publisher.

  ContinuedEpoch() : SubscriberFixture(16'384) {}

  void continue_with_quotes(std::uint64_t quote_count) {
    SegmentWriter& writer = host.get_writer();
    const EpochStart start{{writer.get_state().epoch, writer.get_state().next_sequence}};
    writer.continue_in_epoch({2}, start, {-kClockLeadNs, -kNoTimeNs, 0}, test_time_ns + kClockLeadNs);
    for (; quote_count != 0; --quote_count) writer.append_update(make_quote(0, 0, {}), test_time_ns + kClockLeadNs);
    writer.commit();
  }
};

TEST_F(ContinuedEpoch, EachUpdateHasItsOwnEpochAndStaysFresh) {
  subscribe();
  host.publish_quotes(0, 100);
  continue_with_quotes(100);
  struct {
    static void on_update(const Update&, const Delivery& delivery) {
      EXPECT_EQ(delivery.epoch.counter, delivery.sequence <= 103 ? 1U : 2U);
      EXPECT_TRUE(delivery.is_fresh());
      EXPECT_LE(delivery.fresh_until_ns, test_time_ns + kMaxAgeNs);
    }
    static void on_snapshot(const Snapshot&) { ADD_FAILURE(); }
    static void on_status(Status) { ADD_FAILURE(); }
  } handler;
  EXPECT_EQ(subscriber->poll_pending(handler), 200U);
}

TEST_F(ContinuedEpoch, TheDifferenceOfThePublishersClocksIsNoLag) {
  subscribe({.symbols = {"BAC"}});
  host.publish_quotes(1, 1);
  continue_with_quotes(10'000);
  EXPECT_THAT(drain_after(100 * kMillisecondNs), ElementsAre("stale", "update 4 BAC not_fresh"));
}

TEST_F(ContinuedEpoch, GapOfALappedSubscriberKeepsItsCauseAndRange) {
  subscribe();
  continue_with_quotes(20'000);
  EXPECT_THAT(drain(), testing::IsSupersetOf({"gap lapped 4..20003", "snapshot 2:20003 IBM"}));
}

TEST_F(ContinuedEpoch, GapOfALateSubscriberKeepsItsCauseAndRange) {
  subscribe({.max_lag_ns = 50 * kMillisecondNs});
  host.publish_quotes(0, 1);
  test_time_ns += 100 * kMillisecondNs;
  continue_with_quotes(10'000);
  EXPECT_THAT(drain(), ElementsAre("stale", "gap late 4..10004", "snapshot 2:10004 IBM", "live"));
}

TEST_F(ContinuedEpoch, ChangeMergesUpdatesOfBothEpochs) {
  subscribe({.conflate = true});
  host.publish_quotes(0, 2);
  continue_with_quotes(3);
  EXPECT_THAT(drain(), ElementsAre("change IBM 4..8 count=5"));
}

}  // namespace
}  // namespace furlong::test_support
