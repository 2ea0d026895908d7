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

TEST(StandbyState, CommitsALongBacklogInSlicesForItsObserver) {
  const MemorySegment segment({.max_instruments = 4, .ring_slots = 1U << 14U, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  writer.install({.epoch = {1, 1}, .feed_session_id = 1}, {}, {}, 0);
  const ClusterConfig config{.max_instruments = 4};
  StandbyState standby(config, writer, 1, false);
  standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
  const std::vector updates(10'000, make_trade(0, 0, {100, 1}));
  standby.apply_updates({.first_sequence = 1, .updates = updates}, 0);

  std::vector<std::uint64_t> committed_sequences;
  const std::function<void()> observer = [&] {
    committed_sequences.push_back(writer.read_head().value_or(StreamState{}).next_sequence);
  };
  standby.set_write_observer(&observer);
  standby.write_retained(standby.get_retained_feed().get_indexes());
  EXPECT_EQ(committed_sequences, (std::vector<std::uint64_t>{4097, 8193}));
  EXPECT_EQ(writer.get_state().next_sequence, 10'001U);
}

// The replay would take as long as the repair of the same updates.
TEST(StandbyState, VerifiesARestartedSegmentWithoutReplayingTheLeadOfItsFeed) {
  const MemorySegment segment({.max_instruments = 4, .ring_slots = 4096, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  writer.install({.epoch = {1, 1}, .feed_session_id = 1}, {}, {}, 0);
  const Update trade = make_trade(0, 0, {100, 1});
  writer.append_updates(std::array{define_symbol(0, "IBM"), trade}, 0);
  writer.commit();
  writer.append_updates(std::vector(2000, trade), 0);
  writer.commit();

  const ClusterConfig config{.max_instruments = 4};
  StandbyState standby(config, writer, 1, false);
  standby.start_session({.position = {.session_id = 1, .next_sequence = 2010}});
  standby.apply_updates({.first_sequence = 2010, .updates = std::vector(1000, trade)}, 0);
  standby.reconcile_tables();
  EXPECT_EQ(standby.get_pending_count(), 1000U);
  for (int count = 0; count < 10; ++count) {
    standby.compare_with_stream(1);
    standby.reconcile_tables();
    writer.append_update(trade, 0);
    writer.commit();
  }
  EXPECT_TRUE(standby.is_segment_verified());
}

TEST(StandbyState, DefersTheComparisonDuringABacklogAndSkipsNothing) {
  for (const bool does_backlog_end : {true, false}) {
    const MemorySegment segment({.max_instruments = 4, .ring_slots = 256, .max_age_ns = kSecondNs});
    SegmentWriter writer(segment.get_bytes());
    writer.install({.epoch = {1, 1}, .feed_session_id = 1}, {}, {}, 0);
    const ClusterConfig config{.max_instruments = 4};
    StandbyState standby(config, writer, 1, false);
    standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
    const auto append_update = [&](const Update& own, const Update& published) {
      standby.apply_updates({.first_sequence = writer.get_state().next_sequence, .updates = std::array{own}}, 0);
      writer.append_update(published, 0);
      writer.commit();
      standby.advance_comparison(1, true);
    };
    append_update(define_symbol(0, "IBM"), define_symbol(0, "IBM"));
    ASSERT_TRUE(standby.is_segment_verified());
    const Update trade = make_trade(0, 0, {100, 1});
    append_update(make_trade(0, 0, {101, 1}), trade);
    for (int count = 0; count < 100; ++count) append_update(trade, trade);
    EXPECT_FALSE(standby.get_comparator().is_diverged());

    if (does_backlog_end) standby.advance_comparison(1, false);
    for (int count = 0; count < 200 && !does_backlog_end; ++count) append_update(trade, trade);
    EXPECT_TRUE(standby.get_comparator().is_diverged()) << "does_backlog_end=" << does_backlog_end;
  }
}

// A search of the feed's lead for each instrument would take 10^11 steps, and end in the test's timeout.
TEST(StandbyState, ComparesSymbolsInLinearTimeIfItsFeedHasRedefinedThemAll) {
  constexpr std::uint32_t kInstrumentCount = 150'000;
  const MemorySegment segment({.max_instruments = kInstrumentCount, .ring_slots = 4096, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  writer.install({.epoch = {1, 1}, .feed_session_id = 1}, {}, {}, 0);
  std::vector<Update> definitions;
  definitions.reserve(kInstrumentCount);
  for (std::uint32_t instrument_id = 0; instrument_id < kInstrumentCount; ++instrument_id)
    definitions.push_back(define_symbol(instrument_id, std::to_string(instrument_id)));
  writer.append_updates(definitions, 0);
  writer.commit();

  const ClusterConfig config{.max_instruments = kInstrumentCount};
  StandbyState standby(config, writer, 1, false);
  standby.start_session({.position = {.session_id = 1, .next_sequence = kInstrumentCount + 1}});
  const auto append_updates = [&](std::span<const Update> updates) {
    standby.apply_updates({.first_sequence = standby.get_feed_position().next_sequence, .updates = updates}, 0);
  };
  const std::vector trades(1000, make_trade(0, 0, {100, 1}));
  for (int count = 0; count < 700; ++count) append_updates(trades);
  append_updates(std::span(definitions).first(kInstrumentCount - 1));
  standby.reconcile_tables();
  EXPECT_FALSE(standby.get_comparator().has_match());  // A new definition may have changed the id.

  definitions.back().flags |= kRefreshFlag;
  append_updates(std::span(definitions).last(1));
  standby.reconcile_tables();
  EXPECT_TRUE(standby.get_comparator().has_match());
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
