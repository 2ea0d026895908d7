#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "furlong/clock.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// Keeps a host's state from going back: no table may replace the segment's if it is at an earlier position of the same
// feed session, or in an earlier session. Session ids rise, so a lower one is a later session only if its opening was
// seen.
//
// Such a table comes from a publisher whose feed is late, or from a feed that restarted under its session id while no
// publisher ran. A feed cannot be later than its session is old, so a session that started after the host's last data
// is a restart, unless the host's session was so young that a short delay explains it. If the start is unknown,
// kTimeoutNs without data is taken for one.
class FeedFloor {
 public:
  static constexpr std::int64_t kTimeoutNs = 10 * kSecondNs;

  struct Candidate {
    FeedPosition position;
    std::optional<std::int64_t> session_age_ns;  // Since its publisher got the session's first message.
    bool has_opening = false;  // That message began the session, which may therefore follow a higher id.
    std::uint32_t restart_count = 0;
  };

  explicit FeedFloor(const SegmentWriter& writer) noexcept : writer_(writer) {}

  // The lowest permitted feed sequence in the candidate's session.
  [[nodiscard]] std::uint64_t get_minimum_sequence(const Candidate& candidate, std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool permits(const Candidate& candidate, std::int64_t now_ns) const noexcept {
    return candidate.position.next_sequence >= get_minimum_sequence(candidate, now_ns);
  }
  // Call it before the candidate's table replaces the segment's.
  void on_install(const Candidate& candidate, std::int64_t now_ns) noexcept;
  void on_continuation() noexcept { unbounded_data_time_ns_ = get_data_time_ns(); }
  // The local time at which the segment's feed session reached its publisher, if that is known.
  [[nodiscard]] std::optional<std::int64_t> get_session_start_ns() const noexcept;
  // The local time as of which the segment is exact, or kNoTimeNs.
  [[nodiscard]] std::int64_t get_data_time_ns() const noexcept;

 private:
  struct SupersededSession {
    std::uint64_t session_id = 0;
    std::int64_t time_ns = kNoTimeNs;
  };

  [[nodiscard]] bool is_superseded(const Candidate& candidate, std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool may_be_same_run(const Candidate& candidate, std::int64_t now_ns) const noexcept;

  const SegmentWriter& writer_;
  std::int64_t unbounded_data_time_ns_ = kNoTimeNs;  // Stands in while the segment has no age.
  std::optional<std::int64_t> installed_session_start_ns_;
  std::array<SupersededSession, 8> superseded_sessions_;  // The newest first.
};

}  // namespace furlong
