#include "simulation/clock_prober.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kProbeIntervalNs = 10 * kMillisecondNs;
constexpr std::int64_t kMaxLatencyNs = 100 * kMicrosecondNs;  // Each way, without a fault.

}  // namespace

void ClockProber::record_item(const FeedItem& item) {
  run_indexes_.insert(item.run_index);
  if (known_run_indexes_.insert(item.run_index).second) next_round_ns_ = 0;
}

void ClockProber::poll(const ProbePath& path, std::int64_t now_ns) {
  while (!replies_.empty() && replies_.begin()->first <= now_ns)
    host_.get_publisher()->get_admission().add_clock_sample(replies_.extract(replies_.begin()).mapped());
  if (now_ns < next_round_ns_ || known_run_indexes_.empty()) return;
  next_round_ns_ = now_ns + kProbeIntervalNs;
  run_indexes_.insert(feed_.get_run_index());
  const ProbePath faults = now_ns < path.fault_end_ns ? path : ProbePath{};
  for (const std::uint32_t run_index : std::exchange(run_indexes_, {})) {
    if (random_.draw_percent(faults.loss_percent)) continue;
    const std::int64_t reading_ns = now_ns + random_.draw(0, kMaxLatencyNs + faults.max_probe_delay_ns);
    replies_.emplace(reading_ns + random_.draw(0, kMaxLatencyNs + faults.max_reply_delay_ns),
                     SourceClockSample{feed_.get_run(run_index).get_session_start_ns(), host_.get_local_time_ns(now_ns),
                                       feed_.read_clock_ns(run_index, reading_ns)});
  }
}

}  // namespace furlong::simulation
