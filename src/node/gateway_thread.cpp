#include "node/gateway_thread.hpp"

#include <pthread.h>

#include "node/host_sockets.hpp"
#include "node/idle.hpp"
#include "os/blocked_signals.hpp"
#include "protocol/sites/host_view.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kInactiveWaitNs = 2 * kMillisecondNs;

}  // namespace

GatewayThread::GatewayThread(const ClusterConfig& cluster, WriterHost& writer_host, Receiver& receiver)
    : writer_host_(writer_host), receiver_(receiver) {
  const HostContext& context = writer_host.get_context();
  const HostConfig& host = context.get_host();
  const auto open_transport = [&](HostView view, Port port) {
    const ClusterConfig config = make_view(cluster, host, view);
    return transports_
        .emplace_back(port == Port::kWriter ? open_unicast_sockets(config, host, port).transport
                                            : open_host_transport(config, host, port, context.counters))
        .get();
  };
  Gateway::Transports transports{*open_transport(HostView::kLinkServer, Port::kSender),
                                 *open_transport(HostView::kLinkServer, Port::kRecovery)};
  if (is_remote_gateway(cluster, host)) {
    transports.site_sender = open_transport(HostView::kSite, Port::kSender);
    transports.site_control = open_transport(HostView::kSite, Port::kWriter);
    selector_.emplace(context, receiver, state_, [this](std::vector<Member> sources) {
      writer_host_.get_reloader().set_members(std::move(sources));
    });
  }
  gateway_ = std::make_unique<Gateway>(cluster, host,
                                       Gateway::Environment{transports, writer_host.get_segment_file().get_view(),
                                                            clock_, context.counters, state_, generate_random_seed()});
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this, idle_sleep_ns = cluster.idle_sleep_ns](const std::stop_token& stop_token) {
    run_gateway(stop_token, idle_sleep_ns);
  });
}

LoopContext GatewayThread::get_loop_context() noexcept {
  LoopContext context = writer_host_.get_loop_context();
  if (selector_) context.observer = &*selector_;
  return context;
}

void GatewayThread::follow_interfaces() noexcept {
  for (const auto& transport : transports_) transport->follow_interfaces();
}

void GatewayThread::run_gateway(const std::stop_token& stop_token, std::int64_t idle_sleep_ns) noexcept {
  pthread_setname_np(pthread_self(), "furlong-gateway");
  const HostListReloader& reloader = writer_host_.get_reloader();
  const Idler idler(IdleStrategy::kSleep, idle_sleep_ns);
  Transport& link_server = *transports_[1];
  for (std::uint64_t version = 0; !stop_token.stop_requested();) {
    if (const std::uint64_t latest = reloader.get_version(); std::exchange(version, latest) != latest)
      gateway_->set_listed_hosts(*reloader.get_listed_hosts());
    if (gateway_->poll()) continue;
    if (gateway_->is_sending()) {
      idler.wait();
    } else {
      link_server.wait_for_datagram(kInactiveWaitNs);
    }
  }
}

}  // namespace furlong
