#include "client/index_scan.hpp"

#include <algorithm>
#include <bit>

#include "client/key_filter.hpp"

namespace furlong {
namespace {

// Bounds the time of one poll for a subscriber that skips most slots.
constexpr std::uint64_t kMaxKeysPerScan = 8192;
constexpr std::uint64_t kKeyPrefetchDistance = 8 * kKeysPerIndexBlock;

// Passes the position of each subscribed update to `on_match`, and returns the position at which the scan stopped:
// where on_match returned false, where the index ends, or at a record that can change the subscription.
template <typename OnMatch>
std::uint64_t visit_matches(const SegmentView& view, const InstrumentTable& table, std::uint64_t begin,
                            std::uint64_t end, OnMatch on_match) noexcept {
  const std::uint32_t max_key = view.get_geometry().max_instruments + 1;
  const KeyFilter filter(table.get_needed_keys().data(), max_key);
  std::uint64_t block = begin - begin % kKeysPerIndexBlock;
  for (; block < end; block += kKeysPerIndexBlock) {
    view.prefetch_index_block(block + kKeyPrefetchDistance);
    const auto keys = view.load_index_block(block);
    std::uint64_t matches = filter.match_keys(keys);
    if (block < begin) matches &= ~std::uint64_t{0} << (begin - block);
    for (; matches != 0; matches &= matches - 1) {
      const int index = std::countr_zero(matches);
      const std::uint64_t position = block + index;
      if (keys[index] >= max_key) return std::max(position, begin + 1) - 1;
      if (keys[index] == 0 || !on_match(position)) return position;
    }
  }
  return block - 1;
}

}  // namespace

std::uint64_t scan_index(const SegmentView& view, const InstrumentTable& table, std::uint64_t begin,
                         std::span<std::uint64_t> indexes) noexcept {
  const LapView lap = view.get_lap(begin);
  std::uint64_t count = 0;
  const auto on_match = [&](std::uint64_t position) {
    if (count + 1 == indexes.size()) return false;
    lap.prefetch_record(position - begin);
    indexes[count++] = position - begin;
    return true;
  };
  const std::uint64_t end = begin + std::min(kMaxKeysPerScan, lap.get_slot_count());
  const std::uint64_t last_index = visit_matches(view, table, begin, end, on_match) - begin;
  if (count == 0 || indexes[count - 1] != last_index) indexes[count++] = last_index;
  return count;
}

}  // namespace furlong
