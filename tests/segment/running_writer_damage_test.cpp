// Damage to the segment of a running writer.

#include <gtest/gtest.h>

#include "support/checking_reader.hpp"

namespace furlong::test_support {
namespace {

constexpr std::uint64_t kRingSlots = 1024;
constexpr std::size_t kRingOffset = kSegmentHeaderSize;
constexpr std::size_t kIndexOffset = kRingOffset + kRingSlots * sizeof(Slot);
constexpr std::size_t kTableOffset = kIndexOffset + kRingSlots * sizeof(std::uint32_t);
constexpr SegmentGeometry kGeometry{
    .max_instruments = 4, .ring_slots = kRingSlots, .max_age_ns = kSecondNs, .user_kind_count = 1};

// The parameter is the readers' list of symbols.
class RunningWriterDamage : public testing::TestWithParam<std::vector<std::string>> {
 protected:
  void start_host() {
    host_.emplace(kGeometry);
    host_->publish_batch({define_symbol(0, "FORMER"), make_trade(0, 1, {100, 1}), define_symbol(0, "IBM"),
                          define_symbol(1, "BAC"), make_user_update(0, 2, 0, 7)});
    publish_trades(4);
    host_->get_writer().flush_table();
  }
  void publish_trades(std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) host_->publish(make_trade(index % 2, index, {100, 1}));
  }
  void flip_bit(std::size_t offset, std::size_t bit_index) {
    host_->get_bytes()[offset + bit_index / 8] ^= std::byte{1} << bit_index % 8;
  }
  CheckingReader make_reader() { return {*host_, GetParam()}; }

  // The reader's first violation before and after a repair, which must make it live and exact.
  std::string check_reader(CheckingReader& reader) {
    for (int poll_count = 0; poll_count < 30; ++poll_count, test_time_ns += kMillisecondNs) reader.poll();
    host_->get_writer().repair_segment();
    reader.catch_up(host_->get_epoch());
    return reader.get_violation();
  }

  std::optional<TestHost> host_;
};

TEST_P(RunningWriterDamage, UnreadRecordIsNotDelivered) {
  for (std::size_t bit_index = 0; bit_index < 8 * sizeof(Slot); ++bit_index) {
    start_host();
    CheckingReader reader = make_reader();
    reader.catch_up(host_->get_epoch());
    const std::size_t offset = kRingOffset + host_->get_writer().get_state().ring_position * sizeof(Slot);
    publish_trades(bit_index % 2 == 0 ? 3 : 600);  // The checkpoint precedes or follows the record.
    flip_bit(offset, bit_index);
    ASSERT_EQ(check_reader(reader), "") << "bit_index=" << bit_index;
    ASSERT_EQ(reader.get_gap_count(GapCause::kLapped), 1U) << "bit_index=" << bit_index;
  }
}

TEST_P(RunningWriterDamage, IndexKeyHidesNoUpdate) {
  for (std::size_t bit_index = 0; bit_index < 64; ++bit_index) {
    start_host();
    CheckingReader reader = make_reader();
    reader.catch_up(host_->get_epoch());
    publish_trades(600);
    flip_bit(kIndexOffset + 400 * sizeof(std::uint32_t), bit_index);
    reader.catch_up(host_->get_epoch());
    ASSERT_EQ(reader.get_violation(), "") << "bit_index=" << bit_index;
    ASSERT_EQ(reader.get_gap_count(GapCause::kLapped), 0U) << "bit_index=" << bit_index;
  }
}

TEST_P(RunningWriterDamage, TableGivesNoWrongSnapshot) {
  constexpr std::size_t kSize = kGeometry.max_instruments * TableRows::get_min_row_size(sizeof(TableEntry), 1);
  for (std::size_t bit_index = 0; bit_index < 8 * (kSize + sizeof(Checksummed<FormerSymbol>)); bit_index += 3) {
    start_host();
    flip_bit(kTableOffset, bit_index);
    CheckingReader reader = make_reader();
    ASSERT_EQ(check_reader(reader), "") << "bit_index=" << bit_index;
    ASSERT_TRUE(host_->get_writer().has_intact_table()) << "bit_index=" << bit_index;
  }
}

TEST_P(RunningWriterDamage, HeaderGivesNoWrongSnapshot) {
  for (std::size_t bit_index = 0; bit_index < 8 * sizeof(SegmentHeader); bit_index += 16) {
    start_host();
    CheckingReader reader = make_reader();
    flip_bit(0, bit_index);
    ASSERT_EQ(check_reader(reader), "") << "bit_index=" << bit_index;
    ASSERT_EQ(reader.get_subscriber().get_max_age_ns(), kGeometry.max_age_ns) << "bit_index=" << bit_index;
    ASSERT_TRUE(host_->get_writer().has_intact_geometry() && host_->get_writer().has_intact_table());
    ASSERT_TRUE(host_->get_writer().has_same_symbols_since(host_->get_writer().load_cursor()))
        << "bit_index=" << bit_index;
  }
}

TEST_P(RunningWriterDamage, LowerCursorCountsNoTradeTwice) {
  start_host();
  reinterpret_cast<SegmentHeader*>(host_->get_bytes().data())->cursor -= 2;
  CheckingReader reader = make_reader();
  EXPECT_EQ(check_reader(reader), "");
}

TEST_P(RunningWriterDamage, RepairRestoresAnErasedSegmentAndChangesNoIntactOne) {
  start_host();
  CheckingReader reader = make_reader();
  reader.catch_up(host_->get_epoch());
  EXPECT_EQ(host_->get_writer().repair_segment(), 0U);
  publish_trades(4);
  std::ranges::fill(host_->get_bytes(), std::byte{});
  EXPECT_GT(host_->get_writer().repair_segment(), 0U);
  publish_trades(4);
  EXPECT_EQ(check_reader(reader), "");
  EXPECT_EQ(host_->get_writer().repair_segment(), 0U);
}

INSTANTIATE_TEST_SUITE_P(, RunningWriterDamage,
                         testing::Values(std::vector<std::string>{}, std::vector<std::string>{"IBM"}));

}  // namespace
}  // namespace furlong::test_support
