#include "scenario/synthetic_run.hpp"

namespace furlong::scenario {
namespace {

// The reader is live before the first update of a feed that has one book, and delivers none.
class BookRules : public SyntheticRun {
 protected:
  BookRules() {
    std::array updates{make_book_reset(0, 1, {2, 1}), make_bid_level(0, 1, {10, 1, 1}),
                       make_ask_level(0, 1, {11, 1, 1}), make_bid_level(0, 1, {9, 2, 2})};
    updates[2].flags = 0;
    std::fstream file(run.feed_path, std::ios::binary | std::ios::in | std::ios::out);
    for (std::size_t index = 0; index < updates.size(); ++index) {
      file.seekp(static_cast<std::streamoff>(64 + (kInstrumentCount + index) * sizeof(FeedRecord) +
                                             offsetof(FeedRecord, update)));
      file.write(reinterpret_cast<const char*>(&updates[index]), sizeof(Update));
    }
    reader_.begin_live();
  }

  // update_count is the number of the book's updates that the answer claims to include.
  bool accepts_book(std::uint64_t update_count, const Book& book) {
    reader_.records.append(FreshAnswerRecord{reader_.time_ns, kNeverFreshNs, kInstrumentCount + update_count,
                                             hash_book(0, book), 0, FreshSource::kBook});
    return !check_run().contains("fresh_value");
  }

  SyntheticReader& reader_ = add_reader();
};

TEST_F(BookRules, RejectsAWrongLevel) {
  Book book{1, 2, 2, 1, 0, {{{10, 1, 1}, {9, 2, 2}}}, {{{11, 1, 1}}}};
  EXPECT_TRUE(accepts_book(4, book));
  book.bids[1].order_count = 3;
  EXPECT_FALSE(accepts_book(4, book));
}

TEST_F(BookRules, RejectsAPartOfAnEvent) {
  EXPECT_TRUE(accepts_book(2, {1, 2, 1, 0, 0, {{{10, 1, 1}}}}));
  EXPECT_FALSE(accepts_book(3, {1, 2, 1, 1, 0, {{{10, 1, 1}}}, {{{11, 1, 1}}}}));
}

TEST_F(BookRules, RejectsAPartOfARestatement) { EXPECT_FALSE(accepts_book(1, {1, 2, 0, 0, 1})); }

}  // namespace
}  // namespace furlong::scenario
