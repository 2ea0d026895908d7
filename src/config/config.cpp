#include "config/config.hpp"

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <system_error>

#include "config/config_authentication.hpp"
#include "config/config_feed.hpp"
#include "config/config_hosts.hpp"
#include "config/config_sites.hpp"
#include "config/config_streams.hpp"
#include "config/config_table.hpp"
#include "config/config_values.hpp"
#include "core/stream_name.hpp"
#include "transport/udp/address.hpp"
#include "wire/wire.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxPort = 65'535;
constexpr std::uint32_t kMaxInstrumentCount = (1U << 24U) - 2;

void read_network(ConfigTable& table, ClusterConfig& cluster) {
  table.read_choice("transport", cluster.transport,
                    {{"multicast", TransportKind::kMulticast}, {"unicast", TransportKind::kUnicast}});
  table.read_address("live_group", cluster.live_group, AddressKind::kMulticast);
  table.read_address("repair_group", cluster.repair_group, AddressKind::kMulticast);
  table.read_address("mirror_group", cluster.mirror_group, AddressKind::kMulticast);
  std::string mirror_source = "active";
  table.read_string("mirror_source", mirror_source);
  if (mirror_source != "active") {
    table.reject_value("mirror_source",
                       R"(only "active" is supported; remove this key, and the active publisher sends on both groups)");
  }
  table.read_integer("base_port", cluster.base_port, {1024, kMaxPort - static_cast<int>(Port::kSender)});
  table.read_integer("mtu", cluster.mtu, {576, 9000});
  table.read_integer("multicast_ttl", cluster.multicast_ttl, {0, 255});
  table.read_integer("socket_buffer_bytes", cluster.socket_buffer_bytes, {1 << 16, (1 << 30) - 1});
  table.read_duration("idle_sleep", cluster.idle_sleep_ns, {kMicrosecondNs, 10 * kMillisecondNs});
  table.reject_unknown_keys();
  if (cluster.live_group == cluster.repair_group) {
    table.reject_value(table.has_key("repair_group") ? "repair_group" : "live_group",
                       "live_group and repair_group must differ");
  }
}

void validate_mirror(const ConfigTable& table, const ClusterConfig& cluster) {
  if (cluster.mirror_group == 0) {
    if (table.has_key("mirror_source")) table.reject_value("mirror_source", "requires network.mirror_group");
    return;
  }
  if (cluster.transport != TransportKind::kMulticast)
    table.reject_value("mirror_group", R"(requires transport = "multicast")");
  if (cluster.mirror_group == cluster.live_group || cluster.mirror_group == cluster.repair_group) {
    table.reject_value("mirror_group", "must differ from live_group and repair_group");
  }
}

void read_recovery(ConfigTable table, ClusterConfig& cluster) {
  constexpr IntegerRange kBudgetRange{100'000, 100'000'000'000};
  table.read_power_of_two("reorder_window_updates", cluster.reorder_window_updates, {1 << 10, 1 << 26});
  table.read_duration("request_timeout", cluster.request_timeout_ns, {100 * kMicrosecondNs, kSecondNs});
  table.read_integer("host_bytes_per_second", cluster.host_repair_bytes_per_second, kBudgetRange);
  table.read_integer("total_bytes_per_second", cluster.total_repair_bytes_per_second, kBudgetRange);
  table.read_integer("clock_drift_ppm", cluster.clock_drift_ppm, {0, 900});
  table.reject_unknown_keys();
}

void read_failover(ConfigTable table, ClusterConfig& cluster) {
  // A shorter timeout takes scheduling delays for crashes (journal/bugs/default-takeover-timeout.md).
  // A large max_age implies hosts that sleep or share cores, and no reader that would gain (journal/continuation.md).
  cluster.takeover_timeout_ns = std::clamp(cluster.max_age_ns / 2, 20 * kMillisecondNs, 50 * kMillisecondNs);
  table.read_duration("takeover_timeout", cluster.takeover_timeout_ns, {kMillisecondNs, 60 * kSecondNs});
  table.read_power_of_two("retained_feed_updates", cluster.retained_feed_updates, {1 << 10, 1 << 28});
  table.reject_unknown_keys();
}

void read_feed_clock(ConfigTable& table, ClusterConfig& cluster) {
  for (const char* const key : {"max_delay", "clock_tolerance"}) {
    if (!table.has_key(key)) continue;
    table.reject_value(key,
                       "was removed, because a feed's whole delay now counts toward max_age; delete this line, and "
                       "see feed.path_delay and feed.max_clock_error in docs/configuration.md");
  }
  bool is_from_arrival = false;
  table.read_choice("age_from", is_from_arrival, {{"feed_time", false}, {"arrival", true}});
  table.read_duration("max_clock_error", cluster.max_clock_error_ns, {0, cluster.max_age_ns - 1});
  table.read_duration("path_delay", cluster.path_delay_ns, {0, 60 * kSecondNs});
  if (table.has_key("max_clock_error")) cluster.feed_clock = FeedClock::kDeclared;
  if (!is_from_arrival) return;
  cluster.feed_clock = FeedClock::kArrival;
  for (const char* const key : {"max_clock_error", "path_delay"}) {
    if (table.has_key(key)) table.reject_value(key, R"(has no effect with age_from = "arrival"; delete one of them)");
  }
}

MetricsConfig read_metrics(ConfigTable table, const ClusterConfig& cluster) {
  MetricsConfig metrics{.base_port = cluster.base_port};
  std::string address;
  table.read_string("address", address);
  metrics.uses_host_address = address == "host";
  if (!metrics.uses_host_address) table.read_address("address", metrics.address, AddressKind::kAny);
  table.read_integer("base_port", metrics.base_port, {0, kMaxPort - 1});
  table.reject_unknown_keys();
  return metrics;
}

toml::table parse_toml(std::string_view text, const std::string& path) {
  // The TOML library recurses once for each component of a dotted key, with no limit of its own.
  constexpr std::ptrdiff_t kMaxDotCount = 16'384;
  if (text.size() > kMaxConfigBytes) {
    throw ConfigError(fmt::format("{}: a configuration file has at most {} bytes", path, kMaxConfigBytes));
  }
  if (std::ranges::count(text, '.') > kMaxDotCount) {
    throw ConfigError(fmt::format("{}: a configuration file has at most {} '.' characters", path, kMaxDotCount));
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw ConfigError(fmt::format("{}:{}:{}: {}", path, error.source().begin.line, error.source().begin.column,
                                  escape_text(error.description())));
  }
}

std::string list_host_names(const ClusterConfig& cluster, bool is_publisher_required) {
  std::vector<std::string_view> names;
  for (const HostConfig& host : cluster.hosts) {
    if (host.is_publisher || !is_publisher_required) names.emplace_back(host.name);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

void read_top_level(ConfigTable& table, ClusterConfig& cluster) {
  table.read_integer("max_instruments", cluster.max_instruments, {1, kMaxInstrumentCount});
  table.read_duration("max_age", cluster.max_age_ns, {10 * kMicrosecondNs, 60 * kSecondNs});
  table.read_integer("user_kind_count", cluster.user_kind_count, {0, kMaxUserKindCount});
  table.read_integer("book_depth", cluster.book_depth, {0, kMaxBookDepth});
  table.read_string("segment_group", cluster.segment_group);
}

// Reads [recovery], [failover] and [feed], and returns the authentication of the last.
AuthenticationConfig read_stream_tables(ConfigTable& table, Config& config) {
  ClusterConfig& cluster = config.cluster;
  const std::size_t min_mtu = cluster.mtu - cluster.get_max_datagram_size() + kFixedSize<ChunkHeader> +
                              kMaxEncodedStateSize + cluster.user_kind_count * sizeof(UserValue) +
                              detail::get_book_row_size(cluster.book_depth);
  if (cluster.mtu < min_mtu) {
    table.reject_value(cluster.book_depth != 0 ? "book_depth" : "user_kind_count",
                       "one instrument's state must fit a datagram; raise network.mtu to " + std::to_string(min_mtu));
  }
  read_recovery(table.get_table("recovery"), cluster);
  read_failover(table.get_table("failover"), cluster);
  ConfigTable feed_table = table.get_table("feed");
  read_feed_clock(feed_table, cluster);
  const std::size_t shared_key_count = feed_table.count_read_keys();  // A linked handler's file has only these.
  AuthenticationConfig authentication = read_authentication(feed_table);
  config.has_feed_table = table.has_key("feed") &&
                          (shared_key_count == 0 || feed_table.get_key_count() > shared_key_count) &&
                          !is_linked_feed(feed_table);
  // The input of a partition is that of its whole stream.
  const std::uint32_t id_limit = cluster.is_partition() ? kMaxInstrumentCount : cluster.max_instruments;
  if (config.has_feed_table) config.feed = read_feed(std::move(feed_table), id_limit);
  config.feed.user_kind_count = cluster.user_kind_count;
  config.feed.book_depth = config.feed.generator.book_depth = cluster.book_depth;
  return authentication;
}

// `key` of `table` selects the publishers.
void validate_publishers(const ConfigTable& table, std::string_view key, const Config& config) {
  if (config.cluster.count_publishers() == 0) {
    table.reject_value(key, config.number == 0 ? R"(at least one [[hosts]] table needs roles = ["publisher"])"
                                               : R"(name one or more hosts, or give a host roles = ["publisher"])");
  }
  if (config.has_feed_table && config.feed.source != FeedSourceKind::kUdp && has_standby_host(config.cluster)) {
    table.reject_value(key,
                       R"(a file or the generator can have only one publisher, because two would play it at different )"
                       R"(times; for a standby, set feed.source = "udp" and send it with `furlong feed`)");
  }
}

// `table` is one of [[streams]], and has inherited the top level.
Config read_stream(ConfigTable& table, std::uint32_t partition_index, const Config& shared,
                   std::span<const FileHost> hosts, const AuthenticationConfig& authentication) {
  Config config = shared;
  config.cluster.partition_rule = read_partition_rule(table);
  config.cluster.partition_index = partition_index;
  read_stream_identity(table, config);
  read_top_level(table, config.cluster);
  const AuthenticationConfig feed_authentication = read_stream_tables(table, config);
  if (config.cluster.is_partition()) adapt_partition_feed(table.get_table("feed"), config);
  read_stream_hosts(table, hosts, config);
  table.reject_unknown_own_keys();
  validate_publishers(table, "publishers", config);
  set_key_stores(authentication, feed_authentication, config);
  return config;
}

void share_id_limits(std::span<Config> partitions) {
  for (Config& config : partitions) {
    for (const Config& other : partitions) config.feed.partition_id_limits.push_back(other.cluster.max_instruments);
  }
}

ClusterFile read_cluster_file(std::string_view text, const std::string& path) {
  const toml::table document = parse_toml(text, path);
  ConfigTable root(document, path, "");
  ClusterFile file{.shared = {.path = path}};
  ClusterConfig& cluster = file.shared.cluster;
  std::error_code path_error;
  cluster.path = std::filesystem::absolute(path, path_error);
  root.read_name("stream", cluster.stream);
  read_top_level(root, cluster);
  std::vector<ConfigTable> stream_tables = root.get_tables("streams");
  ConfigTable network_table = root.get_table("network");
  const AuthenticationConfig authentication = read_authentication(network_table);
  if (!stream_tables.empty()) network_table.accept_key("batch_interval");
  network_table.accept_key("link_base_port");
  read_network(network_table, cluster);
  std::vector<ConfigTable> site_tables = root.get_tables("sites");
  read_sites(site_tables, network_table, cluster);
  AuthenticationConfig feed_authentication;
  if (stream_tables.empty()) feed_authentication = read_stream_tables(root, file.shared);
  for (const char* const key : {"recovery", "failover", "feed"}) root.accept_key(key);
  file.shared.metrics = read_metrics(root.get_table("metrics"), cluster);
  std::vector<ConfigTable> host_tables = root.get_tables("hosts");
  for (const char* const key : {"partitions", "partition_boundaries"}) {
    if (root.has_key(key)) root.reject_value(key, "is a key of a [[streams]] table; see docs/partitions.md");
  }
  root.reject_unknown_keys();
  if (stream_tables.empty()) {
    root.require_key("stream", R"(name the stream, as in stream = "equities", or add [[streams]] tables)");
  } else if (root.has_key("stream")) {
    root.reject_value("stream", "a file has either this key or [[streams]] tables");
  }
  if (host_tables.size() > ClusterConfig::kMaxHostCount) {
    root.reject_value(
        "hosts", fmt::format("expected at most {} hosts, found {}", ClusterConfig::kMaxHostCount, host_tables.size()));
  }
  std::vector<ConfigTable> subnet_tables;
  std::ranges::copy_if(host_tables, std::back_inserter(subnet_tables),
                       [](const ConfigTable& table) { return table.has_key("subnet"); });
  const std::vector<FileHost> hosts = read_hosts(host_tables, cluster, !stream_tables.empty());
  if (!cluster.subnets.empty()) network_table.require_key("key_file", "hosts can join by a subnet only with a key");
  for (const FileHost& host : hosts) file.threads.push_back(host.threads);
  if (stream_tables.empty()) validate_publishers(root, "hosts", file.shared);
  validate_mirror(network_table, cluster);
  if (stream_tables.empty()) {
    set_key_stores(authentication, feed_authentication, file.shared);
    file.streams = {file.shared};
    validate_sites({network_table, site_tables, host_tables, subnet_tables}, file);
    return file;
  }
  std::vector<ConfigTable> partition_tables;  // One for each of file.streams.
  for (const ConfigTable& stream_table : stream_tables) {
    std::uint32_t partition_index = 0;
    for (ConfigTable& table : list_partition_tables(stream_table)) {
      table.inherit_keys(root);
      file.streams.push_back(read_stream(table, partition_index++, file.shared, hosts, authentication));
      partition_tables.push_back(std::move(table));
    }
    if (partition_index > 1) share_id_limits(std::span(file.streams).last(partition_index));
    if (file.streams.size() > kMaxStreamNumber)
      root.reject_value("streams", fmt::format("expected at most {} streams and partitions", kMaxStreamNumber));
  }
  read_batch_intervals(partition_tables, file);
  validate_streams(partition_tables, host_tables, hosts, file);
  validate_sites({network_table, site_tables, host_tables, subnet_tables}, file);
  return file;
}

}  // namespace

ClusterFile parse_cluster_file(std::string_view text, const std::string& path) {
  ClusterFile file = read_cluster_file(text, path);
  file.shared.cluster.file = std::make_shared<const ClusterFile>(file);
  for (Config& config : file.streams) config.cluster.file = file.shared.cluster.file;
  return file;
}

Config parse_config(std::string_view text, const std::string& path) {
  return find_stream(parse_cluster_file(text, path), "");
}

Config load_config(const std::string& path, const std::string& stream) {
  return find_stream(load_cluster_file(path), stream);
}

ClusterFile load_cluster_file(const std::string& path) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "rbe"), &std::fclose);
  const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxConfigBytes + 1);  // NOLINT(*-avoid-c-arrays)
  const std::size_t size = file ? std::fread(buffer.get(), 1, kMaxConfigBytes + 1, file.get()) : 0;
  if (!file || std::ferror(file.get()) != 0) {
    throw ConfigError(
        fmt::format("{}: cannot read the configuration file: {}", path, std::generic_category().message(errno)));
  }
  return parse_cluster_file({buffer.get(), size}, path);
}

std::vector<const Config*> find_partitions(const ClusterFile& file, const std::string& name) {
  std::vector<const Config*> partitions;
  std::vector<std::string_view> names;
  for (const Config& config : file.streams) {
    if (name.empty() || is_part_of_stream(config.cluster.stream, name)) partitions.push_back(&config);
    if (config.cluster.partition_index == 0) names.push_back(get_whole_stream_name(config.cluster.stream));
  }
  if (name.empty() ? names.size() == 1 : !partitions.empty()) return partitions;
  throw ConfigError(fmt::format("{}: {}; expected one of {}", file.shared.path,
                                name.empty()
                                    ? "the file has several streams, so pass --stream, or set the option `stream`"
                                    : fmt::format(R"(the file has no stream "{}")", escape_text(name)),
                                fmt::join(names, ", ")));
}

const Config& find_stream(const ClusterFile& file, const std::string& name) {
  const std::vector<const Config*> partitions = find_partitions(file, name);
  if (partitions.size() == 1) return *partitions.front();
  throw ConfigError(
      fmt::format("{}: the stream has partitions, so pass --stream, or set the option `stream`, with one of {} to {}",
                  file.shared.path, partitions.front()->cluster.stream, partitions.back()->cluster.stream));
}

std::vector<const Config*> list_host_streams(const ClusterFile& file, const std::string& host_name, Role role) {
  std::vector<const Config*> streams;
  for (const Config& config : file.streams) {
    const auto host = std::ranges::find(config.cluster.hosts, host_name, &HostConfig::name);
    if (host == config.cluster.hosts.end()) continue;
    const Role writer_role = host->is_publisher ? Role::kPublisher : Role::kReceiver;
    if (role == Role::kReader || role == writer_role || (role == Role::kRecovery && host->is_recovery))
      streams.push_back(&config);
  }
  return streams;
}

const HostConfig& find_host(const ClusterConfig& cluster, const std::string& name) {
  const auto host = std::ranges::find(cluster.hosts, name, &HostConfig::name);
  if (host != cluster.hosts.end()) return *host;
  throw ConfigError(fmt::format(R"({} has no host "{}"; expected one of {})",
                                cluster.stream.empty() ? cluster.path : fmt::format(R"(stream "{}")", cluster.stream),
                                escape_text(name), list_host_names(cluster, false)));
}

const HostConfig& find_publisher_host(const ClusterConfig& cluster, const std::string& name) {
  if (name.empty() && cluster.count_publishers() == 1) {
    return *std::ranges::find_if(cluster.hosts, &HostConfig::is_publisher);
  }
  if (!name.empty() && find_host(cluster, name).is_publisher) return find_host(cluster, name);
  throw ConfigError(fmt::format(R"(host "{}" is not a publisher of stream "{}"; expected one of {})", escape_text(name),
                                cluster.stream, list_host_names(cluster, true)));
}

bool has_standby_host(const ClusterConfig& cluster) { return cluster.count_publishers() > 1; }

std::string describe_host_address(const ClusterConfig& cluster, std::uint32_t address) {
  const auto host = std::ranges::find(cluster.hosts, address, &HostConfig::address);
  return host != cluster.hosts.end() ? host->name : format_address(address);
}

}  // namespace furlong
