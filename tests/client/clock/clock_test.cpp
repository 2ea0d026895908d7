// This program replaces clock_gettime with a model of the kernel's clocks, since a test cannot suspend its machine.

#include "furlong/clock.hpp"

#include <utility>

#include "client/subscriber_fixture.hpp"

namespace {

struct KernelClocks {
  std::int64_t running_time_ns = 2000 * furlong::kSecondNs;
  std::int64_t suspended_time_ns = 0;
  std::int64_t slew_ns = 0;        // What time synchronization has added to every clock but CLOCK_MONOTONIC_RAW.
  std::int64_t preemption_ns = 0;  // Follows the next reading of CLOCK_BOOTTIME.
  std::uint64_t reading_count = 0;
} kernel;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  ++kernel.reading_count;
  std::int64_t time_ns = kernel.running_time_ns + (clock_id == CLOCK_MONOTONIC_RAW ? 0 : kernel.slew_ns);
  if (clock_id == CLOCK_BOOTTIME) {
    time_ns += kernel.suspended_time_ns;
    kernel.running_time_ns += std::exchange(kernel.preemption_ns, 0);
  }
  *time = {time_ns / furlong::kSecondNs, time_ns % furlong::kSecondNs};
  return 0;
}

namespace furlong::test_support {
namespace {

constexpr std::int64_t kFreezeDurationNs = 200 * kMicrosecondNs;

void suspend_host(std::int64_t duration_ns) {
  kernel.running_time_ns += kFreezeDurationNs;
  kernel.suspended_time_ns += duration_ns;
}

TEST(Clock, IsTheRawClockPlusTheSuspendedTimeDespiteSlewAndPreemption) {
  for (const std::int64_t duration_ns : {std::int64_t{0}, 60 * kSecondNs, kMillisecondNs, std::int64_t{0}}) {
    suspend_host(duration_ns);
    kernel.slew_ns -= 7 * kMicrosecondNs;
    kernel.preemption_ns = 300 * kMicrosecondNs;
    const std::int64_t expected_ns = kernel.running_time_ns + kernel.suspended_time_ns;
    EXPECT_EQ(get_time_ns(), expected_ns) << duration_ns;
  }
}

TEST(Clock, ReadsOtherClocksOnceIn100Microseconds) {
  const std::uint64_t initial_count = kernel.reading_count;
  for (int call = 0; call < 1000; ++call) {
    kernel.running_time_ns += kMicrosecondNs;
    static_cast<void>(get_time_ns());
  }
  EXPECT_LE(kernel.reading_count - initial_count, 1020U);
}

using Suspension = SubscriberFixture;

TEST_F(Suspension, ExpiresQuotesAndUnreadUpdatesWithoutTheWriter) {
  test_time_ns = get_time_ns() - kMicrosecondNs;
  host.publish_quotes(0, 1);
  subscriber.emplace(SubscriberOptions{.stream = "test", .max_lag_ns = 3600 * kSecondNs}, host.make_provider());
  drain();
  ASSERT_TRUE(subscriber->get_fresh_quote(kFirstHandle));
  host.publish_quotes(0, 1);
  suspend_host(60 * kSecondNs);
  EXPECT_FALSE(subscriber->get_fresh_quote(kFirstHandle));
  EXPECT_THAT(drain(), ElementsAre("stale", "update 5 IBM not_fresh"));

  test_time_ns = get_time_ns() - kMicrosecondNs;
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("live"));
}

}  // namespace
}  // namespace furlong::test_support
