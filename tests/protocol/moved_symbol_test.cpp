#include <gtest/gtest.h>

#include "protocol/failover/standby_state.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

// Message 2, which the standby misses, moves IBM from id 0 to id 1. Its host gets a snapshot after message 3.
TEST(MovedSymbol, InAGapOfASharedFeedIsNoDifference) {
  for (const bool is_feed_shared : {true, false}) {
    const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
    SegmentWriter writer(segment.get_bytes());
    StandbyState standby({.max_instruments = 4}, writer, 1, is_feed_shared);
    standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
    const std::array updates{define_symbol(0, "IBM"), define_symbol(1, "IBM"), define_symbol(2, "BAC")};
    standby.apply_updates({.first_sequence = 1, .updates = std::span(updates).first(1)}, 0);
    standby.apply_gap(3, {});
    standby.apply_updates({.first_sequence = 3, .updates = std::span(updates).last(1)}, 0);

    StateTable stream_table(4);
    stream_table.reset(1);
    stream_table.apply(updates);
    StreamPosition position = stream_table.get_position();
    position.epoch = {1, 1};
    writer.install(position, stream_table.make_snapshot_entries(), {}, 0);
    standby.reconcile_tables();

    // Another linked handler may have given IBM id 1 from the start.
    EXPECT_EQ(standby.get_comparator().is_diverged(), !is_feed_shared);
    const StateTable& table = standby.apply_pending_updates();
    EXPECT_TRUE(has_valid_symbol(table.get_entries()[2], table.get_position())) << "is_feed_shared=" << is_feed_shared;
  }
}

}  // namespace
}  // namespace furlong::test_support
