#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>

#include "furlong/instrument_state.hpp"

namespace furlong::test_support {

// Turns a fuzzer's bytes into decisions. Even random bytes give mostly plausible values, which get past the validation.
// After the end of the input every byte is 0.
class FuzzInput {
 public:
  explicit FuzzInput(std::span<const std::uint8_t> bytes) : bytes_(bytes) {}

  [[nodiscard]] bool is_exhausted() const { return bytes_.empty(); }

  template <typename Value>
  Value read_value() {
    Value value{};
    const std::size_t size = std::min(sizeof(value), bytes_.size());
    std::copy_n(bytes_.begin(), size, reinterpret_cast<std::uint8_t*>(&value));
    bytes_ = bytes_.subspan(size);
    return value;
  }
  std::uint32_t read_below(std::uint64_t limit) {
    return (limit <= 256 ? read_value<std::uint8_t>() : read_value<std::uint32_t>()) % limit;
  }
  bool read_one_in(std::uint32_t count) { return read_below(count) == count - 1; }

  // Any value, or one within 2 of a power of two or of its negative.
  std::uint64_t read_extreme_word() {
    if (read_one_in(4)) return read_value<std::uint64_t>();
    const std::uint64_t power = std::uint64_t{1} << (read_one_in(2) ? 60 + read_below(4) : read_below(64));
    const std::uint64_t signed_power = read_one_in(2) ? 0 - power : power;
    return signed_power + read_below(5) - 2;
  }

  // Overwrites one byte or one aligned word.
  void patch_bytes(std::span<std::byte> bytes) {
    const std::size_t offset = read_below(bytes.size());
    if (read_one_in(2) || offset / 8 == bytes.size() / 8) {
      bytes[offset] = read_value<std::byte>();
      return;
    }
    const std::uint64_t word = read_extreme_word();
    std::memcpy(&bytes[offset / 8 * 8], &word, sizeof(word));
  }

  // A valid update of a feed, with one of the symbols "A" to "H".
  Update read_update(std::uint32_t max_instruments) {
    const std::uint32_t instrument_id = read_below(max_instruments);
    const std::uint32_t value = read_value<std::uint8_t>();
    switch (read_below(5)) {
      case 0:
        return make_definition(instrument_id, 0, Symbol{{static_cast<char>('A' + value % 8)}});
      case 1:
        return make_status(instrument_id, 0, static_cast<TradingStatus>(value % 6));
      case 2:
        return make_trade(instrument_id, 0, {value, value});
      case 3:
        return make_trade_summary(instrument_id, 0, {{value, value}, value});
      default:
        return make_quote(instrument_id, 0, {-Price{value}, value, value, value});
    }
  }

 private:
  std::span<const std::uint8_t> bytes_;
};

// Aborts, which is what a fuzzer detects.
inline void require(bool condition, const char* invariant) {
  if (condition) return;
  std::fprintf(stderr, "violated invariant: %s\n", invariant);
  std::abort();
}

// The fuzz targets. Each returns whether the input got as far as a live subscriber or an installed snapshot.
bool run_datagram_input(FuzzInput input);
bool run_snapshot_input(FuzzInput input);
bool run_segment_input(FuzzInput input);

}  // namespace furlong::test_support
