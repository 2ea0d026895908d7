#include <malloc.h>

#include <future>

#include "metrics/statistics_file.hpp"
#include "node/host_diagnosis.hpp"
#include "node/host_transport.hpp"
#include "node/idle.hpp"
#include "node/node.hpp"
#include "node/node_context.hpp"
#include "node/node_monitor.hpp"
#include "os/logger.hpp"
#include "protocol/recovery/recovery_loop.hpp"

namespace furlong {
namespace {

// The server may start before its host's writer, which otherwise creates the directory.
StatisticsFile create_statistics_file(const ClusterConfig& config, const HostConfig& host) {
  create_statistics_directory(host.directory, config.stream, config.segment_group);
  return {host.directory, config.stream, Role::kRecovery, host.name};
}

// A segment that no writer has open may be left from another configuration or release, and the next writer replaces it.
// Only a running writer's segment that the server cannot use is an error.
class ServedSegmentProvider final : public SegmentProvider {
 public:
  ServedSegmentProvider(const ClusterConfig& config, const HostConfig& host)
      : directory_(host.directory), stream_(config.stream), provider_(directory_, stream_) {
    try {
      if (const auto file = SegmentFile::open_for_reader(directory_, stream_)) {
        validate_segment(file->get_view(), config);
      }
    } catch (const std::runtime_error& error) {
      get_logger()->warn("waiting for the host's writer to replace the segment: {}", error.what());
      is_waiting_ = true;
    }
  }

  std::optional<SegmentView> find_new_segment() override {
    is_waiting_ = is_waiting_ && find_writer(read_statistics(directory_, stream_)) == nullptr;
    return is_waiting_ ? std::nullopt : provider_.find_new_segment();
  }
  bool release_removed_segment() noexcept override { return provider_.release_removed_segment(); }

 private:
  std::string directory_;
  std::string stream_;
  FileSegmentProvider provider_;
  bool is_waiting_ = false;
};

// A server for one host list. It has no state that hosts do not request again, so a reload replaces it whole.
struct ServerInstance {
  ServerInstance(ClusterConfig cluster, const HostConfig& host, Transport& transport, Counters& counters)
      : config(std::move(cluster)),
        provider(config, host),
        server(make_host_context(config, host, transport, counters), provider),
        loop({config, transport, clock, counters}, server) {}

  ClusterConfig config;
  HostClock clock;
  ServedSegmentProvider provider;
  RecoveryServer server;
  RecoveryLoop loop;
};

class RecoveryNode final : public Node {
 public:
  RecoveryNode(const ClusterConfig& config, const HostConfig& host, StreamPlacement* placement)
      : config_(config),
        statistics_file_(create_statistics_file(config, host)),
        transport_(config, host, Port::kRecovery, statistics_file_.get_counters(), placement),
        reloader_(config, host, statistics_file_.get_counters()),
        server_(make_server(config)),
        monitor_(
            statistics_file_, reloader_, {&transport_.get_control_socket()}, nullptr,
            [this] { maintain_host_transport(reloader_.get_config(), transport_.get_sockets()); },
            placement == nullptr) {
    if (placement == nullptr) {
      pin_thread(host.recovery_cpu, "recovery_cpu");
      return;
    }
    scheduled_loop_.emplace(
        transport_, [this] { return poll(); }, [this] { wait(); });
  }

  bool poll() override {
    replace_server_after_reload();
    return server_->loop.poll();
  }

  void wait() noexcept override { server_->loop.wait_for_work(); }

  Counters& get_counters() noexcept override { return statistics_file_.get_counters(); }
  void run_checks() override { monitor_.run_checks(); }
  bool reload_config(const std::function<ClusterConfig()>& read_config) override {
    return reloader_.reload_config(read_config);
  }

 private:
  std::unique_ptr<ServerInstance> make_server(const ClusterConfig& config) {
    return std::make_unique<ServerInstance>(config, reloader_.get_host(), transport_.get_transport(),
                                            statistics_file_.get_counters());
  }

  // The old server answers requests while another thread allocates the new one's tables.
  void replace_server_after_reload() {
    if (next_server_.valid()) {
      if (next_server_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) server_ = next_server_.get();
    } else if (reloader_.update_hosts(config_)) {
      next_server_ = std::async(std::launch::async, [this] { return make_server(config_); });
    }
  }

  ClusterConfig config_;
  StatisticsFile statistics_file_;
  HostTransport transport_;
  HostListReloader reloader_;
  std::unique_ptr<ServerInstance> server_;
  std::future<std::unique_ptr<ServerInstance>> next_server_;
  NodeMonitor monitor_;
  std::optional<ScheduledLoop> scheduled_loop_;
};

}  // namespace

std::unique_ptr<Node> make_recovery_node(const ClusterConfig& config, const HostConfig& host) {
  return place_recovery_node(config, host, nullptr);
}

std::unique_ptr<Node> place_recovery_node(const ClusterConfig& config, const HostConfig& host,
                                          StreamPlacement* placement) {
  // glibc would raise the threshold when a reload frees the first tables, and then keep later ones resident.
  constexpr int kMmapThresholdBytes = 128 << 10;
  mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);  // NOLINT(concurrency-mt-unsafe): it locks the arena.
  return std::make_unique<RecoveryNode>(config, host, placement);
}

}  // namespace furlong
