#include "node/segment_scrubber.hpp"

#include <gtest/gtest.h>

#include "support/checking_reader.hpp"

namespace furlong::test_support {
namespace {

constexpr SegmentGeometry kGeometry{.max_instruments = 4, .ring_slots = 1024, .max_age_ns = kSecondNs};
constexpr std::size_t kTableOffset = kSegmentHeaderSize + kGeometry.ring_slots * (sizeof(Slot) + sizeof(std::uint32_t));

class SegmentScrubbing : public testing::Test {
 protected:
  SegmentScrubbing() {
    host_.publish_batch({define_symbol(0, "IBM"), define_symbol(1, "BAC"), make_trade(1, 1, {100, 1})});
    host_.get_writer().flush_table();
  }
  InstrumentState& get_shared_state(std::uint32_t instrument_id) {
    return reinterpret_cast<TableEntry*>(&host_.get_bytes()[kTableOffset])[instrument_id].state;
  }
  void check_and_repair() {
    scrubber_.check_segment(host_.get_writer());
    if (scrubber_.is_repair_due()) scrubber_.repair_segment(host_.get_writer());
  }

  TestHost host_{kGeometry};
  SegmentScrubber scrubber_;
};

TEST_F(SegmentScrubbing, RepairsAVersionThatStaysInProgress) {
  get_shared_state(1).sequence = kWriteInProgress;
  check_and_repair();
  EXPECT_TRUE(host_.get_writer().has_intact_table());
}

// The damage to the second entry shows whether the writer has read the whole table.
TEST_F(SegmentScrubbing, WriterThatWasPreemptedInAnEntryReadsNoOtherEntry) {
  get_shared_state(1).volume = 7;
  const std::uint64_t version = std::exchange(get_shared_state(0).sequence, kWriteInProgress);
  scrubber_.check_segment(host_.get_writer());
  get_shared_state(0).sequence = version;
  ASSERT_TRUE(scrubber_.is_repair_due());
  scrubber_.repair_segment(host_.get_writer());
  EXPECT_EQ(get_shared_state(1).volume, 7U);

  check_and_repair();
  EXPECT_EQ(get_shared_state(1).volume, 1U);
}

}  // namespace
}  // namespace furlong::test_support
