// A source that restarts its numbering under the same session start. In the first run id 0 is IBM, and in the second
// it is BAC, so a bid of 50 in the first run's table is a wrong answer.

#include "feed/linked_admission_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

class ReusedSession : public LinkedAdmissionFixture {
 protected:
  static constexpr std::uint64_t kJoinSequence = 9;

  void send_first_run() {
    for (std::uint64_t sequence = 1; sequence < kJoinSequence; ++sequence)
      ASSERT_EQ(admit_message(sequence, make_opening(100)), kAccepted);
  }
  // Its messages below first_sequence are lost.
  void send_second_run(std::uint64_t first_sequence) {
    now_ns_ += kSecondNs;
    const Update definition = make_definition(0, 0, Symbol::parse("BAC").value_or(Symbol{}));
    for (std::uint64_t sequence = first_sequence; sequence <= kJoinSequence; ++sequence)
      static_cast<void>(admit_message(sequence, {sequence == 1 ? definition : make_bid(50)}));
  }
  void expect_open_bug() {
    test_support::expect_failure("joined-runs", [&] { EXPECT_NE(get_valid_bid(), 50); });
  }
};

TEST_F(ReusedSession, OneMessageBelowThePositionIsAConflict) {
  send_first_run();
  send_second_run(kJoinSequence - 1);
  EXPECT_TRUE(admission_.has_conflict());
  EXPECT_EQ(get_valid_bid(), 100);
}

TEST_F(ReusedSession, IsNotJoinedAtExactlyTheOldPosition) {
  send_first_run();
  send_second_run(kJoinSequence);
  expect_open_bug();
}

TEST_F(ReusedSession, IsNotJoinedToASnapshot) {
  ASSERT_EQ(admit_snapshot(kJoinSequence, make_opening(100)), kAccepted);
  send_second_run(1);
  EXPECT_TRUE(admission_.has_conflict());
  EXPECT_EQ(get_valid_bid(), 100);
}

TEST_F(ReusedSession, IsNotJoinedToASnapshotAheadOfTheLastMessage) {
  ASSERT_EQ(admit_message(1, make_opening(99)), kAccepted);
  ASSERT_EQ(admit_message(3, {}), kAccepted);
  ASSERT_EQ(admit_snapshot(kJoinSequence, make_opening(100)), kAccepted);
  send_second_run(kJoinSequence - 1);
  EXPECT_TRUE(admission_.has_conflict());
  EXPECT_EQ(get_valid_bid(), 100);
}

// The wall clock is wrong at the load, and then by an hour in either direction.
TEST_F(ReusedSession, LateRepeatOfASnapshotsMessageIsNoConflict) {
  constexpr std::int64_t kHourNs = 3600 * kSecondNs;
  const std::int64_t feed_time_ns = get_feed_time_ns();
  sink_.wall_error_ns = -kSecondNs;
  ASSERT_EQ(admit_snapshot(kJoinSequence, make_opening(100)), kAccepted);
  for (const std::int64_t wall_error_ns : {std::int64_t{0}, -kHourNs, kHourNs, std::int64_t{0}}) {
    now_ns_ += kSecondNs;
    sink_.wall_error_ns = wall_error_ns;
    EXPECT_EQ(admission_.admit_message({session_start_ns_, kJoinSequence - 1, feed_time_ns, now_ns_, {}}, now_ns_),
              kAccepted);
  }
  EXPECT_EQ(admit_message(kJoinSequence, {make_bid(101)}), kAccepted);
  EXPECT_EQ(get_valid_bid(), 101);
}

TEST_F(ReusedSession, IsNotJoinedToASnapshotWithAgesFromArrival) {
  sink_.config.feed_clock = FeedClock::kArrival;
  ASSERT_EQ(admit_snapshot(kJoinSequence, make_opening(100)), kAccepted);
  send_second_run(1);
  expect_open_bug();
}

}  // namespace
}  // namespace furlong
