#include "protocol/membership/member.hpp"

#include <utility>

namespace furlong {
namespace {

HostConfig make_host(const Member& member) {
  return {.address = member.address,
          .is_forwarding_allowed = (member.flags & Member::kForwardingFlag) != 0,
          .ring_slots = std::uint64_t{1} << std::min(member.ring_slots_log2, Member::kMaxRingSlotsLog2),
          .idle_strategy = (member.flags & Member::kSpinningFlag) != 0 ? IdleStrategy::kSpin : IdleStrategy::kSleep,
          .is_on_demand = true};
}

// The listed hosts come first, so that members cannot displace one at the limit.
std::vector<HostConfig> list_expected_hosts(const ListedHosts& listed, std::span<const Member> members,
                                            std::uint32_t own_address) {
  std::vector<HostConfig> hosts = listed.hosts;
  std::vector<bool> is_listed(members.size());
  for (HostConfig& host : hosts) {
    const auto member = std::ranges::lower_bound(members, host.address, {}, &Member::address);
    const bool is_member = member != members.end() && member->address == host.address;
    if (is_member) is_listed[member - members.begin()] = true;
    host.is_pinned |= is_member && (member->flags & Member::kPinnedFlag) != 0 && host.address != own_address;
    host.is_removed = host.is_on_demand && !is_member && host.address != own_address;
    if (host.is_removed) host.is_publisher = host.is_recovery = false;
  }
  for (std::size_t index = 0; index < members.size() && hosts.size() < ClusterConfig::kMaxHostCount; ++index) {
    if (!is_listed[index] && is_in_subnets(listed.subnets, members[index].address))
      hosts.push_back(make_host(members[index]));
  }
  return hosts;
}

}  // namespace

Member describe_member(const HostConfig& host) noexcept {
  return {.address = host.address,
          .flags = static_cast<std::uint8_t>((host.is_forwarding_allowed ? Member::kForwardingFlag : 0) |
                                             (host.is_recovery && host.is_pinned ? Member::kPinnedFlag : 0) |
                                             (host.idle_strategy == IdleStrategy::kSpin ? Member::kSpinningFlag : 0)),
          .ring_slots_log2 = static_cast<std::uint8_t>(std::countr_zero(host.ring_slots))};
}

void assign_hosts(ClusterConfig& config, const ListedHosts& listed, std::span<const Member> members,
                  std::uint32_t own_address) {
  std::vector<HostConfig> hosts = std::move(config.hosts);
  std::vector<std::pair<std::uint32_t, std::size_t>> indexes;  // By address.
  for (HostConfig& host : hosts) {
    indexes.emplace_back(host.address, indexes.size());
    host.is_removed = true;
    host.is_publisher = host.is_recovery = host.is_on_demand = false;
  }
  std::ranges::sort(indexes);

  std::vector<HostConfig> new_hosts;
  for (HostConfig& host : list_expected_hosts(listed, members, own_address)) {
    const auto entry = std::ranges::lower_bound(indexes, std::pair(host.address, std::size_t{0}));
    if (entry == indexes.end() || entry->first != host.address) {
      new_hosts.push_back(std::move(host));
      continue;
    }
    HostConfig& previous = hosts[entry->second];
    if (host.address == own_address) {  // The running threads depend on its other settings.
      previous.is_removed = false;
      previous.is_publisher = host.is_publisher;
      previous.is_recovery = host.is_recovery;
      previous.is_forwarding_allowed = host.is_forwarding_allowed;
      previous.is_on_demand = host.is_on_demand;
      previous.is_pinned = host.is_pinned;
    } else {
      previous = std::move(host);
    }
  }

  const auto is_vacant = [&](const HostConfig& host) {
    return host.is_removed && !host.is_on_demand && host.address != own_address;
  };
  for (HostConfig& host : new_hosts) {
    const bool has_room = hosts.size() < ClusterConfig::kMaxHostCount;
    const auto vacant = host.is_publisher && has_room ? hosts.end() : std::ranges::find_if(hosts, is_vacant);
    if (vacant != hosts.end()) {
      *vacant = std::move(host);
    } else if (has_room) {
      hosts.push_back(std::move(host));
    }
  }
  config.subnets = listed.subnets;
  config.set_hosts(std::move(hosts));
  config.has_leases |= config.is_relayed && config.is_partition();  // They tell the gateways whether anyone reads it.
}

}  // namespace furlong
