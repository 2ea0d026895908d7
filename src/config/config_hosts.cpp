#include "config/config_hosts.hpp"

#include <sched.h>

#include <filesystem>
#include <map>

#include "config/config.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kRecoveryRingSlots = 1U << 21U;

void read_roles(ConfigTable& table, TransportKind transport, HostConfig& host) {
  std::vector<std::string> roles;
  table.read_strings("roles", roles);
  for (const std::string& role : roles) {
    if (role == "publisher") {
      host.is_publisher = true;
      host.is_recovery = true;
    } else if (role == "recovery") {
      host.is_recovery = true;
    } else if (role != "relay") {
      table.reject_value("roles", R"(expected any of "publisher", "recovery", "relay"; a plain receiver has no role)");
    }
  }
  table.read_boolean("forwarding", host.is_forwarding_allowed);
  // The role only states that the host forwards, which is the default.
  if (std::ranges::count(roles, "relay") == 0) return;
  if (host.is_publisher) table.reject_value("roles", "a publisher host cannot be a relay");
  if (!host.is_forwarding_allowed) table.reject_value("forwarding", R"(contradicts the role "relay")");
  if (transport != TransportKind::kUnicast) {
    table.reject_value("roles", R"(a relay requires network.transport = "unicast")");
  }
}

void read_cpus(ConfigTable& table, TransportKind transport, HostConfig& host) {
  constexpr IntegerRange kCpuRange{0, CPU_SETSIZE - 1};
  table.read_integer("writer_cpu", host.writer_cpu, kCpuRange);
  table.read_integer("sender_cpu", host.sender_cpu, kCpuRange);
  table.read_integer("recovery_cpu", host.recovery_cpu, kCpuRange);
  if (host.sender_cpu >= 0 && !host.is_publisher && transport != TransportKind::kUnicast) {
    table.reject_value("sender_cpu", R"(requires the role "publisher", or network.transport = "unicast")");
  }
  if (host.recovery_cpu >= 0 && !host.is_recovery) {
    table.reject_value("recovery_cpu", R"(requires the role "publisher" or "recovery")");
  }
  if (host.idle_strategy != IdleStrategy::kSpin) return;
  constexpr std::string_view kRule = R"(with idle = "spin", each thread of a host needs its own CPU)";
  if (host.sender_cpu >= 0 && host.sender_cpu == host.writer_cpu) table.reject_value("sender_cpu", kRule);
  if (host.recovery_cpu >= 0 && (host.recovery_cpu == host.writer_cpu || host.recovery_cpu == host.sender_cpu)) {
    table.reject_value("recovery_cpu", kRule);
  }
}

HostConfig read_host(ConfigTable& table, const ClusterConfig& cluster) {
  HostConfig host;
  table.read_name("name", host.name);
  host.address = kLoopbackAddress + static_cast<std::uint32_t>(cluster.hosts.size());
  table.read_address("address", host.address, AddressKind::kUnicast);
  table.read_address("mirror_address", host.mirror_address, AddressKind::kUnicast);
  if (host.mirror_address != 0 && cluster.mirror_group == 0)
    table.reject_value("mirror_address", "requires network.mirror_group");
  read_roles(table, cluster.transport, host);
  table.read_path("directory", host.directory);
  if (host.is_recovery) host.ring_slots = kRecoveryRingSlots;
  table.read_power_of_two("ring_slots", host.ring_slots, {1 << 12, 1 << 28});
  table.read_choice("idle", host.idle_strategy, {{"spin", IdleStrategy::kSpin}, {"sleep", IdleStrategy::kSleep}});
  read_cpus(table, cluster.transport, host);
  table.reject_unknown_keys();
  table.require_key("name", "each host needs a name");
  return host;
}

// Rejects `key` if an earlier host has the same value.
template <typename Value>
void require_unique(const ConfigTable& table, std::string_view key, const Value& value, const HostConfig& host,
                    std::map<Value, std::string>& host_names, std::string_view rule) {
  const auto [entry, is_new] = host_names.emplace(value, host.name);
  if (!is_new) table.reject_value(key, fmt::format("host \"{}\" has the same {}; {}", entry->second, key, rule));
}

}  // namespace

void read_hosts(std::span<ConfigTable> tables, ClusterConfig& cluster) {
  std::map<std::string, std::string> names;
  std::map<std::uint32_t, std::string> addresses;
  std::map<std::filesystem::path, std::string> directories;
  for (ConfigTable& table : tables) {
    const HostConfig& host = cluster.hosts.emplace_back(read_host(table, cluster));
    require_unique(table, "name", host.name, host, names, "names must be unique");
    require_unique(table, "address", host.address, host, addresses, "addresses must be unique");
    if (host.mirror_address != 0) {
      require_unique(table, "mirror_address", host.mirror_address, host, addresses, "addresses must be unique");
    }
    if (is_loopback_address(host.address) != is_loopback_address(cluster.hosts.front().address)) {
      table.reject_value("address",
                         fmt::format("only one of this host and \"{}\" has a loopback address (the default), "
                                     "so they cannot reach each other; give every host an address",
                                     cluster.hosts.front().name));
    }
    if (is_loopback_address(host.address)) {
      require_unique(table, "directory", (std::filesystem::path(host.directory) / "").lexically_normal(), host,
                     directories, "hosts that share a machine need different directories");
    }
  }
}

}  // namespace furlong
