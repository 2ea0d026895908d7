#include "protocol/receiver/server_directory.hpp"

#include <tuple>

namespace furlong {
namespace {

constexpr std::int64_t kFailurePenaltyNs = 500 * kMillisecondNs;
constexpr std::int64_t kMaxRoundTripNs = 40 * kMillisecondNs;

}  // namespace

ServerDirectory::ServerDirectory(const HostContext& context)
    : prefers_root_(context.get_host().is_recovery),
      min_timeout_ns_(context.config.request_timeout_ns),
      peers_(context.config.hosts.size()) {
  for (std::uint32_t index = 0; index < context.config.hosts.size(); ++index) {
    if (context.config.hosts[index].is_recovery && index != context.host_index) servers_.push_back(index);
  }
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

std::uint32_t ServerDirectory::select_server(std::int64_t now_ns) const noexcept {
  // Failed servers are tried in the order in which they failed, so that all get their turn.
  return *std::ranges::min_element(servers_, {}, [&](std::uint32_t index) {
    const Peer& peer = peers_[index];
    const bool has_failed = now_ns - peer.failure_time_ns < kFailurePenaltyNs;
    const bool is_silent = peer.unanswered_since_ns && now_ns - *peer.unanswered_since_ns > 4 * get_timeout_ns();
    return std::tuple(has_failed ? peer.failure_time_ns : kNoTimeNs, is_silent, (index == root_) != prefers_root_);
  });
}

void ServerDirectory::report_failure(std::uint32_t host_index, std::int64_t now_ns) noexcept {
  peers_[host_index].failure_time_ns = now_ns;
}

void ServerDirectory::on_probe_sent(std::uint32_t host_index, std::int64_t now_ns) noexcept {
  std::optional<std::int64_t>& since_ns = peers_[host_index].unanswered_since_ns;
  since_ns = since_ns.value_or(now_ns);
}

void ServerDirectory::on_round_trip(std::int64_t round_trip_ns) noexcept {
  // A paused process answers its queued probes all at once, each with a huge sample. Rising slowly and falling fast
  // keeps that from delaying the recovery after the pause.
  const std::int64_t sample_ns = std::min({round_trip_ns, get_timeout_ns(), kMaxRoundTripNs});
  round_trip_ns_ += (sample_ns - round_trip_ns_) / (sample_ns > round_trip_ns_ ? 8 : 2);
}

void ServerDirectory::on_reply(std::uint32_t host_index, std::uint64_t cookie) noexcept {
  peers_[host_index].unanswered_since_ns.reset();
  peers_[host_index].cookie = cookie;
}

}  // namespace furlong
