#include "client/key_filter.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace furlong {
namespace {

template <typename Filter>
class KeyFilterTest : public testing::Test {};

#if defined(__x86_64__)
using Filters = testing::Types<PortableKeyFilter, Avx2KeyFilter>;
#else
using Filters = testing::Types<PortableKeyFilter>;
#endif
TYPED_TEST_SUITE(KeyFilterTest, Filters);

TYPED_TEST(KeyFilterTest, MatchesTheKeysOfTheSetAndThoseAboveIt) {
  if (!TypeParam::is_supported()) GTEST_SKIP() << "this processor lacks the filter's instructions";
  std::mt19937 random(1);
  for (const std::uint32_t max_key : {2U, 31U, 32U, 63U, 64U, 40'001U, kMaxInstrumentLimit + 1}) {
    KeySet set;
    set.reset(max_key);
    std::set<std::uint32_t> expected_keys{0};
    std::vector<std::uint32_t> changed_keys;
    for (int round = 0; round < 3000; ++round) {
      const std::uint32_t changed_key = changed_keys.emplace_back(1 + random() % (max_key - 1));
      set.insert(changed_key);
      expected_keys.insert(changed_key);
      if (round % 3 == 0) {
        set.erase(changed_key);
        expected_keys.erase(changed_key);
      }
      IndexBlock keys{};
      for (std::uint32_t& key : keys) {
        key = random() % 2 == 0 ? changed_keys[random() % changed_keys.size()] : random() % max_key;
      }
      keys[random() % keys.size()] = std::array<std::uint32_t, 4>{0, 1, max_key, std::uint32_t(random())}[round % 4];
      std::uint64_t expected = 0;
      for (std::size_t index = 0; index < keys.size(); ++index) {
        if (keys[index] >= max_key || expected_keys.contains(keys[index])) expected |= std::uint64_t{1} << index;
      }
      ASSERT_EQ(TypeParam::match_keys(set, keys), expected) << "max_key=" << max_key << " round=" << round;
    }
  }
}

}  // namespace
}  // namespace furlong
