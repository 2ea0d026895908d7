#include "node/invalid_instrument_counter.hpp"

#include <gtest/gtest.h>

#include "support/test_host.hpp"

namespace furlong {
namespace {

using test_support::TestHost;

TEST(InvalidInstrumentCounter, CountsTheInstrumentsOfAnEventThatStaysOpen) {
  TestHost host({.max_instruments = 8, .ring_slots = 1024, .max_age_ns = kMillisecondNs});
  const SegmentView view(host.get_bytes());
  InvalidInstrumentCounter counter;
  const auto publish_quote = [&](std::uint32_t instrument_id, std::uint8_t flags) {
    Update update = make_quote(instrument_id, 0, {1, 2, 3, 4});
    update.flags = flags;
    host.publish(update);
  };
  for (const std::uint32_t id : {0, 1, 2}) host.publish(test_support::define_symbol(id, "S" + std::to_string(id)));
  for (int count = 0; count < 5; ++count) {
    publish_quote(2, kEndOfEventFlag);
    publish_quote(0, 0);
    EXPECT_EQ(counter.count_instruments(view), 0U) << "each count is inside another event";
  }
  publish_quote(1, 0);
  EXPECT_EQ(counter.count_instruments(view), 0U);
  EXPECT_EQ(counter.count_instruments(view), 2U);
  EXPECT_EQ(counter.count_instruments(view), 2U);
  publish_quote(1, kEndOfEventFlag);
  EXPECT_EQ(counter.count_instruments(view), 0U);
}

}  // namespace
}  // namespace furlong
