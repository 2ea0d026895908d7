// A subscriber with spare time passes the point at which its backlog is exactly max_age old.

#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

constexpr std::int64_t kUpdateIntervalNs = 100;
constexpr std::int64_t kClockReadingNs = 40;

std::int64_t read_costly_clock_ns() noexcept { return test_time_ns += kClockReadingNs; }

struct CallbackCosts {
  std::int64_t update_ns = 0;
  std::int64_t status_ns = 0;
  // An update with this much time to spare costs more than kUpdateIntervalNs, so the lag settles there.
  std::int64_t costly_margin_ns = kSecondNs;
};

// Holds an order from each fresh update until the next status that is not kLive.
struct CostlyStrategy {
  void on_update(const Update& update, const Delivery& delivery) {
    has_missed_expiry |= has_expired_order;
    const bool was_fresh = test_time_ns <= delivery.fresh_until_ns;
    const std::int64_t margin_ns = kMillisecondNs - (test_time_ns - update.source_time_ns);
    test_time_ns += margin_ns < costs.costly_margin_ns || gap_count != 0 ? costs.update_ns : 2 * kUpdateIntervalNs;
    has_expired_order |= was_fresh && test_time_ns > delivery.fresh_until_ns;
  }
  void on_gap(const Gap& /*gap*/) { ++gap_count; }
  void on_status(Status status) {
    test_time_ns += costs.status_ns;
    statuses.push_back(status);
    if (status != Status::kLive) has_expired_order = false;
  }

  CallbackCosts costs;
  std::vector<Status> statuses;
  int gap_count = 0;
  bool has_expired_order = false;
  bool has_missed_expiry = false;
};

class CatchUp : public SubscriberFixture, public testing::WithParamInterface<CallbackCosts> {
 protected:
  CatchUp() : SubscriberFixture(1U << 16U) {}

  CostlyStrategy run_after_pause(const CallbackCosts& costs, std::int64_t duration_ns) {
    subscriber.emplace(SubscriberOptions{.stream = "test", .clock = &read_costly_clock_ns}, host.make_provider());
    drain();
    CostlyStrategy strategy{costs};
    Update update = make_distinct_quote(0, 1);
    update.source_time_ns = test_time_ns;
    test_time_ns += 2 * kMaxAgeNs;
    for (const std::int64_t end_ns = test_time_ns + duration_ns; test_time_ns < end_ns;) {
      for (; update.source_time_ns < test_time_ns; update.source_time_ns += kUpdateIntervalNs)
        host.get_writer().append_update(update, update.source_time_ns);
      host.get_writer().commit();
      subscriber->poll(strategy);
    }
    return strategy;
  }
};

TEST_P(CatchUp, SubscriberWithSpareTimeBecomesLiveAfterAPause) {
  const CostlyStrategy strategy = run_after_pause(GetParam(), 30 * kMaxAgeNs);
  EXPECT_THAT(strategy.statuses, ElementsAre(Status::kStale, Status::kLive));
  EXPECT_EQ(strategy.gap_count, 0);
  EXPECT_FALSE(strategy.has_missed_expiry);
}

TEST_F(CatchUp, SubscriberThatSettlesWithTooLittleMarginTakesASnapshot) {
  const CostlyStrategy strategy = run_after_pause({65, 0, kMaxAgeNs / 16}, 250 * kMillisecondNs);
  EXPECT_THAT(strategy.statuses, ElementsAre(Status::kStale, Status::kLive));
  EXPECT_EQ(strategy.gap_count, 1);
  EXPECT_FALSE(strategy.has_missed_expiry);
}

INSTANTIATE_TEST_SUITE_P(Costs, CatchUp,
                         testing::Values(CallbackCosts{65, 0}, CallbackCosts{85, 0},
                                         CallbackCosts{85, 50 * kMicrosecondNs},
                                         CallbackCosts{65, 0, kMillisecondNs / 3}));

}  // namespace
}  // namespace furlong::test_support
