#include "segment/layout.hpp"

#include <cstring>
#include <stdexcept>
#include <string>

namespace furlong {
namespace {

std::size_t get_index_offset(const SegmentGeometry& geometry) noexcept {
  return kSegmentHeaderSize + geometry.ring_slots * sizeof(Slot);
}

std::size_t get_index_size(const SegmentGeometry& geometry) noexcept {
  return std::max(geometry.ring_slots * sizeof(std::uint32_t), sizeof(TableEntry));
}

std::size_t get_table_offset(const SegmentGeometry& geometry) noexcept {
  return get_index_offset(geometry) + get_index_size(geometry);
}

std::size_t get_user_values_offset(const SegmentGeometry& geometry) noexcept {
  return get_table_offset(geometry) + geometry.max_instruments * sizeof(TableEntry);
}

std::size_t get_former_symbols_offset(const SegmentGeometry& geometry) noexcept {
  return get_user_values_offset(geometry) + geometry.max_instruments * geometry.user_kind_count * sizeof(UserValue);
}

StoredGeometry add_checksums(const SegmentGeometry& geometry) noexcept {
  SegmentGeometry constant_part = geometry;
  constant_part.max_age_ns = 0;
  return {geometry, compute_part_checksum(constant_part, 0), compute_part_checksum(geometry.max_age_ns, 0)};
}

StoredGeometry load_geometry(const SegmentHeader& header) noexcept {
  StoredGeometry stored;
  load_payload(static_cast<const StoredGeometry&>(header), stored);
  return stored;
}

}  // namespace

std::size_t get_segment_size(const SegmentGeometry& geometry) noexcept {
  return get_former_symbols_offset(geometry) +
         get_max_former_symbols(geometry.max_instruments) * sizeof(Checksummed<FormerSymbol>);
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
      geometry.max_age_ns > kMaxAgeLimitNs || geometry.user_kind_count > kMaxUserKindCount) {
    throw std::runtime_error("invalid segment geometry: ring_slots=" + to_string(geometry.ring_slots) +
                             " max_instruments=" + to_string(geometry.max_instruments) +
                             " max_age_ns=" + to_string(geometry.max_age_ns) +
                             " user_kind_count=" + to_string(geometry.user_kind_count));
  }
}

bool store_geometry(SegmentHeader& header, const SegmentGeometry& geometry) noexcept {
  const StoredGeometry stored = add_checksums(geometry);
  if (load_geometry(header) == stored) return false;
  SharedStore{}(static_cast<StoredGeometry&>(header), stored);
  return true;
}

void initialize_segment(std::span<std::byte> memory, const SegmentGeometry& geometry) noexcept {
  auto& header = *reinterpret_cast<SegmentHeader*>(memory.data());
  store_geometry(header, geometry);
  header.generation = 1;
  header.checkpoints[0].value = Checksummed<StreamState>::make({});
}

SegmentLayout::SegmentLayout(std::span<std::byte> memory) {
  const auto require_size = [&](std::size_t expected_size) {
    if (memory.size() >= expected_size) return;
    throw std::runtime_error("truncated segment: size_bytes=" + std::to_string(memory.size()) +
                             " expected_bytes=" + std::to_string(expected_size));
  };
  require_size(sizeof(geometry_));
  std::memcpy(&geometry_, memory.data(), sizeof(geometry_));
  validate_geometry(geometry_);
  require_size(get_segment_size(geometry_));
  lap_shift_ = std::countr_zero(geometry_.ring_slots);
  header_ = reinterpret_cast<SegmentHeader*>(memory.data());
  slots_ = reinterpret_cast<Slot*>(memory.data() + kSegmentHeaderSize);
  index_ = reinterpret_cast<std::uint64_t*>(memory.data() + get_index_offset(geometry_));
  table_ = reinterpret_cast<TableEntry*>(memory.data() + get_table_offset(geometry_));
  user_values_ = reinterpret_cast<UserValue*>(memory.data() + get_user_values_offset(geometry_));
  former_symbols_ = reinterpret_cast<Checksummed<FormerSymbol>*>(memory.data() + get_former_symbols_offset(geometry_));
  if (load_geometry(*header_).geometry_checksum != add_checksums(geometry_).geometry_checksum)
    throw std::runtime_error("damaged segment: wrong geometry_checksum; the host's writer repairs or replaces it");
  geometry_.max_age_ns = 1;  // Nothing is fresh until the header has an intact value.
  refresh_max_age();
}

bool SegmentLayout::refresh_max_age() noexcept {
  const StoredGeometry stored = load_geometry(*header_);
  const std::int64_t max_age_ns = stored.geometry.max_age_ns;
  return stored.max_age_checksum == compute_part_checksum(max_age_ns, 0) && max_age_ns > 0 &&
         max_age_ns <= kMaxAgeLimitNs && std::exchange(geometry_.max_age_ns, max_age_ns) != max_age_ns;
}

bool SegmentLayout::has_intact_geometry() const noexcept { return load_geometry(*header_) == add_checksums(geometry_); }

}  // namespace furlong
