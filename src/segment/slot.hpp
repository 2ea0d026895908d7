#pragma once

#include <array>
#include <cstdint>

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

#include "segment/seqlock.hpp"
#include "segment/stream_state.hpp"

namespace furlong {

enum class SlotStatus : std::uint8_t { kValid, kPending, kOverwritten };

// A Record and a zero word, as vector registers hold them.
struct RecordPairs {
  WordPair first, second, third, fourth;  // The compiler would keep an array in memory.
};

// One cache line of the ring: a seqlock whose writer needs no ordering between the words of a slot, so it can use
// non-temporal stores, which never wait for the readers that poll the line (journal/ring-polling.md).
//
// Instead of ordering, the top bit of each payload word is the lap tag, which alternates from lap to lap. The version
// holds the displaced bits. The writer issues one fence before each lap, so a reader that loads the version of lap L
// before and after the payload has words of laps L - 1, L and L + 1 only, and the tag tells L from the other two.
class alignas(64) Slot {
 public:
  // `lap_tag` is 0 or 2^63.
  void write(std::uint64_t position, std::uint64_t lap_tag, const RecordPairs& record) noexcept {
    const std::uint64_t version = get_base_version(position);
    if (has_top_bit(record.first | record.second | record.third | record.fourth)) [[unlikely]] {
      return store_words(clear_top_bits(record), lap_tag, version | collect_top_bits(record));
    }
    store_words(record, lap_tag, version);
  }

  // Precedes write() in a slot that a dead writer may have begun, whose words can have the current lap tag already.
  void prepare_rewrite(std::uint64_t lap_tag, const RecordPairs& record) noexcept {
    store_words(clear_top_bits(record), lap_tag, words_[kVersionIndex]);
    fence_streamed();  // Pairs with the first load in read.
  }

  [[nodiscard]] bool is_reached(std::uint64_t position) const noexcept {
    return load_shared(words_[kVersionIndex], std::memory_order_relaxed) >= get_base_version(position);
  }

  // Copies the record to the start of `target`. Unless the result is kValid, that part of `target` is garbage.
  template <typename Target>
  [[nodiscard]] SlotStatus read(std::uint64_t position, std::uint64_t lap_tag, Target& target) const noexcept {
    static_assert(kIsWordSized<Target> && sizeof(Target) >= sizeof(Record));
    // Pairs with the writer's fence before this lap: no word below is older than the previous lap.
    const std::uint64_t version = begin_read(words_[kVersionIndex]);
    const std::uint64_t base_version = get_base_version(position);
    if (version < base_version) return SlotStatus::kPending;
    const WordPair pairs[]{load_shared_pair(&words_[0]) ^ lap_tag, load_shared_pair(&words_[2]) ^ lap_tag,
                           load_shared_pair(&words_[4]) ^ lap_tag};
    const std::uint64_t last_word = load_shared(words_[6], std::memory_order_relaxed) ^ lap_tag;
    // Pairs with the writer's fence before each later lap: after a word of lap L + 2, the version has changed.
    if (!validate_read(words_[kVersionIndex], version)) [[unlikely]]
      return SlotStatus::kOverwritten;
    auto* const copy = reinterpret_cast<PayloadWord*>(&target);
    for (std::size_t index = 0; index < 3; ++index) std::memcpy(copy + 2 * index, &pairs[index], sizeof(WordPair));
    copy[6] = last_word;
    if (version != base_version) [[unlikely]] {
      if (version >> kPositionShift != position + 1) return SlotStatus::kOverwritten;
      for (unsigned index = 0; index < kVersionIndex; ++index) copy[index] |= (version >> index) << 63U;
    }
    // A word of lap L + 1 also gives kPending, until that lap's version arrives.
    const bool is_torn = has_top_bit(pairs[0] | pairs[1] | pairs[2] | WordPair{last_word, 0});
    return is_torn ? SlotStatus::kPending : SlotStatus::kValid;
  }

 private:
  static constexpr unsigned kVersionIndex = sizeof(Record) / 8;
  static constexpr unsigned kPositionShift = 8;
  static constexpr std::uint64_t kTopBit = std::uint64_t{1} << 63U;

  [[nodiscard]] static std::uint64_t get_base_version(std::uint64_t position) noexcept {
    return (position + 1) << kPositionShift;
  }
  [[nodiscard]] static bool has_top_bit(WordPair pair) noexcept {
#if defined(__x86_64__)
    return _mm_movemask_pd(reinterpret_cast<__m128d>(pair)) != 0;
#else
    return (pair[0] | pair[1]) >= kTopBit;
#endif
  }
  [[nodiscard]] static RecordPairs clear_top_bits(const RecordPairs& record) noexcept {
    return {record.first & ~kTopBit, record.second & ~kTopBit, record.third & ~kTopBit, record.fourth & ~kTopBit};
  }
  [[nodiscard]] static std::uint64_t collect_top_bits(const RecordPairs& record) noexcept {
    const WordPair bits =
        record.first >> 63U | record.second >> 63U << 2U | record.third >> 63U << 4U | record.fourth >> 63U << 6U;
    return bits[0] | bits[1] << 1U;
  }

  // The version is last in program order, so a dead writer's slot is complete if it has its version.
  void store_words(const RecordPairs& record, std::uint64_t lap_tag, std::uint64_t version) noexcept {
    stream_shared_pair(&words_[0], record.first | lap_tag);
    stream_shared_pair(&words_[2], record.second | lap_tag);
    stream_shared_pair(&words_[4], record.third | lap_tag);
    stream_shared_pair(&words_[6], record.fourth | WordPair{lap_tag, version});
  }

  // The record, then the version: (position + 1) << kPositionShift, with the top bit of the record's word i in bit i.
  std::array<std::uint64_t, kVersionIndex + 1> words_;
};
static_assert(sizeof(Slot) == 64);

}  // namespace furlong
