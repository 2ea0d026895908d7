#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "furlong/clock.hpp"
#include "furlong/instrument_state.hpp"
#include "os/clock_identity.hpp"
#include "segment/checksum.hpp"
#include "segment/former_symbol.hpp"
#include "segment/seqlock.hpp"
#include "segment/slot.hpp"
#include "segment/stream_state.hpp"

// The bytes of a segment: header, ring, id index, state table, user values, former symbols.
// docs/segment-format.md is the contract.
namespace furlong {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::uint64_t kSegmentMagic = 0x4745'5347'4C52'5546;  // "FURLGSEG"
inline constexpr std::uint32_t kSegmentFormatVersion = 5;
inline constexpr std::uint64_t kMinRingSlots = 16;
inline constexpr std::uint64_t kMaxRingSlots = std::uint64_t{1} << 28U;
inline constexpr std::uint32_t kMaxInstrumentLimit = (1U << 24U) - 2;
inline constexpr std::int64_t kMaxAgeLimitNs = 86'400 * kSecondNs;

// Constant for the lifetime of a segment file, except that a new writer sets max_age_ns.
struct SegmentGeometry {
  std::uint64_t magic = kSegmentMagic;
  std::uint32_t format_version = kSegmentFormatVersion;
  std::uint32_t max_instruments = 0;
  std::uint64_t stream_id = 0;
  std::uint64_t ring_slots = 0;
  std::int64_t max_age_ns = 0;
  ClockIdentity clock;  // Of the times in the segment.
  std::uint64_t user_kind_count = 0;
  friend bool operator==(const SegmentGeometry&, const SegmentGeometry&) = default;
};

struct StoredGeometry {
  SegmentGeometry geometry;
  std::uint64_t geometry_checksum = 0;  // Without max_age_ns.
  std::uint64_t max_age_checksum = 0;
  friend bool operator==(const StoredGeometry&, const StoredGeometry&) = default;
};

// state.sequence is the version.
struct alignas(128) TableEntry {
  InstrumentState state;
  std::uint64_t checksum = 0;  // Of `state`, and of the user values that state.user_kinds names.
};
static_assert(sizeof(TableEntry) == 128);

// What a writer needs to complete a change in which its predecessor died. No reader loads it.
struct ChangeLog {
  // The last changed entry before that change. Its version is kWriteInProgress if no change follows the checkpoint.
  // The replacement of a valid quote logs only the words that it changes.
  TableEntry entry;
  // The same for the last changed user value.
  UserValue user_value;
  std::uint64_t user_kind_index;
  // Of the last epoch record, which the records of its description follow.
  struct EpochDescription {
    Epoch epoch;
    EpochStart start;
  };
  Checksummed<EpochDescription> epoch;
};

// Groups are 128 bytes apart because processors fetch cache lines in pairs.
struct SegmentHeader : StoredGeometry {
  alignas(128) std::uint64_t cursor;      // Every position below it is committed.
  alignas(128) std::uint64_t generation;  // Odd while the table is not usable.
  // The table includes every record before checkpoint number n, which is in checkpoints[n % 2]. With two copies, a
  // writer that dies in one leaves the other.
  alignas(128) std::uint64_t checkpoint_number;
  alignas(128) std::array<Versioned<Checksummed<StreamState>>, 2> checkpoints;
  // From this ring position on, ids were only added, and none changed its symbol. It counts only while
  // symbol_generation == generation, and its checksum matches.
  alignas(128) std::uint64_t symbol_change_position;
  std::uint64_t symbol_generation;
  std::uint64_t symbol_change_checksum;
  std::uint64_t former_symbol_count;  // It can include those of records after the cursor.
  ChangeLog change_log;
};

[[nodiscard]] inline std::uint64_t fold_user_value(const UserValue& value, std::uint32_t kind_index) noexcept {
  return fold_words(value, (sizeof(TableEntry) + kind_index * sizeof(UserValue)) / 8);
}

// An id index entry is 32 bits, two to a word: (lap << 24) | key, passed through toggle_index_parity. The key is
// instrument_id + 1 for a plain update, and 0 for a record that every reader must see.
inline constexpr unsigned kIndexKeyBits = 24;
inline constexpr std::uint64_t kKeysPerIndexLine = 16;
static_assert(kMinRingSlots % kKeysPerIndexLine == 0);

// XORs the key's three bytes into the lap byte of each of four entries, so that a damaged one seems to be of another
// lap. It is its own inverse.
[[nodiscard]] inline WordPair toggle_index_parity(WordPair pair) noexcept {
  using Entries [[gnu::vector_size(16)]] = std::uint32_t;
  const auto entries = reinterpret_cast<Entries>(pair);
  return reinterpret_cast<WordPair>(entries ^ (entries >> 16U ^ entries >> 8U ^ entries) << kIndexKeyBits);
}

inline constexpr std::size_t kSegmentHeaderSize = 4096;
static_assert(sizeof(SegmentHeader) <= kSegmentHeaderSize);

[[nodiscard]] std::size_t get_segment_size(const SegmentGeometry& geometry) noexcept;

// Throws std::runtime_error unless `geometry` is of this format version and within its limits.
void validate_geometry(const SegmentGeometry& geometry);

// Stores `geometry` and its checksums. Returns false if `header` had them already.
bool store_geometry(SegmentHeader& header, const SegmentGeometry& geometry) noexcept;

// Makes zeroed memory of get_segment_size(geometry) bytes, aligned to 128, a segment that has no table yet.
void initialize_segment(std::span<std::byte> memory, const SegmentGeometry& geometry) noexcept;

// Typed pointers into a segment, from a private copy of its geometry.
class SegmentLayout {
 public:
  SegmentLayout() = default;
  // Throws std::runtime_error unless `memory` is a whole segment. It is written only through a SegmentWriter.
  explicit SegmentLayout(std::span<std::byte> memory);

  [[nodiscard]] const SegmentGeometry& get_geometry() const noexcept { return geometry_; }
  // Takes the current writer's max_age_ns, unless it is damaged. Returns whether that changed it.
  bool refresh_max_age() noexcept;
  // Whether the header still has get_geometry(), and its checksums.
  [[nodiscard]] bool has_intact_geometry() const noexcept;

 protected:
  [[nodiscard]] std::uint64_t get_offset(std::uint64_t position) const noexcept {
    return position & (geometry_.ring_slots - 1);
  }

  [[nodiscard]] std::uint64_t* get_index_words(std::uint64_t position) const noexcept {
    return &index_[get_offset(position) / 2];
  }
  // The lap bits of both entries of a word. The first lap has number 1, so zeroed memory holds no key.
  [[nodiscard]] std::uint64_t get_index_laps(std::uint64_t position) const noexcept {
    return (((position >> lap_shift_) + 1) & 0xFFU) * 0x1'0000'0001 << kIndexKeyBits;
  }
  [[nodiscard]] Slot::Lap get_slot_lap(std::uint64_t position) const noexcept {
    return Slot::Lap(position >> lap_shift_);
  }

  SegmentGeometry geometry_;
  unsigned lap_shift_ = 0;
  SegmentHeader* header_ = nullptr;
  Slot* slots_ = nullptr;
  std::uint64_t* index_ = nullptr;
  TableEntry* table_ = nullptr;
  UserValue* user_values_ = nullptr;  // user_kind_count for each id.
  Checksummed<FormerSymbol>* former_symbols_ = nullptr;
};

}  // namespace furlong
