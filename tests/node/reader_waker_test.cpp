#include "node/reader_waker.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <array>
#include <chrono>
#include <thread>

#include "furlong/subscriber.hpp"
#include "node/wake_pacer.hpp"
#include "os/idle_cpu_meter.hpp"
#include "support/test_host.hpp"

namespace furlong {
namespace {

using namespace std::chrono_literals;
using test_support::FixedSegmentProvider;
using test_support::MemorySegment;

// A reader with this interval that returns in half of it was woken.
constexpr std::int64_t kLongIntervalNs = 40 * kSecondNs;

// A segment on the real clock with its waker, and one sleeping subscriber.
class WakingHost {
 public:
  explicit WakingHost(std::int64_t sleep_interval_ns, std::int64_t max_age_ns = kMaxAgeLimitNs)
      : subscriber({.stream = "test",
                    .max_age_ns = max_age_ns,
                    .wait_strategy = WaitStrategy::kSleep,
                    .sleep_interval_ns = sleep_interval_ns},
                   std::make_unique<FixedSegmentProvider>(segment_.get_bytes())) {
    const std::array<InstrumentState, 1> states{{{.is_defined = 1, .symbol = *Symbol::parse("IBM")}}};
    writer_.install({.epoch = {1, 1}, .next_sequence = 1, .origin_time_ns = get_time_ns(), .instrument_count = 1},
                    states, {0, -kNoTimeNs, 0}, 0);
    while (subscriber.get_epoch() == Epoch{}) poll();
  }

  void publish_quote() {
    writer_.append_update(make_quote(0, 0, {1, 2, 3, 4}), get_time_ns());
    writer_.commit();
  }
  void publish_heartbeat() {
    writer_.append_heartbeat(get_time_ns());
    writer_.commit();
  }
  [[nodiscard]] std::jthread publish_quote_later() {
    return std::jthread([this] {
      std::this_thread::sleep_for(20ms);
      publish_quote();
    });
  }
  std::size_t poll() { return subscriber.poll_pending(*this); }
  void on_status(Status new_status) { status = new_status; }
  [[nodiscard]] std::uint32_t load_wake_count() const { return std::atomic_ref(writer_.get_wake_count()).load(); }

 private:
  MemorySegment segment_{{.max_instruments = 8, .ring_slots = 1U << 16U, .max_age_ns = kSecondNs}};
  SegmentWriter writer_{segment_.get_bytes()};
  ReaderWaker waker_{writer_};

 public:
  Subscriber subscriber;
  Status status = Status::kStale;
};

template <typename Function>
std::int64_t measure_duration_ns(Function function) {
  const std::int64_t start_ns = get_time_ns();
  function();
  return get_time_ns() - start_ns;
}

TEST(ReaderWaker, EndsASleepAfterAnUpdate) {
  WakingHost host(kLongIntervalNs);
  const std::jthread publisher = host.publish_quote_later();
  EXPECT_LT(measure_duration_ns([&] { host.subscriber.wait(kLongIntervalNs); }), kLongIntervalNs / 2);
  EXPECT_EQ(host.poll(), 1);
}

TEST(ReaderWaker, EndsASleepThatBeganAfterTheWakeUp) {
  WakingHost host(kLongIntervalNs);
  host.publish_quote();
  while (host.load_wake_count() == 0) std::this_thread::sleep_for(1ms);
  EXPECT_LT(measure_duration_ns([&] { host.subscriber.wait(kLongIntervalNs); }), kLongIntervalNs / 2);
  EXPECT_EQ(host.poll(), 1);
}

TEST(ReaderWaker, IgnoresHeartbeats) {
  WakingHost host(kLongIntervalNs);
  host.publish_quote();
  while (host.load_wake_count() == 0) std::this_thread::sleep_for(1ms);
  for (int index = 0; index < 30; ++index) {
    host.publish_heartbeat();
    std::this_thread::sleep_for(std::chrono::nanoseconds(WakePacer::kProbeIntervalNs / 10));
  }
  EXPECT_EQ(host.load_wake_count(), 1);
}

TEST(ReaderWaker, WakesAReaderOnceInItsInterval) {
  constexpr std::int64_t kIntervalNs = 30 * kMillisecondNs;
  constexpr int kWakeCount = 6;
  WakingHost host(kIntervalNs);
  const std::jthread publisher([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(200us)) host.publish_quote();
  });
  const std::int64_t duration_ns = measure_duration_ns([&] {
    for (int wake_count = 0; wake_count < kWakeCount;) {
      host.subscriber.wait(kLongIntervalNs);
      wake_count += host.poll() != 0 ? 1 : 0;
      while (host.poll() != 0) {
      }
    }
  });
  EXPECT_GE(duration_ns, (kWakeCount - 2) * kIntervalNs);
}

TEST(ReaderWaker, SleepEndsAtTheFreshnessDeadline) {
  WakingHost host(kLongIntervalNs, 100 * kMillisecondNs);
  while (host.status != Status::kLive) {
    host.publish_heartbeat();
    host.poll();
  }
  EXPECT_LT(measure_duration_ns([&] { host.subscriber.wait(kLongIntervalNs); }), kLongIntervalNs / 2);
  host.poll();
  EXPECT_EQ(host.status, Status::kStale);
}

TEST(WaitForAny, ReturnsForAnUpdateOfEachSubscriber) {
  // Before Linux 5.16, only the timeouts end such a wait.
  const bool has_wait_vector = syscall(449, nullptr, 0, 0, nullptr, 0) == -1 && errno == EINVAL;
  const std::int64_t interval_ns = has_wait_vector ? kLongIntervalNs : kMillisecondNs;
  std::array<WakingHost, 3> hosts{WakingHost(interval_ns), WakingHost(interval_ns), WakingHost(interval_ns)};
  const std::array subscribers{&hosts[0].subscriber, &hosts[1].subscriber, &hosts[2].subscriber};
  for (WakingHost& active_host : hosts) {
    EXPECT_FALSE(wait_for_any(subscribers, kMillisecondNs));
    const std::jthread publisher = active_host.publish_quote_later();
    EXPECT_LT(measure_duration_ns([&] { EXPECT_TRUE(wait_for_any(subscribers, kLongIntervalNs)); }),
              kLongIntervalNs / 2);
    for (WakingHost& host : hosts) EXPECT_EQ(host.poll(), &host == &active_host ? 1 : 0);
  }
}

TEST(WaitForAny, SleepsForTheTimeoutWithoutSubscribers) {
  EXPECT_GE(measure_duration_ns([] { EXPECT_FALSE(wait_for_any({}, kMillisecondNs)); }), kMillisecondNs);
}

TEST(WakePacer, OnlyProbesWithoutRecentSleepers) {
  WakePacer pacer;
  pacer.record_wake(0, 0);
  EXPECT_EQ(pacer.get_interval_ns(), WakePacer::kProbeIntervalNs);
  pacer.record_wake(1, 0);
  pacer.record_wake(0, WakePacer::kSleeperTimeoutNs - 1);
  EXPECT_EQ(pacer.get_interval_ns(), WakePacer::kMinIntervalNs);
  pacer.record_wake(0, WakePacer::kSleeperTimeoutNs);
  EXPECT_EQ(pacer.get_interval_ns(), WakePacer::kProbeIntervalNs);
}

TEST(WakePacer, BacksOffWithoutIdleCpuTimeAndReturns) {
  WakePacer pacer;
  pacer.record_wake(20, 0);
  EXPECT_EQ(pacer.get_interval_ns(), 20 * WakePacer::kIntervalPerReaderNs);
  for (int sample = 0; sample < 3; ++sample) pacer.record_idle_fraction(0.1);
  EXPECT_EQ(pacer.get_interval_ns(), WakePacer::kMaxIntervalNs);
  for (int sample = 0; sample < 6; ++sample) pacer.record_idle_fraction(0.5);
  EXPECT_EQ(pacer.get_interval_ns(), 20 * WakePacer::kIntervalPerReaderNs);
}

TEST(IdleCpuMeter, CountsOnlyTheCpusOfItsThread) {
  std::jthread([] {
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(sched_getcpu(), &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof cpus, &cpus), 0);
    IdleCpuMeter meter;
    EXPECT_EQ(meter.measure_idle_fraction(), std::nullopt);
    for (const std::int64_t end_ns = get_time_ns() + 200 * kMillisecondNs; get_time_ns() < end_ns;) {
    }
    EXPECT_LT(meter.measure_idle_fraction().value_or(1), WakePacer::kMinIdleFraction);
  }).join();
}

}  // namespace
}  // namespace furlong
