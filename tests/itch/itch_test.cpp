// The parts of examples/itch that the test exchange does not reach: bad input, rare messages and dates.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <ctime>

#include "furlong/clock.hpp"
#include "furlong/instrument_state.hpp"
#include "normalizer.hpp"
#include "sequencer.hpp"
#include "session_discovery.hpp"

namespace itch {
namespace {

using furlong::kSecondNs;
using furlong::TradingStatus;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;
using ::testing::ThrowsMessage;

constexpr std::int64_t kHourNs = 3600 * kSecondNs;

std::string encode_message(char type, const std::string& body, std::int64_t timestamp_ns = 0) {
  return type + encode_integer(1, 2) + encode_integer(0, 2) + encode_integer(timestamp_ns, 6) + body;
}

std::string encode_packet(std::uint64_t first_sequence, std::size_t message_count, std::int64_t timestamp_ns = 0) {
  const std::string message = encode_message('S', "O", timestamp_ns);
  std::string datagram = "SESSION001" + encode_integer(first_sequence, 8) + encode_integer(message_count, 2);
  for (std::size_t index = 0; index < message_count; ++index) datagram += encode_integer(message.size(), 2) + message;
  return datagram;
}

TEST(MoldPacketTest, RefusesEveryTruncationAndTrailingBytes) {
  const std::string datagram = encode_packet(5, 2);
  EXPECT_EQ(MoldPacket::parse(datagram).value().end_sequence, 7);
  for (std::size_t size = 0; size < datagram.size(); ++size) EXPECT_FALSE(MoldPacket::parse(datagram.substr(0, size)));
  EXPECT_FALSE(MoldPacket::parse(datagram + ' '));
  EXPECT_FALSE(MoldPacket::parse(encode_packet(0, 1)));
  EXPECT_FALSE(MoldPacket::parse(encode_packet(UINT64_MAX, 1)));
}

TEST(SequencerTest, RetransmissionHasTheArrivalTimeOfThePacketThatRevealedItsLoss) {
  std::vector<std::pair<std::uint64_t, std::int64_t>> deliveries;
  Sequencer sequencer([&](std::uint64_t sequence, std::string_view /*message*/, std::int64_t arrival_time_ns) {
    deliveries.emplace_back(sequence, arrival_time_ns);
  });
  sequencer.start_delivery(1);
  sequencer.add_packet(MoldPacket::parse(encode_packet(1, 1)).value(), 10);
  sequencer.add_packet(MoldPacket::parse(encode_packet(3, 0)).value(), 20);
  sequencer.add_packet(MoldPacket::parse(encode_packet(4, 1)).value(), 30);
  EXPECT_EQ(sequencer.find_hole().value().first_sequence, 2);
  EXPECT_EQ(sequencer.find_hole().value().message_count, 2);
  sequencer.add_packet(MoldPacket::parse(encode_packet(1, 3)).value(), 40);
  EXPECT_THAT(deliveries, ElementsAre(Pair(1, 10), Pair(2, 20), Pair(3, 30), Pair(4, 30)));
  EXPECT_FALSE(sequencer.find_hole());
}

TEST(NormalizerTest, OperationalHaltAndCloseOverrideTheTradingState) {
  Normalizer normalizer(0, true);
  const auto apply_status = [&](char type, const std::string& body) {
    const std::span<const furlong::Update> updates = normalizer.apply_message(encode_message(type, body));
    return updates.empty() ? std::nullopt : std::optional(updates.back().status);
  };
  EXPECT_EQ(apply_status('R', "IBM     "), TradingStatus::kHalted);
  EXPECT_EQ(apply_status('H', "IBM     Q"), TradingStatus::kAuction);
  EXPECT_EQ(apply_status('h', "IBM     BH"), std::nullopt);
  EXPECT_EQ(apply_status('h', "IBM     QH"), TradingStatus::kHalted);
  EXPECT_EQ(apply_status('H', "IBM     T"), TradingStatus::kHalted);
  EXPECT_EQ(apply_status('h', "IBM     QT"), TradingStatus::kTrading);
  EXPECT_EQ(apply_status('S', "E"), TradingStatus::kClosed);
}

std::string encode_order(std::uint64_t reference, std::uint64_t price) {
  return encode_message(
      'A', encode_integer(reference, 8) + 'B' + encode_integer(100, 4) + "IBM     " + encode_integer(price, 4));
}

std::vector<furlong::UpdateKind> list_kinds(std::span<const furlong::Update> updates) {
  std::vector<furlong::UpdateKind> kinds;
  for (const furlong::Update& update : updates) kinds.push_back(update.kind);
  return kinds;
}

TEST(NormalizerTest, ThrowsForATruncatedMessage) {
  Normalizer normalizer(0, true);
  const std::string order = encode_order(7, 1);
  for (std::size_t size = 0; size < order.size(); ++size) {
    EXPECT_THAT([&] { normalizer.apply_message(order.substr(0, size)); },
                ThrowsMessage<std::runtime_error>(HasSubstr("truncated")));
  }
}

TEST(NormalizerTest, MessageThatContradictsTheOrdersInvalidatesForTheRestOfTheSession) {
  using enum furlong::UpdateKind;
  constexpr std::uint8_t kOrderFields = furlong::kQuoteValid | furlong::kBookValid;
  for (const auto& [message, expected_fields] : std::initializer_list<std::pair<std::string, int>>{
           {encode_order(7, 1), kOrderFields},
           {encode_message('D', encode_integer(8, 8)), kOrderFields},
           {encode_message('U', encode_integer(8, 8)), kOrderFields},
           {encode_message('X', encode_integer(7, 8) + encode_integer(101, 4)), kOrderFields},
           {encode_message('E', encode_integer(8, 8) + encode_integer(1, 4)),
            kOrderFields | furlong::kTradeValid | furlong::kVolumeValid}}) {
    Normalizer normalizer(0, true, 2);
    normalizer.apply_message(encode_message('R', "IBM     "));
    normalizer.apply_message(encode_order(7, 1));
    const std::span<const furlong::Update> updates = normalizer.apply_message(message);
    ASSERT_THAT(list_kinds(updates), ElementsAre(kInvalidation));
    EXPECT_EQ(updates.front().invalid_fields, expected_fields);
    EXPECT_TRUE(normalizer.apply_message(encode_order(9, 2)).empty());
    std::vector expected_kinds{kDefinition, kStatus};
    if (expected_fields == kOrderFields) expected_kinds.push_back(kTradeSummary);
    EXPECT_EQ(list_kinds(normalizer.make_snapshot()), expected_kinds);
  }
}

TEST(NormalizerTest, NewBestPriceOfAFullBookIsOneLevel) {
  using enum furlong::UpdateKind;
  Normalizer normalizer(0, true, 10);
  EXPECT_THAT(list_kinds(normalizer.apply_message(encode_message('R', "IBM     "))),
              ElementsAre(kDefinition, kStatus, kBookReset));
  for (std::uint64_t price = 1; price <= 12; ++price)
    EXPECT_THAT(list_kinds(normalizer.apply_message(encode_order(price, price))), ElementsAre(kBidLevel, kQuote));
  EXPECT_TRUE(normalizer.apply_message(encode_order(13, 1)).empty());
  EXPECT_EQ(std::ranges::count(list_kinds(normalizer.make_snapshot()), kBidLevel), 10);
}

TEST(SessionDiscoveryTest, SessionStartDoesNotDependOnWhenTheHandlerStarts) {
  setenv("TZ", "EST5EDT,M3.2.0,M11.1.0", 1);
  tzset();
  for (const std::int64_t midnight_ns : {1'705'294'800 * kSecondNs, 1'721'016'000 * kSecondNs}) {  // January and July.
    // The host's clock is behind the exchange's; it is equal; the handler starts after the next midnight.
    for (const std::int64_t delay_ns : {-kSecondNs, std::int64_t{0}, 6 * kHourNs}) {
      const std::int64_t wall_time_ns = midnight_ns + 20 * kHourNs + delay_ns;
      const std::string heartbeat = encode_packet(100, 0);
      SessionDiscovery discovery(MoldPacket::parse(heartbeat).value());
      discovery.add_packet(MoldPacket::parse(heartbeat).value(), wall_time_ns);
      EXPECT_EQ(discovery.get_missing_sequence(), 1);
      discovery.add_packet(MoldPacket::parse(encode_packet(1, 1, 3 * kHourNs)).value(), wall_time_ns);
      EXPECT_EQ(discovery.get_missing_sequence(), 99);
      discovery.add_packet(MoldPacket::parse(encode_packet(99, 1, 20 * kHourNs)).value(), wall_time_ns);
      EXPECT_EQ(discovery.get_times().value().start_ns, midnight_ns + 3 * kHourNs);
    }
  }
}

}  // namespace
}  // namespace itch
