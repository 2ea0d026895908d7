#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/cluster_config.hpp"

namespace furlong {

// A host that holds a lease, with the settings that other hosts depend on. These are also its bytes on the wire.
struct Member {
  static constexpr std::uint8_t kForwardingFlag = 1;
  static constexpr std::uint8_t kSpinningFlag = 2;
  static constexpr std::uint8_t kPinnedFlag = 4;  // A recovery host, which takes every partition, also reads this one.
  static constexpr std::uint8_t kMaxRingSlotsLog2 = 28;

  std::uint32_t address = 0;
  std::uint16_t age_ms = 0;  // In a member list: the time since its last renewal.
  std::uint8_t flags = 0;
  std::uint8_t ring_slots_log2 = 0;
};
static_assert(sizeof(Member) == 8);

[[nodiscard]] Member describe_member(const HostConfig& host) noexcept;

// What the cluster file says about the hosts, as of the last reload.
struct ListedHosts {
  std::vector<HostConfig> hosts;
  std::vector<Subnet> subnets;
};

// Makes config.hosts the listed hosts and the members, whose addresses ascend. A listed host with is_on_demand that is
// no member gets is_removed. The caller changes config.host_list_version.
//
// Invariant: a host keeps its index while it stays, and so does the one with own_address always. A new host takes the
// index of a departed one, except that a new publisher follows the others, because their order is their priority.
void assign_hosts(ClusterConfig& config, const ListedHosts& listed, std::span<const Member> members,
                  std::uint32_t own_address);

}  // namespace furlong
