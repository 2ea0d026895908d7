#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "furlong/feed_message.hpp"
#include "protocol/host_context.hpp"
#include "protocol/publisher/feed_candidate.hpp"
#include "protocol/publisher/feed_history.hpp"
#include "protocol/publisher/feed_sink.hpp"

namespace furlong {

[[nodiscard]] inline bool differ_only_by_restarts(std::uint64_t session_id, std::uint64_t other_id) noexcept {
  return session_id != other_id && (session_id - other_id) % kSessionRestartIncrement == 0;
}

struct FeedLimits {
  std::uint32_t max_instruments = 0;
  std::uint32_t user_kind_count = 0;
};

// The one place that decides what a feed message means, for every kind of feed. docs/feeds.md states the rules, and
// journal/feed-admission.md the reasons.
class FeedAdmission {
 public:
  // A heartbeat that is further ahead counts only if the feed stays there.
  static constexpr std::uint64_t kMaxPlausibleJump = 1U << 20U;

  // `counters` and `sink` must outlive this object.
  FeedAdmission(const ClusterConfig& config, Counters& counters, FeedSink& sink);

  // An arrival time shortly after now_ns is lowered to it, and a later one is refused.
  PublishResult admit_message(const FeedBatch& message, std::int64_t now_ns) noexcept;
  // A heartbeat that names no position: the feed is where its last message left it. It keeps the state fresh only if
  // that is the admitted position.
  void admit_heartbeat(std::int64_t arrival_time_ns, std::int64_t now_ns) noexcept;
  // Suspends all heartbeats until a message shows how many updates were lost.
  void report_loss() noexcept {
    has_unpublished_loss_ = true;
    is_last_message_published_ = false;
  }

  // For a sink that finds the current session in the stream under another number of restarts.
  void set_published_id(std::uint64_t session_id) noexcept {
    if (session_) session_->published_id = session_id;
  }
  // In the sink's session id.
  [[nodiscard]] FeedPosition get_position() const noexcept {
    return {session_.value_or(Session{}).published_id, next_sequence_};
  }
  [[nodiscard]] std::uint32_t get_restart_count() const noexcept {
    return session_
               ? static_cast<std::uint32_t>((session_->published_id - session_->feed_id) / kSessionRestartIncrement)
               : 0;
  }
  // Whether the current session's sequence 1 has arrived, even if its updates were not retained.
  [[nodiscard]] bool has_opening() const noexcept { return has_opening_; }

 private:
  struct Session {
    std::uint64_t feed_id = 0;
    std::uint64_t published_id = 0;
  };
  struct SupersededSession : Session {
    FeedHistory::OpeningSample opening;
  };
  enum class HeartbeatTarget : std::uint8_t { kNone, kAdmitted, kCandidate };

  static constexpr std::size_t kMaxSupersededCount = 256;

  [[nodiscard]] bool is_current(std::uint64_t feed_id) const noexcept {
    return session_ && session_->feed_id == feed_id;
  }
  [[nodiscard]] const SupersededSession* find_superseded(std::uint64_t feed_id) const noexcept;
  template <typename History>
  [[nodiscard]] FeedHistory::Match compare(const History& history, const FeedBatch& message) const noexcept;
  [[nodiscard]] bool was_heard_from_start(const FeedBatch& message) const noexcept;
  [[nodiscard]] bool may_be_earlier_session(const FeedBatch& message) const noexcept;
  [[nodiscard]] bool continues_opening(const FeedBatch& message) const noexcept;
  [[nodiscard]] bool completes_opening(const FeedBatch& message) const noexcept;
  [[nodiscard]] bool is_restart_pending(std::int64_t arrival_time_ns) const noexcept;
  [[nodiscard]] std::int64_t get_confirmation_timeout_ns(const FeedBatch& message) const noexcept;

  PublishResult admit_other_session(const FeedBatch& message) noexcept;
  PublishResult admit_superseded_session(const FeedBatch& message) noexcept;
  PublishResult admit_jump(const FeedBatch& message) noexcept;
  PublishResult admit_regression(const FeedBatch& message) noexcept;
  // Adds the message to the candidate, and follows that once it has lasted for the confirmation timeout.
  PublishResult defer_message(const FeedBatch& message) noexcept;
  PublishResult follow_message(const FeedBatch& message) noexcept;
  void start_session(std::uint64_t feed_id) noexcept;

  // `message` is of the current session, and does not end before next_sequence_.
  PublishResult publish_message(const FeedBatch& message) noexcept;
  PublishResult publish_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  PublishResult publish_with_replacements(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  void publish_valid_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  void publish_gap(std::uint64_t next_sequence, std::int64_t origin_time_ns) noexcept;

  FeedLimits limits_;
  std::int64_t max_age_ns_;
  std::int64_t confirmation_timeout_ns_;
  Counters& counters_;
  FeedSink& sink_;

  std::optional<Session> session_;
  std::uint64_t next_sequence_ = 1;
  FeedGap last_gap_{};  // Of the current session.
  HeartbeatTarget heartbeat_target_ = HeartbeatTarget::kNone;
  std::int64_t last_origin_time_ns_ = kNoTimeNs;  // Of the last published message.
  bool has_opening_ = false;
  bool is_last_message_published_ = false;
  bool has_unpublished_loss_ = false;
  std::optional<std::int64_t> superseded_since_ns_;  // The first superseded message since the last published one.
  FeedHistory history_;
  FeedCandidate candidate_;

  // Of the last earlier session that had updates. The position has the feed's own session id.
  FeedHistory previous_history_;
  FeedPosition previous_end_;
  std::vector<SupersededSession> superseded_{kMaxSupersededCount};  // A ring.
  std::uint64_t superseded_count_ = 0;
};

}  // namespace furlong
