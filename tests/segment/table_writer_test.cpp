#include "segment/state/table_writer.hpp"

#include <gtest/gtest.h>

#include <random>

#include "segment/state/table_view.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kInstrumentCount = 4;
constexpr std::uint32_t kUserKindCount = 3;

// The parameter is whether it may use AVX2.
class TableWriting : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { is_avx2_enabled = has_avx2_ && GetParam(); }
  void TearDown() override { is_avx2_enabled = has_avx2_; }

  void apply_update(const Update& update) {
    const RecordLine record{{update, writer_.get_position() + 1, 0}};
    writer_.apply_records(std::span(&record, 1));
  }

  bool has_avx2_ = is_avx2_enabled;
  std::array<TableEntry, 2 * kInstrumentCount> memory_{};
  TableRows rows_{reinterpret_cast<std::byte*>(memory_.data()), kInstrumentCount, kUserKindCount};
  ChangeLog log_{};
  TableWriter writer_{rows_, &log_};
  TableView view_{rows_};
};

// Mostly replacements of valid values, between the changes that end their fast path.
Update generate_update(std::mt19937_64& random) {
  const std::uint32_t instrument_id = random() % kInstrumentCount;
  const auto time_ns = static_cast<std::int64_t>(random());
  const std::uint64_t choice = random() % 64;
  if (choice == 0) return {.kind = UpdateKind::kFeedGap};
  if (choice == 1) return make_invalidation(instrument_id, time_ns, 1 + random() % 255);
  if (choice == 2 || choice == 6)
    return make_definition(instrument_id, time_ns, {{'A', static_cast<char>(1 + random() % 4 / 3)}});
  if (choice == 3) return make_status(instrument_id, time_ns, TradingStatus::kHalted);
  if (choice == 4) return make_trade_summary(instrument_id, time_ns, {{1, 2}, random() % 100});
  if (choice == 5) return {.kind = kHeartbeatRecord};
  if (choice < 24) return make_user_update(instrument_id, time_ns, random() % kUserKindCount, random());
  Update update{instrument_id, choice < 44 ? UpdateKind::kQuote : UpdateKind::kTrade, 0, 0, time_ns};
  update.payload_words = {random(), random() >> random() % 8, random()};  // Some volumes overflow.
  if (random() % 8 == 0) update.flags = kRefreshFlag;
  return update;
}

TEST_P(TableWriting, SharedRowsEqualThoseOfApplyUpdate) {
  std::mt19937_64 random(1);
  std::array<InstrumentState, kInstrumentCount> expected{};
  detail::UserValueTable expected_values(kInstrumentCount, kUserKindCount);
  detail::FeedGapMark feed_gap;
  for (std::uint64_t sequence = 1; sequence < 100'000;) {
    std::vector<RecordLine> records(1 + random() % 8);
    for (Record& record : records) {
      record = {generate_update(random), sequence++, 0};
      if (record.update.kind == UpdateKind::kFeedGap) feed_gap = {record.sequence};
      if (!has_instrument(record.update)) continue;
      const std::uint32_t instrument_id = record.update.instrument_id;
      expected_values.apply_update(instrument_id, expected[instrument_id], record.update, record.sequence, feed_gap);
    }
    writer_.apply_records(records);
    ASSERT_EQ(writer_.get_position(), sequence - 1);
    for (std::uint32_t instrument_id = 0; instrument_id < writer_.get_instrument_count(); ++instrument_id) {
      InstrumentState state;
      ASSERT_TRUE(view_.read_entry(instrument_id, state)) << "sequence=" << sequence;
      ASSERT_EQ(state, expected[instrument_id]) << "sequence=" << sequence;
      detail::visit_user_kinds(state.user_kinds, [&](std::uint32_t kind_index) {
        ASSERT_EQ(rows_.get_value(instrument_id, kind_index), expected_values.get_value(instrument_id, kind_index));
      });
    }
  }
  EXPECT_EQ(writer_.repair_entries(), 0U);
}

TEST_P(TableWriting, UpdateOfOneValueNeitherHidesNorSpreadsDamageToAnother) {
  apply_update(make_definition(0, 0, {{'A'}}));
  for (std::uint32_t kind_index = 0; kind_index < kUserKindCount; ++kind_index)
    apply_update(make_user_update(0, 1, kind_index, kind_index));
  rows_.get_value(0, 1).source_time_ns = 2;
  apply_update(make_user_update(0, 3, 2, 4));
  apply_update(make_quote(0, 5, {1, 2, 3, 4}));
  EXPECT_EQ(view_.find_unreadable_entry(0, 1), 0U);
  EXPECT_EQ(writer_.repair_entries(), 1U);
  EXPECT_EQ(view_.find_unreadable_entry(0, 1), std::nullopt);
  EXPECT_EQ(rows_.get_value(0, 1).source_time_ns, 1);
}

TEST_P(TableWriting, SuccessorRefusesATornRowThatIsAlsoDamaged) {
  apply_update(make_definition(0, 0, {{'A'}}));
  apply_update(make_quote(0, 1, {1, 2, 3, 4}));
  apply_update(make_quote(0, 2, {5, 6, 7, 8}));
  InstrumentState& state = rows_.get_entry(0).state;
  state.sequence = kWriteInProgress;
  TableWriter successor(rows_, &log_);
  ASSERT_TRUE(successor.adopt_entries(0, 1, {}));
  EXPECT_EQ(successor.get_state(0).sequence, 2U);
  EXPECT_EQ(successor.get_state(0).quote, (Quote{1, 2, 3, 4}));

  state.volume = 1;
  log_.entry.state.volume = 1;
  EXPECT_FALSE(TableWriter(rows_, &log_).adopt_entries(0, 1, {}));
}

INSTANTIATE_TEST_SUITE_P(, TableWriting, testing::Bool());

}  // namespace
}  // namespace furlong
