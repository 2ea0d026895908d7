#pragma once

#include "furlong/feed_message.hpp"
#include "protocol/racing/racing_writer.hpp"

namespace furlong {

// The active publisher leaves out a heartbeat whose origin time is less than this after the stream's.
[[nodiscard]] inline std::int64_t get_heartbeat_interval_ns(const ClusterConfig& config) noexcept {
  return std::min(config.max_age_ns / 8, kMillisecondNs);
}

// Publishes a live feed's batch or heartbeat, if it continues the stream and meets the race's FeedTerms. False unless
// the ring then has all of it, in which case the owner's FeedAdmission must get it. now_ns may be too early.
[[nodiscard]] bool race_feed_batch(RacingWriter& writer, Racer racer, const ClusterConfig& config,
                                   const FeedBatch& batch, std::int64_t now_ns) noexcept;

}  // namespace furlong
