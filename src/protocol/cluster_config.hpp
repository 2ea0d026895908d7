#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "core/partition_rule.hpp"
#include "furlong/clock.hpp"
#include "segment/feed_order.hpp"
#include "transport/transport.hpp"

namespace furlong {

class KeyStore;
struct ClusterFile;

// Offsets from ClusterConfig::base_port. Every socket sends from the port on which it receives.
enum class Port : std::uint8_t {
  kLive,      // Live data: the live group, or the host's address with the unicast transport.
  kRepair,    // The repair group.
  kWriter,    // A receiver's or publisher's requests, replies and unicast repairs.
  kRecovery,  // The recovery server.
  kSender,    // A publisher's sender thread.
  // That thread's second socket, for the mirror group. Only group addresses use this port otherwise.
  kMirror = kRepair,
  kRelay = kRepair,       // With the unicast transport, a receiver's thread that forwards fragments.
  kPeerServer = kSender,  // Replaces kRecovery for the server within a receiver that serves several streams.
};

enum class TransportKind : std::uint8_t { kMulticast, kUnicast };
// What bounds the clock of the feed's times.
enum class FeedClock : std::uint8_t {
  kProbed,    // The sender's replies to clock probes.
  kDeclared,  // The wall clock plus max_clock_error_ns.
  kArrival,   // Nothing: ages count from the arrival at the publisher's host.
};
enum class IdleStrategy : std::uint8_t { kSpin, kSleep };

// Which hosts a configuration has. With sites, each thread sees only those that it talks to
// (protocol/sites/host_view.hpp).
enum class HostView : std::uint8_t {
  kCluster,     // All, as in the file.
  kSite,        // Those of one site. Where that has no publishers, its gateways take their place.
  kLinkServer,  // A gateway, and those that may take the stream from it.
  kLinkClient,  // A gateway, and those from which it may take the stream.
};

// Of the link that brings a stream to a site.
struct LinkConfig {
  std::uint32_t copy_count = 1;
  std::int64_t min_delay_ns = 0;  // A lower bound of the one-way delay in each direction.
};

struct SiteConfig {
  std::string name;
  std::optional<TransportKind> transport;
  std::optional<std::int64_t> max_age_ns;  // For a stream that another site publishes.
  LinkConfig link;
};

// Addresses from which plain hosts may join.
struct Subnet {
  std::uint32_t address = 0;
  std::uint32_t mask = 0;
  std::string site;

  [[nodiscard]] bool contains(std::uint32_t host_address) const noexcept { return (host_address & mask) == address; }
  friend bool operator==(const Subnet&, const Subnet&) = default;
};

[[nodiscard]] inline bool is_in_subnets(std::span<const Subnet> subnets, std::uint32_t address) noexcept {
  return std::ranges::any_of(subnets, [address](const Subnet& subnet) { return subnet.contains(address); });
}

struct HostConfig {
  std::string name;
  std::uint32_t address = 0;  // Host byte order. It also selects the interface.
  bool is_publisher = false;  // Runs `furlong publisher` or a linked feed handler instead of `furlong receiver`.
  bool is_recovery = false;   // Runs `furlong recovery`. Every publisher host does.
  bool is_forwarding_allowed = true;  // With the unicast transport, unless it is a publisher.
  std::string directory = "/dev/shm";
  std::uint64_t ring_slots = 1U << 20U;  // A power of two.
  IdleStrategy idle_strategy = IdleStrategy::kSpin;
  int writer_cpu = -1;  // -1: not pinned.
  int sender_cpu = -1;
  int recovery_cpu = -1;
  int mirror_cpu = -1;
  bool has_mirror_thread = false;    // For the mirror group. If it spins, it also races for the ring.
  bool is_removed = false;           // By a reload, or for lack of a lease. The entry stays, so that no index changes.
  std::uint32_t mirror_address = 0;  // Selects the interface of the mirror group. 0: that of `address`.
  bool is_on_demand = false;         // It belongs to the stream only while it holds a lease (protocol/membership).
  bool is_pinned = false;            // It takes this partition also without a reader.
  bool is_gateway = false;           // An end of the link between sites. It also has is_recovery.
  std::string site;
};

// Of one send call.
[[nodiscard]] inline std::size_t get_max_datagram_count(std::size_t datagram_size) noexcept {
  return std::min(kMaxDatagramsPerSend, kMaxBytesPerSend / datagram_size);
}

// The settings that the protocol and its sockets depend on. All hosts share them.
struct ClusterConfig {
  static constexpr std::size_t kMaxHostCount = 1024;

  std::string stream;  // STREAM+INDEX for one of several partitions.
  PartitionRule partition_rule;
  std::uint32_t partition_index = 0;
  std::uint32_t max_instruments = 1U << 17U;
  std::uint32_t user_kind_count = 0;
  std::uint32_t book_depth = 0;
  std::int64_t max_age_ns = kMillisecondNs;
  std::string segment_group;  // The group that may read segments. Empty: the writer's own.
  std::vector<HostConfig> hosts;
  std::vector<Subnet> subnets;
  // A reload or a lease changes `hosts` between two polls, which invalidates references into it.
  std::uint64_t host_list_version = 0;
  std::string path;  // The absolute path of the file that a reload reads.

  std::vector<SiteConfig> sites;
  HostView view = HostView::kCluster;
  bool is_relayed = false;  // In this view, the hosts with is_publisher are gateways, which send what they received.
  LinkConfig link;          // Of this view's site.
  std::uint16_t link_base_port = 0;  // With sites: the gateways' base_port for the link.

  TransportKind transport = TransportKind::kMulticast;
  std::uint32_t live_group = 0xEFFF'4601;    // 239.255.70.1
  std::uint32_t repair_group = 0xEFFF'4602;  // 239.255.70.2
  // A second live path hides a dead switch and independent loss. It is off (0) because it doubles the traffic.
  std::uint32_t mirror_group = 0;
  std::uint16_t base_port = 14'600;
  // In a file with [[streams]], a host's receiver and recovery server have the ports from base_port for all streams.
  // A publisher is a process of one stream, and has those from this port instead. 0 in a file of one stream.
  std::uint16_t publisher_base_port = 0;
  // Of `hosts`, set by set_hosts. The first has the mirror addresses too.
  std::vector<std::uint32_t> publisher_addresses;
  std::vector<std::uint32_t> recovery_addresses;
  bool has_leases = false;             // Whether it has subnets, or hosts with is_on_demand.
  std::int64_t batch_interval_ns = 0;  // See BatchPacer. 0: a sender never waits.
  std::uint32_t mtu = 1500;            // 576 to 9000.
  int multicast_ttl = 1;
  int socket_buffer_bytes = 16 << 20;
  std::int64_t idle_sleep_ns = 100 * kMicrosecondNs;  // For IdleStrategy::kSleep.

  std::uint64_t reorder_window_updates = 1U << 19U;      // A power of two. A host further behind takes a snapshot.
  std::int64_t request_timeout_ns = 3 * kMillisecondNs;  // The minimum; it grows with the measured round trip.
  std::uint64_t host_repair_bytes_per_second = 600'000'000;
  std::uint64_t total_repair_bytes_per_second = 1'000'000'000;
  std::int64_t clock_drift_ppm = 200;  // Bounds the rate difference of any two hosts' clocks. At most 900.

  // From the keys of [feed].
  FeedClock feed_clock = FeedClock::kProbed;
  std::int64_t max_clock_error_ns = 0;  // By how much the source's clock can be ahead of a publisher's wall clock.
  std::int64_t path_delay_ns = 0;       // A lower bound of the time from a feed time to its arrival at any publisher.

  std::int64_t takeover_timeout_ns = 50 * kMillisecondNs;
  std::uint64_t retained_feed_updates = 1U << 21U;  // A power of two.

  // Null without authentication. Every copy of the configuration shares them, so a reload reaches every thread.
  std::shared_ptr<KeyStore> keys;
  std::shared_ptr<KeyStore> feed_keys;  // Of the live feed.
  std::string key_path;                 // Of `keys`.
  std::string feed_key_path;
  // All of the file at `path`, as it was read, against which a reload is judged. Null if this was not read from one.
  std::shared_ptr<const ClusterFile> file;

  [[nodiscard]] bool is_partition() const noexcept { return partition_rule.get_count() > 1; }
  // The name from which datagrams have their stream id. Processes with different rules thus ignore each other.
  [[nodiscard]] std::string get_wire_name() const {
    return is_partition() ? stream + "/" + std::to_string(partition_rule.get_hash()) : stream;
  }
  [[nodiscard]] Endpoint get_endpoint(std::uint32_t address, Port port) const noexcept {
    std::uint16_t first_port = base_port;
    if (shares_ports() && port == Port::kRecovery) {
      // The host may run `furlong recovery` for its other streams.
      if (std::ranges::count(recovery_addresses, address) == 0) port = Port::kPeerServer;
    } else if (shares_ports() && std::ranges::count(publisher_addresses, address) != 0) {
      first_port = publisher_base_port;
    }
    return {address, static_cast<std::uint16_t>(first_port + static_cast<std::uint16_t>(port))};
  }
  // Whether the receivers and recovery servers also serve other streams.
  [[nodiscard]] bool shares_ports() const noexcept { return publisher_base_port != 0; }
  [[nodiscard]] bool is_link() const noexcept { return view >= HostView::kLinkServer; }
  // Whether a host at `address` can get a lease.
  [[nodiscard]] bool may_join(std::uint32_t address) const noexcept {
    return is_in_subnets(subnets, address) || std::ranges::any_of(hosts, [&](const HostConfig& host) {
             return host.is_on_demand && host.address == address;
           });
  }
  // The gateways of a remote site have the stream from the link.
  [[nodiscard]] bool takes_live_data(const HostConfig& host) const noexcept {
    return !host.is_removed && !(is_relayed && host.is_publisher);
  }
  // Set `subnets` first.
  void set_hosts(std::vector<HostConfig> new_hosts) {
    hosts = std::move(new_hosts);
    publisher_addresses.clear();
    recovery_addresses.clear();
    has_leases = !subnets.empty() || std::ranges::any_of(hosts, &HostConfig::is_on_demand);
    for (const HostConfig& host : hosts) {
      if (host.is_recovery) recovery_addresses.push_back(host.address);
      if (host.is_publisher) publisher_addresses.push_back(host.address);
      if (host.is_publisher && host.mirror_address != 0) publisher_addresses.push_back(host.mirror_address);
    }
  }
  // One for each live path of the multicast transport.
  [[nodiscard]] std::vector<std::uint32_t> get_live_groups() const {
    return mirror_group != 0 ? std::vector{live_group, mirror_group} : std::vector{live_group};
  }
  [[nodiscard]] std::int64_t count_publishers() const noexcept {
    return std::ranges::count_if(hosts, &HostConfig::is_publisher);
  }
  // The window also holds what arrives during a snapshot's transfer, which takes longer for a larger table.
  [[nodiscard]] std::uint64_t get_reorder_window_size() const noexcept {
    return std::max<std::uint64_t>(reorder_window_updates, 2 * std::bit_ceil<std::uint64_t>(max_instruments));
  }
  [[nodiscard]] std::size_t get_max_datagram_size() const noexcept { return mtu - 28; }  // Less IPv4 and UDP headers.
};

}  // namespace furlong
