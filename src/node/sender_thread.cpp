#include "node/sender_thread.hpp"

#include <pthread.h>

#include <chrono>

#include "metrics/busy_timer.hpp"
#include "node/host_sockets.hpp"
#include "node/idle.hpp"
#include "node/node_context.hpp"
#include "os/blocked_signals.hpp"
#include "os/thread_exit_signal.hpp"

namespace furlong {
namespace {

constexpr std::chrono::microseconds kStandbySleep(200);
constexpr std::chrono::milliseconds kSoleHostSleep(20);  // Until a reload adds a destination.
// Long enough for the sender to notice a takeover that has just happened.
constexpr std::int64_t kMinShutdownNs = kMillisecondNs;
constexpr std::int64_t kMaxShutdownNs = kSecondNs;

void send_remainder(Sender& sender) noexcept {
  const std::int64_t start_ns = get_time_ns();
  for (std::int64_t now_ns = start_ns; now_ns - start_ns < kMaxShutdownNs; now_ns = get_time_ns()) {
    sender.poll(now_ns);
    if (now_ns - start_ns >= kMinShutdownNs && sender.is_drained()) return;
  }
}

void wait_for_work(const Sender& sender, bool has_sent, const Idler& idler) noexcept {
  if (!sender.is_active()) {
    std::this_thread::sleep_for(kStandbySleep);
  } else if (!has_sent) {
    idler.wait();
  }
}

}  // namespace

SenderThread::Path::Path(const HostContext& publisher_context, DatagramSink& transport, const SegmentView& view,
                         std::size_t path_index, PathRace* race)
    : config(publisher_context.config),
      context(make_host_context(config, publisher_context.get_host(), transport, publisher_context.counters)),
      sender(context, view, path_index, config.mirror_group != 0 ? race : nullptr) {}

SenderThread::SenderThread(const HostContext& publisher_context, const HostListReloader& reloader,
                           const SegmentView& view, StreamFollower& follower, RacingInputs* racing_inputs)
    : reloader_(reloader),
      follower_(follower),
      racing_inputs_(racing_inputs),
      transport_(open_host_transport(publisher_context.config, publisher_context.get_host(), Port::kSender,
                                     publisher_context.counters)),
      live_(publisher_context, *transport_, view, 0, &race_),
      mirror_(live_.config.mirror_group != 0 ? std::make_unique<Path>(publisher_context, *transport_, view, 1, &race_)
                                             : nullptr),
      inline_mirror_(publisher_context.get_host().has_mirror_thread ? nullptr : mirror_.get()),
      loop_({live_.config, *transport_, clock_, publisher_context.counters}, live_.sender,
            inline_mirror_ != nullptr ? &inline_mirror_->sender : nullptr) {
  const HostConfig& host = publisher_context.get_host();
  if (live_.config.hosts.size() > 1) check_sender_affinity(host);
  follower_.set_batch_sender([this] { loop_.poll(); });
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this, &exit_word = view.get_publisher_exit_word()](const std::stop_token& stop_token) {
    const ThreadExitSignal exit_signal(exit_word);
    run_sender(stop_token);
  });
  pin_thread(host.sender_cpu, "sender_cpu", thread_.native_handle());
  if (mirror_.get() == inline_mirror_) return;
  mirror_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_mirror(stop_token); });
  pin_thread(host.mirror_cpu, "mirror_cpu", mirror_thread_.native_handle());
}

void SenderThread::run_sender(const std::stop_token& stop_token) noexcept {
  pthread_setname_np(pthread_self(), "furlong-sender");
  const Idler idler(live_.context.get_host().idle_strategy, live_.config.idle_sleep_ns);
  while (!stop_token.stop_requested()) {
    reloader_.update_hosts(live_.config);
    if (inline_mirror_ != nullptr) reloader_.update_hosts(inline_mirror_->config);
    if (live_.config.hosts.size() == 1) [[unlikely]] {
      std::this_thread::sleep_for(kSoleHostSleep);
      continue;
    }
    if (racing_inputs_ != nullptr && live_.sender.is_active()) racing_inputs_->poll_feed(get_time_ns());
    const bool has_sent = loop_.poll();
    live_.ring_position.store(live_.sender.get_ring_position(), std::memory_order_relaxed);
    if (follower_.is_running()) {
      // The Sender only has to stay near the head of the ring.
      const std::int64_t end_ns = get_time_ns() + std::chrono::nanoseconds(kStandbySleep).count();
      while (follower_.is_running() && get_time_ns() < end_ns) {
        if (!follower_.run_pass() && follower_.is_running()) idler.wait();
      }
      continue;
    }
    wait_for_work(live_.sender, has_sent, idler);
  }
  send_remainder(live_.sender);
  if (inline_mirror_ != nullptr) send_remainder(inline_mirror_->sender);
}

void SenderThread::run_mirror(const std::stop_token& stop_token) noexcept {
  pthread_setname_np(pthread_self(), "furlong-mirror");
  const Idler idler(mirror_->context.get_host().idle_strategy, mirror_->config.idle_sleep_ns);
  BusyTimer busy_timer(DaemonThread::kMirror);
  while (!stop_token.stop_requested()) {
    reloader_.update_hosts(mirror_->config);
    Sender& sender = mirror_->sender;
    const std::int64_t start_ns = get_time_ns();
    bool has_received = false;
    if (racing_inputs_ != nullptr) {
      // A sole host's Senders are never active.
      const bool is_active = sender.is_active() || mirror_->config.hosts.size() == 1;
      has_received = is_active ? racing_inputs_->poll_feed(start_ns) : racing_inputs_->poll_mirror_group();
    }
    const bool has_sent = sender.poll(has_received ? get_time_ns() : start_ns);
    busy_timer.record_pass(mirror_->context.counters, start_ns, has_received || (has_sent && sender.is_active()));
    if (racing_inputs_ == nullptr) wait_for_work(sender, has_sent, idler);
  }
  send_remainder(mirror_->sender);
}

}  // namespace furlong
