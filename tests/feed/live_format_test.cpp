#include "feed/live/live_format.hpp"

#include "feed/trace_helpers.hpp"
#include "segment/feed_order.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kStreamId = 0xAAAA'AAAA'0000'0005;
constexpr std::int64_t kStartNs = 0x1800'0000'0000'0007;

std::vector<std::byte> encode_message(const FeedBatch& message) {
  std::vector<std::byte> bytes(get_feed_datagram_size(message.updates.size()));
  EXPECT_EQ(encode_feed_datagram(message, kStreamId, bytes), bytes.size());
  return bytes;
}

FeedDropReason get_drop_reason(std::span<const std::byte> bytes, std::uint64_t stream_id = kStreamId) {
  FeedBatch datagram;
  return decode_feed_datagram(bytes, stream_id, datagram);
}

TEST(LiveFormat, HasTheDocumentedLayout) {
  const std::array updates{make_trade(9, 1, {2, 3})};
  const auto bytes = encode_message({kStartNs, 8, kStartNs + 3, 0, updates});
  EXPECT_THAT((read_unaligned<std::array<std::uint32_t, 20>>(bytes, 0)),
              testing::ElementsAre(0x4652'5546, testing::_, 0x1'0002, 5, 7, 0x1800'0000, 8, 0, 10, 0x1800'0000, 9,
                                   0x0102, 1, 0, 2, 0, 3, 0, 0, 0));
  FeedBatch datagram;
  ASSERT_EQ(decode_feed_datagram(bytes, kStreamId, datagram), FeedDropReason::kNone);
  EXPECT_THAT(datagram, testing::FieldsAre(kStartNs, 8, kStartNs + 3, 0, testing::SizeIs(1)));
  EXPECT_EQ(datagram.updates[0], updates[0]);
}

TEST(LiveFormat, DropsEveryBitFlipAndTruncation) {
  const TraceBlock block = generate_trace({.instrument_count = 2, .update_count = 8});
  auto bytes = encode_message({kStartNs, 1, kStartNs, 0, block.updates});
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_NE(get_drop_reason(bytes), FeedDropReason::kNone) << bit;
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_NE(get_drop_reason(std::span(bytes).first(bit / 8)), FeedDropReason::kNone) << bit;
  }
  EXPECT_EQ(get_drop_reason(bytes), FeedDropReason::kNone);
}

TEST(LiveFormat, DropsABadHeaderAndLeavesBadUpdatesToThePublisher) {
  EXPECT_EQ(get_drop_reason(encode_message({kStartNs, 1, kStartNs}), 6), FeedDropReason::kStream);
  EXPECT_EQ(get_drop_reason(encode_message({kStartNs, 0, kStartNs})), FeedDropReason::kMalformed);
  EXPECT_EQ(get_drop_reason(encode_message({kStartNs, kMaxFeedSequence, kStartNs})), FeedDropReason::kMalformed);
  for (const Update& update :
       {make_trade(10, 0, {}), make_feed_gap(0), make_definition(0, 0, {}), make_status(0, 0, TradingStatus{6})}) {
    EXPECT_EQ(get_drop_reason(encode_message({kStartNs, 1, kStartNs, 0, std::span(&update, 1)})), FeedDropReason::kNone)
        << update;
  }
}

TEST(LiveFormat, DropsAPrivateOrImpossibleSessionStartOrFeedTime) {
  for (const std::int64_t start_ns :
       {make_private_session(kStartNs), 0L, 7L, kStartNs / 1000, kStartNs + 1, kMaxFeedTimeNs}) {
    EXPECT_EQ(get_drop_reason(encode_message({start_ns, 1, kStartNs})), FeedDropReason::kSessionStart) << start_ns;
  }
  for (const std::int64_t time_ns : {kNoFeedTime, kMaxFeedTimeNs}) {
    EXPECT_EQ(get_drop_reason(encode_message({kStartNs, 1, time_ns})), FeedDropReason::kSessionStart) << time_ns;
  }
}

TEST(LiveFormat, NamesTheUpgradeStepForAHeartbeatOfFormat1) {
  const std::array<std::uint32_t, 8> heartbeat{0x4652'5546, 0, 1, 5, 7, 0, 1, 0};
  EXPECT_THAT(std::string(describe_reason(get_drop_reason(std::as_bytes(std::span(heartbeat))))),
              testing::HasSubstr("upgrade its sender to format 2"));
}

}  // namespace
}  // namespace furlong
