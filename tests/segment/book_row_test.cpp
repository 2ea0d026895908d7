#include <gtest/gtest.h>

#include <random>

#include "segment/state/table_view.hpp"
#include "segment/state/table_writer.hpp"
#include "support/book_model.hpp"
#include "support/vector_width_test.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kMaxDepth = 5;

Update generate_update(std::mt19937_64& random) {
  const auto time_ns = static_cast<std::int64_t>(random());
  const std::uint64_t choice = random() % 128;
  if (choice == 0) return {.kind = UpdateKind::kFeedGap};
  if (choice == 1) return make_invalidation(0, time_ns, 1 + random() % 255);
  if (choice == 2) return make_definition(0, time_ns, {{'A', static_cast<char>(1 + random() % 2)}});
  if (choice < 6) {
    const auto depth = static_cast<std::uint32_t>(1 + random() % kMaxDepth);
    return make_book_reset(0, time_ns, {depth, static_cast<std::uint32_t>(random() % (2 * depth + 1))});
  }
  if (choice < 10) return make_user_update(0, time_ns, 0, random());
  if (choice < 14) return make_quote(0, time_ns, {time_ns, 2, 3, 4});
  const BookLevel level{static_cast<Price>(random() % 9) - 4, static_cast<std::uint32_t>(random() % 3 * random()),
                        static_cast<std::uint32_t>(random())};
  return choice % 2 == 0 ? make_bid_level(0, time_ns, level) : make_ask_level(0, time_ns, level);
}

Book load_book(std::span<const BookLevel> row) {
  Book book;
  if (!row.empty()) detail::load_book(row, book);
  return book;
}

class BookRow : public test_support::VectorWidthTest {
 protected:
  BookRow() { apply_update(make_definition(0, 0, {{'A'}})); }

  void apply_update(const Update& update) {
    const RecordLine record{{update, writer_.get_position() + 1, 0}};
    writer_.apply_records(std::span(&record, 1));
    model_.apply_update(update);
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::array<TableEntry, 3> memory_{};
  detail::BookRowBuffer book_log_{};
  TableRows rows_{reinterpret_cast<std::byte*>(memory_.data()),
                  1,
                  1,
                  sizeof(TableEntry),
                  sizeof(memory_),
                  kMaxDepth,
                  book_log_.data()};
  ChangeLog log_{};
  TableWriter writer_{rows_, &log_};
  TableView view_{rows_};
  test_support::BookModel model_;
};

TEST_P(BookRow, SharedRowEqualsTheModel) {
  for (unsigned index = 0; index < 100'000; ++index) {
    apply_update(generate_update(random_));
    InstrumentState state;
    detail::BookRowBuffer row{};
    ASSERT_TRUE(view_.read_entry(0, state, row)) << "index=" << index;
    ASSERT_EQ(load_book(std::span(row).first(detail::get_book_row_length(state.book_depth))), model_.get_book())
        << "index=" << index;
  }
  EXPECT_EQ(writer_.repair_entries(), 0U);
}

TEST_P(BookRow, SuccessorUndoesAChangeThatStoppedAtAnyWord) {
  using Words = std::array<std::uint64_t, sizeof(memory_) / 8>;
  for (unsigned index = 0; index < 5000; ++index) {
    const auto previous_words = std::bit_cast<Words>(memory_);
    const InstrumentState expected_state = writer_.get_state(0);
    const Book expected_book = model_.get_book();
    const Update update = generate_update(random_);
    apply_update(update);
    if (!has_instrument(update)) continue;
    auto torn_words = std::bit_cast<Words>(memory_);
    for (std::size_t word_index = 0; word_index < torn_words.size(); ++word_index) {
      if (random_() % 2 == 0) torn_words[word_index] = previous_words[word_index];
    }
    auto torn_memory = std::bit_cast<decltype(memory_)>(torn_words);
    torn_memory[0].state.sequence = kWriteInProgress;
    TableRows torn_rows = rows_;
    torn_rows.bytes = reinterpret_cast<std::byte*>(torn_memory.data());
    TableWriter successor(torn_rows, &log_);
    ASSERT_TRUE(successor.adopt_entries(0, 1, {})) << "index=" << index;
    ASSERT_EQ(successor.get_state(0), expected_state);
    ASSERT_EQ(load_book(successor.get_book(0)), expected_book);
  }
}

TEST_P(BookRow, DamagedLevelIsDetectedAndRepaired) {
  apply_update(make_book_reset(0, 1, {kMaxDepth, 0}));
  apply_update(make_ask_level(0, 2, {7, 8, 9}));
  BookLevel& shared_level = rows_.get_book(rows_.get_entry(0))[1 + kMaxDepth];
  shared_level.size = 10;
  apply_update(make_bid_level(0, 3, {4, 5, 6}));
  EXPECT_EQ(view_.find_unreadable_entry(0, 1), 0U);
  EXPECT_EQ(writer_.repair_entries(), 1U);
  EXPECT_EQ(view_.find_unreadable_entry(0, 1), std::nullopt);
  EXPECT_EQ(shared_level, (BookLevel{7, 8, 9}));
}

TEST_P(BookRow, ResetAboveTheTableDepthStoresNoBook) {
  apply_update(make_book_reset(0, 1, {kMaxDepth + 1, 0}));
  apply_update(make_ask_level(0, 2, {7, 8, 9}));
  EXPECT_TRUE(writer_.get_book(0).empty());
  EXPECT_EQ(view_.find_unreadable_entry(0, 1), std::nullopt);
}

TEST_P(BookRow, SharedAndPrivateRowsOfEveryDepthEqualTheModel) {
  std::vector<TableEntry> memory(1 + detail::get_book_row_size(kMaxBookDepth) / sizeof(TableEntry) + 1);
  for (std::uint32_t depth = 1; depth <= kMaxBookDepth; ++depth) {
    const std::uint32_t row_size = TableRows::get_min_row_size(sizeof(TableEntry), 0, depth);
    const TableRows rows{
        reinterpret_cast<std::byte*>(memory.data()), 1, 0, sizeof(TableEntry), row_size, depth, book_log_.data()};
    TableWriter writer(rows, &log_);
    detail::BookTable private_table(depth);
    test_support::BookModel model;
    const auto apply_to_all = [&](const Update& update) {
      const RecordLine record{{update, writer.get_position() + 1, 0}};
      writer.apply_records(std::span(&record, 1));
      if (is_book_kind(update.kind)) private_table.apply_update(0, depth, update);
      model.apply_update(update);
    };
    apply_to_all(make_definition(0, 0, {{'A'}}));
    apply_to_all(make_book_reset(0, 0, {depth, depth}));
    for (std::int64_t index = 0; index < 4000; ++index) {
      // The sides fill and empty in turns. Prices include 0, which an unused level has, and both extremes.
      const bool is_removal = random_() % 8 < (index / 400 % 2 == 0 ? 1U : 7U);
      const Price step = static_cast<Price>(random_() % (2 * depth + 3)) - depth - 1;
      const Price price = std::abs(step) > depth ? (step > 0 ? INT64_MAX : -INT64_MAX) : step;
      const BookLevel level{price, is_removal ? 0 : 1U << random_() % 32, static_cast<std::uint32_t>(random_())};
      apply_to_all(random_() % 2 == 0 ? make_bid_level(0, index, level) : make_ask_level(0, index, level));
      InstrumentState state;
      detail::BookRowBuffer row{};
      ASSERT_TRUE(TableView(rows).read_entry(0, state, row)) << "depth=" << depth << " index=" << index;
      ASSERT_EQ(load_book(std::span(row).first(detail::get_book_row_length(depth))), model.get_book())
          << "depth=" << depth << " index=" << index;
      ASSERT_EQ(load_book(private_table.get_row(0, depth)), model.get_book())
          << "depth=" << depth << " index=" << index;
    }
    EXPECT_EQ(writer.repair_entries(), 0U) << "depth=" << depth;
  }
}

INSTANTIATE_TEST_SUITE_P(VectorBits, BookRow, testing::Values(256, 512));

}  // namespace
}  // namespace furlong
