// The optimizer must not move a word's access past that of a narrower field (journal/strict-aliasing.md).

#include <gtest/gtest.h>

#include "segment/record.hpp"
#include "segment/seqlock.hpp"

namespace furlong {
namespace {

constexpr unsigned kStepShift = 8 * offsetof(Update, reserved);

// Both parameters are the same object. If the accesses may not alias, the first store is dead.
std::uint64_t read_word_between_stores(Update& update, const void* object) {
  update.reserved = kPartialStep;
  const std::uint64_t word = read_word(object, 0);
  update.reserved = 0;
  return word;
}

std::uint16_t read_field_after_write_word(Update& update, void* object) {
  update.reserved = 0;
  write_word(object, 0, std::uint64_t{kPartialStep} << kStepShift);
  return update.reserved;
}

// A call through a volatile pointer hides from the optimizer that the arguments are equal.
TEST(StrictAliasing, ReadWordSeesAStoreToAField) {
  auto* const volatile function = &read_word_between_stores;
  Update update;
  EXPECT_EQ(function(update, &update) >> kStepShift, kPartialStep);
}

TEST(StrictAliasing, FieldSeesWriteWord) {
  auto* const volatile function = &read_field_after_write_word;
  Update update;
  EXPECT_EQ(function(update, &update), kPartialStep);
}

}  // namespace
}  // namespace furlong
