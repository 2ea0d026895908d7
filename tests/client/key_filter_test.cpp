#include "client/key_filter.hpp"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace furlong {
namespace {

TEST(KeyFilter, EveryImplementationReturnsTheBitsOfTheClampedKeys) {
  std::mt19937_64 random(1);
  for (const std::uint32_t max_key : {1U, 31U, 32U, 63U, 64U, 40'001U}) {
    std::vector<std::uint64_t> bitmap(max_key / 64 + 1);
    std::ranges::generate(bitmap, std::ref(random));
    const KeyFilter filter(bitmap.data(), max_key);
    for (int block_count = 0; block_count < 1000; ++block_count) {
      IndexBlock keys{};
      std::uint64_t expected = 0;
      for (std::size_t index = 0; index < keys.size(); ++index) {
        keys[index] = static_cast<std::uint32_t>(random() % 8 == 0 ? random() : random() % (max_key + 2));
        const std::uint32_t key = std::min(keys[index], max_key);
        if ((bitmap[key / 64] & std::uint64_t{1} << key % 64) != 0) expected += std::uint64_t{1} << index;
      }
      ASSERT_EQ(filter.match_keys(keys), expected);
      ASSERT_EQ(filter.match_keys_portably(keys), expected);
    }
  }
}

}  // namespace
}  // namespace furlong
