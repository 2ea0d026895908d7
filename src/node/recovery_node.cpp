#include <poll.h>

#include <algorithm>
#include <array>

#include "metrics/statistics_file.hpp"
#include "node/host_sockets.hpp"
#include "node/idle.hpp"
#include "node/node.hpp"
#include "node/node_context.hpp"
#include "node/node_monitor.hpp"
#include "protocol/recovery/recovery_server.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxWaitNs = 100 * kMillisecondNs;

// The server may start before its host's writer, which otherwise creates the directory.
StatisticsFile create_statistics_file(const ClusterConfig& config, const HostConfig& host) {
  create_statistics_directory(host.directory, config.stream, config.segment_group);
  return {host.directory, config.stream, Role::kRecovery, host.name};
}

class RecoveryNode final : public Node {
 public:
  RecoveryNode(const ClusterConfig& config, const HostConfig& host)
      : config_(config),
        socket_(open_host_socket(config, host, Port::kRecovery)),
        repair_socket_(open_host_socket(config, host, Port::kRepair)),
        statistics_file_(create_statistics_file(config, host)),
        provider_(host.directory, config.stream),
        server_(make_host_context(config_, host, *socket_, statistics_file_.get_counters()), provider_),
        monitor_(statistics_file_.get_counters(), {socket_.get()}, nullptr) {
    pin_thread(host.recovery_cpu, "recovery_cpu");
  }

  bool poll() override {
    const std::int64_t start_ns = get_time_ns();
    drain_socket(socket_.get(), server_);
    // Last, because the ring gains what another server multicasts, and the poll must know that it was already sent.
    const std::int64_t drain_start_ns = get_time_ns();
    drain_socket(repair_socket_.get(), server_);
    const std::int64_t now_ns = get_time_ns();
    const bool has_work = !poll_gate_.is_open(drain_start_ns, now_ns) || server_.poll(now_ns);
    record_duty_cycle(get_counters(), start_ns, get_time_ns());
    return has_work;
  }

  // Blocks whatever the host's idle strategy, so that an idle server costs no core.
  void wait() noexcept override {
    const timespec timeout{0, std::clamp<std::int64_t>(server_.get_next_poll_ns() - get_time_ns(), 0, kMaxWaitNs)};
    std::array<pollfd, 2> requests{
        {{socket_->get_descriptor(), POLLIN}, {repair_socket_ ? repair_socket_->get_descriptor() : -1, POLLIN}}};
    ppoll(requests.data(), requests.size(), &timeout, nullptr);
  }

  Counters& get_counters() noexcept override { return statistics_file_.get_counters(); }

 private:
  ClusterConfig config_;
  std::unique_ptr<UdpSocket> socket_;
  std::unique_ptr<UdpSocket> repair_socket_;
  StatisticsFile statistics_file_;
  FileSegmentProvider provider_;
  RecoveryServer server_;
  PollGate poll_gate_;
  NodeMonitor monitor_;
};

}  // namespace

std::unique_ptr<Node> make_recovery_node(const ClusterConfig& config, const HostConfig& host) {
  return std::make_unique<RecoveryNode>(config, host);
}

}  // namespace furlong
