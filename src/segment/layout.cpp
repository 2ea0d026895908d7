#include "segment/layout.hpp"

#include <algorithm>
#include <cstring>
#include <stdexcept>
#include <string>
#include <utility>

namespace furlong {
namespace {

constexpr std::uint64_t kRegionAlignment = 128;

std::uint64_t get_end_offset(const Region& region) noexcept {
  const std::uint64_t end_offset = region.offset + region.element_count * region.stride;
  return (end_offset + kRegionAlignment - 1) / kRegionAlignment * kRegionAlignment;
}

std::uint64_t compute_geometry_checksum(StoredGeometry stored, const RegionList& regions) noexcept {
  stored.geometry.max_age_ns = 0;
  stored.geometry_checksum = stored.max_age_checksum = 0;
  return compute_part_checksum(stored, fold_words(regions));
}

StoredGeometry add_checksums(const SegmentGeometry& geometry, const RegionList& regions) noexcept {
  StoredGeometry stored{geometry};
  stored.geometry_checksum = compute_geometry_checksum(stored, regions);
  stored.max_age_checksum = compute_part_checksum(geometry.max_age_ns, 0);
  return stored;
}

template <typename Value>
Value load_copy(const Value& source) noexcept {
  Value value;
  load_payload(source, value);
  return value;
}

bool has_geometry(const SegmentHeader& header, const SegmentGeometry& geometry) noexcept {
  const RegionList regions = plan_regions(geometry);
  return load_copy<StoredGeometry>(header) == add_checksums(geometry, regions) && load_copy(header.regions) == regions;
}

void require_size(std::span<const std::byte> memory, std::size_t expected_size) {
  if (memory.size() >= expected_size) return;
  throw std::runtime_error("truncated segment: size_bytes=" + std::to_string(memory.size()) +
                           " expected_bytes=" + std::to_string(expected_size));
}

// The stored region of the kind of `planned`. Its elements must begin with what this build has in them.
Region find_region(const RegionList& regions, const Region& planned, std::span<const std::byte> memory) {
  const auto* const found = std::ranges::find(regions, planned.kind, &Region::kind);
  const Region region = found != regions.end() ? *found : Region{};
  const bool is_extensible = planned.kind == RegionKind::kTable || planned.kind == RegionKind::kFormerSymbols;
  const std::uint32_t alignment = planned.kind == RegionKind::kTable ? alignof(TableEntry) : sizeof(std::uint64_t);
  const std::uint64_t min_stride = std::uint64_t{region.element_size} + (planned.stride - planned.element_size);
  const bool has_valid_elements =
      is_extensible ? region.element_size >= planned.element_size && region.element_size % alignment == 0 &&
                          region.stride >= min_stride && region.stride % alignment == 0
                    : region.element_size == planned.element_size && region.stride == planned.stride;
  if (!has_valid_elements || region.element_count != planned.element_count || region.offset < kSegmentHeaderSize ||
      region.offset % kRegionAlignment != 0 || region.offset > INT64_MAX) {
    using std::to_string;
    throw std::runtime_error("invalid segment region: kind=" + to_string(static_cast<std::uint64_t>(planned.kind)) +
                             " offset=" + to_string(region.offset) +
                             " element_count=" + to_string(region.element_count) +
                             " element_size=" + to_string(region.element_size) + " stride=" + to_string(region.stride));
  }
  require_size(memory, get_end_offset(region));
  return region;
}

}  // namespace

RegionList plan_regions(const SegmentGeometry& geometry) noexcept {
  constexpr std::uint32_t kFormerSymbolSize = sizeof(Checksummed<FormerSymbol>);
  RegionList regions{{
      {RegionKind::kSlots, 0, geometry.ring_slots, sizeof(Slot), sizeof(Slot)},
      {RegionKind::kIdIndex, 0, geometry.ring_slots, sizeof(std::uint32_t), sizeof(std::uint32_t)},
      {RegionKind::kTable, 0, geometry.max_instruments, sizeof(TableEntry),
       TableRows::get_min_row_size(sizeof(TableEntry), geometry.user_kind_count, geometry.book_depth)},
      {RegionKind::kFormerSymbols, 0, get_max_former_symbols(geometry.max_instruments), kFormerSymbolSize,
       kFormerSymbolSize},
      geometry.book_depth == 0 ? Region{}
                               : Region{RegionKind::kBookLog, 0, detail::get_book_row_length(geometry.book_depth),
                                        sizeof(BookLevel), sizeof(BookLevel)},
  }};
  std::uint64_t offset = kSegmentHeaderSize;
  for (Region& region : regions) {
    if (region.kind == RegionKind::kNone) break;
    region.offset = offset;
    offset = get_end_offset(region);
  }
  return regions;
}

std::size_t get_segment_size(const SegmentGeometry& geometry) noexcept {
  return get_end_offset(std::ranges::max(plan_regions(geometry), {}, get_end_offset));
}

void validate_geometry(const SegmentGeometry& geometry) {
  using std::to_string;
  if (geometry.magic != kSegmentMagic) throw std::runtime_error("not a Furlong segment: wrong magic number");
  if (geometry.format_version != kSegmentFormatVersion) {
    throw std::runtime_error("unsupported segment format: segment_version=" + to_string(geometry.format_version) +
                             " supported_version=" + to_string(kSegmentFormatVersion) +
                             "; link the client library of the release that the host's writer runs");
  }
  if (!std::has_single_bit(geometry.ring_slots) || geometry.ring_slots < kMinRingSlots ||
      geometry.ring_slots > kMaxRingSlots || geometry.max_instruments == 0 ||
      geometry.max_instruments > kMaxInstrumentLimit || geometry.max_age_ns <= 0 ||
      geometry.max_age_ns > kMaxAgeLimitNs || geometry.user_kind_count > kMaxUserKindCount ||
      geometry.book_depth > kMaxBookDepth || geometry.partition_index >= geometry.partition_count) {
    throw std::runtime_error(
        "invalid segment geometry: ring_slots=" + to_string(geometry.ring_slots) +
        " max_instruments=" + to_string(geometry.max_instruments) + " max_age_ns=" + to_string(geometry.max_age_ns) +
        " user_kind_count=" + to_string(geometry.user_kind_count) + " book_depth=" + to_string(geometry.book_depth) +
        " partition_index=" + to_string(geometry.partition_index) +
        " partition_count=" + to_string(geometry.partition_count));
  }
}

bool store_geometry(SegmentHeader& header, const SegmentGeometry& geometry) noexcept {
  if (has_geometry(header, geometry)) return false;
  const RegionList regions = plan_regions(geometry);
  SharedStore{}(header.regions, regions);
  SharedStore{}(static_cast<StoredGeometry&>(header), add_checksums(geometry, regions));
  return true;
}

void initialize_segment(std::span<std::byte> memory, const SegmentGeometry& geometry) noexcept {
  auto& header = *reinterpret_cast<SegmentHeader*>(memory.data());
  store_geometry(header, geometry);
  header.generation = 1;
  header.checkpoints[0].write(0, {});
}

SegmentLayout::SegmentLayout(std::span<std::byte> memory) {
  require_size(memory, sizeof(geometry_));
  std::memcpy(&geometry_, memory.data(), sizeof(geometry_));
  validate_geometry(geometry_);
  require_size(memory, kSegmentHeaderSize);
  header_ = reinterpret_cast<SegmentHeader*>(memory.data());
  StoredGeometry stored = load_copy<StoredGeometry>(*header_);
  stored.geometry = geometry_;
  const RegionList regions = load_copy(header_->regions);
  if (stored.geometry_checksum != compute_geometry_checksum(stored, regions))
    throw std::runtime_error("damaged segment: wrong geometry_checksum; the host's writer repairs or replaces it");

  const RegionList planned = plan_regions(geometry_);
  const auto find_planned = [&](RegionKind kind) {
    return find_region(regions, *std::ranges::find(planned, kind, &Region::kind), memory);
  };
  ring_memory_ = {reinterpret_cast<Slot*>(&memory[find_planned(RegionKind::kSlots).offset]),
                  reinterpret_cast<std::uint64_t*>(&memory[find_planned(RegionKind::kIdIndex).offset]),
                  &header_->cursor, geometry_.ring_slots};
  const Region table = find_planned(RegionKind::kTable);
  table_rows_ = {&memory[table.offset],
                 geometry_.max_instruments,
                 static_cast<std::uint32_t>(geometry_.user_kind_count),
                 table.element_size,
                 table.stride,
                 static_cast<std::uint32_t>(geometry_.book_depth)};
  if (geometry_.book_depth != 0)
    table_rows_.book_log = reinterpret_cast<BookLevel*>(&memory[find_planned(RegionKind::kBookLog).offset]);
  const Region former_symbols = find_planned(RegionKind::kFormerSymbols);
  former_symbols_ = &memory[former_symbols.offset];
  former_symbol_stride_ = former_symbols.stride;
  geometry_.max_age_ns = 1;  // Nothing is fresh until the header has an intact value.
  refresh_max_age();
}

bool SegmentLayout::refresh_max_age() noexcept {
  const std::int64_t max_age_ns = load_copy(header_->geometry.max_age_ns);
  return load_copy(header_->max_age_checksum) == compute_part_checksum(max_age_ns, 0) && max_age_ns > 0 &&
         max_age_ns <= kMaxAgeLimitNs && std::exchange(geometry_.max_age_ns, max_age_ns) != max_age_ns;
}

bool SegmentLayout::has_intact_geometry() const noexcept { return has_geometry(*header_, geometry_); }

bool SegmentLayout::has_planned_regions() const noexcept {
  return load_copy(header_->regions) == plan_regions(geometry_);
}

}  // namespace furlong
