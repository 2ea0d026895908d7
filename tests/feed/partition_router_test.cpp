#include "feed/partition_router.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "feed/feed_factory.hpp"
#include "protocol/sequencer/update_check.hpp"
#include "protocol/state_table.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

Update define_symbol(std::uint32_t instrument_id, std::string_view symbol) {
  return make_definition(instrument_id, 1, Symbol::parse(symbol).value_or(Symbol{}));
}

// What a publisher with `config` makes of a feed.
class PublishedTable {
 public:
  explicit PublishedTable(ClusterConfig config) : config_(std::move(config)), table_(config_.max_instruments) {
    table_.reset(1);
  }

  void apply_updates(std::span<const Update> updates) {
    for (const Update& update : updates)
      table_.apply(std::array{update.kind == UpdateKind::kFeedGap ? update : make_publishable(update, config_)});
  }
  [[nodiscard]] std::map<std::string, InstrumentState> list_valid_instruments() const {
    std::map<std::string, InstrumentState> instruments;
    for (InstrumentState state : table_.get_entries()) {
      state.valid_fields = detail::get_valid_fields(state, table_.get_position().feed_gap);
      if (state.is_defined != 0 && state.has_valid(kDefinitionValid))
        instruments.emplace(state.symbol.get_text(), state);
    }
    return instruments;
  }
  [[nodiscard]] bool has_incomplete_instrument() const {
    return std::ranges::any_of(table_.get_entries(), [&](const InstrumentState& state) {
      return detail::is_incomplete(state, table_.get_position().feed_gap);
    });
  }
  [[nodiscard]] bool is_inside_event() const { return table_.get_position().open_event_sequence != 0; }

 private:
  ClusterConfig config_;
  StateTable table_;
};

ClusterConfig make_partition_config(std::uint32_t partition_index, std::uint32_t max_instruments) {
  return {.partition_rule = PartitionRule(3, {"B", "C"}),
          .partition_index = partition_index,
          .max_instruments = max_instruments};
}

Update draw_update(std::mt19937& random, bool has_redefinitions) {
  const auto id = static_cast<std::uint32_t>(random() % (has_redefinitions ? 13 : 12));
  const auto value = static_cast<std::uint32_t>(random() % 100);
  const auto index = has_redefinitions ? random() % 15 : id;
  switch (random() % 8) {
    case 0:
      return define_symbol(
          id, value == 0 && has_redefinitions ? "" : std::string{char('A' + index % 3), char('a' + index / 3)});
    case 1:
      return make_trade(id, 1, {value, value});
    case 2:
      return make_status(id, 1, value % 2 == 0 ? TradingStatus::kHalted : TradingStatus::kClosed);
    case 3:
      return make_trade_summary(id, 1, {{value, value}, value});
    default:
      return make_quote(id, 1, {value, value + 1, 1, 1});
  }
}

Update draw_loss_or_refresh(std::mt19937& random, Update update) {
  const auto choice = random() % 30;
  if (choice == 0) return make_feed_gap(0);
  if (choice == 1) return make_invalidation(update.instrument_id, 1, static_cast<std::uint8_t>(random() % 32));
  if (choice % 2 == 0) update.flags |= kRefreshFlag;
  return update;
}

class RandomFeed : public testing::TestWithParam<std::tuple<std::uint32_t, bool>> {};

// Ids change their symbols and partitions, symbols change their ids, and a partition of 4 ids overflows.
TEST_P(RandomFeed, EachValidFieldIsThatOfTheWholeFeed) {
  const auto [id_limit, has_redefinitions] = GetParam();
  std::size_t compared_count = 0;
  for (unsigned seed = 0; seed < (has_redefinitions ? 450U : 300U); ++seed) {
    std::mt19937 random(seed);
    PartitionRouter router(PartitionRule(3, {"B", "C"}), std::array{id_limit, id_limit, id_limit});
    PublishedTable whole({.max_instruments = router.get_id_limit()});
    std::vector<std::unique_ptr<PublishedTable>> partitions;
    for (const std::uint32_t index : {0, 1, 2})
      partitions.push_back(std::make_unique<PublishedTable>(make_partition_config(index, id_limit)));
    std::array<bool, 3> has_event_part{};
    for (int step = 0; step < 400; ++step) {
      Update update = draw_update(random, has_redefinitions);
      if (has_redefinitions && seed >= 300) update = draw_loss_or_refresh(random, update);
      if (random() % 3 == 0) continue_event(update);
      whole.apply_updates(std::array{update});
      router.route_entry(update);
      std::map<std::string, InstrumentState> expected = whole.list_valid_instruments();
      SCOPED_TRACE(testing::Message() << "seed=" << seed << " step=" << step);
      for (const std::uint32_t index : {0, 1, 2}) {
        ASSERT_LE(router.get_output(index).size(), PartitionRouter::kMaxOutputCount);
        partitions[index]->apply_updates(router.get_output(index));
        ASSERT_EQ(whole.is_inside_event(), detail::has_continuing_flags(update));
        has_event_part[index] = whole.is_inside_event() && (has_event_part[index] || !router.get_output(index).empty());
        ASSERT_EQ(partitions[index]->is_inside_event(), has_event_part[index]);
        for (const auto& [symbol, state] : partitions[index]->list_valid_instruments()) {
          const auto entry = expected.extract(symbol);
          ASSERT_TRUE(entry && entry.mapped().has_valid(state.valid_fields)) << symbol;
          const InstrumentState& other = entry.mapped();
          ASSERT_TRUE(has_redefinitions || state.valid_fields == other.valid_fields);
          ASSERT_TRUE(!state.has_valid(kQuoteValid) || state.quote == other.quote);
          ASSERT_TRUE(!state.has_valid(kStatusValid) || state.status == other.status);
          ASSERT_TRUE(!state.has_valid(kVolumeValid) || state.volume == other.volume);
          ++compared_count;
        }
      }
      ASSERT_TRUE(expected.empty() || (has_redefinitions && id_limit == 4));
      router.clear_outputs();
    }
  }
  EXPECT_GT(compared_count, 100'000U);
}

INSTANTIATE_TEST_SUITE_P(PartitionRouter, RandomFeed, testing::Combine(testing::Values(4, 16), testing::Bool()));

// Such a kind is a marker only in a trace.
TEST(PartitionRouter, UpdateOfAnInvalidKindInvalidatesOnlyItsOwnInstrument) {
  PartitionRouter router(PartitionRule(3, {"B", "C"}), std::array{4U, 4U, 4U});
  for (const Update& update : {define_symbol(1, "A"), define_symbol(0, "AA"), Update{1, UpdateKind{255}}})
    router.route_entry(update);
  PublishedTable table(make_partition_config(0, 4));
  table.apply_updates(router.get_output(0));
  EXPECT_FALSE(table.list_valid_instruments().contains("A"));
  EXPECT_TRUE(table.list_valid_instruments().contains("AA"));
}

// A subscriber gets a feed_gap after each snapshot that has an incomplete instrument.
TEST(PartitionRouter, IdThatMovesToAnotherPartitionLeavesNoIncompleteInstrument) {
  PartitionRouter router(PartitionRule(3, {"B", "C"}), std::array{4U, 4U, 4U});
  const std::array updates{define_symbol(0, "A"), define_symbol(0, "B")};
  for (const Update& update : updates) router.route_entry(update);
  PublishedTable whole({.max_instruments = router.get_id_limit()});
  whole.apply_updates(updates);
  ASSERT_FALSE(whole.has_incomplete_instrument());
  PublishedTable table(make_partition_config(0, 4));
  table.apply_updates(router.get_output(0));
  test_support::expect_failure("id-moves-between-partitions", [&] { EXPECT_FALSE(table.has_incomplete_instrument()); });
}

TEST(PartitionAdmission, DefinitionOfAnotherPartitionInvalidatesItsId) {
  const ClusterConfig config = make_partition_config(1, 4);
  EXPECT_EQ(check_update(define_symbol(0, "B"), config), PublishResult::kAccepted);
  EXPECT_EQ(check_update(define_symbol(0, "C"), config), PublishResult::kInvalidSymbol);
  PublishedTable table(config);
  table.apply_updates(std::array{define_symbol(0, "B"), define_symbol(0, "C"), make_quote(0, 1, {1, 2, 1, 1})});
  EXPECT_TRUE(table.list_valid_instruments().empty());
}

TEST(PartitionTrace, ReadOfAnEndlessInputEndsInAnEmptyPartition) {
  const FeedConfig feed{.generator = {.instrument_count = 10, .symbol_roots = {"A", "C"}},
                        .partition_id_limits = {8, 8, 8}};
  TraceCursor empty(make_stream_trace(feed, make_partition_config(1, 8), TraceUse::kReplay));
  ASSERT_TRUE(empty.has_entry());
  EXPECT_TRUE(detail::is_placeholder(empty.get_entry()));
  TraceCursor last(make_stream_trace(feed, make_partition_config(2, 8), TraceUse::kReplay));
  ASSERT_TRUE(last.has_entry());
  EXPECT_EQ(last.get_entry().symbol.get_text(), "C1");
  EXPECT_EQ(last.get_entry().instrument_id, 0U);
}

}  // namespace
}  // namespace furlong
