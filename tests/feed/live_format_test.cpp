#include "feed/live/live_format.hpp"

#include "feed/live/clock_probe.hpp"
#include "feed/trace_helpers.hpp"
#include "segment/feed_order.hpp"
#include "support/message_edits.hpp"

namespace furlong {
namespace {

using Bytes = std::vector<std::byte>;

constexpr std::int64_t kStartNs = 0x1800'0000'0000'0007;

// The parameter says whether datagrams are authenticated.
class LiveFormat : public testing::TestWithParam<bool> {
 protected:
  Bytes encode_message(FeedBatch message) {
    const std::span<const std::byte> bytes = encoder.encode_batch(message).bytes;
    return {bytes.begin(), bytes.end()};
  }
  Bytes encode_records(const FeedBatch& message) {
    const FeedDatagramHeader header{{.type = MessageType::kFeedRecords},
                                    message.session_start_ns,
                                    message.first_sequence,
                                    message.feed_time_ns,
                                    static_cast<std::uint32_t>(message.updates.size())};
    Bytes bytes(sizeof(header) + message.updates.size_bytes());
    write_unaligned(bytes, 0, header);
    std::ranges::copy(std::as_bytes(message.updates), bytes.begin() + sizeof(header));
    writer.seal_datagram(bytes, sizeof(header));
    return bytes;
  }
  FeedDropReason get_drop_reason(std::span<const std::byte> bytes) { return decoder.decode_datagram(bytes, datagram); }

  EnvelopeOptions options{"test", GetParam() ? make_test_keys("test", kFeedKeyPurpose) : nullptr};
  FeedEncoder encoder{options, 1472};
  EnvelopeWriter writer{options};
  FeedDecoder decoder{options};
  FeedBatch datagram;
  TraceBlock block = generate_trace({.instrument_count = 2, .update_count = 8});
};

TEST_P(LiveFormat, DeclaredClockRefusesFeedTimesThatAreNotOfTheWallClock) {
  FeedDecoder declared_decoder(options, FeedClock::kDeclared);
  const FeedBatch heartbeat{kStartNs, 1, kStartNs};
  EXPECT_EQ(declared_decoder.decode_datagram(encode_message(heartbeat), datagram), FeedDropReason::kNone);
  FeedEncoder probed_encoder(options, 1472, true, true);
  FeedBatch message = heartbeat;
  const std::span<const std::byte> bytes = probed_encoder.encode_batch(message).bytes;
  EXPECT_EQ(declared_decoder.decode_datagram(bytes, datagram), FeedDropReason::kClock);
  EXPECT_EQ(get_drop_reason(bytes), FeedDropReason::kNone);
}

TEST_P(LiveFormat, HasTheDocumentedLayout) {
  const std::array updates{make_trade(9, 1, {2, 3})};
  const Bytes bytes = encode_records({kStartNs, 8, kStartNs + 3, 0, updates});
  EXPECT_EQ(read_unaligned<std::uint32_t>(bytes), 0x4006'4C46U);
  EXPECT_EQ(read_unaligned<std::uint32_t>(bytes, 28), 40U);
  EXPECT_THAT(
      (read_unaligned<std::array<std::uint32_t, 20>>(bytes, 64)),
      testing::ElementsAre(7, 0x1800'0000, 8, 0, 10, 0x1800'0000, 1, 0, 0, 0, 9, 0x0102, 1, 0, 2, 0, 3, 0, 0, 0));
  ASSERT_EQ(get_drop_reason(bytes), FeedDropReason::kNone);
  EXPECT_THAT(datagram, testing::FieldsAre(kStartNs, 8, kStartNs + 3, 0, testing::ElementsAre(updates[0])));
}

TEST_P(LiveFormat, LargeMessageTakesSeveralBatchesOfEqualDatagrams) {
  block = generate_trace({.instrument_count = 100, .update_count = 30'000});
  std::vector<Update> decoded;
  std::size_t size = 0;
  for (FeedBatch rest{kStartNs, 1, kStartNs, 0, block.updates}; !rest.updates.empty();) {
    const DatagramBatch batch = encoder.encode_batch(rest);
    ASSERT_LE(batch.bytes.size(), kMaxBytesPerSend);
    for (std::size_t offset = 0; offset < batch.bytes.size(); offset += batch.datagram_size) {
      ASSERT_EQ(
          get_drop_reason(batch.bytes.subspan(offset, std::min(batch.datagram_size, batch.bytes.size() - offset))),
          FeedDropReason::kNone);
      ASSERT_EQ(datagram.first_sequence, decoded.size() + 1);
      decoded.insert(decoded.end(), datagram.updates.begin(), datagram.updates.end());
    }
    size += batch.bytes.size();
  }
  EXPECT_EQ(decoded, block.updates);
  EXPECT_LT(size, 10 * decoded.size());
}

TEST_P(LiveFormat, DropsEveryBitFlipAndTruncation) {
  const FeedBatch message{kStartNs, 1, kStartNs, 0, block.updates};
  for (Bytes bytes : {encode_message(message), encode_records(message)}) {
    for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      const bool is_unused = GetParam() && bit / 32 == 1;  // A valid tag makes the checksum redundant.
      bytes[bit / 8] ^= std::byte{1} << (bit % 8);
      ASSERT_EQ(get_drop_reason(bytes) == FeedDropReason::kNone, is_unused) << bit;
      bytes[bit / 8] ^= std::byte{1} << (bit % 8);
      ASSERT_NE(get_drop_reason(std::span(bytes).first(bit / 8)), FeedDropReason::kNone) << bit;
    }
    EXPECT_EQ(get_drop_reason(bytes), FeedDropReason::kNone);
  }
}

TEST_P(LiveFormat, DropsABadHeaderAndLeavesBadUpdatesToThePublisher) {
  const Bytes heartbeat = encode_message({kStartNs, 1, kStartNs});
  EXPECT_EQ(FeedDecoder({"other"}).decode_datagram(heartbeat, datagram), FeedDropReason::kStream);
  EXPECT_EQ(FeedDecoder({"test", make_test_keys("test")}).decode_datagram(heartbeat, datagram),
            FeedDropReason::kUnauthenticated);
  EXPECT_EQ(get_drop_reason(encode_message({kStartNs, 0, kStartNs})), FeedDropReason::kMalformed);
  EXPECT_EQ(get_drop_reason(encode_message({kStartNs, kMaxFeedSequence, kStartNs})), FeedDropReason::kMalformed);
  for (const Update& update : {make_trade(UINT32_MAX, 0, {}), make_feed_gap(0), make_definition(0, 0, {}),
                               make_status(0, 0, TradingStatus{6})}) {
    ASSERT_EQ(get_drop_reason(encode_message({kStartNs, 1, kStartNs, 0, std::span(&update, 1)})),
              FeedDropReason::kNone);
    EXPECT_EQ(datagram.updates[0], update);
  }
}

TEST_P(LiveFormat, DropsAPrivateOrImpossibleSessionStartOrFeedTime) {
  for (const std::int64_t start_ns :
       {make_private_session(kStartNs), 0L, 7L, kStartNs / 1000, kStartNs + 1, kMaxFeedTimeNs}) {
    EXPECT_EQ(get_drop_reason(encode_records({start_ns, 1, kStartNs})), FeedDropReason::kSessionStart) << start_ns;
  }
  for (const std::int64_t time_ns : {kNoFeedTime, kMaxFeedTimeNs}) {
    EXPECT_EQ(get_drop_reason(encode_message({kStartNs, 1, time_ns})), FeedDropReason::kSessionStart) << time_ns;
  }
  EXPECT_EQ(get_drop_reason(encode_message({kStartNs + 1, 1, kStartNs})), FeedDropReason::kNone);  // A backlog.
}

TEST_P(LiveFormat, AcceptsOneMoreFieldAndIgnoresAnUnknownType) {
  const FeedBatch message{kStartNs, 1, kStartNs, 0, block.updates};
  for (const Bytes& bytes : {encode_message(message), encode_records(message)}) {
    ASSERT_EQ(get_drop_reason(append_field(bytes, writer)), FeedDropReason::kNone);
    EXPECT_THAT(datagram, testing::FieldsAre(kStartNs, 1, kStartNs, 0, testing::ElementsAreArray(block.updates)));
    EXPECT_EQ(get_drop_reason(replace_value(bytes, offsetof(WireHeader, type), MessageType{99}, writer)),
              FeedDropReason::kUnsupported);
  }
  ClockCodec codec(options);
  const auto reply = codec.encode_message({{.type = MessageType::kClockReply}, 1, 2, 3, 4});
  EXPECT_THAT(codec.decode_message(append_field(reply, writer), MessageType::kClockReply),
              testing::Optional(testing::FieldsAre(testing::_, 1, 2, 3, 4)));
  EXPECT_FALSE(codec.decode_message(reply, MessageType::kClockProbe));
}

TEST_P(LiveFormat, NamesTheUpgradeStepForAHeartbeatOfFormat2) {
  const std::array<std::uint32_t, 10> heartbeat{0x4652'5546, 0, 2, 5, 7, 0, 1, 0, 7, 0};
  EXPECT_THAT(std::string(describe_reason(get_drop_reason(std::as_bytes(std::span(heartbeat))))),
              testing::HasSubstr("upgrade its sender"));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutKey, LiveFormat, testing::Bool());

}  // namespace
}  // namespace furlong
