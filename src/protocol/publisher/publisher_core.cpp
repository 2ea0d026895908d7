#include "protocol/publisher/publisher_core.hpp"

#include <utility>

#include "protocol/status_message.hpp"

namespace furlong {
namespace {

// Reading a whole table delays the standby's own readers, so a lossy feed must not cause one copy for each gap.
constexpr std::int64_t kResynchronizationIntervalNs = 100 * kMillisecondNs;
// A request that no standby took up must not surprise one that starts later.
constexpr std::int64_t kHandoverTimeoutNs = kSecondNs;
// A held gap only delays the report that nothing is valid. After one that no standby could avoid, the next ones are
// probably upstream of both too. The hold must outlast a round trip, which a usable max_age does.
constexpr std::int64_t kMinGapHoldNs = 10 * kMillisecondNs;
constexpr std::int64_t kMaxGapHoldNs = 50 * kMillisecondNs;
constexpr std::int64_t kGapHoldIntervalNs = 200 * kMillisecondNs;
// Slots bypass the cache, so the comparison reads them in batches that overlap the misses.
constexpr std::uint64_t kComparisonBatchSize = 256;
constexpr std::int64_t kComparisonIntervalNs = kMillisecondNs;
// A feed gap after a grant costs an epoch, so a lossy feed gets no grant.
constexpr std::int64_t kGrantDelayNs = 2 * kSecondNs;

}  // namespace

PublisherCore::PublisherCore(const HostContext& context, SegmentWriter& writer, Options options, std::int64_t now_ns)
    : context_(context),
      writer_(writer),
      options_(std::move(options)),
      decoder_(context.config, context.counters),
      receiver_(context, writer),
      policy_(context, receiver_),
      standby_(context.config, writer, options_.first_sequence),
      mirror_(context.config, standby_, writer),
      admission_(context.config, context.counters, *this),
      session_(context, writer, receiver_.get_feed_floor(), standby_, admission_),
      heartbeat_interval_ns_(std::min(context.config.max_age_ns / 8, kMillisecondNs)),
      clock_shift_(context.config.clock_drift_ppm) {
  if (is_sole() && std::ranges::count_if(context.config.hosts, &HostConfig::is_recovery) > 1) {
    listening_end_ns_ = now_ns + get_election_timeout_ns(context.config);
  }
}

void PublisherCore::start_session(std::uint64_t session_id) noexcept {
  const FeedPosition position = is_writing_ ? writer_.get_state().get_feed_position() : standby_.get_feed_position();
  session_.start_session(session_id, position.next_sequence != 1);
  standby_.start_session(session_id);
  mirror_.reset();
  is_writing_ = false;
  held_gap_.reset();
  feed_arrival_ns_ = kNoTimeNs;
}

void PublisherCore::apply_gap(const Update& feed_gap, std::int64_t origin_time_ns) noexcept {
  const bool is_first = session_.note_first_arrival(origin_time_ns);
  // A standby that starts in mid-session has missed nothing that the stream lacks.
  if (!is_first || session_.has_predecessor() || is_sole()) context_.counters[Counter::kFeedGaps].add();
  if (is_first && is_active_) start_epoch(origin_time_ns);
  if (held_gap_) write_held_gap();
  if (is_writing_ && (is_sole() || origin_time_ns < next_gap_hold_ns_)) {
    revoke_mirror_grant(origin_time_ns);
    write_updates({&feed_gap, 1}, origin_time_ns);
    return;
  }
  if (std::exchange(is_writing_, false)) {
    held_gap_ = feed_gap;
    held_gap_ns_ = origin_time_ns;
    writer_.set_flags(kOriginFlag | kHandoverFlag | kInLossFlag);
    writer_.commit();
    standby_.restart_from_segment();
  }
  standby_.apply_gap(feed_gap);
}

void PublisherCore::apply_updates(std::uint64_t /*first_sequence*/, std::span<const Update> updates,
                                  std::int64_t origin_time_ns) noexcept {
  if (!is_writing_) [[unlikely]] {
    has_feed_update_ = has_feed_update_ || !updates.empty();
    session_.note_first_arrival(origin_time_ns);
    if (is_sole() && !is_active_) session_.adopt_restart_count(true);
    // A sole publisher's first message is delivered, unless it must first be compared with the segment.
    const bool is_new_session =
        !writer_.has_table() || writer_.get_state().feed_session_id != standby_.get_feed_position().session_id;
    if (is_active_ ? !held_gap_ : is_sole() && is_new_session && !session_.is_below_floor(origin_time_ns))
      start_epoch(origin_time_ns);
    if (held_gap_ && !standby_.can_write_later(updates.size())) write_held_gap();
  }
  feed_arrival_ns_ = std::max(feed_arrival_ns_, origin_time_ns);
  if (is_writing_) [[likely]] {
    write_updates(updates, origin_time_ns);
    return;
  }
  standby_.apply_updates(updates, origin_time_ns);
  if (context_.config.has_standby_mirror()) mirror_updates(updates, origin_time_ns);
  if (is_sole()) static_cast<void>(try_take_over(origin_time_ns));
}

void PublisherCore::write_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
  if (updates.empty()) {
    if (origin_time_ns - writer_.get_state().origin_time_ns < heartbeat_interval_ns_) return;
    writer_.append_heartbeat(origin_time_ns);
  }
  writer_.append_updates(updates, origin_time_ns);
  writer_.commit();
  context_.counters[Counter::kUpdatesPublished].add(updates.size());
  context_.counters[Counter::kSequence].set(writer_.get_state().next_sequence - 1);
}

void PublisherCore::write_held_gap() noexcept {
  revoke_mirror_grant(held_gap_ns_);
  writer_.append_update(std::exchange(held_gap_, std::nullopt).value_or(Update{}), held_gap_ns_);
  writer_.set_flags(kOriginFlag);
  context_.counters[Counter::kUpdatesPublished].add(1 + standby_.write_retained_updates());
  writer_.commit();
  next_gap_hold_ns_ = held_gap_ns_ + kGapHoldIntervalNs;
  is_writing_ = true;
}

void PublisherCore::mirror_updates(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
  const StreamState& state = writer_.get_state();
  const bool is_in_epoch = is_following() && receiver_.is_synchronized() && clock_shift_epoch_ == state.epoch;
  const auto shift_ns =
      is_in_epoch ? mirror_.find_origin_shift_ns(clock_shift_.get_bound(arrival_time_ns)) : std::nullopt;
  is_mirroring_ = shift_ns.has_value();
  context_.counters[Counter::kIsMirroring].set(is_mirroring_ ? 1 : 0);
  if (!shift_ns) return;
  receiver_.write_own_copy(arrival_time_ns, [&, origin_shift_ns = *shift_ns] {
    context_.counters[Counter::kUpdatesMirrored].add(mirror_.write_updates(updates, arrival_time_ns, origin_shift_ns));
    const std::int64_t origin_time_ns = arrival_time_ns + origin_shift_ns;
    if (origin_time_ns - state.origin_time_ns >= heartbeat_interval_ns_) writer_.append_heartbeat(origin_time_ns);
  });
}

// A standby may have given the gap's number to an update, so the gap starts an epoch that continues this one.
void PublisherCore::revoke_mirror_grant(std::int64_t now_ns) noexcept {
  next_grant_ns_ = now_ns + kGrantDelayNs;
  const StreamState& state = writer_.get_state();
  if (granted_epoch_ != state.epoch) return;
  EpochStart start = state.epoch_start;
  std::shift_right(start.continuations.begin(), start.continuations.end(), 1);
  start.continuations[0] = {state.epoch, state.next_sequence};
  start.times.first_origin_time_ns = state.origin_time_ns;
  start.times.clock_shift_ns = 0;
  allocate_epoch();
  writer_.set_flags(state.flags & ~kMirrorGrantFlag);
  writer_.continue_in_epoch(highest_epoch_, start, kOwnClockBound, start.times.first_origin_time_ns);
}

// Other hosts also advance through the mirror, so only the active publisher's own datagrams show that it runs.
void PublisherCore::on_live_data(const Message& message, std::int64_t now_ns) noexcept {
  const DataMessage data(message);
  if (data.get_header().publisher_address == 0 || !is_following() || !receiver_.is_synchronized() ||
      message.epoch != clock_shift_epoch_ || message.epoch != writer_.get_state().epoch) {
    return;
  }
  mirror_.on_stream_data(data);
  StreamState published = writer_.get_state();
  published.next_sequence = data.get_range().end;
  published.origin_time_ns = data.get_header().base.origin_time_ns;
  published.flags = kOriginFlag;
  if (published.origin_time_ns != kNoTimeNs) clock_shift_.add_sample(now_ns, 2 * now_ns - published.origin_time_ns, 0);
  if (is_mirroring_) policy_.on_stream_status(describe_segment(published, {}), get_standby_status(now_ns), now_ns);
}

void PublisherCore::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  const auto on_message = [&](const Message& message) {
    if (message.type == MessageType::kStatus) on_status(message, now_ns);
    if (message.type == MessageType::kLive && context_.config.has_standby_mirror()) on_live_data(message, now_ns);
  };
  if (!is_following()) {
    bool has_message = false;
    decoder_.visit_messages(batch, source, [&](const Message& message) {
      has_message = true;
      on_message(message);
    });
    if (!has_message || highest_epoch_ <= std::max(writer_.get_state().epoch, receiver_.get_epoch())) return;
    if (is_active_) step_down(now_ns);
    is_awaiting_feed_ = false;
    receiver_.follow(highest_epoch_);
  }
  receiver_.on_datagrams(batch, source, now_ns, on_message);
  measure_clock_shift(now_ns);
}

void PublisherCore::on_status(const Message& message, std::int64_t now_ns) noexcept {
  const auto status = message.read<StatusMessage>();
  highest_epoch_ = std::max({highest_epoch_, message.epoch, status.highest_epoch});
  // Another host's announcement does not show that this one can reach it.
  if (message.host_index == context_.host_index || status.reason != StatusReason::kAnnouncement) {
    policy_.on_host_heard(message.host_index, now_ns);
  }
  if ((status.flags & kMirrorGrantFlag) != 0 && message.epoch == receiver_.get_epoch()) mirror_.on_grant(status);
  if (!is_active_) policy_.on_stream_status(status, get_standby_status(now_ns), now_ns);
}

// The publisher's clock had passed the newest origin time when that reached this host.
void PublisherCore::measure_clock_shift(std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  if (std::exchange(clock_shift_epoch_, state.epoch) != state.epoch) clock_shift_.reset();
  if (state.origin_time_ns == kNoTimeNs) return;
  const std::int64_t shift_ns = state.origin_time_ns - now_ns;
  clock_shift_.add_sample(now_ns, now_ns - shift_ns, 0);
}

void PublisherCore::poll(std::int64_t now_ns) noexcept {
  if (is_active_) {
    poll_active(now_ns);
  } else {
    poll_standby(now_ns);
  }
}

void PublisherCore::poll_active(std::int64_t now_ns) noexcept {
  const std::int64_t hold_ns = std::clamp(context_.config.max_age_ns, kMinGapHoldNs, kMaxGapHoldNs);
  if (held_gap_ && now_ns - held_gap_ns_ >= hold_ns) write_held_gap();
  if (held_gap_) return;
  const bool is_granted = context_.config.has_standby_mirror() && now_ns >= next_grant_ns_;
  if (is_granted) granted_epoch_ = writer_.get_state().epoch;
  writer_.set_flags(kOriginFlag | (now_ns < handover_end_ns_ ? kHandoverFlag : 0) |
                    (is_granted ? kMirrorGrantFlag : 0));
  writer_.commit();
}

void PublisherCore::request_handover(std::int64_t now_ns) noexcept {
  if (!is_active_) return;
  handover_end_ns_ = now_ns + kHandoverTimeoutNs;
  poll_active(now_ns);
}

void PublisherCore::poll_standby(std::int64_t now_ns) noexcept {
  if (is_following()) receiver_.poll(now_ns);
  if (!session_.has_message() || is_sole()) return;
  if (now_ns >= next_comparison_ns_) {
    next_comparison_ns_ = now_ns + kComparisonIntervalNs;
    session_.adopt_restart_count(false);
    standby_.compare_with_stream(1);
    session_.measure_feed_lag(now_ns);
    if (standby_.can_resynchronize() && now_ns >= next_table_read_ns_) {
      next_table_read_ns_ = now_ns + kResynchronizationIntervalNs;
      standby_.resynchronize_from_segment();
    }
  } else {
    standby_.compare_with_stream(kComparisonBatchSize);
  }
  const StandbyStatus status = get_standby_status(now_ns);
  is_awaiting_feed_ = policy_.is_takeover_due(status, now_ns) && !try_take_over(now_ns);
  is_standby_ready_ = !is_active_ && policy_.is_ready(status, now_ns);
  context_.counters[Counter::kIsStandbyReady].set(is_standby_ready_ ? 1 : 0);
}

StandbyStatus PublisherCore::get_standby_status(std::int64_t now_ns) const noexcept {
  StandbyStatus status = session_.get_standby_status(now_ns);
  status.feed_arrival_ns = feed_arrival_ns_;
  status.is_mirroring = is_mirroring_;
  return status;
}

bool PublisherCore::try_take_over(std::int64_t now_ns) noexcept {
  if (!session_.prepare_takeover(now_ns)) return false;
  start_epoch(now_ns);
  return true;
}

void PublisherCore::allocate_epoch() noexcept {
  const std::uint64_t highest_counter = std::max(highest_epoch_.counter, receiver_.get_epoch().counter);
  const std::uint64_t counter = std::max(highest_counter + 1, options_.get_wall_time_ms());
  highest_epoch_ = {counter, derive_secret(~context_.random_seed, counter)};
  context_.counters[Counter::kEpochCounter].set(counter);
}

void PublisherCore::start_epoch(std::int64_t now_ns) noexcept {
  allocate_epoch();
  const StreamState& state = writer_.get_state();
  EpochStart start = session_.make_epoch_start();
  if (!is_active_ && standby_.can_continue()) {
    const FeedPosition position = state.get_feed_position();
    start.continuations = state.epoch_start.continuations;
    std::shift_right(start.continuations.begin(), start.continuations.end(), 1);
    start.continuations[0] = {state.epoch, state.next_sequence};
    start.times.first_origin_time_ns =
        position == standby_.get_feed_position()
            ? feed_arrival_ns_
            : standby_.get_retained_feed().get_update(position.next_sequence).origin_time_ns;
    if (clock_shift_epoch_ == state.epoch) start.times.clock_shift_ns = clock_shift_.get_bound(now_ns).offset_ns;
    writer_.continue_in_epoch(highest_epoch_, start, kOwnClockBound, start.times.first_origin_time_ns);
    writer_.set_flags(kOriginFlag);
    context_.counters[Counter::kUpdatesPublished].add(standby_.write_retained_updates());
  } else {
    if (standby_.can_resynchronize()) standby_.resynchronize_from_segment();
    receiver_.get_feed_floor().on_install(session_.get_candidate(now_ns), now_ns);
    standby_.install_table(highest_epoch_, start);
  }
  if (feed_arrival_ns_ > state.origin_time_ns) writer_.append_heartbeat(feed_arrival_ns_);
  writer_.commit();
  if (!std::exchange(is_active_, true)) handover_end_ns_ = kNoTimeNs;
  is_writing_ = has_feed_update_ = true;
  is_mirroring_ = false;
  context_.counters[Counter::kIsMirroring].set(0);
  context_.counters[Counter::kIsActive].set(1);
  context_.counters[Counter::kTakeovers].add();
}

void PublisherCore::step_down(std::int64_t now_ns) noexcept {
  if (!held_gap_ && now_ns >= handover_end_ns_) policy_.on_displacement(now_ns);
  writer_.set_flags(writer_.get_state().flags & kInLossFlag);  // Stops the sender.
  writer_.commit();
  if (std::exchange(is_writing_, false)) standby_.restart_from_segment();
  held_gap_.reset();
  is_active_ = false;
  context_.counters[Counter::kIsActive].set(0);
  context_.counters[Counter::kStepDowns].add();
}

}  // namespace furlong
