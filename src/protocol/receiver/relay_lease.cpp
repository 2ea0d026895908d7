#include "protocol/receiver/relay_lease.hpp"

#include <utility>

#include "metrics/path_status.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kRenewalIntervalNs = 50 * kMillisecondNs;
// Four times the interval at which an idle sender repeats its heartbeat.
constexpr std::int64_t kMinWindowNs = 20 * kMillisecondNs;
// Below this, repairs cost less than a second copy of the stream.
constexpr double kMaxFailureRate = 0.1;
// A trial doubles a host's traffic, so while all relays are overloaded, trials must become rare.
constexpr std::int64_t kMaxTrialIntervalWindowCount = 16;

}  // namespace

RelayLease::RelayLease(const HostContext& context) : context_(context) {
  if (context.config.transport != TransportKind::kUnicast || context.get_host().is_relay) return;
  for (std::uint32_t index = 0; index < context.config.hosts.size(); ++index) {
    if (context.config.hosts[index].is_relay) relays_.push_back({index});
  }
  if (relays_.empty()) return;
  // Own relays are distributed evenly. The rest differs for each host, so that a dead relay's hosts spread out.
  std::swap(relays_.front(), relays_[context.host_index % relays_.size()]);
  own_path_ = &add_path(context.counters, PathKind::kRelay, context.config.hosts[relays_[0].host_index].address);
  std::ranges::sort(relays_.begin() + 1, relays_.end(), {},
                    [&](const Path& relay) { return derive_secret(context.host_index, relay.host_index); });
}

void RelayLease::on_live_data(std::uint32_t host_index, const Range& range, std::int64_t origin_time_ns, bool is_late,
                              std::int64_t now_ns) noexcept {
  last_data_ns_ = now_ns;
  const auto relay = std::ranges::find(relays_, host_index, &Path::host_index);
  if (relay == relays_.end()) return;
  const std::uint64_t count = std::max<std::uint64_t>(range.end - range.begin, 1);
  if (relay->next_sequence != 0 && range.begin > relay->next_sequence) {
    relay->total_count += range.begin - relay->next_sequence;
  }
  relay->next_sequence = std::max(relay->next_sequence, range.end);
  relay->total_count += count;
  if (!is_late) relay->timely_count += count;
  if (origin_time_ns <= relay->origin_time_ns) return;
  const std::int64_t interval_ns = relay->origin_time_ns != kNoTimeNs ? origin_time_ns - relay->origin_time_ns : 0;
  relay->origin_time_ns = origin_time_ns;
  relay->total_interval_ns += interval_ns;
  relay->max_interval_ns = std::max(relay->max_interval_ns, interval_ns);
  if (interval_ns > context_.config.max_age_ns) relay->expired_interval_ns += interval_ns;
}

void RelayLease::on_unverified(std::uint32_t host_index, std::uint64_t cookie) noexcept {
  const auto relay = std::ranges::find(relays_, host_index, &Path::host_index);
  if (relay != relays_.end() && std::exchange(relay->cookie, cookie) != cookie) next_renewal_ns_ = kNoTimeNs;
}

void RelayLease::poll(std::int64_t request_timeout_ns, std::int64_t now_ns) noexcept {
  if (relays_.empty()) return;
  if (window_start_ns_ == kNoTimeNs) window_start_ns_ = last_data_ns_ = now_ns;
  const std::int64_t window_ns = std::max(kMinWindowNs, 4 * request_timeout_ns);
  const bool is_silent = now_ns - last_data_ns_ >= window_ns;
  if (relays_.size() > 1 && (now_ns - window_start_ns_ >= window_ns || (is_silent && !trial_index_))) {
    // While every relay is silent, the cause is upstream.
    if (!is_silent && (current_index_ == 0 || trial_index_ == 0)) {
      own_path_->expected_count.add();
      own_path_->record_delivery(relays_[0].total_count != 0 ? 1 : 0, current_index_ == 0);
    }
    if (trial_index_) end_trial(*trial_index_, window_ns, now_ns);
    const bool is_impaired = is_silent || relays_[current_index_].get_failure_rate() > kMaxFailureRate;
    if (!is_impaired && current_index_ == 0) {
      trial_interval_ns_ = std::max<std::int64_t>(trial_interval_ns_ - window_ns, 0);
    } else if (is_silent || now_ns >= next_trial_ns_) {
      begin_trial(is_impaired);
    }
    window_start_ns_ = now_ns;
    for (Path& relay : relays_) relay = {relay.host_index, relay.cookie};
  }
  if (now_ns < next_renewal_ns_) return;
  next_renewal_ns_ = now_ns + (is_silent ? kMinWindowNs : kRenewalIntervalNs);
  send_probe(current_index_, ProbePurpose::kSubscribe);
  if (trial_index_) send_probe(*trial_index_, ProbePurpose::kSubscribe);
}

// Without the return to its own relay, failures would leave hosts on arbitrary relays, and overload some.
void RelayLease::begin_trial(bool is_current_impaired) noexcept {
  last_trial_index_ = is_current_impaired ? (last_trial_index_ + 1) % relays_.size() : 0;
  if (last_trial_index_ == current_index_) last_trial_index_ = (last_trial_index_ + 1) % relays_.size();
  trial_index_ = last_trial_index_;
  next_renewal_ns_ = kNoTimeNs;
}

void RelayLease::end_trial(std::size_t trial_index, std::int64_t window_ns, std::int64_t now_ns) noexcept {
  const double failure_rate = relays_[trial_index].get_failure_rate();
  // The trial of a silent relay cost nothing.
  if (relays_[trial_index].total_count != 0) {
    trial_interval_ns_ = std::clamp(2 * trial_interval_ns_, window_ns, kMaxTrialIntervalWindowCount * window_ns);
    // The random part keeps the hosts of one relay from starting their trials together.
    const std::uint64_t random = derive_secret(context_.random_seed, now_ns) % trial_interval_ns_;
    next_trial_ns_ = now_ns + (trial_interval_ns_ + static_cast<std::int64_t>(random)) / 2;
  }
  // One window is too short to show every expiry, but it shows that heartbeats of the current relay are missing.
  const bool lacks_heartbeats = relays_[trial_index].max_interval_ns >
                                std::max(2 * relays_[current_index_].max_interval_ns, context_.config.max_age_ns / 4);
  if (failure_rate < relays_[current_index_].get_failure_rate() / 2 ||
      (trial_index == 0 && failure_rate <= kMaxFailureRate / 2 && !lacks_heartbeats)) {
    if (trial_index != 0) context_.counters[Counter::kRelayFailovers].add();
    std::swap(current_index_, trial_index);
  }
  send_probe(trial_index, ProbePurpose::kUnsubscribe);
  trial_index_.reset();
}

void RelayLease::send_probe(std::size_t index, ProbePurpose purpose) noexcept {
  const Path& relay = relays_[index];
  context_.send_message(relay.host_index, Port::kWriter, ProbeMessage{.cookie = relay.cookie, .purpose = purpose});
}

}  // namespace furlong
