#include "os/page_population.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

namespace furlong {
namespace {

constexpr std::size_t kSize = 4 * kHugePageSize;

TEST(TouchPages, MakesEveryPageResident) {
  const UninitializedArray<unsigned char> bytes(kSize, false);
  touch_pages(&bytes[0], kSize);
  std::vector<unsigned char> page_flags(kSize / getpagesize());
  ASSERT_EQ(mincore(&bytes[0], kSize, page_flags.data()), 0);
  EXPECT_TRUE(std::ranges::all_of(page_flags, [](unsigned char flags) { return (flags & 1U) != 0; }));
}

TEST(TouchPages, LosesNoStoreOfAnotherThread) {
  const UninitializedArray<unsigned char> bytes(kSize, false);
  volatile unsigned char& first_byte = bytes[0];
  const std::jthread thread([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) touch_pages(&first_byte, 1);
  });
  for (unsigned count = 0; count < 1'000'000; ++count) {
    first_byte = static_cast<unsigned char>(count);
    ASSERT_EQ(+first_byte, static_cast<unsigned char>(count));
  }
}

}  // namespace
}  // namespace furlong
