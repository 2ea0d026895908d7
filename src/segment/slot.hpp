#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "segment/seqlock.hpp"
#include "segment/stream_state.hpp"

namespace furlong {

enum class SlotStatus : std::uint8_t { kValid, kPending, kOverwritten };

// One cache line of the ring: a seqlock whose writer needs no ordering between the words of a slot, so it can use
// non-temporal stores, which never wait for the readers that poll the line (journal/ring-polling.md).
//
// Instead of ordering, the top bit of each payload word is the lap tag, which alternates from lap to lap. The version
// holds the displaced bits. The writer issues one fence before each lap, so a reader that loads the version of lap L
// before and after the payload has words of laps L - 1, L and L + 1 only, and the tag tells L from the other two.
class alignas(64) Slot {
 public:
  // What write() adds to the record at one position: the lap tags and the version.
  template <std::size_t Width>
  class Stamp {
   public:
    // `lap_tag` is 0 or 2^63.
    Stamp(std::uint64_t position, std::uint64_t lap_tag) noexcept
        : line_(make_line<Width>(lap_tag, get_base_version(position))) {}
    // To the next position of the same lap.
    void advance() noexcept { line_ += make_line<Width>(0, std::uint64_t{1} << kPositionShift); }

   private:
    friend Slot;
    WordLine<Width> line_;
  };

  // `record` is a Record and a zero word. The version is last in program order, so a dead writer's slot is complete if
  // it has its version.
  template <std::size_t Width>
  void write(const Stamp<Width>& stamp, const WordLine<Width>& record) noexcept {
    if (record.has_top_bit()) [[unlikely]] {
      WordLine<Width> displaced_bits = make_line<Width>(0, record.collect_top_bits());
      return stream_shared_line(words_.data(), clear_top_bits(record) | stamp.line_ | displaced_bits);
    }
    stream_shared_line(words_.data(), record | stamp.line_);
  }

  // Precedes write() in a slot that a dead writer may have begun, whose words can have the current lap tag already.
  void prepare_rewrite(std::uint64_t lap_tag, const WordLine<kPortableWidth>& record) noexcept {
    stream_shared_line(words_.data(),
                       clear_top_bits(record) | make_line<kPortableWidth>(lap_tag, words_[kVersionIndex]));
    fence_streamed();  // Pairs with the first load in read.
  }

  [[nodiscard]] bool is_reached(std::uint64_t position) const noexcept {
    return load_shared(words_[kVersionIndex], std::memory_order_relaxed) >= get_base_version(position);
  }

  struct Header {
    std::uint32_t instrument_id;
    UpdateKind kind;
  };
  // Not validated, so only a hint for prefetching.
  [[nodiscard]] Header peek_header() const noexcept {
    static_assert(offsetof(Update, instrument_id) == 0 && offsetof(Update, kind) == 4);
    const std::uint64_t word = load_shared(words_[0], std::memory_order_relaxed);
    return {static_cast<std::uint32_t>(word), static_cast<UpdateKind>(word >> 32U)};
  }

  // Copies the record to the start of `target`, and garbage to the word after it if `target` has one. Unless the result
  // is kValid, all of that is garbage.
  template <std::size_t Width = kPortableWidth, typename Target>
  [[nodiscard]] SlotStatus read(std::uint64_t position, std::uint64_t lap_tag, Target& target) const noexcept {
    static_assert(kIsWordSized<Target> && sizeof(Target) >= sizeof(Record));
    // Pairs with the writer's fence before this lap: no word below is older than the previous lap.
    const std::uint64_t version = begin_read(words_[kVersionIndex]);
    const std::uint64_t base_version = get_base_version(position);
    if (version < base_version) [[unlikely]]
      return SlotStatus::kPending;
    WordLine<Width> line = load_shared_line<Width>(words_.data()) ^ make_line<Width>(lap_tag, 0);
    // Pairs with the writer's fence before each later lap: after a word of lap L + 2, the version has changed.
    if (!validate_read(words_[kVersionIndex], version)) [[unlikely]]
      return SlotStatus::kOverwritten;
    line.template store<std::min(sizeof(Target) / 8, kWordsPerLine)>(&target);
    if (version != base_version) [[unlikely]] {
      if (version >> kPositionShift != position + 1) return SlotStatus::kOverwritten;
      for (unsigned index = 0; index < kVersionIndex; ++index) {
        write_word(&target, index, read_word(&target, index) | (version >> index) << 63U);
      }
    }
    // A word of lap L + 1 also gives kPending, until that lap's version arrives. No version has a top bit.
    if (line.has_top_bit()) [[unlikely]]
      return SlotStatus::kPending;
    return SlotStatus::kValid;
  }

 private:
  static constexpr unsigned kVersionIndex = sizeof(Record) / 8;
  static constexpr unsigned kPositionShift = 8;
  static constexpr std::uint64_t kTopBit = std::uint64_t{1} << 63U;

  [[nodiscard]] static std::uint64_t get_base_version(std::uint64_t position) noexcept {
    return (position + 1) << kPositionShift;
  }
  // `word` in each word of the record.
  template <std::size_t Width>
  [[nodiscard]] static WordLine<Width> make_line(std::uint64_t word, std::uint64_t version) noexcept {
    return WordLine<Width>::make({word, word, word, word, word, word, word, version});
  }
  template <std::size_t Width>
  [[nodiscard]] static WordLine<Width> clear_top_bits(const WordLine<Width>& record) noexcept {
    return record & make_line<Width>(~kTopBit, 0);
  }

  // The record, then the version: (position + 1) << kPositionShift, with the top bit of the record's word i in bit i.
  std::array<std::uint64_t, kVersionIndex + 1> words_;
};
static_assert(sizeof(Slot) == 64);

}  // namespace furlong
