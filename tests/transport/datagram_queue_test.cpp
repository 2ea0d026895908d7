#include "transport/datagram_queue.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace furlong {
namespace {

// Its size, content and source follow from `number`.
std::vector<std::byte> make_bytes(std::uint32_t number) {
  return std::vector(number % 7 == 0 ? kMaxBytesPerSend : 1 + number * 977 % 3000, static_cast<std::byte>(number));
}

TEST(DatagramQueue, KeepsOrderAndContentThroughFullLaps) {
  DatagramQueue queue;
  std::uint32_t pushed_count = 0;
  std::uint32_t received_count = 0;
  for (int lap = 0; lap < 3; ++lap) {
    EXPECT_TRUE(queue.is_half_empty());
    for (; queue.has_space(); ++pushed_count) {
      const std::vector<std::byte> bytes = make_bytes(pushed_count);
      queue.push_batches(std::array{ReceivedBatch{{bytes, 100}, {pushed_count, 1}}});
    }
    EXPECT_FALSE(queue.is_half_empty());
    for (bool is_drained = false; !is_drained;) {
      const ReceiveResult result = queue.receive();
      for (const auto& [batch, source] : result.batches) {
        ASSERT_EQ(source, (Endpoint{received_count, 1}));
        ASSERT_EQ(batch.datagram_size, 100U);
        ASSERT_TRUE(std::ranges::equal(batch.bytes, make_bytes(received_count++)));
      }
      is_drained = result.is_drained;
    }
    EXPECT_EQ(received_count, pushed_count);
  }
  EXPECT_GT(pushed_count, 1500U);
}

TEST(DatagramQueue, LargestResultsNeverOverwriteOneThatTheConsumerHolds) {
  DatagramQueue queue;
  const std::vector first_bytes(100, std::byte{1});
  queue.push_batches(std::array{ReceivedBatch{{first_bytes, 100}, {}}});
  const ReceiveResult held = queue.receive();
  const std::vector later_bytes(1U << 16U, std::byte{2});
  const std::vector<ReceivedBatch> batches(DatagramQueue::kMaxBatchCount, {{later_bytes, 100}, {}});
  while (queue.has_space()) queue.push_batches(batches);
  EXPECT_TRUE(std::ranges::equal(held.batches.front().batch.bytes, first_bytes));
}

TEST(DatagramQueue, ProducerRepeatsARefusedDatagramUntilTheConsumerHasFinishedIt) {
  DatagramQueue queue;
  const std::array bytes{std::byte{1}, std::byte{2}, std::byte{3}, std::byte{4}};
  const auto visit_until = [&](int refused_value) {
    std::vector<int> values;
    queue.visit_pushed_datagrams([&](std::span<const std::byte> datagram, const Endpoint&, std::int64_t) {
      return values.emplace_back(static_cast<int>(datagram.front())) != refused_value;
    });
    return values;
  };
  queue.push_batches(std::array{ReceivedBatch{{std::span(bytes).first(3), 1}, {}}});
  EXPECT_EQ(visit_until(2), (std::vector{1, 2}));
  EXPECT_EQ(visit_until(3), (std::vector{2, 3}));
  EXPECT_EQ(queue.receive().batches.size(), 1U);
  queue.push_batches(std::array{ReceivedBatch{{std::span(bytes).last(1), 1}, {}}});
  EXPECT_EQ(visit_until(3), std::vector{3});
  EXPECT_EQ(queue.receive().batches.size(), 1U);
  EXPECT_EQ(visit_until(3), (std::vector{3, 4}));
  EXPECT_EQ(visit_until(0), std::vector<int>{});
}

}  // namespace
}  // namespace furlong
