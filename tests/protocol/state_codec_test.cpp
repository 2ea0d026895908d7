#include "wire/state_codec.hpp"

#include <gtest/gtest.h>

#include <random>

namespace furlong {
namespace {

using EncodedState = std::array<std::byte, kMaxEncodedStateSize>;

TEST(StateCodec, AnyStateSurvivesARoundTripAndNoPrefixDecodes) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  StateCodec encoder;
  StateCodec decoder;
  InstrumentState expected_state;
  for (unsigned round_index = 0; round_index < 2000; ++round_index) {
    for (std::byte& byte : std::as_writable_bytes(std::span(&expected_state, 1))) {
      if (random() % 100 < round_index % 101) byte = static_cast<std::byte>(random());
    }
    expected_state.book_depth %= kMaxBookDepth + 1;
    expected_state.is_defined %= 2;
    if (round_index % 3 == 0) expected_state.lost_user_kinds = 0;
    const auto expected_id = static_cast<std::uint32_t>(random() % 0xFF'FFFF);
    EncodedState bytes{};
    const std::size_t size = encoder.encode_state(expected_id, expected_state, bytes);
    std::uint32_t instrument_id = 0;
    InstrumentState state;
    for (std::size_t prefix_size = 0; prefix_size < size; ++prefix_size) {
      ASSERT_EQ(decoder.decode_state(std::span(bytes).first(prefix_size), instrument_id, state), 0);
    }
    ASSERT_EQ(decoder.decode_state(bytes, instrument_id, state), size);
    ASSERT_EQ(instrument_id, expected_id);
    ASSERT_EQ(state, expected_state);
  }
}

TEST(StateCodec, OnlyDifferingBytesAreEncoded) {
  StateCodec encoder;
  EncodedState bytes{};
  InstrumentState state{.sequence = 0x0102, .symbol = {{"IBM"}}};
  EXPECT_EQ(encoder.encode_state(7, state, bytes), kStateMaskSize + 2 + 3 + 3);
  state.symbol = {{"IBN"}};
  EXPECT_EQ(encoder.encode_state(8, state, bytes), kStateMaskSize + 2);
}

TEST(StateCodec, FirstEntryDiffersFromPadding) {
  EncodedState bytes{};
  EXPECT_EQ(StateCodec().encode_state(0, {}, bytes), kStateMaskSize + 3);
  EXPECT_NE(bytes[1], std::byte{});
}

}  // namespace
}  // namespace furlong
