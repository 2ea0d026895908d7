#include "feed/live/line_arbiter.hpp"

#include <fmt/format.h>

#include <random>
#include <set>

#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using Result = LineArbiter::Result;
constexpr std::int64_t kHoldNs = 1000;
constexpr std::int64_t kBaseTimeNs = 1'700'000'000 * kSecondNs;

std::int64_t get_test_wall_time_ns() { return kBaseTimeNs + kSecondNs; }

// The session start and the feed time count from kBaseTimeNs. Each update's source time is its sequence.
struct Datagram {
  std::uint64_t first_sequence;
  std::uint64_t update_count;
  std::int64_t feed_time_ns = 100;
  std::int64_t session_start_ns = 5;

  [[nodiscard]] FeedBatch make_batch(std::vector<Update>& updates, std::int64_t arrival_time_ns) const {
    updates.clear();
    while (updates.size() != update_count)
      updates.push_back(make_trade(0, static_cast<std::int64_t>(first_sequence + updates.size()), {}));
    return {kBaseTimeNs + session_start_ns, first_sequence, kBaseTimeNs + feed_time_ns, arrival_time_ns, updates};
  }
};

// Its functions return each message as "session:first+count/feed time@arrival ".
class LineArbiterTest : public testing::Test {
 protected:
  std::string add_datagram(const Datagram& datagram, std::int64_t time_ns) {
    const Result result = arbiter_.add_datagram(datagram.make_batch(updates_, time_ns), time_ns);
    return (result == Result::kRetry ? "retry " : "") + take_messages(time_ns);
  }

  std::string take_messages(std::int64_t scanned_ns) {
    std::string text;
    while (const FeedBatch* message = arbiter_.take_message(scanned_ns)) {
      text += fmt::format("{}:{}+{}/{}@{} ", message->session_start_ns - kBaseTimeNs, message->first_sequence,
                          message->updates.size(), message->feed_time_ns - kBaseTimeNs, message->arrival_time_ns);
    }
    return text;
  }

  // Line B fills a hole at `sequence`, which is the next of session 5.
  void expect_hole_is_filled(std::uint64_t sequence, std::int64_t time_ns) {
    EXPECT_EQ(add_datagram({sequence + 1, 1, 900}, time_ns), "");
    EXPECT_EQ(add_datagram({sequence, 1, 900}, time_ns),
              fmt::format("5:{0}+1/900@{2} 5:{1}+1/900@{2} ", sequence, sequence + 1, time_ns));
  }

  LineArbiter arbiter_{kHoldNs, get_test_wall_time_ns, 4};
  std::vector<Update> updates_;
};

TEST_F(LineArbiterTest, PassesEachUpdateOnceAndDropsOldHeartbeats) {
  EXPECT_EQ(add_datagram({1, 3}, 10), "5:1+3/100@10 ");
  EXPECT_EQ(add_datagram({1, 3}, 11), "");
  EXPECT_EQ(add_datagram({2, 4}, 12), "5:4+2/100@12 ");
  EXPECT_EQ(add_datagram({4, 0}, 13), "");
  EXPECT_EQ(add_datagram({6, 0}, 14), "5:6+0/100@14 ");
}

TEST_F(LineArbiterTest, HeartbeatDoesNotOvertakeHeldUpdates) {
  EXPECT_EQ(add_datagram({9, 3}, 10), "");
  EXPECT_EQ(add_datagram({12, 0}, 11), "");
}

TEST_F(LineArbiterTest, DoesNotCopyUpdatesInOrderAndRecognizesARepeatByItsHeader) {
  const FeedBatch batch = Datagram{1, 3}.make_batch(updates_, 0);
  EXPECT_FALSE(arbiter_.is_repeat(batch));
  ASSERT_EQ(arbiter_.add_datagram(batch, 0), Result::kConsumed);
  EXPECT_EQ(arbiter_.take_message(0)->updates.data(), updates_.data());
  EXPECT_TRUE(arbiter_.is_repeat(batch));
  EXPECT_FALSE(arbiter_.is_repeat(Datagram{1, 3, 101}.make_batch(updates_, 0)));
}

TEST_F(LineArbiterTest, HeldUpdatesKeepTheirFeedTimesAndBoundTheArrivalTimeOfEarlierMessages) {
  EXPECT_EQ(add_datagram({5, 1, 300}, 10), "");
  EXPECT_EQ(add_datagram({3, 2, 200}, 20), "");
  EXPECT_EQ(add_datagram({1, 0, 50}, 30), "5:1+0/50@10 ");
  EXPECT_EQ(add_datagram({1, 2}, 900), "5:1+2/100@10 5:3+2/200@10 5:5+1/300@10 ");
}

TEST_F(LineArbiterTest, AHoleBecomesAJumpAtItsOwnTimeout) {
  add_datagram({3, 1}, 0);
  add_datagram({6, 1}, 500);
  EXPECT_EQ(take_messages(999), "");
  EXPECT_EQ(take_messages(1000), "5:3+1/100@0 ");
  EXPECT_EQ(take_messages(1500), "5:6+1/100@500 ");
  EXPECT_EQ(add_datagram({1, 2}, 1700), "");
}

TEST_F(LineArbiterTest, ADatagramWithoutSpaceWaitsForTheOtherLine) {
  EXPECT_EQ(add_datagram({2, 100}, 0), "");
  EXPECT_EQ(add_datagram({2, 1}, 0), "");
  EXPECT_EQ(add_datagram({102, 36}, 1), "retry ");
  EXPECT_EQ(add_datagram({1, 1}, 2), "5:1+1/100@0 5:2+35/100@0 5:37+35/100@0 5:72+30/100@0 ");
  EXPECT_EQ(add_datagram({102, 36}, 3), "5:102+36/100@3 ");
}

TEST_F(LineArbiterTest, MoreSessionsThanItOrdersWaitForNoTimeout) {
  for (std::int64_t session_start_ns = 6; session_start_ns < 10; ++session_start_ns) {
    EXPECT_EQ(add_datagram({3, 1, 100, session_start_ns}, session_start_ns), "");
  }
  EXPECT_EQ(add_datagram({1, 1, 100, 10}, 10), "retry 6:3+1/100@6 ");
  EXPECT_EQ(add_datagram({1, 1, 100, 10}, 10), "10:1+1/100@10 ");
}

TEST_F(LineArbiterTest, HeartbeatsOfOtherSessionsAndPositionsChangeNothing) {
  add_datagram({1, 2}, 0);
  EXPECT_EQ(add_datagram({1ULL << 40U, 0, 5000}, 1), "5:1099511627776+0/5000@1 ");
  EXPECT_EQ(add_datagram({1, 0, 5000}, 1), "5:1+0/5000@1 ");
  for (std::int64_t session_start_ns = 6; session_start_ns < 20; ++session_start_ns) {
    EXPECT_NE(add_datagram({1, 0, 100, session_start_ns}, 2), "");
  }
  EXPECT_EQ(take_messages(5000), "");
  expect_hole_is_filled(3, 5000);
}

TEST_F(LineArbiterTest, ImpossibleSessionStartsAndFeedTimesChangeNothing) {
  add_datagram({1, 2}, 0);
  for (std::int64_t index = 0; index < 10; ++index) {
    for (const std::int64_t start_ns : {(std::int64_t{1} << 62U) - kBaseTimeNs + index, index - kBaseTimeNs}) {
      EXPECT_EQ(add_datagram({9, 1, start_ns, start_ns}, 1), fmt::format("{0}:9+1/{0}@1 ", start_ns));
    }
  }
  EXPECT_EQ(add_datagram({70, 1, 4}, 1), "5:70+1/4@1 ");
  expect_hole_is_filled(3, 2);
}

TEST_F(LineArbiterTest, OrdersAnAdmittedSessionThatStartsAfterTheWallClock) {
  constexpr std::int64_t kStartNs = 3600 * kSecondNs;
  EXPECT_NE(add_datagram({9, 1, kStartNs, kStartNs}, 0), "");
  arbiter_.confirm_message();
  EXPECT_EQ(add_datagram({11, 1, kStartNs, kStartNs}, 1), "");
  EXPECT_EQ(add_datagram({10, 1, kStartNs, kStartNs}, 1), fmt::format("{0}:10+1/{0}@1 {0}:11+1/{0}@1 ", kStartNs));
}

TEST_F(LineArbiterTest, OrdersEachSessionSeparately) {
  add_datagram({1, 2}, 0);
  EXPECT_EQ(add_datagram({2, 1, 100, 6}, 1), "");
  EXPECT_EQ(add_datagram({1, 1, 100, 4}, 2), "4:1+1/100@2 ");
  expect_hole_is_filled(3, 3);
  EXPECT_EQ(add_datagram({1, 1, 100, 6}, 4), "6:1+1/100@1 6:2+1/100@1 ");
}

TEST_F(LineArbiterTest, ANewSessionReplacesTheLeastRecentlyUsedOne) {
  add_datagram({1, 2}, 0);
  for (std::int64_t index = 1; index < 10; ++index) {
    EXPECT_NE(add_datagram({1, 1, 100, 10 + index}, index), "");
    add_datagram({3, 0}, index);
  }
  expect_hole_is_filled(3, 10);
}

TEST_F(LineArbiterTest, ForwardsAnOldSequenceWithALaterTimeAndOrdersItsSuccessors) {
  add_datagram({1, 20}, 0);
  add_datagram({30, 1}, 0);
  EXPECT_EQ(add_datagram({1, 2, 200}, 1), "5:1+2/200@1 ");
  EXPECT_EQ(take_messages(5000), "");
  expect_hole_is_filled(3, 5000);
}

TEST_F(LineArbiterTest, ForwardsANewSequenceWithAnEarlierTime) {
  add_datagram({1, 2, 200}, 0);
  EXPECT_EQ(add_datagram({9, 1, 100}, 1), "5:9+1/100@1 ");
}

// The second numbering continues exactly where the first has its hole, so only the held update shows that there are
// two.
TEST_F(LineArbiterTest, ReleasesHeldUpdatesBeforeADatagramThatContradictsThem) {
  add_datagram({1, 2}, 0);
  add_datagram({5, 1, 110}, 1);
  EXPECT_EQ(add_datagram({3, 2, 200}, 2), "retry 5:5+1/110@1 ");
  EXPECT_EQ(add_datagram({3, 2, 200}, 2), "5:3+2/200@2 ");
  expect_hole_is_filled(5, 3);
}

TEST_F(LineArbiterTest, AResetUndoesAWrongPosition) {
  add_datagram({1ULL << 40U, 1, 3600 * kSecondNs}, 0);
  EXPECT_NE(take_messages(1000), "");
  EXPECT_EQ(add_datagram({3, 1}, 1000), "");
  arbiter_.forget_positions();
  add_datagram({4, 1}, 2000);
  EXPECT_EQ(take_messages(3000), "5:4+1/100@2000 ");
  expect_hole_is_filled(5, 3000);
}

TEST_F(LineArbiterTest, DatagramAfterAResetDoesNotInheritTheArrivalTimeOfAHeldOne) {
  EXPECT_EQ(add_datagram({3, 2}, 0), "");
  arbiter_.forget_positions();
  EXPECT_EQ(add_datagram({3, 2}, 500), "");
  EXPECT_EQ(take_messages(1500), "5:3+2/100@500 ");
}

struct Arrival {
  std::int64_t time_ns;
  Datagram datagram;
};

// Each group of four sequences has one feed time.
std::int64_t get_feed_time_ns(std::uint64_t sequence) { return 100 + static_cast<std::int64_t>(sequence - 1) / 4; }

// Two lines with their own delay, jitter, loss and datagram boundaries, all within the hold timeout.
std::vector<Arrival> simulate_lines(std::mt19937_64& random) {
  const std::array<std::uint64_t, 2> loss_percents{random() % 60, random() % 101};
  const std::uint64_t delay_ns = random() % 500;
  const std::uint64_t jitter_ns = 1 + random() % 400;
  std::vector<Arrival> arrivals;
  for (std::uint64_t time_ns = 0, sequence = 1; time_ns < 50'000; time_ns += 50, sequence += 4) {
    for (std::size_t line = 0; line < 2; ++line) {
      const std::uint64_t count = random() % 5;
      for (const Datagram& datagram : {Datagram{sequence, count, get_feed_time_ns(sequence)},
                                       Datagram{sequence + count, 4 - count, get_feed_time_ns(sequence)}}) {
        if (random() % 100 < loss_percents[line]) continue;
        arrivals.push_back({static_cast<std::int64_t>(time_ns + line * delay_ns + random() % jitter_ns), datagram});
      }
    }
  }
  std::ranges::stable_sort(arrivals, {}, &Arrival::time_ns);
  return arrivals;
}

TEST(LineArbiter, DeliversWhatEitherLineCarriedAndNoArrivalTimeIsLaterThanAHeldUpdate) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    LineArbiter arbiter(kHoldNs, get_test_wall_time_ns, 256);
    std::map<std::uint64_t, std::int64_t> pending;  // The first arrival of each sequence that is not yet delivered.
    std::uint64_t next_sequence = 1;
    const auto take_messages = [&](std::int64_t scanned_ns) {
      while (const FeedBatch* message = arbiter.take_message(scanned_ns)) {
        ASSERT_GE(message->first_sequence, next_sequence);
        for (const auto& [sequence, time_ns] : pending) ASSERT_LE(message->arrival_time_ns, time_ns) << sequence;
        if (!message->updates.empty()) next_sequence = message->first_sequence;
        for (const Update& update : message->updates) {
          ASSERT_EQ(update.source_time_ns, next_sequence);
          ASSERT_EQ(message->feed_time_ns - kBaseTimeNs, get_feed_time_ns(next_sequence));
          ASSERT_EQ(pending.erase(next_sequence++), 1U);
        }
      }
    };
    std::set<std::uint64_t> received;
    std::vector<Update> updates;
    for (const auto& [time_ns, datagram] : simulate_lines(random)) {
      const FeedBatch batch = datagram.make_batch(updates, time_ns);
      for (const Update& update : updates) {
        if (received.insert(update.source_time_ns).second) pending[update.source_time_ns] = time_ns;
      }
      ASSERT_EQ(arbiter.add_datagram(batch, time_ns), Result::kConsumed) << seed;
      take_messages(time_ns);
    }
    take_messages(kSecondNs);
    ASSERT_FALSE(HasFailure()) << seed;
    ASSERT_THAT(pending, testing::IsEmpty()) << seed;
  }
}

// The second numbering reuses the session start, and overlaps the first on the lines.
TEST(LineArbiter, NeverReleasesAHeldUpdateAfterOneThatContradictsIt) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    LineArbiter arbiter(kHoldNs, get_test_wall_time_ns, 64);
    std::map<std::int64_t, std::int64_t> offer_times_ns;  // By feed time, which each datagram has alone.
    std::vector<std::pair<FeedBatch, std::int64_t>> released;
    std::vector<Update> updates;
    std::vector<Datagram> datagrams;
    for (std::int64_t index = 0; index < 20; ++index) {
      if (random() % 3 != 0) datagrams.push_back({1 + 2 * static_cast<std::uint64_t>(index % 10), 2, 100 + index});
    }
    std::ranges::shuffle(datagrams, random);
    std::int64_t now_ns = 0;
    for (const Datagram& datagram : datagrams) {
      offer_times_ns[kBaseTimeNs + datagram.feed_time_ns] = now_ns += 1 + static_cast<std::int64_t>(random() % 400);
      for (Result result = Result::kRetry; result == Result::kRetry;) {
        result = arbiter.add_datagram(datagram.make_batch(updates, now_ns), now_ns);
        while (const FeedBatch* message = arbiter.take_message(now_ns)) {
          const std::int64_t offer_time_ns = offer_times_ns.at(message->feed_time_ns);
          for (const auto& [other, other_offer_time_ns] : released) {
            const bool agrees =
                other.first_sequence != message->first_sequence &&
                (other.first_sequence < message->first_sequence) == (other.feed_time_ns < message->feed_time_ns);
            ASSERT_TRUE(agrees || other_offer_time_ns < offer_time_ns) << seed;
          }
          released.emplace_back(*message, offer_time_ns);
        }
      }
    }
  }
}

}  // namespace
}  // namespace furlong
