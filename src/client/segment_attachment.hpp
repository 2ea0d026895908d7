#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "furlong/subscriber.hpp"
#include "metrics/statistics_file.hpp"
#include "segment/segment_provider.hpp"

namespace furlong {

// A subscriber's shared memory: its host's current segment, and its own counters.
class SegmentAttachment {
 public:
  static constexpr std::int64_t kCheckIntervalNs = 10 * kMillisecondNs;

  // Without a provider it reads the segment file and publishes the counters.
  SegmentAttachment(const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider);

  // True if it found a new segment. Throws std::runtime_error for one that it cannot read.
  [[nodiscard]] bool attach();
  [[nodiscard]] bool is_check_due(std::int64_t now_ns) const noexcept { return now_ns >= next_check_ns_; }
  // Looks for a new segment, and unmaps a removed one. True if that invalidated the earlier view, or found the first.
  // reader_state is null unless the reader has taken a snapshot of the current segment.
  [[nodiscard]] bool check_segment(std::int64_t now_ns, bool is_live, const StreamState* reader_state) noexcept;
  // Call it before a later snapshot of the current segment, so that is_behind_earlier_segments includes reader_state.
  void prepare_snapshot(const StreamState& reader_state) noexcept;
  // True if a new writer has changed the segment's max_age_ns.
  [[nodiscard]] bool refresh_max_age() noexcept { return view_ && view_->refresh_max_age(); }
  // Replaces the last error until the next segment is attached, if there is no segment.
  void record_error(const std::exception& error) {
    if (!view_) error_ = error.what();
  }
  // Stops using the segment because of `error`.
  void reject_segment(const std::exception& error) noexcept;

  [[nodiscard]] const std::optional<SegmentView>& get_view() const noexcept { return view_; }
  // The segment's cursor at the last check_segment, or 0.
  [[nodiscard]] std::uint64_t get_checked_cursor() const noexcept { return checked_cursor_; }
  [[nodiscard]] Counters& get_counters() const noexcept { return *counters_; }
  [[nodiscard]] bool is_real_time() const noexcept { return is_real_time_; }
  // Whether the host's writer has just seen this process stopped by a signal or a debugger. One system call.
  [[nodiscard]] bool was_stopped() const noexcept { return statistics_file_ && statistics_file_->was_stopped(); }
  // As of at most kCheckIntervalNs ago.
  [[nodiscard]] bool has_writer_exited(std::int64_t now_ns) const noexcept;
  // Why the current segment is not attached. Empty if it is.
  [[nodiscard]] std::string describe_problem() const;
  // True until the segment has reached the feed position of those that it replaced.
  [[nodiscard]] bool is_behind_earlier_segments() const noexcept;
  // True if its host has lost a generation that the reader has followed, and may therefore enter that again.
  [[nodiscard]] bool can_reset_repeat() const noexcept {
    return version_.generation < std::ranges::max(followed_generations_);
  }

 private:
  void publish_counters();
  [[nodiscard]] bool is_new_generation(const StreamState& state) const noexcept;
  [[nodiscard]] bool may_follow(const StreamState& state) const noexcept;
  void record_state(const StreamState& state) noexcept;
  [[nodiscard]] bool is_repeated_generation(const StreamState& state, const StreamState& reader_state) const noexcept;
  [[nodiscard]] StreamState read_recent_state(bool is_live, std::uint64_t previous_cursor) const noexcept;
  void record_last_state(const StreamState& state, const StreamState& reader_state) noexcept;
  void record_first_generation(const StreamState& state) noexcept;
  void record_unread_state(const StreamState& reader_state) noexcept;
  [[nodiscard]] bool is_in_known_session(const StreamState& state) const noexcept {
    return state.feed_session_id == version_.position.session_id && !is_new_generation(state);
  }

  std::string directory_;
  std::string stream_;
  std::string name_;
  std::unique_ptr<SegmentProvider> provider_;
  bool is_real_time_;
  std::optional<SegmentView> view_;
  std::int64_t replacement_ns_ = kNoTimeNs;               // When it last stopped reading a segment.
  std::uint64_t first_generation_ = UINT64_MAX;           // The first that it saw in the current segment.
  std::array<std::uint64_t, 16> followed_generations_{};  // Newest first.
  std::uint64_t checked_cursor_ = 0;
  StreamState last_state_;  // The newest that a check found in the current segment.
  StateVersion version_;    // The latest of any segment that the reader used, as of the last check.
  FeedMark feed_mark_;      // Of version_.
  std::int64_t next_check_ns_ = kNoTimeNs;
  mutable std::int64_t next_writer_check_ns_ = kNoTimeNs;
  mutable bool has_writer_exited_ = false;
  std::string error_;

  std::unique_ptr<Counters> private_counters_ = std::make_unique<Counters>();
  std::unique_ptr<StatisticsFile> statistics_file_;
  Counters* counters_ = private_counters_.get();
};

}  // namespace furlong
