// A segment whose file loses its pages while subscribers map it.

#include <fcntl.h>
#include <sys/resource.h>

#include <csignal>
#include <filesystem>

#include "client/subscriber_fixture.hpp"
#include "support/checking_reader.hpp"
#include "support/child_process.hpp"
#include "support/temporary_directory.hpp"

namespace furlong::test_support {
namespace {

class TruncatedSegment : public testing::TestWithParam<std::size_t> {
 protected:
  TruncatedSegment() {
    test_time_ns = TestHost::kStartTimeNs;
    model.begin_epoch(test_time_ns).publish(define_symbol(0, "IBM"), test_time_ns);
  }

  SegmentFile open_writer() { return SegmentFile::open_for_writer({directory.get_path(), "test", 1024, 8, kSecondNs}); }
  Subscriber subscribe() { return Subscriber({.stream = "test", .directory = directory.get_path()}); }
  // Raises SIGBUS in a mapping that is no segment.
  void read_truncated_file() const {
    const rlimit core_limit{};
    setrlimit(RLIMIT_CORE, &core_limit);
    const std::string other_path = directory.write_file("other", "text");
    const Mapping mapping(FileDescriptor(open(other_path.c_str(), O_RDONLY)), 4, Mapping::Access::kReadOnly,
                          other_path);
    std::filesystem::resize_file(other_path, 0);
    _exit(*reinterpret_cast<const volatile std::uint8_t*>(mapping.get_bytes().data()));
  }

  TemporaryDirectory directory;
  std::string path = directory.get_path("furlong-test.segment");
  StreamModel model;
};

// The parameter is the file's new size.
TEST_P(TruncatedSegment, EndsNoProgramAndItsReaderFollowsTheNextWriter) {
  EpochModel& epoch = model.get_current();
  CheckingReader reader(model, {.stream = "test", .clock = &get_test_time_ns},
                        std::make_unique<FileSegmentProvider>(directory.get_path(), "test"));
  {
    const SegmentFile file = open_writer();
    ModelWriter writer(file.get_bytes());
    writer.install(epoch, 1);
    reader.catch_up(epoch);
    for (int index = 0; index < 200; ++index) epoch.publish(make_distinct_quote(0, index), ++test_time_ns);
    writer.commit_until(100);
    std::filesystem::resize_file(path, GetParam());
    writer.commit_until(200);
    EXPECT_FALSE(file.is_current());
    for (int poll_count = 0; poll_count < 30; ++poll_count, test_time_ns += kMillisecondNs) reader.poll();
  }
  const SegmentFile file = open_writer();
  ModelWriter(file.get_bytes()).install(epoch, epoch.get_last_sequence());
  reader.catch_up(epoch);
  EXPECT_EQ(reader.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Sizes, TruncatedSegment, testing::Values(0, 100, 4096, 5000, 70'000));

TEST_F(TruncatedSegment, ReaderKeepsItsFeedPosition) {
  EpochModel& epoch = model.get_current();
  for (int index = 0; index < 2; ++index) epoch.publish(make_distinct_quote(0, index), ++test_time_ns);
  for (const std::int64_t delay_ns :
       {std::int64_t{0}, 15 * kMillisecondNs}) {  // From the last update to the truncation.
    Subscriber subscriber({.stream = "test", .directory = directory.get_path(), .clock = &get_test_time_ns});
    const auto poll_for = [&](std::int64_t duration_ns) {
      for (const std::int64_t end_ns = test_time_ns + duration_ns; test_time_ns <= end_ns;
           test_time_ns += kMillisecondNs)
        EventLog().drain(subscriber);
      return subscriber.get_status();
    };
    {
      const SegmentFile file = open_writer();
      ModelWriter writer(file.get_bytes());
      writer.install(epoch, 1);
      ASSERT_EQ(poll_for(33 * kMillisecondNs), Status::kLive);
      writer.commit_until(3);
      poll_for(delay_ns);
      std::filesystem::resize_file(path, 0);
    }
    const SegmentFile file = open_writer();
    for (const std::uint64_t next_sequence : {3, 4}) {
      SegmentWriter(file.get_bytes())
          .install({.epoch = {100},
                    .next_sequence = next_sequence,
                    .origin_time_ns = test_time_ns,
                    .feed_session_id = epoch.get_epoch().counter},
                   {}, {0, -kNoTimeNs, 0}, 0);
      EXPECT_EQ(poll_for(40 * kMillisecondNs) == Status::kLive, next_sequence == 4) << "delay_ns=" << delay_ns;
    }
    std::filesystem::remove(path);
  }
}

// The updates follow the last checkpoint and are one message. A count of one message for each would be 19 too high.
TEST_F(TruncatedSegment, LiveReaderFollowsTheNextWriterAtItsExactFeedPosition) {
  constexpr std::uint64_t kUpdateCount = 20;
  Subscriber subscriber({.stream = "test", .directory = directory.get_path(), .clock = &get_test_time_ns});
  const auto poll_for = [&](std::int64_t duration_ns, auto write_records) {
    for (const std::int64_t end_ns = test_time_ns + duration_ns; test_time_ns <= end_ns;
         test_time_ns += kMillisecondNs) {
      write_records();
      EventLog().drain(subscriber);
    }
  };
  EpochModel& epoch = model.get_current();
  FeedPosition feed_position;
  {
    const SegmentFile file = open_writer();
    ModelWriter model_writer(file.get_bytes());
    model_writer.install(epoch, 1);
    SegmentWriter& writer = model_writer.get_writer();
    const auto write_heartbeat = [&] {
      writer.append_heartbeat(test_time_ns);
      writer.commit();
    };
    poll_for(30 * kMillisecondNs, write_heartbeat);
    const std::uint64_t first_feed_sequence = writer.get_state().get_feed_position().next_sequence;
    for (std::uint64_t index = 0; index < kUpdateCount; ++index) {
      Update update = make_distinct_quote(0, index);
      update.reserved = index + 1 == kUpdateCount ? 0 : kPartialStep;
      writer.append_update(update, test_time_ns);
    }
    poll_for(30 * kMillisecondNs, write_heartbeat);
    feed_position = writer.get_state().get_feed_position();
    ASSERT_EQ(feed_position.next_sequence, first_feed_sequence + 1);
    ASSERT_EQ(subscriber.get_status(), Status::kLive);
    ASSERT_EQ(subscriber.get_sequence(), 1 + kUpdateCount);
    std::filesystem::resize_file(path, 0);
  }
  const SegmentFile file = open_writer();
  const Epoch next_epoch{epoch.get_epoch().counter + 1};
  SegmentWriter(file.get_bytes())
      .install({.epoch = next_epoch,
                .next_sequence = feed_position.next_sequence,
                .origin_time_ns = test_time_ns,
                .feed_session_id = feed_position.session_id},
               {}, {0, -kNoTimeNs, 0}, 0);
  poll_for(40 * kMillisecondNs, [] {});
  EXPECT_EQ(subscriber.get_status(), Status::kLive);
  EXPECT_EQ(subscriber.get_epoch(), next_epoch);
}

TEST_F(TruncatedSegment, OtherBusErrorReachesTheProgramsHandler) {
  ChildProcess child([&] {
    static_cast<void>(std::signal(SIGBUS, [](int /*signal_number*/) { _exit(7); }));
    const SegmentFile file = open_writer();
    const Subscriber subscriber = subscribe();
    read_truncated_file();
  });
  EXPECT_EQ(child.wait_for_exit(), 7);
}

TEST_F(TruncatedSegment, OtherBusErrorEndsAProgramWithoutAHandler) {
  ChildProcess child([&] {
    static_cast<void>(std::signal(SIGBUS, SIG_DFL));  // A sanitizer has a handler.
    const SegmentFile file = open_writer();
    read_truncated_file();
  });
  const int status = child.wait_for_change();
  EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGBUS) << "status=" << status;
}

}  // namespace
}  // namespace furlong::test_support
