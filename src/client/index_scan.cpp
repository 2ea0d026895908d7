#include "client/index_scan.hpp"

#include <algorithm>
#include <bit>

#include "client/key_filter.hpp"

namespace furlong {
namespace {

// Bounds the time of one poll for a subscriber that skips most slots.
constexpr std::uint64_t kMaxKeysPerScan = 8192;
constexpr std::uint64_t kKeyPrefetchDistance = 32 * kKeysPerIndexBlock;

template <typename Filter>
IndexScan scan_with_filter(const SegmentView& view, const InstrumentTable& table, std::uint64_t begin,
                           std::span<std::uint64_t> indexes) noexcept {
  const KeySet& needed_keys = table.get_needed_keys();
  const LapView lap = view.get_lap(begin);
  std::uint64_t count = 0;
  const auto stop_at = [&](std::uint64_t position, bool is_at_end) {
    lap.prefetch_record(position - begin);
    if (count == 0 || indexes[count - 1] != position - begin) indexes[count++] = position - begin;
    return IndexScan{count, is_at_end};
  };
  std::uint64_t end = begin + std::min(kMaxKeysPerScan, lap.get_slot_count());
  std::uint64_t block = begin - begin % kKeysPerIndexBlock;
  for (; block < end; block += kKeysPerIndexBlock) {
    view.prefetch_index_block(block + kKeyPrefetchDistance);
    const IndexBlock keys = view.load_index_block<Filter::kWidth>(block);
    std::uint64_t matches = Filter::match_keys(needed_keys, keys);
    if (block < begin) matches &= ~std::uint64_t{0} << (begin - block);
    for (; matches != 0; matches &= matches - 1) {
      const int index = std::countr_zero(matches);
      const std::uint64_t position = block + index;
      if (keys[index] >= needed_keys.get_max_key()) return stop_at(std::max(position, begin + 1) - 1, true);
      if (count + 1 == indexes.size()) return stop_at(position, false);
      lap.prefetch_record(position - begin);
      if (keys[index] != 0) {
        table.prefetch_handle(keys[index] - 1);
      } else {
        end = block;  // The read can end at this record, so a scan of further blocks could be wasted.
      }
      indexes[count++] = position - begin;
    }
  }
  return stop_at(block - 1, false);
}

#if defined(__x86_64__)
[[gnu::target("avx2"), gnu::flatten]] IndexScan scan_with_avx2(const SegmentView& view, const InstrumentTable& table,
                                                               std::uint64_t begin,
                                                               std::span<std::uint64_t> indexes) noexcept {
  return scan_with_filter<Avx2KeyFilter>(view, table, begin, indexes);
}
#endif

}  // namespace

IndexScan scan_index(const SegmentView& view, const InstrumentTable& table, std::uint64_t begin,
                     std::span<std::uint64_t> indexes) noexcept {
#if defined(__x86_64__)
  if (Avx2KeyFilter::is_supported()) return scan_with_avx2(view, table, begin, indexes);
#endif
  return scan_with_filter<PortableKeyFilter>(view, table, begin, indexes);
}

void prefetch_index(const SegmentView& view, std::uint64_t begin) noexcept {
  for (std::uint64_t index = 0; index < kKeyPrefetchDistance; index += kKeysPerIndexBlock) {
    view.prefetch_index_block(begin - begin % kKeysPerIndexBlock + index);
  }
}

}  // namespace furlong
