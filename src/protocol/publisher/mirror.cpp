#include "protocol/publisher/mirror.hpp"

#include <algorithm>

#include "protocol/publisher/feed_writer.hpp"

namespace furlong {

void Mirror::on_grant(const StatusMessage& status) noexcept {
  if (std::exchange(epoch_, status.header.epoch) != status.header.epoch) {
    granted_sequence_ = kMaxSequence;
    active_end_sequence_ = 0;
    uncompared_.clear();
  }
  granted_sequence_ = std::min(granted_sequence_, status.next_sequence);
  active_end_sequence_ = std::max(active_end_sequence_, status.next_sequence);
}

void Mirror::compare_data(const DataMessage& data) noexcept {
  const StreamState& state = writer_.get_state();
  if (state.epoch != epoch_) return;
  active_end_sequence_ = std::max(active_end_sequence_, data.get_range().end);
  const Range range = data.get_range().intersect({granted_sequence_, state.next_sequence});
  if (range.is_empty() || uncompared_.is_empty() || range.end <= uncompared_.get_ranges().front().begin) return;
  uncompared_.remove(range);
  // The retained feed is in the cache, but it restarts at a gap. The ring has every update that was written.
  const RetainedFeed& feed = standby_.get_retained_feed();
  const auto updates = data.get_updates(range.begin).first(range.get_size());
  const std::optional<std::uint64_t> first_index = feed.find_index({0, range.begin + state.feed_sequence_offset});
  if (first_index && *first_index + range.get_size() <= feed.get_indexes().end) {
    for (std::uint64_t index = *first_index; const TimedUpdate& published : updates) {
      if (!has_same_content(published.update, feed.get_entry(index++).update)) differing_epoch_ = epoch_;
    }
  } else if (const std::optional<std::uint64_t> first_position = writer_.find_ring_position(state, range.begin)) {
    Record record;
    for (std::uint64_t position = *first_position; const TimedUpdate& published : updates) {
      while (writer_.read_record(position++, record) && is_control(record.update.kind)) {
      }
      if (!has_same_content(published.update, record.update)) differing_epoch_ = epoch_;
    }
  }
}

void Mirror::request_lost_copies(const ServerDirectory& servers, std::int64_t now_ns) noexcept {
  const std::optional<std::uint32_t> root = servers.get_root();
  if (now_ns < next_request_ns_ || !root || writer_.get_state().epoch != epoch_) return;
  RequestMessage request{{.type = MessageType::kRepairRequest, .epoch = epoch_}, servers.get_cookie(*root)};
  const std::uint64_t ring_slots = std::min(writer_.get_geometry().ring_slots, context_.config.hosts[*root].ring_slots);
  uncompared_.remove({0, active_end_sequence_ - std::min(active_end_sequence_, ring_slots)});
  for (const Range& range : uncompared_.get_ranges()) {
    if (range.begin >= active_end_sequence_ || request.range_count == request.ranges.size()) break;
    request.ranges[request.range_count++] = range.intersect({0, active_end_sequence_});
  }
  if (request.range_count == 0) return;
  next_request_ns_ = now_ns + 2 * servers.get_round_trip_ns(*root) + context_.config.max_age_ns / 4;
  context_.send_message(*root, Port::kRecovery, request);
}

std::uint64_t Mirror::get_uncompared_count() const noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t begin = uncompared_.is_empty() ? state.next_sequence : uncompared_.get_ranges().front().begin;
  return state.epoch == epoch_ ? state.next_sequence - std::min(begin, active_end_sequence_) : 0;
}

std::optional<std::uint64_t> Mirror::find_first_index() const noexcept {
  const StreamState& state = writer_.get_state();
  if (state.epoch != epoch_ || state.next_sequence < granted_sequence_ || has_difference()) return std::nullopt;
  const StreamComparator& comparator = standby_.get_comparator();
  if (!comparator.has_match() || comparator.has_other_details()) return std::nullopt;
  const std::optional<std::uint64_t> index = standby_.find_continuation();
  if (!index) return std::nullopt;
  // Both copies of each update must last until they are compared.
  const std::uint64_t count = get_uncompared_count() + standby_.get_retained_feed().get_indexes().end - *index;
  return count <= max_uncompared_count_ ? index : std::nullopt;
}

std::uint64_t Mirror::write_updates(std::uint64_t first_index, std::int64_t shift_ns) noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t first_sequence = state.next_sequence;
  if (first_index == standby_.get_retained_feed().get_indexes().end) return 0;
  writer_.commit();
  standby_.compare_with_stream(1);
  if (standby_.get_comparator().is_diverged()) return 0;
  // An update is no older than its predecessor.
  write_retained(writer_, standby_.get_retained_feed(), first_index, shift_ns, state.origin_time_ns);
  standby_.skip_comparison();
  uncompared_.add({first_sequence, state.next_sequence});
  return state.next_sequence - first_sequence;
}

}  // namespace furlong
