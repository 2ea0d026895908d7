#include "feed/live/line_arbiter.hpp"

#include <fmt/format.h>

#include <random>
#include <set>

#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using Result = LineArbiter::Result;
constexpr std::int64_t kHoldNs = 1000;

// Each update's source time is its sequence.
Result add_range(LineArbiter& arbiter, std::uint64_t session_id, std::uint64_t first_sequence, std::uint64_t count,
                 std::int64_t arrival_bound_ns, std::int64_t now_ns, std::size_t line_index = 0) {
  std::vector<Update> updates;
  updates.reserve(count);
  for (std::uint64_t index = 0; index < count; ++index)
    updates.push_back(make_trade(0, static_cast<std::int64_t>(first_sequence + index), {}));
  return arbiter.add_datagram({session_id, first_sequence, std::as_bytes(std::span(updates)),
                               static_cast<std::uint32_t>(8 * first_sequence + count)},
                              arrival_bound_ns, now_ns, line_index);
}

class LineArbiterTest : public testing::Test {
 protected:
  Result add(std::uint64_t first_sequence, std::uint64_t count, std::int64_t time_ns, std::uint64_t session_id = 5) {
    return add_range(arbiter_, session_id, first_sequence, count, time_ns, time_ns);
  }

  // Each message as "session:first+count@arrival ".
  std::string take_all(std::int64_t scanned_ns) {
    std::string text;
    while (const FeedBatch* message = arbiter_.take_message(scanned_ns)) {
      text += fmt::format("{}:{}+{}@{} ", message->session_id, message->first_sequence, message->updates.size(),
                          message->arrival_time_ns);
    }
    return text;
  }

  Result add_to_line(std::size_t line_index, std::uint32_t checksum) {
    const Update update = make_trade(0, 0, {});
    return arbiter_.add_datagram({5, 1, std::as_bytes(std::span(&update, 1)), checksum}, 0, 0, line_index);
  }

 private:
  LineArbiter arbiter_{kHoldNs, 64};
};

TEST_F(LineArbiterTest, PassesEachUpdateOnceAndIgnoresOldHeartbeats) {
  add(1, 3, 10);
  add(1, 3, 11);
  add(2, 4, 12);
  add(4, 0, 13);
  EXPECT_EQ(take_all(13), "5:1+5@10 ");
  add(6, 0, 14);
  EXPECT_EQ(take_all(14), "5:6+0@14 ");
}

TEST_F(LineArbiterTest, TheOtherLineFillsAHoleAndTheHeldArrivalTimeCounts) {
  add(3, 2, 10);
  add(5, 0, 20);
  add(1, 0, 30);
  EXPECT_EQ(take_all(900), "");
  add(1, 2, 900);
  EXPECT_EQ(take_all(900), "5:1+4@10 5:5+0@20 ");
}

TEST_F(LineArbiterTest, AHoleBecomesAJumpAtItsOwnTimeout) {
  add(3, 1, 0);
  add(6, 1, 500);
  add(9, 0, 600);
  EXPECT_EQ(take_all(999), "");
  EXPECT_EQ(take_all(1000), "5:3+1@0 ");
  EXPECT_EQ(take_all(1600), "5:6+1@500 5:9+0@600 ");
  add(1, 2, 1700);
  EXPECT_EQ(take_all(5000), "5:1+2@1700 ");
}

TEST_F(LineArbiterTest, ADatagramBeyondTheWindowWaitsForTheTimeout) {
  add(3, 1, 0);
  EXPECT_EQ(add(1ULL << 40U, 2, 1), Result::kRetry);
  EXPECT_EQ(take_all(1001), "5:3+1@0 ");
  EXPECT_EQ(add(1ULL << 40U, 2, 1), Result::kConsumed);
  EXPECT_EQ(take_all(1001), "5:1099511627776+2@1 ");
}

TEST_F(LineArbiterTest, OrdersAHigherSessionAtOnceAndForwardsTheOther) {
  add(1, 2, 0);
  add(4, 1, 0);
  EXPECT_EQ(add(1, 3, 1, 6), Result::kRetry);
  EXPECT_EQ(take_all(1), "5:1+2@0 ");
  EXPECT_EQ(add(1, 3, 1, 6), Result::kConsumed);
  EXPECT_EQ(take_all(1), "6:1+3@1 ");
  add(5, 1, 2, 6);
  add(9, 1, 3);
  EXPECT_EQ(take_all(3), "5:9+1@2 ");
}

TEST_F(LineArbiterTest, DropsOnlyAnotherLinesExactCopy) {
  add_to_line(0, 77);
  EXPECT_EQ(take_all(0), "5:1+1@0 ");
  add_to_line(1, 77);
  EXPECT_EQ(take_all(0), "");
  add_to_line(0, 77);  // A restart with the same opening.
  EXPECT_EQ(take_all(0), "5:1+1@0 ");
  add_to_line(1, 78);
  EXPECT_EQ(take_all(0), "5:1+1@0 ");
}

TEST_F(LineArbiterTest, ForwardsThePartOfADatagramThatIsBehindBeforeTheRest) {
  add(1, 2, 0);
  take_all(0);
  add(1, 5, 1);
  EXPECT_EQ(take_all(1), "5:1+2@1 5:3+3@1 ");
}

TEST_F(LineArbiterTest, LosesNothingAndOrdersAgainAfterAHeartbeatFarAhead) {
  add(1, 2, 0);
  add(1ULL << 40U, 0, 1);
  EXPECT_EQ(take_all(2000), "5:1+2@0 5:1099511627776+0@1 ");
  add(3, 1, 2000);
  EXPECT_EQ(take_all(2000), "5:3+1@2000 ");
  add(5, 1, 9000);
  add(4, 1, 9001);
  EXPECT_EQ(take_all(10'000), "5:4+2@9000 ");
}

TEST_F(LineArbiterTest, AHoleDoesNotTimeOutWhileItsLineWaitsBehindAForwardedDatagram) {
  add(2, 1, 0);
  add(7, 1, 0, 4);
  EXPECT_EQ(add(1, 1, 0), Result::kRetry);
  EXPECT_EQ(take_all(2000), "4:7+1@0 ");
  add(1, 1, 0);
  EXPECT_EQ(take_all(2000), "5:1+2@0 ");
}

struct Arrival {
  std::int64_t time_ns;
  std::uint64_t first_sequence;
  std::uint64_t count;
  std::size_t line_index;
};

// Two lines with their own delay, jitter and loss, all within the hold timeout.
std::vector<Arrival> simulate_lines(std::mt19937_64& random) {
  const std::array<std::uint64_t, 2> loss_percents{random() % 60, random() % 101};
  const std::uint64_t delay_ns = random() % 500;
  const std::uint64_t jitter_ns = 1 + random() % 400;
  std::vector<Arrival> arrivals;
  std::uint64_t sequence = 1;
  for (std::uint64_t time_ns = 0; time_ns < 50'000; time_ns += 50) {
    const std::uint64_t count = random() % 5;
    for (std::size_t line = 0; line < 2; ++line) {
      if (random() % 100 < loss_percents[line]) continue;
      arrivals.push_back(
          {static_cast<std::int64_t>(time_ns + line * delay_ns + random() % jitter_ns), sequence, count, line});
    }
    sequence += count;
  }
  std::ranges::stable_sort(arrivals, {}, &Arrival::time_ns);
  return arrivals;
}

TEST(LineArbiter, DeliversWhatEitherLineCarriedAndNoArrivalTimeIsLaterThanAHeldUpdate) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    LineArbiter arbiter(kHoldNs, 256);
    std::map<std::uint64_t, std::int64_t> pending;  // The first arrival of each sequence that is not yet delivered.
    std::uint64_t next_sequence = 1;
    const auto take_messages = [&](std::int64_t scanned_ns) {
      while (const FeedBatch* message = arbiter.take_message(scanned_ns)) {
        if (message->first_sequence < next_sequence && message->updates.empty()) continue;
        ASSERT_GE(message->first_sequence, next_sequence);
        for (const auto& [sequence, time_ns] : pending) ASSERT_LE(message->arrival_time_ns, time_ns) << sequence;
        next_sequence = message->first_sequence;
        for (const Update& update : message->updates) {
          ASSERT_EQ(update.source_time_ns, next_sequence);
          ASSERT_EQ(pending.erase(next_sequence++), 1U);
        }
      }
    };
    std::set<std::uint64_t> received;
    for (const auto& [time_ns, first_sequence, count, line_index] : simulate_lines(random)) {
      for (std::uint64_t sequence = first_sequence; sequence < first_sequence + count; ++sequence) {
        if (received.insert(sequence).second) pending[sequence] = time_ns;
      }
      if (add_range(arbiter, 1, first_sequence, count, time_ns, time_ns, line_index) == Result::kRetry) {
        take_messages(time_ns);
        ASSERT_EQ(add_range(arbiter, 1, first_sequence, count, time_ns, time_ns, line_index), Result::kConsumed)
            << seed;
      }
      if (random() % 4 != 0) take_messages(time_ns);
    }
    take_messages(kSecondNs);
    ASSERT_FALSE(HasFailure()) << seed;
    ASSERT_THAT(pending, testing::IsEmpty()) << seed;
  }
}

}  // namespace
}  // namespace furlong
