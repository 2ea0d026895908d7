#pragma once

#include <atomic>
#include <cstdint>

#include "common/cpu.hpp"
#include "common/workload.hpp"
#include "scenario/records/histogram.hpp"

namespace furlong::bench {

// One reader's results, in shared memory.
struct alignas(4096) ReaderResult {
  enum class Phase : std::uint8_t { kStarting, kReady, kCaughtUp, kFinished };

  std::atomic<Phase> phase{};
  alignas(128) std::uint64_t error_count = 0;
  std::uint64_t gap_count = 0;
  std::uint64_t total_volume = 0;
  std::int64_t busy_ns = 0;  // With --poll-interval-us, the time spent in polls.
  scenario::Histogram latency;
  scenario::Histogram recovery;
  scenario::Histogram noise_floor;
};

// Checks and times the updates that one reader receives. Every system calls it from its callback.
class UpdateChecker {
 public:
  UpdateChecker(const Options& options, const TscClock& clock, ReaderResult& result) noexcept
      : clock_(clock),
        result_(result),
        sample_interval_(options.get_sample_interval()),
        is_filtered_(options.subscribed_count != 0) {}

  void check_update(const Update& update) noexcept {
    if (--updates_until_sample_ == 0) {
      updates_until_sample_ = sample_interval_;
      last_scheduled_ns_ = update.source_time_ns;
      if (update.source_time_ns >= measure_from_ns_)
        result_.latency.record(clock_.read_ordered_ns() - update.source_time_ns);
    }
    const std::uint64_t index = update.payload_words[0];
    const bool is_in_order = index == next_index_ || (is_filtered_ && index > next_index_);
    if (!is_in_order || !Workload::is_intact(update)) [[unlikely]]
      ++result_.error_count;
    next_index_ = index + 1;
  }

  // A snapshot replaced the updates before `next_index`. Each counts as late as the last update before the gap.
  void skip_to(std::uint64_t next_index) noexcept {
    ++result_.gap_count;
    const std::int64_t delay_ns = clock_.read_ns() - std::max(last_scheduled_ns_, measure_from_ns_);
    if (delay_ns > 0 && !is_filtered_) result_.latency.record(delay_ns, (next_index - next_index_) / sample_interval_);
    next_index_ = next_index;
  }

  void report_error() noexcept { ++result_.error_count; }
  void set_measure_from_ns(std::int64_t time_ns) noexcept { measure_from_ns_ = time_ns; }
  [[nodiscard]] std::uint64_t get_next_index() const noexcept { return next_index_; }

 private:
  const TscClock clock_;
  ReaderResult& result_;
  const std::uint32_t sample_interval_;
  const bool is_filtered_;
  std::uint32_t updates_until_sample_ = 1;
  std::uint64_t next_index_ = 0;
  std::int64_t last_scheduled_ns_ = 0;
  std::int64_t measure_from_ns_ = 0;
};

// Records the delay that interrupts and descheduling alone would give an event at a uniformly random time.
inline void measure_noise_floor(const TscClock& clock, std::int64_t duration_ns,
                                scenario::Histogram& histogram) noexcept {
  std::int64_t previous_ns = clock.read_ns();
  for (const std::int64_t end_ns = previous_ns + duration_ns; previous_ns < end_ns;) {
    const std::int64_t now_ns = clock.read_ns();
    for (std::int64_t delay_ns = now_ns - previous_ns; delay_ns > 0;) {
      const std::int64_t step_ns = std::min(delay_ns, 100 + delay_ns / 64);
      histogram.record(delay_ns, step_ns);
      delay_ns -= step_ns;
    }
    previous_ns = now_ns;
  }
}

}  // namespace furlong::bench
