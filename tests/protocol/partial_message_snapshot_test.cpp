#include <gtest/gtest.h>

#include "protocol/failover/standby_state.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

TEST(PartialMessageSnapshot, DoesNotMakeAnIdenticalFeedDiffer) {
  const MemorySegment segment({.max_instruments = 4, .ring_slots = 64, .max_age_ns = kSecondNs});
  SegmentWriter writer(segment.get_bytes());
  const ClusterConfig config{.max_instruments = 4};
  StandbyState standby(config, writer, 1, false);
  standby.start_session({.position = {.session_id = 1, .next_sequence = 1}});
  const Update first = define_symbol(0, "IBM");
  const Update last = define_symbol(1, "BAC");
  const UpdateRun last_run{.first_sequence = 1, .updates = {&last, 1}};
  UpdateRun first_run{.first_sequence = 1, .updates = {&first, 1}};
  first_run.numbering = UpdateRun::Numbering::kPartial;
  standby.apply_updates(first_run, 0);
  standby.apply_updates(last_run, 0);

  StreamPosition position{.epoch = {1, 1}, .next_sequence = 2, .instrument_count = 1};
  position.set_feed_position({.session_id = 1, .next_sequence = 1, .partial_update_count = 1});
  writer.install(position, std::array<InstrumentState, 1>{}, {}, 0);
  writer.append_updates(last_run.updates, 0);
  writer.commit();
  standby.compare_with_stream(1);
  EXPECT_TRUE(standby.is_segment_verified());
  EXPECT_EQ(writer.find_feed_position(writer.get_state().install_ring_position), position.get_feed_position());
}

}  // namespace
}  // namespace furlong::test_support
