#include "protocol/failover/standby_state.hpp"

#include <gtest/gtest.h>

#include "support/checking_feed_sink.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

// A sole publisher writes the mark of its first call before that call's updates.
TEST(StandbyState, DoesNotContinueASegmentWhoseWriterDiedInsideACall) {
  const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  CheckingFeedSink sink(4);
  const std::int64_t session_start_ns = sink.clocks.get_wall_time_ns();
  const std::array updates{define_symbol(0, "IBM"), make_trade(0, 0, {100, 500})};
  ASSERT_EQ(sink.admission.admit_batch({session_start_ns, 1, session_start_ns, sink.now_ns, updates}, sink.now_ns),
            PublishResult::kAccepted);
  const FeedPosition position = sink.admission.get_position();
  writer.install({.epoch = {1, 1}, .feed_session_id = position.session_id}, {}, {}, 0);
  writer.set_feed_mark(sink.admission.make_mark());
  writer.append_update(updates[0], 0);
  writer.commit();

  StandbyState standby(sink.config, writer, 1, true);
  standby.start_session({.position = position});
  ASSERT_TRUE(standby.is_segment_verified());
  EXPECT_FALSE(standby.find_continuation());
}

TEST(StandbyState, KnowsTheIdsOfASnapshotThatContinuesAComparedEpoch) {
  for (const std::uint64_t first_sequence : {1, 2}) {
    const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
    SegmentWriter writer(segment.get_bytes());
    const ClusterConfig config{.max_instruments = 4};
    StandbyState standby(config, writer, 1, false);
    standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
    const std::array updates{define_symbol(0, "IBM"), make_trade(0, 0, {100, 500})};
    standby.apply_updates({.first_sequence = 1, .updates = updates}, 0);
    writer.install({.epoch = {1, 1}, .feed_session_id = 1}, {}, {}, 0);
    writer.append_update(updates[0], 0);
    writer.commit();
    standby.compare_with_stream(1);
    ASSERT_TRUE(standby.is_segment_verified());

    EpochStart start;
    start.continuations[0] = {{1, 1}, first_sequence};
    writer.install({.epoch = {2, 2}, .next_sequence = 3, .feed_session_id = 1, .instrument_count = 1},
                   std::array<InstrumentState, 1>{}, {}, 0, start);
    standby.compare_with_stream(1);
    // Any handler may continue an empty table.
    EXPECT_EQ(standby.is_segment_verified(), first_sequence == 2);
  }
}

TEST(StandbyState, UnsequencedSessionHasNoDefaultStatusOrVolume) {
  const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  const ClusterConfig config{.max_instruments = 4};
  StandbyState standby(config, writer, 1, false);
  standby.start_session({.position = {.session_id = static_cast<std::uint64_t>(make_private_session(1))}});
  const std::array updates{define_symbol(0, "IBM"), make_quote(0, 0, {100, 101, 1, 1})};
  standby.apply_updates({.first_sequence = 1, .updates = updates}, 0);
  const StateTable& table = standby.apply_pending_updates();
  const unsigned fields = detail::get_valid_fields(table.get_entries()[0], table.get_position().feed_gap);
  EXPECT_EQ(fields, kDefinitionValid | kQuoteValid);
}

TEST(StandbyState, CopiesNoDamagedEntry) {
  const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  writer.install({.epoch = {1, 1}, .feed_session_id = 1}, {}, {}, 0);
  writer.append_updates(std::array{define_symbol(0, "IBM"), make_trade(0, 0, {100, 500})}, 0);
  writer.flush_table();
  const InstrumentState entry = writer.get_entry(0);
  const auto stored_entry = std::ranges::find_end(segment.get_bytes(), std::as_bytes(std::span(&entry, 1)));
  ASSERT_FALSE(stored_entry.empty());
  stored_entry[offsetof(InstrumentState, volume)] ^= std::byte{1};

  const ClusterConfig config{.max_instruments = 4};
  StandbyState standby(config, writer, 1, false);
  standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
  standby.restart_from_segment();
  EXPECT_EQ(standby.apply_pending_updates().get_entries()[0].volume, 500U);
}

}  // namespace
}  // namespace furlong::test_support
