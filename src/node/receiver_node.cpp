#include <stdexcept>

#include "metrics/busy_timer.hpp"
#include "node/gateway_thread.hpp"
#include "node/idle.hpp"
#include "node/node.hpp"
#include "node/node_monitor.hpp"
#include "node/racing_inputs.hpp"
#include "node/relay_thread.hpp"
#include "node/threaded_node.hpp"
#include "node/writer_host.hpp"
#include "os/blocked_signals.hpp"
#include "os/logger.hpp"
#include "protocol/receiver/receiver_loop.hpp"
#include "protocol/sites/host_view.hpp"
#include "protocol/streams/receiver_task.hpp"

namespace furlong {
namespace {

// A recovery server within a receiver. It has a thread of its own, or that of a placement, and never spins.
class PeerServer {
 public:
  PeerServer(const ClusterConfig& config, const HostConfig& host, StreamPlacement* placement)
      : node_(make_recovery_node(config, host, placement)) {
    if (placement != nullptr) return;
    const BlockedSignals blocked_signals;
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_server(stop_token); });
  }

  [[nodiscard]] Node& get_node() const noexcept { return *node_; }

 private:
  void run_server(const std::stop_token& stop_token) const noexcept try {
    pthread_setname_np(pthread_self(), "furlong-server");
    while (!stop_token.stop_requested()) {
      if (!node_->poll()) node_->wait();
    }
  } catch (const std::runtime_error& error) {
    get_logger()->error("this host has stopped serving repairs: {}", error.what());
  }

  std::unique_ptr<Node> node_;
  std::jthread thread_;
};

class ReceiverNode final : public Node {
 public:
  ReceiverNode(const ClusterConfig& config, const HostConfig& host, StreamPlacement* placement)
      : host_(config, host, Role::kReceiver, placement),
        racing_inputs_(placement == nullptr ? RacingInputs::make_if_configured(host_) : nullptr),
        receiver_(host_.get_context(), host_.get_writer(), racing_inputs_ ? &racing_inputs_->get_writer() : nullptr),
        gateway_(host.is_gateway ? std::make_unique<GatewayThread>(config, host_, receiver_) : nullptr),
        loop_(gateway_ ? gateway_->get_loop_context() : host_.get_loop_context(), receiver_, receiver_),
        relay_thread_(is_in_rotation()
                          ? std::make_unique<RelayThread>(host_.get_context(), host_.get_reloader(), placement)
                          : nullptr),
        // Also without `forwarding`, which a reload can turn on.
        peer_server_(is_in_rotation() && !host.is_recovery ? std::make_unique<PeerServer>(config, host, placement)
                                                           : nullptr),
        monitor_(
            host_.get_statistics_file(), host_.get_reloader(), list_sending_sockets(), &host_.get_segment_file(),
            [this] {
              host_.follow_interfaces();
              if (gateway_) gateway_->follow_interfaces();
            },
            placement == nullptr),
        idler_(host.idle_strategy, config.idle_sleep_ns) {
    if (placement == nullptr) {
      if (racing_inputs_) start_mirror_thread(host);
      pin_thread(host.writer_cpu, "writer_cpu");
      return;
    }
    scheduled_loop_.emplace(
        host_.get_transport(), [this] { return poll(); }, [this] { wait_for_datagram(); });
  }

  bool poll() override {
    if (monitor_.is_segment_removed()) [[unlikely]] {
      const HostContext& context = host_.get_context();
      throw std::runtime_error("the segment file was removed or replaced: path=" +
                               get_stream_path(context.get_host().directory, context.config.stream, ".segment"));
    }
    if (monitor_.get_scrubber().is_repair_due()) [[unlikely]]
      monitor_.get_scrubber().repair_segment(host_.get_writer());
    if (host_.update_hosts() && peer_server_) [[unlikely]]
      peer_server_->get_node().set_members(host_.get_reloader().get_members());
    if (gateway_) gateway_->follow_reported_epoch();
    return idler_.record_pass(loop_.poll());
  }
  void wait() noexcept override {
    idler_.wait([this] { wait_for_datagram(); });
  }
  Counters& get_counters() noexcept override { return host_.get_context().counters; }
  void set_demand(bool has_demand) override { host_.get_reloader().set_demand(has_demand); }
  void run_checks() override {
    monitor_.run_checks();
    if (peer_server_) peer_server_->get_node().run_checks();
  }
  bool reload_config(const std::function<ClusterConfig()>& read_config) override {
    return host_.get_reloader().reload_config(read_config) &&
           (!peer_server_ || peer_server_->get_node().reload_config(read_config));
  }

 private:
  void start_mirror_thread(const HostConfig& host) {
    const BlockedSignals blocked_signals;
    mirror_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      pthread_setname_np(pthread_self(), "furlong-mirror");
      BusyTimer busy_timer(DaemonThread::kMirror);
      while (!stop_token.stop_requested()) {
        const std::int64_t start_ns = get_time_ns();
        busy_timer.record_pass(get_counters(), start_ns, racing_inputs_->poll_mirror_group());
      }
    });
    pin_thread(host.mirror_cpu, "mirror_cpu", mirror_thread_.native_handle());
  }
  [[nodiscard]] bool is_in_rotation() const noexcept {
    const ClusterConfig& config = host_.get_context().config;
    return config.transport == TransportKind::kUnicast && !config.is_link();
  }
  void wait_for_datagram() const noexcept {
    host_.get_transport().get_transport().wait_for_datagram(
        get_idle_timeout_ns(receiver_, host_.get_context().config, get_time_ns()));
  }
  [[nodiscard]] std::vector<const UdpSocket*> list_sending_sockets() const {
    if (!relay_thread_) return {&host_.get_writer_socket()};
    return {&host_.get_writer_socket(), &relay_thread_->get_socket()};
  }

  WriterHost host_;
  std::unique_ptr<RacingInputs> racing_inputs_;
  Receiver receiver_;
  std::unique_ptr<GatewayThread> gateway_;
  ReceiverLoop<Receiver> loop_;
  // These start their threads before writer_cpu is set, which those would inherit.
  std::unique_ptr<RelayThread> relay_thread_;
  std::unique_ptr<PeerServer> peer_server_;
  std::jthread mirror_thread_;
  NodeMonitor monitor_;
  BlockingIdler idler_;
  std::optional<ScheduledLoop> scheduled_loop_;
};

}  // namespace

std::unique_ptr<Node> make_receiver_node(const ClusterConfig& config, const HostConfig& host,
                                         StreamPlacement* placement) {
  if (placement == nullptr || !is_remote_gateway(config, host))
    return std::make_unique<ReceiverNode>(config, host, placement);
  // The link has ports for each stream, which no shared thread reads.
  HostConfig unpinned_host = host;
  unpinned_host.writer_cpu = -1;
  unpinned_host.idle_strategy = IdleStrategy::kSleep;
  return std::make_unique<ThreadedNode>(std::make_unique<ReceiverNode>(config, unpinned_host, nullptr), *placement);
}

}  // namespace furlong
