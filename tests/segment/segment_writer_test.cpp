#include "segment/segment_writer.hpp"

#include <gtest/gtest.h>

#include <random>

#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

constexpr SegmentGeometry kGeometry{
    .max_instruments = 256, .ring_slots = 1024, .max_age_ns = kSecondNs, .user_kind_count = 2};

// Mostly plain updates of known ids, between everything that ends a group or a run of them.
TimedUpdate generate_update(std::mt19937_64& random, std::uint32_t& instrument_count) {
  const auto time_ns = static_cast<std::int64_t>(random() >> 1U);
  const auto instrument_id = static_cast<std::uint32_t>(random() % instrument_count);
  const auto define = [&](std::uint32_t defined_id) {
    return make_definition(defined_id, time_ns, Symbol::parse("S" + std::to_string(defined_id)).value());
  };
  const std::uint64_t choice = random() % 256;
  Update update = make_quote(instrument_id, time_ns, {time_ns, time_ns, 1, 2});
  if (choice == 0) update = make_gap_update(1, 2);
  if (choice == 1) update = make_invalidation(instrument_id, time_ns, kQuoteValid);
  if (choice == 2 || choice == 3) update = define(instrument_id);
  if (choice == 4 && instrument_count < kGeometry.max_instruments) update = define(instrument_count++);
  if (choice == 5 && instrument_count < kGeometry.max_instruments) update.instrument_id = instrument_count++;
  if (choice == 6) update.quote.bid_price = -1;
  if (choice == 7) update = make_status(instrument_id, time_ns, TradingStatus::kHalted);
  if (choice == 8) update = make_trade_summary(instrument_id, time_ns, {{1, 2}, 3});
  if (choice >= 192) update = make_trade(instrument_id, time_ns, {time_ns, choice});
  if (choice >= 224) update = make_user_update(instrument_id, time_ns, choice % 2, time_ns);
  if (choice != 0 && random() % 4 == 0) set_feed_step(update, kPartialStep);
  return {update, choice == 9 ? kNoTimeNs : time_ns};
}

TEST(SegmentWriter, BatchesStoreTheSameRecordsAndTableAsSingleUpdates) {
  const MemorySegment expected_segment(kGeometry);
  const MemorySegment segment(kGeometry);
  SegmentWriter expected(expected_segment.get_bytes());
  SegmentWriter writer(segment.get_bytes());
  for (SegmentWriter* const each : {&expected, &writer}) each->install({.epoch = {1, 1}}, {}, {}, 0);
  std::mt19937_64 random(1);
  std::uint32_t instrument_count = 1;
  for (int batch_index = 0; batch_index < 400; ++batch_index) {
    SCOPED_TRACE(testing::Message() << "batch_index=" << batch_index);
    std::vector<TimedUpdate> updates(random() % 300);
    for (TimedUpdate& timed : updates) timed = generate_update(random, instrument_count);
    const std::uint64_t begin = writer.get_state().ring_position;
    writer.append_updates(
        updates.size(), [&](std::uint64_t index) -> auto& { return updates[index]; });
    for (const auto& [update, origin_time_ns] : updates) expected.append_update(update, origin_time_ns);
    for (SegmentWriter* const each : {&expected, &writer}) batch_index % 4 == 0 ? each->flush_table() : each->commit();

    const StreamState& state = writer.get_state();
    ASSERT_EQ(state.ring_position, expected.get_state().ring_position);
    ASSERT_EQ(state.get_feed_position(), expected.get_state().get_feed_position());
    ASSERT_EQ(state.open_event_sequence, expected.get_state().open_event_sequence);
    ASSERT_EQ(state.instrument_count, expected.get_state().instrument_count);
    for (std::uint64_t position = begin; position < state.ring_position; ++position) {
      Record record;
      Record expected_record;
      ASSERT_TRUE(writer.read_record(position, record) && expected.read_record(position, expected_record));
      ASSERT_TRUE(is_identical(record.update, expected_record.update)) << "position=" << position;
      ASSERT_EQ(record.sequence, expected_record.sequence);
      ASSERT_EQ(record.origin_time_ns, expected_record.origin_time_ns);
    }
    const std::uint64_t block_position = begin / kKeysPerIndexBlock * kKeysPerIndexBlock;
    ASSERT_EQ(writer.load_index_block(block_position), expected.load_index_block(block_position));
    for (std::uint32_t instrument_id = 0; instrument_id < state.instrument_count; ++instrument_id)
      ASSERT_EQ(writer.get_entry(instrument_id), expected.get_entry(instrument_id))
          << "instrument_id=" << instrument_id;
  }
  writer.flush_table();
  EXPECT_TRUE(writer.has_intact_table());
}

TEST(SegmentWriter, CountsMatchingRecordsUpToTheFirstMismatch) {
  constexpr std::uint64_t kUpdateCount = 300;
  const MemorySegment segment(kGeometry);
  SegmentWriter writer(segment.get_bytes());
  writer.install({.epoch = {1, 1}}, {}, {}, 0);
  const std::uint64_t position = writer.get_state().ring_position;
  for (std::uint32_t index = 0; index < kUpdateCount; ++index) writer.append_update(make_trade(0, 0, {1, index}), 0);
  for (std::uint64_t limit = 0; limit <= kUpdateCount + 1; ++limit) {
    const auto is_in_order = [](std::uint64_t index, const Update& update) { return update.trade.size == index; };
    const auto is_below_limit = [&](std::uint64_t index, const Update& update) {
      return is_in_order(index, update) && index != limit;
    };
    EXPECT_EQ(writer.count_matching_records(position, limit, is_in_order), std::min(limit, kUpdateCount));
    EXPECT_EQ(writer.count_matching_records(position, UINT64_MAX, is_below_limit), std::min(limit, kUpdateCount));
  }
}

}  // namespace
}  // namespace furlong::test_support
