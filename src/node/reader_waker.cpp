#include "node/reader_waker.hpp"

#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <optional>

#include "node/wake_pacer.hpp"
#include "os/blocked_signals.hpp"
#include "os/idle_cpu_meter.hpp"

namespace furlong {

ReaderWaker::ReaderWaker(SegmentWriter& writer) : writer_(writer) {
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this, &wake_count = writer.get_wake_count()] { wake_readers(wake_count); });
  writer.set_update_signal(&signal_);
}

ReaderWaker::~ReaderWaker() {
  writer_.set_update_signal(nullptr);
  signal_.close();
}

void ReaderWaker::wake_readers(std::uint32_t& wake_count) {
  pthread_setname_np(pthread_self(), "furlong-waker");
  // Such a thread does not preempt the writer that wakes it. It also drops an inherited real-time priority.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  WakePacer pacer;
  IdleCpuMeter meter;
  std::int64_t next_sample_ns = 0;
  while (signal_.wait_for_progress()) {
    std::atomic_ref(wake_count).fetch_add(1);
    const std::int64_t now_ns = get_time_ns();
    pacer.record_wake(wake_futex(&wake_count), now_ns);
    if (pacer.has_sleepers() && now_ns >= next_sample_ns) {
      next_sample_ns = now_ns + WakePacer::kIdleSampleIntervalNs;
      if (const std::optional<double> fraction = meter.measure_idle_fraction()) pacer.record_idle_fraction(*fraction);
    }
    signal_.sleep_unless_closed(pacer.get_interval_ns());
  }
}

}  // namespace furlong
