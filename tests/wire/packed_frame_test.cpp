#include "wire/packed_frame.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <vector>

#include "feed/generator/generator.hpp"
#include "furlong/clock.hpp"

namespace furlong {
namespace {

using Bytes = std::vector<std::byte>;
using Records = std::vector<RecordLine>;

constexpr std::int64_t kTimeNs = 1'800'000'000 * kSecondNs;
constexpr std::size_t kCapacity = 1376;

struct Frame {
  Bytes bytes;
  std::size_t update_count;
  FrameTimes times;
};

class PackedFrameTest : public testing::TestWithParam<const RowCodec*> {
 protected:
  // Each frame has an allocation of exactly its size, so that the address sanitizer sees any access beyond it.
  static Frame encode_frame(FrameEncoder& frame_encoder, std::span<const RecordLine> records, std::size_t capacity,
                            std::size_t call_size = SIZE_MAX) {
    Bytes bytes(capacity);
    const FrameTimes times{records[0].origin_time_ns, records[0].update.source_time_ns};
    frame_encoder.begin_frame(bytes, times);
    for (std::size_t count = call_size; count == call_size; records = records.subspan(count)) {
      count = frame_encoder.add_updates(records.first(std::min(call_size, records.size())));
    }
    const auto size = static_cast<std::ptrdiff_t>(frame_encoder.finish_frame(!records.empty()));
    return {{bytes.begin(), bytes.begin() + size}, frame_encoder.get_update_count(), times};
  }

  FrameStatus decode_frame(const Frame& frame, std::uint32_t max_instruments = UINT32_MAX) {
    decoded = std::vector<TimedUpdate>(frame.update_count + kFrameSlackCount);
    return decoder.decode_frame(frame.bytes, frame.update_count, frame.times, max_instruments, decoded.data());
  }

  // Returns the frames' bytes an update. The portable encoder must write the same bytes, from calls of other sizes.
  double expect_round_trip(std::span<const RecordLine> records, std::size_t capacity = kCapacity) {
    const auto count = static_cast<double>(records.size());
    std::size_t size = 0;
    while (!records.empty() && !HasFailure()) {
      const Frame frame = encode_frame(encoder, records, capacity);
      EXPECT_EQ(encode_frame(portable_encoder, records, capacity, 1 + records.size() % 70).bytes, frame.bytes);
      EXPECT_NE(frame.update_count, 0U);
      EXPECT_NE(decode_frame(frame), FrameStatus::kMalformed);
      for (std::size_t index = 0; index < frame.update_count && !HasFailure(); ++index) {
        const std::int64_t delay_ns = records[index].origin_time_ns - frame.times.origin_time_ns;
        EXPECT_TRUE(is_identical(decoded[index].update, records[index].update)) << "index=" << index;
        EXPECT_EQ(decoded[index].origin_time_ns - frame.times.origin_time_ns,
                  std::clamp<std::int64_t>(delay_ns / 64, 0, UINT32_MAX) * 64);
      }
      size += frame.bytes.size();
      records = records.subspan(frame.update_count);
    }
    return static_cast<double>(size) / count;
  }

  static Records make_records(std::size_t count, const std::function<Update()>& make_update) {
    Records records(count);
    for (std::size_t index = 0; index < count; ++index) {
      records[index] = {{make_update(), index + 1, static_cast<std::int64_t>(index / 8 * 800)}};
    }
    return records;
  }

  std::uint64_t draw_bits(std::uint64_t bit_count) { return bit_count == 0 ? 0 : random() >> (64 - bit_count); }

  // Prices of 14 bits of ticks, and sizes of 4 bits of lots.
  Update make_tick_quote(Price tick, std::uint32_t lot) {
    const auto bid_price = static_cast<Price>(draw_bits(14)) * tick;
    return make_quote(draw_bits(15), kTimeNs,
                      {bid_price, bid_price + tick, static_cast<std::uint32_t>(draw_bits(4) * lot), lot});
  }

  // A market with random ranges and divisors, in which up to every second word is arbitrary.
  Records make_random_market(std::size_t count) {
    const auto make_distribution = [&] {
      return [&, bit_count = random() % 26, bias = random() % 3, outlier_period = 2 + draw_bits(random() % 14),
              divisor = std::array<std::uint64_t, 6>{1, 3, 100, 1 << 20, 15'625'000, 10'000'000}[random() % 6]] {
        if (random() % outlier_period != 0) return (draw_bits(bit_count) - bias) * divisor;
        const std::uint64_t power = std::uint64_t{1} << random() % 64;
        return std::array<std::uint64_t, 5>{kNoPrice, draw_bits(random() % 65), power * divisor, power - 1,
                                            -power}[random() % 5];
      };
    };
    const auto draw_time = make_distribution();
    const auto draw_price = make_distribution();
    const auto draw_spread = make_distribution();
    const auto draw_size = make_distribution();
    const std::uint64_t id_bits = random() % 26;
    std::uint64_t time_ns = kTimeNs;
    Records records = make_records(count, [&] {
      Update update{static_cast<std::uint32_t>(draw_bits(random() % 64 == 0 ? 32 : id_bits)),
                    static_cast<UpdateKind>(random() % 32 == 0 ? random() : 1 + random() % 2),
                    static_cast<std::uint8_t>(draw_bits(random() % 32 == 0 ? 8 : 2)),
                    static_cast<std::uint16_t>(draw_bits(random() % 32 == 0 ? 16 : 1)),
                    static_cast<std::int64_t>(time_ns += draw_time())};
      const std::uint64_t price = draw_price();
      const std::uint64_t second_word = draw_spread() + (update.kind == UpdateKind::kQuote ? price : 0);
      update.payload_words = {random() % 16 == 0 ? kNoPrice : price, random() % 16 == 0 ? kNoPrice : second_word,
                              (draw_size() & 0xFFFF'FFFF) | draw_size() << 32U};
      return update;
    });
    for (RecordLine& record : records) {
      if (random() % 64 == 0) record.origin_time_ns += static_cast<std::int64_t>(draw_bits(random() % 42)) - 5000;
    }
    return records;
  }

  std::mt19937_64 random{1};
  FrameEncoder encoder{*GetParam()};
  FrameEncoder portable_encoder{kPortableRowCodec};
  FrameDecoder decoder{*GetParam()};
  std::vector<TimedUpdate> decoded;
};

TEST_P(PackedFrameTest, AnyUpdatesSurviveAnyFrameBoundary) {
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    expect_round_trip(make_random_market(1 + random() % 2000), kMinFrameCapacity + draw_bits(random() % 15));
  }
}

// The frame is built from docs/wire-format.md.
TEST_P(PackedFrameTest, HasTheDocumentedLayout) {
  Bytes bytes;
  const auto append_fields = [&](std::initializer_list<std::pair<std::uint64_t, unsigned>> fields) {
    unsigned position = 0;
    for (const auto& [code, width] : fields) {
      for (unsigned bit = 0; bit < width; ++bit, ++position) {
        if (position % 8 == 0) bytes.emplace_back();
        bytes.back() |= std::byte((code >> bit & 1U) << position % 8);
      }
    }
  };
  const auto append_bytes = [&](std::initializer_list<std::uint8_t> values) {
    for (const std::uint8_t value : values) bytes.push_back(std::byte{value});
  };
  // Attributes, origin, price, time, spread, id and sizes: all narrow, all wide, and a trade.
  append_fields({{1, 2}, {1234, 14}, {5, 3}, {2, 4}, {77, 9}, {3, 5}, {4, 5}});
  append_fields({{0b01'1110, 6},
                 {300, 10},
                 {(1 << 29) - 7, 30},
                 {(1 << 19) - 9, 20},
                 {1 << 11, 12},
                 {78, 9},
                 {0, 17},
                 {137, 17}});
  append_fields({{1, 6}, {0, 2}, {1235, 14}, {0, 3}, {250, 12}, {79, 9}, {0, 5}, {9, 17}});
  append_bytes({0x12, 0x16, 0x00, 0x00, 0x10, 5, 80, 0, 0, 0, 3, 1, 4});  // A status.
  append_bytes({0, 0, 0x00, 0x7F, 0x68, 0x80 | 13});                      // Padding and the control bytes.
  append_bytes({2, 0, 10, 0, 3, 0x33, 20, 0, 14, 0x77, 30, 0x55, 4, 0x77, 12, 0x55, 5, 0x22, 17, 0, 9, 0, 0, 0});
  ASSERT_EQ(decode_frame({bytes, 4, {1000, kTimeNs}}), FrameStatus::kExtended);

  Update one_sided = make_quote(78, kTimeNs + 4991, {kNoPrice, -700'000, 0, 137});
  one_sided.flags = kRefreshFlag;
  one_sided.reserved = kPartialStep;
  const std::array<TimedUpdate, 4> expected{
      {{make_quote(77, kTimeNs + 5000, {12'340'000'000, 12'360'000'000, 300, 400}), 1000 + 64},
       {one_sided, 1000 + 301 * 64},
       {make_trade(79, kTimeNs + 4991, {12'350'000'000, 250}, {.venue = 9}), 1000 + 301 * 64},
       {make_status(80, kTimeNs + 4988, TradingStatus::kHalted), 1000 + (301 + 0x1000) * 64}}};
  for (std::size_t index = 0; index < expected.size(); ++index) {
    EXPECT_TRUE(is_identical(decoded[index].update, expected[index].update)) << "index=" << index;
    EXPECT_EQ(decoded[index].origin_time_ns, expected[index].origin_time_ns);
  }
}

TEST_P(PackedFrameTest, UpdatesWithoutOriginTimesHaveTheFrameOfThoseWithEqualOnes) {
  for (int round = 0; round < 200; ++round) {
    Records records = make_random_market(1 + random() % 150);
    std::vector<Update> updates;
    for (RecordLine& record : records) {
      record.origin_time_ns = 0;
      updates.push_back(record.update);
    }
    const Frame expected = encode_frame(portable_encoder, records, 8000);
    Bytes bytes(8000);
    encoder.begin_frame(bytes, expected.times);
    ASSERT_EQ(encoder.add_updates(updates), updates.size());
    bytes.resize(encoder.finish_frame(false));
    ASSERT_EQ(bytes, expected.bytes);
    std::vector<Update> output(updates.size() + kFrameSlackCount);
    ASSERT_NE(decoder.decode_frame(bytes, updates.size(), expected.times, UINT32_MAX, output.data()),
              FrameStatus::kMalformed);
    ASSERT_TRUE(std::equal(updates.begin(), updates.end(), output.begin(), is_identical));
  }
}

TEST_P(PackedFrameTest, GeneratedFeedTakesUnderNineBytes) {
  Generator generator({.instrument_count = 40'000, .rate = 1e7});
  TraceBlock block;
  ASSERT_TRUE(read_block(generator, block, 500'000));
  std::size_t index = 0;
  const Records records = make_records(block.updates.size(), [&] { return block.updates[index++]; });
  EXPECT_LT(expect_round_trip(std::span(records).first(120'000)), 20);            // The opening.
  EXPECT_LT(expect_round_trip(std::span(records).subspan(120'000, 40'000)), 11);  // The layout adapts.
  for (std::size_t begin = 160'000; begin + 20'000 <= records.size(); begin += 20'000)
    EXPECT_LT(expect_round_trip(std::span(records).subspan(begin, 20'000)), 9) << "begin=" << begin;
}

TEST_P(PackedFrameTest, GeneratedBooksTakeUnderTenBytes) {
  Generator generator({.instrument_count = 4000, .rate = 1e7, .book_depth = 10});
  TraceBlock block;
  ASSERT_TRUE(read_block(generator, block, 200'000));
  std::size_t index = 0;
  const Records records = make_records(block.updates.size(), [&] { return block.updates[index++]; });
  expect_round_trip(std::span(records).first(140'000));  // The opening, after which the layout adapts.
  EXPECT_LT(expect_round_trip(std::span(records).subspan(140'000)), 10);
}

TEST_P(PackedFrameTest, LevelsKeepEveryFlagAndAreCompactInARefresh) {
  const auto make_records_with_flags = [&](auto draw_flags) {
    return make_records(5000, [&] {
      Update update = (random() % 2 == 0 ? make_bid_level : make_ask_level)(1, kTimeNs, {kPriceScale, 137, 5});
      update.flags = draw_flags(update);
      update.reserved = draw_bits(1);
      return update;
    });
  };
  expect_round_trip(make_records_with_flags([&](Update& update) {
    update.kind = static_cast<UpdateKind>(draw_bits(5));
    return draw_bits(5);
  }));
  constexpr std::array kFlags{0, 1, kRefreshFlag | kEndOfEventFlag, kRefreshFlag | kRefreshInEventFlag};
  const Records records = make_records_with_flags([&](const Update&) { return kFlags[draw_bits(2)]; });
  expect_round_trip(records);
  EXPECT_EQ(decode_frame(encode_frame(encoder, records, kCapacity)), FrameStatus::kCompact);
}

TEST_P(PackedFrameTest, DivisorsFollowTheData) {
  for (const auto& [tick, lot] : std::initializer_list<std::pair<Price, std::uint32_t>>{
           {10'000'000, 100}, {1, 1}, {250'000'000, 10}, {7'812'500, 1000}, {5 * kPriceScale, 25}, {100'000, 1}}) {
    const auto make_update = [&, tick = tick, lot = lot] { return make_tick_quote(tick, lot); };
    encoder = FrameEncoder(*GetParam());
    portable_encoder = FrameEncoder(kPortableRowCodec);
    EXPECT_LT(expect_round_trip(make_records(10'000, make_update)), 6.5) << "tick=" << tick;
  }
}

TEST_P(PackedFrameTest, LayoutRecoversSoonAfterTheDataStopsFitting) {
  expect_round_trip(make_records(100'000, [&] { return make_tick_quote(5 * kPriceScale, 100); }));
  const auto make_update = [&] { return make_tick_quote(1000, 1); };
  expect_round_trip(make_records(1000, make_update));
  EXPECT_LT(expect_round_trip(make_records(2000, make_update)), 7);
}

TEST_P(PackedFrameTest, OneSidedAndCrossedQuotesAndTradesAreCompact) {
  const Records records = make_records(5000, [&] {
    Update update = make_tick_quote(10'000'000, 100);
    if (random() % 4 == 0) std::swap(update.quote.bid_price, update.quote.ask_price);
    if (random() % 4 == 0) update.quote.bid_price = kNoPrice;
    if (random() % 4 == 0) update.quote.ask_price = kNoPrice;
    if (random() % 4 == 0) update = make_trade(1, kTimeNs, {kPriceScale, 137}, {3, Side::kSell, 9});
    update.flags = draw_bits(2);
    update.reserved = draw_bits(1);
    return update;
  });
  expect_round_trip(records);
  EXPECT_EQ(decode_frame(encode_frame(encoder, records, kCapacity)), FrameStatus::kCompact);
}

TEST_P(PackedFrameTest, RandomValuesTakeNoMoreThanFixedRecordsWould) {
  const auto make_update = [&](unsigned price_bits, unsigned spread_bits, unsigned size_bits) {
    Update update = make_quote(draw_bits(16), kTimeNs + draw_bits(26), {});
    const std::uint64_t price = draw_bits(price_bits);
    update.payload_words = {price, price + draw_bits(spread_bits), draw_bits(size_bits) << 32U | draw_bits(size_bits)};
    return update;
  };
  EXPECT_LT(expect_round_trip(make_records(20'000, [&] { return make_update(47, 32, 20); })), 24);
  EXPECT_LT(expect_round_trip(make_records(20'000, [&] { return make_update(64, 64, 32); })), 42);
}

TEST_P(PackedFrameTest, FrameHasAtMostTheMaximumUpdateCount) {
  const Records records(3 * kMaxFrameUpdateCount, {{make_quote(0, kTimeNs, {})}});
  expect_round_trip(records, 9000);
  Frame frame = encode_frame(encoder, records, 9000);
  EXPECT_EQ(frame.update_count++, kMaxFrameUpdateCount);
  EXPECT_EQ(decode_frame(frame), FrameStatus::kMalformed);
}

TEST_P(PackedFrameTest, UnknownBaseOriginTimeMakesEveryOriginTimeUnknown) {
  const Update update = make_quote(0, kTimeNs, {});
  ASSERT_NE(decode_frame(encode_frame(encoder, Records{{{update, 1, kNoTimeNs}}, {{update, 2, 5}}}, kCapacity)),
            FrameStatus::kMalformed);
  EXPECT_EQ(decoded[1].origin_time_ns, kNoTimeNs);
}

TEST_P(PackedFrameTest, IdOverTheLimitIsReportedInEveryLaneOfBothRowTypes) {
  for (const Update& update : {make_quote(100, kTimeNs, {}), make_status(100, kTimeNs, TradingStatus::kHalted)}) {
    for (std::size_t index = 0; index < 70; ++index) {
      Records records(70, {{make_quote(99, kTimeNs, {})}});
      records[index].update = update;
      const Frame frame = encode_frame(encoder, records, kCapacity);
      EXPECT_EQ(decode_frame(frame, 100), FrameStatus::kIdOverLimit);
      EXPECT_EQ(decode_frame(frame, 101),
                update.kind == UpdateKind::kQuote ? FrameStatus::kCompact : FrameStatus::kExtended);
    }
  }
}

// A fuzz test, whose memory errors the sanitizers find.
TEST_P(PackedFrameTest, DamagedFrameIsRefusedOrDecodesAsWithThePortableCodec) {
  FrameDecoder portable_decoder(kPortableRowCodec);
  std::array<int, 4> status_counts{};
  for (int round = 0; round < 200; ++round) {
    const Frame intact = encode_frame(encoder, make_random_market(1 + random() % 150), kCapacity);
    for (int attempt = 0; attempt < 100; ++attempt) {
      Frame frame = intact;
      for (std::uint64_t count = random() % 4; count != 0; --count) {
        frame.bytes.rbegin()[draw_bits(random() % 12) % frame.bytes.size()] ^= std::byte(draw_bits(random() % 9));
      }
      if (random() % 8 == 0) frame.update_count = draw_bits(random() % 13);
      if (random() % 8 == 0) frame.bytes = {frame.bytes.end() - random() % frame.bytes.size(), frame.bytes.end()};
      const FrameStatus status = decode_frame(frame, 1U << 24U);
      std::vector<TimedUpdate> expected(decoded.size());
      ASSERT_EQ(status, portable_decoder.decode_frame(frame.bytes, frame.update_count, frame.times, 1U << 24U,
                                                      expected.data()));
      ++status_counts[static_cast<std::size_t>(status)];
      for (std::size_t index = 0; index < frame.update_count && status != FrameStatus::kMalformed; ++index) {
        const Update& update = decoded[index].update;
        ASSERT_TRUE(is_identical(update, expected[index].update));
        ASSERT_EQ(decoded[index].origin_time_ns, expected[index].origin_time_ns);
        ASSERT_TRUE(status == FrameStatus::kIdOverLimit || update.instrument_id < 1U << 24U);
        const bool is_extended = std::ranges::binary_search(decoder.get_extended_indexes(), index);
        ASSERT_TRUE(status != FrameStatus::kCompact || !is_extended);
        ASSERT_TRUE(is_extended || update.kind == UpdateKind::kQuote || update.kind == UpdateKind::kTrade ||
                    is_level_kind(update.kind));
      }
    }
  }
  for (const int count : status_counts) EXPECT_GT(count, 20);
}

INSTANTIATE_TEST_SUITE_P(EveryCodec, PackedFrameTest,
                         testing::ValuesIn(get_row_codecs().begin(), get_row_codecs().end()),
                         [](const auto& parameter) { return parameter.param->name; });

}  // namespace
}  // namespace furlong
