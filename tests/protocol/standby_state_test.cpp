#include "protocol/publisher/standby_state.hpp"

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

}  // namespace
}  // namespace furlong::test_support
