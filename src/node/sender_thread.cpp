#include "node/sender_thread.hpp"

#include <pthread.h>

#include <chrono>

#include <sched.h>
#include <spdlog/spdlog.h>
#include "core/blocked_signals.hpp"
#include "node/host_sockets.hpp"
#include "node/idle.hpp"
#include "node/node_context.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kReceiveIntervalNs = 200 * kMicrosecondNs;
// Long enough for the sender to notice a takeover that has just happened.
constexpr std::int64_t kMinShutdownNs = kMillisecondNs;
constexpr std::int64_t kMaxShutdownNs = kSecondNs;

}  // namespace

SenderThread::SenderThread(const HostContext& publisher_context, const SegmentView& view)
    : socket_(open_host_socket(publisher_context.config, publisher_context.get_host(), Port::kSender)),
      context_(make_host_context(publisher_context.config, publisher_context.get_host(), *socket_,
                                 publisher_context.counters)),
      sender_(context_, view) {}

void SenderThread::poll(std::int64_t now_ns) noexcept {
  while (sender_.poll(now_ns)) continue;
  if (now_ns < next_receive_ns_) return;
  next_receive_ns_ = now_ns + kReceiveIntervalNs;
  receive_once(*socket_, sender_);
}

void SenderThread::send_remainder() noexcept {
  const std::int64_t start_ns = get_time_ns();
  for (std::int64_t now_ns = start_ns; now_ns - start_ns < kMaxShutdownNs; now_ns = get_time_ns()) {
    sender_.poll(now_ns);
    if (now_ns - start_ns >= kMinShutdownNs && sender_.is_drained()) return;
  }
}

}  // namespace furlong
