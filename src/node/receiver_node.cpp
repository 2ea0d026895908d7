#include <stdexcept>

#include "node/idle.hpp"
#include "node/node.hpp"
#include "node/node_monitor.hpp"
#include "node/relay_thread.hpp"
#include "node/writer_host.hpp"
#include "protocol/receiver/receiver_loop.hpp"

namespace furlong {
namespace {

class ReceiverNode final : public Node {
 public:
  ReceiverNode(const ClusterConfig& config, const HostConfig& host)
      : host_(config, host, Role::kReceiver),
        receiver_(host_.get_context(), host_.get_writer()),
        loop_(host_.get_loop_context(), receiver_, receiver_),
        relay_thread_(config.transport == TransportKind::kUnicast
                          ? std::make_unique<RelayThread>(host_.get_context(), host_.get_reloader())
                          : nullptr),
        monitor_(host_.get_statistics_file(), host_.get_reloader(), list_sending_sockets(), &host_.get_segment_file(),
                 [this] { host_.follow_interfaces(); }),
        idler_(host.idle_strategy, config.idle_sleep_ns) {
    pin_thread(host.writer_cpu, "writer_cpu");
  }

  bool poll() override {
    if (monitor_.is_segment_removed()) [[unlikely]] {
      const HostContext& context = host_.get_context();
      throw std::runtime_error("the segment file was removed or replaced: path=" +
                               get_stream_path(context.get_host().directory, context.config.stream, ".segment"));
    }
    if (monitor_.get_scrubber().is_repair_due()) [[unlikely]]
      monitor_.get_scrubber().repair_segment(host_.get_writer());
    host_.update_hosts();
    return loop_.poll();
  }
  void wait() noexcept override { idler_.wait(); }
  Counters& get_counters() noexcept override { return host_.get_context().counters; }

 private:
  [[nodiscard]] std::vector<const UdpSocket*> list_sending_sockets() const {
    if (!relay_thread_) return {&host_.get_writer_socket()};
    return {&host_.get_writer_socket(), &relay_thread_->get_socket()};
  }

  WriterHost host_;
  Receiver receiver_;
  ReceiverLoop<Receiver> loop_;
  std::unique_ptr<RelayThread> relay_thread_;  // Started before writer_cpu is set, which it would inherit.
  NodeMonitor monitor_;
  Idler idler_;
};

}  // namespace

std::unique_ptr<Node> make_receiver_node(const ClusterConfig& config, const HostConfig& host) {
  return std::make_unique<ReceiverNode>(config, host);
}

}  // namespace furlong
