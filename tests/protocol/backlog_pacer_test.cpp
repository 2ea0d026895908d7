#include "protocol/delivery/backlog_pacer.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace furlong {
namespace {

constexpr std::uint64_t kRingSlots = 1U << 18U;

struct Release {
  std::uint64_t max_lead = 0;
  std::int64_t duration_ns = 0;  // Until the publisher has caught up with its feed.
};

// The feed has one update a microsecond, and the publisher can admit 20.
Release release_backlog(std::int64_t backlog_ns, std::uint64_t sent_per_step) {
  constexpr std::int64_t kStepNs = 50 * kMicrosecondNs;
  constexpr std::int64_t kMaxAgeNs = 300 * kMillisecondNs;  // Its updates exceed the ring.
  constexpr std::int64_t kStartNs = 1'700'000'000 * kSecondNs;
  BacklogPacer pacer(kRingSlots);
  pacer.record_message(kStartNs - 2 * kMillisecondNs, true, 0);  // The last one before the outage was late too.
  Release release;
  std::uint64_t lead = 0;
  for (std::int64_t now_ns = backlog_ns, feed_ns = 0; feed_ns < now_ns; now_ns += kStepNs) {
    if (!pacer.should_wait(lead, now_ns)) {
      feed_ns += 20 * kStepNs;
      lead += 20 * kStepNs / kMicrosecondNs;
      pacer.record_message(kStartNs + feed_ns, now_ns - feed_ns > kMaxAgeNs, now_ns);
    }
    lead -= std::min(lead, sent_per_step);
    release = {std::max(release.max_lead, lead), now_ns - backlog_ns};
  }
  return release;
}

TEST(BacklogPacer, ReleasesABacklogOfManyRingsAtTheRateOfTheSender) {
  const Release release = release_backlog(1500 * kMillisecondNs, 200);
  EXPECT_LT(release.max_lead, kRingSlots / 2);
  EXPECT_LT(release.duration_ns, 510 * kMillisecondNs);
}

TEST(BacklogPacer, WaitsOnlyBrieflyForASenderThatHasStopped) {
  EXPECT_LT(release_backlog(1500 * kMillisecondNs, 0).duration_ns, 2 * BacklogPacer::kMaxDelayNs);
}

TEST(BacklogPacer, EndsABacklogAlthoughTheSenderIsHardlyFasterThanTheFeed) {
  for (const std::uint64_t sent_per_step : {40, 50, 55})
    EXPECT_LT(release_backlog(1500 * kMillisecondNs, sent_per_step).duration_ns, kSecondNs) << sent_per_step;
}

TEST(BacklogPacer, StartsNoBacklogWhileTheStreamIsFresh) {
  BacklogPacer pacer(kRingSlots);
  pacer.record_message(kSecondNs, true, 0);
  EXPECT_TRUE(pacer.should_wait(kRingSlots, 0));
  pacer.end_backlog();
  pacer.record_message(kSecondNs, false, 0);
  EXPECT_FALSE(pacer.should_wait(kRingSlots, 0));
}

}  // namespace
}  // namespace furlong
