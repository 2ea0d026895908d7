#include <gtest/gtest.h>

#include "furlong/feed_message.hpp"

namespace furlong {
namespace {

TEST(SymbolValidation, AgreesWithParseForEachLengthAndEachChangedByte) {
  for (std::size_t length = 0; length <= Symbol::kMaxLength; ++length) {
    for (std::size_t index = 0; index < Symbol::kMaxLength; ++index) {
      for (int value = 0; value < 256; ++value) {
        Symbol symbol{};
        std::fill_n(symbol.bytes.begin(), length, 'A');
        symbol.bytes[index] = static_cast<char>(value);
        ASSERT_EQ(validate_update(make_definition(0, 0, symbol), 1) == PublishResult::kAccepted,
                  Symbol::parse(symbol.get_text()) == symbol);
      }
    }
  }
}

}  // namespace
}  // namespace furlong
