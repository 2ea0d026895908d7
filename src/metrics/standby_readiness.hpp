#pragma once

#include <cstdint>
#include <string_view>

#include "core/enum_name.hpp"

namespace furlong {

// Why a takeover now would not continue the stream: the value of Counter::kStandbyReadiness. Append only.
enum class StandbyReadiness : std::uint8_t {
  kReady,  // Or active.
  kNoStream,
  kFeedSilent,
  kFeedConflict,
  kFeedBehind,
  kStreamBehind,
  kFeedDiffers,
  kFeedUnverified,
  kStateIncomplete,
  kStalled,
  kNoRecoveryServer,
  kNoMulticast,
  kReplayInterrupted,
};

[[nodiscard]] inline std::string_view get_name(StandbyReadiness readiness) noexcept {
  return select_name(readiness, {"ready", "no_stream", "feed_silent", "feed_conflict", "feed_behind", "stream_behind",
                                 "feed_differs", "feed_unverified", "state_incomplete", "stalled", "no_recovery_server",
                                 "no_multicast", "replay_interrupted"});
}

// Empty for kReady. Each is a string literal.
[[nodiscard]] inline std::string_view describe_readiness(StandbyReadiness readiness) noexcept {
  return select_name(
      readiness,
      {"", "it does not follow an active publisher's stream",
       "its feed has no message, and no heartbeat at its position", "its feed has contradicted itself",
       "its feed is late, or has not reached the stream", "its host's segment is far behind its feed",
       "its feed differs from the stream at equal positions",
       "no update or snapshot has shown that it has the stream's instrument ids",
       "it has missed a part of the feed that its host's segment has not reached", "it has not polled for a second",
       "the recovery server of its host does not run", "its multicast reaches no other host",
       "an earlier replay did not stop cleanly on this host; `furlong reset-feed` plays it from the start"});
}

}  // namespace furlong
