#pragma once

#include "protocol/host_context.hpp"
#include "protocol/message_decoder.hpp"

namespace furlong {

// Tests whether a standby's multicast reaches another host, which a takeover needs. It probes the repair group, where
// the recovery servers answer. Every host answers a retry, since the fault may be on the servers' side.
class MulticastProber {
 public:
  explicit MulticastProber(const HostContext& context) noexcept : context_(context) {}

  void on_status(const Message& message, const StatusMessage& status, std::int64_t now_ns) noexcept {
    if (!message.is_from_server || message.host_index == context_.host_index) return;
    has_heard_server_ = true;
    if (status.reason == StatusReason::kProbeReply && status.nonce == get_nonce()) on_reply(now_ns);
  }
  void on_reply(std::int64_t now_ns) noexcept {
    unanswered_count_ = 0;
    next_probe_ns_ = now_ns + kProbeIntervalNs;
  }
  // A probe is sent only after a status of another host's server, so that a missing reply is evidence.
  void poll(std::int64_t now_ns) noexcept {
    const ClusterConfig& config = context_.config;
    if (config.transport != TransportKind::kMulticast || now_ns < next_probe_ns_ || !has_heard_server_) return;
    has_heard_server_ = false;
    ++unanswered_count_;
    next_probe_ns_ = now_ns + (has_failed() ? kProbeIntervalNs : kRetryIntervalNs);
    const ProbePurpose purpose = unanswered_count_ == 1 ? ProbePurpose::kClock : ProbePurpose::kWitness;
    context_.send_message(config.get_endpoint(config.repair_group, Port::kRepair),
                          ProbeMessage{.nonce = get_nonce(), .send_time_ns = now_ns, .purpose = purpose});
  }
  [[nodiscard]] bool has_failed() const noexcept { return unanswered_count_ > kMaxUnansweredCount; }

 private:
  static constexpr std::int64_t kProbeIntervalNs = 500 * kMillisecondNs;
  static constexpr std::int64_t kRetryIntervalNs = 20 * kMillisecondNs;
  static constexpr std::uint64_t kMaxUnansweredCount = 25;

  [[nodiscard]] std::uint64_t get_nonce() const noexcept { return derive_secret(context_.random_seed, kMaxSequence); }

  HostContext context_;
  bool has_heard_server_ = false;  // Since the last probe.
  std::uint64_t unanswered_count_ = 0;
  std::int64_t next_probe_ns_ = kNoTimeNs;
};

}  // namespace furlong
