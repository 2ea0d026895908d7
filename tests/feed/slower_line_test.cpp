// The feed's delay while the faster of two lines loses datagrams, and after it fails.

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "feed/live/line_arbiter.hpp"
#include "support/checking_feed_sink.hpp"

namespace furlong {
namespace {

// One update every 100 us, with up to 50 us of jitter. Line A fails after a second. Returns the times since then at
// which that delay crossed max_age.
std::vector<std::int64_t> find_freshness_changes(std::int64_t line_b_delay_ns, unsigned line_a_loss_percent,
                                                 std::int64_t duration_ns) {
  CheckingFeedSink sink(1);
  LineArbiter arbiter(2 * line_b_delay_ns, sink.clocks.get_wall_time_ns);
  std::mt19937 random(line_a_loss_percent);
  const std::array updates{make_quote(0, 0, {1, 2, 1, 1})};
  const std::int64_t failure_ns = sink.now_ns + kSecondNs;
  std::multimap<std::int64_t, FeedBatch> in_flight;  // By arrival time.
  std::vector<std::int64_t> change_times_ns;
  FeedBatch batch{.session_start_ns = CheckingFeedSink::kWallOffsetNs, .updates = updates};
  for (std::int64_t time_ns = sink.now_ns; time_ns < failure_ns + duration_ns; time_ns += 100 * kMicrosecondNs) {
    ++batch.first_sequence;
    batch.feed_time_ns = CheckingFeedSink::kWallOffsetNs + time_ns;
    for (const std::int64_t delay_ns : {0L, line_b_delay_ns}) {
      batch.arrival_time_ns = time_ns + delay_ns + static_cast<std::int64_t>(random() % 50'000);
      const bool is_lost = delay_ns == 0 && (time_ns >= failure_ns || random() % 100 < line_a_loss_percent);
      if (!is_lost) in_flight.emplace(batch.arrival_time_ns, batch);
    }
    for (; in_flight.begin()->first <= time_ns; in_flight.erase(in_flight.begin())) {
      sink.now_ns = in_flight.begin()->first;
      EXPECT_EQ(arbiter.add_datagram(in_flight.begin()->second, sink.now_ns), LineArbiter::Result::kConsumed);
      while (const FeedBatch* const ordered = arbiter.take_message(sink.now_ns)) {
        EXPECT_EQ(sink.admission.admit_batch(*ordered, sink.now_ns), PublishResult::kAccepted);
        const bool is_stale = sink.admission.get_excess_delay_ns() > sink.config.max_age_ns;
        if (is_stale != (change_times_ns.size() % 2 == 1)) change_times_ns.push_back(sink.now_ns - failure_ns);
      }
    }
  }
  EXPECT_GT(sink.admission.get_position().next_sequence, batch.first_sequence - 1000);
  return change_times_ns;
}

TEST(SlowerLine, MakesNothingStaleWithinMaxAge) {
  EXPECT_TRUE(find_freshness_changes(900 * kMicrosecondNs, 10, 2 * kSecondNs).empty());
}

TEST(SlowerLine, StaysStaleBeyondMaxAge) {
  const std::vector<std::int64_t> change_times_ns = find_freshness_changes(2 * kMillisecondNs, 0, 13 * kSecondNs);
  ASSERT_EQ(change_times_ns.size(), 1U);
  EXPECT_LT(change_times_ns[0], 3 * kMillisecondNs);
}

}  // namespace
}  // namespace furlong
