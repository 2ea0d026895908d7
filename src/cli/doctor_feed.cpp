#include <arpa/inet.h>
#include <fmt/format.h>

#include <array>
#include <chrono>
#include <memory>
#include <set>
#include <sstream>
#include <system_error>
#include <thread>

#include "cli/doctor_checks.hpp"
#include "feed/live/udp_source.hpp"
#include "metrics/statistics_file.hpp"
#include "node/host_diagnosis.hpp"
#include "transport/udp/socket_setup.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kListenDurationNs = 300 * kMillisecondNs;

Finding listen_to_lines(const FeedConfig& feed, const ClusterConfig& cluster, const HostConfig& host) {
  const auto counters = std::make_unique<Counters>();
  UdpSource source(feed, cluster, host, counters.get());
  PublishResult refusal = PublishResult::kAccepted;
  for (const std::int64_t end_ns = get_time_ns() + kListenDurationNs; get_time_ns() < end_ns;) {
    const FeedBatch* const message = source.poll(get_time_ns());
    if (message == nullptr) {
      if (!source.has_backlog()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      continue;
    }
    for (const Update& update : message->updates) {
      refusal = std::max(refusal, validate_update(update, cluster.max_instruments));
    }
  }

  Finding finding;
  for (std::size_t index = 0; index < source.get_line_count(); ++index) {
    const char* const key = index == 0 ? "line_a" : "line_b";
    const std::uint64_t datagram_count =
        (*counters)[index == 0 ? Counter::kFeedLineADatagrams : Counter::kFeedLineBDatagrams].get();
    finding.detail += fmt::format("{}{}: interface={} datagram_count={}", index == 0 ? "" : "; ", key,
                                  source.get_interface(index).value_or(NetworkInterface{"none"}).name, datagram_count);
    if (datagram_count != 0 || finding.severity != Severity::kOk) continue;
    finding.severity = Severity::kWarning;
    finding.remedy = fmt::format(
        "start the feed, or set feed.{}_interface to the interface on which it arrives; that interface needs a route "
        "to the sender unless its rp_filter is 0",
        key);
  }
  if (refusal != PublishResult::kAccepted) {
    finding = {Severity::kWarning, finding.detail + "; an update is invalid", std::string(describe_result(refusal))};
  }
  for (auto reason = FeedDropReason::kMalformed; reason <= FeedDropReason::kSender;
       reason = static_cast<FeedDropReason>(static_cast<int>(reason) + 1)) {
    if (source.get_drop_count(reason) == 0) continue;
    return {Severity::kWarning,
            fmt::format("{}; a datagram was dropped because {}", finding.detail, describe_reason(reason)),
            "correct the sender or the [feed] table"};
  }
  return finding;
}

// The UDP sockets in this network namespace that are bound to the group's port, on its address or on any.
// While other sockets open and close, one pass over the table can repeat or omit a row.
std::size_t count_group_sockets(const Endpoint& group) {
  constexpr int kMinUnchangedPassCount = 10;
  constexpr int kMaxPassCount = 50;
  constexpr int kInodeColumnIndex = 9;
  std::set<std::string> inodes;
  for (int pass_index = 0, unchanged_count = 0; unchanged_count < kMinUnchangedPassCount && pass_index < kMaxPassCount;
       ++pass_index) {
    const std::size_t earlier_count = inodes.size();
    std::ifstream table("/proc/net/udp");
    if (!table) throw_errno("cannot read /proc/net/udp");
    for (std::string line; std::getline(table, line);) {
      std::istringstream row(line);
      std::array<std::string, kInodeColumnIndex + 1> columns;
      for (std::string& column : columns) row >> column;
      const auto is_bound_to = [&](std::uint32_t address) {
        return columns[1] == fmt::format("{:08X}:{:04X}", htonl(address), group.port);
      };
      if (is_bound_to(group.address) || is_bound_to(INADDR_ANY)) inodes.insert(columns[kInodeColumnIndex]);
    }
    unchanged_count = inodes.size() == earlier_count ? unchanged_count + 1 : 0;
  }
  return inodes.size();
}

}  // namespace

Finding check_feed_sockets(const FeedConfig& feed, const ClusterConfig& cluster, const HostConfig& host) {
  Finding finding{Severity::kSkipped, "this host receives no multicast feed"};
  if (feed.source != FeedSourceKind::kUdp || !host.is_publisher) return finding;
  const bool may_publisher_run = is_statistics_access_denied(host.directory, cluster.stream) ||
                                 find_writer(read_statistics(host.directory, cluster.stream)) != nullptr;
  for (const Endpoint& line : {feed.line_a, feed.line_b}) {
    if (!is_multicast_address(line.address)) continue;
    // Two lines can be one group on two interfaces.
    const std::size_t own_count = may_publisher_run ? (feed.line_a == feed.line_b ? 2 : 1) : 0;
    const std::size_t socket_count = count_group_sockets(line);
    finding = {Severity::kOk, "no other program has a socket on a line's group"};
    if (socket_count <= own_count) continue;
    return {Severity::kWarning,
            fmt::format("group={} has other_socket_count={}; with a second socket the kernel allocates a route for "
                        "each datagram, and freeing those stalls the feed for milliseconds",
                        format_endpoint(line), socket_count - own_count),
            fmt::format("find the program with `ss -uanp sport = :{}`; capture with a packet socket, as tcpdump does, "
                        "or on another host",
                        line.port)};
  }
  return finding;
}

Finding check_feed(const FeedConfig& feed, const ClusterConfig& cluster, const HostConfig& host) try {
  if (feed.source != FeedSourceKind::kUdp || !host.is_publisher) {
    return {Severity::kSkipped, "this host receives no UDP feed"};
  }
  return listen_to_lines(feed, cluster, host);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::address_in_use) throw;
  return {Severity::kSkipped, "a running publisher has the line's port; `furlong top` shows its datagram counts"};
}

}  // namespace furlong
