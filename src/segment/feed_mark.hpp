#pragma once

#include <algorithm>
#include <cstdint>

#include "segment/feed_order.hpp"
#include "segment/record.hpp"

namespace furlong {

// What the active publisher lately knew about its feed session. Statuses carry it to every host, so that a standby or a
// restarted publisher can tell whether its own feed is another run under the same session start.
struct FeedMark {
  // As next_sequence: the feed has contradicted itself. The mark then stays until the session ends.
  static constexpr std::uint64_t kConflictSequence = ~std::uint64_t{0};

  std::int64_t feed_time_ns = 0;  // Of the message before next_sequence; if there is none, of the newest heartbeat.
  std::uint64_t next_sequence = 0;
  // 1 if the publisher has passed next_sequence without a message, so the mark stays until the feed's next one.
  std::uint32_t is_trailing = 0;
  std::uint16_t is_late = 0;            // 1 if the excess delay was over half of max_age. It outlasts the publisher.
  std::uint16_t repeated_delay_ms = 0;  // That of the publisher's DelayHistory.

  [[nodiscard]] bool is_conflict() const noexcept { return next_sequence == kConflictSequence; }
  // Whether a state at feed_sequence with this mark is of an earlier use of the session start than `current`: it has an
  // equal or higher sequence, but an earlier feed time. A mark that is only about to reach feed_sequence counts too.
  [[nodiscard]] bool is_of_earlier_run(std::uint64_t feed_sequence, const FeedMark& current) const noexcept {
    const std::uint64_t sequence = is_trailing != 0 ? next_sequence : std::max(feed_sequence, next_sequence);
    return next_sequence != 0 && sequence >= current.next_sequence && current.feed_time_ns > 0 &&
           feed_time_ns < current.feed_time_ns - kFeedTimeJitterNs;
  }
  // `other` is of the same session.
  [[nodiscard]] FeedMark merge(const FeedMark& other) const noexcept {
    return other.next_sequence < next_sequence ? *this : other;
  }

  [[nodiscard]] Update make_record() const noexcept {
    Update record{.kind = kFeedMarkRecord, .source_time_ns = feed_time_ns};
    record.payload_words = {next_sequence, is_trailing, is_late | std::uint64_t{repeated_delay_ms} << 16U};
    return record;
  }
  [[nodiscard]] static FeedMark from_record(const Update& record) noexcept {
    const auto& words = record.payload_words;
    return {record.source_time_ns, words[0], words[1] != 0 ? 1U : 0U, static_cast<std::uint16_t>(words[2]),
            static_cast<std::uint16_t>(words[2] >> 16U)};
  }
  friend bool operator==(const FeedMark&, const FeedMark&) = default;
};

}  // namespace furlong
