#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "furlong/update.hpp"

namespace furlong {

// A hash of what an update does to the state. It leaves out the source time, which two handlers of one feed may stamp
// differently, and whatever a writer changes, so an update has the same digest in the feed and in the stream.
[[nodiscard]] inline std::uint32_t get_update_digest(const Update& update) noexcept {
  constexpr std::uint64_t kMultiplier = 0x9E37'79B9'7F4A'7C15;
  if (update.kind == UpdateKind::kInvalidation) [[unlikely]]
    return 0;
  std::uint64_t hash = update.instrument_id | std::uint64_t{static_cast<std::uint8_t>(update.kind)} << 32U;
  for (const std::uint64_t word : update.payload_words) hash = std::rotl(hash * kMultiplier, 29) ^ word;
  return static_cast<std::uint32_t>(hash * kMultiplier >> 32U);
}

// Digests of one session's updates, which tell a repeat from other content under the same sequence. It has all of the
// opening and of the newest updates, and a sample of those between.
class FeedHistory {
 public:
  enum class Match : std::uint8_t { kUnknown, kSame, kDifferent };

  static constexpr std::uint64_t kOpeningCount = 1U << 17U;
  static constexpr std::uint64_t kRecentCount = 1U << 11U;
  static constexpr std::uint64_t kSampleInterval = 1U << 10U;
  static constexpr std::uint64_t kSampleCount = 1U << 16U;

  void clear() noexcept { ++generation_; }
  void record(std::uint64_t first_sequence, std::span<const Update> updates) noexcept {
    std::uint64_t sequence = first_sequence;
    for (const Update& update : updates) {
      const Entry entry{get_tag(sequence), get_update_digest(update)};
      entries_[get_dense_index(sequence)] = entry;
      if (sequence % kSampleInterval == 0) [[unlikely]]
        entries_[get_sample_index(sequence)] = entry;
      ++sequence;
    }
  }

  [[nodiscard]] Match compare(std::uint64_t sequence, const Update& update) const noexcept {
    const Entry* const entry = find_entry(sequence);
    if (entry == nullptr) return Match::kUnknown;
    return entry->digest == get_update_digest(update) ? Match::kSame : Match::kDifferent;
  }
  // True if a feed that continues from `sequence` meets a digest within kSampleInterval updates.
  [[nodiscard]] bool covers(std::uint64_t sequence) const noexcept {
    return find_entry(sequence) != nullptr || find_entry((sequence | (kSampleInterval - 1)) + 1) != nullptr;
  }

 private:
  struct Entry {
    std::uint32_t tag = 0;
    std::uint32_t digest = 0;
  };

  // Tells apart the sequences and sessions that share an entry. Never 0.
  [[nodiscard]] std::uint32_t get_tag(std::uint64_t sequence) const noexcept {
    return (static_cast<std::uint32_t>(sequence / kRecentCount) + generation_ * 0x9E37'79B9U) << 1U | 1U;
  }
  [[nodiscard]] static std::uint64_t get_dense_index(std::uint64_t sequence) noexcept {
    return sequence < kOpeningCount ? sequence : kOpeningCount + sequence % kRecentCount;
  }
  [[nodiscard]] static std::uint64_t get_sample_index(std::uint64_t sequence) noexcept {
    return kOpeningCount + kRecentCount + sequence / kSampleInterval % kSampleCount;
  }
  [[nodiscard]] const Entry* find_entry(std::uint64_t sequence) const noexcept {
    const Entry* entry = &entries_[get_dense_index(sequence)];
    if (entry->tag != get_tag(sequence) && sequence % kSampleInterval == 0)
      entry = &entries_[get_sample_index(sequence)];
    return entry->tag == get_tag(sequence) ? entry : nullptr;
  }

  std::vector<Entry> entries_ = std::vector<Entry>(kOpeningCount + kRecentCount + kSampleCount);
  std::uint32_t generation_ = 0;
};

}  // namespace furlong
