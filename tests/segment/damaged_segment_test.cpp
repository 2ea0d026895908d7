#include <gtest/gtest.h>

#include "support/checking_reader.hpp"
#include "support/temporary_directory.hpp"

namespace furlong::test_support {
namespace {

constexpr std::uint64_t kMarker = 0x12'3456'789A;

// The table, the user values and the former symbols follow the ring, so the last copy of a value is theirs.
template <typename Value>
std::span<std::byte> find_last_copy(std::span<std::byte> memory, const Value& value) {
  return std::ranges::find_end(memory, std::as_bytes(std::span(&value, 1)));
}

class DamagedTable : public testing::Test {
 protected:
  DamagedTable() {
    host_.publish(define_symbol(0, "FORMER"));
    host_.publish(make_trade(0, 1, {100, 1}));
    host_.publish(define_symbol(0, "IBM"));
    host_.publish(make_trade(0, 2, {100, 1}));
    host_.publish_quotes(0, 3);
    host_.publish(make_user_update(0, 3, 0, kMarker));
    host_.get_writer().flush_table();
  }

  void expect_each_bit_checked(std::span<std::byte> part) {
    ASSERT_FALSE(part.empty());
    const std::vector<std::byte> intact_bytes(host_.get_bytes().begin(), host_.get_bytes().end());
    for (std::size_t bit_index = 0; bit_index < 8 * part.size(); ++bit_index) {
      part[bit_index / 8] ^= std::byte{1} << bit_index % 8;
      host_.restart_writer();
      ASSERT_FALSE(host_.get_writer().has_table()) << "bit_index=" << bit_index;
      std::ranges::copy(intact_bytes, host_.get_bytes().begin());
    }
    host_.restart_writer();
    EXPECT_TRUE(host_.get_writer().has_table());
  }

  TestHost host_{{.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs, .user_kind_count = 1}};
};

TEST_F(DamagedTable, IsNotResumedWithAChangedEntry) {
  expect_each_bit_checked(find_last_copy(host_.get_bytes(), host_.get_writer().get_entry(0)));
}

TEST_F(DamagedTable, IsNotResumedWithAChangedUserValue) {
  expect_each_bit_checked(find_last_copy(host_.get_bytes(), kMarker));
}

TEST_F(DamagedTable, IsNotResumedWithAChangedFormerSymbol) {
  ASSERT_EQ(host_.get_writer().get_former_symbols().size(), 1U);
  expect_each_bit_checked(find_last_copy(host_.get_bytes(), host_.get_writer().get_former_symbols().front()));
}

TEST_F(DamagedTable, IsNotResumedAfterLaterUpdatesOfOtherFields) {
  find_last_copy(host_.get_bytes(), host_.get_writer().get_entry(0))[offsetof(InstrumentState, volume)] ^= std::byte{4};
  host_.publish_quotes(0, 1);
  host_.get_writer().stop();
  host_.restart_writer();
  EXPECT_FALSE(host_.get_writer().has_table());
}

TEST_F(DamagedTable, IsExactOnceAnUpdateHasOverwrittenTheDamage) {
  const std::span<std::byte> entry = find_last_copy(host_.get_bytes(), host_.get_writer().get_entry(0));
  entry[offsetof(InstrumentState, volume)] ^= std::byte{4};
  entry[offsetof(InstrumentState, quote)] ^= std::byte{4};
  host_.publish(make_trade(0, 4, {100, 1}));
  host_.publish_quotes(0, 1);
  host_.get_writer().flush_table();
  EXPECT_TRUE(host_.get_writer().has_intact_table());
  CheckingReader reader(host_, {});
  reader.catch_up(host_.get_epoch());
  EXPECT_EQ(reader.get_violation(), "");
}

// Changes one bit of a word in the header between two writers, and returns the surviving reader's violation.
std::string restart_with_damage(std::uint64_t& (*select_word)(SegmentHeader&), unsigned bit_index) {
  const TemporaryDirectory directory;
  const SegmentFile::WriterOptions options{directory.get_path("host"), "test", 64, 4, 3600 * kSecondNs};
  test_time_ns = TestHost::kStartTimeNs;
  StreamModel model;
  EpochModel& epoch = model.begin_epoch(test_time_ns);
  epoch.publish(define_symbol(0, "IBM"), test_time_ns);
  CheckingReader reader(model, {.stream = "test", .clock = &get_test_time_ns},
                        std::make_unique<FileSegmentProvider>(options.directory, "test"));
  {
    const SegmentFile file = SegmentFile::open_for_writer(options);
    ModelWriter(file.get_bytes()).install(epoch, 1);
    reader.catch_up(epoch);
    select_word(*reinterpret_cast<SegmentHeader*>(file.get_bytes().data())) ^= std::uint64_t{1} << bit_index;
  }
  const SegmentFile file = SegmentFile::open_for_writer(options);
  ModelWriter writer(file.get_bytes());
  if (!writer.get_writer().has_table()) writer.install(epoch, 1);
  if (writer.get_writer().get_state().epoch != epoch.get_epoch()) return "the writer resumed a damaged epoch";
  writer.resume_or_install(epoch);
  epoch.publish(make_distinct_quote(0, 1), ++test_time_ns);
  writer.commit_until(2);
  reader.catch_up(epoch);
  return reader.get_violation();
}

TEST(DamagedHeader, CursorDoesNotBlindASurvivingReader) {
  for (unsigned bit_index = 0; bit_index < 64; ++bit_index) {
    EXPECT_EQ(restart_with_damage(
                  [](SegmentHeader & header) -> auto& { return header.cursor; }, bit_index),
              "")
        << "bit_index=" << bit_index;
  }
}

TEST(DamagedHeader, CheckpointIsNotResumed) {
  const auto select_epoch_counter = [](SegmentHeader & header) -> auto& {
    return header.checkpoints[header.checkpoint_number % 2].words[0];
  };
  EXPECT_EQ(restart_with_damage(select_epoch_counter, 20), "");
}

}  // namespace
}  // namespace furlong::test_support
