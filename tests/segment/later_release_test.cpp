// This build's subscriber and writer beside the writers in later_release/.

#include <gtest/gtest.h>

#include "segment/later_release/shared_stream.hpp"
#include "support/checking_reader.hpp"
#include "support/child_process.hpp"
#include "support/temporary_directory.hpp"

namespace furlong::test_support {
namespace {

// The parameter is the readers' list of symbols.
class LaterRelease : public testing::TestWithParam<std::vector<std::string>> {
 protected:
  int run_later_writer(const char* path, std::uint64_t last_sequence) const {
    return ChildProcess([&] { execl(path, path, directory_.c_str(), std::to_string(last_sequence).c_str(), nullptr); })
        .wait_for_exit();
  }
  bool run_own_writer(std::uint64_t last_sequence) const {
    return stream_.write_until(last_sequence, [](SegmentWriter& /*writer*/) {});
  }
  SegmentFile open_segment() const { return SegmentFile::open_for_reader(directory_, "test").value(); }

  CheckingReader make_reader() const {
    return {stream_.get_model(),
            {.stream = "test", .symbols = GetParam(), .clock = &get_test_time_ns},
            std::make_unique<FileSegmentProvider>(directory_, "test")};
  }
  static void expect_exact_at(CheckingReader& reader, std::uint64_t sequence) {
    for (int poll_count = 0; poll_count < 1000; ++poll_count, test_time_ns += kMillisecondNs) reader.poll();
    EXPECT_EQ(reader.get_subscriber().get_sequence(), sequence);
    EXPECT_EQ(reader.get_violation(), "");
    EXPECT_EQ(reader.get_gap_count(GapCause::kLapped), 0U);
    EXPECT_EQ(reader.get_gap_count(GapCause::kHostRecovery), 0U);
  }

  TemporaryDirectory temporary_directory_;
  std::string directory_ = temporary_directory_.get_path("host");
  SharedStream stream_{directory_};
};

TEST_P(LaterRelease, SubscriberReadsLargerStructsAndSkipsUnknownRegionsAndRecords) {
  ASSERT_EQ(run_later_writer(LARGER_WRITER_PATH, 1000), kInstalledStatus);
  const SegmentFile file = open_segment();
  const RegionList regions = reinterpret_cast<const SegmentHeader*>(file.get_bytes().data())->regions;
  const RegionList planned = plan_regions(file.get_view().get_geometry());
  ASSERT_EQ(regions[0].kind, RegionKind{100});
  ASSERT_GT(regions[3].element_size, planned[2].element_size);
  ASSERT_GT(regions[4].stride, planned[3].stride);
  ASSERT_GT(file.get_view().read_checkpoint().value().former_symbol_count, 1U);
  EXPECT_TRUE(file.get_view().has_intact_table());

  CheckingReader reader = make_reader();
  expect_exact_at(reader, 1000);
  ASSERT_EQ(run_later_writer(LARGER_WRITER_PATH, 2000), kResumedStatus);
  expect_exact_at(reader, 2000);
}

TEST_P(LaterRelease, UpgradeAndDowngradeOfTheWriterCostASubscriberNoUpdate) {
  ASSERT_FALSE(run_own_writer(1000));
  CheckingReader reader = make_reader();
  expect_exact_at(reader, 1000);
  const SegmentFile file = open_segment();
  const Region table = plan_regions(file.get_view().get_geometry())[2];
  const auto& entry = *reinterpret_cast<const TableEntry*>(&file.get_bytes()[table.offset]);

  ASSERT_EQ(run_later_writer(SAME_SIZE_WRITER_PATH, 2000), kResumedStatus);
  EXPECT_EQ(entry.last_spare_word, 7U);
  expect_exact_at(reader, 2000);
  CheckingReader late_reader = make_reader();
  expect_exact_at(late_reader, 2000);

  ASSERT_TRUE(run_own_writer(3000));
  EXPECT_EQ(entry.last_spare_word, 0U);  // No reader of the later release takes an old value for a current one.
  expect_exact_at(reader, 3000);
  expect_exact_at(late_reader, 3000);
  EXPECT_TRUE(file.is_current());
}

TEST_P(LaterRelease, WriterReplacesASegmentWithOtherRegions) {
  ASSERT_EQ(run_later_writer(LARGER_WRITER_PATH, 1000), kInstalledStatus);
  const SegmentFile file = open_segment();
  EXPECT_FALSE(run_own_writer(1000));
  EXPECT_FALSE(file.is_current());
  CheckingReader reader = make_reader();
  expect_exact_at(reader, 1000);
}

INSTANTIATE_TEST_SUITE_P(, LaterRelease,
                         testing::Values(std::vector<std::string>{}, std::vector<std::string>{"S1", "S2", "S3"}));

// Programs of this release have these offsets compiled in.
TEST(SegmentHeader, HasTheDocumentedOffsets) {
  const SegmentHeader header{};
  const auto get_offset = [&](const auto& field) {
    return reinterpret_cast<std::uintptr_t>(&field) - reinterpret_cast<std::uintptr_t>(&header);
  };
  EXPECT_EQ(get_offset(header.geometry_checksum), 240);
  EXPECT_EQ(get_offset(header.generation), 256);
  EXPECT_EQ(get_offset(header.cursor), 384);
  EXPECT_EQ(get_offset(header.checkpoint_number), 512);
  EXPECT_EQ(get_offset(header.symbol_change_position), 640);
  EXPECT_EQ(get_offset(header.regions), 768);
  EXPECT_EQ(get_offset(header.checkpoints[0]), 1280);
  EXPECT_EQ(get_offset(header.checkpoints[1]), 2304);
  EXPECT_EQ(get_offset(header.epoch_description), 3328);
  EXPECT_EQ(get_offset(header.change_log), 3584);
}

struct EarlierState {
  std::uint64_t first = 0;
};
struct LaterState {
  std::uint64_t first = 0;
  std::uint64_t second = 5;
};

TEST(CheckpointOfAnEarlierRelease, LeavesTheDefaultsOfLaterFields) {
  Checkpoint<LaterState> checkpoint{};
  checkpoint.write(1, {2, 3});
  auto earlier = std::bit_cast<Checkpoint<EarlierState>>(checkpoint);
  earlier.write(2, {4});
  std::optional<LaterState> state;
  ASSERT_TRUE(std::bit_cast<Checkpoint<LaterState>>(earlier).read(2, state));
  EXPECT_EQ(state.value().first, 4U);
  EXPECT_EQ(state.value().second, 5U);
}

}  // namespace
}  // namespace furlong::test_support
