#include "protocol/relay/rotation.hpp"

#include <iterator>
#include <utility>

namespace furlong {
namespace {

// Direct sends to this many hosts cost about as much as a rotation of fewer hosts, and save a hop.
constexpr std::size_t kMaxDirectSendCount = 4;
constexpr std::size_t kMinMemberCount = 2;  // Each then gets a copy.
constexpr std::int64_t kMinSampleIntervalNs = 2 * kMillisecondNs;
constexpr std::int64_t kFailedProbeIntervalNs = 10 * kMillisecondNs;  // It returns within 64 of them.
constexpr std::int64_t kIdleProbeIntervalNs = 100 * kMillisecondNs;
// With kSilentBits failed, a host is silent if the median host has had a receipt this much later.
constexpr std::int64_t kMinSilenceNs = 40 * kMillisecondNs;
// A longer time without any answer may be a fault of the publisher's own link.
constexpr std::int64_t kMaxAnswerIntervalNs = kMinSilenceNs / 2;
// If most have had none, the cause may be an overload, which direct sends would multiply by the number of hosts.
constexpr std::int64_t kCommonSilencePerHostNs = 8 * kMillisecondNs;
constexpr std::uint64_t kSilentBits = 0b111;
constexpr std::int64_t kMaxRoundTripNs = kSecondNs;
constexpr std::int64_t kMinUnreliableFailureCount = 3;  // Of 64 samples, so about 5% loss.

}  // namespace

Rotation::Rotation(const HostContext& context) : context_(context) {
  if (context.config.transport != TransportKind::kUnicast) return;
  hosts_.reserve(ClusterConfig::kMaxHostCount);
  values_.reserve(ClusterConfig::kMaxHostCount);
  for (auto* const list : {&candidates_, &responsive_hosts_, &members_, &reporters_})
    list->reserve(ClusterConfig::kMaxHostCount);
}

void Rotation::reset(std::int64_t now_ns) noexcept {
  hosts_.clear();
  responsive_hosts_.clear();  // It has indexes of the former hosts_.
  for (const HostConfig& host : context_.config.hosts)
    hosts_.push_back({.address = can_forward(host) ? host.address : 0, .receipt_ns = answer_clock_ns_});
  last_answer_ns_ = last_receipt_ns_ = now_ns;
  review_hosts(now_ns);
}

void Rotation::review_hosts(std::int64_t now_ns) noexcept {
  hosts_.resize(context_.config.hosts.size());
  candidates_.clear();
  std::size_t destination_count = 0;
  for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
    const HostConfig& host = context_.config.hosts[index];
    const std::uint32_t address = can_forward(host) ? host.address : 0;
    // A new host, also at the index of a departed one, first has to pass a sample.
    if (hosts_[index].address != address) hosts_[index] = {.address = address, .is_silent = true};
    if (address != 0) candidates_.push_back(index);
    if (index != context_.host_index && context_.config.takes_live_data(host)) ++destination_count;
  }
  const std::size_t min_host_count = destination_count > kMaxDirectSendCount ? kMinMemberCount : kMaxDirectSendCount;
  if (candidates_.size() < min_host_count) candidates_.clear();
  find_responsive_hosts(min_host_count, now_ns);
  round_trip_ns_ = std::max<std::int64_t>(compute_median([](const HostState& host) { return host.round_trip_ns; }), 0);
  sample_timeout_ns_ =
      2 * round_trip_ns_ + std::clamp(context_.config.max_age_ns / 2, kMillisecondNs, 5 * kMillisecondNs);
  members_.clear();
  if (responsive_hosts_.size() >= min_host_count) select_members();
  reporters_.clear();
  std::ranges::copy_if(members_, std::back_inserter(reporters_),
                       [&](std::uint32_t index) { return hosts_[index].has_answered; });
  context_.counters[Counter::kForwardingHosts].set(members_.size());
}

void Rotation::find_responsive_hosts(std::size_t min_host_count, std::int64_t now_ns) noexcept {
  const std::int64_t reference_ns = std::max(compute_median([](const HostState& host) { return host.receipt_ns; }),
                                             answer_clock_ns_ - kCommonSilencePerHostNs * std::ssize(candidates_));
  // A host that has not even answered a direct probe is stopped, however many others are.
  const bool can_rotate = std::cmp_greater_equal(
      std::ranges::count_if(responsive_hosts_, [&](std::uint32_t index) { return hosts_[index].has_answered; }),
      min_host_count);
  responsive_hosts_.clear();
  for (const std::uint32_t index : candidates_) {
    HostState& host = hosts_[index];
    if (host.is_awaited && now_ns - host.sample_ns > sample_timeout_ns_) host.end_sample(true);
    const std::int64_t silence_ns =
        (can_rotate && !host.has_answered ? answer_clock_ns_ : reference_ns) - host.receipt_ns;
    if ((host.failure_bits & kSilentBits) == kSilentBits && silence_ns > kMinSilenceNs + 3 * sample_timeout_ns_)
      set_exclusion(index, &HostState::is_silent, true);
    if (!host.is_silent) responsive_hosts_.push_back(index);
  }
}

void Rotation::select_members() noexcept {
  const std::int64_t median_count =
      compute_median([](const HostState& host) -> std::int64_t { return std::popcount(host.failure_bits); });
  for (const std::uint32_t index : responsive_hosts_) {
    const HostState& host = hosts_[index];
    const std::int64_t limit = host.is_unreliable ? median_count + 1 : 2 * median_count + kMinUnreliableFailureCount;
    set_exclusion(index, &HostState::is_unreliable, std::popcount(host.failure_bits) >= limit);
    if (!host.is_unreliable) members_.push_back(index);
  }
  // One failure suspends a host until its next sample, so a paused or dead one gets hardly any more shards.
  const auto is_late = [&](std::uint32_t index) { return hosts_[index].is_late(); };
  const std::size_t timely_count = members_.size() - std::ranges::count_if(members_, is_late);
  if (2 * timely_count >= responsive_hosts_.size()) std::erase_if(members_, is_late);
  if (members_.size() < kMinMemberCount) members_ = responsive_hosts_;
}

void Rotation::set_exclusion(std::uint32_t host_index, bool HostState::*reason, bool is_set) noexcept {
  HostState& host = hosts_[host_index];
  if (is_set && !host.is_excluded()) {
    context_.counters[Counter::kRelayFailovers].add();
    context_.counters[Counter::kFailedRelayAddress].set(context_.config.hosts[host_index].address);
  }
  host.*reason = is_set;
}

std::int64_t Rotation::compute_median(std::int64_t (*get_value)(const HostState&)) noexcept {
  if (responsive_hosts_.empty()) return kNoTimeNs;
  values_.clear();
  for (const std::uint32_t index : responsive_hosts_) values_.push_back(get_value(hosts_[index]));
  const auto median = values_.begin() + (std::ssize(values_) - 1) / 2;
  std::ranges::nth_element(values_, median);
  return *median;
}

void Rotation::on_receipt(std::uint32_t forwarder_address, std::int64_t send_time_ns, std::int64_t now_ns) noexcept {
  const auto index = std::ranges::find(candidates_, forwarder_address,
                                       [&](std::uint32_t other) { return context_.config.hosts[other].address; });
  if (index == candidates_.end() || send_time_ns > hosts_[*index].sample_ns) return;
  HostState& host = hosts_[*index];
  advance_answer_clock(now_ns);
  last_receipt_ns_ = now_ns;
  host.receipt_ns = answer_clock_ns_;
  host.has_answered = true;
  // A reporter that resumes confirms old samples of every host, which later ones have overtaken.
  host.confirmed_ns = std::max(host.confirmed_ns, send_time_ns);
  if (send_time_ns == host.confirmed_ns) host.round_trip_ns = std::min(now_ns - send_time_ns, kMaxRoundTripNs);
  host.is_silent = false;
  if (host.is_awaited && send_time_ns == host.sample_ns) host.end_sample(host.round_trip_ns > sample_timeout_ns_);
}

void Rotation::on_reporter(std::uint32_t reporter_address, std::int64_t now_ns) noexcept {
  advance_answer_clock(now_ns);
  const auto host = std::ranges::find(hosts_, reporter_address, &HostState::address);
  if (host != hosts_.end()) host->has_answered = true;
}

void Rotation::advance_answer_clock(std::int64_t now_ns) noexcept {
  answer_clock_ns_ += std::min(now_ns - std::exchange(last_answer_ns_, now_ns), kMaxAnswerIntervalNs);
}

std::optional<std::uint32_t> Rotation::begin_direct_probe(std::int64_t now_ns) noexcept {
  const bool do_samples_fail = now_ns - last_receipt_ns_ > kMaxAnswerIntervalNs;
  for (std::size_t count = 0; count < hosts_.size() && !members_.empty(); ++count) {
    const auto index = static_cast<std::uint32_t>(++direct_probe_cursor_ % hosts_.size());
    HostState& host = hosts_[index];
    const bool is_unknown = host.address != 0 && !host.has_answered && !host.is_silent;
    if ((is_unknown || do_samples_fail) && now_ns - host.direct_probe_ns >= kFailedProbeIntervalNs &&
        index != context_.host_index && context_.config.takes_live_data(context_.config.hosts[index])) {
      host.direct_probe_ns = now_ns;
      return index;
    }
  }
  return std::nullopt;
}

std::optional<std::uint32_t> Rotation::find_host_to_probe(std::int64_t now_ns) noexcept {
  for (std::size_t count = 0; count < candidates_.size(); ++count) {
    const std::uint32_t index = candidates_[++probe_cursor_ % candidates_.size()];
    const HostState& host = hosts_[index];
    const bool has_failed = !host.is_silent && (host.is_late() || host.is_unreliable);
    if (!host.is_awaited && now_ns - host.sample_ns >= (has_failed ? kFailedProbeIntervalNs : kIdleProbeIntervalNs))
      return index;
  }
  return std::nullopt;
}

std::uint32_t Rotation::begin_sample(std::uint32_t host_index, std::int64_t now_ns) noexcept {
  HostState& host = hosts_[host_index];
  if (host.is_awaited || now_ns - host.sample_ns < kMinSampleIntervalNs) return 0;
  host.sample_ns = now_ns;
  host.is_awaited = true;
  return context_.config.hosts[select_reporter(host_index)].address;
}

// At random, so that a reporter's own fault is spread over all forwarders.
std::uint32_t Rotation::select_reporter(std::uint32_t forwarder_index) noexcept {
  const std::vector<std::uint32_t>& hosts = reporters_.size() >= 2          ? reporters_
                                            : !members_.empty()             ? members_
                                            : responsive_hosts_.size() >= 2 ? responsive_hosts_
                                                                            : candidates_;
  while (true) {  // Each list has at least two hosts.
    const std::uint32_t index = hosts[derive_secret(context_.random_seed, draw_count_++) % hosts.size()];
    if (index != forwarder_index) return index;
  }
}

}  // namespace furlong
