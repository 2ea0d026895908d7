#include <gtest/gtest.h>

#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

TEST(RingSearch, FindsExactlyTheUpdatesThatTheRingStillHas) {
  constexpr std::uint64_t kRingSlots = 4096;
  const MemorySegment segment({.max_instruments = 16, .ring_slots = kRingSlots, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  writer.install({.epoch = {1, 1}}, {}, {}, 0, {}, {});
  std::vector<std::uint64_t> positions;
  for (std::int64_t time_ns = 0; time_ns < 5000; ++time_ns) {
    positions.push_back(writer.get_state().ring_position);
    writer.append_update(make_trade(0, 0, {1, 1}), time_ns);
    if (time_ns % 3 == 0) writer.append_heartbeat(time_ns + 1);
  }
  writer.commit();
  const StreamState& head = writer.get_state();
  for (std::uint64_t sequence = 1; const std::uint64_t position : positions) {
    const auto expected_position = position + kRingSlots >= head.ring_position ? std::optional(position) : std::nullopt;
    ASSERT_EQ(writer.find_ring_position(head, sequence++), expected_position);
  }
  EXPECT_EQ(writer.find_ring_position(head, head.next_sequence), std::nullopt);
}

}  // namespace
}  // namespace furlong::test_support
