#pragma once

#include <array>
#include <optional>
#include <span>

#include "protocol/cluster_config.hpp"
#include "protocol/publisher/stream_comparator.hpp"
#include "protocol/state_table.hpp"
#include "wire/wire.hpp"

namespace furlong {

// The bound of an active publisher's host on its own clock.
inline constexpr ClockBound kOwnClockBound{0, kMaxTimeNs, kMaxTimeNs};

// What a standby has of the upstream feed. Its epoch can start in two ways: as a continuation of its host's segment,
// from the retained updates, or from a table of its own.
//
// If it missed part of the feed, the segment's table plus the retained updates make its own table complete again.
class StandbyState {
 public:
  StandbyState(const ClusterConfig& config, SegmentWriter& writer, std::uint64_t first_sequence);

  void start_session(std::uint64_t session_id) noexcept;
  void set_session_id(std::uint64_t session_id) noexcept {
    table_.set_session_id(session_id);
    comparator_ = {};
  }
  void apply_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
    if (get_pending_count() + updates.size() > max_pending_count_) [[unlikely]] {
      apply_long_run(updates, origin_time_ns);
      return;
    }
    retained_.append(updates, origin_time_ns);
    if (get_pending_count() >= kTableBatchSize && !is_catching_up()) replay_updates(kTableBatchSize + updates.size());
  }
  void apply_gap(const Update& feed_gap) noexcept;
  // A feed gap without missing sequences.
  void invalidate_table() noexcept;
  // For a publisher that stops writing: the segment's table is its own state.
  void restart_from_segment() noexcept;

  // Does nothing for fewer than min_count new updates.
  void compare_with_stream(std::uint64_t min_count) noexcept;
  // For updates that the segment has from this feed.
  void skip_comparison() noexcept { comparator_.skip_to(retained_.get_range().end); }
  [[nodiscard]] bool is_diverged() const noexcept { return comparator_.is_diverged(); }
  [[nodiscard]] std::uint64_t get_match_count() const noexcept { return comparator_.get_match_count(); }

  [[nodiscard]] const StateTable& get_table() noexcept {
    apply_pending_updates();
    return table_;
  }
  [[nodiscard]] const RetainedFeed& get_retained_feed() const noexcept { return retained_; }
  [[nodiscard]] FeedPosition get_feed_position() const noexcept {
    return {table_.get_position().feed_session_id, retained_.get_range().end};
  }
  // StreamPosition::get_complete_from of the best epoch that it could start, once its feed has reached the segment.
  [[nodiscard]] std::uint64_t get_complete_from() const noexcept;

  // True if the retained updates continue the segment, and no state is lost that way.
  [[nodiscard]] bool can_extend_segment() const noexcept;
  // The same, and the sender could read them all from the ring.
  [[nodiscard]] bool can_continue() const noexcept;
  [[nodiscard]] bool can_resynchronize() const noexcept;
  void resynchronize_from_segment() noexcept;

  // Appends the retained updates that the segment lacks, and returns their number.
  [[nodiscard]] std::uint64_t write_retained_updates() noexcept;
  // True if it could still write every update since the last gap after update_count more.
  [[nodiscard]] bool can_write_later(std::uint64_t update_count) const noexcept {
    return retained_.get_range().get_size() + update_count <= max_write_count_;
  }
  // Installs its table as the start of `epoch`.
  void install_table(const Epoch& epoch, const EpochStart& epoch_start) noexcept;

 private:
  // The table overlaps cache misses only within a call (journal/linked-standby.md).
  static constexpr std::uint64_t kTableBatchSize = 128;

  // The retained updates that the table lacks.
  [[nodiscard]] std::uint64_t get_pending_count() const noexcept {
    return retained_.get_range().end - table_.get_position().get_feed_position().next_sequence;
  }
  // The table is a quarter of a standby's work, so it waits while feed and stream are far apart.
  [[nodiscard]] bool is_catching_up() const noexcept;
  void replay_updates(std::uint64_t max_count) noexcept;
  void skip_by_copying() noexcept;
  void apply_pending_updates() noexcept;
  // For updates that would overwrite pending ones.
  void apply_long_run(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  [[nodiscard]] bool is_segment_usable() const noexcept;
  [[nodiscard]] bool is_segment_verified() const noexcept;
  void copy_table() noexcept;

  SegmentWriter& writer_;
  StateTable table_;
  RetainedFeed retained_;
  std::array<Update, 2 * kTableBatchSize> batch_;  // Scratch space of replay_updates.
  StreamComparator comparator_;
  std::uint64_t first_sequence_;
  std::uint64_t max_write_count_;
  std::uint64_t max_pending_count_;
  std::optional<std::uint64_t> own_install_position_;  // Of the segment when this publisher last wrote it.
  bool has_copied_stream_ = false;  // The table has entries that another publisher's feed handler made.
};

}  // namespace furlong
