#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "core/enum_name.hpp"

namespace furlong {

// Why a reader is not live. Statistics files and recordings store these values: append only.
enum class StaleReason : std::uint8_t {
  kNone,
  kNoSnapshot,
  kPacketLoss,
  kNoClockBound,
  kSlowReader,
  kNoData,
  kNoWriter,
  kNotPolling,
  kHostLink,
  kPublisher,
  kFeedSilent,
  kFeedLate,
  kFeedConflict,
  kFeedReset,
};

inline constexpr std::size_t kStaleReasonCount = static_cast<std::size_t>(StaleReason::kFeedReset) + 1;

[[nodiscard]] inline std::string_view get_name(StaleReason reason) noexcept {
  return select_name(
      reason, {"none", "no_snapshot", "packet_loss", "no_clock_bound", "slow_reader", "no_data", "no_writer",
               "not_polling", "host_link", "publisher", "feed_silent", "feed_late", "feed_conflict", "feed_reset"});
}

[[nodiscard]] inline std::string_view describe_reason(StaleReason reason) noexcept {
  return select_name(
      reason,
      {
          "",
          "waiting for a snapshot of the host's segment",
          "the host is recovering lost updates",
          "the host has no bound on the publisher's clock",
          "the subscriber's callbacks are too slow, so it is behind the host's writer",
          "no update or heartbeat arrived in time",
          "the host's writer is stopped or paused",
          "the subscriber was paused or did not poll",
          "the stream does not reach this host",
          "the publisher has stopped or is paused, and no standby has taken over",
          "the publisher runs, but its feed is silent",
          "the feed is late, or the publisher has no bound on its source's clock",
          "the feed contradicted itself, or is behind what this host has had; if it is right, run `furlong reset-feed`",
          "an operator has just reset the feed",
      });
}

}  // namespace furlong
