#include "protocol/publisher/feed_shadow.hpp"

#include "wire/wire.hpp"

namespace furlong {

FeedShadow::FeedShadow(const ClusterConfig& config, std::uint64_t first_sequence)
    : table_(config.max_instruments),
      first_sequence_(first_sequence),
      retained_capacity_(config.retained_feed_updates) {
  retained_.reserve(retained_capacity_);  // Its pages stay untouched unless there is a gap.
}

void FeedShadow::start_session(std::uint64_t session_id) noexcept {
  table_.reset(session_id, first_sequence_);
  has_own_gap_ = false;
}

void FeedShadow::apply(std::span<const Update> updates) noexcept {
  std::uint64_t offset = get_feed_position().next_sequence - retained_begin_;
  table_.apply(updates);
  if (!has_own_gap_) return;
  for (const Update& update : updates) {
    const std::uint64_t index = offset++ & (retained_capacity_ - 1);
    if (index == retained_.size()) retained_.emplace_back();
    retained_[index] = update;
  }
}

void FeedShadow::apply_gap(const Update& feed_gap) noexcept {
  table_.apply({&feed_gap, 1});
  has_own_gap_ = true;
  retained_begin_ = feed_gap.feed_gap.next_sequence;
}

bool FeedShadow::can_improve_from(const SegmentWriter& writer) const noexcept {
  const FeedPosition own = get_feed_position();
  const FeedPosition stream = writer.get_state().get_feed_position();
  if (!writer.has_table() || stream.session_id != own.session_id) return false;
  if (stream.next_sequence > own.next_sequence) return true;
  return has_own_gap_ && stream.next_sequence >= retained_begin_ &&
         own.next_sequence - stream.next_sequence <= retained_capacity_;
}

void FeedShadow::improve_from(const SegmentWriter& writer) noexcept {
  const std::uint64_t end = get_feed_position().next_sequence;
  copy_table(writer);
  while (get_feed_position().next_sequence < end) {
    const std::uint64_t sequence = get_feed_position().next_sequence;
    const std::uint64_t index = (sequence - retained_begin_) & (retained_capacity_ - 1);
    table_.apply(std::span(retained_).subspan(index, std::min(end - sequence, retained_capacity_ - index)));
  }
  has_own_gap_ = false;
}

void FeedShadow::restart_from(const SegmentWriter& writer) noexcept {
  copy_table(writer);
  has_own_gap_ = table_.get_position().feed_gap.sequence != 0;
  retained_begin_ = get_feed_position().next_sequence;
}

void FeedShadow::copy_table(const SegmentWriter& writer) noexcept {
  // The copy cannot race with the writer, which is this thread. If it fails, the shared memory was damaged, and a
  // restart is the only safe way on.
  if (!table_.copy_from(writer)) std::terminate();
}

void FeedShadow::install(SegmentWriter& writer, const Epoch& epoch) noexcept {
  constexpr ClockBound kOwnClock{0, kMaxTimeNs, kMaxTimeNs};
  table_.set_epoch(epoch);
  writer.install(table_.get_position(), table_.get_entries(), kOwnClock, kOriginFlag);
}

}  // namespace furlong
