#include "config/config_streams.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "config/config_values.hpp"
#include "core/stream_name.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

// They depend on the stream's number alone, so that adding or removing another stream changes none.
constexpr std::uint32_t kGroupCountPerStream = 4;
constexpr std::uint32_t kPortCountPerStream = 5;
// An eighth of those of a file's only stream: 100 ms at 1.3M updates/s.
constexpr std::uint64_t kRingSlots = 1U << 17U;
constexpr std::uint64_t kRecoveryRingSlots = 1U << 18U;
constexpr std::uint32_t kLinePortCountPerPartition = 2;  // Lines A and B often have consecutive ports.

template <typename Cluster>
auto list_groups(Cluster& cluster) {
  return std::array{std::pair("live_group", &cluster.live_group), std::pair("repair_group", &cluster.repair_group),
                    std::pair("mirror_group", &cluster.mirror_group)};
}

void read_groups(ConfigTable& stream_table, Config& config) {
  ConfigTable table = stream_table.get_table("network").get_own_keys();
  if (table.has_key("mirror_group") && config.cluster.mirror_group == 0)
    table.reject_value("mirror_group", "requires network.mirror_group");
  for (const auto& [key, group] : list_groups(config.cluster)) {
    if (*group == 0) continue;
    *group += kGroupCountPerStream * config.number;
    table.read_address(key, *group, AddressKind::kMulticast);
    if (table.has_key(key) && !table.is_overridden(key))
      *group += kGroupCountPerStream * config.cluster.partition_index;
    if (is_multicast_address(*group)) continue;
    stream_table.reject_value("number", fmt::format("gives {}={}, which is no multicast address; lower network.{}", key,
                                                    format_address(*group), key));
  }
  table.accept_key("batch_interval");
  table.reject_unknown_keys();
}

bool contains_name(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

// A stream's name stands for all of its partitions.
bool contains_stream(const std::vector<std::string>& names, const std::string& stream) {
  return std::ranges::any_of(names, [&](const std::string& name) { return is_part_of_stream(stream, name); });
}

std::vector<std::string> read_publisher_names(ConfigTable& table, std::span<const FileHost> hosts,
                                              const std::string& stream) {
  std::vector<std::string> names;
  std::vector<std::string> host_names;
  for (const FileHost& host : hosts) {
    host_names.push_back(host.config.name);
    if (host.config.is_publisher && (!host.streams || contains_stream(*host.streams, stream)))
      names.push_back(host.config.name);
  }
  table.read_strings("publishers", names);
  for (const std::string& name : names) {
    if (!contains_name(host_names, name))
      table.reject_value("publishers", fmt::format(R"(no [[hosts]] table has the name "{}")", escape_text(name)));
    if (std::ranges::count(names, name) > 1) table.reject_value("publishers", "a host is listed twice");
  }
  return names;
}

// Remembers which stream uses a resource.
class StreamResources {
 public:
  // `description` identifies the resource, also in the error.
  void claim_resource(const ConfigTable& table, std::string_view key, const Config& config,
                      const std::string& description, std::string_view remedy) {
    const auto [entry, is_new] = streams_.emplace(description, config.cluster.stream);
    if (is_new) return;
    table.reject_value(key, fmt::format(R"(stream "{}" has {}, which stream "{}" already uses; {})",
                                        config.cluster.stream, description, entry->second, remedy));
  }

 private:
  std::map<std::string, std::string> streams_;
};

void claim_feed_lines(const ConfigTable& table, const Config& config, StreamResources& resources) {
  constexpr std::string_view kRemedy = "give each stream its own lines in [streams.feed]";
  for (const auto& [key, line] : {std::pair("line_a", config.feed.line_a), std::pair("line_b", config.feed.line_b)}) {
    if (line.port == 0) continue;
    if (line.address != 0) resources.claim_resource(table, key, config, "the line " + format_endpoint(line), kRemedy);
    for (const HostConfig& host : config.cluster.hosts) {
      if (line.address != 0 || !host.is_publisher) continue;
      resources.claim_resource(table, key, config, "the line " + format_endpoint({host.address, line.port}), kRemedy);
    }
  }
}

void validate_host(const ConfigTable& table, const FileHost& host, const ClusterFile& file) {
  const std::string& name = host.config.name;
  for (const std::string& stream : host.streams.value_or(std::vector<std::string>{})) {
    if (std::ranges::none_of(file.streams,
                             [&](const Config& config) { return is_part_of_stream(config.cluster.stream, stream); }))
      table.reject_value("streams", fmt::format(R"(no [[streams]] table has the name "{}")", escape_text(stream)));
  }
  for (const std::string& stream : host.pinned_partitions) {
    if (std::ranges::none_of(list_host_streams(file, name, Role::kReader), [&](const Config* config) {
          return config->cluster.is_partition() && is_part_of_stream(config->cluster.stream, stream);
        })) {
      table.reject_value(
          "pinned_partitions",
          fmt::format(R"(the host takes no partition of "{}"; expected STREAM or STREAM+INDEX)", escape_text(stream)));
    }
  }
  const std::vector<const Config*> published_streams = list_host_streams(file, name, Role::kPublisher);
  if (table.has_key("writer_cpu") && !published_streams.empty() &&
      list_host_streams(file, name, Role::kReceiver).empty()) {
    table.reject_value("writer_cpu",
                       "pins a receiver, which this host does not run; set a publisher's CPUs in [streams.hosts.NAME]");
  }
  std::vector<int> spinning_cpus;
  if (host.config.idle_strategy == IdleStrategy::kSpin) {
    spinning_cpus = host.threads.writer_cpus;
    spinning_cpus.insert(spinning_cpus.end(), host.threads.recovery_cpus.begin(), host.threads.recovery_cpus.end());
    spinning_cpus.push_back(host.config.sender_cpu);
  }
  for (const Config* config : published_streams) {
    const HostConfig& publisher = find_host(config->cluster, name);
    if (publisher.idle_strategy == IdleStrategy::kSpin)
      spinning_cpus.insert(spinning_cpus.end(), {publisher.writer_cpu, publisher.sender_cpu, publisher.mirror_cpu});
  }
  for (const int cpu : spinning_cpus) {
    if (cpu < 0 || std::ranges::count(spinning_cpus, cpu) == 1) continue;
    table.reject_value(
        "name",
        fmt::format(R"(two threads have cpu={}; with idle = "spin", each thread of a host needs its own CPU)", cpu));
  }
}

}  // namespace

PartitionRule read_partition_rule(ConfigTable& table) {
  std::vector<std::string> boundaries;
  table.read_strings("partition_boundaries", boundaries);
  auto count = static_cast<std::uint32_t>(boundaries.size() + 1);
  table.read_integer("partitions", count, {1, kMaxPartitionCount});
  table.accept_key("partition");
  try {
    return PartitionRule(count, std::move(boundaries));
  } catch (const std::invalid_argument& error) {
    table.reject_value("partition_boundaries", error.what());
  }
}

std::vector<ConfigTable> list_partition_tables(ConfigTable table) {
  std::vector<ConfigTable> tables(read_partition_rule(table).get_count(), table);
  ConfigTable partitions = table.get_table("partition");
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const ConfigTable overrides = partitions.get_table(std::to_string(index));
    for (const char* const key :
         {"name", "number", "partitions", "partition_boundaries", "partition", "user_kind_count", "book_depth"}) {
      if (overrides.has_key(key)) overrides.reject_value(key, "is the same for all partitions; set it in [[streams]]");
    }
    tables[index].override_keys(overrides);
  }
  partitions.reject_unknown_keys();
  return tables;
}

void adapt_partition_feed(const ConfigTable& table, Config& config) {
  FeedConfig& feed = config.feed;
  const std::uint32_t index = config.cluster.partition_index;
  for (const auto& [key, line] : {std::pair("line_a", &feed.line_a), std::pair("line_b", &feed.line_b)}) {
    if (line->port == 0 || table.is_overridden(key)) continue;
    const std::uint32_t port = line->port + kLinePortCountPerPartition * index;
    if (port > UINT16_MAX)
      table.reject_value(key, fmt::format("gives partition {} the port {}; lower it", index, port));
    line->port = static_cast<std::uint16_t>(port);
  }
  if (feed.session_file && !table.is_overridden("session_file"))
    feed.session_file = get_partition_name(*feed.session_file, index);
  if (table.has_key("symbol_roots")) return;
  // The default root would leave all partitions but one empty.
  feed.generator.symbol_roots.clear();
  for (char first = 'A'; first <= 'Z'; ++first) {
    for (char second = 'A'; second <= 'Z'; ++second) feed.generator.symbol_roots.push_back({second, first});
  }
}

void read_stream_identity(ConfigTable& table, Config& config) {
  ClusterConfig& cluster = config.cluster;
  table.read_name("name", cluster.stream);
  table.require_key("name", "each stream needs a name");
  table.read_integer("number", config.number, {1, kMaxStreamNumber});
  table.require_key("number", "each stream needs its own number, which selects its groups and its publishers' ports");
  if (cluster.is_partition()) cluster.stream = get_partition_name(cluster.stream, cluster.partition_index);
  config.number += cluster.partition_index;
  if (config.number > kMaxStreamNumber) {
    table.reject_value("number",
                       fmt::format("{} partitions take as many numbers from this one on, and the highest is {}",
                                   cluster.partition_rule.get_count(), kMaxStreamNumber));
  }
  const std::uint32_t port_offset = kPortCountPerStream * config.number;
  if (std::max(cluster.base_port, config.metrics.base_port) + port_offset + kPortCountPerStream > UINT16_MAX + 1)
    table.reject_value("number", "gives ports above 65535; lower network.base_port and metrics.base_port");
  cluster.publisher_base_port = static_cast<std::uint16_t>(cluster.base_port + port_offset);
  read_groups(table, config);
}

void read_stream_hosts(ConfigTable& table, std::span<const FileHost> hosts, Config& config) {
  const std::vector<std::string> publisher_names = read_publisher_names(table, hosts, config.cluster.stream);
  ConfigTable own_keys = table.get_own_keys();
  ConfigTable overrides = own_keys.get_table("hosts");
  table.accept_key("hosts");
  std::vector<HostConfig> stream_hosts;
  for (const FileHost& file_host : hosts) {
    HostConfig host = file_host.config;
    host.is_publisher = contains_name(publisher_names, host.name);
    if (!host.is_publisher && file_host.streams && !contains_stream(*file_host.streams, config.cluster.stream))
      continue;
    host.is_recovery = host.is_publisher || file_host.has_recovery_role;
    host.is_pinned = contains_stream(file_host.pinned_partitions, config.cluster.stream);
    host.is_on_demand = config.cluster.is_partition() && !host.is_recovery && !host.is_pinned;
    if (!file_host.has_ring_slots) {
      const std::uint64_t factor = config.cluster.is_partition() ? 8 : 1;  // Only a busy stream has partitions.
      host.ring_slots =
          get_default_ring_slots(config.cluster, factor * (host.is_recovery ? kRecoveryRingSlots : kRingSlots));
    }
    read_ring_slots(table, host);
    const auto& [writer_cpus, recovery_cpus] = file_host.threads;
    host.writer_cpu = writer_cpus[get_thread_index(config, writer_cpus.size())];
    host.recovery_cpu = host.is_recovery ? recovery_cpus[get_thread_index(config, recovery_cpus.size())] : -1;
    ConfigTable host_table = overrides.get_table(host.name);
    read_ring_slots(host_table, host);
    if (host.is_publisher) {
      host.writer_cpu = host.sender_cpu = -1;
      read_publisher_threads(host_table, config.cluster, host);
    }
    host_table.reject_unknown_keys();
    stream_hosts.push_back(std::move(host));
  }
  overrides.reject_unknown_keys();
  // The order of the publishers is their priority in an election.
  std::ranges::stable_sort(stream_hosts, {}, [&](const HostConfig& host) {
    return std::ranges::find(publisher_names, host.name) - publisher_names.begin();
  });
  config.cluster.set_hosts(std::move(stream_hosts));
}

void read_batch_intervals(std::span<ConfigTable> stream_tables, ClusterFile& file) {
  // A quarter of a thread's time then goes to datagrams. With half, a burst of 10M updates/s can exceed the rest.
  constexpr std::int64_t kIntervalPerStreamNs = 8 * kMicrosecondNs;
  for (std::size_t host_index = 0; host_index < file.threads.size(); ++host_index) {
    const std::size_t thread_count = file.threads[host_index].writer_cpus.size();
    const std::vector<const Config*> streams =
        list_host_streams(file, file.shared.cluster.hosts[host_index].name, Role::kReceiver);
    std::vector<std::int64_t> stream_counts(thread_count);
    for (const Config* config : streams) ++stream_counts[get_thread_index(*config, thread_count)];
    for (const Config* config : streams) {
      const std::int64_t stream_count = stream_counts[get_thread_index(*config, thread_count)];
      std::int64_t& interval_ns = file.streams[config - file.streams.data()].cluster.batch_interval_ns;
      if (stream_count > 1) interval_ns = std::max(interval_ns, kIntervalPerStreamNs * stream_count);
    }
  }
  for (std::size_t index = 0; index < file.streams.size(); ++index) {
    ClusterConfig& cluster = file.streams[index].cluster;
    const std::int64_t max_interval_ns = cluster.max_age_ns / 4;
    cluster.batch_interval_ns = std::min(cluster.batch_interval_ns, max_interval_ns);
    stream_tables[index].get_table("network").read_duration("batch_interval", cluster.batch_interval_ns,
                                                            {0, max_interval_ns});
  }
}

void validate_streams(std::span<ConfigTable> stream_tables, std::span<ConfigTable> host_tables,
                      std::span<const FileHost> hosts, const ClusterFile& file) {
  StreamResources resources;
  for (std::size_t index = 0; index < file.streams.size(); ++index) {
    const Config& config = file.streams[index];
    ConfigTable& table = stream_tables[index];
    resources.claim_resource(table, "name", config,
                             fmt::format("stream_id={:#x}", get_stream_id(config.cluster.stream)),
                             "names must be unique");
    if (config.cluster.is_partition() && config.cluster.partition_index == 0) {
      resources.claim_resource(
          table, "name", config,
          fmt::format("stream_id={:#x}", get_stream_id(get_whole_stream_name(config.cluster.stream))),
          "names must be unique");
    }
    resources.claim_resource(table, "number", config, fmt::format("number={}", config.number),
                             "numbers must be unique, and each partition takes one");
    for (const auto& [key, group] : list_groups(config.cluster)) {
      if (*group == 0 || config.cluster.transport != TransportKind::kMulticast) continue;
      resources.claim_resource(table.get_table("network"), key, config, "the group " + format_address(*group),
                               "select another in [streams.network]");
    }
    claim_feed_lines(table.get_table("feed"), config, resources);
  }
  for (std::size_t index = 0; index < hosts.size(); ++index) validate_host(host_tables[index], hosts[index], file);
}

}  // namespace furlong
