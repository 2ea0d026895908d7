#include "scenario/impairment/delay_queue.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <numeric>

namespace furlong::impairment {
namespace {

constexpr int kFrameCount = 200;

// Pushes one-byte frames 0, 1, ... one nanosecond apart and returns the bytes in release order.
std::vector<int> forward_frames(const Impairment& impairment) {
  DelayQueue queue(impairment);
  for (int index = 0; index < kFrameCount; ++index) queue.push_frame(std::array{static_cast<std::byte>(index)}, index);
  std::vector<int> released;
  while (const auto frame = queue.pop_due_frame(1'000'000)) released.push_back(static_cast<int>(frame->at(0)));
  return released;
}

std::vector<int> make_indexes() {
  std::vector<int> indexes(kFrameCount);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

TEST(DelayQueue, HoldsAFrameForExactlyTheDelay) {
  DelayQueue queue({.delay_ns = 500});
  queue.push_frame(std::array{std::byte{1}}, 100);
  EXPECT_EQ(queue.get_next_release_time_ns(), 600);
  EXPECT_FALSE(queue.pop_due_frame(599));
  EXPECT_TRUE(queue.pop_due_frame(600));
  EXPECT_FALSE(queue.get_next_release_time_ns());
}

TEST(DelayQueue, DelayKeepsTheOrder) { EXPECT_EQ(forward_frames({.delay_ns = 500}), make_indexes()); }

TEST(DelayQueue, ReorderingLosesNothingAndRepeatsWithTheSeed) {
  const Impairment impairment{.reorder_probability = 0.2, .reorder_delay_ns = 50, .seed = 7};
  const auto released = forward_frames(impairment);
  EXPECT_FALSE(std::ranges::is_sorted(released));
  EXPECT_THAT(released, testing::UnorderedElementsAreArray(make_indexes()));
  EXPECT_EQ(released, forward_frames(impairment));
}

TEST(DelayQueue, DuplicatesFrames) { EXPECT_EQ(forward_frames({.duplicate_probability = 1}).size(), 2 * kFrameCount); }

TEST(DelayQueue, SpacesFramesAtTheLinkRateAndDropsBeyondItsQueue) {
  DelayQueue queue({.bytes_per_second = 1e7, .queue_ns = 150});
  for (int index = 0; index < 3; ++index) queue.push_frame(std::array{std::byte{1}}, 0);
  for (const std::int64_t release_ns : {100, 200}) {
    EXPECT_EQ(queue.get_next_release_time_ns(), release_ns);
    EXPECT_TRUE(queue.pop_due_frame(release_ns));
  }
  EXPECT_FALSE(queue.get_next_release_time_ns());
}

TEST(DelayQueue, DerivesTheLinkRateFromTheFirstSecond) {
  DelayQueue queue({.rate_factor = 2});
  for (std::int64_t now_ns = 0; now_ns < kSecondNs; now_ns += kSecondNs / 5) {
    queue.push_frame(std::array{std::byte{1}}, now_ns);
    EXPECT_TRUE(queue.pop_due_frame(now_ns));
  }
  queue.push_frame(std::array{std::byte{1}}, kSecondNs);
  EXPECT_EQ(queue.get_next_release_time_ns(), kSecondNs + kSecondNs / 10);
}

TEST(DelayQueue, DropsFramesBeyondTheByteLimit) {
  EXPECT_THAT(forward_frames({.max_queued_bytes = 3}), testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace furlong::impairment
