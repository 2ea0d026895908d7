#include "node/relay_thread.hpp"

#include <pthread.h>

#include "node/idle.hpp"
#include "node/node_context.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kStopCheckIntervalNs = 20 * kMillisecondNs;

}  // namespace

RelayThread::RelayThread(const HostContext& receiver_context, const HostListReloader& reloader,
                         StreamPlacement* placement)
    : reloader_(reloader),
      config_(receiver_context.config),
      transport_(config_, receiver_context.get_host(), Port::kRelay, receiver_context.counters, placement),
      context_(make_host_context(config_, receiver_context.get_host(), transport_.get_transport(),
                                 receiver_context.counters)),
      forwarder_(context_) {
  if (placement != nullptr) {
    scheduled_loop_.emplace(
        transport_, [this] { return poll(); }, [this] { transport_.get_transport().wait_for_datagram(kSecondNs); });
    return;
  }
  if (can_forward(context_.get_host())) check_sender_affinity(context_.get_host());
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_forwarder(stop_token); });
  pin_thread(receiver_context.get_host().sender_cpu, "sender_cpu", thread_.native_handle());
}

void RelayThread::run_forwarder(const std::stop_token& stop_token) noexcept {
  pthread_setname_np(pthread_self(), "furlong-relay");
  const bool is_spinning = is_relay_spinning(context_.get_host());
  while (!stop_token.stop_requested()) {
    if (!is_spinning) transport_.get_transport().wait_for_datagram(kStopCheckIntervalNs);
    poll();
  }
}

bool RelayThread::poll() noexcept {
  reloader_.update_hosts(config_);
  const std::int64_t start_ns = get_time_ns();
  const bool has_work = poll_forwarder({config_, transport_.get_transport(), clock_, context_.counters}, forwarder_);
  if (has_work) context_.counters.add_busy_time(DaemonThread::kRelay, get_time_ns() - start_ns);
  return has_work;
}

}  // namespace furlong
