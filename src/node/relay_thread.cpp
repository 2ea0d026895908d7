#include "node/relay_thread.hpp"

#include <pthread.h>

#include "node/host_sockets.hpp"
#include "node/idle.hpp"
#include "node/node_context.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kStopCheckIntervalNs = 20 * kMillisecondNs;

}  // namespace

RelayThread::RelayThread(const HostContext& receiver_context, const HostListReloader& reloader)
    : reloader_(reloader),
      config_(receiver_context.config),
      transport_(open_host_transport(config_, receiver_context.get_host(), Port::kRelay, receiver_context.counters)),
      context_(make_host_context(config_, receiver_context.get_host(), *transport_, receiver_context.counters)),
      forwarder_(context_) {
  if (can_forward(context_.get_host())) check_sender_affinity(context_.get_host());
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_forwarder(stop_token); });
  pin_thread(receiver_context.get_host().sender_cpu, "sender_cpu", thread_.native_handle());
}

void RelayThread::run_forwarder(const std::stop_token& stop_token) noexcept {
  pthread_setname_np(pthread_self(), "furlong-relay");
  const HostClock clock;
  const LoopContext loop_context{config_, *transport_, clock, context_.counters};
  const bool is_spinning =
      context_.get_host().sender_cpu >= 0 && context_.get_host().idle_strategy == IdleStrategy::kSpin;
  while (!stop_token.stop_requested()) {
    if (!is_spinning) transport_->wait_for_datagram(kStopCheckIntervalNs);
    reloader_.update_hosts(config_);
    poll_forwarder(loop_context, forwarder_);
  }
}

}  // namespace furlong
