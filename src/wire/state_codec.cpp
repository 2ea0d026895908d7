#include "wire/state_codec.hpp"

#include <array>
#include <bit>
#include <cstring>

#include "core/unaligned.hpp"

namespace furlong {
namespace {

using StateMask = std::array<std::uint64_t, 2>;
static_assert(sizeof(InstrumentState) % 8 == 0 && kStateMaskSize <= sizeof(StateMask));
// In the encoded is_defined. The id takes the bytes of lost_user_kinds, which is rarely nonzero and then follows.
constexpr std::uint8_t kLostKindsFlag = 2;

}  // namespace

// No branch depends on the data, because most bytes differ at random.
std::size_t StateCodec::encode_state(std::uint32_t instrument_id, const InstrumentState& state,
                                     std::span<std::byte, kMaxEncodedStateSize> target) noexcept {
  InstrumentState entry = state;
  entry.reserved = {static_cast<std::uint8_t>(instrument_id)};
  entry.lost_user_kinds = static_cast<std::uint16_t>(instrument_id >> 8U);
  if (state.lost_user_kinds != 0) entry.is_defined |= kLostKindsFlag;
  const auto* const bytes = reinterpret_cast<const std::byte*>(&entry);
  const auto* const previous_bytes = reinterpret_cast<const std::byte*>(&previous_);
  std::size_t size = kStateMaskSize;
  for (std::size_t mask_index = 0; mask_index < kStateMaskSize; ++mask_index) {
    unsigned mask = 0;
#pragma GCC unroll 8
    for (unsigned bit_index = 0; bit_index < 8; ++bit_index) {
      const std::byte byte = bytes[8 * mask_index + bit_index];
      const unsigned difference_bit = byte != previous_bytes[8 * mask_index + bit_index] ? 1 : 0;
      target[size] = byte;
      size += difference_bit;
      mask |= difference_bit << bit_index;
    }
    target[mask_index] = static_cast<std::byte>(mask);
  }
  previous_ = entry;
  std::memcpy(&target[size], &state.lost_user_kinds, sizeof(state.lost_user_kinds));
  return size + (state.lost_user_kinds != 0 ? sizeof(state.lost_user_kinds) : 0);
}

std::size_t StateCodec::decode_state(std::span<const std::byte> source, std::uint32_t& instrument_id,
                                     InstrumentState& state) noexcept {
  if (source.size() < kStateMaskSize) return 0;
  StateMask mask{};
  std::memcpy(mask.data(), source.data(), kStateMaskSize);
  if (source.size() < kStateMaskSize + std::popcount(mask[0]) + std::popcount(mask[1])) return 0;
  InstrumentState entry = previous_;
  auto* const bytes = reinterpret_cast<std::byte*>(&entry);
  std::size_t size = kStateMaskSize;
  for (std::size_t word_index = 0; word_index < mask.size(); ++word_index) {
    for (std::uint64_t bits = mask[word_index]; bits != 0; bits &= bits - 1) {
      bytes[64 * word_index + std::countr_zero(bits)] = source[size++];
    }
  }
  const std::size_t lost_kinds_size = (entry.is_defined & kLostKindsFlag) != 0 ? sizeof(state.lost_user_kinds) : 0;
  if (source.size() < size + lost_kinds_size) return 0;
  state = previous_ = entry;
  instrument_id = entry.reserved[0] | std::uint32_t{entry.lost_user_kinds} << 8U;
  state.is_defined &= ~kLostKindsFlag;
  state.reserved = {};
  state.lost_user_kinds = lost_kinds_size != 0 ? read_unaligned<std::uint16_t>(source, size) : 0;
  return size + lost_kinds_size;
}

}  // namespace furlong
