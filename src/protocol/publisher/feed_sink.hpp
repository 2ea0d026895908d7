#pragma once

#include <cstdint>
#include <span>

#include "furlong/update.hpp"

namespace furlong {

// Takes an admitted feed: valid updates, each sequence once and in order, with every discontinuity explicit.
class FeedSink {
 public:
  virtual ~FeedSink() = default;

  // The feed is at sequence 1 with no instruments. A call of apply_gap or apply_updates follows at once.
  virtual void start_session(std::uint64_t session_id) noexcept = 0;
  // `feed_gap` has the kind kFeedGap.
  virtual void apply_gap(const Update& feed_gap, std::int64_t origin_time_ns) noexcept = 0;
  // Without updates, it is a heartbeat.
  virtual void apply_updates(std::uint64_t first_sequence, std::span<const Update> updates,
                             std::int64_t origin_time_ns) noexcept = 0;
};

}  // namespace furlong
