#include "wire/range_set.hpp"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace furlong {
namespace {

constexpr std::size_t kUniverseSize = 64;
using Bits = std::bitset<kUniverseSize>;

Bits to_bits(const Range& range) {
  Bits bits;
  for (std::uint64_t value = range.begin; value < range.end; ++value) bits.set(value);
  return bits;
}

TEST(RangeSet, AgreesWithABitSet) {
  std::mt19937 random(1);  // NOLINT(*-random-generator-seed,cert-*): reproducible on purpose.
  const auto draw_range = [&] {
    const std::uint64_t begin = random() % kUniverseSize;
    return Range{begin, std::min<std::uint64_t>(kUniverseSize, begin + random() % 12)};
  };
  RangeSet set(kUniverseSize);
  Bits expected;
  for (int round = 0; round < 20'000; ++round) {
    const Range range = draw_range();
    if (random() % 2 == 0) {
      set.add(range);
      expected |= to_bits(range);
    } else {
      set.remove(range);
      expected &= ~to_bits(range);
    }
    const Range query = draw_range();
    Bits holes;
    set.visit_holes(query, [&](const Range& hole) { holes |= to_bits(hole); });
    ASSERT_EQ(holes, to_bits(query) & ~expected);
    ASSERT_EQ(set.contains(query), holes.none());
    ASSERT_EQ(set.is_empty(), expected.none());
  }
}

TEST(RangeSet, ForgetsItsHighestRangeWhenFull) {
  RangeSet set(2);
  set.add({10, 20});
  set.add({30, 40});
  set.add({0, 5});
  EXPECT_EQ(set.get_ranges(), (std::vector<Range>{{0, 5}, {10, 20}}));
  set.remove({2, 3});
  EXPECT_EQ(set.get_ranges(), (std::vector<Range>{{0, 2}, {3, 5}}));
}

}  // namespace
}  // namespace furlong
