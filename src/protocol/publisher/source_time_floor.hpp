#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "protocol/publisher/source_time_progress.hpp"
#include "protocol/state_table.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// The state of a stream that an unsequenced feed replaces. While that feed is behind the stream's source time, it has
// either missed the last updates or is slow, and its values may be older than those that readers have had.
class SourceTimeFloor {
 public:
  // The first call can take as long as several election timeouts, so it must precede a takeover.
  void allocate_table(const SegmentWriter& stream) noexcept {
    if (!stream_table_)
      stream_table_.emplace(stream.get_geometry().max_instruments, stream.get_geometry().user_kind_count);
  }
  void copy_stream(SegmentWriter& stream) noexcept;

  // `mark` is the stream's, which the feed has not reached.
  void set_mark(const SourceTimeMark& mark) noexcept { mark_ = mark; }
  void clear() noexcept {
    mark_ = {};
    refreshes_ = {};
  }
  [[nodiscard]] bool is_set() const noexcept { return mark_.max_time_ns != kNoTimeNs; }

  // The valid fields of the instrument own_id that are not known to be at least as new as the stream's.
  // has_new_status: the feed has stated the status after the stream's last data.
  [[nodiscard]] std::uint8_t find_older_fields(const StateTable& own_table, std::uint32_t own_id,
                                               const SourceTimeProgress& progress, bool has_new_status) noexcept;
  // False if one of `updates` may be older than the stream's value. Otherwise it clears the floor if they reach it.
  // `writer` has the feed's table before those updates. The feed has had no market event since quiet_start_ns.
  [[nodiscard]] bool admit_updates(std::span<const Update> updates, SegmentWriter& writer, std::int64_t quiet_start_ns,
                                   std::int64_t now_ns) noexcept;

 private:
  // The feed's refreshes with a source time above the mark's. A handler whose feed is stalled can produce those too,
  // from its own clock, but their values are then constant and their times rise.
  struct LaterRefreshes {
    std::int64_t max_time_ns = kNoTimeNs;
    std::int64_t max_time_arrival_ns = kNoTimeNs;  // Of the first one with that source time.
    std::int64_t proof_ns = kNoTimeNs;             // Arrival of the last one that such a handler cannot produce.
  };

  void record_later_refresh(const Update& update, SegmentWriter& writer, std::int64_t now_ns) noexcept;
  // ignores_validity: a field that the stream has invalidated counts with its last value.
  [[nodiscard]] bool changes_stream(Update update, const Symbol& symbol, bool ignores_validity) noexcept;

  SourceTimeMark mark_;
  LaterRefreshes refreshes_;
  std::optional<StateTable> stream_table_;
};

}  // namespace furlong
