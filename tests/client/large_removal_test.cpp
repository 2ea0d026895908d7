#include <ctime>

#include "client/subscriber_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::test_support {
namespace {

std::int64_t get_thread_cpu_time_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecondNs + time.tv_nsec;
}

using LargeRemoval = SubscriberFixture;

// A million instruments at the default max_age, both divided by 20. The test's clock advances by the call's CPU time.
TEST_F(LargeRemoval, LeavesTheOtherInstrumentsFresh) {
  constexpr std::uint32_t kCount = 50'000;
  geometry.max_instruments = 3 + kCount;
  host.replace_segment(geometry);
  std::vector<InstrumentState> states(1 + kCount);
  for (std::uint32_t id = 0; id < states.size(); ++id) {
    states[id].symbol = Symbol::parse(id == 0 ? "IBM" : "O" + std::to_string(id)).value_or(Symbol{});
    states[id].is_defined = 1;
  }
  host.begin_epoch(std::move(states));
  subscribe({.symbols = {"IBM"}, .max_age_ns = kMaxAgeNs / 20, .prefixes = {"O"}});
  host.publish_heartbeat();
  drain();
  ASSERT_EQ(subscriber->get_instrument_count(), 1 + kCount);
  ASSERT_EQ(subscriber->get_status(), Status::kLive);

  const std::int64_t start_ns = get_thread_cpu_time_ns();
  subscriber->unsubscribe_prefix("O");
  test_time_ns += get_thread_cpu_time_ns() - start_ns;
  expect_failure("large-removal-stalls-reader", [&] { EXPECT_EQ(subscriber->get_status(), Status::kLive); });
}

}  // namespace
}  // namespace furlong::test_support
