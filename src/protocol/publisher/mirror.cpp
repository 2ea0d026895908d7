#include "protocol/publisher/mirror.hpp"

#include <algorithm>

#include "protocol/publisher/feed_writer.hpp"

namespace furlong {

void Mirror::on_grant(const StatusMessage& status) noexcept {
  if (std::exchange(epoch_, status.header.epoch) != status.header.epoch) granted_sequence_ = kMaxSequence;
  granted_sequence_ = std::min(granted_sequence_, status.next_sequence);
}

std::optional<std::uint64_t> Mirror::find_first_index() const noexcept {
  const StreamState& state = writer_.get_state();
  if (state.epoch != epoch_ || state.next_sequence < granted_sequence_) return std::nullopt;
  const StreamComparator& comparator = standby_.get_comparator();
  return comparator.has_match() && !comparator.has_other_details() ? standby_.find_continuation() : std::nullopt;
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
  return state.next_sequence - first_sequence;
}

}  // namespace furlong
