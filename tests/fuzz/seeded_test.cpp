// Runs each fuzz target on a fixed set of random inputs. A target aborts at a violation.

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "fuzz/fuzz_input.hpp"

namespace furlong::test_support {
namespace {

constexpr std::uint32_t kSeedCount = 1500;

// Returns how many inputs reached the target's deep state.
std::uint32_t run_seeds(bool (*run_input)(FuzzInput), std::size_t input_size) {
  std::vector<std::uint8_t> bytes(input_size);
  std::uint32_t deep_count = 0;
  for (std::uint32_t seed = 0; seed < kSeedCount; ++seed) {
    std::ranges::generate(bytes, std::mt19937(seed));
    deep_count += run_input(FuzzInput(bytes)) ? 1 : 0;
  }
  return deep_count;
}

TEST(SeededFuzz, Datagrams) { EXPECT_GT(run_seeds(run_datagram_input, 4096), kSeedCount / 10); }

TEST(SeededFuzz, Snapshots) { EXPECT_GT(run_seeds(run_snapshot_input, 512), kSeedCount / 10); }

TEST(SeededFuzz, Segments) { EXPECT_GT(run_seeds(run_segment_input, 1024), kSeedCount / 10); }

}  // namespace
}  // namespace furlong::test_support
