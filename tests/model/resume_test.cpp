// Stops the real writer after each word that it stores, and starts its successor there.

#include <gtest/gtest.h>

#include <functional>

#include "model/writer_trace.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

constexpr SegmentGeometry kGeometry{
    .max_instruments = 8, .ring_slots = 64, .max_age_ns = kSecondNs, .user_kind_count = 2};

Update make_user_value(std::uint32_t instrument_id, std::uint64_t word, std::uint32_t kind_index = 0) {
  Update update{.instrument_id = instrument_id, .kind = get_user_kind(kind_index)};
  update.payload_words = {word, word + 1, word + 2};
  return update;
}

// Every kind of change, in batches of three.
const std::vector<Update> kUpdates{make_definition(0, 1, {{'A'}}),
                                   make_definition(1, 2, {{'B'}}),
                                   make_trade(0, 3, {10, 5}),
                                   make_quote(1, 4, {1, 2, 3, 4}),
                                   make_trade(0, 5, {11, 7}),
                                   make_user_value(0, 100),
                                   make_user_value(0, 200),
                                   make_trade(1, 6, {12, 9}),
                                   make_status(1, 7, TradingStatus::kHalted),
                                   make_definition(3, 8, {{'A'}}),
                                   make_trade(3, 9, {13, 1}),
                                   make_definition(1, 10, {{'A'}}),
                                   make_gap_update(13, 20),
                                   make_quote(1, 11, {5, 6, 7, 8}),
                                   make_definition(1, 12, {{'A'}}),
                                   make_trade_summary(1, 13, {{14, 2}, 50}),
                                   make_invalidation(1, 14, kQuoteValid),
                                   make_definition(0, 15, {{'C'}}),
                                   make_definition(0, 16, {{'D'}}),
                                   make_trade(0, 17, {15, 3}),
                                   make_trade(1, 18, {16, 4}),
                                   make_quote(1, 19, {9, 10, 11, 12}),
                                   make_quote(1, 20, {13, 14, 15, 16}),
                                   make_definition(1, 21, {{'A'}}),
                                   make_user_value(1, 300),
                                   make_user_value(1, 400, 1),
                                   make_user_value(1, 500, 1),
                                   make_invalidation(1, 22, kUserValuesValid),
                                   make_user_value(1, 600, 1),
                                   make_trade(2, 23, {17, 5})};

void install_empty_table(SegmentWriter& writer) { writer.install({.epoch = {1, 1}}, {}, {}, 0); }

void append_updates(SegmentWriter& writer, std::size_t end_index) {
  for (std::size_t index = writer.get_state().next_sequence - 1; index < end_index; ++index) {
    writer.append_update(kUpdates[index], 0);
    if (index % 3 == 2) writer.commit();
  }
  writer.flush_table();
}

// Calls check(successor) for each point at which `write` can die.
void visit_successors(const std::function<void(SegmentWriter&)>& write,
                      const std::function<void(SegmentWriter&)>& check) {
  const MemorySegment segment(kGeometry);
  SegmentWriter writer(segment.get_bytes());
  install_empty_table(writer);
  WriterTrace trace;
  trace.record([&] { write(writer); });
  for (std::size_t step = 0; step <= trace.get_steps().size() && !testing::Test::HasFailure(); ++step) {
    SCOPED_TRACE(testing::Message() << "step=" << step);
    trace.seek(step);
    const MemorySegment copy(kGeometry);
    std::ranges::copy(segment.get_bytes(), copy.get_bytes().begin());
    SegmentWriter successor(copy.get_bytes());
    ASSERT_TRUE(successor.has_table());
    check(successor);
  }
}

void expect_equal_tables(const SegmentWriter& writer, const SegmentWriter& expected) {
  ASSERT_EQ(writer.get_state().instrument_count, expected.get_state().instrument_count);
  EXPECT_EQ(writer.get_former_symbols().size(), expected.get_former_symbols().size());
  for (std::uint32_t instrument_id = 0; instrument_id < writer.get_state().instrument_count; ++instrument_id) {
    InstrumentState entry;
    ASSERT_TRUE(writer.read_entry(instrument_id, entry));
    EXPECT_EQ(entry, expected.get_entry(instrument_id)) << "instrument_id=" << instrument_id;
    detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
      EXPECT_EQ(writer.load_user_value(instrument_id, kind_index), expected.load_user_value(instrument_id, kind_index));
    });
  }
}

TEST(WriterResume, HasTheExactTableAfterACrashAtAnyWord) {
  visit_successors([](SegmentWriter& writer) { append_updates(writer, kUpdates.size()); },
                   [](SegmentWriter& successor) {
                     const MemorySegment segment(kGeometry);
                     SegmentWriter expected(segment.get_bytes());
                     install_empty_table(expected);
                     for (const std::size_t end_index : {successor.get_state().next_sequence - 1, kUpdates.size()}) {
                       append_updates(expected, end_index);
                       append_updates(successor, end_index);
                       expect_equal_tables(successor, expected);
                     }
                   });
}

TEST(WriterResume, CompletesTheDescriptionOfANewEpoch) {
  constexpr Epoch kEpoch{2, 1};
  visit_successors(
      [&](SegmentWriter& writer) {
        writer.continue_in_epoch(kEpoch, {{{{{1, 1}, 1}}}, {5, 6}}, {}, 0);
        writer.commit();
      },
      [&](SegmentWriter& successor) {
        const StreamState head = successor.read_head().value_or(StreamState{});
        EXPECT_EQ(head.epoch, successor.get_state().epoch);
        EXPECT_EQ(head.epoch_start.is_continuation(), head.epoch == kEpoch);
        EXPECT_EQ(head.epoch_start.times.clock_shift_ns, head.epoch == kEpoch ? 6 : kNoTimeNs);
      });
}

}  // namespace
}  // namespace furlong::test_support
