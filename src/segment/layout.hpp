#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>

#include "furlong/clock.hpp"
#include "os/clock_identity.hpp"
#include "segment/checkpoint.hpp"
#include "segment/former_symbol.hpp"
#include "segment/ring/ring_view.hpp"
#include "segment/state/change_log.hpp"
#include "segment/stream_state.hpp"

// The bytes of a segment: a header, and the regions that it lists. docs/segment-format.md is the contract, and says how
// to extend each struct without a new version.
namespace furlong {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::uint64_t kSegmentMagic = 0x4745'5347'4C52'5546;  // "FURLGSEG"
inline constexpr std::uint32_t kSegmentFormatVersion = 7;
inline constexpr std::uint64_t kMinRingSlots = 16;
inline constexpr std::uint64_t kMaxRingSlots = std::uint64_t{1} << 28U;
inline constexpr std::uint32_t kMaxInstrumentLimit = (1U << kIndexKeyBits) - 2;
inline constexpr std::int64_t kMaxAgeLimitNs = 86'400 * kSecondNs;
static_assert(kMinRingSlots % kKeysPerIndexLine == 0);

// Each new writer sets max_age_ns, site_id and the fields of later releases. The rest is constant in a segment file.
struct SegmentGeometry {
  std::uint64_t magic = kSegmentMagic;
  std::uint32_t format_version = kSegmentFormatVersion;
  std::uint32_t max_instruments = 0;
  std::uint64_t stream_id = 0;
  std::uint64_t ring_slots = 0;
  std::int64_t max_age_ns = 0;
  ClockIdentity clock;  // Of the times in the segment.
  std::uint64_t user_kind_count = 0;
  std::uint32_t partition_index = 0;  // A segment holds one partition of its stream.
  std::uint32_t partition_count = 1;
  std::uint64_t site_id = 0;              // hash_text of the name of the host's site, or 0.
  std::uint64_t partition_rule_hash = 0;  // PartitionRule::get_hash
  std::uint64_t book_depth = 0;
  // Later releases add fields here.

  // Whether a writer with `other` can continue this segment.
  [[nodiscard]] bool has_same_constants(const SegmentGeometry& other) const noexcept {
    const auto get_constants = [](const SegmentGeometry& geometry) {
      return std::tie(geometry.magic, geometry.format_version, geometry.max_instruments, geometry.stream_id,
                      geometry.ring_slots, geometry.clock, geometry.user_kind_count, geometry.partition_index,
                      geometry.partition_count, geometry.partition_rule_hash, geometry.book_depth);
    };
    return get_constants(*this) == get_constants(other);
  }
  friend bool operator==(const SegmentGeometry&, const SegmentGeometry&) = default;
};

struct StoredGeometry {
  SegmentGeometry geometry;
  std::array<std::uint64_t, 30 - sizeof(SegmentGeometry) / 8> spare_words{};  // For fields of later releases.
  std::uint64_t geometry_checksum = 0;  // Of the words above without max_age_ns, and of the regions.
  std::uint64_t max_age_checksum = 0;
  friend bool operator==(const StoredGeometry&, const StoredGeometry&) = default;
};

// A reader ignores the kinds that it does not know.
enum class RegionKind : std::uint64_t { kNone, kSlots, kIdIndex, kTable, kFormerSymbols, kBookLog };

// An array in the segment.
struct Region {
  RegionKind kind = RegionKind::kNone;
  std::uint64_t offset = 0;
  std::uint64_t element_count = 0;
  std::uint32_t element_size = 0;  // Of the writer's struct.
  std::uint32_t stride = 0;
  friend bool operator==(const Region&, const Region&) = default;
};
using RegionList = std::array<Region, 16>;

// Of the last epoch record, which the records of its description follow.
struct EpochDescription {
  Epoch epoch;
  EpochStart start;
};

// Groups are 128 bytes apart because processors fetch cache lines in pairs.
struct SegmentHeader : StoredGeometry {
  alignas(128) std::uint64_t generation;  // Odd while the table is not usable.
  alignas(128) std::uint64_t cursor;      // Every position below it is committed.
  // The table includes every record before checkpoint number n, which is in checkpoints[n % 2]. With two copies, a
  // writer that dies in one leaves the other.
  alignas(128) std::uint64_t checkpoint_number;
  // From this ring position on, ids were only added, and none changed its symbol. It counts only while
  // symbol_generation == generation, and its checksum matches.
  alignas(128) std::uint64_t symbol_change_position;
  std::uint64_t symbol_generation;
  std::uint64_t symbol_change_checksum;
  std::uint64_t former_symbol_count;  // It can include those of records after the cursor.
  // Like symbol_change_position, but the first definition of an id that has had no update does not move it.
  Checksummed<std::uint64_t> rebinding_position;
  alignas(128) RegionList regions;
  alignas(128) std::array<Checkpoint<StreamState>, 2> checkpoints;
  // Only the next writer loads these two.
  alignas(128) Checksummed<EpochDescription> epoch_description;
  alignas(128) ChangeLog change_log;
  // A futex. A thread of the writer's process increments and wakes it after updates. The writer never loads it.
  alignas(128) std::uint32_t wake_count;
  std::uint32_t publisher_exit_word;  // The ThreadExitSignal of a publisher's sender thread. A new writer clears it.
};

inline constexpr std::size_t kSegmentHeaderSize = 4096;
static_assert(sizeof(SegmentHeader) <= kSegmentHeaderSize);

// The regions of a segment that this build creates, and its size.
[[nodiscard]] RegionList plan_regions(const SegmentGeometry& geometry) noexcept;
[[nodiscard]] std::size_t get_segment_size(const SegmentGeometry& geometry) noexcept;

// Throws std::runtime_error unless `geometry` is of this format version and within its limits.
void validate_geometry(const SegmentGeometry& geometry);

// Stores `geometry`, its regions and their checksums. Returns false if `header` had them already.
bool store_geometry(SegmentHeader& header, const SegmentGeometry& geometry) noexcept;

// Makes zeroed memory of get_segment_size(geometry) bytes, aligned to 128, a segment that has no table yet.
void initialize_segment(std::span<std::byte> memory, const SegmentGeometry& geometry) noexcept;

// Typed pointers into a segment, from a private copy of its geometry and regions.
class SegmentLayout {
 public:
  SegmentLayout() = default;
  // Throws std::runtime_error unless `memory` is a whole segment. It is written only through a SegmentWriter.
  explicit SegmentLayout(std::span<std::byte> memory);

  [[nodiscard]] const SegmentGeometry& get_geometry() const noexcept { return geometry_; }
  // Takes the current writer's max_age_ns, unless it is damaged. Returns whether that changed it.
  bool refresh_max_age() noexcept;
  // Whether the header is as this build's store_geometry leaves it for get_geometry().
  [[nodiscard]] bool has_intact_geometry() const noexcept;
  // Whether this build can write the segment: its regions are those of plan_regions.
  [[nodiscard]] bool has_planned_regions() const noexcept;
  [[nodiscard]] std::uint32_t& get_wake_count() const noexcept { return header_->wake_count; }
  [[nodiscard]] std::uint32_t& get_publisher_exit_word() const noexcept { return header_->publisher_exit_word; }

 protected:
  [[nodiscard]] const RingMemory& get_ring_memory() const noexcept { return ring_memory_; }
  [[nodiscard]] const TableRows& get_table_rows() const noexcept { return table_rows_; }
  [[nodiscard]] Checksummed<FormerSymbol>& get_former_symbol(std::uint64_t index) const noexcept {
    return *reinterpret_cast<Checksummed<FormerSymbol>*>(former_symbols_ + index * former_symbol_stride_);
  }

  SegmentGeometry geometry_;
  SegmentHeader* header_ = nullptr;

 private:
  RingMemory ring_memory_;
  TableRows table_rows_;
  std::byte* former_symbols_ = nullptr;
  std::uint64_t former_symbol_stride_ = 0;
};

}  // namespace furlong
