#include "metrics/statistics_file.hpp"
#include "node/host_diagnosis.hpp"
#include "node/host_transport.hpp"
#include "node/idle.hpp"
#include "node/node.hpp"
#include "node/node_context.hpp"
#include "node/node_monitor.hpp"
#include "os/logger.hpp"
#include "protocol/membership/membership.hpp"
#include "protocol/recovery/recovery_loop.hpp"
#include "protocol/sites/host_view.hpp"

namespace furlong {
namespace {

// The server may start before its host's writer, which otherwise creates the directory.
StatisticsFile create_statistics_file(const ClusterConfig& config, const HostConfig& host) {
  create_statistics_directory(host.directory, config.stream, config.segment_group);
  return {host.directory, config.stream, Role::kRecovery, host.name};
}

// A segment that no writer has open may be left from another configuration or release, and the next writer replaces it.
// Only a running writer's segment that the server cannot use is an error. One of another partition rule is of another
// stream, although it has the same name.
class ServedSegmentProvider final : public SegmentProvider {
 public:
  ServedSegmentProvider(const ClusterConfig& config, const HostConfig& host)
      : directory_(host.directory),
        stream_(config.stream),
        provider_(directory_, stream_, config.partition_rule.get_hash()) {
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

class RecoveryNode final : public Node {
 public:
  RecoveryNode(const ClusterConfig& config, const HostConfig& host, StreamPlacement* placement)
      : config_(make_view(config, host, HostView::kSite)),
        statistics_file_(create_statistics_file(config, host)),
        transport_(config_, host, Port::kRecovery, statistics_file_.get_counters(), placement),
        reloader_(config, host, statistics_file_.get_counters()),
        context_(make_host_context(config_, host, transport_.get_transport(), statistics_file_.get_counters())),
        provider_(config, host),
        server_(context_, provider_),
        registry_(context_, [this](std::vector<Member> members) { reloader_.set_members(std::move(members)); }),
        loop_({config_, transport_.get_transport(), clock_, context_.counters, host.is_recovery ? &registry_ : nullptr},
              server_),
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
    reloader_.update_hosts(config_);
    return loop_.poll();
  }

  void wait() noexcept override { loop_.wait_for_work(); }

  Counters& get_counters() noexcept override { return statistics_file_.get_counters(); }
  void run_checks() override { monitor_.run_checks(); }
  bool reload_config(const std::function<ClusterConfig()>& read_config) override {
    return reloader_.reload_config(read_config);
  }
  void set_members(const std::vector<Member>& members) override { reloader_.set_members(members); }

 private:
  ClusterConfig config_;
  StatisticsFile statistics_file_;
  HostTransport transport_;
  HostListReloader reloader_;
  HostContext context_;
  HostClock clock_;
  ServedSegmentProvider provider_;
  RecoveryServer server_;
  MemberRegistry registry_;
  RecoveryLoop loop_;
  NodeMonitor monitor_;
  std::optional<ScheduledLoop> scheduled_loop_;
};

}  // namespace

std::unique_ptr<Node> make_recovery_node(const ClusterConfig& config, const HostConfig& host,
                                         StreamPlacement* placement) {
  return std::make_unique<RecoveryNode>(config, host, placement);
}

}  // namespace furlong
