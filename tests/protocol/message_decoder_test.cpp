#include "protocol/message_decoder.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "protocol/batch_encoder.hpp"
#include "protocol/host_context.hpp"
#include "support/message_edits.hpp"

namespace furlong {
namespace {

using Bytes = std::vector<std::byte>;
using enum MessageType;

// Hosts 0 and 1 are publishers. Host 0 sends, and host 2 receives.
class MessageDecoderTest : public testing::Test, public DatagramSink {
 protected:
  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    sent_bytes.assign(batch.bytes.begin(), batch.bytes.end());
    return batch.bytes.size();
  }

  Bytes encode_message(MessageType type, std::uint32_t destination_index = 2) {
    const WireHeader header{.type = type, .epoch = {1, 1}};
    if (type == kLive || type == kRepair) {
      encoder.begin_data(type, header.epoch);
      encoder.add_update({update, 5, 1000});
      send({}, encoder.finish_data());
    } else if (type == kSnapshotChunk) {
      const InstrumentState entry{.sequence = 4, .is_defined = 1};
      send({}, encoder.encode_chunks({.epoch = header.epoch, .next_sequence = 5, .instrument_count = 1},
                                     {0, {&entry, 1}}, {0, 1}));
    } else if (type == kProbe) {
      context.send_message(destination_index, Port::kWriter, ProbeMessage{.header = header, .nonce = 7});
    } else if (type == kStatus) {
      context.send_message(destination_index, Port::kWriter, StatusMessage{.header = header, .nonce = 7});
    } else {
      context.send_message(destination_index, Port::kWriter,
                           RequestMessage{.header = header, .range_count = 1, .ranges = {{{3, 7}}}});
    }
    return sent_bytes;
  }

  std::optional<Message> decode_from(const Bytes& bytes, std::uint32_t source_index = 0) {
    const MessageType type = read_unaligned<WireHeader>(bytes).type;
    const Port port = type == kLive ? Port::kSender : type <= kSnapshotChunk ? Port::kRecovery : Port::kWriter;
    return decoder.decode(bytes, context.get_endpoint(source_index, port));
  }

  void expect_content(const Bytes& bytes) {
    const std::optional<Message> message = decode_from(bytes);
    ASSERT_TRUE(message);
    if (message->type == kLive || message->type == kRepair) {
      ASSERT_EQ(DataMessage(*message).get_range(), (Range{5, 6}));
      EXPECT_TRUE(is_identical(message->updates[0].update, update));
    } else if (message->type == kSnapshotChunk) {
      std::vector<std::uint64_t> sequences;
      visit_entries(bytes,
                    [&](auto /*id*/, const auto& entry, auto /*values*/) { sequences.push_back(entry.sequence); });
      EXPECT_EQ(sequences, std::vector<std::uint64_t>{4});
    } else if (message->type == kProbe) {
      EXPECT_EQ(message->read<ProbeMessage>().nonce, 7U);
    } else if (message->type == kStatus) {
      EXPECT_EQ(message->read<StatusMessage>().nonce, 7U);
    } else {
      EXPECT_EQ(message->read<RequestMessage>().ranges[0], (Range{3, 7}));
    }
  }

  static constexpr std::array kTypes{kLive, kRepair, kSnapshotChunk, kProbe, kStatus, kRepairRequest, kSnapshotRequest};

  ClusterConfig config{.stream = "test",
                       .hosts = {{.address = 1, .is_publisher = true, .is_recovery = true},
                                 {.address = 2, .is_publisher = true, .is_recovery = true},
                                 {.address = 3}},
                       .keys = make_test_keys("test")};
  Counters counters{};
  HostContext context{config, 0, *this, counters, 1};
  EnvelopeWriter writer{{config.stream, config.keys}};
  BatchEncoder encoder{config};
  MessageDecoder decoder{config, 2, counters};
  Update update = make_quote(1, 2, {3, 4, 5, 6});
  Bytes sent_bytes;
};

TEST_F(MessageDecoderTest, EveryMessageIsAcceptedWithOneMoreField) {
  for (const MessageType type : kTypes) {
    expect_content(encode_message(type));
    expect_content(append_field(encode_message(type), writer));
  }
}

TEST_F(MessageDecoderTest, FieldThatTheSenderLacksIsZero) {
  context.send_message(2, Port::kWriter, StatusMessage{.coverage = {.stated_loss = {.count = 9}}, .nonce = 7});
  const Bytes shorter = resize_body(sent_bytes, -8, writer);
  EXPECT_EQ(decode_from(sent_bytes)->read<StatusMessage>().coverage.stated_loss.count, 9U);
  const auto status = decode_from(shorter)->read<StatusMessage>();
  EXPECT_EQ(status.coverage.stated_loss.count, 0U);
  EXPECT_EQ(status.nonce, 7U);
}

TEST_F(MessageDecoderTest, UnknownTypesAndFlagsAreCounted) {
  for (const MessageType type : kTypes) {
    expect_content(replace_value(encode_message(type), offsetof(WireHeader, flags), std::uint16_t{1}, writer));
    EXPECT_FALSE(decode_from(replace_value(sent_bytes, offsetof(WireHeader, flags), std::uint16_t{0x100}, writer)));
    EXPECT_FALSE(decode_from(replace_value(sent_bytes, offsetof(WireHeader, type), MessageType{40}, writer)));
  }
  context.send_message(2, Port::kWriter, ProbeMessage{.purpose = ProbePurpose{40}});
  EXPECT_FALSE(decode_from(sent_bytes));
  context.send_message(2, Port::kWriter, StatusMessage{.reason = StatusReason{40}});
  EXPECT_FALSE(decode_from(sent_bytes));
  EXPECT_EQ(counters[Counter::kDatagramsWithUnknownFlags].get(), kTypes.size());
  EXPECT_EQ(counters[Counter::kDatagramsUnsupported].get(), 2 * kTypes.size() + 2);
  EXPECT_EQ(counters[Counter::kDatagramsMalformed].get(), 0U);
}

TEST_F(MessageDecoderTest, NoRequestIsShorterThanItsAnswer) {
  for (const MessageType type : {kProbe, kRepairRequest, kSnapshotRequest}) {
    Bytes bytes = encode_message(type);
    bytes.resize(encode_message(kStatus).size() - 1);
    writer.seal_datagram(bytes, bytes.size());
    EXPECT_FALSE(decode_from(bytes));
  }
  EXPECT_EQ(counters[Counter::kDatagramsMalformed].get(), 3U);
}

TEST_F(MessageDecoderTest, NoMessageIsAcceptedWithoutTheKey) {
  EnvelopeWriter plain_writer({config.stream});
  for (const MessageType type : kTypes) EXPECT_FALSE(decode_from(resize_body(encode_message(type), 0, plain_writer)));
  EXPECT_EQ(counters[Counter::kDatagramsUnauthenticated].get(), kTypes.size());
}

TEST_F(MessageDecoderTest, ControlMessageIsAcceptedOnceFromItsSourceAtItsDestination) {
  for (const MessageType type : {kProbe, kStatus, kRepairRequest, kSnapshotRequest}) {
    const Bytes earlier = encode_message(type);
    const Bytes later = encode_message(type);
    EXPECT_FALSE(decode_from(encode_message(type, 1)));
    EXPECT_FALSE(decode_from(later, 1));
    EXPECT_TRUE(decode_from(later) && decode_from(earlier));
    EXPECT_FALSE(decode_from(later) || decode_from(earlier));
  }
  EXPECT_EQ(counters[Counter::kDatagramsReplayed].get(), 16U);
}

TEST_F(MessageDecoderTest, DataIsAcceptedRepeatedlyAndFromAnotherSource) {
  for (const MessageType type : {kLive, kRepair, kSnapshotChunk}) {
    const Bytes bytes = encode_message(type);
    EXPECT_TRUE(decode_from(bytes) && decode_from(bytes) && decode_from(bytes, 1));
  }
}

template <typename Struct>
void expect_every_byte_to_be_carried() {
  std::array<std::uint16_t, sizeof(Struct) / 2> values{};
  std::iota(values.begin(), values.end(), 1000);
  auto message = std::bit_cast<Struct>(values);
  message.header.body_size = kFixedSize<Struct> - sizeof(WireHeader);
  if constexpr (std::is_same_v<Struct, ChunkHeader>) message.position.epoch = message.header.epoch;  // It is sent once.
  EXPECT_EQ(std::bit_cast<decltype(values)>(decode_fixed_part<Struct>(encode_fixed_part(message))),
            std::bit_cast<decltype(values)>(message));
}

TEST(MessageLayout, FieldListsOmitNoField) {
  expect_every_byte_to_be_carried<StatusMessage>();
  expect_every_byte_to_be_carried<ChunkHeader>();
}

}  // namespace
}  // namespace furlong
