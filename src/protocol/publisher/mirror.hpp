#pragma once

#include <optional>

#include "protocol/publisher/feed_writer.hpp"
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
  void on_grant(const StatusMessage& status) noexcept {
    if (std::exchange(epoch_, status.header.epoch) != status.header.epoch) granted_sequence_ = kMaxSequence;
    granted_sequence_ = std::min(granted_sequence_, status.next_sequence);
  }

  // Appends the retained updates that the segment lacks, and returns their number. Empty while the standby must not
  // write. shift_ns converts their times to the epoch's clock.
  [[nodiscard]] std::optional<std::uint64_t> write_updates(std::int64_t shift_ns) noexcept {
    const StreamState& state = writer_.get_state();
    const std::optional<std::uint64_t> index = state.lacks_feed_mark() ? std::nullopt : standby_.find_continuation();
    if (!index || state.epoch != epoch_ || state.next_sequence < granted_sequence_) return std::nullopt;
    standby_.compare_with_stream(1);
    const StreamComparator& comparator = standby_.get_comparator();
    if (!comparator.has_match() || comparator.has_other_details() || comparator.is_diverged()) return std::nullopt;
    // An update is no older than its predecessor.
    write_retained(writer_, standby_.get_retained_feed(), *index, shift_ns, state.origin_time_ns);
    standby_.skip_comparison();
    return standby_.get_retained_feed().get_indexes().end - *index;
  }

 private:
  StandbyState& standby_;
  SegmentWriter& writer_;
  Epoch epoch_;
  std::uint64_t granted_sequence_ = kMaxSequence;  // The epoch has no feed gap from here on.
};

}  // namespace furlong
