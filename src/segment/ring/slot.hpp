#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "segment/checksum.hpp"
#include "segment/record.hpp"
#include "segment/seqlock.hpp"

namespace furlong {

// A damaged slot is kOverwritten or, if the damage is to its lap number or a lap tag, kPending.
enum class SlotStatus : std::uint8_t { kValid, kPending, kOverwritten };

// One cache line of the ring: a seqlock whose writer needs no ordering between the words of a slot, so it can use
// non-temporal stores, which never wait for the readers that poll the line (journal/ring-polling.md).
//
// Instead of ordering, the top bit of each payload word is the lap tag, which alternates from lap to lap. The version
// holds the displaced bits. The writer issues one fence before each lap, so a reader that loads the version of lap L
// before and after the payload has words of laps L - 1, L and L + 1 only, and the tag tells L from the other two.
class alignas(64) Slot {
 public:
  // What the slots of one lap have in common. The first lap has index 0, and zeroed memory looks like the one before.
  struct Lap {
    explicit Lap(std::uint64_t index) noexcept
        : tag(~index << 63U), base_version((index + 1) << kLapShift & ~kTopBit) {}

    std::uint64_t tag;
    std::uint64_t base_version;
  };

  // `record` is a Record and a zero word. The version is last in program order, so a dead writer's slot is complete if
  // it has its version.
  template <std::size_t Width>
  void write(std::uint64_t position, const Lap& lap, const WordLine<Width>& record) noexcept {
    if (record.has_top_bit()) [[unlikely]] {
      WordLine<Width> line = clear_top_bits(record);
      const std::uint64_t top_bits = record.collect_top_bits();
      const std::uint64_t version = lap.base_version | compute_checksum(position, line, top_bits) | top_bits;
      return stream_shared_line(words_.data(), line | make_line<Width>(lap.tag, version));
    }
    const std::uint64_t version = lap.base_version | compute_checksum(position, record, 0);
    stream_shared_line(words_.data(), record | make_line<Width>(lap.tag, version));
  }

  // Precedes write() in a slot that a dead writer may have begun, whose words can have the current lap tag already.
  void prepare_rewrite(const Lap& lap, const WordLine<kPortableWidth>& record) noexcept {
    stream_shared_line(words_.data(),
                       clear_top_bits(record) | make_line<kPortableWidth>(lap.tag, words_[kVersionIndex]));
    fence_streamed();  // Pairs with the first load in read.
  }

  [[nodiscard]] bool is_reached(const Lap& lap) const noexcept {
    return !is_of_earlier_lap(load_shared(words_[kVersionIndex], std::memory_order_relaxed), lap);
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
  [[nodiscard]] SlotStatus read(std::uint64_t position, const Lap& lap, Target& target) const noexcept {
    static_assert(kIsWordSized<Target> && sizeof(Target) >= sizeof(Record));
    // Pairs with the writer's fence before this lap: no word below is older than the previous lap.
    const std::uint64_t version = begin_read(words_[kVersionIndex]);
    if (is_of_earlier_lap(version, lap)) [[unlikely]]
      return SlotStatus::kPending;
    std::uint64_t lap_tag = lap.tag;
    WordLine<Width> line = load_shared_line<Width>(words_.data()) ^ make_line<Width>(lap_tag, 0);
    // Pairs with the writer's fence before each later lap: after a word of lap L + 2, the version has changed.
    if (!validate_read(words_[kVersionIndex], version)) [[unlikely]]
      return SlotStatus::kOverwritten;
    line.template store<std::min(sizeof(Target) / 8, kWordsPerLine)>(&target);
    if ((version & ~kChecksumMask) != lap.base_version) [[unlikely]] {
      if (version >> kLapShift != lap.base_version >> kLapShift) return SlotStatus::kOverwritten;
      for (unsigned index = 0; index < kVersionIndex; ++index) {
        write_word(&target, index, read_word(&target, index) | (version >> index) << 63U);
      }
    }
    // A word of lap L + 1 also gives kPending, until that lap's version arrives. No version has a top bit.
    if (line.has_top_bit()) [[unlikely]]
      return SlotStatus::kPending;
    return is_checksum_equal(version & kChecksumMask, compute_checksum(position, line, version & kTopBitsMask))
               ? SlotStatus::kValid
               : SlotStatus::kOverwritten;
  }

  // True if read() would find LineQuad::kSize valid slots, none of whose words has its top bit. Otherwise `records` is
  // garbage, and so is the last word of each line in any case.
  //
  // The last slot's version stands for both version loads of each slot. The first load follows the fence before this
  // lap, and that of a prepare_rewrite in the group. After a word of lap L + 2, every version has changed.
  [[nodiscard]] static bool read_quad(const Slot* slots, std::uint64_t position, const Lap& lap,
                                      RecordLine* records) noexcept {
    const std::uint64_t& last_version = slots[LineQuad::kSize - 1].words_[kVersionIndex];
    const std::uint64_t version = begin_read(last_version);
    if ((version & ~kChecksumMask) != lap.base_version) return false;
    LineQuad quad;
    quad.visit_indexes([&](std::size_t index) {
      LineQuad::Line& line = quad.lines[index];
      line.visit_indexes(
          [&](std::size_t half) { load_shared_vector(&slots[index].words_[half * kAvx2Width], line.vectors[half]); });
      line = line ^ make_line<kAvx2Width>(lap.tag, 0);
      line.store<kWordsPerLine>(&records[index]);
    });
    if (!validate_read(last_version, version) || quad.has_top_bit()) return false;
    WordQuad errors;
    WordQuad versions;
    quad.get_last_words(errors);
    compute_versions(position, lap, quad, versions);
    errors ^= versions;
    const WordPair merged = WordPair{errors[0], errors[1]} | WordPair{errors[2], errors[3]};
    const std::uint64_t error_bits = merged[0] | merged[1];
    if ((error_bits & ~kChecksumMask) != 0) return false;
    return is_checksum_equal(error_bits, 0);
  }

#if defined(FURLONG_HAS_LINE_GROUPS)
  // write() for kGroupSize slots. No word of `records` has its top bit.
  [[FURLONG_AVX512]] static void write_group(Slot* slots, std::uint64_t position, const Lap& lap,
                                             const LineGroup& records) noexcept {
    const WordOctet versions = compute_versions(position, lap, records);
    const WordOctet tags = broadcast_word(lap.tag, kRecordLanes);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      stream_shared_octet(slots[index].words_.data(),
                          permute_lanes(records.lines[index] | tags, kVersionLane, versions, WordOctet{} + index));
    }
  }

  // read_quad() for kGroupSize slots.
  [[nodiscard, FURLONG_AVX512]] static bool read_group(const Slot* slots, std::uint64_t position, const Lap& lap,
                                                       LineGroup& records) noexcept {
    const std::uint64_t& last_version = slots[kGroupSize - 1].words_[kVersionIndex];
    const std::uint64_t version = begin_read(last_version);
    if ((version & ~kChecksumMask) != lap.base_version) return false;
    const WordOctet tags = broadcast_word(lap.tag, kRecordLanes);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kGroupSize; ++index)
      records.lines[index] = load_shared_octet(slots[index].words_.data()) ^ tags;
    if (!validate_read(last_version, version)) return false;
    const WordOctet errors = records.get_column<kVersionIndex>() ^ compute_versions(position, lap, records);
    if (find_nonzero_lanes((records.merge_lines() & kTopBit) | (errors & ~kChecksumMask)) != 0) return false;
    return is_checksum_equal(find_nonzero_lanes(errors), 0);
  }
#endif

 private:
  static constexpr unsigned kVersionIndex = sizeof(Record) / 8;
  static constexpr unsigned kLapShift = 32;
  static constexpr std::uint64_t kChecksumMask = 0xFFFF'FF80;
  static constexpr std::uint64_t kTopBitsMask = 0x7F;
  static constexpr std::uint64_t kTopBit = std::uint64_t{1} << 63U;
  static constexpr std::array<std::uint64_t, kWordsPerLine> kRotations{19, 38, 57, 12, 31, 50, 5, 24};

  // For records without a top bit, from `position` on.
  static void compute_versions(std::uint64_t position, const Lap& lap, const LineQuad& records,
                               WordQuad& versions) noexcept {
    records.fold_rotated<kRotations[0]>(versions);
    versions = (((WordQuad{0, 1, 2, 3} + position) ^ versions) + 1) * kChecksumMultiplier;
    versions = (versions >> kLapShift & kChecksumMask) | lap.base_version;
  }

#if defined(FURLONG_HAS_LINE_GROUPS)
  static constexpr std::uint8_t kVersionLane = 1U << kVersionIndex;
  static constexpr std::uint8_t kRecordLanes = kVersionLane - 1;

  // For records without a top bit, from `position` on.
  [[nodiscard, FURLONG_AVX512]] static WordOctet compute_versions(std::uint64_t position, const Lap& lap,
                                                                  const LineGroup& records) noexcept {
    WordOctet rotations;
    std::memcpy(&rotations, kRotations.data(), sizeof(rotations));
    const WordOctet terms = records.fold_rotated(kRecordLanes, rotations);
    const WordOctet seeds = (((kLaneIndexes + position) ^ terms) + 1) * kChecksumMultiplier;
    return (seeds >> kLapShift & kChecksumMask) | lap.base_version;
  }
#endif

  // Lap numbers have 31 bits, and wrap.
  [[nodiscard]] static bool is_of_earlier_lap(std::uint64_t version, const Lap& lap) noexcept {
    return static_cast<std::int64_t>((version - lap.base_version) << 1U) < 0;
  }
  // In the bits of kChecksumMask. `line` is a record without its top bits, and any last word.
  template <std::size_t Width>
  [[nodiscard]] static std::uint64_t compute_checksum(std::uint64_t position, const WordLine<Width>& line,
                                                      std::uint64_t top_bits) noexcept {
    const std::uint64_t terms = (line & make_line<Width>(UINT64_MAX, 0)).fold_rotated(kRotations);
    return get_checksum_seed(position ^ top_bits << 57U ^ terms) >> kLapShift & kChecksumMask;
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

  // The record, then the version: the lap's base_version, the checksum, and the top bit of the record's word i in bit
  // i.
  std::array<std::uint64_t, kVersionIndex + 1> words_;
};
static_assert(sizeof(Slot) == 64);

}  // namespace furlong
