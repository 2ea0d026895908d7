#include "config/config_hosts.hpp"

#include <sched.h>

#include <filesystem>
#include <map>

#include "config/config_sites.hpp"
#include "config/config_subnets.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kRecoveryRingSlots = 1U << 21U;
constexpr IntegerRange kCpuRange{0, CPU_SETSIZE - 1};
constexpr std::int64_t kMaxThreadCount = 64;
constexpr std::string_view kCpuRule = R"(with idle = "spin", each thread of a host needs its own CPU)";

void read_roles(ConfigTable& table, TransportKind transport, FileHost& file_host) {
  HostConfig& host = file_host.config;
  std::vector<std::string> roles;
  table.read_strings("roles", roles);
  for (const std::string& role : roles) {
    if (role == "publisher") {
      host.is_publisher = true;
      host.is_recovery = true;
    } else if (role == "recovery") {
      host.is_recovery = file_host.has_recovery_role = true;
    } else if (role == "gateway") {
      host.is_gateway = host.is_recovery = file_host.has_recovery_role = true;
    } else if (role != "relay") {
      table.reject_value(
          "roles", R"(expected any of "publisher", "recovery", "relay", "gateway"; a plain receiver has no role)");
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

void read_cpus(ConfigTable& table, const ClusterConfig& cluster, HostConfig& host) {
  read_publisher_threads(table, cluster, host);
  // A host that pins its threads has chosen its CPUs, so it gets no unpinned one unless it asks.
  if (!table.has_key("mirror_thread") && host.writer_cpu < 0)
    host.has_mirror_thread |= cluster.mirror_group != 0 && host.idle_strategy == IdleStrategy::kSpin;
  table.read_integer("recovery_cpu", host.recovery_cpu, kCpuRange);
  if (host.sender_cpu >= 0 && !host.is_publisher && get_site_transport(cluster, host.site) != TransportKind::kUnicast) {
    table.reject_value("sender_cpu", R"(requires the role "publisher", or network.transport = "unicast")");
  }
  if (host.recovery_cpu >= 0 && !host.is_recovery) {
    table.reject_value("recovery_cpu", R"(requires the role "publisher" or "recovery")");
  }
  if (host.idle_strategy == IdleStrategy::kSpin && host.recovery_cpu >= 0 &&
      (host.recovery_cpu == host.writer_cpu || host.recovery_cpu == host.sender_cpu ||
       host.recovery_cpu == host.mirror_cpu)) {
    table.reject_value("recovery_cpu", kCpuRule);
  }
}

void read_idle_strategy(ConfigTable& table, HostConfig& host) {
  table.read_choice("idle", host.idle_strategy, {{"spin", IdleStrategy::kSpin}, {"sleep", IdleStrategy::kSleep}});
}

// Reads NAME_cpu and NAME_threads.
std::vector<int> read_thread_cpus(ConfigTable& table, const std::string& name) {
  std::vector<int> cpus;
  table.read_integers(name + "_cpu", cpus, kCpuRange, kMaxThreadCount);
  std::size_t thread_count = std::max<std::size_t>(cpus.size(), 1);
  table.read_integer(name + "_threads", thread_count, {1, kMaxThreadCount});
  if (!cpus.empty() && thread_count != cpus.size())
    table.reject_value(name + "_threads", fmt::format("{}_cpu needs one CPU for each thread", name));
  cpus.resize(thread_count, -1);
  return cpus;
}

// In a file with [[streams]], a host's CPUs are those of the daemons that serve all streams.
void read_shared_threads(ConfigTable& table, TransportKind transport, FileHost& host) {
  read_idle_strategy(table, host.config);
  host.threads = {read_thread_cpus(table, "writer"), read_thread_cpus(table, "recovery")};
  table.read_integer("sender_cpu", host.config.sender_cpu, kCpuRange);
  if (host.config.sender_cpu >= 0 && transport != TransportKind::kUnicast) {
    table.reject_value("sender_cpu", R"(requires network.transport = "unicast"; set a publisher's CPUs in )"
                                     "[streams.hosts.NAME]");
  }
}

FileHost read_host(ConfigTable& table, const ClusterConfig& cluster, bool has_stream_tables) {
  FileHost file_host;
  HostConfig& host = file_host.config;
  table.read_name("name", host.name);
  host.address = kLoopbackAddress + static_cast<std::uint32_t>(cluster.hosts.size());
  table.read_address("address", host.address, AddressKind::kUnicast);
  table.accept_key("subnet");
  table.read_address("mirror_address", host.mirror_address, AddressKind::kUnicast);
  if (host.mirror_address != 0 && cluster.mirror_group == 0)
    table.reject_value("mirror_address", "requires network.mirror_group");
  table.read_name("site", host.site);
  const TransportKind transport = get_site_transport(cluster, host.site);
  read_roles(table, transport, file_host);
  table.read_path("directory", host.directory);
  host.ring_slots = get_default_ring_slots(cluster, host.is_recovery ? kRecoveryRingSlots : host.ring_slots);
  read_ring_slots(table, host);
  file_host.has_ring_slots = table.has_key("ring_slots");
  if (has_stream_tables) {
    read_shared_threads(table, transport, file_host);
    table.read_strings("streams", file_host.streams.emplace());
    if (!table.has_key("streams")) file_host.streams.reset();
    table.read_strings("pinned_partitions", file_host.pinned_partitions);
  } else {
    read_cpus(table, cluster, host);
    file_host.threads = {{host.writer_cpu}, {host.recovery_cpu}};
  }
  table.reject_unknown_keys();
  table.require_key("name", "each host needs a name");
  return file_host;
}

// Rejects `key` if an earlier host has the same value.
template <typename Value>
void require_unique(const ConfigTable& table, std::string_view key, const Value& value, const HostConfig& host,
                    std::map<Value, std::string>& host_names, std::string_view rule) {
  const auto [entry, is_new] = host_names.emplace(value, host.name);
  if (!is_new) table.reject_value(key, fmt::format("host \"{}\" has the same {}; {}", entry->second, key, rule));
}

}  // namespace

void read_ring_slots(ConfigTable& table, HostConfig& host) {
  table.read_power_of_two("ring_slots", host.ring_slots, {1 << 12, 1 << 28});
}

void read_publisher_threads(ConfigTable& table, const ClusterConfig& cluster, HostConfig& host) {
  read_idle_strategy(table, host);
  table.read_integer("writer_cpu", host.writer_cpu, kCpuRange);
  table.read_integer("sender_cpu", host.sender_cpu, kCpuRange);
  table.read_integer("mirror_cpu", host.mirror_cpu, kCpuRange);
  host.has_mirror_thread = host.mirror_cpu >= 0;
  table.read_boolean("mirror_thread", host.has_mirror_thread);
  if (host.mirror_cpu >= 0 && !host.has_mirror_thread) table.reject_value("mirror_cpu", "mirror_thread is false");
  const char* const mirror_key = host.mirror_cpu >= 0 ? "mirror_cpu" : "mirror_thread";
  if (host.has_mirror_thread && cluster.mirror_group == 0)
    table.reject_value(mirror_key, "requires network.mirror_group");
  if (host.has_mirror_thread && !host.is_publisher && host.idle_strategy != IdleStrategy::kSpin)
    table.reject_value(mirror_key, R"(requires the role "publisher", or idle = "spin")");
  if (host.idle_strategy != IdleStrategy::kSpin) return;
  if (host.sender_cpu >= 0 && host.sender_cpu == host.writer_cpu) table.reject_value("sender_cpu", kCpuRule);
  if (host.mirror_cpu >= 0 && (host.mirror_cpu == host.writer_cpu || host.mirror_cpu == host.sender_cpu))
    table.reject_value("mirror_cpu", kCpuRule);
}

std::vector<FileHost> read_hosts(std::vector<ConfigTable>& tables, ClusterConfig& cluster, bool has_stream_tables) {
  std::vector<FileHost> hosts;
  std::map<std::string, std::string> names;
  std::map<std::uint32_t, std::string> addresses;
  std::map<std::filesystem::path, std::string> directories;
  std::vector<ConfigTable> host_tables;
  // The listed hosts come first, because a machine that has one's address does not join by a subnet.
  std::ranges::stable_partition(tables, [](const ConfigTable& table) { return !table.has_key("subnet"); });
  for (ConfigTable& table : tables) {
    FileHost file_host = read_host(table, cluster, has_stream_tables);
    if (table.has_key("subnet") && !read_subnet(table, cluster, file_host.config)) continue;
    hosts.push_back(std::move(file_host));
    host_tables.push_back(table);
    const HostConfig& host = cluster.hosts.emplace_back(hosts.back().config);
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
  tables = std::move(host_tables);
  cluster.set_hosts(cluster.hosts);
  return hosts;
}

}  // namespace furlong
