#include "node/sender_thread.hpp"

#include <pthread.h>

#include <chrono>

#include "node/host_sockets.hpp"
#include "node/idle.hpp"
#include "node/node_context.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {
namespace {

constexpr std::chrono::microseconds kStandbySleep(200);
constexpr std::chrono::milliseconds kSoleHostSleep(20);  // Until a reload adds a destination.
// Long enough for the sender to notice a takeover that has just happened.
constexpr std::int64_t kMinShutdownNs = kMillisecondNs;
constexpr std::int64_t kMaxShutdownNs = kSecondNs;

}  // namespace

SenderThread::SenderThread(const HostContext& publisher_context, const HostListReloader& reloader,
                           const SegmentView& view, StreamFollower& follower)
    : reloader_(reloader),
      follower_(follower),
      config_(publisher_context.config),
      transport_(open_host_transport(publisher_context.config, publisher_context.get_host(), Port::kSender,
                                     publisher_context.counters)),
      context_(make_host_context(config_, publisher_context.get_host(), *transport_, publisher_context.counters)),
      sender_(context_, view),
      loop_({context_.config, *transport_, clock_, context_.counters}, sender_) {
  if (config_.hosts.size() > 1) check_sender_affinity(context_.get_host());
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_sender(stop_token); });
  pin_thread(publisher_context.get_host().sender_cpu, "sender_cpu", thread_.native_handle());
}

void SenderThread::run_sender(const std::stop_token& stop_token) noexcept {
  pthread_setname_np(pthread_self(), "furlong-sender");
  const Idler idler(context_.get_host().idle_strategy, context_.config.idle_sleep_ns);
  while (!stop_token.stop_requested()) {
    reloader_.update_hosts(config_);
    if (config_.hosts.size() == 1) [[unlikely]] {
      std::this_thread::sleep_for(kSoleHostSleep);
      continue;
    }
    const bool has_sent = loop_.poll();
    if (follower_.is_running()) {
      // The Sender only has to stay near the head of the ring.
      const std::int64_t end_ns = get_time_ns() + std::chrono::nanoseconds(kStandbySleep).count();
      while (follower_.is_running() && get_time_ns() < end_ns) {
        if (!follower_.run_pass() && follower_.is_running()) idler.wait();
      }
      continue;
    }
    if (!sender_.is_active()) {
      std::this_thread::sleep_for(kStandbySleep);
    } else if (!has_sent) {
      idler.wait();
    }
  }
  send_remainder();
}

void SenderThread::send_remainder() noexcept {
  const std::int64_t start_ns = get_time_ns();
  for (std::int64_t now_ns = start_ns; now_ns - start_ns < kMaxShutdownNs; now_ns = get_time_ns()) {
    sender_.poll(now_ns);
    if (now_ns - start_ns >= kMinShutdownNs && sender_.is_drained()) return;
  }
}

}  // namespace furlong
