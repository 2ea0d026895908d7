// Where the events of a live feed end.

#include "feed/linked_admission_fixture.hpp"

namespace furlong {
namespace {

class EventFlag : public LinkedAdmissionFixture {
 protected:
  static Update clear_flags(Update update) {
    update.flags = 0;
    return update;
  }
  [[nodiscard]] std::uint64_t get_open_event_sequence() const {
    return sink_.get_table().get_position().open_event_sequence;
  }
};

TEST_F(EventFlag, RefreshEndsItsEventUnlessItHasTheFlagToContinue) {
  ASSERT_EQ(admit_message(1, make_opening(1)), kAccepted);
  std::uint64_t sequence = 2;
  for (const unsigned flags : {0U, 1U, 2U, 3U, 16U, 17U, 18U, 19U}) {
    Update update = make_bid(2);
    update.flags = static_cast<std::uint8_t>(flags);
    ASSERT_EQ(admit_message(sequence++, {update}), kAccepted);
    EXPECT_EQ(get_open_event_sequence() != 0, flags == 0 || flags == 16 || flags == 18) << "flags=" << flags;
  }
}

TEST_F(EventFlag, EventSpansMessagesInAFeedWithFlags) {
  ASSERT_EQ(admit_message(1, make_opening(1)), kAccepted);
  ASSERT_EQ(admit_message(2, {clear_flags(make_bid(2))}), kAccepted);
  EXPECT_EQ(get_open_event_sequence(), 3U);
  const Update invalid = clear_flags(make_status(0, 0, TradingStatus{200}));
  ASSERT_EQ(admit_message(3, {invalid}), kInvalidStatus);
  EXPECT_EQ(get_open_event_sequence(), 3U);
  ASSERT_EQ(admit_message(4, {}), kAccepted);
  EXPECT_EQ(get_open_event_sequence(), 0U);
}

// It becomes an invalidation of the id that has its symbol.
TEST_F(EventFlag, DefinitionWithTooHighAnIdDoesNotEndItsEvent) {
  ASSERT_EQ(admit_message(1, make_opening(1)), kAccepted);
  ASSERT_EQ(admit_message(2, {clear_flags(make_bid(2))}), kAccepted);
  Update definition = clear_flags(make_opening(1)[0]);
  definition.instrument_id = UINT32_MAX;
  ASSERT_EQ(admit_message(3, {definition}), kInvalidInstrumentId);
  EXPECT_EQ(get_open_event_sequence(), 3U);
}

TEST_F(EventFlag, FirstEventOfAFeedWithFlagsSpansMessages) {
  ASSERT_EQ(admit_message(1, {make_opening(1)[0]}), kAccepted);
  ASSERT_EQ(admit_message(2, {clear_flags(make_bid(2))}), kAccepted);
  EXPECT_NE(get_open_event_sequence(), 0U);
}

TEST_F(EventFlag, FirstMessageOfALateStartDoesNotEndItsEvent) {
  ASSERT_EQ(admit_message(5, {clear_flags(make_bid(1))}), kAccepted);
  EXPECT_NE(get_open_event_sequence(), 0U);
}

}  // namespace
}  // namespace furlong
