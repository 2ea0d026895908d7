#include "protocol/failover/stream_monitor.hpp"

#include "protocol/status_message.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kWitnessCount = 4;                          // In one round of probes.
constexpr std::size_t kMaxQuorumSize = 32;                          // Limits the number of rounds in a large cluster.
constexpr std::int64_t kMaxServerSilenceNs = 500 * kMillisecondNs;  // Longer than a restart or a scheduling delay.
constexpr std::int64_t kDelayMarginNs = 2 * kMillisecondNs;         // The longest interval between a sender's batches.
// A silence of max_age divided by this harms no reader, and slow forwarding hosts cause it with any publisher.
constexpr std::int64_t kSilenceMarginDivisor = 16;
// Of a witness probe from a standby that has seen no epoch advance since its start, or no other publisher.
constexpr std::uint64_t kRestartedStandbyNonce = 1;

}  // namespace

void StreamMonitor::track_epoch(const StandbyStatus& own) noexcept {
  if (epoch_ == receiver_.get_epoch()) return;
  epoch_ = receiver_.get_epoch();
  silence_ = {};
  silence_.restart(own);
  service_ = silence_;
  deficit_ = stale_time_ = {};
  health_.is_feed_late = false;
  min_uncarried_arrival_ns_ = INT64_MAX;
  witnesses_.reset();
  restarted_standbys_.reset();
  handover_request_ns_ = kNoTimeNs;
}

void StreamMonitor::on_status(const Message& message, const StandbyStatus& own, std::int64_t now_ns) noexcept {
  track_epoch(own);
  const auto status = message.read<StatusMessage>();
  const bool is_origin = (status.flags & kOriginFlag) != 0;
  if (message.host_index == context_.host_index) {
    if (message.is_from_server) {  // Its own writer also answers a multicast probe.
      own_server_heard_ns_ = now_ns;
      server_silence_ns_ = 0;
    }
  } else if (status.reason != StatusReason::kAnnouncement || (!message.is_from_server && !is_origin)) {
    witnesses_[message.host_index] = true;
    // A witness's answer has no nonce. Without a recent unicast probe, it is that of a multicast one.
    if (status.reason == StatusReason::kAnnouncement && now_ns - witness_probe_ns_ > election_timeout_ns_)
      multicast_.on_reply(now_ns);
  }
  multicast_.on_status(message, status, now_ns);
  if (message.epoch != epoch_ || epoch_ == Epoch{}) return;
  if (inheritance_ns_ == kNoTimeNs) {
    inheritance_ns_ = now_ns;
    inherited_delay_ns_ = status.feed_mark.repeated_delay_ms * kMillisecondNs;
  }
  if (is_origin) health_.is_feed_late = (status.flags & kFeedLateFlag) != 0;
  record_progress(status, own, now_ns);
  if ((status.flags & (kHandoverFlag | kPublisherExitedFlag)) != 0) {
    is_handover_implied_ = (status.flags & kHandoverFlag) == 0;
    if (now_ns - std::exchange(handover_request_ns_, now_ns) >= election_timeout_ns_) {
      first_handover_request_ns_ = now_ns;
    }
    held_gap_position_ = (status.flags & kInLossFlag) != 0 ? std::optional(status.feed_position) : std::nullopt;
  } else if (is_origin) {
    handover_request_ns_ = kNoTimeNs;
  }
}

void StreamMonitor::on_probe(const Message& message) noexcept {
  const auto probe = message.read<ProbeMessage>();
  if (probe.purpose == ProbePurpose::kWitness && probe.nonce == kRestartedStandbyNonce && message.epoch == epoch_)
    restarted_standbys_[message.host_index] = true;
}

void StreamMonitor::record_progress(const StatusMessage& status, const StandbyStatus& own,
                                    std::int64_t now_ns) noexcept {
  const bool is_first_report = stream_.header.epoch != epoch_;
  const bool is_ahead = status.next_sequence > stream_.next_sequence || status.origin_time_ns > stream_.origin_time_ns;
  if (is_first_report || (is_ahead && status.coverage != stream_.coverage)) gap_report_ns_ = now_ns;
  if (is_first_report || is_ahead) stream_ = status;
  if (!is_first_report && is_ahead) health_.has_advanced = true;
  if (silence_.on_progress(status, own)) {
    // The stream has carried the feed message whose arrival here is nearest to now_ns.
    min_uncarried_arrival_ns_ = now_ns + std::max(2 * election_timeout_ns_, now_ns - own.feed_arrival_ns);
  }
  // A host without live data is fresh only for a moment after each repair. A less complete standby replaces only a
  // stream that reaches no host, or whose feed is late.
  const bool is_complete = compare_completeness(own) != Completeness::kLess;
  const bool is_stale = health_.is_feed_late || (is_complete && receiver_.is_synchronized() &&
                                                 (status.is_fresh == 0 || (status.flags & kIsolatedFlag) != 0));
  const bool is_own_fresh = own.feed_arrival_ns - own.feed_origin_ns <= context_.config.max_age_ns / 2;
  if ((status.flags & kOriginFlag) == 0 && !(is_stale && is_own_fresh)) service_.on_progress(status, own, is_complete);
}

Completeness StreamMonitor::compare_completeness(const StandbyStatus& own) const noexcept {
  const FeedPosition& position = own.feed_position;
  if (stream_.feed_position.session_id != position.session_id) {  // The feed sequences of two sessions have no order.
    const bool has_gap = own.coverage.complete_from != 0 && !is_private_session(position.session_id);
    return has_gap ? Completeness::kLess : Completeness::kSame;
  }
  if (own.coverage > stream_.coverage) return Completeness::kLess;
  if (stream_.header.epoch != epoch_ || own.coverage == stream_.coverage) return Completeness::kSame;
  // The active publisher writes the gap for a stated loss itself, unless no announcement reaches it.
  if (const StatedLoss& loss = own.coverage.stated_loss; loss != stream_.coverage.stated_loss) {
    const bool is_unheard =
        own.loss_announcement_age_ns > election_timeout_ns_ && stream_.feed_position.next_sequence >= loss.sequence;
    return is_unheard && has_server() ? Completeness::kMore : Completeness::kSame;
  }
  // Until its own feed has passed the stream's gap, it may turn out to have the same one. A quiet feed stays at
  // the gap's end, and then only the time shows that its handler has no refused call there.
  const std::uint64_t gap_end = stream_.coverage.complete_from;
  const bool is_quiet_at_gap =
      position.next_sequence == gap_end && own.feed_arrival_ns - gap_report_ns_ > election_timeout_ns_;
  const bool has_passed_gap = position.next_sequence > gap_end || is_quiet_at_gap;
  return has_passed_gap && own.can_supply_state && has_server() ? Completeness::kMore : Completeness::kSame;
}

bool StreamMonitor::can_serve_handover(const StandbyStatus& own, std::int64_t now_ns) const noexcept {
  const bool is_late = own.excess_delay_ns > context_.config.max_age_ns && !health_.is_feed_late;
  if (now_ns - handover_request_ns_ >= election_timeout_ns_ || own.is_lagging || is_late) return false;
  // Any other standby gains from the repairs that arrive during the wait for silence.
  const std::uint64_t max_lag = context_.config.get_reorder_window_size() / 8;
  if (is_handover_implied_ && (!own.can_continue || stream_.next_sequence > segment_sequence_ + max_lag)) return false;
  const auto& gap = held_gap_position_;  // A standby that is ahead of it cannot enter the epoch during the hold.
  const bool has_no_gap =
      gap && is_earlier(*gap, own.feed_position) && own.coverage.complete_from <= gap->next_sequence;
  const bool can_serve_hosts = receiver_.is_synchronized() && !health_.is_server_down && !health_.is_multicast_down;
  return (gap ? has_no_gap : can_serve_hosts) && compare_completeness(own) != Completeness::kLess;
}

void StreamMonitor::measure_stalls(const StandbyStatus& own, std::int64_t now_ns) noexcept {
  // Time during which this process did not run says nothing about the stream.
  const std::int64_t elapsed_ns = now_ns - std::exchange(last_check_ns_, now_ns);
  const std::int64_t running_ns = std::min(elapsed_ns, election_timeout_ns_ / 5);
  server_silence_ns_ += running_ns;
  const ClusterConfig& config = context_.config;
  if (own.is_feed_live) {
    // That of the Sender's heartbeats.
    const std::int64_t pacing_ns =
        config.transport == TransportKind::kUnicast ? std::min(config.max_age_ns / 8, 5 * kMillisecondNs) : 0;
    const std::int64_t timeout_ns = own.can_continue ? config.takeover_timeout_ns : election_timeout_ns_;
    silence_.add_time(std::min(running_ns, timeout_ns / 5), own, timeout_ns / 2, pacing_ns);
    // A private session has heartbeats of its own, and its takeover costs a feed gap.
    if (own.feed_arrival_ns - own.excess_delay_ns > min_uncarried_arrival_ns_ && !own.is_feed_behind_segment &&
        !is_private_session(own.feed_position.session_id))
      silence_.raise_stall(timeout_ns / 2);
    service_.add_time(running_ns, own, election_timeout_ns_ / 2);
  }

  const StatusMessage segment = receiver_.describe_stream(now_ns);
  segment_sequence_ = segment.next_sequence;
  health_.is_bypassed = (segment.flags & kIsolatedFlag) != 0;
  if (receiver_.is_synchronized()) record_progress(segment, own, now_ns);
  // A new epoch helps the other hosts only if this host's server is up, and if they are not merely waiting: for a
  // slow transfer, or for a more complete stream to reach their feed position.
  const bool is_incomplete = compare_completeness(own) == Completeness::kLess;
  const bool is_stream_awaited = is_incomplete && is_earlier(stream_.feed_position, segment.feed_position);
  const bool is_entering =
      !receiver_.is_synchronized() && now_ns - receiver_.get_last_recovery_ns() < election_timeout_ns_;
  if (!has_server() || is_stream_awaited || is_entering) service_.restart(own);
  health_.is_ahead = segment.feed_position.session_id == own.feed_position.session_id &&
                     segment.feed_position.session_id == stream_.feed_position.session_id &&
                     is_earlier(segment.feed_position, stream_.feed_position);
  health_.missing_count =
      health_.is_ahead ? stream_.next_sequence - std::min(stream_.next_sequence, segment.next_sequence) : 0;
  measure_deficit(own, elapsed_ns);
}

// The standby's own delays count twice, so of two equal publishers neither accumulates a deficit.
void StreamMonitor::measure_deficit(const StandbyStatus& own, std::int64_t elapsed_ns) noexcept {
  if (last_check_ns_ - inheritance_ns_ > DelayHistory::kDurationNs) inherited_delay_ns_ = 0;
  // The publisher of the epoch is not stalled if its successor runs.
  const bool has_root_restarted = restarted_standbys_[receiver_.get_root().value_or(context_.host_index)];
  const std::int64_t repeated_delay_ns = std::max(own_delays_.find_repeated_delay_ns(), inherited_delay_ns_);
  health_.tolerance_ns = has_root_restarted ? 0 : std::min(2 * repeated_delay_ns, kMaxToleranceNs);
  // While its host is behind, it sees the stream advance only in statuses, and would serve readers no sooner.
  const bool counts_silence =
      witnesses_.any() && has_server() && !health_.is_ahead && compare_completeness(own) != Completeness::kLess;
  const std::int64_t silence_ns = counts_silence ? std::min(silence_.get_stall_ns(), silence_.get_span_ns(own)) : 0;
  const std::int64_t max_age_ns = context_.config.max_age_ns;
  const std::int64_t delay_ns = std::max(service_.get_stall_ns() - (health_.is_feed_late ? 0 : election_timeout_ns_),
                                         silence_ns > max_age_ns / kSilenceMarginDivisor ? silence_ns : 0);
  const std::int64_t own_delay_ns = std::max(own_delays_.get_delay_ns(), elapsed_ns);
  const std::int64_t min_delay_ns = own.is_feed_live ? kDelayMarginNs + 2 * own_delay_ns : INT64_MAX;
  const std::int64_t credit_ns = own_delay_ns > kDelayMarginNs ? 2 * std::min(elapsed_ns, kSecondNs) : 0;
  const std::int64_t max_ns = 2 * get_deficit_limit_ns(context_.config, health_) + election_timeout_ns_;
  health_.deficit_ns =
      deficit_.add_sample(delay_ns, delay_ns > min_delay_ns, std::max(credit_ns, elapsed_ns / 8), max_ns);
  // After a silence or a late feed, hosts need an election timeout to report that they are fresh again.
  if (health_.is_feed_late || silence_.get_stall_ns() >= election_timeout_ns_)
    settling_end_ns_ = last_check_ns_ + election_timeout_ns_;
  health_.outage_ns = health_.deficit_ns != 0 && last_check_ns_ >= settling_end_ns_ ? service_.get_stall_ns() : 0;
  const std::int64_t stale_ns = std::max<std::int64_t>(silence_ns - std::max(max_age_ns, health_.tolerance_ns), 0);
  health_.stale_ns = stale_time_.add_sample(stale_ns, stale_ns != 0 && silence_ns > min_delay_ns,
                                            std::max(credit_ns, elapsed_ns / 128), max_ns);
}

// This host may be the only one that has lost the stream, and the servers announce too rarely for a short timeout.
void StreamMonitor::probe_witnesses(const StandbyStatus& own, std::int64_t now_ns) noexcept {
  const std::int64_t silence_ns = silence_.get_stall_ns();
  const bool is_silent = silence_ns >= std::min(context_.config.takeover_timeout_ns / 3, kDelayMarginNs);
  if (!is_silent && service_.get_stall_ns() < election_timeout_ns_ / 3 &&
      compare_completeness(own) != Completeness::kMore) {
    witnesses_.reset();
    return;
  }
  const std::int64_t interval_ns =
      is_silent ? std::min(silence_ns, election_timeout_ns_) / 4 : election_timeout_ns_ / 10;
  if (now_ns - witness_probe_ns_ < interval_ns) return;
  witness_probe_ns_ = now_ns;
  ProbeMessage probe{.purpose = ProbePurpose::kWitness};
  probe.header.epoch = epoch_;
  const auto host_count = static_cast<std::uint32_t>(context_.config.hosts.size());
  for (std::uint32_t step = 0, count = 0; step < host_count && count < kWitnessCount; ++step) {
    witness_index_ = (witness_index_ + 1) % host_count;
    if (context_.config.hosts[witness_index_].is_removed) continue;
    ++count;
    if (witness_index_ != context_.host_index) context_.send_message(witness_index_, Port::kWriter, probe);
  }
  // Hosts' reports of a stopped epoch can differ, and so look like an advance.
  const bool has_heard_publisher = receiver_.get_root().value_or(context_.host_index) != context_.host_index;
  if (!is_silent || (has_heard_publisher && health_.has_advanced)) return;
  probe.nonce = kRestartedStandbyNonce;
  for (std::uint32_t host_index = 0; host_index < host_count; ++host_index) {
    if (host_index != context_.host_index && context_.config.hosts[host_index].is_publisher)
      context_.send_message(host_index, Port::kWriter, probe);
  }
}

StreamHealth StreamMonitor::measure_health(const StandbyStatus& own, std::int64_t now_ns) noexcept {
  track_epoch(own);
  measure_stalls(own, now_ns);
  if (own.is_feed_live) probe_witnesses(own, now_ns);
  multicast_.poll(now_ns);
  health_.is_server_down = server_silence_ns_ > kMaxServerSilenceNs;
  health_.is_multicast_down = multicast_.has_failed();
  const std::int64_t timeout_ns = context_.config.takeover_timeout_ns;
  const std::int64_t silence_ns = silence_.get_stall_ns();
  if (std::exchange(health_.silence_ns, silence_ns) >= timeout_ns && silence_ns < timeout_ns) stall_end_ns_ = now_ns;
  health_.steady_ns = now_ns - stall_end_ns_;
  health_.handover_ns =
      can_serve_handover(own, now_ns) ? std::optional(now_ns - first_handover_request_ns_) : std::nullopt;
  health_.has_epoch = epoch_ != Epoch{} && stream_.header.epoch == epoch_;
  health_.are_all_restarted =
      health_.has_epoch && !health_.has_advanced && restarted_standbys_.any() &&
      std::cmp_greater_equal(restarted_standbys_.count() + 1, context_.config.count_publishers());
  const std::size_t host_count = std::ranges::count(context_.config.hosts, false, &HostConfig::is_removed);
  health_.has_quorum = has_server() && witnesses_.count() >= std::min(host_count / 2, kMaxQuorumSize);
  health_.has_witness = witnesses_.any();
  // When its link returns, the feed can arrive before the stream does.
  const bool has_feed_stopped = health_.is_isolated || now_ns - own.feed_arrival_ns > silence_ns / 2;
  health_.is_isolated = silence_ns >= timeout_ns && health_.has_advanced && witnesses_.none() && has_feed_stopped;
  return health_;
}

}  // namespace furlong
