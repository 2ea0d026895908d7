// Faults of the feed after which prices stay invalid for longer than P4's second.

#include <string>

#include "feed/linked_admission_fixture.hpp"
#include "feed/refresh_cycle.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

using MisnumberedFirstMessage = LinkedAdmissionFixture;

TEST_F(MisnumberedFirstMessage, DoesNotStopTheTrueFeed) {
  ASSERT_EQ(admit_message(1'000'001, make_opening(100)), kAccepted);
  for (std::uint64_t sequence = 2; sequence < 12; ++sequence) {
    now_ns_ += 100 * kMillisecondNs;
    static_cast<void>(admit_message(sequence, make_opening(102)));
  }
  test_support::expect_failure("misnumbered-datagram", [&] { EXPECT_EQ(get_valid_bid(), 102); });
}

// In an idle market.
std::uint32_t count_refreshes_within_a_second(std::uint32_t instrument_count) {
  RefreshCycle cycle(kDefaultRefreshCycleNs, instrument_count);
  for (std::uint32_t id = 0; id < instrument_count; ++id)
    cycle.apply_entry(make_definition(id, 0, Symbol::parse("S" + std::to_string(id)).value_or(Symbol{})), 0);
  std::uint32_t refresh_count = 0;
  for (; refresh_count < instrument_count && cycle.is_refresh_due(kSecondNs + kMillisecondNs); ++refresh_count)
    cycle.refresh_instrument([](const Update& /*update*/) {});
  return refresh_count;
}

TEST(DefaultRefreshCycle, RestatesALargeTableWithinASecond) {
  ASSERT_EQ(count_refreshes_within_a_second(40'000), 40'000U);
  const std::uint32_t refresh_count = count_refreshes_within_a_second(80'000);
  test_support::expect_failure("refresh-of-large-table", [&] { EXPECT_EQ(refresh_count, 80'000U); });
}

}  // namespace
}  // namespace furlong
