#include "protocol/racing/feed_race.hpp"

#include "protocol/sequencer/feed_admission.hpp"
#include "protocol/sequencer/update_check.hpp"

namespace furlong {

bool race_feed_batch(RacingWriter& writer, Racer racer, const ClusterConfig& config, const FeedBatch& batch,
                     std::int64_t now_ns) noexcept {
  if (batch.first_sequence == 0 || batch.first_sequence >= kMaxSequence - batch.updates.size() ||
      batch.feed_time_ns < 0 || batch.feed_time_ns >= kMaxFeedTimeNs ||
      !is_valid_arrival_time(batch.arrival_time_ns, now_ns) || !are_updates_publishable(batch.updates, config)) {
    return false;
  }
  const auto locate = [&](const RaceTerms& terms) -> std::optional<RaceInput> {
    if (!terms.feed || static_cast<std::uint64_t>(batch.session_start_ns) != terms.state.feed_session_id)
      return std::nullopt;
    const std::int64_t earliest_ns =
        SourceClock::convert_feed_time(config, terms.feed->clock_bound, batch.feed_time_ns);
    const std::int64_t origin_ns = std::min(batch.arrival_time_ns, earliest_ns);
    const std::int64_t offset_ns = batch.feed_time_ns - terms.feed->min_feed_time_ns;
    if (earliest_ns > now_ns || origin_ns < terms.feed->min_origin_time_ns ||
        offset_ns > ClaimedRecord::kMaxFeedTimeOffsetNs)
      return std::nullopt;
    // Each racing message has one update, so the offset is constant. A sequence from before the stream wraps.
    return RaceInput{batch.first_sequence - terms.state.feed_sequence_offset, origin_ns, offset_ns};
  };
  if (batch.updates.empty()) return writer.append_heartbeat(racer, locate, get_heartbeat_interval_ns(config));
  return writer.append_updates(racer, locate, batch.updates.size(), [&](std::uint64_t index) {
    return TimedUpdateView{batch.updates[index], kNoTimeNs};
  });
}

}  // namespace furlong
