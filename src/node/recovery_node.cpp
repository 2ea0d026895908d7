#include "metrics/statistics_file.hpp"
#include "node/host_sockets.hpp"
#include "node/idle.hpp"
#include "node/node.hpp"
#include "node/node_context.hpp"
#include "node/node_monitor.hpp"
#include "protocol/recovery/recovery_loop.hpp"

namespace furlong {
namespace {

// The server may start before its host's writer, which otherwise creates the directory.
StatisticsFile create_statistics_file(const ClusterConfig& config, const HostConfig& host) {
  create_statistics_directory(host.directory, config.stream, config.segment_group);
  return {host.directory, config.stream, Role::kRecovery, host.name};
}

class RecoveryNode final : public Node {
 public:
  RecoveryNode(const ClusterConfig& config, const HostConfig& host)
      : config_(config),
        transport_(open_host_transport(config, host, Port::kRecovery)),
        statistics_file_(create_statistics_file(config, host)),
        provider_(host.directory, config.stream),
        server_(make_host_context(config_, host, *transport_, statistics_file_.get_counters()), provider_),
        loop_({config_, *transport_, clock_, statistics_file_.get_counters()}, server_),
        monitor_(statistics_file_.get_counters(), {&transport_->get_control_socket()}, nullptr) {
    pin_thread(host.recovery_cpu, "recovery_cpu");
  }

  bool poll() override { return loop_.poll(); }

  // Blocks whatever the host's idle strategy, so that an idle server costs no core.
  void wait() noexcept override { loop_.wait_for_work(); }

  Counters& get_counters() noexcept override { return statistics_file_.get_counters(); }

 private:
  ClusterConfig config_;
  std::unique_ptr<UdpTransport> transport_;
  HostClock clock_;
  StatisticsFile statistics_file_;
  FileSegmentProvider provider_;
  RecoveryServer server_;
  RecoveryLoop loop_;
  NodeMonitor monitor_;
};

}  // namespace

std::unique_ptr<Node> make_recovery_node(const ClusterConfig& config, const HostConfig& host) {
  return std::make_unique<RecoveryNode>(config, host);
}

}  // namespace furlong
