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
};

// Holds an order from each fresh update until the next status that is not kLive.
struct CostlyStrategy {
  void on_update(const Update& /*update*/, const Delivery& delivery) {
    has_missed_expiry |= has_expired_order;
    const bool was_fresh = test_time_ns <= delivery.fresh_until_ns;
    test_time_ns += costs.update_ns;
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
};

TEST_P(CatchUp, SubscriberWithSpareTimeBecomesLiveAfterAPause) {
  subscriber.emplace(SubscriberOptions{.stream = "test", .clock = &read_costly_clock_ns}, host.make_provider());
  drain();
  CostlyStrategy strategy{GetParam()};
  std::int64_t origin_time_ns = test_time_ns;
  test_time_ns += 2 * kMaxAgeNs;
  for (const std::int64_t end_ns = test_time_ns + 30 * kMaxAgeNs; test_time_ns < end_ns;) {
    for (; origin_time_ns < test_time_ns; origin_time_ns += kUpdateIntervalNs)
      host.get_writer().append_update(make_distinct_quote(0, 1), origin_time_ns);
    host.get_writer().commit();
    subscriber->poll(strategy);
  }
  EXPECT_THAT(strategy.statuses, ElementsAre(Status::kStale, Status::kLive));
  EXPECT_EQ(strategy.gap_count, 0);
  EXPECT_FALSE(strategy.has_missed_expiry);
}

INSTANTIATE_TEST_SUITE_P(Costs, CatchUp,
                         testing::Values(CallbackCosts{65, 0}, CallbackCosts{85, 0},
                                         CallbackCosts{85, 50 * kMicrosecondNs}));

}  // namespace
}  // namespace furlong::test_support
