#include "feed/live/session_clock.hpp"

#include "feed/trace_helpers.hpp"
#include "support/checking_feed_sink.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kHourNs = 3600 * kSecondNs;
constexpr std::int64_t kOffsetNs = CheckingFeedSink::kWallOffsetNs;

class SessionClockTest : public testing::Test {
 protected:
  SessionClock make_clock(const std::string& file_name = "session", FeedClock feed_clock = FeedClock::kProbed) {
    return {directory_.get_path(file_name), feed_clock, [this] { return wall_offset_ns_; }};
  }

  // The sender's wall clock steps, and its oscillator is 90 ppm slower than the publisher's.
  void expect_no_added_age(std::int64_t wall_correction_ppm) {
    CheckingFeedSink sink(1);
    sink.config.feed_clock = FeedClock::kProbed;
    SessionClock clock = make_clock();
    const std::int64_t start_ns = clock.start_session(sink.now_ns - sink.now_ns / kMillisecondNs * 90);
    const std::array updates{make_quote(0, 0, {1, 2, 1, 1})};
    std::uint64_t sequence = 0;
    for (const std::int64_t step_ns : {0L, -20 * kMillisecondNs, -kHourNs, 2 * kHourNs, -kSecondNs, -kHourNs}) {
      wall_offset_ns_ += step_ns;
      for (const std::int64_t end_ns = sink.now_ns + kHourNs; sink.now_ns < end_ns;
           sink.now_ns += 30 * kMillisecondNs) {
        wall_offset_ns_ += 30 * wall_correction_ppm;
        const std::int64_t sender_time_ns = sink.now_ns - sink.now_ns / kMillisecondNs * 90;
        const std::int64_t feed_time_ns = clock.get_feed_time_ns(sender_time_ns);
        sink.admission.add_clock_sample(
            {start_ns, sink.now_ns - 50 * kMicrosecondNs, sender_time_ns + clock.get_constant_offset_ns().value_or(0)});
        ASSERT_EQ(sink.admission.admit_batch({start_ns, ++sequence, feed_time_ns, sink.now_ns, updates}, sink.now_ns),
                  PublishResult::kAccepted);
        ASSERT_LE(sink.now_ns - sink.get_origin_time_ns(), 51 * kMicrosecondNs) << "step_ns=" << step_ns;
      }
    }
  }

  TemporaryDirectory directory_;
  std::int64_t wall_offset_ns_ = kOffsetNs;
};

TEST_F(SessionClockTest, ALaterProcessHasALaterStartAfterAStepBack) {
  EXPECT_EQ(make_clock().start_session(kSecondNs), kOffsetNs + kSecondNs);
  EXPECT_EQ(make_clock().start_session(kSecondNs), kOffsetNs + kSecondNs + 1);
  wall_offset_ns_ -= kHourNs;
  SessionClock clock = make_clock();
  EXPECT_EQ(clock.start_session(5 * kSecondNs), kOffsetNs + kSecondNs + 2);
  EXPECT_EQ(clock.get_feed_time_ns(9 * kSecondNs), kOffsetNs + 5 * kSecondNs + 2);
  EXPECT_EQ(make_clock().start_session(2 * kHourNs), kOffsetNs + kHourNs);
}

TEST_F(SessionClockTest, WorksWithoutAUsableFileAndFollowsNoLink) {
  const std::string target_path = directory_.write_file("target", "text");
  std::filesystem::create_symlink(target_path, directory_.get_path("link"));
  const std::string other_path = directory_.write_file("other", "the text of another file");
  for (const char* file_name : {"missing/session", "link", "other", "target"}) {
    SessionClock clock = make_clock(file_name);
    EXPECT_EQ(clock.start_session(0), kOffsetNs);
    EXPECT_EQ(clock.start_session(0), kOffsetNs + 1);
  }
  EXPECT_EQ(std::filesystem::file_size(target_path), 4U);
  EXPECT_EQ(std::ifstream(other_path).get(), 't');
}

TEST_F(SessionClockTest, NoStepOfASynchronizedWallClockAddsToTheAge) { expect_no_added_age(90); }

TEST_F(SessionClockTest, NoStepOfTheWallClockAddsToTheAge) { expect_no_added_age(0); }

TEST_F(SessionClockTest, ProbedClockFollowsNoChangeOfTheWallClock) {
  SessionClock clock = make_clock();
  EXPECT_EQ(clock.start_session(0), kOffsetNs);
  std::int64_t time_ns = 0;
  for (const std::int64_t error_ns : {kSecondNs, kMillisecondNs, -kMillisecondNs, -kHourNs}) {
    wall_offset_ns_ = kOffsetNs + error_ns;
    time_ns += 10 * kSecondNs;
    EXPECT_EQ(clock.get_feed_time_ns(time_ns), kOffsetNs + time_ns);
    EXPECT_EQ(clock.get_constant_offset_ns(), kOffsetNs);
  }
}

TEST_F(SessionClockTest, DeclaredClockIsTheRunningMaximumOfTheWallClockInEachSession) {
  SessionClock clock = make_clock("session", FeedClock::kDeclared);
  EXPECT_EQ(clock.start_session(0), kOffsetNs);
  EXPECT_EQ(clock.get_constant_offset_ns(), std::nullopt);
  wall_offset_ns_ += kSecondNs;
  EXPECT_EQ(clock.get_feed_time_ns(kSecondNs), kOffsetNs + 2 * kSecondNs);
  wall_offset_ns_ -= kHourNs;
  EXPECT_EQ(clock.get_feed_time_ns(2 * kSecondNs), kOffsetNs + 2 * kSecondNs);
  EXPECT_EQ(clock.start_session(3 * kSecondNs), kOffsetNs + 1);
  EXPECT_EQ(clock.get_feed_time_ns(3 * kSecondNs), wall_offset_ns_ + 3 * kSecondNs);
}

TEST_F(SessionClockTest, ProbedClockAdvancesAfterARebootWithASlowWallClock) {
  wall_offset_ns_ = kOffsetNs - 240 * kHourNs;
  EXPECT_EQ(make_clock().start_session(240 * kHourNs), kOffsetNs);
  wall_offset_ns_ = kOffsetNs - kHourNs;
  SessionClock clock = make_clock();
  EXPECT_EQ(clock.start_session(kSecondNs), kOffsetNs + 1);
  EXPECT_EQ(clock.get_feed_time_ns(4 * kSecondNs), kOffsetNs + 1 + 3 * kSecondNs);
}

TEST_F(SessionClockTest, ReadsAFileThatAlsoHasAnOffsetAndAFeedTime) {
  const std::array<std::int64_t, 3> record{kOffsetNs + kHourNs, kOffsetNs, kOffsetNs + 2 * kHourNs};
  static_cast<void>(
      directory_.write_file("session", std::string(reinterpret_cast<const char*>(record.data()), sizeof(record))));
  EXPECT_EQ(make_clock().start_session(0), kOffsetNs + kHourNs + 1);
}

}  // namespace
}  // namespace furlong
