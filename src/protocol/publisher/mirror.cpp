#include "protocol/publisher/mirror.hpp"

#include <algorithm>

#include "protocol/publisher/feed_history.hpp"

namespace furlong {

void Mirror::on_grant(const StatusMessage& status) noexcept {
  select_epoch(status.header.epoch);
  evidence_.granted_sequence = std::min(evidence_.granted_sequence, status.next_sequence);
}

void Mirror::on_stream_data(const DataMessage& data) noexcept {
  const StreamState& state = writer_.get_state();
  const Range range = data.get_range();
  select_epoch(state.epoch);
  if (range.is_empty() || evidence_.pending_sample ||
      std::min(range.begin, state.next_sequence) < evidence_.granted_sequence ||
      state.feed_session_id != standby_.get_feed_position().session_id) {
    return;
  }
  const Sample sample{range.end - 1 + state.feed_sequence_offset, data.get_updates(range.begin).back()};
  if (sample.feed_sequence >= standby_.get_feed_position().next_sequence) {
    evidence_.pending_sample = sample;
    return;
  }
  // The own feed was first, so an old origin time shows a stall of the active publisher, not a new lag.
  evidence_.feed_shift_ns = std::max(evidence_.feed_shift_ns, compare_sample(sample));
}

std::int64_t Mirror::compare_sample(const Sample& sample) noexcept {
  const RetainedFeed& feed = standby_.get_retained_feed();
  if (sample.feed_sequence < feed.get_range().begin) return kNoTimeNs;
  const TimedUpdate& own = feed.get_update(sample.feed_sequence);
  if (get_update_digest(own.update) != get_update_digest(sample.published.update) ||
      own.update.source_time_ns != sample.published.update.source_time_ns) {
    evidence_.is_diverged = true;
  }
  return sample.published.origin_time_ns - own.origin_time_ns;
}

std::optional<std::int64_t> Mirror::find_origin_shift_ns(const ClockBound& clock_shift) noexcept {
  if (auto& sample = evidence_.pending_sample;
      sample && sample->feed_sequence < standby_.get_feed_position().next_sequence) {
    evidence_.feed_shift_ns = compare_sample(*sample);
    sample.reset();
  }
  const StreamState& state = writer_.get_state();
  if (state.epoch != evidence_.epoch || state.next_sequence < evidence_.granted_sequence || evidence_.is_diverged ||
      !clock_shift.is_known() || clock_shift.offset_ns - evidence_.feed_shift_ns > max_lag_ns_ ||
      !standby_.can_continue()) {
    return std::nullopt;
  }
  return std::min(clock_shift.offset_ns, evidence_.feed_shift_ns);
}

std::uint64_t Mirror::write_updates(std::span<const Update> newest, std::int64_t arrival_time_ns,
                                    std::int64_t shift_ns) noexcept {
  const StreamState& state = writer_.get_state();
  const RetainedFeed& feed = standby_.get_retained_feed();
  // An update is no older than its predecessor.
  const auto convert_time = [&](std::int64_t time_ns) { return std::max(time_ns + shift_ns, state.origin_time_ns); };
  Range missing{state.get_feed_position().next_sequence, feed.get_range().end};
  const std::uint64_t update_count = missing.get_size();
  for (; missing.get_size() > newest.size(); ++missing.begin) {
    const TimedUpdate& timed = feed.get_update(missing.begin);
    writer_.append_update(timed.update, convert_time(timed.origin_time_ns));
  }
  writer_.append_updates(newest.last(missing.get_size()), convert_time(arrival_time_ns));
  standby_.skip_comparison();  // compare_sample takes its place.
  return update_count;
}

}  // namespace furlong
