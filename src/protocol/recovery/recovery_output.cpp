#include "protocol/recovery/recovery_output.hpp"

namespace furlong {
namespace {

// A first request can be late because its host was descheduled. A retry means that the host really lacks the range.
constexpr std::int64_t kFirstRequestLingerNs = 20 * kMillisecondNs;
constexpr std::int64_t kMinOutageIntervalNs = 100 * kMillisecondNs;
// A send takes at most this much of a budget, or one datagram, so that a later repair does not wait long behind it.
constexpr std::uint64_t kMinSendsPerSecond = 200;

}  // namespace

RecoveryOutput::RecoveryOutput(const HostContext& context, const ServedSegment& segment)
    : context_(context),
      segment_(segment),
      encoder_(context.config),
      total_budget_(context.config.total_repair_bytes_per_second),
      group_budget_(context.config.host_repair_bytes_per_second) {
  update_hosts();
}

void RecoveryOutput::update_hosts() {
  const std::vector<HostConfig>& hosts = context_.config.hosts;
  host_budgets_.resize(hosts.size(), ByteBudget(context_.config.host_repair_bytes_per_second));
  request_times_ns_.resize(hosts.size(), kNoTimeNs);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    HostCounters& counters = context_.counters.hosts[index];
    if (counters.address.get() == hosts[index].address) continue;
    for (SharedValue* const value : {&counters.request_count, &counters.bytes_sent, &counters.budget_exhaustions})
      value->set(0);
    counters.address.set(hosts[index].address);
  }
}

void RecoveryOutput::send_status(std::uint32_t host_index, const Refusal& refusal) noexcept {
  Counter counter = Counter::kRequestsUnavailable;
  if (refusal.reason == StatusReason::kUnverified) counter = Counter::kRequestsUnverified;
  if (refusal.reason == StatusReason::kPending || refusal.reason == StatusReason::kQueued)
    counter = Counter::kRequestsPending;
  context_.counters[counter].add();
  StatusMessage status = describe_segment(segment_.head, segment_.highest);
  refusal.write_to(status);
  status.cookie = context_.get_cookie(host_index);
  context_.send_message(host_index, Port::kWriter, status);
}

void RecoveryOutput::schedule_request(SendScheduler& scheduler, std::uint32_t host_index, const RequestMessage& request,
                                      const Range& limits, std::size_t item_size, std::int64_t now_ns,
                                      bool is_recent) noexcept {
  // What a recovery host lost, its own clients usually lost as well, and wait for. One multicast serves them all.
  // Frequent small holes are random loss instead, which differs between hosts.
  const bool is_frequent = now_ns - std::exchange(request_times_ns_[host_index], now_ns) < kMinOutageIntervalNs &&
                           request.ranges[0].get_size() * item_size <= kMaxBytesPerSend;
  const bool presumes_sharing = is_recent && !is_frequent && scheduler.can_multicast_to(host_index, now_ns) &&
                                context_.config.hosts[host_index].is_recovery;
  const bool is_probe = request.attempt != 0 && request.range_count == 1 && request.ranges[0].get_size() == 1;
  const std::int64_t linger_ns = request.attempt == 0 ? kFirstRequestLingerNs : request.linger_ns;
  for (const Range& requested : std::span(request.ranges).first(request.range_count)) {
    const Range range = requested.intersect(limits);
    if (presumes_sharing) context_.counters.hosts[host_index].bytes_sent.add(range.get_size() * item_size);
    scheduler.add_request({host_index, range, linger_ns, presumes_sharing, is_probe}, now_ns);
  }
}

std::optional<SendScheduler::Job> RecoveryOutput::find_job(SendScheduler& scheduler, std::uint64_t available_end,
                                                           std::uint64_t max_size, std::uint64_t credit_size,
                                                           std::int64_t now_ns) noexcept {
  if (!total_budget_.is_available(now_ns, credit_size)) return std::nullopt;
  return scheduler.find_job(available_end, max_size, [&](std::uint32_t destination) {
    return (destination == SendScheduler::kRepairGroup ? group_budget_ : host_budgets_[destination])
        .is_available(now_ns, credit_size);
  });
}

bool RecoveryOutput::send_job(SendScheduler& scheduler, SendScheduler::Job job, const DatagramBatch& batch,
                              Counter counter, std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  const bool is_multicast = job.destination == SendScheduler::kRepairGroup;
  const std::uint64_t bytes_per_second =
      std::min(config.total_repair_bytes_per_second, config.host_repair_bytes_per_second);
  const std::size_t max_size =
      std::max<std::size_t>(bytes_per_second / kMinSendsPerSecond / batch.datagram_size, 1) * batch.datagram_size;
  const std::size_t size =
      context_.transport.send(is_multicast ? config.get_endpoint(config.repair_group, Port::kRepair)
                                           : context_.get_endpoint(job.destination, Port::kWriter),
                              {batch.bytes.first(std::min(batch.bytes.size(), max_size)), batch.datagram_size});
  if (size == 0) {
    if (is_multicast) scheduler.defer_group();
    return false;
  }
  const auto last_datagram = get_last_datagram({batch.bytes.first(size), batch.datagram_size});
  job.range.end =
      (counter == Counter::kSnapshotBytes ? get_chunk_range(last_datagram) : get_data_range(last_datagram)).end;
  scheduler.complete(job, now_ns);
  context_.counters[counter].add(size);
  if (total_budget_.charge(size, now_ns)) context_.counters[Counter::kBudgetExhaustions].add();
  if (!is_multicast) {
    charge_host(job.destination, size, now_ns);
  } else if (group_budget_.charge(size, now_ns)) {
    context_.counters[Counter::kBudgetExhaustions].add();
  }
  return true;
}

void RecoveryOutput::charge_host(std::uint32_t host_index, std::uint64_t size, std::int64_t now_ns) noexcept {
  HostCounters& counters = context_.counters.hosts[host_index];
  counters.bytes_sent.add(size);
  if (!host_budgets_[host_index].charge(size, now_ns)) return;
  counters.budget_exhaustions.add();
  context_.counters[Counter::kBudgetExhaustions].add();
}

}  // namespace furlong
