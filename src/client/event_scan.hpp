#pragma once

#include <cstdint>

#include "furlong/detail/feed_event.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

struct EventScan {
  enum class Result : std::uint8_t {
    kEnded,        // The event's last update directly precedes `position`.
    kPending,      // The slot at `position` is not written yet, and the event's next update is expected there.
    kInterrupted,  // The event is too long, was cut, or the stream went on without it. Waiting would not be brief.
  };

  Result result;
  std::uint64_t position;  // The records before it are written, and are of one epoch.
};

// Looks for the end of the feed event that is open before the ring position `begin`, in the records below `limit`.
[[nodiscard]] inline EventScan scan_event(const SegmentView& view, std::uint64_t begin, std::uint64_t limit) noexcept {
  using enum EventScan::Result;
  bool has_paused = false;
  for (std::uint64_t position = begin; position < limit; ++position) {
    Record record;
    const SlotStatus status = view.poll_record(position, record);
    if (status != SlotStatus::kValid)
      return {status == SlotStatus::kPending && !has_paused ? kPending : kInterrupted, position};
    const UpdateKind kind = record.update.kind;
    if (kind == UpdateKind::kFeedGap || kind == kEpochRecord || kind == kInterruptRecord)
      return {kInterrupted, position};
    if (is_control(kind)) {
      has_paused |= kind == kHeartbeatRecord;  // The others are the host's own, and can follow any update.
    } else if (!detail::continues_event(record.update)) {
      return {kEnded, position + 1};
    }
  }
  return {kInterrupted, limit};
}

}  // namespace furlong
