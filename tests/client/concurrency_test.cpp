// Real threads and processes on this machine's own memory system.

#include <gtest/gtest.h>

#include <atomic>
#include <list>
#include <thread>

#include "support/checking_reader.hpp"
#include "support/child_process.hpp"
#include "support/random_feed.hpp"
#include "support/temporary_directory.hpp"

namespace furlong::test_support {
namespace {

constexpr std::int64_t kTimeoutNs = 120 * kSecondNs;

// The model is complete before any reader starts, so its origin times are old and max_age is long.
class Concurrency : public testing::Test {
 protected:
  void generate_epochs(std::uint64_t epoch_count, std::uint64_t update_count) {
    std::array feeds{RandomFeed(1, 5000, true), RandomFeed(1, 5000)};
    for (std::uint64_t index = 0; index < epoch_count; ++index) {
      EpochModel& epoch = model.begin_epoch(start_ns);
      while (epoch.get_last_sequence() < update_count) {
        RandomFeed& feed = feeds[(index + epoch.get_last_sequence() / 1000) % 2];
        epoch.publish(feed.generate_update(epoch), start_ns + static_cast<std::int64_t>(epoch.get_last_sequence()));
      }
    }
  }

  CheckingReader& add_reader(const std::vector<std::string>& symbols, std::unique_ptr<SegmentProvider> provider = {}) {
    const SubscriberOptions options{.stream = "test", .symbols = symbols, .directory = directory.get_path()};
    return readers.emplace_back(model, options, std::move(provider));
  }

  [[nodiscard]] SegmentFile open_writer(std::uint64_t ring_slots) const {
    return SegmentFile::open_for_writer({directory.get_path(), "test", ring_slots, RandomFeed::kInstrumentCount,
                                         3600 * kSecondNs, "", RandomFeed::kUserKindCount, RandomFeed::kBookDepth});
  }

  template <typename Condition>
  bool poll_until(CheckingReader& reader, const Condition& is_done) const {
    while (!is_done() && reader.get_violation().empty() && get_time_ns() < start_ns + kTimeoutNs) {
      if (reader.poll() == 0) std::this_thread::yield();
    }
    return is_done();
  }

  const std::int64_t start_ns = get_time_ns();
  TemporaryDirectory directory;
  StreamModel model;
  std::list<CheckingReader> readers;
};

TEST_F(Concurrency, ReadersAreExactWhileWriterLapsThem) {
  generate_epochs(20, 10'000);
  const SegmentFile file = open_writer(128);
  // ThreadSanitizer compares virtual addresses, so these two use the writer's mapping.
  add_reader({}, std::make_unique<FixedSegmentProvider>(file.get_bytes()));
  add_reader({"S0", "S1", "S2"}, std::make_unique<FixedSegmentProvider>(file.get_bytes()));
  add_reader({"S3"});
  std::atomic<std::uint64_t> first_reader_sequence = 0;
  {
    std::vector<std::jthread> threads;
    for (CheckingReader& reader : readers) {
      threads.emplace_back([&] {
        EXPECT_TRUE(poll_until(reader, [&] {
          if (&reader == &readers.front()) first_reader_sequence = reader.get_subscriber().get_sequence();
          return reader.is_at_end_of(model.get_current());
        }));
      });
    }
    ModelWriter writer(file.get_bytes());
    std::minstd_rand random(1);
    for (const EpochModel& epoch : model.get_epochs()) {
      writer.install(epoch, 0);
      while (writer.get_sequence() < epoch.get_last_sequence()) {
        writer.commit_until(std::min(epoch.get_last_sequence(), writer.get_sequence() + 1 + random() % 8));
        // Readers that are always lapped would never race with the writer in a slot.
        const std::int64_t deadline_ns = random() % 32 == 0 ? get_time_ns() + kMillisecondNs : 0;
        while (get_time_ns() < deadline_ns && first_reader_sequence != writer.get_sequence()) std::this_thread::yield();
      }
    }
  }
  for (const CheckingReader& reader : readers) EXPECT_EQ(reader.get_violation(), "");
  EXPECT_GT(readers.front().get_update_count(), 0U);
  EXPECT_GT(readers.front().get_gap_count(GapCause::kLapped), 0U);
}

TEST_F(Concurrency, ReaderSurvivesWriterProcessesKilledWhileWriting) {
  constexpr std::uint64_t kRoundCount = 30;
  constexpr std::uint64_t kUpdatesPerRound = 5000;
  generate_epochs(1, kRoundCount * kUpdatesPerRound);
  const EpochModel& epoch = model.get_current();
  CheckingReader& reader = add_reader({});
  for (std::uint64_t round = 0; round < kRoundCount; ++round) {
    const std::uint64_t first_sequence = round * kUpdatesPerRound;
    const ChildProcess child([&] {
      const SegmentFile file = open_writer(256);
      ModelWriter writer(file.get_bytes());
      writer.install(epoch, first_sequence);
      while (writer.get_sequence() < first_sequence + kUpdatesPerRound) writer.commit_until(writer.get_sequence() + 1);
      for (;;) writer.get_writer().append_heartbeat(writer.get_writer().get_state().origin_time_ns);
    });
    ASSERT_TRUE(poll_until(reader, [&] { return reader.get_subscriber().get_sequence() > first_sequence; }))
        << reader.get_violation();
  }
  const SegmentFile file = open_writer(256);
  ModelWriter writer(file.get_bytes());
  if (!writer.get_writer().has_table()) {
    ASSERT_TRUE(poll_until(reader, [&] { return reader.get_subscriber().get_status() != Status::kLive; }));
  }
  writer.install(epoch, epoch.get_last_sequence());
  EXPECT_TRUE(poll_until(reader, [&] { return reader.is_at_end_of(epoch); }));
  EXPECT_EQ(reader.get_subscriber().get_status(), Status::kLive);
  EXPECT_EQ(reader.get_violation(), "");
}

// Each child is killed by SIGALRM, at any instruction of a write. A new reader then checks the table.
TEST_F(Concurrency, SuccessorOfAKilledWriterHasTheExactTableOrNone) {
  generate_epochs(1, 300'000);
  const EpochModel& epoch = model.get_current();
  std::uint64_t resume_count = 0;
  for (std::uint64_t round = 0; round < 300; ++round) {
    ChildProcess child([&] {
      const SegmentFile file = open_writer(4096);
      ModelWriter writer(file.get_bytes());
      writer.resume_or_install(epoch);
      ualarm(20 + round % 100, 0);
      while (true) writer.commit_until(std::min(epoch.get_last_sequence(), writer.get_sequence() + 1 + round % 8));
    });
    ASSERT_EQ(child.wait_for_exit(), 128 + SIGALRM);
    const SegmentFile file = open_writer(4096);
    ModelWriter writer(file.get_bytes());
    resume_count += writer.get_writer().has_table() ? 1 : 0;
    writer.resume_or_install(epoch);
    CheckingReader& reader = add_reader({});
    ASSERT_TRUE(poll_until(reader, [&] { return reader.get_subscriber().get_status() == Status::kLive; }));
    ASSERT_EQ(reader.get_subscriber().get_sequence(), writer.get_sequence());
    ASSERT_EQ(reader.get_violation(), "");
    readers.clear();
  }
  EXPECT_GT(resume_count, 0U);
}

}  // namespace
}  // namespace furlong::test_support
