#pragma once

#include <exception>
#include <span>

#include "os/huge_page_allocator.hpp"
#include "protocol/cluster_config.hpp"
#include "protocol/state_table.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// A standby's own state of the upstream feed, from which its epoch would start.
//
// A standby that has missed part of the feed, by a late start or by loss, also retains the updates since. Once the
// stream it follows has passed the missed part, the stream's table plus those updates make its state whole again.
class FeedShadow {
 public:
  FeedShadow(const ClusterConfig& config, std::uint64_t first_sequence);

  [[nodiscard]] FeedPosition get_feed_position() const noexcept { return table_.get_position().get_feed_position(); }
  [[nodiscard]] bool has_own_gap() const noexcept { return has_own_gap_; }

  void start_session(std::uint64_t session_id) noexcept;
  void apply(std::span<const Update> updates) noexcept;
  void apply_gap(const Update& feed_gap) noexcept;

  // Whether the segment's table is ahead of this state, or can close its gap.
  [[nodiscard]] bool can_improve_from(const SegmentWriter& writer) const noexcept;
  void improve_from(const SegmentWriter& writer) noexcept;
  // For a publisher that becomes the standby: the segment's table is its own state.
  void restart_from(const SegmentWriter& writer) noexcept;

  // Installs this state as the start of `epoch`. It is not usable afterwards, until restart_from or start_session.
  void install(SegmentWriter& writer, const Epoch& epoch) noexcept;

 private:
  void copy_table(const SegmentWriter& writer) noexcept;

  StateTable table_;
  std::uint64_t first_sequence_;
  bool has_own_gap_ = false;
  std::uint64_t retained_begin_ = 1;  // With an own gap: the first feed sequence after it.
  std::uint64_t retained_capacity_;
  HugePageVector<Update> retained_;  // By (feed sequence - retained_begin_) modulo the capacity.
};

}  // namespace furlong
