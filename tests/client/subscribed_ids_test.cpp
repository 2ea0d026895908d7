// A filtered subscriber's snapshots reuse the ids of its symbols only while no symbol has changed.

#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

constexpr Quote kQuote{1, 2, 3, 4};

class SubscribedIdsTest : public SubscriberFixture {
 protected:
  SubscribedIdsTest() { subscribe({.symbols = {"IBM", "NEW"}}); }

  void lap_and_recover() {
    host.publish_quotes(2, 2 * geometry.ring_slots);
    EXPECT_THAT(drain(), testing::Contains(HasSubstr("snapshot")));
    test_time_ns += kMaxAgeNs / 4;
  }
  SegmentHeader& get_header() { return *reinterpret_cast<SegmentHeader*>(host.get_bytes().data()); }
  bool has_same_symbols() { return host.get_writer().has_same_symbols_since(start_position); }

  std::uint64_t start_position = host.get_writer().get_state().ring_position;
};

TEST_F(SubscribedIdsTest, SymbolsStayTheSameAcrossRestatementsAndAnEpochWithTheSameSymbols) {
  host.publish(define_symbol(1, "BAC"));
  host.publish(make_quote(0, 0, kQuote));
  host.begin_epoch(host.get_epoch().get_table(host.get_epoch().get_last_sequence()));
  EXPECT_TRUE(has_same_symbols());
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({0}), kQuote);
}

TEST_F(SubscribedIdsTest, KeepsAnIdThatWasBoundBetweenSnapshots) {
  host.publish(define_symbol(3, "NEW"));
  EXPECT_THAT(drain(), ElementsAre("update 4 NEW"));
  host.publish(make_quote(3, 0, kQuote));
  EXPECT_TRUE(has_same_symbols());
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({1}), kQuote);
}

TEST_F(SubscribedIdsTest, FindsASymbolThatWasDefinedInTheGap) {
  host.publish(define_symbol(1, "NEW"));
  host.publish(make_quote(1, 0, kQuote));
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({1}), kQuote);
}

TEST_F(SubscribedIdsTest, FindsANewIdAmongTheSameSymbols) {
  host.publish(define_symbol(4, "OTHER"));
  host.publish_elsewhere(define_symbol(5, "NEW"));
  host.publish_elsewhere(make_quote(0, 0, kQuote));
  host.publish_elsewhere(make_quote(5, 0, kQuote));
  host.install_current_state();
  EXPECT_TRUE(has_same_symbols());
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({0}), kQuote);
  EXPECT_EQ(subscriber->get_fresh_quote({1}), kQuote);
}

TEST_F(SubscribedIdsTest, FindsAnIdThatWasSkippedAtFirst) {
  host.publish(define_symbol(4, "OTHER"));
  lap_and_recover();
  host.publish(define_symbol(3, "NEW"));
  host.publish(make_quote(3, 0, kQuote));
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({1}), kQuote);
}

TEST_F(SubscribedIdsTest, FindsASymbolThatArrivedInAnInstall) {
  host.publish_elsewhere(define_symbol(1, "NEW"));
  host.publish_elsewhere(make_quote(1, 0, kQuote));
  host.install_current_state();
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({1}), kQuote);
}

TEST_F(SubscribedIdsTest, FindsASymbolThatADeadWriterInstalled) {
  const std::uint64_t position = get_header().symbol_change_position;
  host.publish_elsewhere(define_symbol(1, "NEW"));
  host.publish_elsewhere(make_quote(1, 0, kQuote));
  host.install_current_state();
  get_header().symbol_change_position = position;  // The writer died after it had stored the entries.
  host.restart_writer_without_table();
  host.install_current_state();
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({1}), kQuote);
}

TEST_F(SubscribedIdsTest, IgnoresAPositionThatTheWriterDoesNotMaintain) {
  const SegmentHeader header = get_header();
  host.publish_elsewhere(define_symbol(1, "NEW"));
  host.publish_elsewhere(make_quote(1, 0, kQuote));
  host.install_current_state();
  get_header().symbol_change_position = header.symbol_change_position;
  get_header().symbol_generation = header.symbol_generation;
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({1}), kQuote);
}

TEST_F(SubscribedIdsTest, FollowsTheLastOfSeveralDefinitions) {
  for (std::uint32_t instrument_id = 3; instrument_id < 8; ++instrument_id) {
    host.publish(define_symbol(instrument_id, "IBM"));
  }
  lap_and_recover();
  host.publish(make_quote(7, 0, kQuote));
  lap_and_recover();
  EXPECT_EQ(subscriber->get_fresh_quote({0}), kQuote);
}

TEST_F(SubscribedIdsTest, EndedIdDoesNotReturnAfterAFeedGap) {
  host.publish(define_symbol(3, "IBM"));
  host.publish(make_quote(3, 0, kQuote));
  host.publish(make_gap_update(6, 50));
  host.publish(define_symbol(0, "IBM"));
  lap_and_recover();
  EXPECT_NE(subscriber->get_last_state({0}).quote, kQuote);
  host.publish(make_gap_update(500, 600));
  lap_and_recover();
  EXPECT_NE(subscriber->get_last_state({0}).quote, kQuote);
}

}  // namespace
}  // namespace furlong::test_support
