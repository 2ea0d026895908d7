#include "protocol/racing/racing_writer.hpp"

#include <gtest/gtest.h>

#include "support/raced_stream.hpp"

namespace furlong {
namespace {

using test_support::RacedStream;

class RacingWriterTest : public testing::Test, public RacedStream {
 protected:
  static constexpr std::uint64_t kRingSlots = 4096;
  static constexpr std::uint64_t kFirst = kFirstRacedSequence;

  RacingWriterTest() : RacedStream(kRingSlots) {}

  // As a reader that follows the slots sees it.
  [[nodiscard]] StreamState read_visible_state() const { return SegmentView(get_bytes()).read_last_state(); }
  bool append_one(Racer racer, const Update& update) {
    return append_range(racer, kFirst, kFirst + 1, [&](std::uint64_t) { return update; });
  }
  bool append_heartbeat(Racer racer, std::uint64_t next_sequence, std::int64_t origin_time_ns) {
    return race->append_heartbeat(
        racer,
        [&](const RaceTerms&) {
          return std::optional(RaceInput{next_sequence, origin_time_ns});
        },
        1);
  }
};

TEST_F(RacingWriterTest, ReadersSeeTheHelpersUpdatesBeforeTheOwnerDoes) {
  EXPECT_TRUE(append_range(Racer::kHelper, kFirst, 500));
  EXPECT_EQ(read_visible_state().next_sequence, 500U);
  EXPECT_EQ(writer->get_state().next_sequence, kFirst);

  race->adopt_records();
  EXPECT_EQ(writer->get_state().next_sequence, 500U);
  EXPECT_EQ(writer->load_cursor(), read_visible_state().ring_position);
  EXPECT_EQ(writer->get_entry(498 % kInstrumentCount).sequence, 499U);
  EXPECT_EQ((*counters)[Counter::kMirrorThreadUpdates].get(), 500 - kFirst);
}

TEST_F(RacingWriterTest, FirstClaimFixesTheOriginTime) {
  EXPECT_TRUE(append_range(Racer::kHelper, kFirst, 20));
  EXPECT_TRUE(append_range(Racer::kOwner, kFirst, 30));
  EXPECT_TRUE(append_range(Racer::kHelper, 20, 25));
  const StreamState& state = writer->get_state();
  EXPECT_EQ(state.next_sequence, 30U);
  for (std::uint64_t sequence = kFirst; sequence < 30; ++sequence) {
    Record record;
    ASSERT_TRUE(writer->read_record(state.ring_position - (30 - sequence), record));
    EXPECT_EQ(record.sequence, sequence);
    EXPECT_EQ(record.origin_time_ns, 2 * sequence + (sequence < 20 ? 1 : 0));
  }
}

TEST_F(RacingWriterTest, HeartbeatCountsOnlyAtItsSequenceAndOnce) {
  const std::uint64_t position = writer->get_state().ring_position;
  EXPECT_FALSE(append_heartbeat(Racer::kHelper, kFirst + 1, 1000));
  EXPECT_TRUE(append_heartbeat(Racer::kHelper, kFirst, 900));
  EXPECT_TRUE(append_heartbeat(Racer::kOwner, kFirst, 900));
  EXPECT_EQ(writer->get_state().ring_position, position + 1);
  EXPECT_EQ(writer->get_state().origin_time_ns, 900);
  EXPECT_TRUE(append_range(Racer::kHelper, kFirst, kFirst + 1));
  EXPECT_EQ(read_visible_state().origin_time_ns, 900);
}

TEST_F(RacingWriterTest, RefusesWhateverWouldChangeTheTerms) {
  Update renaming = define_instrument(1);
  renaming.instrument_id = 0;
  Update move = define_instrument(1);
  move.instrument_id = kInstrumentCount;
  for (const Racer racer : {Racer::kOwner, Racer::kHelper}) {
    EXPECT_FALSE(append_range(racer, kFirst + 1, kFirst + 2));
    EXPECT_FALSE(append_one(racer, renaming));
    EXPECT_FALSE(append_one(racer, move));
    EXPECT_FALSE(append_one(racer, define_instrument(kInstrumentCount + 1)));
    EXPECT_FALSE(append_one(racer, make_trade(kInstrumentCount, 0, {1, 1})));
    EXPECT_FALSE(append_one(racer, make_gap_update(1, 2)));
    EXPECT_FALSE(append_one(racer, make_invalidation(0, 0, kQuoteValid)));
  }
  EXPECT_EQ(read_visible_state().next_sequence, kFirst);
}

TEST_F(RacingWriterTest, NewSymbolIsListedOnceAndUsableByEitherRacer) {
  constexpr std::uint32_t kNewId = kInstrumentCount;
  Update move = define_instrument(kNewId);
  ++move.instrument_id;
  const std::array updates{make_update(kFirst), define_instrument(kNewId), make_trade(kNewId, 0, {1, 7}), move};
  const auto get_update = [&](std::uint64_t sequence) { return updates.at(sequence - kFirst); };
  EXPECT_FALSE(append_range(Racer::kHelper, kFirst, kFirst + 4, get_update));
  EXPECT_EQ(read_visible_state().next_sequence, kFirst + 3);
  EXPECT_FALSE(append_range(Racer::kOwner, kFirst, kFirst + 4, get_update));

  EXPECT_EQ(writer->get_state().next_sequence, kFirst + 3);
  EXPECT_EQ(writer->find_symbol_id(move.symbol), kNewId);
  EXPECT_EQ(writer->get_entry(kNewId).volume, 7U);
  EXPECT_EQ(writer->read_checkpoint().value_or(StreamState{}).instrument_count, kNewId + 1);

  EXPECT_TRUE(
      append_range(Racer::kOwner, kFirst + 3, kFirst + 4, [](std::uint64_t) { return define_instrument(kNewId + 1); }));
  EXPECT_TRUE(append_range(Racer::kHelper, kFirst + 4, kFirst + 5, [](std::uint64_t) {
    return make_trade(kNewId + 1, 0, {1, 1});
  }));
}

TEST_F(RacingWriterTest, HelperListsNoFormerSymbol) {
  Update renaming = define_instrument(100);
  renaming.instrument_id = 0;
  race->stop_race();
  race.reset();
  writer->append_update(make_trade(0, 0, {1, 1}), 0);
  writer->append_update(renaming, 0);
  race = std::make_unique<RacingWriter>(*writer, *counters);
  start_race();
  Update relisting = define_instrument(0);
  relisting.instrument_id = kInstrumentCount;
  EXPECT_FALSE(append_range(Racer::kHelper, kFirst + 2, kFirst + 3, [&](std::uint64_t) { return relisting; }));
}

TEST_F(RacingWriterTest, HelperRenewsTheClockBoundOnceItHasExpired) {
  ClockEstimator clock(200);
  clock.add_sample(kSecondNs, 0, 0);
  race->stop_race();
  writer->set_clock_bound(clock.get_bound(2 * kSecondNs));
  race->try_start_race(std::nullopt, clock);
  const std::uint64_t position = writer->get_state().ring_position;
  for (const std::int64_t now_ns : {2 * kSecondNs, 3 * kSecondNs, 3 * kSecondNs + kClockBoundHorizonNs})
    EXPECT_TRUE(race->renew_clock_bound(now_ns, now_ns + kClockBoundHorizonNs));
  race->adopt_records();
  EXPECT_EQ(writer->get_state().ring_position, position + 1);
  EXPECT_EQ(writer->get_state().clock_bound.offset_ns, clock.get_bound(3 * kSecondNs + kClockBoundHorizonNs).offset_ns);
}

TEST_F(RacingWriterTest, DefinitionAfterAFeedGapIsNoRepeat) {
  race->stop_race();
  writer->append_update(make_gap_update(1, 2), 0);
  start_race();
  EXPECT_FALSE(
      append_range(Racer::kHelper, kFirst + 1, kFirst + 2, [](std::uint64_t) { return define_instrument(0); }));
}

TEST_F(RacingWriterTest, HelperAppendsNothingWhileTheRaceIsStopped) {
  race->stop_race();
  EXPECT_FALSE(append_range(Racer::kHelper, kFirst, kFirst + 1));
  start_race();
  EXPECT_TRUE(append_range(Racer::kHelper, kFirst, kFirst + 1));
}

TEST_F(RacingWriterTest, HelperLeadsByLessThanAQuarterOfALap) {
  EXPECT_FALSE(append_range(Racer::kHelper, kFirst, 2 * kRingSlots));
  const std::uint64_t sequence = read_visible_state().next_sequence;
  EXPECT_GT(sequence - kFirst, kRingSlots / 8);
  EXPECT_LT(sequence - kFirst, kRingSlots / 4);
  race->adopt_records();
  EXPECT_TRUE(append_range(Racer::kHelper, kFirst, sequence + 100));
}

TEST_F(RacingWriterTest, NextWriterResumesWithTheRecordsThatTheOwnerNeverAdopted) {
  EXPECT_TRUE(append_range(Racer::kOwner, kFirst, 3 * kRingSlots));
  const std::uint64_t end = 3 * kRingSlots + 700;
  EXPECT_TRUE(append_range(Racer::kHelper, kFirst, end));
  const test_support::MemorySegment copy(writer->get_geometry());
  std::ranges::copy(get_bytes(), copy.get_bytes().begin());

  const SegmentWriter successor(copy.get_bytes());
  race->adopt_records();
  ASSERT_TRUE(successor.has_table());
  EXPECT_EQ(successor.get_state().next_sequence, end);
  for (std::uint32_t instrument_id = 0; instrument_id < kInstrumentCount; ++instrument_id) {
    EXPECT_EQ(successor.get_entry(instrument_id).sequence, writer->get_entry(instrument_id).sequence);
    EXPECT_EQ(successor.get_entry(instrument_id).volume, writer->get_entry(instrument_id).volume);
  }
}

TEST_F(RacingWriterTest, AbortsIfTheOwnerAppendsWithoutStoppingTheRace) {
  const auto append_twice = [&] {
    writer->append_heartbeat(1);
    append_range(Racer::kOwner, kFirst, kFirst + 1);
  };
  EXPECT_DEATH(append_twice(), "without stop_race");
}

}  // namespace
}  // namespace furlong
