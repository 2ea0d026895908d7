#include "protocol/failover/election.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace furlong {
namespace {

using enum TakeoverReason;
using enum Completeness;

constexpr std::int64_t kMs = kMillisecondNs;

struct ElectionCase {
  const char* name;
  StreamHealth stream;
  Candidate candidate;
  Backoff backoff;
  TakeoverPlan expected;
};

StreamHealth mark_advanced(StreamHealth stream) {
  stream.has_advanced = true;
  return stream;
}

TEST(TakeoverPlan, FollowsTheTableOfDelays) {
  const ClusterConfig config{.takeover_timeout_ns = 4 * kMs};
  const StreamHealth healthy = mark_advanced({});
  const StreamHealth silent = mark_advanced({.silence_ns = kMs});
  const StreamHealth stalling = mark_advanced({.silence_ns = kMs, .steady_ns = 199 * kMs});
  const StreamHealth worse = mark_advanced({.deficit_ns = 249 * kMs, .has_witness = true});
  const StreamHealth late =
      mark_advanced({.deficit_ns = 49 * kMs, .is_feed_late = true, .has_quorum = true, .has_witness = true});
  const StreamHealth tolerated = mark_advanced({.silence_ns = kMs, .tolerance_ns = 80 * kMs});
  const StreamHealth handover = mark_advanced({.handover_ns = 0});
  const StreamHealth unreachable{.silence_ns = kSecondNs, .has_advanced = true};
  const Candidate ready{.can_continue = true, .is_in_epoch = true};
  const std::vector<ElectionCase> cases{
      {"healthy", healthy, ready, {}, {kSilence, 4 * kMs}},
      {"silence", silent, ready, {}, {kSilence, 3 * kMs}},
      {"overdue", mark_advanced({.silence_ns = kSecondNs}), ready, {}, {kSilence, 0}},
      {"second rank", silent, {.can_continue = true, .rank = 1}, {}, {kSilence, 5 * kMs}},
      {"needs a snapshot", silent, {}, {}, {kSilence, 49 * kMs}},
      {"incomplete", silent, {kLess}, {}, {kSilence, 149 * kMs}},
      {"more complete", mark_advanced({.has_quorum = true}), {kMore}, {5, 0}, {kMoreComplete, 0}},
      {"more complete, no quorum", healthy, {kMore}, {1, 0}, {kMoreComplete, 0}},
      {"more complete, no quorum, displaced twice", healthy, {kMore}, {2, 0}, {kMoreComplete, 4 * kSecondNs}},
      {"isolated", mark_advanced({.silence_ns = 4 * kMs, .is_isolated = true}), ready, {}, {kSilence, 146 * kMs}},
      {"handover", handover, ready, {5, 0}, {kHandover, 0}},
      {"handover, second rank", handover, {.rank = 1}, {}, {kHandover, 2 * kMs}},
      {"common start, first", {}, {.is_first_publisher = true}, {}, {kSilence, 50 * kMs}},
      {"common start, other", {}, {}, {}, {kSilence, 300 * kMs}},
      {"restart, first", {.has_epoch = true}, {.is_first_publisher = true}, {}, {kSilence, 150 * kMs}},
      {"restart on its segment", {}, ready, {}, {kSilence, 100 * kMs}},
      {"deficit", worse, ready, {}, {kDeficit, kMs}},
      {"deficit, incomplete", worse, {kLess}, {}, {kDeficit, kMs}},
      {"deficit, second rank", worse, {.rank = 1}, {}, {kDeficit, 26 * kMs}},
      {"deficit from silence",
       mark_advanced({.silence_ns = 30 * kMs, .deficit_ns = kSecondNs, .has_witness = true}),
       {},
       {},
       {kSilence, 20 * kMs}},
      {"deficit, no witness", mark_advanced({.deficit_ns = kSecondNs}), ready, {}, {kSilence, 4 * kMs}},
      {"deficit, own stalls",
       mark_advanced({.deficit_ns = 400 * kMs, .tolerance_ns = 80 * kMs, .has_witness = true}),
       ready,
       {},
       {kDeficit, 10 * kMs}},
      {"own stalls", tolerated, ready, {}, {kSilence, 79 * kMs}},
      {"own stalls, needs a snapshot", tolerated, {}, {}, {kSilence, 79 * kMs}},
      {"own stalls, full backlog", tolerated, {.can_continue = true, .is_backlog_full = true}, {}, {kSilence, 3 * kMs}},
      {"awaits repairs", mark_advanced({.silence_ns = kMs, .is_ahead = true}), {}, {}, {kSilence, 299 * kMs}},
      {"late feed", late, ready, {5, 0}, {kDeficit, kMs}},
      {"late feed, no quorum, displaced",
       mark_advanced({.deficit_ns = kSecondNs, .is_feed_late = true, .has_witness = true}),
       {.is_in_epoch = true},
       {1, kSecondNs},
       {kSilence, 50 * kMs}},
      {"no live data", mark_advanced({.silence_ns = 10 * kMs, .is_bypassed = true}), ready, {}, {kSilence, 40 * kMs}},
      {"reported epoch has stopped",
       mark_advanced({.silence_ns = 50 * kMs, .has_epoch = true, .has_quorum = true}),
       {},
       {5, 0},
       {kSilence, 0}},
      {"reported epoch has a successor",
       mark_advanced({.silence_ns = 50 * kMs, .has_epoch = true, .has_quorum = true}),
       {.has_missed_epoch = true},
       {5, 0},
       {kSilence, 400 * kMs}},
      {"displaced once", silent, ready, {1, 199 * kMs}, {kSilence, 15 * kMs}},
      {"displaced twice, stalls recur", stalling, ready, {2, kSecondNs}, {kSilence, 49 * kMs}},
      {"displaced twice, stalls have ended", silent, ready, {2, 200 * kMs}, {kSilence, 3 * kMs}},
      {"displaced long ago", stalling, ready, {2, 11 * kSecondNs}, {kSilence, 3 * kMs}},
      {"buffers limit the backoff",
       silent,
       {.can_continue = true, .is_backlog_full = true, .is_in_epoch = true},
       {5, 0},
       {kSilence, 3 * kMs}},
      {"preemption in the backoff", worse, {.is_in_epoch = true}, {3, 3990 * kMs}, {kDeficit, 10 * kMs}},
      {"unreachable epoch, never displaced", unreachable, {}, {}, {kSilence, 0}},
      {"unreachable epoch", unreachable, {}, {1, 100 * kMs}, {kSilence, 3900 * kMs}},
      {"unreachable epoch, limit", unreachable, {}, {5, kSecondNs}, {kSilence, 3 * kSecondNs}},
      {"silent for a quorum",
       mark_advanced({.silence_ns = kSecondNs, .has_quorum = true}),
       {},
       {5, 0},
       {kSilence, 400 * kMs}},
  };
  for (const ElectionCase& row : cases) {
    const TakeoverPlan plan = plan_takeover(config, row.stream, row.candidate, row.backoff);
    EXPECT_EQ(plan.reason, row.expected.reason) << row.name;
    EXPECT_EQ(plan.delay_ns, row.expected.delay_ns) << row.name;
  }
}

TEST(TakeoverPlan, OutageKeepsTheBackoffAfterAnEpochThatWasOnlyUndone) {
  for (const std::int64_t timeout_ns : {50 * kMs, 200 * kMs}) {
    const ClusterConfig config{.takeover_timeout_ns = timeout_ns};
    const StreamHealth outage = mark_advanced({.outage_ns = 6 * timeout_ns, .has_quorum = true, .has_witness = true});
    const auto get_delay_ns = [&](std::int64_t active_ns) {
      const Backoff backoff{.level = 4, .elapsed_ns = 6 * timeout_ns + 400 * kMs, .active_ns = active_ns};
      return plan_takeover(config, outage, {.can_continue = true, .is_in_epoch = true}, backoff).delay_ns;
    };
    EXPECT_GT(get_delay_ns(7 * timeout_ns), 0) << "timeout_ns=" << timeout_ns;
    EXPECT_EQ(get_delay_ns(20 * timeout_ns), 0) << "timeout_ns=" << timeout_ns;
  }
}

TEST(TakeoverPlan, BackoffRisesWithEachDisplacementAndExpires) {
  EXPECT_EQ(raise_backoff_level({}, kSilence), 1U);
  EXPECT_EQ(raise_backoff_level({1, kSecondNs}, kSilence), 2U);
  EXPECT_EQ(raise_backoff_level({}, kDeficit), 3U);
  EXPECT_EQ(raise_backoff_level({5, 70 * kSecondNs}, kDeficit), 5U);
  EXPECT_EQ(raise_backoff_level({5, 75 * kSecondNs}, kSilence), 1U);
}

}  // namespace
}  // namespace furlong
