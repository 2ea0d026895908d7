#include "protocol/receiver/reorder_window.hpp"

#include <gtest/gtest.h>

namespace furlong {
namespace {

constexpr std::uint64_t kCapacity = 64;

// The update's origin time is its sequence.
void insert_update(ReorderWindow& window, std::uint64_t sequence) {
  const DataHeader header{.first_sequence = sequence};
  const TimedUpdate update{make_trade(0, 0, {1, 1}), static_cast<std::int64_t>(sequence)};
  const DataMessage data({.bytes = std::as_bytes(std::span(&header, 1)), .updates = {&update, 1}});
  window.insert(data, data.get_range());
}

void check_held_updates(const ReorderWindow& window) {
  for (const Range& range : window.get_held().get_ranges()) {
    for (std::uint64_t sequence = range.begin; sequence < range.end; ++sequence) {
      ASSERT_EQ(window.get_update(sequence).origin_time_ns, static_cast<std::int64_t>(sequence));
    }
  }
}

TEST(ReorderWindow, Retains17TimesItsCapacityOnRequest) {
  ReorderWindow window(kCapacity);
  for (std::uint64_t sequence = 5; sequence < 5 + 17 * kCapacity; ++sequence) {
    insert_update(window, sequence);
    window.retain_from(5);
  }
  EXPECT_EQ(window.find_hole(5), 5 + 17 * kCapacity);
  check_held_updates(window);
}

TEST(ReorderWindow, HoldsNoOverwrittenUpdateWhenExtensionsEnd) {
  for (const std::uint64_t stride : {1, 7, 100}) {
    ReorderWindow window(kCapacity);
    for (std::uint64_t sequence = 10; sequence < 80 * kCapacity; sequence += stride) {
      insert_update(window, sequence);
      insert_update(window, sequence - 9);
      window.retain_from(1);
      ASSERT_TRUE(window.get_held().contains({sequence, sequence + 1}));
      check_held_updates(window);
    }
  }
}

}  // namespace
}  // namespace furlong
