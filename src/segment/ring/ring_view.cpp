#include "segment/ring/ring_view.hpp"

#include "core/spin.hpp"

namespace furlong {

std::uint64_t LapView::copy_records(std::uint64_t count, RecordLine* records,
                                    std::uint64_t prefetch_distance) const noexcept {
  std::uint64_t index = 0;
#if defined(FURLONG_HAS_LINE_GROUPS)
  while (can_use_line_groups() && count - index >= kGroupSize) {
    index = copy_groups(index, count, records, prefetch_distance);
    const std::uint64_t end_index = std::min(count, index + kGroupSize);
    if (index != end_index) index = copy_singly(index, end_index, records, prefetch_distance);
    if (index != end_index || index == count) return index;
  }
#endif
  return copy_singly(index, count, records, prefetch_distance);
}

std::uint64_t LapView::copy_singly(std::uint64_t index, std::uint64_t end_index, RecordLine* records,
                                   std::uint64_t prefetch_distance) const noexcept {
  return call_with_widest_vectors([=, this](auto width) {
    // Local copies stay in registers across the stores.
    const LapView lap = *this;
    RecordLine* const targets = records;
    const std::uint64_t distance = prefetch_distance;
    std::uint64_t next_index = index;
    for (; next_index != end_index; ++next_index) {
      if constexpr (width == kAvx2Width) {
        for (; end_index - next_index >= LineQuad::kSize; next_index += LineQuad::kSize) {
#pragma GCC unroll 4
          for (std::size_t line = 0; line < LineQuad::kSize; ++line) lap.prefetch_record(next_index + line + distance);
          if (!Slot::read_quad(lap.first_slot_ + next_index, lap.first_position_ + next_index, lap.lap_,
                               targets + next_index))
            break;
        }
        if (next_index == end_index) break;
      }
      lap.prefetch_record(next_index + prefetch_distance);
      if (lap.poll_record<width>(next_index, records[next_index]) != SlotStatus::kValid) break;
    }
    return next_index;
  });
}

#if defined(FURLONG_HAS_LINE_GROUPS)
[[FURLONG_AVX512, gnu::flatten]] std::uint64_t LapView::copy_groups(std::uint64_t index, std::uint64_t end_index,
                                                                    RecordLine* records,
                                                                    std::uint64_t prefetch_distance) const noexcept {
  const LapView lap = *this;
  for (LineGroup group; end_index - index >= kGroupSize; index += kGroupSize) {
#pragma GCC unroll 8
    for (std::size_t line = 0; line < kGroupSize; ++line) lap.prefetch_record(index + line + prefetch_distance);
    if (!Slot::read_group(lap.first_slot_ + index, lap.first_position_ + index, lap.lap_, group)) break;
    group.store_lines(records + index);
  }
  return index;
}
#endif

bool RingView::wait_for_record(std::uint64_t position, Record& record) const noexcept {
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    const SlotStatus status = poll_record(position, record);
    if (status != SlotStatus::kPending) return status == SlotStatus::kValid;
    pause_cpu();
  }
  return false;
}

}  // namespace furlong
