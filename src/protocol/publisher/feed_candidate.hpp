#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "furlong/feed_message.hpp"
#include "protocol/publisher/feed_history.hpp"

namespace furlong {

// Consecutive messages that do not continue the admitted feed. They are stray, or the feed has moved there; the
// updates are retained until that is known, so that following the feed loses none of them.
class FeedCandidate {
 public:
  static constexpr std::size_t kMaxUpdateCount = 1U << 20U;

  FeedCandidate() { updates_.reserve(kMaxUpdateCount); }  // Its pages stay untouched until they are needed.

  void clear() noexcept { has_messages_ = false; }
  void restart_timer() noexcept { timer_start_ns_.reset(); }
  void discard_updates() noexcept {
    first_message_.first_sequence = get_end_sequence();
    updates_.clear();
  }

  // A message that does not continue the others replaces them.
  void add_message(const FeedBatch& message) noexcept {
    if (!has_session(message.session_id)) {
      restart_timer();
      first_arrival_ns_ = message.arrival_time_ns;
      was_heard_from_start_ = false;
    }
    was_heard_from_start_ = was_heard_from_start_ || message.first_sequence == 1;
    if (!is_continued_by(message) || !reconcile_overlap(message) ||
        updates_.size() + message.updates.size() > kMaxUpdateCount) {
      first_message_ = {message.session_id, message.first_sequence, message.arrival_time_ns, {}};
      updates_.clear();
      replay_end_ = 1;
      has_messages_ = true;
    }
    if (updates_.empty()) first_message_.arrival_time_ns = message.arrival_time_ns;
    last_arrival_ns_ = message.arrival_time_ns;
    timer_start_ns_ = timer_start_ns_.value_or(message.arrival_time_ns);
    const std::uint64_t known_count = get_end_sequence() - message.first_sequence;
    if (known_count >= message.updates.size() || message.updates.size() > kMaxUpdateCount) return;
    const auto new_updates = message.updates.subspan(known_count);
    updates_.insert(updates_.end(), new_updates.begin(), new_updates.end());
  }

  // For a message that continues the others. If it contradicts them, the feed has restarted again, and only those
  // updates remain that it has sent since. False if that leaves a hole before the message.
  [[nodiscard]] bool reconcile_overlap(const FeedBatch& message) noexcept {
    const std::uint64_t offset = message.first_sequence - first_message_.first_sequence;
    if (offset == updates_.size()) return true;
    const bool is_replay = message.first_sequence == 1 || message.first_sequence == replay_end_;
    if (is_replay) replay_end_ = message.first_sequence + message.updates.size();
    const std::size_t count = std::min(message.updates.size(), updates_.size() - offset);
    if (std::ranges::equal(std::span(updates_).subspan(offset, count), message.updates.first(count), {},
                           get_update_digest, get_update_digest)) {
      return true;
    }
    updates_.resize(offset);
    return is_replay;
  }

  [[nodiscard]] bool has_session(std::uint64_t session_id) const noexcept {
    return has_messages_ && first_message_.session_id == session_id;
  }
  [[nodiscard]] bool has_opening() const noexcept { return has_messages_ && first_message_.first_sequence == 1; }
  [[nodiscard]] bool is_continued_by(const FeedBatch& message) const noexcept {
    return has_session(message.session_id) && message.first_sequence >= first_message_.first_sequence &&
           message.first_sequence <= get_end_sequence();
  }
  [[nodiscard]] bool was_heard_from_start() const noexcept { return was_heard_from_start_; }
  // From the session's first message to its last.
  [[nodiscard]] std::int64_t get_age_ns() const noexcept { return last_arrival_ns_ - first_arrival_ns_; }
  // The same since restart_timer.
  [[nodiscard]] std::int64_t get_duration_ns() const noexcept {
    return last_arrival_ns_ - timer_start_ns_.value_or(last_arrival_ns_);
  }
  [[nodiscard]] std::int64_t get_last_arrival_ns() const noexcept { return last_arrival_ns_; }
  [[nodiscard]] std::uint64_t get_end_sequence() const noexcept {
    return first_message_.first_sequence + updates_.size();
  }
  // All retained updates, with the arrival time of the first.
  [[nodiscard]] FeedBatch get_message() const noexcept {
    return {first_message_.session_id, first_message_.first_sequence, first_message_.arrival_time_ns, updates_};
  }

 private:
  bool has_messages_ = false;
  FeedBatch first_message_;
  std::optional<std::int64_t> timer_start_ns_;
  std::uint64_t replay_end_ = 1;  // How far the retained updates have been sent again.
  bool was_heard_from_start_ = false;
  std::int64_t first_arrival_ns_ = 0;
  std::int64_t last_arrival_ns_ = 0;
  std::vector<Update> updates_;
};

}  // namespace furlong
