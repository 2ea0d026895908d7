#include "protocol/publisher/takeover_policy.hpp"

namespace furlong {
namespace {

// In election timeouts.
constexpr std::int64_t kIncompleteFactor = 3;  // Lets a standby that would lose no state go first.
constexpr std::int64_t kStartFactor = 5;       // Lets the first publisher of the configuration win a common start.
constexpr std::int64_t kStalenessFactor = 6;
constexpr std::int64_t kUndeliveredFactor = 8;
constexpr std::int64_t kMaxBackoffFactor = 4;
constexpr std::int64_t kBackoffMemoryFactor = 20;
// A preemption that the other publisher undoes did not help, and another one would not either.
constexpr std::int64_t kMinPreemptionBackoffNs = 4 * kSecondNs;
constexpr std::int64_t kMaxPreemptionBackoffNs = 64 * kSecondNs;
// A publisher that was displaced and still runs shows that stalls exceed the timeout on these machines.
constexpr std::int64_t kSilenceTimeoutFactor = 4;
constexpr std::int64_t kSilenceTimeoutMemoryNs = 10 * kSecondNs;
constexpr std::uint32_t kWitnessCount = 4;

}  // namespace

TakeoverPolicy::TakeoverPolicy(const HostContext& context, const Receiver& receiver)
    : context_(context),
      receiver_(receiver),
      election_timeout_ns_(get_election_timeout_ns(context.config)),
      silence_timeout_ns_(context.config.takeover_timeout_ns) {
  for (std::uint32_t index = 0; index < context.config.hosts.size(); ++index) {
    if (context.config.hosts[index].is_publisher) publishers_.push_back(index);
  }
}

void TakeoverPolicy::track_epoch(const StandbyStatus& own) noexcept {
  if (epoch_ == receiver_.get_epoch()) return;
  epoch_ = receiver_.get_epoch();
  for (StallDetector* detector : {&silence_, &lag_, &undelivered_, &staleness_}) detector->start_epoch(own);
  handover_request_ns_ = kNoTimeNs;
}

void TakeoverPolicy::on_stream_status(const StatusMessage& status, const StandbyStatus& own,
                                      std::int64_t now_ns) noexcept {
  track_epoch(own);
  if (status.header.epoch != epoch_ || epoch_ == Epoch{}) return;
  if (stream_.header.epoch != epoch_) {
    stream_ = status;
  } else if (status.next_sequence > stream_.next_sequence || status.origin_time_ns > stream_.origin_time_ns) {
    stream_ = status;
    has_seen_progress_ = true;
  }
  if (!own.is_mirroring || (status.flags & kOriginFlag) != 0) silence_.on_progress(status, own);
  lag_.on_progress(status, own);
  if ((status.flags & kOriginFlag) == 0) undelivered_.on_progress(status, own);
  if (status.is_fresh != 0) staleness_.on_progress(status, own);
  if ((status.flags & kHandoverFlag) != 0) {
    if (now_ns - std::exchange(handover_request_ns_, now_ns) >= election_timeout_ns_)
      first_handover_request_ns_ = now_ns;
    is_handover_for_gap_ = (status.flags & kInLossFlag) != 0;
    handover_position_ = status.feed_position;
  }
}

void TakeoverPolicy::on_displacement(std::int64_t now_ns) noexcept {
  const bool is_repeated = now_ns - displacement_ns_ < kBackoffMemoryFactor * election_timeout_ns_;
  backoff_ns_ = is_repeated ? std::clamp(2 * backoff_ns_, context_.config.takeover_timeout_ns,
                                         kMaxBackoffFactor * election_timeout_ns_)
                            : 0;
  displacement_ns_ = now_ns;
  if (is_repeated) repeated_displacement_ns_ = now_ns;
  silence_timeout_ns_ = std::min(kSilenceTimeoutFactor * silence_timeout_ns_, election_timeout_ns_);
  if (now_ns - preemption_ns_ >= kBackoffMemoryFactor * election_timeout_ns_) return;
  if (preemption_ns_ - next_preemption_ns_ > kMaxPreemptionBackoffNs) preemption_backoff_ns_ = 0;
  preemption_backoff_ns_ = std::clamp(2 * preemption_backoff_ns_, kMinPreemptionBackoffNs, kMaxPreemptionBackoffNs);
  next_preemption_ns_ = now_ns + preemption_backoff_ns_;
}

// Standbys wait in the order of the configuration, so that they rarely start epochs at the same time.
std::int64_t TakeoverPolicy::get_rank() const noexcept {
  return std::ranges::count_if(
      publishers_, [&](std::uint32_t index) { return index < context_.host_index && index != receiver_.get_root(); });
}

bool TakeoverPolicy::is_feed_live(const StandbyStatus& own, std::int64_t now_ns) const noexcept {
  return now_ns - own.feed_arrival_ns <= std::max(election_timeout_ns_, context_.config.max_age_ns);
}

bool TakeoverPolicy::is_state_complete(const StandbyStatus& own) const noexcept {
  const bool is_same_session = stream_.feed_position.session_id == own.feed_position.session_id;
  return own.complete_from <= (is_same_session ? stream_.complete_from : 1);
}

// Until its own feed has passed the stream's gap, it may turn out to have the same one.
bool TakeoverPolicy::is_more_complete(const StandbyStatus& own) const noexcept {
  if (stream_.header.epoch != epoch_ || own.complete_from >= stream_.complete_from) return false;
  return stream_.feed_position.session_id == own.feed_position.session_id
             ? own.feed_position.next_sequence >= stream_.complete_from
             : own.complete_from == 1 && own.feed_position.next_sequence > 1 && !own.is_lagging;
}

bool TakeoverPolicy::accepts_handover(const StandbyStatus& own, std::int64_t now_ns) const noexcept {
  if (now_ns - handover_request_ns_ >= election_timeout_ns_ || !is_ready(own, now_ns)) return false;
  if (is_handover_for_gap_ &&
      !own.precedes(own.is_mirroring ? handover_position_ : stream_.feed_position, own.feed_position))
    return false;
  return now_ns - first_handover_request_ns_ >=
         get_rank() * std::min(context_.config.takeover_timeout_ns / 2, 5 * kMillisecondNs);
}

void TakeoverPolicy::measure_stalls(const StandbyStatus& own, std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  // Time during which this process did not run says nothing about the stream.
  const std::int64_t elapsed_ns = std::min(now_ns - std::exchange(last_check_ns_, now_ns), election_timeout_ns_ / 5);
  if (is_feed_live(own, now_ns)) {
    const std::int64_t timeout_ns = own.can_continue ? silence_timeout_ns_ : election_timeout_ns_;
    silence_.add_time(std::min(elapsed_ns, timeout_ns / 5), own, timeout_ns / 2);
    lag_.add_time(elapsed_ns, own, election_timeout_ns_ / 2);
    undelivered_.add_time(elapsed_ns, own, election_timeout_ns_ / 2);
  }
  if (now_ns - own.feed_arrival_ns <= config.max_age_ns / 2) staleness_.add_time(elapsed_ns, own, 0);

  const StatusMessage segment = receiver_.describe_stream(now_ns);
  if (receiver_.is_synchronized()) on_stream_status(segment, own, now_ns);
  // A new epoch helps the other hosts only if this host's server is up, and if they are not merely waiting: for a
  // slow transfer, or for a more complete stream to reach their feed position.
  const bool is_server_down = now_ns - own_server_heard_ns_ > election_timeout_ns_;
  const bool is_stream_awaited = !is_state_complete(own) && own.precedes(stream_.feed_position, segment.feed_position);
  const bool is_recovering = now_ns - receiver_.get_last_recovery_ns() < election_timeout_ns_;
  if (is_server_down || is_stream_awaited || is_recovering) undelivered_.restart(own);
  if (is_server_down || !is_state_complete(own) || !receiver_.is_synchronized()) staleness_.restart(own);
}

// This host may be the only one that has lost the stream, and the servers announce too rarely for a short timeout.
void TakeoverPolicy::probe_witnesses(std::int64_t now_ns) noexcept {
  const std::int64_t silence_ns = silence_.get_stall_ns();
  const bool is_silent = silence_ns >= silence_timeout_ns_ / 3;
  const std::int64_t stall_ns = std::max({lag_.get_stall_ns(), undelivered_.get_stall_ns(), staleness_.get_stall_ns()});
  if (!is_silent && stall_ns < election_timeout_ns_ / 3) return;
  const std::int64_t interval_ns =
      is_silent ? std::min(silence_ns, election_timeout_ns_) / 4 : election_timeout_ns_ / 10;
  if (now_ns - witness_probe_ns_ < interval_ns) return;
  witness_probe_ns_ = now_ns;
  ProbeMessage probe{.purpose = ProbePurpose::kWitness};
  probe.header.epoch = epoch_;
  const auto host_count = static_cast<std::uint32_t>(context_.config.hosts.size());
  for (std::uint32_t count = 0; count < std::min(kWitnessCount, host_count); ++count) {
    witness_index_ = (witness_index_ + 1) % host_count;
    if (witness_index_ != context_.host_index) context_.send_message(witness_index_, Port::kWriter, probe);
  }
}

bool TakeoverPolicy::is_takeover_due(const StandbyStatus& own, std::int64_t now_ns) noexcept {
  track_epoch(own);
  measure_stalls(own, now_ns);
  if (!is_feed_live(own, now_ns)) return false;
  probe_witnesses(now_ns);
  if (now_ns - displacement_ns_ > kBackoffMemoryFactor * election_timeout_ns_) backoff_ns_ = 0;
  if (now_ns - displacement_ns_ > kSilenceTimeoutMemoryNs) silence_timeout_ns_ = context_.config.takeover_timeout_ns;
  if (accepts_handover(own, now_ns) || (is_more_complete(own) && now_ns - displacement_ns_ >= backoff_ns_)) return true;

  // Another publisher keeps displacing this one, to which no host answers. So its epochs only disturb the others.
  if (other_host_heard_ns_ <= repeated_displacement_ns_ && now_ns - repeated_displacement_ns_ < kMaxPreemptionBackoffNs)
    return false;
  const std::int64_t rank = get_rank();
  const std::int64_t start_delay_ns =
      context_.host_index != publishers_.front() && !has_seen_progress_ && !own.can_continue
          ? kStartFactor * election_timeout_ns_
          : 0;
  // A standby that follows the stream must still precede a publisher that restarted without state.
  const bool is_gapless = own.can_continue && has_seen_progress_ && receiver_.is_synchronized();
  const std::int64_t backoff_ns = is_gapless ? std::min(backoff_ns_, election_timeout_ns_) : backoff_ns_;
  const auto has_expired = [&](const StallDetector& detector, std::int64_t factor, std::int64_t unit_ns) {
    return detector.get_stall_ns() >= factor * unit_ns + rank * unit_ns / 2 + start_delay_ns + backoff_ns;
  };
  if (has_expired(undelivered_, kUndeliveredFactor, election_timeout_ns_) && now_ns >= next_undelivered_takeover_ns_) {
    // Its last two epochs were displaced, so a third one is the last for a while.
    if (backoff_ns_ != 0) next_undelivered_takeover_ns_ = now_ns + kMinPreemptionBackoffNs;
    return true;
  }
  if (!is_state_complete(own)) return has_expired(silence_, kIncompleteFactor, election_timeout_ns_);
  if (has_expired(silence_, 1, is_gapless ? silence_timeout_ns_ : election_timeout_ns_)) return true;
  const bool is_late =
      has_expired(lag_, 1, election_timeout_ns_) || has_expired(staleness_, kStalenessFactor, election_timeout_ns_);
  if (!is_late || now_ns < next_preemption_ns_) return false;
  preemption_ns_ = now_ns;
  return true;
}

}  // namespace furlong
