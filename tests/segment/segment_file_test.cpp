#include "segment/segment_file.hpp"

#include <gmock/gmock.h>
#include <grp.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/ptrace.h>
#include <sys/stat.h>

#include <thread>

#include "furlong/subscriber.hpp"
#include "metrics/statistics_file.hpp"
#include "support/child_process.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

class SegmentFileTest : public testing::Test {
 protected:
  SegmentFileTest() {
    test_time_ns = TestHost::kStartTimeNs;
    model.begin_epoch(test_time_ns).publish(define_symbol(0, "IBM"), test_time_ns);
  }

  [[nodiscard]] SegmentFile open_writer() const { return SegmentFile::open_for_writer(options); }
  [[nodiscard]] Subscriber subscribe() const {
    return Subscriber({.stream = "test", .directory = options.directory, .clock = &get_test_time_ns});
  }
  void install_table(const SegmentFile& file) { ModelWriter(file.get_bytes()).install(model.get_current(), 1); }

  // Lets the subscriber look for the file again, and returns its status.
  static Status poll_later(Subscriber& subscriber) {
    struct {
      void on_status(Status) {}
    } handler;
    for (int poll_count = 0; poll_count < 3; ++poll_count) {
      test_time_ns += 20 * kMillisecondNs;
      subscriber.poll(handler);
    }
    return subscriber.get_status();
  }

  template <typename Value>
  void overwrite_field(std::size_t offset, Value value) const {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(offset)).write(reinterpret_cast<const char*>(&value), sizeof(value));
  }

  // Stores the checksums too, as a writer with that geometry would.
  void change_geometry(const std::function<void(SegmentGeometry&)>& change) const {
    const SegmentFile file = open_writer();
    SegmentGeometry geometry = file.get_view().get_geometry();
    change(geometry);
    store_geometry(*reinterpret_cast<SegmentHeader*>(file.get_bytes().data()), geometry);
  }

  void expect_refusal_then_replacement(const testing::Matcher<std::string>& message) {
    EXPECT_THAT([&] { return subscribe(); }, ThrowsMessage<std::runtime_error>(AllOf(message, HasSubstr(path))));
    install_table(open_writer());
    Subscriber subscriber = subscribe();
    EXPECT_EQ(poll_later(subscriber), Status::kLive);
  }

  TemporaryDirectory directory;
  SegmentFile::WriterOptions options{directory.get_path("host"), "test", 16, 4, 3600 * kSecondNs};
  std::string path = get_stream_path(options.directory, "test", ".segment");
  StreamModel model;
};

TEST_F(SegmentFileTest, SubscriberMayStartBeforeWriter) {
  Subscriber subscriber = subscribe();
  EXPECT_EQ(poll_later(subscriber), Status::kStale);
  EXPECT_THAT(subscriber.describe_staleness(), HasSubstr("no segment: path=" + path));
  test_time_ns += kSecondNs;
  EXPECT_EQ(poll_later(subscriber), Status::kBlind);
  install_table(open_writer());
  EXPECT_EQ(poll_later(subscriber), Status::kLive);
}

TEST_F(SegmentFileTest, SecondWriterIsRefusedUntilFirstEnds) {
  {
    const SegmentFile first = open_writer();
    options.ring_slots *= 2;
    EXPECT_THAT([&] { return open_writer(); }, ThrowsMessage<std::runtime_error>(HasSubstr("already has a writer")));
    EXPECT_TRUE(first.is_current());
  }
  EXPECT_NO_THROW(static_cast<void>(open_writer()));
}

TEST_F(SegmentFileTest, WriterKeepsFileOnlyOfSameGeometry) {
  install_table(open_writer());
  const SegmentFile reader = SegmentFile::open_for_reader(options.directory, "test").value();
  EXPECT_EQ(SegmentWriter(open_writer().get_bytes()).get_state().next_sequence, 2U);
  EXPECT_TRUE(reader.is_current());
  ++options.max_instruments;
  EXPECT_EQ(SegmentWriter(open_writer().get_bytes()).get_state().epoch, Epoch{});
  EXPECT_FALSE(reader.is_current());
}

TEST_F(SegmentFileTest, SubscriberSurvivesWipedDirectory) {
  options.max_age_ns = 500 * kMillisecondNs;
  install_table(open_writer());
  Subscriber subscriber = subscribe();
  ASSERT_EQ(poll_later(subscriber), Status::kLive);
  std::filesystem::remove_all(options.directory);
  test_time_ns += options.max_age_ns;
  EXPECT_EQ(poll_later(subscriber), Status::kStale);
  model.begin_epoch(test_time_ns).publish(define_symbol(3, "BAC"), test_time_ns);
  install_table(open_writer());
  EXPECT_EQ(poll_later(subscriber), Status::kLive);
  EXPECT_TRUE(subscriber.find_instrument("BAC"));
  EXPECT_EQ(read_statistics(options.directory, "test").size(), 1U);
}

TEST_F(SegmentFileTest, OtherFormatVersionIsErrorWithBothVersions) {
  Subscriber early_subscriber = subscribe();
  install_table(open_writer());
  overwrite_field(offsetof(SegmentGeometry, format_version), std::uint32_t{99});
  const std::string versions = "segment_version=99 supported_version=" + std::to_string(kSegmentFormatVersion);
  EXPECT_EQ(poll_later(early_subscriber), Status::kStale);
  EXPECT_THAT(early_subscriber.describe_staleness(), HasSubstr(versions));
  expect_refusal_then_replacement(HasSubstr(versions));
  EXPECT_EQ(poll_later(early_subscriber), Status::kLive);
}

TEST_F(SegmentFileTest, DamagedFileIsRefusedByReadersAndReplacedByWriter) {
  install_table(open_writer());
  overwrite_field(offsetof(SegmentGeometry, magic), std::uint64_t{0});
  expect_refusal_then_replacement(HasSubstr("magic"));
  overwrite_field(offsetof(SegmentGeometry, stream_id), std::uint64_t{1});
  expect_refusal_then_replacement(HasSubstr("geometry_checksum"));
  overwrite_field(offsetof(StoredGeometry, geometry_checksum), std::uint64_t{1});
  expect_refusal_then_replacement(HasSubstr("geometry_checksum"));
  change_geometry([](SegmentGeometry& geometry) { geometry.stream_id = 1; });
  expect_refusal_then_replacement(HasSubstr("another stream"));
  overwrite_field(offsetof(SegmentGeometry, ring_slots), std::uint64_t{17});
  expect_refusal_then_replacement(HasSubstr("ring_slots=17"));
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  expect_refusal_then_replacement(HasSubstr("truncated"));
  std::filesystem::resize_file(path, 0);
  expect_refusal_then_replacement(HasSubstr("not a Furlong segment"));
  chmod(path.c_str(), 0666);
  expect_refusal_then_replacement(HasSubstr("world-writable"));
}

TEST_F(SegmentFileTest, SegmentOnAnotherClockIsNeverLive) {
  if (read_clock_identity().boot_id == 0 || read_clock_identity().time_namespace_id == 0) {
    GTEST_SKIP() << "/proc does not identify the clock";
  }
  install_table(open_writer());
  change_geometry([](SegmentGeometry& geometry) { geometry.clock.boot_id = 1; });
  Subscriber subscriber = subscribe();
  EXPECT_EQ(poll_later(subscriber), Status::kStale);
  install_table(open_writer());
  EXPECT_EQ(poll_later(subscriber), Status::kLive);
  change_geometry([](SegmentGeometry& geometry) { geometry.clock.time_namespace_id = 1; });
  EXPECT_THAT([&] { return subscribe(); }, ThrowsMessage<std::runtime_error>(HasSubstr("time namespace")));
}

TEST_F(SegmentFileTest, WriterDoesNotFollowSymbolicLink) {
  const std::string target = directory.write_file("target", "unrelated");
  std::filesystem::create_directories(options.directory);
  std::filesystem::create_symlink(target, path);
  std::filesystem::create_symlink(target, path + ".new");
  expect_refusal_then_replacement(HasSubstr("cannot open"));
  EXPECT_EQ(std::filesystem::file_size(target), 9U);
}

TEST_F(SegmentFileTest, BadOptionsAreRefusedBeforeAnyFileExists) {
  options.group = "no-such-group";
  EXPECT_THAT([&] { return open_writer(); }, ThrowsMessage<std::runtime_error>(HasSubstr("no-such-group")));
  options.ring_slots = 1000;
  EXPECT_THAT([&] { return open_writer(); }, ThrowsMessage<std::runtime_error>(HasSubstr("ring_slots=1000")));
  EXPECT_FALSE(std::filesystem::exists(options.directory));
}

TEST_F(SegmentFileTest, OthersHaveNoAccessWhateverTheUmask) {
  const mode_t previous_umask = umask(0);
  const SegmentFile file = open_writer();
  const Subscriber subscriber = subscribe();
  umask(previous_umask);
  using std::filesystem::perms;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(options.directory)) {
    EXPECT_EQ(entry.status().permissions() & perms::others_all, perms::none) << entry.path();
  }
  EXPECT_EQ(std::filesystem::status(path).permissions() & perms::group_all, perms::group_read);
}

TEST_F(SegmentFileTest, OnlyMembersOfSegmentGroupCanSubscribe) {
  constexpr uid_t kUnprivilegedId = 65534;
  install_table(open_writer());
  for (const std::string& parent : {directory.get_path(), options.directory}) chmod(parent.c_str(), 0755);
  const auto become_user = [&](gid_t group_id) {
    if (setgroups(0, nullptr) != 0 || setgid(group_id) != 0 || setuid(kUnprivilegedId) != 0 ||
        access(options.directory.c_str(), X_OK) != 0) {
      _exit(ChildProcess::kSkippedStatus);
    }
  };
  const int member_status = ChildProcess([&] {
                              become_user(getegid());
                              Subscriber subscriber = subscribe();
                              EXPECT_EQ(poll_later(subscriber), Status::kLive);
                              EXPECT_EQ(read_statistics(options.directory, "test").size(), 1U);
                              EXPECT_THROW(static_cast<void>(open_writer()), std::runtime_error);
                            }).wait_for_exit();
  if (member_status == ChildProcess::kSkippedStatus) GTEST_SKIP() << "needs the right to change its user id";
  EXPECT_EQ(member_status, 0);
  ChildProcess outsider([&] {
    become_user(kUnprivilegedId);
    EXPECT_THAT([&] { return subscribe(); }, ThrowsMessage<std::runtime_error>(HasSubstr("segment_group")));
  });
  EXPECT_EQ(outsider.wait_for_exit(), 0);
}

TEST_F(SegmentFileTest, StatisticsOfKilledSubscriberDisappear) {
  const SegmentFile file = open_writer();
  {
    ChildProcess child([&] {
      const Subscriber subscriber = subscribe();
      raise(SIGSTOP);
    });
    ASSERT_TRUE(WIFSTOPPED(child.wait_for_change()));
    EXPECT_THAT(read_statistics(options.directory, "test"),
                testing::ElementsAre(testing::Field(&ProcessStatistics::process_id, child.get_id())));
  }
  EXPECT_THAT(read_statistics(options.directory, "test"), testing::IsEmpty());
  EXPECT_TRUE(std::filesystem::is_empty(get_stream_path(options.directory, "test", ".statistics")));
}

// Gives the calling process its own tmpfs at `directory`, or exits with kSkippedStatus.
void mount_private_tmpfs(const std::string& directory, const char* mount_options) {
  const std::string user_map = "0 " + std::to_string(geteuid()) + " 1";
  const std::string group_map = "0 " + std::to_string(getegid()) + " 1";
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) _exit(ChildProcess::kSkippedStatus);
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << user_map;
  std::ofstream("/proc/self/gid_map") << group_map;
  if (mount("tmpfs", directory.c_str(), "tmpfs", 0, mount_options) != 0) _exit(ChildProcess::kSkippedStatus);
}

TEST_F(SegmentFileTest, FilesystemTooSmallIsStartUpErrorWithPathAndSize) {
  ChildProcess child([&] {
    mount_private_tmpfs(directory.get_path(), "size=16m");
    options.ring_slots = 1U << 20U;
    const std::size_t size = get_segment_size({.max_instruments = 4, .ring_slots = options.ring_slots});
    EXPECT_THAT(
        [&] { return open_writer(); },
        ThrowsMessage<std::runtime_error>(AllOf(HasSubstr(path), HasSubstr("required_bytes=" + std::to_string(size)))));
    options.ring_slots = 16;
    const SegmentFile file = open_writer();

    // Once the filesystem is full, no access raises SIGBUS, and a subscriber does without its statistics file.
    static_cast<void>(directory.write_file("filler", std::string(16U << 20U, 'x')));
    install_table(file);
    Subscriber subscriber = subscribe();
    EXPECT_EQ(poll_later(subscriber), Status::kLive);
  });
  const int status = child.wait_for_exit();
  if (status == ChildProcess::kSkippedStatus) GTEST_SKIP() << "needs a user namespace that can mount a tmpfs";
  EXPECT_EQ(status, 0);
}

TEST_F(SegmentFileTest, WriterWaitsUntilAReaderUnmapsTheRemovedSegment) {
  ChildProcess child([&] {
    mount_private_tmpfs(directory.get_path(), "size=16m");
    options.ring_slots = 1U << 17U;
    static_cast<void>(open_writer());
    auto reader_file = SegmentFile::open_for_reader(options.directory, "test");
    std::filesystem::remove(path);
    const std::jthread reader([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      reader_file.reset();
    });
    EXPECT_TRUE(open_writer().is_current());
  });
  const int status = child.wait_for_exit();
  if (status == ChildProcess::kSkippedStatus) GTEST_SKIP() << "needs a user namespace that can mount a tmpfs";
  EXPECT_EQ(status, 0);
}

TEST_F(SegmentFileTest, ReaderThatKeepsTheOldSegmentMappedDoesNotStopTheWriter) {
  ChildProcess child([&] {
    mount_private_tmpfs(directory.get_path(), "size=12m");
    options.ring_slots = 1U << 17U;
    install_table(open_writer());
    Subscriber stalled_subscriber = subscribe();
    EXPECT_EQ(poll_later(stalled_subscriber), Status::kLive);
    const auto stalled_file = SegmentFile::open_for_reader(options.directory, "test");
    const FeedPosition position = stalled_file->get_view().read_last_state().get_feed_position();
    ++options.max_instruments;
    const SegmentFile file = open_writer();
    EXPECT_EQ(file.get_view().get_geometry().max_instruments, options.max_instruments);
    EXPECT_FALSE(stalled_file->get_view().read_head());
    EXPECT_EQ(stalled_file->get_view().read_last_state().get_feed_position(), position);

    // A read of the old segment's holes then has no page to allocate.
    static_cast<void>(directory.write_file("filler", std::string(12U << 20U, 'x')));
    model.get_current().publish(define_symbol(4, "BAC"), test_time_ns);
    ModelWriter(file.get_bytes()).install(model.get_current(), 2);
    EXPECT_EQ(poll_later(stalled_subscriber), Status::kLive);
    EXPECT_TRUE(stalled_subscriber.find_instrument("BAC"));
  });
  const int status = child.wait_for_exit();
  if (status == ChildProcess::kSkippedStatus) GTEST_SKIP() << "needs a user namespace that can mount a tmpfs";
  EXPECT_EQ(status, 0);
}

enum class TraceResult : std::uint8_t { kKilled, kCompleted, kUnsupported };

// Kills a child that runs `run` at its `stop_count`th entry to or return from a system call.
template <typename Run>
TraceResult kill_at_system_call(int stop_count, const Run& run) {
  ChildProcess child([&] {
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) _exit(ChildProcess::kSkippedStatus);
    raise(SIGSTOP);
    run();
  });
  if (!WIFSTOPPED(child.wait_for_change())) return TraceResult::kUnsupported;
  for (int index = 0; index < stop_count; ++index) {
    ptrace(PTRACE_SYSCALL, child.get_id(), nullptr, nullptr);
    if (!WIFSTOPPED(child.wait_for_change())) return TraceResult::kCompleted;
  }
  return TraceResult::kKilled;
}

TEST_F(SegmentFileTest, CreatorKilledAtAnySystemCallNeedsNoCleanUp) {
  for (const bool replaces_segment : {false, true}) {
    int stop_count = 0;
    for (TraceResult result = TraceResult::kKilled; result == TraceResult::kKilled; ++stop_count) {
      SCOPED_TRACE("replaces_segment=" + std::to_string(replaces_segment) +
                   " stop_count=" + std::to_string(stop_count));
      std::filesystem::remove_all(options.directory);
      if (replaces_segment) static_cast<void>(open_writer());
      ++options.max_instruments;
      result = kill_at_system_call(stop_count, [&] { return open_writer(); });
      if (result == TraceResult::kUnsupported) GTEST_SKIP() << "needs ptrace";
      Subscriber subscriber = subscribe();
      ASSERT_EQ(poll_later(subscriber), Status::kStale);
      install_table(open_writer());
      ASSERT_EQ(poll_later(subscriber), Status::kLive);
      ASSERT_FALSE(std::filesystem::exists(path + ".new"));
    }
    EXPECT_GT(stop_count, 30);
  }
}

}  // namespace
}  // namespace furlong::test_support
