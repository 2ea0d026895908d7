#include "protocol/receiver/clock_prober.hpp"

#include <utility>

#include "metrics/path_status.hpp"

namespace furlong {
namespace {

// At the default drift rate, a bound loosens by 5 us between two probes.
constexpr std::int64_t kMaxProbeIntervalNs = 25 * kMillisecondNs;
// A bound that the publisher's host has not renewed for this long comes from a server that has lost its own source.
constexpr std::int64_t kMaxBoundAgeNs = 250 * kMillisecondNs;
// A host with fresh data probes at this interval, or once the drift has reached max_age / kRenewalDriftDivisor.
constexpr std::int64_t kRenewalIntervalNs = 100 * kMillisecondNs;
constexpr std::int64_t kRenewalDriftDivisor = 50;
// A probe's delay loosens the bound, and most of it is the server's wake-up. A second probe directly after the first
// does not wait that long. The gain is about 100 us, which does not matter to a higher max_age than this.
constexpr std::int64_t kMaxAgeForPairsNs = 5 * kMillisecondNs;
constexpr std::int64_t kMaxAgesPerPair = 100;  // The default drift between two pairs is at most 2% of max_age.
// Once the interval has grown to this without a bound, the publisher's sender thread is asked too.
constexpr std::int64_t kEscalationIntervalNs = 5 * kMillisecondNs;
constexpr std::uint64_t kProbesPerComparison = 8;

// The least time, on this host's clock, that a probe takes to the host. A round trip that contradicts the link's
// declared delay proves it wrong.
std::int64_t get_min_delay_ns(const HostContext& context, std::uint32_t host_index,
                              std::int64_t round_trip_ns) noexcept {
  const ClusterConfig& config = context.config;
  if (!config.is_link() || config.hosts[host_index].site == context.get_host().site) return 0;
  const std::int64_t delay_ns =
      config.link.min_delay_ns - get_max_drift_ns(config.link.min_delay_ns, config.clock_drift_ppm);
  if (round_trip_ns >= 2 * delay_ns) return delay_ns;
  context.counters[Counter::kClockBoundResets].add();
  return 0;
}

}  // namespace

void ClockProber::reset() noexcept {
  estimator_.reset();
  source_index_.reset();
  ++reset_count_;  // Changes the nonce, which invalidates the probes in flight.
  accelerate();
}

void ClockProber::accelerate() noexcept {
  interval_ns_ = kMillisecondNs;
  next_probe_ns_ = kNoTimeNs;
}

void ClockProber::poll(const Epoch& epoch, bool needs_bound, std::int64_t origin_time_ns,
                       std::int64_t now_ns) noexcept {
  if (std::exchange(is_second_probe_due_, false)) probe_source(epoch, now_ns);
  if (now_ns < next_probe_ns_ || servers_.get_servers().empty()) return;
  next_probe_ns_ = now_ns + interval_ns_;
  if (needs_bound && interval_ns_ == kMaxProbeIntervalNs && can_skip_probe(origin_time_ns, now_ns)) return;
  const bool is_bound_old = now_ns - estimator_.get_measured_ns() > kMaxBoundAgeNs;
  const bool is_searching = epoch == Epoch{} || (is_bound_old && (needs_bound || context_.get_host().is_recovery));
  const bool has_source_failed = std::exchange(is_sample_pending_, true) && interval_ns_ == kMaxProbeIntervalNs;
  if (is_searching || has_source_failed || ++probe_count_ % kProbesPerComparison == 0) {
    probe_all(epoch, now_ns);
  } else {
    probe_source(epoch, now_ns);
  }
  if (const auto root = servers_.get_root(); root && is_searching && interval_ns_ >= kEscalationIntervalNs) {
    send_probe(*root, Port::kSender, epoch, now_ns);
  }
  if (interval_ns_ == kMaxProbeIntervalNs && now_ns >= next_pair_ns_) {
    next_pair_ns_ = now_ns + std::min(kRenewalIntervalNs, kMaxAgesPerPair * context_.config.max_age_ns);
    is_second_probe_due_ = context_.config.max_age_ns <= kMaxAgeForPairsNs;  // The next poll has a later now_ns.
  }
  interval_ns_ = std::min(interval_ns_ + interval_ns_ / 3, kMaxProbeIntervalNs);
}

// A probe stalls the receiving thread for tens of microseconds (journal/tail-latency.md). It is needed to renew the
// bound, and whenever the data looks old: the cause may be a loose bound, or an epoch that only the servers know.
bool ClockProber::can_skip_probe(std::int64_t origin_time_ns, std::int64_t now_ns) const noexcept {
  const ClockBound bound = estimator_.get_bound(now_ns);
  if (!bound.is_known() || origin_time_ns == kNoTimeNs) return false;
  const ClusterConfig& config = context_.config;
  if (now_ns - bound.measured_ns > kMaxBoundAgeNs - 2 * kMaxProbeIntervalNs) return false;
  const std::int64_t sample_age_ns = now_ns - last_sample_ns_;
  const std::int64_t data_age_ns = now_ns - bound.offset_ns - origin_time_ns;
  // The tolerance keeps a sample from slightly after its poll from postponing the renewal by a whole interval.
  return sample_age_ns < kRenewalIntervalNs - kMaxProbeIntervalNs / 2 &&
         data_age_ns < std::min(config.max_age_ns, kMaxProbeIntervalNs) / 2 &&
         get_max_drift_ns(sample_age_ns, config.clock_drift_ppm) <= config.max_age_ns / kRenewalDriftDivisor;
}

void ClockProber::probe_source(const Epoch& epoch, std::int64_t now_ns) noexcept {
  send_probe(source_index_.value_or(servers_.select_server(now_ns)), Port::kRecovery, epoch, now_ns);
}

// Each send delays the later probes. The root is first, because every other bound derives from its clock.
void ClockProber::probe_all(const Epoch& epoch, std::int64_t now_ns) noexcept {
  source_index_.reset();
  for (const bool is_root : {true, false}) {
    for (const std::uint32_t index : servers_.get_servers()) {
      if ((index == servers_.get_root()) == is_root) send_probe(index, Port::kRecovery, epoch, now_ns);
    }
  }
}

void ClockProber::send_probe(std::uint32_t host_index, Port port, const Epoch& epoch, std::int64_t now_ns) noexcept {
  ProbeMessage probe{.nonce = get_nonce(), .send_time_ns = now_ns};
  probe.header.epoch = epoch;
  probe.feed_generation = reported_generation_;
  context_.send_message(host_index, port, probe);
  if (port != Port::kRecovery) return;
  servers_.on_probe_sent(host_index, now_ns);
  find_server_path(host_index).expected_count.add();
}

PathCounters& ClockProber::find_server_path(std::uint32_t host_index) const noexcept {
  return find_path(context_.counters, PathKind::kRecoveryServer, context_.config.hosts[host_index].address);
}

bool ClockProber::on_reply(const Message& message, const Epoch& epoch, std::int64_t now_ns) noexcept {
  const auto status = message.read<StatusMessage>();
  const std::uint32_t host_index = message.host_index;
  if (status.nonce != get_nonce() || status.probe_time_ns > now_ns) return false;
  servers_.on_round_trip(host_index, now_ns - status.probe_time_ns);
  if (message.is_from_server) {
    find_server_path(host_index).record_delivery(1, now_ns - status.probe_time_ns <= context_.config.max_age_ns);
  }
  if (status.header.epoch != epoch || status.publisher_time_ns == kNoTimeNs) return false;
  last_sample_ns_ = status.probe_time_ns;
  is_sample_pending_ = false;
  const std::int64_t arrival_ns =
      status.probe_time_ns + get_min_delay_ns(context_, host_index, now_ns - status.probe_time_ns);
  const std::int64_t offset_ns = arrival_ns - status.publisher_time_ns;
  if (!source_index_ || offset_ns > source_offset_ns_) {
    source_index_ = host_index;
    source_offset_ns_ = offset_ns;
  }
  estimator_.add_sample(arrival_ns, status.publisher_time_ns, status.bound_age_ns);
  return true;
}

}  // namespace furlong
