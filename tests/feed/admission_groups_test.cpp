#include <gtest/gtest.h>

#include "support/checking_feed_sink.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kMaxInstruments = 4;

// Admission checks several updates at a time, and a batch's last group can overlap the one before.
TEST(AdmissionGroups, FindAnInvalidUpdateAtEveryIndex) {
  const Update quote = make_quote(kMaxInstruments - 1, 0, {1, 2, 3, 4});
  Update stepped_quote = quote;
  set_feed_step(stepped_quote, kPartialStep);
  const std::array cases{std::pair(make_status(0, 0, TradingStatus::kHalted), PublishResult::kAccepted),
                         std::pair(stepped_quote, PublishResult::kAccepted),
                         std::pair(make_trade(kMaxInstruments, 0, {1, 2}), PublishResult::kInvalidInstrumentId),
                         std::pair(make_trade(UINT32_MAX, 0, {1, 2}), PublishResult::kInvalidInstrumentId),
                         std::pair(Update{}, PublishResult::kInvalidKind),
                         std::pair(Update{.kind = UpdateKind{129}}, PublishResult::kInvalidKind)};
  CheckingFeedSink sink(kMaxInstruments);
  const std::int64_t start_ns = CheckingFeedSink::kWallOffsetNs;
  std::uint64_t sequence = 1;
  for (std::size_t count = 1; count <= 3 * kGroupSize; ++count) {
    for (std::size_t index = 0; index < count; ++index) {
      for (const auto& [update, expected] : cases) {
        std::vector<Update> updates(count, quote);
        updates[index] = update;
        ASSERT_EQ(sink.admission.admit_batch({start_ns, sequence, start_ns, sink.now_ns, updates}, sink.now_ns),
                  expected)
            << "count=" << count << " index=" << index;
        ASSERT_EQ(sink.get_violation(), "") << "count=" << count << " index=" << index;
        sequence += count;
      }
    }
  }
}

}  // namespace
}  // namespace furlong
