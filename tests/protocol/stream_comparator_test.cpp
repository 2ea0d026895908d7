#include <gtest/gtest.h>

#include "protocol/failover/standby_state.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

TEST(StreamComparator, DifferenceEndsWithTheTableOfAnotherEpoch) {
  const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  const ClusterConfig config{.max_instruments = 4};
  StandbyState standby(config, writer, 1, false);
  standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
  // Starts an epoch at `sequence`, whose first update is `published`. The standby's feed always defines IBM.
  const auto run_epoch = [&](std::uint64_t sequence, const Update& published) {
    writer.install({.epoch = {sequence, 1}, .next_sequence = sequence, .feed_session_id = 1}, {}, {}, 0);
    standby.compare_with_stream(1);
    writer.append_update(published, 0);
    writer.commit();
    const Update own = define_symbol(0, "IBM");
    standby.apply_updates({.first_sequence = sequence, .updates = {&own, 1}}, 0);
    standby.compare_with_stream(1);
  };
  run_epoch(1, define_symbol(0, "BAC"));
  EXPECT_TRUE(standby.get_comparator().is_diverged());
  run_epoch(2, define_symbol(0, "IBM"));
  EXPECT_TRUE(standby.is_segment_verified());
}

// The publisher delays the next call only after one that returned true.
TEST(StreamComparator, TablesCountAsReadOnlyOnceTheFeedHasReachedTheStream) {
  const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  const ClusterConfig config{.max_instruments = 4};
  StandbyState standby(config, writer, 1, false);
  standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
  writer.install({.epoch = {1, 1}, .next_sequence = 3, .feed_session_id = 1, .instrument_count = 1},
                 std::array<InstrumentState, 1>{}, {}, 0);
  const Update own = define_symbol(0, "IBM");
  for (const std::uint64_t sequence : {1, 2}) {
    standby.apply_updates({.first_sequence = sequence, .updates = {&own, 1}}, 0);
    EXPECT_EQ(standby.reconcile_tables(), sequence == 2);
  }
}

// Both the ring and the retained feed wrap within a run. Bit kBitCount stands for no difference.
TEST(StreamComparator, FindsOneDifferentBitAtAnyIndexOfARun) {
  constexpr std::size_t kBitCount = 8 * sizeof(Update::payload_words);
  constexpr std::uint64_t kUpdateCount = 72;
  const ClusterConfig config{.max_instruments = 4, .retained_feed_updates = 16};
  for (std::size_t bit_index = 0; bit_index <= kBitCount; ++bit_index) {
    const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
    SegmentWriter writer(segment.get_bytes());
    StandbyState standby(config, writer, 1, false);
    standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
    writer.install({.epoch = {1, 1}, .next_sequence = 1, .feed_session_id = 1}, {}, {}, 0);
    standby.compare_with_stream(1);
    for (std::uint64_t index = 0; index < kUpdateCount; ++index) {
      Update update{.kind = UpdateKind::kQuote};
      update.payload_words = {index, index, index};
      writer.append_update(update, 0);
      writer.commit();
      if (bit_index != kBitCount && index == bit_index % kUpdateCount) {
        update.payload_words[bit_index / 64] ^= std::uint64_t{1} << bit_index % 64;
      }
      standby.apply_updates({.first_sequence = index + 1, .updates = {&update, 1}}, 0);
      standby.compare_with_stream(12);
    }
    EXPECT_EQ(standby.get_comparator().is_diverged(), bit_index != kBitCount) << "bit_index=" << bit_index;
  }
}

}  // namespace
}  // namespace furlong::test_support
