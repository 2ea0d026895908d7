#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "segment/checksum.hpp"

namespace furlong {

// A seqlock for a struct that later releases extend at its end, and whose reader knows which version it expects. The
// checksum covers what the writer stored. A reader skips the fields that it does not know, and keeps the defaults of
// those that the writer did not know.
template <typename Value>
struct Checkpoint {
  static constexpr std::size_t kMaxWordCount = 125;
  static_assert(kIsWordSized<Value> && sizeof(Value) / 8 <= kMaxWordCount);

  std::uint64_t version;
  std::uint64_t word_count;
  std::uint64_t checksum;
  std::array<std::uint64_t, kMaxWordCount> words;

  void write(std::uint64_t new_version, const Value& value) noexcept {
    constexpr std::uint64_t kWordCount = sizeof(Value) / 8;
    begin_write(version);
    SharedStore{}(word_count, kWordCount);
    SharedStore{}(checksum, compute_part_checksum(value, kWordCount));
    SharedStore{}(*reinterpret_cast<Value*>(words.data()), value);
    end_write(version, new_version);
  }

  // False if the version is another. After true, `copy` is empty if the checkpoint is damaged.
  [[nodiscard]] bool read(std::uint64_t expected_version, std::optional<Value>& copy) const noexcept {
    if (begin_read(version) != expected_version) return false;
    const std::uint64_t stored_count = load_shared(word_count, std::memory_order_relaxed);
    const std::uint64_t stored_checksum = load_shared(checksum, std::memory_order_relaxed);
    const std::size_t known_count = std::min(stored_count, sizeof(Value) / 8);
    Value& value = copy.emplace();
    std::uint64_t computed = get_checksum_seed(stored_count) ^
                             fold_shared_words(words.data(), known_count, std::min(stored_count, kMaxWordCount));
    for (std::size_t index = 0; index < known_count; ++index) {
      const std::uint64_t word = load_shared(words[index], std::memory_order_relaxed);
      write_word(&value, index, word);
      computed ^= get_checksum_term(word, index);
    }
    if (!is_checksum_equal(stored_checksum, computed)) copy.reset();
    return validate_read(version, expected_version);
  }
};

}  // namespace furlong
