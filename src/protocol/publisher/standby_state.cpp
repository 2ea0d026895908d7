#include "protocol/publisher/standby_state.hpp"

#include <exception>
#include <utility>

namespace furlong {
namespace {

constexpr std::uint64_t kMinCatchUpDistance = 2048;

}  // namespace

StandbyState::StandbyState(const ClusterConfig& config, SegmentWriter& writer, std::uint64_t first_sequence)
    : writer_(writer),
      table_(config.max_instruments, config.user_kind_count),
      retained_(config.retained_feed_updates, std::ranges::count_if(config.hosts, &HostConfig::is_publisher) > 1),
      first_sequence_(first_sequence),
      max_write_count_(std::min(config.retained_feed_updates, writer.get_geometry().ring_slots / 4 * 3)),
      max_pending_count_(config.retained_feed_updates) {}

bool StandbyState::is_catching_up() const noexcept {
  const std::uint64_t own = retained_.get_range().end;
  const std::uint64_t stream = writer_.get_state().get_feed_position().next_sequence;
  return std::max(own, stream) - std::min(own, stream) > kMinCatchUpDistance && is_segment_usable();
}

void StandbyState::replay_updates(std::uint64_t max_count) noexcept {
  const std::uint64_t begin = table_.get_position().get_feed_position().next_sequence;
  for (Range range{begin, begin + std::min(max_count, get_pending_count())}; !range.is_empty();) {
    const auto batch = std::span(batch_).first(std::min<std::uint64_t>(batch_.size(), range.get_size()));
    for (Update& update : batch) update = retained_.get_update(range.begin++).update;
    table_.apply(batch);
  }
}

void StandbyState::skip_by_copying() noexcept {
  const StreamState& segment = writer_.get_state();
  const std::uint64_t copy_cost = kMinCatchUpDistance + 2 * segment.instrument_count;  // In updates.
  if (segment.get_feed_position().next_sequence > table_.get_position().get_feed_position().next_sequence + copy_cost &&
      get_match_count() != 0 && can_extend_segment()) {
    copy_table();
    has_copied_stream_ = true;
  }
}

void StandbyState::apply_pending_updates() noexcept {
  skip_by_copying();
  replay_updates(kMaxSequence);
}

void StandbyState::apply_long_run(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
  skip_by_copying();
  while (!updates.empty()) {
    const auto part = updates.first(std::min<std::uint64_t>(updates.size(), max_pending_count_));
    replay_updates(kTableBatchSize + part.size());
    retained_.append(part, origin_time_ns);
    updates = updates.subspan(part.size());
  }
}

void StandbyState::start_session(std::uint64_t session_id) noexcept {
  table_.reset(session_id, first_sequence_);
  retained_.restart(1);
  comparator_ = {};
  has_copied_stream_ = false;
}

void StandbyState::apply_gap(const Update& feed_gap) noexcept {
  compare_with_stream(1);
  apply_pending_updates();
  table_.apply({&feed_gap, 1});
  retained_.restart(feed_gap.feed_gap.next_sequence);
}

void StandbyState::invalidate_table() noexcept {
  Update update{.kind = UpdateKind::kFeedGap};
  update.feed_gap = {get_feed_position().next_sequence, get_feed_position().next_sequence};
  apply_pending_updates();
  table_.apply({&update, 1});
}

void StandbyState::restart_from_segment() noexcept {
  own_install_position_ = writer_.get_state().install_ring_position;
  copy_table();
  retained_.restart(table_.get_position().get_feed_position().next_sequence);
}

void StandbyState::compare_with_stream(std::uint64_t min_count) noexcept {
  if (!is_segment_usable()) return;
  comparator_.compare_updates(retained_, writer_, min_count);
  if (is_diverged() && std::exchange(has_copied_stream_, false)) invalidate_table();
}

bool StandbyState::is_segment_usable() const noexcept {
  return writer_.has_table() && writer_.get_state().feed_session_id == get_feed_position().session_id && !is_diverged();
}

// Without a compared update, the segment may be that of a handler which assigns other ids.
bool StandbyState::is_segment_verified() const noexcept {
  const StreamState& segment = writer_.get_state();
  return is_segment_usable() && (get_match_count() != 0 || segment.get_feed_position().next_sequence == 1 ||
                                 segment.install_ring_position == own_install_position_);
}

std::uint64_t StandbyState::get_complete_from() const noexcept {
  const StreamState& segment = writer_.get_state();
  const std::uint64_t own = table_.get_position().get_complete_from();
  const bool is_covered =
      is_segment_verified() && segment.get_feed_position().next_sequence >= retained_.get_range().begin;
  return is_covered ? std::min(own, segment.get_complete_from()) : own;
}

bool StandbyState::can_extend_segment() const noexcept {
  const StreamState& segment = writer_.get_state();
  return is_segment_verified() && retained_.covers(segment.get_feed_position().next_sequence) &&
         segment.get_complete_from() <= table_.get_position().get_complete_from();
}

bool StandbyState::can_continue() const noexcept {
  const std::uint64_t update_count =
      get_feed_position().next_sequence - writer_.get_state().get_feed_position().next_sequence;
  return can_extend_segment() && update_count <= max_write_count_;
}

bool StandbyState::can_resynchronize() const noexcept {
  return can_extend_segment() && writer_.get_state().get_complete_from() < table_.get_position().get_complete_from();
}

void StandbyState::resynchronize_from_segment() noexcept {
  copy_table();
  has_copied_stream_ = true;
  replay_updates(kMaxSequence);
}

void StandbyState::copy_table() noexcept {
  // The copy cannot race with the writer, which is this thread. If it fails, the shared memory was damaged, and a
  // restart is the only safe way on.
  if (!table_.copy_from(writer_)) std::terminate();
}

std::uint64_t StandbyState::write_retained_updates() noexcept {
  const std::uint64_t begin = writer_.get_state().get_feed_position().next_sequence;
  writer_.append_updates(retained_.get_range().end - begin, [&](std::uint64_t index) -> const TimedUpdate& {
    return retained_.get_update(begin + index);
  });
  return retained_.get_range().end - begin;
}

void StandbyState::install_table(const Epoch& epoch, const EpochStart& epoch_start) noexcept {
  apply_pending_updates();
  table_.set_epoch(epoch);
  writer_.install(table_.get_position(), table_.get_entries(), kOwnClockBound, kOriginFlag, epoch_start,
                  table_.get_user_values());
}

}  // namespace furlong
