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
class Mirror {
 public:
  Mirror(const ClusterConfig& config, StandbyState& standby, SegmentWriter& writer) noexcept
      : max_lag_ns_(config.max_age_ns / 4), standby_(standby), writer_(writer) {}

  // Call it when the own feed starts a session.
  void reset() noexcept { evidence_ = {}; }
  // `status` has kMirrorGrantFlag, and is of the followed epoch.
  void on_grant(const StatusMessage& status) noexcept;
  // `data` is from the active publisher, and of the segment's epoch.
  void on_stream_data(const DataMessage& data) noexcept;

  // What to add to an arrival time to get an origin time that is not too late: it includes the lag of the own feed.
  // Empty while the standby must not write. `clock_shift` bounds (the epoch's clock - the local clock) from below.
  [[nodiscard]] std::optional<std::int64_t> find_origin_shift_ns(const ClockBound& clock_shift) noexcept;
  // Appends the retained updates that the segment lacks, and returns their number. `newest` are the last retained ones.
  std::uint64_t write_updates(std::span<const Update> newest, std::int64_t arrival_time_ns,
                              std::int64_t shift_ns) noexcept;

 private:
  struct Sample {
    std::uint64_t feed_sequence = 0;
    TimedUpdate published;
  };
  // What is known about one epoch.
  struct Evidence {
    Epoch epoch;
    std::uint64_t granted_sequence = kMaxSequence;  // The epoch has no feed gap from here on.
    std::optional<Sample> pending_sample;           // The own feed has yet to reach it.
    std::int64_t feed_shift_ns = kNoTimeNs;         // A sample's origin time minus its own arrival time.
    bool is_diverged = false;
  };

  void select_epoch(const Epoch& epoch) noexcept {
    if (evidence_.epoch != epoch) evidence_ = {epoch};
  }
  // Compares a sample with the own feed. Returns its shift, or kNoTimeNs if the update is not retained.
  [[nodiscard]] std::int64_t compare_sample(const Sample& sample) noexcept;

  // A later feed is not mirrored: its first copies would make readers stale, although the second ones are fresh.
  std::int64_t max_lag_ns_;
  StandbyState& standby_;
  SegmentWriter& writer_;
  Evidence evidence_;
};

}  // namespace furlong
