#pragma once

#include <optional>

#include "protocol/host_context.hpp"
#include "protocol/publisher/standby_state.hpp"
#include "protocol/receiver/server_directory.hpp"

namespace furlong {

// Writes a standby's own feed to its host's segment, under the active publisher's epoch and numbering, wherever that
// feed is ahead of the stream. The host's Sender forwards the ring, so it carries whichever copy came first.
//
// Both publishers give a number the same content, because a grant (kMirrorGrantFlag) promises that the rest of the
// epoch is the feed at a constant offset: the active publisher ends the epoch before it writes a feed gap. A standby
// with a gap of its own writes nothing until the stream has passed it. journal/mirroring.md has the alternatives.
//
// A feed can still give the two publishers different content, so each update that it writes is later compared with the
// active publisher's copy, which it requests if the live one is lost.
class Mirror {
 public:
  Mirror(const HostContext& context, StandbyState& standby, SegmentWriter& writer)
      : context_(context),
        standby_(standby),
        writer_(writer),
        max_uncompared_count_(context.config.retained_feed_updates) {
    for (const HostConfig& host : context.config.hosts) {
      if (host.is_publisher) max_uncompared_count_ = std::min(max_uncompared_count_, host.ring_slots / 4 * 3);
    }
  }

  // `status` has kMirrorGrantFlag, and is of the followed epoch.
  void on_grant(const StatusMessage& status) noexcept;
  // `data` is from the active publisher's host, and of the segment's epoch.
  void compare_data(const DataMessage& data) noexcept;
  void request_lost_copies(const ServerDirectory& servers, std::int64_t now_ns) noexcept;
  // Hosts may now have different tables in the segment's epoch, so that epoch must end.
  [[nodiscard]] bool has_difference() const noexcept { return differing_epoch_ == writer_.get_state().epoch; }

  // From the first update of the segment that may differ from the active publisher's copy to the last one.
  [[nodiscard]] std::uint64_t get_uncompared_count() const noexcept;
  // The first retained update that the segment lacks. Empty while the standby must not write.
  [[nodiscard]] std::optional<std::uint64_t> find_first_index() const noexcept;
  // Appends those from first_index on, and returns their number. shift_ns converts their times to the epoch's clock.
  std::uint64_t write_updates(std::uint64_t first_index, std::int64_t shift_ns) noexcept;

 private:
  HostContext context_;
  StandbyState& standby_;
  SegmentWriter& writer_;
  std::uint64_t max_uncompared_count_;
  Epoch epoch_;
  std::uint64_t granted_sequence_ = kMaxSequence;  // The epoch has no feed gap from here on.
  std::uint64_t active_end_sequence_ = 0;          // How far the active publisher is known to have published.
  RangeSet uncompared_{4096};                      // The sequences that it wrote.
  std::int64_t next_request_ns_ = kNoTimeNs;
  std::optional<Epoch> differing_epoch_;
};

}  // namespace furlong
