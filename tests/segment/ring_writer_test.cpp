#include "segment/ring/ring_writer.hpp"

#include <gtest/gtest.h>

#include <random>
#include <vector>
#include "support/vector_width_test.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kSlotCount = 256;

struct Ring {
  [[nodiscard]] RingMemory get_memory() { return {slots.data(), index.data(), &cursor, kSlotCount}; }

  std::array<Slot, kSlotCount> slots{};
  alignas(64) std::array<std::uint64_t, kSlotCount / 2> index{};
  std::uint64_t cursor = 0;
};

// One in top_bit_interval of them has top bits, which a slot stores elsewhere.
std::vector<TimedUpdate> make_updates(std::size_t count, std::uint64_t top_bit_interval = 4) {
  std::mt19937_64 random(1);
  std::vector<TimedUpdate> updates(count);
  for (TimedUpdate& timed : updates) {
    const unsigned shift = random() % top_bit_interval == 0 ? 0 : 1;
    timed.update = {static_cast<std::uint32_t>(random() % 1000), UpdateKind::kQuote, 1, 0,
                    static_cast<std::int64_t>(random() >> shift)};
    timed.update.payload_words = {random() >> shift, random() >> shift, random() >> shift};
    timed.origin_time_ns = static_cast<std::int64_t>(random() >> shift);
  }
  return updates;
}

void append_singly(RingWriter& writer, const std::vector<TimedUpdate>& updates, std::uint64_t end) {
  for (std::uint64_t position = writer.get_position(); position < end; ++position) {
    if (writer.is_batch_full()) writer.commit();
    const auto& [update, origin_time_ns] = updates[position];
    writer.append_record(update, position + 1, origin_time_ns, update.instrument_id + 1);
  }
}

TEST(RingWriter, ShowsARecordBeforeItsCommitAndItsKeyAfter) {
  const std::vector<TimedUpdate> updates = make_updates(20);
  Ring ring;
  RingWriter writer(ring.get_memory(), 0);
  const RingView view(ring.get_memory());
  append_singly(writer, updates, 20);
  Record record;
  ASSERT_EQ(view.poll_record(19, record), SlotStatus::kValid);
  EXPECT_TRUE(is_identical(record.update, updates[19].update));
  EXPECT_EQ(record.sequence, 20U);
  EXPECT_EQ(record.origin_time_ns, updates[19].origin_time_ns);
  EXPECT_EQ(view.poll_record(20, record), SlotStatus::kPending);
  EXPECT_EQ(view.load_cursor(), 0U);
  EXPECT_GE(view.load_index_block(0)[0], 1U << kIndexKeyBits);

  writer.commit();
  EXPECT_EQ(view.load_cursor(), 20U);
  EXPECT_EQ(view.load_index_block(0)[15], updates[15].update.instrument_id + 1);
  EXPECT_GE(view.load_index_block(0)[16], 1U << kIndexKeyBits);  // Its line is incomplete.
}

TEST(RingWriter, OverwritesTheLastLapAndKeepsCopiesOfTheNewestRecords) {
  const std::vector<TimedUpdate> updates = make_updates(kSlotCount + 100);
  Ring ring;
  RingWriter writer(ring.get_memory(), 0);
  append_singly(writer, updates, updates.size());
  Record record;
  EXPECT_EQ(writer.poll_record(99, record), SlotStatus::kOverwritten);
  EXPECT_EQ(writer.poll_record(100, record), SlotStatus::kValid);
  for (std::uint64_t position = writer.get_cursor() - RingWriter::kMaxLag; position < updates.size();) {
    for (const Record& staged : writer.get_staged_records(position, updates.size()))
      ASSERT_TRUE(is_identical(staged.update, updates[position++].update)) << "position=" << position;
  }
}

TEST(RingWriter, SuccessorMakesEveryReaderSeeTheUncommittedRecords) {
  const std::vector<TimedUpdate> updates = make_updates(40);
  Ring ring;
  RingWriter writer(ring.get_memory(), 0);
  append_singly(writer, updates, 16);
  writer.commit();
  append_singly(writer, updates, 40);
  const RingWriter successor(ring.get_memory(), 40);
  const IndexBlock keys = successor.load_index_block(0);
  EXPECT_EQ(keys[15], updates[15].update.instrument_id + 1);
  for (std::size_t position = 16; position < 32; ++position) EXPECT_EQ(keys[position], kBroadcastKey);
}

using RingWriterRuns = test_support::VectorWidthTest;

TEST_P(RingWriterRuns, StoreTheSameBytesAsSingleRecords) {
  const std::vector<TimedUpdate> updates = make_updates(3 * kSlotCount + 7);
  Ring expected;
  RingWriter single_writer(expected.get_memory(), 0);
  Ring ring;
  RingWriter writer(ring.get_memory(), 0);
  for (std::uint64_t run_size = 1; writer.get_position() < updates.size(); ++run_size) {
    const std::uint64_t position = writer.get_position();
    const std::uint64_t max_count = std::min(writer.get_max_run_size(), updates.size() - position);
    const std::uint64_t count = call_with_widest_vectors([&](auto width) {
      return writer.append_run<width>(
          max_count, position + 1, [&](std::uint64_t index) -> auto& { return updates[position + index]; },
          [&](std::uint64_t index, const Update& update) {
            return index < run_size ? update.instrument_id + 1 : RingWriter::kEndOfRun;
          });
    });
    ASSERT_EQ(count, std::min(run_size, max_count));
    writer.commit();
    append_singly(single_writer, updates, position + count);
    single_writer.commit();
    ASSERT_TRUE(std::ranges::equal(std::as_bytes(std::span(ring.slots)), std::as_bytes(std::span(expected.slots))))
        << "position=" << position;
    ASSERT_EQ(ring.index, expected.index) << "position=" << position;
  }
}

std::uint64_t count_valid_slots(const LapView& lap, std::uint64_t first_index, std::uint64_t max_count) {
  Record record;
  std::uint64_t count = 0;
  while (count < max_count && lap.poll_record(first_index + count, record) == SlotStatus::kValid) ++count;
  return count;
}

TEST_P(RingWriterRuns, AreReadLikeSingleRecords) {
  const std::vector<TimedUpdate> updates = make_updates(2 * kSlotCount + 100, 32);
  Ring ring;
  RingWriter writer(ring.get_memory(), 0);
  append_singly(writer, updates, updates.size());
  std::array<RecordLine, 40> records;
  for (std::uint64_t position = kSlotCount; position < updates.size() + 10; ++position) {
    const std::uint64_t index = position % kSlotCount % 3;
    const LapView lap = writer.get_lap(position - index);
    const std::uint64_t max_count = std::min(position % records.size(), lap.get_slot_count() - index);
    const std::uint64_t count = lap.read_records(index, max_count, records.data());
    ASSERT_EQ(count, count_valid_slots(lap, index, max_count)) << "position=" << position;
    for (std::uint64_t offset = 0; offset < count; ++offset) {
      ASSERT_TRUE(is_identical(records[offset].update, updates[position + offset].update)) << "position=" << position;
      ASSERT_EQ(records[offset].sequence, position + offset + 1);
      ASSERT_EQ(records[offset].origin_time_ns, updates[position + offset].origin_time_ns);
    }
  }
}

TEST_P(RingWriterRuns, AreReadUpToAnyDamagedBit) {
  constexpr std::size_t kCount = 2 * kGroupSize;
  Ring ring;
  RingWriter writer(ring.get_memory(), 0);
  append_singly(writer, make_updates(kCount, UINT64_MAX), kCount);
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(ring.slots).first(kCount));
  std::array<RecordLine, kCount> records;
  for (std::size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
    bytes[bit_index / 8] ^= std::byte{1} << bit_index % 8;
    ASSERT_EQ(writer.get_lap(0).read_records(0, kCount, records.data()), bit_index / 8 / sizeof(Slot))
        << "bit_index=" << bit_index;
    bytes[bit_index / 8] ^= std::byte{1} << bit_index % 8;
  }
  EXPECT_EQ(writer.get_lap(0).read_records(0, kCount, records.data()), kCount);
}

INSTANTIATE_TEST_SUITE_P(, RingWriterRuns, testing::Values(128, 256, 512));

}  // namespace
}  // namespace furlong
