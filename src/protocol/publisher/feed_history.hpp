#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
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
  // A sender may leave the bytes after a status uninitialized.
  const std::array<std::uint64_t, 3> words =
      update.kind == UpdateKind::kStatus ? std::array<std::uint64_t, 3>{static_cast<std::uint64_t>(update.status)}
                                         : update.payload_words;
  for (const std::uint64_t word : words) hash = std::rotl(hash * kMultiplier, 29) ^ word;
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

  void clear() noexcept {
    ++generation_;
    end_sequence_ = 0;
  }
  // first_sequence is not below the end of the previous call's updates.
  void record(std::uint64_t first_sequence, std::span<const Update> updates) noexcept {
    if (first_sequence != end_sequence_) [[unlikely]]
      skip_to(first_sequence);
    end_sequence_ = first_sequence + updates.size();
    const auto make_entry = [&](std::uint64_t sequence) {
      return Entry{get_tag(sequence), get_update_digest(updates[sequence - first_sequence])};
    };
    for (std::uint64_t sequence = first_sequence; sequence < std::min(end_sequence_, kOpeningCount); ++sequence) {
      entries_[sequence] = make_entry(sequence);
    }
    for (std::uint64_t sequence = ((first_sequence - 1) | (kSampleInterval - 1)) + 1; sequence < end_sequence_;
         sequence += kSampleInterval) {
      entries_[get_sample_index(sequence)] = make_entry(sequence);
    }
    Update* const recent = recent_.data();
    for (const Update& update : updates) recent[first_sequence++ % kRecentCount] = update;
  }

  [[nodiscard]] Match compare(std::uint64_t sequence, const Update& update) const noexcept {
    const std::optional<std::uint32_t> digest = find_digest(sequence);
    if (!digest) return Match::kUnknown;
    return *digest == get_update_digest(update) ? Match::kSame : Match::kDifferent;
  }
  // True if a feed that continues from `sequence` meets a digest within kSampleInterval updates.
  [[nodiscard]] bool covers(std::uint64_t sequence) const noexcept {
    return find_digest(sequence) || find_digest((sequence | (kSampleInterval - 1)) + 1);
  }

  // A sample of one session's opening, small enough to keep for many sessions.
  class OpeningSample {
   public:
    OpeningSample() = default;
    explicit OpeningSample(const FeedHistory& history) noexcept {
      for (std::uint64_t sequence = 1; sequence < kOpeningCount;
           sequence = sequence + 1 < kDenseCount ? sequence + 1 : (sequence | (kSampleInterval - 1)) + 1) {
        digests_[get_index(sequence)] = history.find_digest(sequence).value_or(0);
      }
    }
    [[nodiscard]] bool is_empty() const noexcept { return digests_[1] == 0; }
    [[nodiscard]] Match compare(std::uint64_t sequence, const Update& update) const noexcept {
      const std::uint32_t digest = digests_[get_index(sequence)];
      if (digest == 0) return Match::kUnknown;
      return digest == get_update_digest(update) ? Match::kSame : Match::kDifferent;
    }

   private:
    static constexpr std::uint64_t kDenseCount = 256;

    // 0 for a sequence that is not sampled.
    [[nodiscard]] static std::uint64_t get_index(std::uint64_t sequence) noexcept {
      if (sequence < kDenseCount) return sequence;
      return sequence < kOpeningCount && sequence % kSampleInterval == 0 ? kDenseCount + sequence / kSampleInterval : 0;
    }

    std::array<std::uint32_t, kDenseCount + kOpeningCount / kSampleInterval> digests_{};  // 0: unknown.
  };

 private:
  struct Entry {
    std::uint32_t tag = 0;
    std::uint32_t digest = 0;
  };

  // Tells apart the sequences and sessions that share an entry. Never 0.
  [[nodiscard]] std::uint32_t get_tag(std::uint64_t sequence) const noexcept {
    return (static_cast<std::uint32_t>(sequence / kRecentCount) + generation_ * 0x9E37'79B9U) << 1U | 1U;
  }
  [[nodiscard]] static std::uint64_t get_sample_index(std::uint64_t sequence) noexcept {
    return kOpeningCount + sequence / kSampleInterval % kSampleCount;
  }
  void skip_to(std::uint64_t sequence) noexcept {
    for (std::uint64_t count = std::min(sequence - end_sequence_, kRecentCount); count != 0; --count) {
      recent_[(sequence - count) % kRecentCount].kind = {};
    }
  }
  [[nodiscard]] std::optional<std::uint32_t> find_digest(std::uint64_t sequence) const noexcept {
    const Update& recent = recent_[sequence % kRecentCount];
    if (sequence < end_sequence_ && end_sequence_ - sequence <= kRecentCount && recent.kind != UpdateKind{}) {
      return get_update_digest(recent);
    }
    if (sequence >= kOpeningCount && sequence % kSampleInterval != 0) return std::nullopt;
    const Entry& entry = entries_[sequence < kOpeningCount ? sequence : get_sample_index(sequence)];
    return entry.tag == get_tag(sequence) ? std::optional(entry.digest) : std::nullopt;
  }

  std::vector<Entry> entries_ = std::vector<Entry>(kOpeningCount + kSampleCount);
  // Copies, which cost the publishing thread less than digests. A skipped sequence has no kind.
  std::vector<Update> recent_ = std::vector<Update>(kRecentCount);
  std::uint64_t end_sequence_ = 0;
  std::uint32_t generation_ = 0;
};

}  // namespace furlong
