#include <gtest/gtest.h>

#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

// Publishes an update during every eighth load, which is slightly faster than a reader follows.
class RunningWriter final : public AccessInterceptor {
 public:
  explicit RunningWriter(TestHost& host) : host_(host) {}

  std::uint64_t on_load(const void* /*address*/, std::size_t /*size*/, std::uint64_t value, const Access&) override {
    const AccessInterceptor writer_accesses;
    if (++load_count_ % 8 == 0) host_.publish_quotes(0, 1);
    return value;
  }

 private:
  TestHost& host_;
  std::size_t load_count_ = 0;
};

TEST(LastState, DoesNotFollowARunningWriter) {
  constexpr std::uint64_t kRingSlots = 4096;
  TestHost host({.max_instruments = 1, .ring_slots = kRingSlots, .max_age_ns = kSecondNs});
  host.publish(define_symbol(0, "IBM"));
  const SegmentView view(host.get_bytes());
  const std::uint64_t first_position = view.load_cursor();
  const RunningWriter writer(host);
  const StreamState state = view.read_last_state();
  EXPECT_GE(state.ring_position, first_position);
  EXPECT_LT(state.ring_position, first_position + kRingSlots / 16);
}

}  // namespace
}  // namespace furlong::test_support
