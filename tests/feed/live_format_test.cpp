#include "feed/live/live_format.hpp"

#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kStreamId = 0xAAAA'AAAA'0000'0005;

std::vector<std::byte> encode_message(const FeedBatch& message) {
  std::vector<std::byte> bytes(get_feed_datagram_size(message.updates.size()));
  EXPECT_EQ(encode_feed_datagram(message, kStreamId, bytes), bytes.size());
  return bytes;
}

FeedDropReason get_drop_reason(std::span<const std::byte> bytes, std::uint64_t stream_id = kStreamId) {
  FeedDatagram datagram;
  return decode_feed_datagram(bytes, stream_id, datagram);
}

TEST(LiveFormat, HasTheDocumentedLayout) {
  const std::array updates{make_trade(9, 1, {2, 3})};
  const auto bytes = encode_message({7, 8, 0, updates});
  EXPECT_THAT(
      (read_unaligned<std::array<std::uint32_t, 18>>(bytes, 0)),
      testing::ElementsAre(0x4652'5546, testing::_, 0x1'0001, 5, 7, 0, 8, 0, 9, 0x0102, 1, 0, 2, 0, 3, 0, 0, 0));
  FeedDatagram datagram;
  ASSERT_EQ(decode_feed_datagram(bytes, kStreamId, datagram), FeedDropReason::kNone);
  EXPECT_EQ(datagram.get_end_sequence(), 9U);
  EXPECT_EQ(read_unaligned<Update>(datagram.update_bytes, 0), updates[0]);
}

TEST(LiveFormat, DropsEveryBitFlipAndTruncation) {
  const TraceBlock block = generate_trace({.instrument_count = 2, .update_count = 8});
  auto bytes = encode_message({1, 1, 0, block.updates});
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_NE(get_drop_reason(bytes), FeedDropReason::kNone) << bit;
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_NE(get_drop_reason(std::span(bytes).first(bit / 8)), FeedDropReason::kNone) << bit;
  }
  EXPECT_EQ(get_drop_reason(bytes), FeedDropReason::kNone);
}

TEST(LiveFormat, DropsABadHeaderAndLeavesBadUpdatesToThePublisher) {
  EXPECT_EQ(get_drop_reason(encode_message({1, 1}), 6), FeedDropReason::kStream);
  EXPECT_EQ(get_drop_reason(encode_message({1, 0})), FeedDropReason::kMalformed);
  EXPECT_EQ(get_drop_reason(encode_message({0, 1})), FeedDropReason::kMalformed);
  EXPECT_EQ(get_drop_reason(encode_message({1, kMaxFeedSequence})), FeedDropReason::kMalformed);
  for (const Update& update :
       {make_trade(10, 0, {}), make_feed_gap(0), make_definition(0, 0, {}), make_status(0, 0, TradingStatus{6})}) {
    EXPECT_EQ(get_drop_reason(encode_message({1, 1, 0, std::span(&update, 1)})), FeedDropReason::kNone) << update;
  }
}

}  // namespace
}  // namespace furlong
