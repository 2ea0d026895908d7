// Where the events of a live feed end.

#include "feed/linked_admission_fixture.hpp"
#include "support/expected_failure.hpp"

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

TEST_F(EventFlag, EachMessageIsAnEventInAFeedWithoutFlags) {
  ASSERT_EQ(admit_message(1, {make_opening(1)[0]}), kAccepted);
  const Updates updates(200, clear_flags(make_bid(2)));
  ASSERT_EQ(admission_.admit_batch({session_start_ns_, 2, get_feed_time_ns(), now_ns_, updates}, now_ns_), kAccepted);
  EXPECT_EQ(sink_.get_table().get_position().next_sequence, 202U);
  EXPECT_EQ(get_open_event_sequence(), 0U);
}

TEST_F(EventFlag, RefreshOfASenderDoesNotShowThatTheFeedHasFlags) {
  Update refresh = make_bid(1);
  refresh.flags |= kRefreshFlag;
  ASSERT_EQ(admit_message(1, {make_opening(1)[0], refresh}), kAccepted);
  ASSERT_EQ(admit_message(2, {clear_flags(make_bid(2))}), kAccepted);
  EXPECT_EQ(get_open_event_sequence(), 0U);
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

TEST_F(EventFlag, FirstEventOfAFeedWithFlagsSpansMessages) {
  ASSERT_EQ(admit_message(1, {make_opening(1)[0]}), kAccepted);
  ASSERT_EQ(admit_message(2, {clear_flags(make_bid(2))}), kAccepted);
  test_support::expect_failure("first-event-of-a-session", [&] { EXPECT_NE(get_open_event_sequence(), 0U); });
}

TEST_F(EventFlag, PublisherThatStartsInsideAnEventDoesNotEndIt) {
  sink_.stream.set_feed_position({static_cast<std::uint64_t>(session_start_ns_), 5});
  sink_.stream.open_event_sequence = 1;
  ASSERT_EQ(admit_message(5, {clear_flags(make_bid(1))}), kAccepted);
  EXPECT_NE(get_open_event_sequence(), 0U);
}

TEST_F(EventFlag, PublisherThatStartsBetweenEventsLearnsOfTheFlagsFromTheMark) {
  sink_.stream.set_feed_position({static_cast<std::uint64_t>(session_start_ns_), 5});
  sink_.stream.feed_mark = {.feed_time_ns = get_feed_time_ns(), .next_sequence = 5, .has_event_flags = 1};
  ASSERT_EQ(admit_heartbeat(5), kAccepted);
  EXPECT_EQ(admission_.make_mark().has_event_flags, 1);
  ASSERT_EQ(admit_message(5, {clear_flags(make_bid(1))}), kAccepted);
  EXPECT_NE(get_open_event_sequence(), 0U);
}

}  // namespace
}  // namespace furlong
