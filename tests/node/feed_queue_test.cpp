#include "node/feed_queue.hpp"

#include <gtest/gtest.h>

#include <array>

namespace furlong {
namespace {

TEST(FeedQueue, KeepsItsOwnCopyOfEachBatchInOrder) {
  FeedQueue queue(4, 4);
  std::array<Update, 2> updates{};
  for (const std::uint32_t first_sequence : {1, 3}) {
    updates[1].instrument_id = first_sequence;
    ASSERT_TRUE(queue.push_batch({.first_sequence = first_sequence, .updates = updates}));
  }
  updates = {};
  ASSERT_EQ(queue.get_batches().size(), 2U);
  for (const std::size_t index : {0, 1}) {
    const FeedBatch& batch = queue.get_batches()[index];
    EXPECT_EQ(batch.first_sequence, 2 * index + 1);
    ASSERT_EQ(batch.updates.size(), 2U);
    EXPECT_EQ(batch.updates[1].instrument_id, batch.first_sequence);
  }
}

TEST(FeedQueue, RefusesABatchAboveEitherLimitUntilItIsCleared) {
  FeedQueue queue(2, 3);
  const std::array<Update, 2> updates{};
  ASSERT_TRUE(queue.push_batch({.updates = updates}));
  EXPECT_FALSE(queue.push_batch({.updates = updates}));
  EXPECT_TRUE(queue.push_batch({}));
  EXPECT_FALSE(queue.push_batch({}));
  EXPECT_EQ(queue.get_batches().size(), 2U);
  queue.clear();
  EXPECT_TRUE(queue.push_batch({.updates = updates}));
}

}  // namespace
}  // namespace furlong
