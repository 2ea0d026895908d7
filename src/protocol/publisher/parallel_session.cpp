#include "protocol/publisher/parallel_session.hpp"

namespace furlong {
namespace {

// The check reads both tables, which delays the standby's own readers.
constexpr std::int64_t kCheckIntervalNs = 5 * kMillisecondNs;
// A feed that has only heartbeats for this long has probably missed the stream's last updates.
constexpr std::int64_t kCatchUpTimeoutNs = 150 * kMillisecondNs;
// A feed that has advanced within this time is still catching up. Waiting for it costs no field.
constexpr std::int64_t kMinQuietNs = 50 * kMillisecondNs;

}  // namespace

std::pair<std::int64_t, std::int64_t> ParallelSession::find_progress(std::int64_t now_ns) noexcept {
  if (are_both_replays()) {
    return {static_cast<std::int64_t>(standby_.get_feed_position().next_sequence),
            static_cast<std::int64_t>(get_stream_position().next_sequence)};
  }
  if (!is_replay_session(standby_.get_feed_position().session_id)) floor_.allocate_table(writer_);
  if (is_parallel()) progress_.sample_stream(now_ns);
  progress_.sample_feed(now_ns);
  return {progress_.get_own_time_ns(), progress_.get_stream_mark().max_time_ns};
}

FeedPosition ParallelSession::get_stream_position() const noexcept {
  const StreamState& state = writer_.get_state();
  const bool is_report_ahead = reported_epoch_ == state.epoch
                                   ? is_earlier(state.get_feed_position(), reported_position_)
                                   : reported_epoch_ > state.epoch;
  const bool is_report_later = is_report_ahead && are_replays_of_one_input(standby_.get_feed_position().session_id,
                                                                           reported_position_.session_id);
  return is_report_later ? reported_position_ : state.get_feed_position();
}

std::uint64_t ParallelSession::get_resume_sequence() const noexcept {
  const FeedPosition stream = get_stream_position();
  const std::uint64_t own_id = standby_.get_feed_position().session_id;
  if (own_id == stream.session_id || !are_replays_of_one_input(own_id, stream.session_id)) return 0;
  const bool has_advanced = writer_.get_state().clock_bound.is_known() && start_ns_ < get_data_time_ns();
  return has_advanced || !is_new_run_ ? stream.next_sequence : 0;
}

// Any other feed that started after the stream's last data is its successor, and has nothing to catch up with.
bool ParallelSession::is_parallel() const noexcept {
  if (get_resume_sequence() != 0) return true;
  const StreamState& state = writer_.get_state();
  const std::uint64_t own_id = standby_.get_feed_position().session_id;
  return writer_.has_table() && state.feed_session_id != own_id && is_private_session(state.feed_session_id | own_id) &&
         start_ns_ < get_data_time_ns();
}

std::int64_t ParallelSession::get_data_time_ns() const noexcept {
  const StreamState& state = writer_.get_state();
  return state.clock_bound.is_known() ? state.origin_time_ns + state.clock_bound.offset_ns : kMaxTimeNs;
}

template <typename Visit>
void ParallelSession::visit_older_fields(Visit visit) noexcept {
  const std::int64_t stream_time_ns = progress_.get_stream_mark().max_time_ns;
  // A table has no time for a status, so only one that arrived after the stream's last data counts as newer.
  std::fill(has_new_status_.begin(), has_new_status_.end(), false);
  const RetainedFeed& feed = standby_.get_retained_feed();
  for (Range range = feed.get_indexes(); !range.is_empty(); --range.end) {
    const RetainedFeed::Entry& entry = feed.get_entry(range.end - 1);
    const std::int64_t time_ns = entry.update.source_time_ns;
    if (entry.origin_time_ns <= get_data_time_ns() && time_ns <= stream_time_ns) break;
    if (entry.update.kind == UpdateKind::kStatus && time_ns >= stream_time_ns)
      has_new_status_[entry.update.instrument_id] = true;
  }
  if (is_parallel()) floor_.copy_stream(writer_);
  const StateTable& table = standby_.apply_pending_updates();
  for (std::uint32_t own_id = 0; own_id < table.get_entries().size(); ++own_id) {
    const std::uint8_t fields = floor_.find_older_fields(table, own_id, progress_, has_new_status_[own_id]);
    if (fields != 0) visit(own_id, fields);
  }
}

bool ParallelSession::admit_updates(std::span<const Update> updates, std::int64_t now_ns) noexcept {
  if (progress_.is_behind() && !progress_.lacks_event() && progress_.is_tail_timed_out(now_ns) &&
      std::ranges::any_of(updates, is_market_event)) {
    forget_stream();
    return true;
  }
  const std::int64_t quiet_start_ns = std::max(floor_start_ns_, progress_.get_own_event_arrival_ns());
  if (!floor_.admit_updates(updates, writer_, quiet_start_ns, now_ns)) {
    progress_change_ns_ = now_ns;
    return false;
  }
  if (!floor_.is_set()) forget_stream();
  return true;
}

bool ParallelSession::has_older_field() noexcept {
  bool is_found = false;
  visit_older_fields([&](std::uint32_t /*instrument_id*/, std::uint8_t /*fields*/) { is_found = true; });
  return is_found;
}

bool ParallelSession::should_await_feed(std::int64_t now_ns) noexcept {
  if (now_ns - progress_.get_own_event_arrival_ns() < kMinQuietNs) return true;
  if (now_ns - progress_change_ns_ >= kCatchUpTimeoutNs) return false;
  return floor_.is_set() || has_older_field();
}

bool ParallelSession::prepare_takeover(bool is_stream_silent, std::int64_t now_ns) noexcept {
  if (!is_parallel() && !floor_.is_set()) return true;
  const auto progress = find_progress(now_ns);
  if (is_replay_session(standby_.get_feed_position().session_id)) return progress.first >= progress.second;
  // Any other tail only repeats the values of events that its feed has to reach anyway.
  if (progress_.has_later_tail() &&
      (progress_.has_loss_in_tail() ||
       (!progress_.is_behind() && !progress_.has_other_clock_in_tail(now_ns) && has_older_field()))) {
    progress_.adopt_tail(now_ns);
    progress_.sample_feed(now_ns);
  }
  if (progress_.is_behind()) {
    if (now_ns < next_check_ns_) return false;
    next_check_ns_ = now_ns + kCheckIntervalNs;
    if (std::exchange(checked_progress_, progress) != progress || !is_stream_silent) progress_change_ns_ = now_ns;
    if (should_await_feed(now_ns)) return false;
  }
  visit_older_fields([&](std::uint32_t instrument_id, std::uint8_t fields) {
    standby_.apply_pending_updates().apply(std::array{make_invalidation(instrument_id, 0, fields)});
  });
  if (is_parallel()) floor_start_ns_ = now_ns;
  progress_.is_behind() ? floor_.set_mark(progress_.make_floor_mark()) : forget_stream();
  return true;
}

}  // namespace furlong
