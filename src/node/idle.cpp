#include "node/idle.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <chrono>
#include <system_error>
#include <thread>

#include "core/spin.hpp"
#include "os/logger.hpp"

namespace furlong {

void pin_thread(int cpu, const char* key, pthread_t thread) {
  if (cpu < 0) return;
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);  // Ignores an index past the set, which the call below then refuses as empty.
  if (const int error = pthread_setaffinity_np(thread, sizeof cpus, &cpus); error != 0) {
    throw std::system_error(
        error, std::generic_category(),
        fmt::format("cannot pin a thread to {}={} (select a CPU that this process may use)", key, cpu));
  }
}

void check_sender_affinity(const HostConfig& host) {
  cpu_set_t cpus;
  if (host.sender_cpu >= 0 || host.idle_strategy != IdleStrategy::kSpin ||
      sched_getaffinity(0, sizeof cpus, &cpus) != 0 || CPU_COUNT(&cpus) != 1) {
    return;
  }
  get_logger()->warn("the sender thread shares the only CPU of the {} thread, so prices will be late; set sender_cpu",
                     host.is_publisher ? "publishing" : "receiving");
}

void raise_daemon_priority(const HostConfig& host) noexcept {
  constexpr int kNiceDecrement = 10;
  // The kernel limits the value to -20. Without CAP_SYS_NICE or RLIMIT_NICE, the call changes nothing.
  if (host.idle_strategy == IdleStrategy::kSleep)
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - kNiceDecrement);
}

Idler::Idler(IdleStrategy strategy, std::int64_t sleep_ns) noexcept : strategy_(strategy), sleep_ns_(sleep_ns) {
  // The default timer slack would add 50 us to each sleep.
  if (strategy == IdleStrategy::kSleep) prctl(PR_SET_TIMERSLACK, static_cast<unsigned long>(1 + sleep_ns / 10));
}

void Idler::wait() const noexcept {
  if (strategy_ == IdleStrategy::kSleep) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(sleep_ns_));
    return;
  }
  pause_cpu();
}

}  // namespace furlong
