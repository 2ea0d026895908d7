#include "protocol/batch_encoder.hpp"

#include <gtest/gtest.h>

#include <random>

#include "protocol/message_decoder.hpp"
#include "segment/word_line.hpp"

namespace furlong {
namespace {

using Words = std::array<std::uint64_t, sizeof(Update) / 8>;
using Bytes = std::vector<std::byte>;

constexpr std::int64_t kTimeNs = 1'800'000'000 * kSecondNs;
constexpr Quote kQuote{100 * kPriceScale, 101 * kPriceScale, 300, 400};
constexpr Symbol kLongSymbol{{"NINE.BYTE"}};

class BatchEncoderTest : public testing::TestWithParam<bool> {
 protected:
#if defined(__x86_64__)
  void SetUp() override { is_avx2_enabled = has_avx2 && GetParam(); }
  void TearDown() override { is_avx2_enabled = has_avx2; }
  bool has_avx2 = is_avx2_enabled;
#endif

  // Encodes a prefix of `updates`, with origin times 64 ns apart, and returns its length.
  std::size_t encode_batch(std::span<const Update> updates) {
    encoder.begin_data(MessageType::kLive, {1, 1});
    std::vector<RecordLine> records(std::min<std::size_t>(updates.size(), 3000));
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
      ASSERT_LE(batch.bytes.size(), kMaxBytesPerSend);
      std::size_t index = 0;
      decoder.visit_messages(batch, source, [&](const Message& message) {
        const DataMessage data(message);
        ASSERT_EQ(data.get_range().begin, index + 1);
        for (; index + 1 < data.get_range().end; ++index) {
          const TimedUpdate timed = data.get_updates(index + 1)[0];
          ASSERT_EQ(std::bit_cast<Words>(timed.update), std::bit_cast<Words>(updates[index]));
          ASSERT_EQ(timed.origin_time_ns, index * 64);
        }
      });
      ASSERT_EQ(index, count);
      updates = updates.subspan(count);
    }
  }

  // The bytes that `update` takes after an ordinary quote.
  std::size_t measure_size(const Update& update) {
    expect_round_trip(std::array{make_quote(1, kTimeNs, kQuote), update});
    return batch.bytes.size() - sizeof(DataHeader) - kWireRecordSize;
  }

  bool is_accepted_with(std::size_t offset, std::uint8_t value) {
    Bytes bytes(batch.bytes.begin(), batch.bytes.end());
    bytes[offset] = std::byte{value};
    write_checksum(bytes);
    return decoder.decode(bytes, source).has_value();
  }

  ClusterConfig config{.stream = "test", .max_instruments = 1U << 22U, .hosts = {{.address = 1, .is_publisher = true}}};
  Endpoint source = config.get_endpoint(1, Port::kSender);
  Counters counters{};
  BatchEncoder encoder{config};
  MessageDecoder decoder{config, counters};
  DatagramBatch batch;
};

TEST_P(BatchEncoderTest, RecordIsCompactUpToTheLimitOfEachField) {
  constexpr Price kMaxPrice = (Price{1} << 47U) - 1;
  constexpr Price kMaxSpread = 0xFFFF'FFFF;
  constexpr std::uint32_t kMaxSize = (1U << 20U) - 1;
  constexpr std::int64_t kTimeLimitNs = std::int64_t{1} << 27U;
  for (const std::uint32_t excess : {0, 1}) {
    Update flagged = make_quote(1, kTimeNs, kQuote);
    flagged.flags = 3 + excess;
    for (const Update& update : {
             flagged,
             make_quote((1U << 21U) - 1 + excess, kTimeNs, kQuote),
             make_quote(1, kTimeNs + kTimeLimitNs - 1 + excess, kQuote),
             make_quote(1, kTimeNs - kTimeLimitNs - excess, kQuote),
             make_quote(1, kTimeNs, {kMaxPrice + excess, kMaxPrice + excess, 1, 1}),
             make_quote(1, kTimeNs, {-Price{excess}, 1, 1, 1}),
             make_quote(1, kTimeNs, {5, 5 + kMaxSpread + excess, 1, 1}),
             make_quote(1, kTimeNs, {5, 5 - Price{excess}, 1, 1}),
             make_quote(1, kTimeNs, {5, 6, kMaxSize + excess, 1}),
             make_quote(1, kTimeNs, {5, 6, 1, kMaxSize + excess}),
             make_trade(1, kTimeNs, {5, std::uint64_t{0xFFFF'FFFF} + excess}),
         }) {
      EXPECT_EQ(measure_size(update), (1 + excess) * kWireRecordSize);
    }
  }
}

TEST_P(BatchEncoderTest, ExtendedRecordFitsWheneverBatchIsNotFull) {
  encoder.begin_data(MessageType::kLive, {1, 1});
  const std::vector<RecordLine> quotes(encoder.get_max_update_count() - 1, {{make_quote(1, kTimeNs, kQuote), 1}});
  ASSERT_EQ(encoder.add_updates(quotes), quotes.size());
  ASSERT_FALSE(encoder.is_full());
  const RecordLine definition{{make_definition(1, kTimeNs, kLongSymbol), 1}};
  EXPECT_EQ(encoder.add_updates({&definition, 1}), 1);
}

TEST_P(BatchEncoderTest, AnyMixOfRecordsSurvivesEveryDatagramBoundary) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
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

TEST_P(BatchEncoderTest, DecoderRefusesARecordOrExtensionOutsideTheDatagram) {
  encode_batch(std::array{make_definition(1, kTimeNs, kLongSymbol)});
  constexpr std::size_t kExtensionIndexOffset = sizeof(DataHeader) + 8;
  EXPECT_TRUE(is_accepted_with(kExtensionIndexOffset, 0));
  EXPECT_FALSE(is_accepted_with(kExtensionIndexOffset, 1));
  EXPECT_FALSE(is_accepted_with(offsetof(DataHeader, update_count), 2));
  EXPECT_FALSE(is_accepted_with(offsetof(DataHeader, update_count), 3));
}

TEST_P(BatchEncoderTest, DecoderRefusesAnUnknownStatusInlineAndInAnExtension) {
  encode_batch(std::array{make_status(1, kTimeNs, TradingStatus::kHalted), make_status(1, 0, TradingStatus::kHalted)});
  for (const std::size_t status_offset : {sizeof(DataHeader) + 16, sizeof(DataHeader) + 2 * kWireRecordSize}) {
    EXPECT_TRUE(is_accepted_with(status_offset, 1));
    EXPECT_FALSE(is_accepted_with(status_offset, 99));
  }
}

TEST_P(BatchEncoderTest, PayloadIsInlineUpToItsSizeAndTimeLimits) {
  constexpr std::int64_t kTimeLimitNs = std::int64_t{1} << 45U;
  for (const std::uint32_t excess : {0, 1}) {
    for (const Update& update : {make_definition(1, kTimeNs, excess == 0 ? Symbol{{"8.BYTES."}} : kLongSymbol),
                                 make_status(1, kTimeNs + kTimeLimitNs - 1 + excess, TradingStatus::kHalted),
                                 make_status(1, kTimeNs - kTimeLimitNs - excess, TradingStatus::kHalted)}) {
      EXPECT_EQ(measure_size(update), (1 + excess) * kWireRecordSize);
    }
  }
}

TEST_P(BatchEncoderTest, EveryLaneKeepsItsOwnFieldsAndChecksItsId) {
  config.max_instruments = 100;
  std::vector<Update> updates;
  for (std::uint32_t index = 0; index < 23; ++index) {
    updates.push_back(index % 3 == 0
                          ? make_trade(index, kTimeNs + index, {1000 + index, 2000 + index})
                          : make_quote(index, kTimeNs - index, {index, 500 + 2 * index, 7 * index, 9 * index}));
    expect_round_trip(updates);
    for (std::size_t offset = sizeof(DataHeader); offset < batch.bytes.size(); offset += kWireRecordSize) {
      EXPECT_TRUE(is_accepted_with(offset, 99));
      EXPECT_FALSE(is_accepted_with(offset, 100));
    }
  }
}

TEST_P(BatchEncoderTest, OriginTimeIsRoundedDownAndSaturates) {
  constexpr std::int64_t kMaxDelayNs = std::int64_t{0xFFFF} * 64;
  const Update quote = make_quote(1, kTimeNs, kQuote);
  encoder.begin_data(MessageType::kLive, {1, 1});
  std::uint64_t sequence = 1;
  for (const std::int64_t delay_ns :
       std::array<std::int64_t, 5>{0, 127, kMaxDelayNs + 63, kMaxDelayNs + 64, kSecondNs}) {
    encoder.add_update({quote, sequence++, 5 + delay_ns});
  }
  std::vector<std::int64_t> delays_ns;
  decoder.visit_messages(encoder.finish_data(), source, [&](const Message& message) {
    for (const TimedUpdate& timed : message.updates) delays_ns.push_back(timed.origin_time_ns - 5);
  });
  EXPECT_EQ(delays_ns, (std::vector<std::int64_t>{0, 64, kMaxDelayNs, kMaxDelayNs, kMaxDelayNs}));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAvx2, BatchEncoderTest, testing::Bool());

}  // namespace
}  // namespace furlong
