#include "client/segment_attachment.hpp"

#include <algorithm>
#include <cerrno>
#include <numeric>
#include <stdexcept>
#include <tuple>

#include "client/partition_provider.hpp"
#include "segment/stream_diagnosis.hpp"

namespace furlong {
namespace {

// For two states of one segment.
bool precedes(const StreamState& left, const StreamState& right) noexcept {
  return std::tie(left.install_ring_position, left.next_sequence) <
         std::tie(right.install_ring_position, right.next_sequence);
}

}  // namespace

SegmentAttachment::SegmentAttachment(const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider)
    : directory_(resolve_segment_directory(options.directory)),
      stream_(options.stream),
      name_(options.name.empty() ? program_invocation_short_name : options.name),
      provider_(provider ? std::move(provider) : make_host_segment_provider(directory_, stream_)),
      is_real_time_(provider_->is_real_time()) {
  get_counters()[Counter::kReaderStatus].set(static_cast<std::uint64_t>(Status::kStale));
}

bool SegmentAttachment::attach() {
  const std::optional<SegmentView> view = provider_->find_new_segment();
  if (!view) return false;
  view_ = view;
  checked_cursor_ = 0;
  first_generation_ = UINT64_MAX;
  record_first_generation(view_->read_last_state());
  error_.clear();
  if (provider_->has_statistics_directory()) publish_counters();
  return true;
}

bool SegmentAttachment::has_writer_exited(std::int64_t now_ns) const noexcept {
  if (now_ns >= next_writer_check_ns_) {
    next_writer_check_ns_ = now_ns + kCheckIntervalNs;
    has_writer_exited_ = statistics_file_ && statistics_file_->has_writer_exited();
  }
  return has_writer_exited_;
}

void SegmentAttachment::publish_counters() {
  // It outlives a segment, with its totals and the events that no writer has collected.
  if (statistics_file_) return statistics_file_->restore_now();
  const std::uint64_t status = get_counters()[Counter::kReaderStatus].get();
  try {
    statistics_file_ = std::make_unique<StatisticsFile>(directory_, stream_, Role::kReader, name_);
    counters_ = &statistics_file_->get_counters();
  } catch (const std::exception&) {
    // Prices do not depend on monitoring.
    counters_ = private_counters_.get();
  }
  get_counters()[Counter::kReaderStatus].set(status);
}

bool SegmentAttachment::check_segment(std::int64_t now_ns, bool is_live, const StreamState* reader_state) noexcept {
  next_check_ns_ = now_ns + kCheckIntervalNs;
  const std::uint64_t cursor = view_ ? view_->load_cursor() : 0;
  const std::uint64_t previous_cursor = std::exchange(checked_cursor_, cursor);
  const bool is_idle = previous_cursor == cursor;
  if (view_) {  // Also while live, since the header can become unreadable.
    const StreamState state = read_recent_state(is_live && !is_idle, previous_cursor);
    record_first_generation(state);
    if (reader_state != nullptr) record_last_state(state, *reader_state);
  }
  if (is_live && !is_idle) return false;
  // A mapping keeps a removed file's memory allocated, and the next writer may need it. While the old writer still
  // writes, its prices are good.
  bool is_changed = is_idle && provider_->release_removed_segment();
  if (is_changed) view_.reset();
  if (view_ && statistics_file_) statistics_file_->restore();
  try {
    is_changed = attach() || is_changed;
  } catch (const std::exception& error) {
    error_ = error.what();
  }
  if (!is_changed) return false;
  if (reader_state != nullptr) {
    record_unread_state(*reader_state);
    replacement_ns_ = now_ns;
  }
  last_state_ = {};
  return true;
}

// On a busy stream, the checkpoint is almost as recent as the check, and needs no replay.
StreamState SegmentAttachment::read_recent_state(bool is_live, std::uint64_t previous_cursor) const noexcept {
  const std::optional<StreamState> checkpoint = is_live ? view_->read_checkpoint() : std::nullopt;
  const bool is_recent = checkpoint && checkpoint->ring_position > std::midpoint(previous_cursor, checked_cursor_);
  return is_recent ? *checkpoint : view_->read_last_state();
}

void SegmentAttachment::record_last_state(const StreamState& state, const StreamState& reader_state) noexcept {
  // A repeated generation can be behind the updates that the reader has yet to record.
  if (precedes(state, last_state_) || is_repeated_generation(state, reader_state)) return;
  last_state_ = state;
  record_state(state);
}

bool SegmentAttachment::is_repeated_generation(const StreamState& state,
                                               const StreamState& reader_state) const noexcept {
  return state.feed_generation != reader_state.feed_generation && !is_new_generation(state);
}

void SegmentAttachment::prepare_snapshot(const StreamState& reader_state) noexcept {
  if (!view_ || !precedes(last_state_, reader_state)) return;
  if (is_repeated_generation(view_->read_last_state(), reader_state)) record_unread_state(reader_state);
}

void SegmentAttachment::record_first_generation(const StreamState& state) noexcept {
  if (state.epoch != Epoch{}) first_generation_ = std::min(first_generation_, state.feed_generation);
}

// If damage has hidden the state of the reader's last updates, this records an upper bound of it: each update completes
// at most one message of the feed.
void SegmentAttachment::record_unread_state(const StreamState& reader_state) noexcept {
  if (!precedes(last_state_, reader_state)) return;
  StreamState state = reader_state;
  if (last_state_.install_ring_position == state.install_ring_position &&
      last_state_.feed_gap.sequence == state.feed_gap.sequence) {
    state.feed_sequence_offset = last_state_.feed_sequence_offset;
  }
  state.partial_update_count = 0;
  record_state(state);
}

// Once every segment is lost, a reset can be numbered below the last one. It then counts if the reader saw it happen.
bool SegmentAttachment::is_new_generation(const StreamState& state) const noexcept {
  const std::uint64_t generation = state.feed_generation;
  return std::ranges::count(followed_generations_, generation) == 0 &&
         generation > std::min(std::ranges::max(followed_generations_), first_generation_);
}

// The writer orders the states of one segment. This orders them across a replacement, after which the generation can
// be lower.
bool SegmentAttachment::may_follow(const StreamState& state) const noexcept {
  if (state.epoch == Epoch{}) return false;
  if (is_new_generation(state)) return true;
  const FeedPosition position = state.get_feed_position();
  // No publisher learns of a stated loss that only readers still know, but any later gap voids the same values.
  const bool precedes_loss =
      state.get_version().lacks_loss_of(version_) && !state.coverage.has_gap_after(version_.stated_loss);
  return !is_earlier(position, version_.position) && !precedes_loss &&
         (!needs_later_origin(position.session_id, version_.position) || get_age_ns(state, replacement_ns_) < 0);
}

void SegmentAttachment::record_state(const StreamState& state) noexcept {
  if (!may_follow(state)) return;
  if (!is_in_known_session(state) || !state.feed_mark.is_conflict())
    feed_mark_ = state.feed_mark;  // A conflict has no time.
  if (is_new_generation(state)) {
    std::shift_right(followed_generations_.begin(), followed_generations_.end(), 1);
    followed_generations_.front() = first_generation_ = state.feed_generation;
  }
  version_ = state.get_version();
}

bool SegmentAttachment::is_behind_earlier_segments() const noexcept {
  const std::optional<StreamState> state = view_ ? std::optional(view_->read_last_state()) : std::nullopt;
  if (!state || !may_follow(*state)) return true;
  return is_in_known_session(*state) &&
         state->feed_mark.is_of_earlier_run(state->get_feed_position().next_sequence, feed_mark_);
}

void SegmentAttachment::reject_segment(const std::exception& error) noexcept {
  view_.reset();
  error_ = error.what();
}

std::string SegmentAttachment::describe_problem() const {
  if (!error_.empty() || view_) return error_;
  return "no segment: path=" + get_stream_path(directory_, stream_, ".segment") +
         "; check the stream name, and that this host's publisher or receiver runs";
}

}  // namespace furlong
