#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "furlong/clock.hpp"
#include "furlong/feed_message.hpp"
#include "protocol/sequencer/source_clock.hpp"

namespace furlong {

class LineRacer;
class RacingWriter;

inline constexpr std::int64_t kFeedHeartbeatIntervalNs = 100 * kMicrosecondNs;

// The input of a publisher:
//
//   if (publisher.is_ready()) source.start(now_ns);
//   if (const FeedBatch* message = source.poll(now_ns)) publisher.publish(*message);
class FeedSource {
 public:
  virtual ~FeedSource() = default;

  // A file or generator source yields only heartbeats before the first call. Later calls have no effect.
  virtual void start(std::int64_t /*now_ns*/) noexcept {}

  // The next message or heartbeat, valid until the next call; null if there is none yet. `now_ns` is a get_time_ns()
  // value read before the call. Never blocks or allocates.
  [[nodiscard]] virtual const FeedBatch* poll(std::int64_t now_ns) = 0;

  // True if a poll that returned null left input unread. The caller must then poll again instead of sleeping.
  [[nodiscard]] virtual bool has_backlog() const noexcept { return false; }

  // Another thread than the polling one calls it about ten times a second.
  virtual void maintain_input() {}

  // A new reply to a probe of the sender's clock, if there is one. It is cheap enough to precede every poll.
  [[nodiscard]] virtual std::optional<SourceClockSample> take_clock_sample() noexcept { return std::nullopt; }

  // The admission has accepted the last message or heartbeat.
  virtual void confirm_message() noexcept {}

  // For an operator's reset of the feed: no sequence counts as yielded any more.
  virtual void forget_positions() noexcept {}

  // Before the first poll. If the result is not null, other threads may poll it to stand in for this source's.
  [[nodiscard]] virtual std::shared_ptr<LineRacer> start_line_racer(const ClusterConfig& /*cluster*/,
                                                                    RacingWriter& /*writer*/) {
    return nullptr;
  }

  // True once a finite source has yielded its last update. It keeps yielding heartbeats.
  [[nodiscard]] virtual bool is_finished() const noexcept { return false; }
};

}  // namespace furlong
