// A mapping keeps a removed segment's memory allocated, so a subscriber must give it up.

#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "client/subscriber_fixture.hpp"
#include "support/temporary_directory.hpp"

namespace furlong::test_support {
namespace {

// The parameter is max_age_ns. With a long one, the subscriber is still live when its segment is removed.
class RemovedSegment : public testing::TestWithParam<std::int64_t> {
 protected:
  RemovedSegment() {
    test_time_ns = TestHost::kStartTimeNs;
    start_writer();
    poll_later();
  }

  void start_writer() {
    file = SegmentFile::open_for_writer({directory.get_path(), "test", 64, 8, GetParam()});
    writer.emplace(file->get_bytes()).install(model.begin_epoch(test_time_ns), 0);
  }
  void stop_writer() {
    writer.reset();
    file.reset();
  }
  Status poll_later() {
    for (int round = 0; round < 3; ++round) {
      test_time_ns += 10 * kMillisecondNs;
      if (writer) {
        writer->get_writer().append_heartbeat(test_time_ns);
        writer->get_writer().commit();
      }
      log.drain(subscriber);
    }
    return subscriber.get_status();
  }
  Status install_state(const StreamPosition& position) {
    writer->get_writer().install(position, {}, {0, -kNoTimeNs, 0}, 0, {}, detail::UserValueTable(0, 0));
    return poll_later();
  }
  Status install_session(std::uint64_t session_id, std::uint64_t generation) {
    return install_state(
        {.epoch = {++epoch_counter}, .next_sequence = 9, .feed_generation = generation, .feed_session_id = session_id});
  }
  void replace_segment() {
    stop_writer();
    std::filesystem::remove(path);
    poll_later();
    start_writer();
  }
  [[nodiscard]] bool is_segment_mapped() const {
    return (std::ostringstream() << std::ifstream("/proc/self/maps").rdbuf()).str().find(path) != std::string::npos;
  }

  TemporaryDirectory directory;
  std::string path = directory.get_path("furlong-test.segment");
  StreamModel model;
  std::optional<SegmentFile> file;
  std::optional<ModelWriter> writer;
  Subscriber subscriber{{.stream = "test", .directory = directory.get_path(), .clock = &get_test_time_ns}};
  EventLog log;
  std::uint64_t epoch_counter = 100;
};

TEST_P(RemovedSegment, LowerGenerationOfTheNextOneMayNotGoBack) {
  ASSERT_EQ(install_session(2, 50), Status::kLive);
  replace_segment();
  EXPECT_NE(install_session(1, 0), Status::kLive);
  EXPECT_EQ(install_session(2, 0), Status::kLive);
}

TEST_P(RemovedSegment, ResetThatTheReaderHasFollowedDoesNotCountAgainInTheNextOne) {
  ASSERT_EQ(install_session(2, 51), Status::kLive);
  ASSERT_EQ(install_session(2, 52), Status::kLive);
  replace_segment();
  EXPECT_NE(install_session(1, 0), Status::kLive);
  EXPECT_NE(install_session(1, 51), Status::kLive);
  EXPECT_EQ(install_session(1, 53), Status::kLive);
}

// The publisher has lost the first reset, which a wall clock in the future numbered, and receives it after the second.
TEST_P(RemovedSegment, ResetBelowALostGenerationCountsAndThatOneDoesNotCountAgain) {
  ASSERT_EQ(install_session(3, 1000), Status::kLive);
  replace_segment();
  ASSERT_NE(install_session(2, 0), Status::kLive);
  ASSERT_EQ(install_session(2, 50), Status::kLive);
  EXPECT_NE(install_session(1, 1000), Status::kLive);
  EXPECT_THAT(subscriber.describe_staleness(), HasSubstr("furlong reset-feed"));
  EXPECT_EQ(install_session(2, 1000), Status::kLive);
  EXPECT_EQ(install_session(1, 1001), Status::kLive);
}

TEST_P(RemovedSegment, RepeatedGenerationMayNotGoBehindWhatTheReaderHasReadSinceItsLastCheck) {
  ASSERT_EQ(install_session(2, 50), Status::kLive);
  replace_segment();
  ASSERT_EQ(install_session(2, 0), Status::kLive);
  for (int count = 0; count < 5; ++count) writer->get_writer().append_update(make_invalidation(0, 0, 0), test_time_ns);
  writer->get_writer().commit();
  log.drain(subscriber);
  StreamPosition position{.epoch = {200}, .next_sequence = 12, .feed_generation = 50, .feed_session_id = 2};
  EXPECT_NE(install_state(position), Status::kLive);
  position.next_sequence = 14;
  EXPECT_EQ(install_state(position), Status::kLive);
}

TEST_P(RemovedSegment, IsUnmappedBeforeItsSuccessorExists) {
  stop_writer();
  poll_later();
  EXPECT_TRUE(is_segment_mapped());
  std::filesystem::remove(path);
  EXPECT_EQ(poll_later(), Status::kStale);
  EXPECT_FALSE(is_segment_mapped());
  EXPECT_THAT(subscriber.describe_staleness(), HasSubstr("no segment"));
  start_writer();
  EXPECT_EQ(poll_later(), Status::kLive);
}

TEST_P(RemovedSegment, IsReadWhileItsWriterRuns) {
  std::filesystem::remove(path);
  EXPECT_EQ(poll_later(), Status::kLive);
}

INSTANTIATE_TEST_SUITE_P(MaxAges, RemovedSegment, testing::Values(kMillisecondNs, 60 * kSecondNs));

}  // namespace
}  // namespace furlong::test_support
