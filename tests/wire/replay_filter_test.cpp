#include "wire/replay_filter.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace furlong {
namespace {

TEST(ReplayFilter, AcceptsExactlyTheNewCountersThatFewEnoughHaveOvertaken) {
  std::mt19937 random(1);
  ReplayFilter filter(2);
  std::map<std::uint64_t, std::set<std::uint32_t>> accepted_counters;
  std::array<int, 2> result_counts{};
  for (std::uint32_t step = 0; step < 20'000; ++step) {
    const std::uint64_t run_id = random() % 20;
    const std::uint32_t counter = 1 + step / 8 + random() % 200;
    std::set<std::uint32_t>& counters = accepted_counters[run_id];
    const std::size_t later_count = std::distance(counters.upper_bound(counter), counters.end());
    const bool is_accepted = filter.accept_counter(run_id, counter);
    if (counters.contains(counter)) {
      ASSERT_FALSE(is_accepted);
    } else {
      ASSERT_EQ(is_accepted, later_count <= ReplayFilter::kMaxReorderCount);
      ++result_counts[is_accepted ? 1 : 0];
    }
    if (is_accepted) counters.insert(counter);
  }
  EXPECT_GT(std::ranges::min(result_counts), 100);
}

TEST(ReplayFilter, OtherRunsDoNotMakeItForgetOne) {
  ReplayFilter filter(1);
  for (std::uint64_t run_id = 0; run_id < 1000; ++run_id) EXPECT_TRUE(filter.accept_counter(run_id, UINT32_MAX));
  for (std::uint64_t run_id = 0; run_id < 1000; ++run_id) EXPECT_FALSE(filter.accept_counter(run_id, UINT32_MAX));
}

}  // namespace
}  // namespace furlong
