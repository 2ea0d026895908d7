#include "protocol/receiver/receiver.hpp"
#include "protocol/stage_samples.hpp"

#include "protocol/receiver/multicast_requester.hpp"
#include "protocol/receiver/peer_requester.hpp"
#include "protocol/status_message.hpp"

namespace furlong {
namespace {

using Method = EpochTransition::Method;

// A full window takes 7 ms to write, in which the live socket could overflow and cause the next hole. This is more than
// a batch holds, so the window shrinks even behind a backlog.
constexpr std::uint64_t kMaxReleaseCount = 2048;
constexpr std::uint64_t kInstallPartsPerWindow = 8;  // A default part takes 5 to 50 ms.
// After this time, probably no server that still runs has reached a snapshot's position.
constexpr std::int64_t kMaxSnapshotPendingNs = 250 * kMillisecondNs;
// A hole within this time of a backlog may be an overflow of this host's own socket, which says nothing about its link.
constexpr std::int64_t kOverflowDelayNs = 20 * kMillisecondNs;
constexpr std::int64_t kMinBacklogAgeNs = 2 * kMillisecondNs;

std::unique_ptr<Requester> make_requester(const HostContext& context, ServerDirectory& servers,
                                          const QueueDelayEstimator& queue_delay) {
  if (context.config.transport == TransportKind::kUnicast)
    return std::make_unique<PeerRequester>(context, servers, queue_delay);
  return std::make_unique<MulticastRequester>(context, servers, queue_delay);
}

}  // namespace

Receiver::Receiver(const HostContext& context, SegmentWriter& writer, RacingWriter* race)
    : context_(context),
      writer_(writer),
      exclusive_writer_(writer),
      race_(race),
      decoder_(context.config, context.host_index, context.counters),
      servers_(context),
      prober_(context, servers_),
      queue_delay_(context.config.clock_drift_ppm),
      repair_requester_(make_requester(context, servers_, queue_delay_)),
      snapshot_requester_(make_requester(context, servers_, queue_delay_)),
      window_(context.config.get_reorder_window_size(), !context.config.shares_ports()),
      assembler_(writer),
      transition_(context, writer, servers_),
      epoch_(writer.get_state().epoch) {
  if (context.config.transport == TransportKind::kUnicast) shards_.emplace(context);
}

void Receiver::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  on_datagrams(batch, source, now_ns, [](const Message&) {});
}

void Receiver::on_fragments(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  shards_->on_fragments(batch, source, now_ns, [&](const DatagramBatch& datagrams, const Endpoint& origin) {
    on_datagrams(datagrams, origin, now_ns);
  });
  // One fragment fences the lower epochs out, so their publishers must learn of it even if no batch is ever complete.
  follow(shards_->get_epoch());
}

void Receiver::follow(const Epoch& epoch) noexcept {
  if (epoch <= epoch_) return;
  finish_install();
  epoch_ = epoch;
  highest_live_sequence_ = 0;
  publisher_address_ = 0;
  status_head_.reset();
  live_end_before_silence_.reset();
  heartbeat_sequence_ = unrepairable_end_ = 0;
  heartbeat_origin_ns_ = kNoTimeNs;
  feed_mark_ = {};
  window_.clear();
  prober_.reset();
  is_synchronized_ = false;
  assembler_.reset();
  repair_requester_->start_epoch();
  snapshot_requester_->start_epoch();
  catch_up_.cancel();
  link_backlog_.clear();
  queue_delay_.reset();
  live_monitor_.reset_origin_time();
  acquire_writer().commit();
  transition_.begin(epoch);
  context_.counters[Counter::kEpochChanges].add();
}

// The epoch record waits for an origin time of the new epoch, so that readers stay fresh across it.
void Receiver::continue_epoch(std::int64_t now_ns) noexcept {
  if (!transition_.reconcile_updates(window_)) return start_snapshot();
  if (!transition_.is_reconciled()) return;
  if (const StreamState& state = writer_.get_state(); state.epoch != epoch_) {
    const EpochStart& start = transition_.get_epoch_start();
    std::int64_t origin_time_ns = heartbeat_sequence_ <= state.next_sequence ? heartbeat_origin_ns_ : kNoTimeNs;
    for (const std::uint64_t sequence : {state.next_sequence - 1, state.next_sequence}) {
      if (sequence >= start.get_first_sequence() && window_.find_hole(sequence) != sequence) {
        // The time of a feed gap says nothing about the state before it.
        const TimedUpdate& held = window_.get_update(sequence);
        origin_time_ns =
            std::max(origin_time_ns,
                     held.update.kind == UpdateKind::kFeedGap ? start.times.first_origin_time_ns : held.origin_time_ns);
      }
    }
    // A feed gap can precede the publisher's first origin time.
    if (origin_time_ns == kNoTimeNs && window_.find_hole(state.next_sequence) == state.next_sequence) return;
    acquire_writer().continue_in_epoch(epoch_, start, prober_.get_estimator().get_bound(now_ns + kClockBoundHorizonNs),
                                       origin_time_ns);
  }
  finish_transition();
}

void Receiver::finish_transition() noexcept {
  conflicts_.clear_refusals();
  is_synchronized_ = true;
  write_feed_mark();
  is_clock_bound_changed_ = true;
  prober_.accelerate();
  context_.counters[Counter::kEpochCounter].set(epoch_.counter);
}

StatusMessage Receiver::describe_stream(std::int64_t now_ns) const noexcept {
  const StreamState& state = writer_.get_state();
  StatusMessage status = describe_segment(writer_.has_table() ? std::optional(state) : std::nullopt, {epoch_});
  const bool is_fresh = now_ns - (state.origin_time_ns + state.clock_bound.offset_ns) <= context_.config.max_age_ns;
  status.is_fresh = is_fresh ? 1 : 0;
  return status;
}

void Receiver::start_snapshot() noexcept {
  SegmentWriter& writer = acquire_writer();
  finish_install();
  is_synchronized_ = false;
  assembler_.reset();
  repair_requester_->finish_transfer();
  snapshot_requester_->reset();
  transition_.require_snapshot();
  if (!writer_.has_table()) return;
  writer.set_flags(kInLossFlag);
  writer.flush_table();
}

bool Receiver::skip_duplicate(std::span<const std::byte> datagram) noexcept {
  if (!is_synchronized_ || datagram.size() < sizeof(DataHeader)) return false;
  const auto header = read_unaligned<DataHeader>(datagram);
  const auto [begin, end] = get_data_range(datagram);
  if (header.header.type != MessageType::kLive || header.header.epoch != epoch_ ||
      end > std::min(writer_.get_state().next_sequence, highest_live_sequence_)) {
    return false;
  }
  if (header.update_count == 0) return false;
  // Origin times are lower bounds, and a repair from an earlier epoch has a loose one.
  if (header.base.origin_time_ns > writer_.get_state().origin_time_ns + context_.config.max_age_ns / 16) return false;
  context_.counters[Counter::kDuplicateDatagrams].add();
  return true;
}

void Receiver::measure_path(const DatagramBatch& batch, PathCounters& path) const noexcept {
  if (batch.bytes.size() < sizeof(DataHeader)) return;
  const auto header = read_unaligned<DataHeader>(batch.bytes);
  if (header.header.type != MessageType::kLive || header.header.epoch != epoch_) return;
  path.record_delivery(1 + (batch.bytes.size() - sizeof(DataHeader)) / kTypicalPackedUpdateSize,
                       !is_synchronized_ || header.base.origin_time_ns >=
                                                writer_.get_state().origin_time_ns - context_.config.max_age_ns);
}

void Receiver::handle_message(const Message& message, std::int64_t now_ns) noexcept {
  if (message.type == MessageType::kStatus) {
    on_status(message, now_ns);
    return;
  }
  if (message.type == MessageType::kProbe) {
    if (message.read<ProbeMessage>().purpose == ProbePurpose::kWitness) {
      StatusMessage status = describe_stream(now_ns);
      status.cookie = context_.get_cookie(message.host_index);
      context_.send_message(message.host_index, Port::kWriter, status);
    }
  }
  if (message.type > MessageType::kSnapshotChunk) return;

  if (message.epoch != epoch_) [[unlikely]] {
    if (message.epoch < epoch_) {
      context_.counters[Counter::kDatagramsOldEpoch].add();
      return;
    }
    follow(message.epoch);
  }
  if (message.type == MessageType::kLive) [[likely]] {
    on_live(DataMessage(message), now_ns);
  } else if (message.type == MessageType::kSnapshotChunk) {
    on_chunk(message, now_ns);
  } else {
    on_repair(DataMessage(message), message.host_index, now_ns);
  }
}

void Receiver::on_repair(const DataMessage& data, std::uint32_t host_index, std::int64_t now_ns) noexcept {
  const bool is_new = store_updates(data, now_ns);
  repair_requester_->on_items(host_index, data.get_range(), is_new, now_ns);
  if (!is_new) return;
  if (is_repairable()) last_recovery_ns_ = now_ns;
  snapshot_pending_ns_ = kMaxTimeNs;
  catch_up_.on_progress(data.get_range().get_size() * kTypicalPackedUpdateSize, now_ns);
}

bool Receiver::has_live_backlog(std::int64_t now_ns) const noexcept {
  return now_ns - live_drained_ns_ > kMinBacklogAgeNs + context_.config.idle_sleep_ns;
}

void Receiver::on_live(const DataMessage& data, std::int64_t now_ns) noexcept {
  const DataHeader& header = data.get_header();
  live_monitor_.on_live(header, now_ns);
  status_head_.reset();
  // What a status announced from here on is the sender's backlog, and a repair would send it over the link twice.
  if (const auto end = std::exchange(live_end_before_silence_, std::nullopt)) [[unlikely]]
    highest_live_sequence_ = std::clamp(header.first_sequence, *end, highest_live_sequence_);
  if (has_live_backlog(now_ns)) backlog_ns_ = now_ns;
  if (header.first_sequence > highest_live_sequence_ && live_drained_ns_ - backlog_ns_ > kOverflowDelayNs) {
    repair_requester_->on_live_loss();
    snapshot_requester_->on_live_loss();
  }
  queue_delay_.on_live_data(header.base.origin_time_ns, SenderDelay::from_flags(header.feed_flags),
                            std::min(live_drained_ns_, shards_ ? shards_->get_held_since_ns() : kMaxTimeNs), now_ns);
  if (header.publisher_address != publisher_address_ && header.publisher_address != 0) [[unlikely]] {
    publisher_address_ = header.publisher_address;
    const auto& hosts = context_.config.hosts;
    const auto host = std::ranges::find(hosts, publisher_address_, &HostConfig::address);
    if (host != hosts.end()) servers_.set_root(static_cast<std::uint32_t>(host - hosts.begin()), now_ns);
  }
  if (const ClockBound bound = prober_.get_estimator().get_bound(now_ns); bound.is_known()) {
    const std::int64_t age_ns = now_ns - (header.base.origin_time_ns + bound.offset_ns);
    if (age_ns < 0) [[unlikely]] {
      // Data from the future: a clock stopped or ran outside the drift limit, as when a virtual machine is suspended.
      context_.counters[Counter::kClockBoundResets].add();
      prober_.reset();
      is_clock_bound_changed_ = true;
    } else if (header.base.origin_time_ns != kNoTimeNs) {
      context_.counters[Counter::kApparentAgeNs].set(age_ns);
      sample_receipt(context_, header, bound.offset_ns, now_ns);
    }
  }
  if (data.get_range().is_empty()) {
    observe_heartbeat(header.first_sequence, header.base.origin_time_ns);
  } else {
    if (header.first_sequence < highest_live_sequence_) loss_reporter_.on_repeated_updates();
    observe_live_range(data.get_range());
    // A second copy may have a later origin time than the first.
    if (is_synchronized_ && data.get_range().end <= writer_.get_state().next_sequence) [[unlikely]] {
      observe_heartbeat(data.get_range().end, header.base.origin_time_ns);
    }
    store_updates(data, now_ns);
  }
}

void Receiver::observe_live_range(const Range& range) noexcept {
  if (range.begin > highest_live_sequence_ && highest_live_sequence_ != 0) [[unlikely]] {
    loss_reporter_.on_hole(range.begin - highest_live_sequence_);
    context_.counters[Counter::kLossEvents].add();
    context_.counters[Counter::kUpdatesMissed].add(range.begin - highest_live_sequence_);
  }
  highest_live_sequence_ = std::max(highest_live_sequence_, range.end);
}

void Receiver::observe_heartbeat(std::uint64_t next_sequence, std::int64_t origin_time_ns) noexcept {
  observe_live_range({next_sequence, next_sequence});
  if (origin_time_ns <= heartbeat_origin_ns_) return;
  heartbeat_sequence_ = next_sequence;
  heartbeat_origin_ns_ = origin_time_ns;
}

bool Receiver::race_updates(const DataMessage& data, std::int64_t now_ns) noexcept {
  const Range range = data.get_range();
  const std::uint64_t first_sequence = std::max(range.begin, writer_.get_state().next_sequence);
  if (first_sequence >= range.end) return false;
  const std::span<const TimedUpdate> updates = data.get_updates(first_sequence);
  renew_clock_bound(updates.data(), now_ns);
  const auto locate = [&](const RaceTerms&) { return std::optional(RaceInput{first_sequence}); };
  if (is_racing() && race_->append_updates(Racer::kOwner, locate, updates.size(),
                                           [&](std::uint64_t index) -> const TimedUpdate& { return updates[index]; })) {
    context_.counters[Counter::kDuplicateUpdates].add(first_sequence - range.begin);
    return true;
  }
  race_->stop_race();
  return false;
}

// Returns whether the message had any update that the host lacked.
bool Receiver::store_updates(const DataMessage& data, std::int64_t now_ns) noexcept {
  if (is_racing() && race_updates(data, now_ns)) return true;
  Range range = data.get_range();
  const std::uint64_t next_sequence = writer_.get_state().next_sequence;
  if (!is_synchronized_ || range.begin != next_sequence) [[unlikely]] {
    const bool is_early = !is_synchronized_ || range.begin > next_sequence;
    if (is_early && window_.insert(data, range, is_repairable() ? get_window_end() : kMaxSequence)) return true;
    range.begin = is_early ? range.end : std::min(range.end, next_sequence);
    context_.counters[Counter::kDuplicateUpdates].add(range.begin - data.get_range().begin);
    if (range.is_empty()) return false;
  }
  const std::span<const TimedUpdate> updates = data.get_updates(range.begin);
  renew_clock_bound(updates.empty() ? nullptr : updates.data(), now_ns);
  // An update is no older than its predecessor, whose other copy may have come with a later origin time.
  acquire_writer().append_updates(
      updates.size(), [updates, min_origin_ns = writer_.get_state().origin_time_ns](std::uint64_t index) {
        return TimedUpdateView{updates[index].update, std::max(updates[index].origin_time_ns, min_origin_ns)};
      });
  return true;
}

std::uint64_t Receiver::get_minimum_snapshot_sequence() const noexcept {
  const StreamState& state = writer_.get_state();
  // Half of the window is for the updates that precede the request, and half for those during the transfer.
  const std::uint64_t reachable = std::max(
      highest_live_sequence_ - std::min(highest_live_sequence_, window_.get_capacity() / 2), unrepairable_end_);
  if (state.epoch != epoch_) return std::max(reachable, transition_.get_minimum_snapshot_sequence());
  // A snapshot at the host's own sequence would not get it past the hole that it could not repair.
  return std::max(reachable, state.next_sequence + (writer_.has_table() ? 1 : 0));
}

void Receiver::on_chunk(const Message& message, std::int64_t now_ns) noexcept {
  assembler_.set_base(transition_.get_table_version());
  const StreamPosition position = message.read<ChunkHeader>().position;
  if (!is_entering_by(Method::kSnapshot) || installed_count_ != 0 || !transition_.accept_snapshot(position) ||
      !assembler_.add_chunk(message, get_minimum_snapshot_sequence())) {
    return;
  }
  last_recovery_ns_ = now_ns;
  snapshot_pending_ns_ = kMaxTimeNs;
  snapshot_requester_->on_items(message.host_index, get_chunk_range(message.bytes), true, now_ns);
  if (assembler_.is_complete()) install_snapshot();
}

// A large table takes longer than the live socket and the servers' rings last, so live data is read between the parts.
void Receiver::install_snapshot() noexcept {
  const std::span instruments = assembler_.get_instruments();
  if (const std::uint64_t end = installed_count_ + 1 + context_.config.reorder_window_updates / kInstallPartsPerWindow;
      end < instruments.size()) {
    acquire_writer().prepare_install(instruments.first(end), std::exchange(installed_count_, end),
                                     assembler_.get_user_values());
    is_install_step_due_ = false;
    return;
  }
  const StreamPosition position = assembler_.get_position().value_or(StreamPosition{});
  acquire_writer().install(position, assembler_.make_entries(), {}, kInLossFlag, transition_.get_epoch_start(),
                           assembler_.get_user_values(), std::exchange(installed_count_, 0));
  assembler_.reset();
  snapshot_requester_->finish_transfer();
  finish_transition();
  context_.counters[Counter::kSnapshotsInstalled].add();
}

void Receiver::on_status(const Message& message, std::int64_t now_ns) noexcept {
  const auto status = message.read<StatusMessage>();
  if (message.is_from_server && status.reason != StatusReason::kAnnouncement) {
    servers_.on_reply(message.host_index, status.cookie);
    if (message.epoch < epoch_ && is_synchronized_) servers_.prolong_failure(message.host_index, now_ns);
  }
  follow(message.epoch);
  // Only publishers' hosts originate this report and only the others repeat it, so it ends with its cause.
  if ((status.flags & kFeedConflictFlag) != 0 && context_.config.hosts[message.host_index].is_publisher &&
      !context_.get_host().is_publisher) {
    conflicts_.on_standby_conflict(now_ns);
  }
  repair_requester_->on_status(message.host_index, status, now_ns);
  snapshot_requester_->on_status(message.host_index, status, now_ns);
  if (status.reason == StatusReason::kProbeReply && prober_.on_reply(message, epoch_, now_ns)) {
    is_clock_bound_changed_ = true;
  }
  if (message.epoch != epoch_ || epoch_ == Epoch{}) return;
  if ((status.flags & kOriginFlag) != 0) servers_.set_root(message.host_index, now_ns);
  feed_mark_ = feed_mark_.merge(status.feed_mark);
  // This host's own server repeats the segment, which says nothing about the epoch.
  if (!is_synchronized_ && message.host_index != context_.host_index &&
      transition_.on_status(status, prober_.get_estimator().get_bound(now_ns), now_ns)) {
    if (transition_.get_method() == Method::kSnapshot) {
      start_snapshot();
    } else {
      observe_live_range({status.epoch_start.get_first_sequence(), status.epoch_start.get_first_sequence()});
      if (const ClockBound bound = transition_.convert_clock_bound(now_ns); bound.is_known()) prober_.add_bound(bound);
    }
  }
  if (is_entering_by(Method::kUndecided) && !transition_.is_awaiting_origin() &&
      message.host_index != context_.host_index)
    conflicts_.on_refused_status(now_ns);
  if (is_synchronized_) write_feed_mark();
  // Earlier, a status that overtook live datagrams would look like a loss. The root also has what its sender has yet
  // to send, and every plain host would ask for that by itself.
  const bool may_be_unsent =
      message.is_from_server && (status.flags & kOriginFlag) != 0 && !context_.get_host().is_recovery;
  // Forwarded data waits in other queues than a status does, and on other hosts.
  const std::int64_t min_silence_ns =
      shards_ && shards_->get_last_arrival_ns() != kNoTimeNs
          ? get_max_forwarding_delay_ns(context_.config) + queue_delay_.get_last_delay_ns()
          : 0;
  if ((may_be_unsent ? live_monitor_.is_long_silent(live_drained_ns_) : live_monitor_.is_silent(live_drained_ns_)) &&
      live_monitor_.is_silent(live_drained_ns_, min_silence_ns))
    status_head_ = std::max(status_head_, std::optional(std::pair(status.next_sequence, status.origin_time_ns)));
  if (live_monitor_.on_status(status.origin_time_ns, live_drained_ns_)) {
    for (const std::size_t index : {0, 1})
      find_path(context_.counters, PathKind::kReceivedGroup, index).expected_count.add();
  }
  // That data takes a hop more than a server's status, which would otherwise make its whole backlog a hole.
  if (shards_ && !message.is_from_server && status.reason == StatusReason::kAnnouncement &&
      (status.flags & kOriginFlag) != 0) {
    live_monitor_.on_epoch_start(now_ns);
  }
  if (message.is_from_server && status.next_sequence >= assembler_.get_minimum_sequence()) {
    snapshot_pending_ns_ = kMaxTimeNs;
  } else if (status.reason == StatusReason::kPending) {
    snapshot_pending_ns_ = std::min(snapshot_pending_ns_, now_ns);
  }
}

void Receiver::abandon_repairs(std::int64_t now_ns) noexcept {
  unrepairable_end_ = find_hole() + 1;
  const Range hole = window_.get_held().find_first_hole({find_hole(), kMaxSequence});
  const bool is_queue_too_long = hole.get_size() < servers_.get_max_ring_slots() / 2 &&
                                 queue_delay_.is_within_two_delays(window_.get_update(hole.end).origin_time_ns, now_ns);
  snapshot_requester_->on_repair_refused(is_queue_too_long, now_ns);
  start_snapshot();
}

void Receiver::finish_batch(std::int64_t now_ns) noexcept {
  if (is_entering_by(Method::kRepair)) [[unlikely]]
    continue_epoch(now_ns);
  if (is_synchronized_) write_in_order(now_ns);
}

bool Receiver::on_live_socket_drained(std::int64_t now_ns) noexcept {
  live_drained_ns_ = now_ns;
  is_install_step_due_ = true;
  if (shards_) {
    shards_->release_batches(now_ns, [&](const DatagramBatch& batch, const Endpoint& source) {
      on_datagrams(batch, source, std::max(now_ns, shards_->get_last_arrival_ns()));
    });
  }
  if (const auto head = std::exchange(status_head_, std::nullopt)) [[unlikely]] {
    if (shards_ && !live_end_before_silence_) live_end_before_silence_ = highest_live_sequence_;
    observe_heartbeat(head->first, head->second);
    finish_batch(now_ns);
  }
  return write_held_updates(now_ns);
}

bool Receiver::write_held_updates(std::int64_t now_ns) noexcept {
  if (!has_writable_updates()) return false;
  write_in_order(now_ns);
  catch_up_.on_progress(0, now_ns);
  return true;
}

// The clocks also drifted since an old update's origin, so its bound must hold as far back as it holds ahead.
void Receiver::renew_clock_bound(const TimedUpdate* next_update, std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  const ClockBound bound = prober_.get_estimator().get_bound(now_ns);
  const std::int64_t origin_ns = std::max(state.origin_time_ns, next_update ? next_update->origin_time_ns : kNoTimeNs);
  const std::int64_t age_ns = bound.is_known() && origin_ns != kNoTimeNs ? now_ns - bound.offset_ns - origin_ns : 0;
  const bool is_extended = state.clock_bound.valid_until_ns > now_ns + kClockBoundHorizonNs;
  const bool is_old = age_ns > kClockBoundHorizonNs && (next_update != nullptr || is_extended);
  const std::int64_t horizon_ns = is_old ? 2 * std::min(age_ns, 600 * kSecondNs) : kClockBoundHorizonNs;
  const bool is_expired = state.clock_bound.is_known() && now_ns > state.clock_bound.valid_until_ns;
  if (std::exchange(is_clock_bound_changed_, false) || is_expired || is_old != is_extended)
    acquire_writer().set_clock_bound(prober_.get_estimator().get_bound(now_ns + horizon_ns));
}

std::uint64_t Receiver::get_flags(std::int64_t now_ns) const noexcept {
  return (is_recovering() ? kInLossFlag : 0) |
         (conflicts_.has_conflict(live_monitor_.is_silent(live_drained_ns_), now_ns) ? kFeedConflictFlag : 0) |
         live_monitor_.get_flags(live_drained_ns_, [&] {
           // A gateway repeats its last heartbeat when the publisher is silent, so only the path from it can be.
           return context_.config.is_relayed || servers_.are_all_silent(now_ns);
         });
}

void Receiver::write_heartbeat() noexcept {
  const StreamState& state = writer_.get_state();
  const auto is_due = [&] {
    return heartbeat_sequence_ <= state.next_sequence && heartbeat_origin_ns_ > state.origin_time_ns;
  };
  const auto locate = [&](const RaceTerms&) {
    return std::optional(RaceInput{state.next_sequence, heartbeat_origin_ns_});
  };
  if (!is_due() || (is_racing() && race_->append_heartbeat(Racer::kOwner, locate, 1))) return;
  if (SegmentWriter& writer = acquire_writer(); is_due()) writer.append_heartbeat(heartbeat_origin_ns_);
}

void Receiver::write_in_order(std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  if (race_ != nullptr) race_->adopt_records();
  renew_clock_bound(has_writable_updates() ? &window_.get_update(state.next_sequence) : nullptr, now_ns);
  if (!window_.get_held().is_empty()) window_.release(acquire_writer(), kMaxReleaseCount);
  write_heartbeat();
  if (get_flags(now_ns) != state.flags) acquire_writer().set_flags(get_flags(now_ns));
  if (!is_racing()) {
    acquire_writer().commit();
    if (race_ != nullptr && !is_recovering() && window_.get_held().is_empty())
      race_->try_start_race(std::nullopt, prober_.get_estimator());
  }
  context_.counters[Counter::kSequence].set(state.next_sequence - 1);
}

// A paced transfer can outlast both the reorder window and the servers' rings.
void Receiver::poll_repairs(std::int64_t now_ns) noexcept {
  const std::uint64_t hole = find_hole();
  // Rounding keeps the requests large while the window advances.
  const std::uint64_t end = get_window_end() & ~(context_.config.get_reorder_window_size() / 4 - 1);
  const std::uint64_t known_end =
      is_repairable() || !assembler_.has_all_instruments()
          ? highest_live_sequence_
          : std::max(highest_live_sequence_, assembler_.get_position().value_or(StreamPosition{}).next_sequence);
  // With unicast, the link has no room for a second copy of the live data.
  if (shards_ || repair_requester_->is_paced() || !is_repairable()) window_.retain_from(get_first_unwritten_sequence());
  if (hole >= std::min(end, known_end)) return repair_requester_->finish_transfer();
  if (repair_requester_->is_unavailable(hole, now_ns)) return abandon_repairs(now_ns);
  Transfer transfer{{{.type = MessageType::kRepairRequest, .epoch = epoch_}},
                    window_.get_held(),
                    {hole, std::min(end, known_end)},
                    kTypicalPackedUpdateSize,
                    known_end,
                    !catch_up_.is_active()};
  repair_requester_->poll(transfer, now_ns);
}

void Receiver::request_chunks(std::int64_t now_ns) noexcept {
  const bool has_chunk = assembler_.get_position().has_value();
  Transfer transfer{
      {.header = {.type = MessageType::kSnapshotRequest, .epoch = epoch_},
       .minimum_sequence = has_chunk ? assembler_.get_minimum_sequence() : get_minimum_snapshot_sequence(),
       .base = assembler_.get_base()},
      assembler_.get_received(),
      has_chunk ? assembler_.get_expected() : Range{0, context_.config.max_instruments},
      kTypicalEncodedStateSize + context_.config.user_kind_count * sizeof(UserValue) +
          detail::get_book_row_size(context_.config.book_depth)};
  snapshot_requester_->poll(transfer, now_ns);
}

void Receiver::poll_snapshot(std::int64_t now_ns) noexcept {
  assembler_.set_base(transition_.get_table_version());
  // A chunk below the applied updates is of no use, and the window extends at three quarters.
  const std::uint64_t window_size = context_.config.get_reorder_window_size();
  assembler_.apply_updates(window_, highest_live_sequence_ - std::min(highest_live_sequence_, window_size / 8 * 5));
  if (assembler_.is_complete() && (installed_count_ == 0 || is_install_step_due_)) install_snapshot();
  if (is_synchronized_) return finish_batch(now_ns);
  if (assembler_.is_refuted()) {
    context_.counters[Counter::kSnapshotsRefused].add();
    return start_snapshot();
  }
  // Repairs have precedence on a saturated link, because a server's ring soon loses an update. Under steady loss they
  // never end, so only an old hole counts.
  if (!assembler_.has_all_entries() &&
      (!repair_requester_->is_paced() || find_hole() + window_size / 16 > highest_live_sequence_))
    request_chunks(now_ns);
  const std::optional<StreamPosition>& position = assembler_.get_position();
  if (!position) return repair_requester_->finish_transfer();
  const bool has_lost_updates =
      assembler_.get_next_sequence() < position->next_sequence && highest_live_sequence_ > get_window_end();
  if (has_lost_updates || now_ns - snapshot_pending_ns_ > kMaxSnapshotPendingNs) return start_snapshot();
  poll_repairs(now_ns);
}

std::uint64_t Receiver::get_missing_size() const noexcept {
  std::uint64_t missing_size = 0;
  window_.get_held().visit_holes({find_hole(), std::max(find_hole(), highest_live_sequence_)}, [&](const Range& hole) {
    missing_size += hole.get_size() * kTypicalPackedUpdateSize;
  });
  return missing_size;
}

// A snapshot in transfer needs repairs too, and then starts again.
void Receiver::check_link_backlog(std::int64_t now_ns) noexcept {
  link_backlog_.record_head(highest_live_sequence_, live_monitor_.get_arrival_ns());
  if ((is_repairable() || (assembler_.get_position() && installed_count_ == 0)) &&
      link_backlog_.is_overdue(find_hole(), servers_.get_min_round_trip_ns(), now_ns) &&
      get_missing_size() > writer_.get_state().instrument_count * kTypicalEncodedStateSize) {
    unrepairable_end_ = highest_live_sequence_;
    start_snapshot();
  }
}

// If the link or this host is too slow for the backlog, a snapshot ends the outage sooner.
void Receiver::check_catch_up(std::int64_t now_ns) noexcept {
  const bool is_beyond_window =
      highest_live_sequence_ > get_first_unwritten_sequence() + context_.config.get_reorder_window_size();
  if (!is_repairable() || !(is_beyond_window || repair_requester_->is_paced())) return catch_up_.cancel();
  // A multicast host's first request is unlimited, and would fill a narrow link's queue for nothing.
  if (!shards_ && highest_live_sequence_ > std::max(get_window_end(), get_first_unwritten_sequence() +
                                                                          context_.config.retained_feed_updates))
    return start_snapshot();
  std::uint64_t missing_size = get_missing_size();
  if (missing_size <= writer_.get_state().instrument_count * kTypicalEncodedStateSize) {
    if (!is_beyond_window) return catch_up_.cancel();
    missing_size = 0;
  }
  // With multicast, only an overrun link starts the pacing, and then causes the pauses too.
  if (!shards_ && repair_requester_->is_paced()) catch_up_.on_progress(0, now_ns);
  if (!catch_up_.check_progress(missing_size, servers_.get_idle_round_trip_ns(), now_ns)) start_snapshot();
}

void Receiver::poll(std::int64_t now_ns) noexcept {
  servers_.update_hosts(context_);  // The requesters use the indexes of the current host list.
  if (race_ != nullptr) race_->adopt_records();
  if (context_.counters[Counter::kFeedConflict].get() != 0) conflicts_.on_standby_conflict(now_ns);  // Its own process.
  if (is_synchronized_ && writer_.get_state().flags != get_flags(now_ns)) write_in_order(now_ns);
  if (!is_synchronized_ && writer_.has_table()) {
    acquire_writer().set_flags((writer_.get_state().flags & ~kFeedConflictFlag) |
                               (get_flags(now_ns) & kFeedConflictFlag));
    acquire_writer().commit();
  }
  if (context_.config.is_link()) check_link_backlog(now_ns);
  check_catch_up(now_ns);
  window_.free_unused_memory();
  if (is_repairable()) {
    poll_repairs(now_ns);
  } else if (is_entering_by(Method::kUndecided)) {
    transition_.poll(now_ns);
  } else if (epoch_ != Epoch{}) {
    poll_snapshot(now_ns);
  }
  // Age that a queue explains is no reason to probe more often.
  prober_.poll(epoch_, is_synchronized_ || transition_.is_awaiting_origin(),
               writer_.get_state().origin_time_ns + queue_delay_.get_total_delay_ns(now_ns), now_ns);
  loss_reporter_.poll(epoch_, servers_.get_root(), highest_live_sequence_,
                      queue_delay_.get_delay_ns(now_ns) >= QueueDelayEstimator::kMaxNoiseNs, now_ns);
}

}  // namespace furlong
