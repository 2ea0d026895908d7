#include "protocol/receiver/server_directory.hpp"

#include <tuple>

namespace furlong {
namespace {

constexpr std::int64_t kFailurePenaltyNs = 500 * kMillisecondNs;
constexpr double kMaxTimeoutFraction = 0.6;
constexpr double kAttemptSmoothingCount = 32;
constexpr std::int64_t kMinRoundTripNs = 10 * kMicrosecondNs;
constexpr std::int64_t kMaxRoundTripNs = 40 * kMillisecondNs;

}  // namespace

ServerDirectory::ServerDirectory(const HostContext& context)
    : prefers_root_(context.get_host().is_recovery),
      min_timeout_ns_(context.config.request_timeout_ns),
      tolerated_delay_ns_(context.config.max_age_ns / 4) {
  index_servers(context);
}

void ServerDirectory::index_servers(const HostContext& context) {
  host_list_version_ = context.config.host_list_version;
  peers_.resize(context.config.hosts.size());
  std::vector<std::uint32_t> servers;
  for (std::uint32_t index = 0; index < context.config.hosts.size(); ++index) {
    if (context.config.hosts[index].is_recovery && index != context.host_index) servers.push_back(index);
  }
  if (servers.empty()) return;  // A request that is in progress needs a server.
  servers_ = std::move(servers);
  max_ring_slots_ = 0;
  for (const std::uint32_t index : servers_)
    max_ring_slots_ = std::max(max_ring_slots_, context.config.hosts[index].ring_slots);
  // Each host has its own order, which spreads the load whichever server is the root or is down.
  std::ranges::sort(servers_, {}, [&](std::uint32_t index) { return derive_secret(context.host_index, index); });
}

void ServerDirectory::set_root(std::uint32_t host_index, std::int64_t now_ns) noexcept {
  if (host_index == root_) return;
  // Servers that could not help in the old epoch may help in the new one. The old root probably has no writer now.
  for (const std::uint32_t index : servers_) peers_[index].failure_time_ns = kNoTimeNs;
  if (root_) report_failure(*root_, now_ns);
  root_ = host_index;
}

bool ServerDirectory::has_failed(std::uint32_t host_index, std::int64_t now_ns) const noexcept {
  return now_ns - peers_[host_index].failure_time_ns < kFailurePenaltyNs;
}

bool ServerDirectory::is_silent(std::uint32_t host_index, std::int64_t now_ns) const noexcept {
  return now_ns - peers_[host_index].unanswered_since_ns.value_or(now_ns) > 4 * get_timeout_ns(host_index);
}

bool ServerDirectory::are_all_silent(std::int64_t now_ns) const noexcept {
  return !servers_.empty() &&
         std::ranges::all_of(servers_, [&](std::uint32_t index) { return is_silent(index, now_ns); });
}

std::int64_t ServerDirectory::get_min_round_trip_ns() const noexcept {
  std::int64_t min_ns = kMaxTimeNs;
  for (const std::uint32_t index : servers_) min_ns = std::min(min_ns, peers_[index].round_trip_ns.value_or(min_ns));
  return min_ns != kMaxTimeNs ? min_ns : min_timeout_ns_ / 3;
}

std::uint32_t ServerDirectory::select_server(std::int64_t now_ns,
                                             std::optional<std::uint32_t> excluded_index) const noexcept {
  const std::int64_t min_round_trip_ns = get_min_round_trip_ns();
  // Failed servers are tried in the order in which they failed, so that all get their turn.
  return *std::ranges::min_element(servers_, {}, [&](std::uint32_t index) {
    const Peer& peer = peers_[index];
    const bool is_slow = peer.recent_min_ns > 3 * min_round_trip_ns + tolerated_delay_ns_;
    return std::tuple(index == excluded_index, has_failed(index, now_ns) ? peer.failure_time_ns : kNoTimeNs,
                      is_silent(index, now_ns), is_slow || now_ns < peer.lossy_until_ns,
                      (index == root_) != prefers_root_);
  });
}

std::optional<std::uint32_t> ServerDirectory::select_second_server(std::uint32_t first_index,
                                                                   std::int64_t now_ns) const noexcept {
  if (root_ && root_ != first_index && std::ranges::count(servers_, *root_) != 0 && !has_failed(*root_, now_ns))
    return root_;
  const std::uint32_t index = select_server(now_ns, first_index);
  if (index == first_index || has_failed(index, now_ns) || now_ns < peers_[index].lossy_until_ns) return std::nullopt;
  return index;
}

void ServerDirectory::on_first_attempt(std::uint32_t host_index, bool is_answered, std::int64_t now_ns) noexcept {
  Peer& peer = peers_[host_index];
  if (is_answered) peer.unanswered_since_ns.reset();
  peer.timeout_fraction += ((is_answered ? 0.0 : 1.0) - peer.timeout_fraction) / kAttemptSmoothingCount;
  if (peer.timeout_fraction < kMaxTimeoutFraction) return;
  peer.timeout_fraction /= 2;
  peer.lossy_until_ns = now_ns + kFailurePenaltyNs;
}

void ServerDirectory::report_failure(std::uint32_t host_index, std::int64_t now_ns) noexcept {
  peers_[host_index].failure_time_ns = now_ns;
}

void ServerDirectory::on_probe_sent(std::uint32_t host_index, std::int64_t now_ns) noexcept {
  std::optional<std::int64_t>& since_ns = peers_[host_index].unanswered_since_ns;
  since_ns = since_ns.value_or(now_ns);
}

void ServerDirectory::on_round_trip(std::uint32_t host_index, std::int64_t round_trip_ns) noexcept {
  // A paused process answers its queued probes all at once, each with a huge sample. Rising slowly and falling fast
  // keeps that from delaying the recovery after the pause.
  const std::int64_t sample_ns =
      std::clamp(round_trip_ns, kMinRoundTripNs,
                 std::min(get_timeout_ns(host_index), std::max(kMaxRoundTripNs, 3 * min_timeout_ns_)));
  Peer& peer = peers_[host_index];
  peer.recent_min_ns = std::min(std::exchange(peer.last_sample_ns, sample_ns), sample_ns);
  const std::int64_t smoothed_ns = peer.round_trip_ns.value_or(sample_ns);
  peer.round_trip_ns = smoothed_ns + (sample_ns - smoothed_ns) / (sample_ns > smoothed_ns ? 8 : 2);
  last_measured_index_ = host_index;
  idle_round_trip_ns_ = std::min(idle_round_trip_ns_.value_or(sample_ns), sample_ns);
}

void ServerDirectory::on_reply(std::uint32_t host_index, std::uint64_t cookie) noexcept {
  peers_[host_index].unanswered_since_ns.reset();
  peers_[host_index].cookie = cookie;
}

}  // namespace furlong
