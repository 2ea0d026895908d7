#include "protocol/receiver/relay.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kLeaseNs = 250 * kMillisecondNs;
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
    if (encoder_.is_empty())
      encoder_.begin_data(MessageType::kLive, epoch_, header.publisher_address, header.feed_flags,
                          get_send_time_ns(header));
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
  encoder_.begin_data(MessageType::kLive, heartbeat_->header.epoch, heartbeat_->publisher_address,
                      heartbeat_->feed_flags, get_send_time_ns(*heartbeat_));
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

}  // namespace furlong
