#include "segment/stream_state.hpp"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace furlong {
namespace {

TEST(StreamState, RunAdvancesItLikeItsRecords) {
  std::mt19937_64 random(1);
  StreamState expected{{.instrument_count = 1}};
  StreamState state = expected;
  for (int run_index = 0; run_index < 10'000; ++run_index) {
    std::vector<Record> records(1 + random() % 6);
    std::uint64_t partial_count = 0;
    for (Record& record : records) {
      record = {{.kind = UpdateKind::kQuote, .flags = static_cast<std::uint8_t>(random() % 3)},
                expected.next_sequence,
                static_cast<std::int64_t>(random() % 1000)};
      set_feed_step(record.update, random() % 2 == 0 ? kFinalStep : kPartialStep);
      partial_count += get_feed_step(record.update);
      expected.advance(record);
    }
    state.advance_run<Record>(records, partial_count);
    const auto get_fields = [](const StreamState& any) {
      return std::tuple(any.ring_position, any.next_sequence, any.origin_time_ns, any.get_feed_position(),
                        any.open_event_sequence);
    };
    ASSERT_EQ(get_fields(state), get_fields(expected)) << "run_index=" << run_index;
  }
}

// Checkpoints hold these bytes. Programs of this release read the segments of later ones only if they stay in place.
TEST(StreamState, HasTheLayoutOfSegmentFormat7) {
  const StreamState state;
  const auto get_offset = [&](const auto& field) {
    return reinterpret_cast<std::uintptr_t>(&field) - reinterpret_cast<std::uintptr_t>(&state);
  };
  EXPECT_EQ(get_offset(state.ring_position), 136U);
  EXPECT_EQ(get_offset(state.install_partial_count), 344U);
}

}  // namespace
}  // namespace furlong
