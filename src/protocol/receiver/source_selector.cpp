#include "protocol/receiver/source_selector.hpp"

#include <tuple>

#include "protocol/peer_server.hpp"

namespace furlong {
namespace {

constexpr std::size_t kFanOut = 3;
constexpr std::size_t kPeerCount = 8;
// A cloud's queue for one pair of hosts drops what exceeds about 1 MB.
constexpr std::uint64_t kMaxBlocksPerSource = 8;
// All hosts together then delay the live data on a publisher's link by milliseconds.
constexpr std::uint64_t kMaxIndirectBlocks = 1;
// The active publisher's link carries the live data, and a standby's output is idle.
constexpr double kRootCostFactor = 16;
// After this time, a measurement keeps half of its distance from the base service time.
constexpr double kServiceMemoryNs = 200.0 * kMillisecondNs;
// A server stays failed for this many of its timeouts, in which a host can try all of the others.
constexpr std::int64_t kFailureTimeoutCount = 32;
constexpr std::int64_t kMaxFailureNs = 500 * kMillisecondNs;
// Peers that wait for the same refused sequence answer at once, and so never fail. These end the search among them.
constexpr std::int64_t kMaxSearchAfterRootNs = 100 * kMillisecondNs;
constexpr std::int64_t kMaxSearchNs = 400 * kMillisecondNs;

}  // namespace

bool SourceSelector::update_hosts() {
  if (host_list_version_ == context_.config.host_list_version) [[likely]]
    return false;
  index_sources();
  return true;
}

// Every host derives the same tree. Recovery hosts are at its top, and hosts without a server below all others.
void SourceSelector::index_sources() {
  const ClusterConfig& config = context_.config;
  host_list_version_ = config.host_list_version;
  sources_.clear();
  const auto add_source = [&](std::uint32_t index, std::uint32_t level) {
    const HostConfig& host = config.hosts[index];
    if (index == context_.host_index || std::ranges::count(sources_, index, &Source::host_index) != 0) return;
    sources_.push_back({index, level, host.is_recovery ? kMaxSequence : host.ring_slots});
  };
  std::vector<std::uint32_t> ranked;
  for (std::uint32_t index = 0; index < config.hosts.size(); ++index) {
    if (config.hosts[index].is_publisher) {
      add_source(index, 0);
    } else if (has_server(config, config.hosts[index])) {
      ranked.push_back(index);
    }
  }
  std::ranges::sort(ranked, {}, [&, seed = get_stream_id(config.stream)](std::uint32_t index) {
    return std::pair(!config.hosts[index].is_recovery, derive_secret(seed, config.hosts[index].address));
  });
  const std::size_t own_rank = std::ranges::find(ranked, context_.host_index) - ranked.begin();
  const std::size_t offset = own_rank < ranked.size() ? own_rank : context_.host_index;
  std::vector<std::uint32_t> levels;  // By rank.
  level_ = 1;
  for (std::size_t size = kFanOut; levels.size() < ranked.size(); size *= kFanOut) {
    const std::size_t begin = levels.size();
    const std::uint32_t level = levels.empty() ? 1 : levels.back() + 1;
    levels.resize(std::min(begin + size, ranked.size()), level);
    if (context_.get_host().is_publisher || own_rank < levels.size()) continue;
    level_ = level + 1;
    for (std::size_t step = 0; step < kFanOut; ++step)
      add_source(ranked[begin + (offset + step) % (levels.size() - begin)], level);
  }
  for (std::size_t step = 0; step < ranked.size(); ++step) {
    const std::size_t rank = (offset + step) % ranked.size();
    if (step <= kPeerCount || config.hosts[ranked[rank]].is_recovery) add_source(ranked[rank], levels[rank]);
  }
  // Of equal servers the first is chosen, which must differ between hosts.
  std::ranges::sort(sources_, {},
                    [&](const Source& source) { return derive_secret(context_.host_index, source.host_index); });
}

void SourceSelector::forget_sequences() noexcept {
  for (Source& source : sources_) source.refused_end = source.known_end = 0;
}

template <typename Change>
void SourceSelector::update_source(std::uint32_t host_index, Change change) noexcept {
  const auto source = std::ranges::find(sources_, host_index, &Source::host_index);
  if (source != sources_.end()) change(*source);
}

bool SourceSelector::is_full(const Source& source) const noexcept {
  if (context_.config.is_link()) return false;  // The requester's window is all that one source gets.
  const std::uint64_t block_count = source.level == 0 && level_ > 1 ? kMaxIndirectBlocks : kMaxBlocksPerSource;
  return source.outstanding_size > (block_count - 1) * kMaxBytesPerSend;
}

// The decay is hyperbolic, so that a dead server stays last however rare the requests are.
double SourceSelector::get_service_ns(const Source& source, std::int64_t now_ns) const noexcept {
  const auto base_ns = static_cast<double>(base_service_ns_);
  if (source.measured_ns == kNoTimeNs) return base_ns;
  const double weight = kServiceMemoryNs / (kServiceMemoryNs + static_cast<double>(now_ns - source.measured_ns));
  return base_ns + (static_cast<double>(source.service_ns) - base_ns) * weight;
}

double SourceSelector::get_cost(const Source& source, std::int64_t now_ns) const noexcept {
  return get_service_ns(source, now_ns) * (1 + static_cast<double>(source.outstanding_size) / kMaxBytesPerSend) *
         (source.host_index == root_ ? kRootCostFactor : 1);
}

std::optional<std::uint32_t> SourceSelector::select_peer(const Need& need, bool needs_evidence,
                                                         std::int64_t now_ns) const noexcept {
  const Source* best = nullptr;
  for (const Source& source : sources_) {
    if (source.level == 0 || !source.may_have(need) || is_full(source) || now_ns < source.failed_until_ns ||
        (need.sequence >= source.known_end && (needs_evidence || now_ns < source.behind_until_ns))) {
      continue;
    }
    if (best == nullptr || get_cost(source, now_ns) < get_cost(*best, now_ns)) best = &source;
  }
  return best != nullptr ? std::optional(best->host_index) : std::nullopt;
}

// Failed servers take turns. Another host is asked only if none of a higher level can have the sequence.
std::optional<std::uint32_t> SourceSelector::select_upstream(const Need& need, bool is_searching,
                                                             std::int64_t now_ns) const noexcept {
  std::int64_t last_timeout_ns = kNoTimeNs;
  for (const Source& source : sources_) {
    if (source.level < level_) last_timeout_ns = std::max(last_timeout_ns, source.timeout_ns);
  }
  const auto get_order = [&](const Source& source) {
    const bool is_indirect_and_full = source.level == 0 && level_ > 1 && is_full(source);
    const bool has_root_turn = source.host_index == root_ && source.timeout_ns != last_timeout_ns;
    const bool is_failed = is_searching ? source.has_timed_out && !has_root_turn : now_ns < source.failed_until_ns;
    return std::tuple(!source.may_have(need), source.level >= level_, is_indirect_and_full,
                      is_failed ? source.timeout_ns : kNoTimeNs, is_searching ? source.level : level_ - source.level,
                      get_cost(source, now_ns));
  };
  const auto best = std::ranges::min_element(sources_, {}, get_order);
  if (best == sources_.end() || !best->may_have(need) || is_full(*best)) return std::nullopt;
  return best->host_index;
}

bool SourceSelector::is_unavailable(const Need& need, std::int64_t missing_ns, std::int64_t now_ns) const noexcept {
  const bool are_all_failed = std::ranges::all_of(
      sources_, [&](const Source& source) { return !source.may_have(need) || now_ns < source.failed_until_ns; });
  // A peer whose ring is too small is never asked, so it cannot refuse. It still has a snapshot.
  const bool are_all_silent =
      missing_ns > kMaxSearchNs && std::ranges::all_of(sources_, [&](const Source& source) {
        return !source.may_have(need) || (source.has_timed_out && source.timeout_ns > now_ns - missing_ns);
      });
  return std::ranges::any_of(sources_, [&](const Source& source) {
    if (need.sequence >= source.refused_end) return are_all_silent && !source.may_have(need);
    return are_all_failed || missing_ns > (source.host_index == root_ ? kMaxSearchAfterRootNs : kMaxSearchNs);
  });
}

void SourceSelector::add_outstanding(std::uint32_t host_index, std::uint64_t size) noexcept {
  update_source(host_index, [&](Source& source) { source.outstanding_size += size; });
}

void SourceSelector::remove_outstanding(std::uint32_t host_index, std::uint64_t size) noexcept {
  update_source(host_index,
                [&](Source& source) { source.outstanding_size -= std::min(size, source.outstanding_size); });
}

void SourceSelector::on_service(std::uint32_t host_index, std::uint64_t sequence, std::int64_t service_ns,
                                std::int64_t now_ns) noexcept {
  update_source(host_index, [&](Source& source) {
    const auto previous_ns = static_cast<std::int64_t>(get_service_ns(source, now_ns));
    source.service_ns = (std::min(previous_ns, 2 * service_ns) + service_ns) / 2;
    source.measured_ns = now_ns;
    source.known_end = std::max(source.known_end, sequence + 1);
    source.has_timed_out = false;
    source.failed_until_ns = kNoTimeNs;
  });
}

// The requests that were outstanding together count once. A second timeout in a row is a failure.
void SourceSelector::on_timeout(std::uint32_t host_index, std::int64_t sent_ns, std::int64_t now_ns) noexcept {
  update_source(host_index, [&](Source& source) {
    source.known_end = 0;
    if (sent_ns < source.timeout_ns) return;
    source.service_ns = 4 * (now_ns - sent_ns);
    source.measured_ns = source.timeout_ns = now_ns;
    if (!std::exchange(source.has_timed_out, true)) return;
    if (now_ns >= source.failed_until_ns) context_.counters[Counter::kServerFailovers].add();
    source.failed_until_ns = now_ns + std::min(kFailureTimeoutCount * (now_ns - sent_ns), kMaxFailureNs);
  });
}

bool SourceSelector::needs_probe(std::uint32_t host_index) const noexcept {
  const auto source = std::ranges::find(sources_, host_index, &Source::host_index);
  return source != sources_.end() && source->needs_probe;
}

void SourceSelector::set_needs_probe(std::uint32_t host_index, bool needs_probe) noexcept {
  update_source(host_index, [&](Source& source) { source.needs_probe = needs_probe; });
}

void SourceSelector::on_behind(std::uint32_t host_index, std::uint64_t next_sequence, std::int64_t until_ns) noexcept {
  update_source(host_index, [&](Source& source) {
    source.known_end = next_sequence;
    source.behind_until_ns = until_ns;
  });
}

// Servers that stalled together with this one may have resumed too, so each gets one more request before a snapshot.
void SourceSelector::on_refusal(std::uint32_t host_index, std::uint64_t sequence) noexcept {
  for (Source& source : sources_) source.failed_until_ns = kNoTimeNs;
  update_source(host_index, [&](Source& source) { source.refused_end = std::max(source.refused_end, sequence + 1); });
}

}  // namespace furlong
