#include "protocol/batch_encoder.hpp"

#include <gtest/gtest.h>

#include <random>

#include "protocol/message_decoder.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kTimeNs = 1'800'000'000 * kSecondNs;
constexpr Quote kQuote{100 * kPriceScale, 101 * kPriceScale, 300, 400};

// The parameter is the MTU.
class BatchEncoderTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  // Encodes a prefix of `updates`, with origin times 64 ns apart, and returns its length.
  std::size_t encode_batch(std::span<const Update> updates) {
    encoder.begin_data(MessageType::kLive, {1, 1});
    std::vector<RecordLine> records(std::min<std::size_t>(updates.size(), 30'000));
    for (std::size_t index = 0; index < records.size(); ++index) {
      records[index] = {{updates[index], index + 1, static_cast<std::int64_t>(index) * 64}};
    }
    const std::size_t count = encoder.add_updates(records);
    batch = encoder.finish_data();
    return count;
  }

  void expect_round_trip(std::span<const Update> updates) {
    while (!updates.empty()) {
      const std::size_t count = encode_batch(updates);
      ASSERT_LE(batch.bytes.size(), std::min(kMaxBytesPerSend, kMaxDatagramsPerSend * batch.datagram_size));
      std::size_t index = 0;
      decoder.visit_messages(batch, source, [&](const Message& message) {
        ASSERT_EQ(DataMessage(message).get_range().begin, index + 1);
        for (const TimedUpdate& timed : message.updates) {
          ASSERT_TRUE(is_identical(timed.update, updates[index]));
          ASSERT_EQ(timed.origin_time_ns, index++ * 64);
        }
      });
      ASSERT_EQ(index, count);
      updates = updates.subspan(count);
    }
  }

  bool is_accepted(const Update& update) {
    encode_batch(std::array{make_quote(1, kTimeNs, kQuote), update, make_quote(1, kTimeNs, kQuote)});
    return decoder.decode(batch.bytes, source).has_value();
  }

  ClusterConfig config{.stream = "test",
                       .max_instruments = 100,
                       .user_kind_count = 1,
                       .hosts = {{.address = 1, .is_publisher = true}},
                       .mtu = GetParam()};
  Endpoint source = config.get_endpoint(1, Port::kSender);
  Counters counters{};
  BatchEncoder encoder{config};
  MessageDecoder decoder{config, 0, counters};
  DatagramBatch batch;
  std::mt19937_64 random{1};
};

TEST_P(BatchEncoderTest, LargestUpdateFitsWheneverBatchIsNotFull) {
  for (int round = 0; round < 20; ++round) {
    encoder.begin_data(MessageType::kLive, {1, 1});
    std::size_t count = 0;
    for (; !encoder.is_full(); ++count) {
      RecordLine record{{make_quote(1, kTimeNs, kQuote), count + 1}};
      if (random() % 2 == 0) {
        record.update = {1, UpdateKind::kQuote, 0, 0xFFFF, static_cast<std::int64_t>(random())};
        record.update.payload_words = {random(), random(), random()};
      }
      ASSERT_EQ(encoder.add_updates({&record, 1}), 1U);
    }
    EXPECT_GE(count, encoder.get_max_update_count() / 2);
  }
}

TEST_P(BatchEncoderTest, AnyMixOfUpdatesSurvivesEveryDatagramBoundary) {
  const auto draw_word = [&] { return random() >> random() % 64; };
  for (const unsigned extended_percent : {0, 2, 50, 100}) {
    std::vector<Update> updates(100'000, make_quote(7, kTimeNs, kQuote));
    for (Update& update : updates) {
      if (random() % 100 >= extended_percent) continue;
      update.kind = std::array{UpdateKind::kQuote, UpdateKind::kTrade, UpdateKind::kTradeSummary}[random() % 3];
      update.flags = static_cast<std::uint8_t>(draw_word());
      update.source_time_ns ^= static_cast<std::int64_t>(draw_word());
      update.payload_words = {draw_word(), draw_word(), draw_word()};
      if (random() % 3 == 0) update.payload_words = {draw_word()};
    }
    expect_round_trip(updates);
  }
}

TEST_P(BatchEncoderTest, DecoderRefusesMoreUpdatesThanTheFrameHas) {
  encode_batch(std::array{make_definition(1, kTimeNs, {{"NINE.BYTE"}})});
  for (const std::uint16_t update_count : {1, 2, 3, 1000, 0xFFFF}) {
    std::vector<std::byte> bytes(batch.bytes.begin(), batch.bytes.end());
    write_unaligned(bytes, offsetof(DataHeader, update_count), update_count);
    write_checksum(bytes);
    EXPECT_EQ(decoder.decode(bytes, source).has_value(), update_count == 1);
  }
}

TEST_P(BatchEncoderTest, DecoderRefusesAnInvalidUpdateAmongValidOnes) {
  EXPECT_TRUE(is_accepted(make_status(1, kTimeNs, TradingStatus::kHalted)));
  EXPECT_FALSE(is_accepted(make_status(1, kTimeNs, TradingStatus{99})));
  EXPECT_FALSE(is_accepted({1, kHeartbeatRecord}));
  EXPECT_EQ(counters[Counter::kInstrumentIdsOverLimit].get(), 0U);
  EXPECT_TRUE(is_accepted(make_quote(99, kTimeNs, kQuote)));
  EXPECT_FALSE(is_accepted(make_quote(100, kTimeNs, kQuote)));
  EXPECT_FALSE(is_accepted(make_status(100, kTimeNs, TradingStatus::kHalted)));
  EXPECT_TRUE(is_accepted(make_user_update(1, kTimeNs, 0, 5)));
  EXPECT_FALSE(is_accepted(make_user_update(1, kTimeNs, 1, 5)));
  EXPECT_EQ(counters[Counter::kInstrumentIdsOverLimit].get(), 3U);
}

TEST_P(BatchEncoderTest, OriginTimeIsRoundedDownAndSaturates) {
  constexpr std::int64_t kMaxDelayNs = std::int64_t{UINT32_MAX} * 64;
  const Update quote = make_quote(1, kTimeNs, kQuote);
  encoder.begin_data(MessageType::kLive, {1, 1});
  std::uint64_t sequence = 1;
  for (const std::int64_t delay_ns :
       std::array<std::int64_t, 5>{0, 127, kMaxDelayNs + 63, kMaxDelayNs + 64, 3600 * kSecondNs}) {
    encoder.add_update({quote, sequence++, 5 + delay_ns});
  }
  std::vector<std::int64_t> delays_ns;
  decoder.visit_messages(encoder.finish_data(), source, [&](const Message& message) {
    for (const TimedUpdate& timed : message.updates) delays_ns.push_back(timed.origin_time_ns - 5);
  });
  EXPECT_EQ(delays_ns, (std::vector<std::int64_t>{0, 64, kMaxDelayNs, kMaxDelayNs, kMaxDelayNs}));
}

INSTANTIATE_TEST_SUITE_P(Mtu, BatchEncoderTest, testing::Values(576, 1500, 9000));

}  // namespace
}  // namespace furlong
