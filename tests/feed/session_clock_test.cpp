#include "feed/live/session_clock.hpp"

#include "feed/trace_helpers.hpp"
#include "support/checking_feed_sink.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kHourNs = 3600 * kSecondNs;
constexpr std::int64_t kOffsetNs = CheckingFeedSink::kWallOffsetNs;

class SessionClockTest : public testing::Test {
 protected:
  SessionClock make_clock(const std::string& file_name = "session") {
    return {directory_.get_path(file_name), ClusterConfig().clock_drift_ppm / 2, [this] { return wall_offset_ns_; }};
  }

  // The sender's wall clock steps, and its oscillator is 90 ppm slower than the publisher's.
  void expect_no_added_age(std::int64_t wall_correction_ppm) {
    CheckingFeedSink sink(1);
    sink.config.feed_clock = FeedClock::kProbed;
    SessionClock clock = make_clock();
    const std::int64_t start_ns = clock.start_session(sink.now_ns);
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
            {start_ns, sink.now_ns - 50 * kMicrosecondNs, clock.get_bound().get_upper_bound_ns(sender_time_ns)});
        ASSERT_EQ(sink.admission.admit_batch({start_ns, ++sequence, feed_time_ns, sink.now_ns, updates}, sink.now_ns),
                  PublishResult::kAccepted);
        ASSERT_LE(sink.now_ns - sink.get_origin_time_ns(), 51 * kMicrosecondNs) << "step_ns=" << step_ns;
      }
    }
  }

  TemporaryDirectory directory_;
  std::int64_t wall_offset_ns_ = kOffsetNs;
};

TEST_F(SessionClockTest, ALaterProcessHasALaterStartAndContinuesTheClockAfterAStepBack) {
  EXPECT_EQ(make_clock().start_session(kSecondNs), kOffsetNs + kSecondNs);
  EXPECT_EQ(make_clock().start_session(kSecondNs), kOffsetNs + kSecondNs + 1);
  wall_offset_ns_ -= kHourNs;
  SessionClock clock = make_clock();
  EXPECT_EQ(clock.start_session(5 * kSecondNs), kOffsetNs + kSecondNs + 2);
  EXPECT_EQ(clock.get_feed_time_ns(5 * kSecondNs), kOffsetNs + 5 * kSecondNs);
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

TEST_F(SessionClockTest, FollowsASmallStepSlowlyAndALargeOneNotAtAll) {
  SessionClock clock = make_clock();
  EXPECT_EQ(clock.start_session(0), kOffsetNs);
  wall_offset_ns_ = kOffsetNs + kSecondNs;
  EXPECT_EQ(clock.get_feed_time_ns(kSecondNs), kOffsetNs + kSecondNs);
  wall_offset_ns_ = kOffsetNs + kMillisecondNs;
  EXPECT_EQ(clock.get_feed_time_ns(2 * kSecondNs), kOffsetNs + 2 * kSecondNs + 100 * kMicrosecondNs);
  EXPECT_EQ(clock.get_feed_time_ns(20 * kSecondNs), wall_offset_ns_ + 20 * kSecondNs);
  wall_offset_ns_ = kOffsetNs;
  EXPECT_EQ(clock.get_feed_time_ns(21 * kSecondNs), kOffsetNs + 21 * kSecondNs + 900 * kMicrosecondNs);
  EXPECT_EQ(clock.get_feed_time_ns(40 * kSecondNs), kOffsetNs + 40 * kSecondNs);
}

TEST_F(SessionClockTest, ALaterProcessContinuesTheClockAfterAStepBackWithinTheSession) {
  SessionClock first = make_clock();
  EXPECT_EQ(first.start_session(0), kOffsetNs);
  EXPECT_EQ(first.get_feed_time_ns(kHourNs), kOffsetNs + kHourNs);
  wall_offset_ns_ -= 2 * kSecondNs;
  SessionClock second = make_clock();
  EXPECT_GT(second.start_session(kHourNs + kSecondNs), kOffsetNs);
  EXPECT_EQ(second.get_feed_time_ns(kHourNs + kSecondNs), kOffsetNs + kHourNs + kSecondNs);
}

}  // namespace
}  // namespace furlong
