#pragma once

#include <optional>

#include "protocol/publisher/standby_state.hpp"

namespace furlong {

// Writes a standby's own feed to its host's segment, under the active publisher's epoch and numbering, wherever that
// feed is ahead of the stream. The host's Sender forwards the ring, so it carries whichever copy came first.
//
// Both publishers give a number the same content, because a grant (kMirrorGrantFlag) promises that the rest of the
// epoch is the feed at a constant offset: the active publisher ends the epoch before it writes a feed gap. A standby
// with a gap of its own writes nothing until the stream has passed it. journal/mirroring.md has the alternatives.
//
// A feed can still give the two publishers different content, so every host compares its digest with each
// publisher's (Receiver::verify_digest).
class Mirror {
 public:
  Mirror(StandbyState& standby, SegmentWriter& writer) noexcept : standby_(standby), writer_(writer) {}

  // `status` has kMirrorGrantFlag, and is of the followed epoch.
  void on_grant(const StatusMessage& status) noexcept;
  // The first retained update that the segment lacks. Empty while the standby must not write.
  [[nodiscard]] std::optional<std::uint64_t> find_first_index() const noexcept;
  // Appends those from first_index on, and returns their number. shift_ns converts their times to the epoch's clock.
  std::uint64_t write_updates(std::uint64_t first_index, std::int64_t shift_ns) noexcept;

 private:
  StandbyState& standby_;
  SegmentWriter& writer_;
  Epoch epoch_;
  std::uint64_t granted_sequence_ = kMaxSequence;  // The epoch has no feed gap from here on.
};

}  // namespace furlong
