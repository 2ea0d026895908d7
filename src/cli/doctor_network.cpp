#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "cli/doctor_checks.hpp"
#include "config/config.hpp"
#include "config/config_authentication.hpp"
#include "config/config_values.hpp"
#include "config/key_access.hpp"
#include "config/key_file.hpp"
#include "metrics/statistics_file.hpp"
#include "node/host_diagnosis.hpp"
#include "node/host_sockets.hpp"
#include "node/path_monitor.hpp"
#include "node/version.hpp"
#include "os/accounts.hpp"
#include "segment/segment_file.hpp"
#include "transport/udp/socket_setup.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {
namespace {

using enum Severity;

constexpr const char* kAccessDeniedDetail = "only members of segment_group can read the daemons' statistics";

int get_integer_option(const FileDescriptor& descriptor, int level, int option) {
  int value = 0;
  socklen_t length = sizeof value;
  if (getsockopt(descriptor.get(), level, option, &value, &length) != 0) throw_errno("getsockopt failed");
  return value;
}

// What an unprivileged process gets. The kernel reports twice the size, to allow for its own overhead.
int measure_granted_bytes(int option, int requested_bytes) {
  const FileDescriptor descriptor = create_udp_socket();
  setsockopt(descriptor.get(), SOL_SOCKET, option, &requested_bytes, sizeof requested_bytes);
  return get_integer_option(descriptor, SOL_SOCKET, option) / 2;
}

// The publisher whose datagram first arrives on the group by deadline_ns.
const HostConfig* listen_for_publisher(const ClusterConfig& cluster, UdpSocket& socket, std::int64_t deadline_ns) {
  for (pollfd request{socket.get_descriptor(), POLLIN, 0}; poll(&request, 1, 100) > 0 || get_time_ns() < deadline_ns;) {
    for (const ReceivedBatch& batch : socket.receive().batches) {
      for (const HostConfig& host : cluster.hosts) {
        const std::uint32_t address = batch.source.address;
        if (host.is_publisher && (address == host.address || address == host.mirror_address)) return &host;
      }
    }
    if (get_time_ns() >= deadline_ns) break;
  }
  return nullptr;
}

// A fault that has ended stays in the counters, so only an increase is an error.
std::optional<ProcessStatistics> find_rising_counter(const ClusterConfig& cluster, const HostConfig& host,
                                                     Counter counter) {
  const auto get_count = [&](const ProcessStatistics& process) { return (*process.counters)[counter].get(); };
  const std::vector<ProcessStatistics> processes = read_statistics(host.directory, cluster.stream);
  if (std::ranges::all_of(processes, [&](const auto& process) { return get_count(process) == 0; })) return std::nullopt;
  std::this_thread::sleep_for(std::chrono::seconds(1));
  for (ProcessStatistics& process : read_statistics(host.directory, cluster.stream)) {
    const auto earlier = std::ranges::find(processes, process.id, &ProcessStatistics::id);
    if (earlier != processes.end() && get_count(*earlier) != get_count(process)) return std::move(process);
  }
  return std::nullopt;
}

// This process may run as root, so its own group is the last guess.
gid_t find_reader_group_id(const ClusterConfig& cluster, const HostConfig& host) {
  struct stat status {};
  if (!cluster.segment_group.empty()) return find_group_by_name(cluster.segment_group).value_or(getegid());
  if (stat(get_stream_path(host.directory, cluster.stream, ".segment").c_str(), &status) == 0) return status.st_gid;
  return find_group_by_name("furlong").value_or(getegid());
}

}  // namespace

Finding check_socket_buffers(const ClusterConfig& cluster) {
  const int requested_bytes = cluster.socket_buffer_bytes;
  const int receive_bytes = measure_granted_bytes(SO_RCVBUF, requested_bytes);
  const int send_bytes = measure_granted_bytes(SO_SNDBUF, requested_bytes);
  return {std::min(receive_bytes, send_bytes) < requested_bytes ? kWarning : kOk,
          fmt::format("requested_bytes={} granted_receive_bytes={} granted_send_bytes={}", requested_bytes,
                      receive_bytes, send_bytes),
          fmt::format("sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}", requested_bytes)};
}

Finding check_mtu(const ClusterConfig& cluster, const HostConfig& host) {
  const auto interface = find_interface(host.address);
  if (!interface || !interface->is_up) {
    return {kError, fmt::format("no interface that is up has address={}", format_address(host.address)),
            "correct the host's address, or bring its interface up"};
  }
  const std::string detail =
      fmt::format("mtu={} interface={} interface_mtu={}", cluster.mtu, interface->name, interface->mtu);
  if (interface->mtu < cluster.mtu) {
    return {kError, detail, fmt::format("lower network.mtu, or: ip link set {} mtu {}", interface->name, cluster.mtu)};
  }
  for (const HostConfig& peer : cluster.hosts) {
    const std::uint32_t route_mtu =
        find_path_mtu(host.address, cluster.get_endpoint(peer.address, Port::kWriter)).value_or(0);
    if (route_mtu >= cluster.mtu) continue;
    if (route_mtu == 0) {
      return {kError, fmt::format("no route to host {}: address={}", peer.name, format_address(peer.address)),
              "add a route, or correct that host's address"};
    }
    return {kError, fmt::format("mtu={} exceeds route_mtu={} to host {}", cluster.mtu, route_mtu, peer.name),
            "lower network.mtu"};
  }
  return {kOk, detail};
}

Finding check_multicast(const ClusterConfig& cluster, const HostConfig& host, std::size_t group_index) {
  if (cluster.transport != TransportKind::kMulticast) return {kSkipped, "the transport is unicast"};
  if (group_index >= cluster.get_live_groups().size()) return {kSkipped, "the cluster has no mirror_group"};
  SocketOptions options = make_socket_options(cluster, host, cluster.get_live_groups()[group_index], Port::kLive);
  if (const std::string error = describe_interface_error(options); !error.empty()) {
    return {options.is_redundant ? kWarning : kError, error};
  }
  options.is_own_source_blocked = false;
  options.receive_buffer_bytes = 0;
  UdpSocket socket(options);
  const std::string group = format_endpoint(options.local_endpoint);
  if (const HostConfig* const source = listen_for_publisher(cluster, socket, get_time_ns() + kSecondNs)) {
    return {kOk, fmt::format("group={} arrives from publisher {}", group, source->name)};
  }
  for (const ProcessStatistics& process : read_statistics(host.directory, cluster.stream)) {
    if ((*process.counters)[Counter::kIsActive].get() == 0) continue;
    return {kSkipped, "this host is the active publisher; run the check on another host"};
  }
  return {kWarning, fmt::format("joined group={}, but no publisher's datagram arrived in 1s", group),
          "start a publisher and its feed; if they run, check the firewall, rp_filter, the switch's IGMP querier and "
          "network.multicast_ttl; without multicast, set network.transport = \"unicast\""};
}

Finding check_multicast_route(const ClusterConfig& cluster, const HostConfig& host) {
  Finding finding{kSkipped, "this host sends no multicast to a network"};
  if (cluster.transport != TransportKind::kMulticast || !host.is_recovery) return finding;
  for (const std::uint32_t group :
       {cluster.repair_group, cluster.live_group, host.is_publisher ? cluster.mirror_group : 0}) {
    const auto interface = find_interface(make_socket_options(cluster, host, group, Port::kLive).host_address);
    if (group == 0 || !interface || interface->is_loopback) continue;
    finding = {kOk, "interface=" + interface->name};
    if (has_multicast_route(*interface, group)) continue;
    return {kWarning,
            fmt::format("group={} has no route through interface={}, so each send allocates one", format_address(group),
                        interface->name),
            fmt::format("ip route add {} dev {}", group == cluster.mirror_group ? format_address(group) : "224.0.0.0/4",
                        interface->name)};
  }
  return finding;
}

Finding check_paths(const ClusterConfig& cluster, const HostConfig& host) {
  if (is_statistics_access_denied(host.directory, cluster.stream)) return {kSkipped, kAccessDeniedDetail};
  const std::vector<ProcessStatistics> processes = read_statistics(host.directory, cluster.stream);
  const ProcessStatistics* const writer = find_writer(processes);
  if (writer == nullptr) return {kSkipped, "the host's publisher or receiver, which measures them, is not running"};
  const auto paths = get_paths(*writer->counters);
  std::vector<std::string> failures;
  for (const PathCounters& path : paths) {
    if (get_state(path) != PathState::kUp) failures.push_back(describe_path(cluster, path));
  }
  if (failures.empty()) return {kOk, fmt::format("path_count={}", paths.size())};
  return {kWarning, fmt::format("{}", fmt::join(failures, "; ")),
          "repair the path's interface, its network or the daemon at its other end; it is then used again by itself"};
}

// Such a receiver reads only the link's ports, to which each home gateway and the active remote one send announcements.
Finding check_link(const ClusterConfig& cluster, const HostConfig& host) {
  if (is_statistics_access_denied(host.directory, cluster.stream)) return {kSkipped, kAccessDeniedDetail};
  const std::vector<ProcessStatistics> processes = read_statistics(host.directory, cluster.stream);
  const ProcessStatistics* const writer = find_writer(processes);
  if (writer == nullptr) return {kSkipped, "the host's receiver is not running"};
  const auto read_datagram_count = [&] {
    const std::vector<ProcessStatistics> later = read_statistics(host.directory, cluster.stream);
    const auto process = std::ranges::find(later, writer->id, &ProcessStatistics::id);
    return process != later.end() ? (*process->counters)[Counter::kDatagramsReceived].get() : 0;
  };
  const std::uint64_t first_count = read_datagram_count();
  for (const std::int64_t end_ns = get_time_ns() + kSecondNs; get_time_ns() < end_ns;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    if (read_datagram_count() > first_count) return {kOk, "another gateway reaches this one"};
  }
  return {kError, "no other gateway has reached this one for 1 s",
          fmt::format("start the receivers of the publishers' site's gateways, and allow the UDP ports from "
                      "link_base_port={} between all gateways",
                      cluster.link_base_port)};
}

Finding check_wire_format(const ClusterConfig& cluster, const HostConfig& host) {
  if (is_statistics_access_denied(host.directory, cluster.stream)) return {kSkipped, kAccessDeniedDetail};
  if (find_writer(read_statistics(host.directory, cluster.stream)) == nullptr)
    return {kSkipped, "no publisher or receiver of this version is running on the host"};
  if (const auto process = find_rising_counter(cluster, host, Counter::kDatagramsOtherWireFormat)) {
    return {kError, describe_wire_format_mismatch(cluster, *process->counters),
            "install the same release on both hosts, and restart their daemons"};
  }
  return {kOk, fmt::format("version={} {}", get_version(), describe_formats())};
}

Finding check_authentication(const Config& config, const HostConfig& host) {
  const ClusterConfig& cluster = config.cluster;
  const bool has_live_feed = host.is_publisher && config.feed.source == FeedSourceKind::kUdp;
  try {
    require_private_keys(cluster, find_reader_group_id(cluster, host));
    check_keys(cluster, has_live_feed);
  } catch (const KeyAccessError& error) {
    return {kSkipped, error.what(), "run this as the daemons' user"};
  } catch (const ConfigError& error) {
    return {kError, error.what()};
  }
  if (!is_statistics_access_denied(host.directory, cluster.stream) &&
      find_rising_counter(cluster, host, Counter::kDatagramsUnauthenticated)) {
    return {kError, "datagrams_unauthenticated is rising", "give every host the same network.key_file, and reload"};
  }
  if (has_live_feed && !is_statistics_access_denied(host.directory, cluster.stream) &&
      find_rising_counter(cluster, host, Counter::kFeedDatagramsDropped)) {
    return {kError, "feed_datagrams_dropped is rising",
            "the publisher's log has the sender and the reason; give the feed's sender the same key as this host"};
  }
  const auto describe_keys = [](const auto& keys) { return keys ? "key" : "none"; };
  return {kOk, fmt::format("cluster={}{}{}", describe_keys(cluster.keys), has_live_feed ? " feed=" : "",
                           has_live_feed ? describe_keys(cluster.feed_keys) : "")};
}

Finding check_clock_offset(const ClusterConfig& cluster, const HostConfig& host) {
  if (is_statistics_access_denied(host.directory, cluster.stream)) return {kSkipped, kAccessDeniedDetail};
  const std::vector<ProcessStatistics> processes = read_statistics(host.directory, cluster.stream);
  const ProcessStatistics* const writer = find_writer(processes);
  if (writer == nullptr) return {kSkipped, "the host's publisher or receiver, which measures it, is not running"};
  const auto file = SegmentFile::open_for_reader(host.directory, cluster.stream);
  const std::optional<StreamState> head = file ? read_head_with_retries(file->get_view()) : std::nullopt;
  if (!head || !head->clock_bound.is_known()) {
    return {kError, "the host has no bound on the publisher's clock, so no price is fresh",
            fmt::format("start a publisher and its recovery server, and allow UDP ports {} to {} between the hosts",
                        cluster.base_port, cluster.get_endpoint(0, Port::kSender).port)};
  }
  // A publisher without a feed repeats its last origin time, so apparent_age_ns is then the feed's silence.
  if (const StaleReason reason = diagnose_segment(file->get_view()); reason >= StaleReason::kHostLink) {
    const bool is_closed = is_market_closed(file->get_view(), *head, get_time_ns());
    return {is_closed ? kSkipped : kWarning,
            fmt::format("no price is fresh, because {}: reason={}", describe_reason(reason), get_name(reason)),
            "see that reason in docs/runbook.md; a larger max_age would only make old prices fresh"};
  }
  if ((head->flags & kOriginFlag) != 0) return {kOk, "this host is the active publisher"};
  const auto age_ns = static_cast<std::int64_t>((*writer->counters)[Counter::kApparentAgeNs].get());
  return {age_ns > cluster.max_age_ns / 2 ? kWarning : kOk,
          fmt::format("offset={}; with its uncertainty, a datagram is {} old on arrival, of max_age={}",
                      format_duration(head->clock_bound.offset_ns), format_duration(age_ns),
                      format_duration(cluster.max_age_ns)),
          "raise max_age to several round trips of the network, or set idle = \"spin\" here and on the publishers"};
}

}  // namespace furlong
