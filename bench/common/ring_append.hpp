#pragma once

#include <span>

#include "segment/ring/ring_writer.hpp"

namespace furlong::bench {

// Appends and commits `updates` by the SegmentWriter's fastest path, with the position plus one as the sequence.
inline void append_to_ring(RingWriter& writer, std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
  const auto get_update = [&](std::uint64_t index) { return TimedUpdateView{updates[index], origin_time_ns}; };
  const auto get_key = [](std::uint64_t /*index*/, const Update& update) { return update.instrument_id + 1; };
  while (!updates.empty()) {
    const std::uint64_t sequence = writer.get_position() + 1;
    const std::uint64_t max_count = std::min(updates.size(), writer.get_max_run_size());
    std::uint64_t count = 0;
#if defined(FURLONG_HAS_LINE_GROUPS)
    if (max_count >= kGroupSize && can_use_line_groups())
      count = writer.append_groups(max_count, sequence, UINT32_MAX, get_update).count;
#endif
    if (count == 0) {
      count = call_with_widest_vectors(
          [&](auto width) { return writer.append_run<width>(max_count, sequence, get_update, get_key); });
    }
    updates = updates.subspan(count);
    if (updates.empty() || writer.is_batch_full()) writer.commit();
  }
}

}  // namespace furlong::bench
