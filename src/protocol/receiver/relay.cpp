#include "protocol/receiver/relay.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kLeaseNs = 250 * kMillisecondNs;
constexpr std::int64_t kRenewalIntervalNs = 50 * kMillisecondNs;
// Four times the interval at which a sender repeats its heartbeat.
constexpr std::int64_t kMinSilenceNs = 20 * kMillisecondNs;
// Time for a relay that was paused to forward its backlog, before a host relies on it alone.
constexpr std::int64_t kReturnDelayNs = 50 * kMillisecondNs;
// Bounds the delay if the socket is never found empty.
constexpr std::int64_t kMaxBatchingNs = 100 * kMicrosecondNs;

}  // namespace

void Relay::on_probe(const Message& message, std::int64_t now_ns) noexcept {
  const auto probe = message.read<ProbeMessage>();
  const std::uint64_t cookie = context_.get_cookie(message.host_index);
  if (probe.cookie == cookie) {
    lease_ends_ns_.resize(context_.config.hosts.size(), kNoTimeNs);  // A reload may have added hosts.
    lease_ends_ns_[message.host_index] = probe.purpose == ProbePurpose::kSubscribe ? now_ns + kLeaseNs : kNoTimeNs;
  } else {
    context_.send_message(message.host_index, Port::kWriter,
                          StatusMessage{.cookie = cookie, .reason = StatusReason::kUnverified});
  }
}

void Relay::on_live(const DataMessage& data, std::int64_t now_ns) noexcept {
  const DataHeader& header = data.get_header();
  const Range range = data.get_range();
  if (encoder_.is_empty() && !heartbeat_) batch_begin_ns_ = now_ns;
  heartbeat_ = range.is_empty() ? std::optional(header) : std::nullopt;
  if (range.is_empty()) return;
  if (!encoder_.is_empty() && (header.header.epoch != epoch_ || range.begin != next_sequence_)) send_batch(now_ns);
  epoch_ = header.header.epoch;
  next_sequence_ = range.end;
  for (std::uint64_t sequence = range.begin; sequence != range.end;) {
    if (encoder_.is_empty()) encoder_.begin_data(MessageType::kLive, epoch_, header.publisher_address);
    const std::span<const TimedUpdate> updates = data.get_updates(sequence);
    const std::size_t count = std::min(updates.size(), records_.size());
    for (std::size_t index = 0; index < count; ++index) {
      records_[index] = {{updates[index].update, sequence + index, updates[index].origin_time_ns}};
    }
    sequence += encoder_.add_updates(std::span(records_).first(count));
    if (encoder_.is_full()) send_batch(now_ns);
  }
}

void Relay::poll(std::int64_t now_ns) noexcept {
  if (now_ns - batch_begin_ns_ >= kMaxBatchingNs) flush(now_ns);
}

void Relay::flush(std::int64_t now_ns) noexcept {
  if (!encoder_.is_empty()) send_batch(now_ns);
  if (!heartbeat_) return;
  encoder_.begin_data(MessageType::kLive, heartbeat_->header.epoch, heartbeat_->publisher_address);
  encoder_.add_heartbeat(heartbeat_->first_sequence, heartbeat_->base.origin_time_ns);
  heartbeat_.reset();
  send_batch(now_ns);
}

void Relay::send_batch(std::int64_t now_ns) noexcept {
  const DatagramBatch batch = encoder_.finish_data();
  for (std::uint32_t index = 0; index < lease_ends_ns_.size(); ++index) {
    if (now_ns >= lease_ends_ns_[index]) continue;
    // What a full buffer refuses is loss, which that host repairs. Waiting would delay all the others.
    context_.counters[Counter::kRelayBytesSent].add(
        context_.transport.send(context_.get_endpoint(index, Port::kLive), batch));
  }
  encoder_.begin_data(MessageType::kLive, epoch_);  // Empties it.
}

RelayLease::RelayLease(const HostContext& context) : context_(context) {
  if (context.config.transport != TransportKind::kUnicast || context.get_host().is_relay) return;
  for (std::uint32_t index = 0; index < context.config.hosts.size(); ++index) {
    if (context.config.hosts[index].is_relay) relays_.push_back({index});
  }
  if (relays_.empty()) return;
  // Own relays are dealt out evenly. The rest differs for each host, so that a dead relay's hosts spread out.
  std::swap(relays_.front(), relays_[context.host_index % relays_.size()]);
  std::ranges::sort(relays_.begin() + 1, relays_.end(), {},
                    [&](const Candidate& relay) { return derive_secret(context.host_index, relay.host_index); });
}

// Without the return, a silence of the publisher would leave hosts on arbitrary relays, and overload some.
void RelayLease::on_live_data(std::uint32_t host_index, std::int64_t now_ns) noexcept {
  last_activity_ns_ = now_ns;
  if (current_index_ == 0 || host_index != relays_.front().host_index) return;
  if (now_ns - std::exchange(own_relay_until_ns_, now_ns) > kMinSilenceNs) own_relay_since_ns_ = now_ns;
  if (now_ns - own_relay_since_ns_ >= kReturnDelayNs) select_relay(0);
}

void RelayLease::select_relay(std::size_t index) noexcept {
  if (current_index_ != 0) send(current_index_, ProbePurpose::kUnsubscribe);
  current_index_ = index;
}

void RelayLease::on_unverified(std::uint32_t host_index, std::uint64_t cookie) noexcept {
  const auto relay = std::ranges::find(relays_, host_index, &Candidate::host_index);
  if (relay != relays_.end() && std::exchange(relay->cookie, cookie) != cookie) next_renewal_ns_ = kNoTimeNs;
}

void RelayLease::poll(std::int64_t request_timeout_ns, std::int64_t now_ns) noexcept {
  if (relays_.empty()) return;
  if (last_activity_ns_ == kNoTimeNs) last_activity_ns_ = now_ns;
  if (now_ns - last_activity_ns_ > std::max(kMinSilenceNs, 4 * request_timeout_ns)) {
    if (relays_.size() > 1) {
      select_relay(current_index_ % (relays_.size() - 1) + 1);
      context_.counters[Counter::kRelayFailovers].add();
    }
    last_activity_ns_ = now_ns;
    next_renewal_ns_ = now_ns;
  }
  if (now_ns < next_renewal_ns_) return;
  next_renewal_ns_ = now_ns + kRenewalIntervalNs;
  send(0, ProbePurpose::kSubscribe);
  if (current_index_ != 0) send(current_index_, ProbePurpose::kSubscribe);
}

void RelayLease::send(std::size_t index, ProbePurpose purpose) noexcept {
  const Candidate& relay = relays_[index];
  context_.send_message(relay.host_index, Port::kWriter, ProbeMessage{.cookie = relay.cookie, .purpose = purpose});
}

}  // namespace furlong
