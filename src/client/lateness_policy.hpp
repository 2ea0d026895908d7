#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "client/batch_reader.hpp"
#include "furlong/subscriber.hpp"

namespace furlong {

// Decides when a snapshot replaces the replay of a backlog, and how often snapshots may be attempted.
class LatenessPolicy {
 public:
  void configure(const SubscriberOptions& options, std::int64_t max_age_ns, std::uint32_t max_instruments,
                 bool is_real_time) noexcept;

  void record_poll(const BatchReader& reader, std::int64_t now_ns) noexcept {
    if (!reader.may_have_backlog()) {
      caught_up_ns_ = last_poll_ns_;
      replay_since_ns_ = now_ns;
      caught_up_sequence_ = reader.get_state().next_sequence;
      schedule_.reset();
    }
    const std::int64_t interval_ns = now_ns - std::exchange(last_poll_ns_, now_ns);
    pause_ns_ = std::max(pause_ns_ - interval_ns, std::min(interval_ns, max_pause_ns_));
    if (snapshot_start_ns_ != kNoTimeNs) [[unlikely]] {
      snapshot_cost_ns_ = now_ns - std::exchange(snapshot_start_ns_, kNoTimeNs);
    }
  }
  void record_snapshot_attempt(std::int64_t start_ns, std::int64_t end_ns, bool has_succeeded) noexcept;
  void record_live() noexcept;

  // True if a snapshot should replace the replay.
  [[nodiscard]] bool check_lateness(const BatchReader& reader, bool is_live, std::int64_t now_ns) noexcept {
    if (!is_live && !replay_until_lapped_ && has_settled_at_deadline(reader, now_ns)) return true;
    if (reader.get_fresh_until_ns() < now_ns) return !replay_until_lapped_ && check_lag(reader, now_ns);
    fresh_ns_ = now_ns;
    fresh_epoch_ = reader.get_state().epoch;
    pause_ns_ = 0;
    return false;
  }
  [[nodiscard]] bool can_take_snapshot(std::int64_t now_ns) const noexcept { return now_ns >= next_snapshot_ns_; }

 private:
  // A replay keeps to it while its age falls at least linearly, from start_age_ns to 0 in a multiple of
  // arrival_age_ns.
  struct ReplaySchedule {
    std::int64_t start_ns;
    std::int64_t start_age_ns;
    std::int64_t arrival_age_ns;  // The part of start_age_ns that this subscriber did not cause.
  };

  [[nodiscard]] bool has_settled_at_deadline(const BatchReader& reader, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool check_lag(const BatchReader& reader, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool check_schedule(const BatchReader& reader, std::int64_t now_ns) noexcept;

  bool replay_until_lapped_ = false;
  bool is_real_time_ = true;
  std::int64_t max_age_ns_ = 0;
  std::int64_t max_lag_ns_ = 0;
  std::int64_t max_copy_ns_ = 0;
  std::int64_t replay_since_ns_ = kNoTimeNs;  // The last poll that started without a known backlog.
  std::int64_t caught_up_ns_ = kNoTimeNs;     // The poll before that one, which left no backlog.
  std::int64_t fresh_ns_ = kNoTimeNs;         // The last poll that started within max_age.
  Epoch fresh_epoch_;                         // At that poll.
  // The first poll within max_age, of a subscriber that has since had a backlog under twice that, and not been live.
  std::int64_t deadline_reached_ns_ = kNoTimeNs;
  std::int64_t last_poll_ns_ = kNoTimeNs;
  std::uint64_t caught_up_sequence_ = 0;
  std::optional<ReplaySchedule> schedule_;  // Of the backlog since caught_up_ns_.
  bool can_schedule_replay_ = false;
  // A long interval between two polls, less the time since. The subscriber was probably descheduled, which does not
  // show that it is too slow, so that is no lag while the replay runs at twice the stream's rate.
  std::int64_t pause_ns_ = 0;
  std::int64_t max_pause_ns_ = 0;
  // From the start of the last snapshot to the next poll, callbacks included. It counts until the subscriber is live.
  std::int64_t snapshot_start_ns_ = kNoTimeNs;
  std::int64_t snapshot_cost_ns_ = 0;
  std::int64_t next_lag_check_ns_ = kNoTimeNs;
  std::int64_t next_snapshot_ns_ = kNoTimeNs;
};

}  // namespace furlong
