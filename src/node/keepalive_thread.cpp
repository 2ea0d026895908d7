#include "node/keepalive_thread.hpp"

#include <pthread.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>

#include "furlong/clock.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {

KeepaliveThread::KeepaliveThread(const ServiceNotifier& notifier,
                                 std::function<bool(std::int64_t, std::int64_t)> is_alive) {
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([&notifier, is_alive = std::move(is_alive)](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), kName);
    constexpr std::int64_t kMaxPeriodNs = 100 * kMillisecondNs;
    const std::int64_t timeout_ns = notifier.get_watchdog_timeout_ns();
    const std::chrono::nanoseconds period(timeout_ns > 0 ? std::min(timeout_ns / 4, kMaxPeriodNs) : kMaxPeriodNs);
    std::mutex mutex;
    std::condition_variable_any stop_condition;
    std::unique_lock lock(mutex);
    for (bool is_ready = false; !stop_token.stop_requested() && (!is_ready || timeout_ns > 0);) {
      if (is_alive(timeout_ns, get_time_ns()))
        notifier.send_state(std::exchange(is_ready, true) ? "WATCHDOG=1" : "READY=1");
      stop_condition.wait_for(lock, stop_token, period, [] { return false; });
    }
  });
}

}  // namespace furlong
