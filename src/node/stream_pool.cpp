#include "node/stream_pool.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <future>
#include <tuple>

#include "config/config_authentication.hpp"
#include "config/config_sites.hpp"
#include "config/host_list.hpp"
#include "config/key_access.hpp"
#include "core/stream_name.hpp"
#include "node/relay_thread.hpp"
#include "node/removal_marks.hpp"
#include "os/blocked_signals.hpp"
#include "os/logger.hpp"
#include "os/page_population.hpp"
#include "segment/segment_file.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kRestartIntervalNs = kSecondNs;
constexpr std::int64_t kLogIntervalNs = 10 * kSecondNs;
// A host keeps a partition for this long after its last reader, so that a program's restart costs no snapshot.
constexpr std::int64_t kDemandTimeoutNs = 5 * kSecondNs;

// What the shared sockets depend on.
auto get_socket_settings(const ClusterConfig& config, const HostConfig& host) {
  return std::tuple(get_site_transport(config, host.site), config.base_port, config.mtu, host.address);
}

}  // namespace

StreamPool::StreamPool(const ClusterFile& file, const std::string& host_name, Role role,
                       std::shared_ptr<RunningFile> running_file)
    : shared_config_(file.shared.cluster),
      running_file_(std::move(running_file)),
      host_(find_host(shared_config_, host_name)),
      role_(role) {
  is_page_population_disabled = true;
  shared_config_.transport = get_site_transport(shared_config_, host_.site);
  const HostThreads& threads = file.threads.at(&find_host(shared_config_, host_name) - shared_config_.hosts.data());
  if (role == Role::kRecovery) {
    start_threads(recovery_group_, Port::kRecovery, threads.recovery_cpus, {"furlong-server", "recovery_cpu"});
  } else {
    start_threads(writer_group_, Port::kWriter, threads.writer_cpus,
                  {.name = "furlong-writer", .cpu_key = "writer_cpu", .idle_strategy = host_.idle_strategy});
  }
  if (role == Role::kReceiver && shared_config_.transport == TransportKind::kUnicast) {
    start_threads(recovery_group_, Port::kPeerServer, {-1}, {"furlong-server", "recovery_cpu"});
    start_threads(relay_group_, Port::kRelay, {host_.sender_cpu},
                  {.name = "furlong-relay",
                   .cpu_key = "sender_cpu",
                   .idle_strategy = is_relay_spinning(host_) ? std::optional(IdleStrategy::kSpin) : std::nullopt});
  }
  for (const std::string& name : list_removed_streams(host_.directory))
    removed_streams_.insert({name, std::string(get_whole_stream_name(name))});
  keep_taken_streams(file);
  for (const Config* config : list_host_streams(file, host_name, role)) {
    check_keys(config->cluster, false);
    require_private_keys(config->cluster);
    add_stream(*config);
  }
  start_and_stop_streams();
  if (!streams_.empty() &&
      std::ranges::all_of(streams_, [](const Stream& stream) { return !stream.start_error.empty(); })) {
    throw std::runtime_error(
        fmt::format(R"(stream "{}": {})", streams_.front().config.cluster.stream, streams_.front().start_error));
  }
  logged_unrouted_count_ = count_unrouted_datagrams();  // Those of streams that had not started yet.
}

void StreamPool::start_threads(ThreadGroup& group, Port control_port, const std::vector<int>& cpus,
                               StreamThread::Options options) {
  group.ports = std::make_unique<SharedPorts>(shared_config_, host_, control_port);
  options.idle_sleep_ns = shared_config_.idle_sleep_ns;
  for (const int cpu : cpus) {
    options.cpu = cpu;
    group.threads.emplace_back(*group.ports, options);
  }
}

StreamPool::Stream& StreamPool::add_stream(const Config& config) {
  const auto select_thread = [&](ThreadGroup& group) {
    return group.threads.empty() ? nullptr : &group.threads[get_thread_index(config, group.threads.size())];
  };
  Stream& stream = streams_.emplace_back();
  stream.config = config;
  // An earlier run may have left segments, also of more partitions.
  const ClusterConfig& cluster = config.cluster;
  if (find_host(cluster, host_.name).is_on_demand) removed_streams_.insert(cluster.stream);
  const std::uint32_t first_index = cluster.is_partition() ? cluster.partition_rule.get_count() : 0;
  for (std::uint32_t index = first_index; index < kMaxPartitionCount && cluster.partition_index == 0; ++index)
    removed_streams_.insert(get_partition_name(get_whole_stream_name(cluster.stream), index));
  stream.placement.writer_thread = select_thread(writer_group_);
  stream.placement.recovery_thread = select_thread(recovery_group_);
  stream.placement.relay_thread = select_thread(relay_group_);
  stream.placement.logger = get_logger()->clone(get_logger()->name() + " " + config.cluster.stream);
  return stream;
}

void StreamPool::start_stream(Stream& stream) const try {
  const ScopedLogger scoped_logger(stream.placement.logger);
  const ClusterConfig& config = stream.config.cluster;
  const HostConfig& host = find_host(config, host_.name);
  if (get_socket_settings(config, host) != get_socket_settings(shared_config_, host_)) {
    throw ConfigError("this host's address, network.transport, base_port or mtu changed, which needs a restart");
  }
  stream.placement.has_failed = false;
  stream.node = (role_ == Role::kRecovery ? make_recovery_node : make_receiver_node)(config, host, &stream.placement);
  get_logger()->info("started the stream: number={} directory={}", stream.config.number, host.directory);
  stream.start_error.clear();
} catch (const std::runtime_error& error) {
  report_start_error(stream, error);
}

bool StreamPool::is_needed(Stream& stream) {
  const ClusterConfig& config = stream.config.cluster;
  if (role_ != Role::kReceiver || !config.is_partition()) return true;
  const HostConfig& host = find_host(config, host_.name);
  if (demand_.has_demand(config, host)) stream.demand_end_ns = get_time_ns() + kDemandTimeoutNs;
  const bool has_demand = get_time_ns() < stream.demand_end_ns;
  if (stream.node && host.is_recovery) stream.node->set_demand(has_demand);
  return !host.is_on_demand || has_demand;
}

void StreamPool::report_start_error(Stream& stream, const std::runtime_error& error) {
  if (std::exchange(stream.start_error, error.what()) != error.what())
    stream.placement.logger->error("cannot start the stream: {}; retrying", error.what());
}

bool StreamPool::review_stream(Stream& stream) try {
  const ScopedLogger scoped_logger(stream.placement.logger);
  if (is_needed(stream)) {
    if (stream.placement.has_failed) stream.node.reset();
    return !stream.node && get_time_ns() >= stream.next_start_ns;
  }
  if (stream.node) {
    stream.node.reset();
    removed_streams_.insert(stream.config.cluster.stream);
    leave_end_ns_ = get_time_ns() + kLogIntervalNs;
    get_logger()->info("left the partition, which no reader of this host needs");
  }
  return false;
} catch (const std::runtime_error& error) {
  report_start_error(stream, error);
  return false;
}

// Most of a start is the allocation of memory, so starts run in parallel (journal/partitions.md).
void StreamPool::start_and_stop_streams() {
  std::vector<std::future<void>> starts;
  for (Stream& stream : streams_) {
    if (!review_stream(stream)) continue;
    stream.next_start_ns = get_time_ns() + kRestartIntervalNs;
    removed_streams_.erase(stream.config.cluster.stream);
    const BlockedSignals blocked_signals;
    starts.push_back(std::async([this, &stream] { start_stream(stream); }));
  }
  demand_.expire_demands();
  for (std::future<void>& start : starts) start.get();
}

void StreamPool::maintain_streams() {
  if (reload_listener_.consume_request()) reload_streams();
  start_and_stop_streams();
  for (Stream& stream : streams_) {
    const ScopedLogger scoped_logger(stream.placement.logger);
    if (stream.node) stream.node->run_checks();
  }
  for (ThreadGroup* const group : {&writer_group_, &recovery_group_, &relay_group_}) {
    if (group->ports) group->ports->sockets.transport->follow_interfaces();
  }
  remove_stream_files();
  log_unrouted_datagrams();
}

void StreamPool::reload_streams() {
  const auto reload_hosts = [](Stream& stream, const std::function<ClusterConfig()>& read_config) {
    const ScopedLogger scoped_logger(stream.placement.logger);
    if (stream.node) stream.node->reload_config(read_config);
  };
  ClusterFile file;
  try {
    file = load_cluster_file(shared_config_.path);
    require_reloadable(*running_file_->get_file(), file, host_, {role_});
  } catch (const ConfigError& error) {
    if (std::ranges::none_of(streams_, [](const Stream& stream) { return stream.node != nullptr; }))
      get_logger()->error("the reload was refused: {}", error.what());
    for (Stream& stream : streams_) reload_hosts(stream, [&]() -> ClusterConfig { throw error; });
    return;
  }
  running_file_->set_file(file.shared.cluster.file);
  std::vector<const Config*> configs = list_host_streams(file, host_.name, role_);
  const auto get_name = [](const Config* config) { return config->cluster.stream; };
  std::erase_if(streams_, [&](Stream& stream) {
    const std::string name = stream.config.cluster.stream;
    if (const auto config = std::ranges::find(configs, name, get_name); config != configs.end()) {
      reload_hosts(stream, [&] { return (*config)->cluster; });
      // A running stream keeps its other settings, also when it restarts. One that cannot start may need new ones.
      if (!stream.node) stream.config = **config;
      stream.config.cluster.subnets = (*config)->cluster.subnets;
      stream.config.cluster.set_hosts((*config)->cluster.hosts);
      configs.erase(config);
      return false;
    }
    stream.node.reset();
    removed_streams_.insert({name, std::string(get_whole_stream_name(name))});
    mark_removed_stream(host_.directory, name);
    stream.placement.logger->info("stopped the stream, which this host does not take any more");
    return true;
  });
  keep_taken_streams(file);
  for (const Config* config : configs) add_stream(*config);
}

void StreamPool::keep_taken_streams(const ClusterFile& file) {
  for (const Config* config : list_host_streams(file, host_.name, Role::kReader)) {
    removed_streams_.erase(std::string(get_whole_stream_name(config->cluster.stream)));
    if (unmark_removed_stream(host_.directory, config->cluster.stream)) removed_streams_.erase(config->cluster.stream);
  }
}

void StreamPool::remove_stream_files() {
  std::erase_if(removed_streams_, [this](const std::string& stream) {
    try {
      remove_unused_stream_files(host_.directory, stream);
      const bool is_deleted = remove_unused_partition_file(host_.directory, stream) &&
                              !std::filesystem::exists(get_stream_path(host_.directory, stream, ".segment"));
      if (is_deleted) unmark_removed_stream(host_.directory, stream);
      return is_deleted;
    } catch (const std::runtime_error& error) {
      get_logger()->warn("cannot remove the files of stream={}: {}", stream, error.what());
      return true;
    }
  });
}

std::uint64_t StreamPool::count_unrouted_datagrams() const noexcept {
  std::uint64_t count = 0;
  for (const ThreadGroup* const group : {&writer_group_, &recovery_group_, &relay_group_}) {
    if (group->ports) count += group->ports->multiplexer.get_unrouted_count();
  }
  return count;
}

void StreamPool::log_unrouted_datagrams() {
  const std::uint64_t count = count_unrouted_datagrams();
  if (get_time_ns() < leave_end_ns_) logged_unrouted_count_ = count;
  if (count == logged_unrouted_count_ || get_time_ns() < next_log_ns_) return;
  get_logger()->warn("dropped datagrams of a stream that this daemon does not serve: datagram_count={}", count);
  logged_unrouted_count_ = count;
  next_log_ns_ = get_time_ns() + kLogIntervalNs;
}

bool StreamPool::check_progress() noexcept {
  const std::array groups{&writer_group_, &recovery_group_, &relay_group_};
  for (const ThreadGroup* const group : groups) {
    if (!std::ranges::all_of(group->threads, &StreamThread::has_finished_round)) return false;
  }
  for (ThreadGroup* const group : groups) std::ranges::for_each(group->threads, &StreamThread::forget_rounds);
  return true;
}

}  // namespace furlong
