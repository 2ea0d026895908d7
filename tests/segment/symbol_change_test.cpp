#include <gtest/gtest.h>

#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

TEST(SymbolChangePosition, MovesOnlyForADefinitionOfAnotherSymbol) {
  TestHost host({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
  const SegmentWriter& writer = host.get_writer();
  const std::uint64_t position = writer.load_cursor();
  host.publish_batch({define_symbol(0, "IBM"), define_symbol(0, "IBM")});
  host.publish_batch({make_gap_update(3, 10), define_symbol(0, "IBM")});
  EXPECT_TRUE(writer.has_same_symbols_since(position));
  host.publish(define_symbol(0, "BAC"));
  EXPECT_FALSE(writer.has_same_symbols_since(position));
}

}  // namespace
}  // namespace furlong::test_support
