#include "node/headroom_monitor.hpp"

#include <algorithm>
#include <utility>

namespace furlong {

void HeadroomMonitor::measure_segment(const SegmentView& view, Counters& counters, std::int64_t now_ns) noexcept {
  counters[Counter::kMaxInstruments].set(view.get_geometry().max_instruments);
  counters[Counter::kRingSlots].set(view.get_geometry().ring_slots);
  const std::optional<StreamState> head = view.read_head();
  if (!head) return;
  counters[Counter::kInstruments].set(head->instrument_count);
  const std::optional<StreamState> previous = std::exchange(previous_head_, head);
  const std::int64_t elapsed_ns = now_ns - std::exchange(previous_time_ns_, now_ns);
  std::uint64_t& rate = rates_[call_count_++ % rates_.size()] = 0;
  if (previous && previous->epoch == head->epoch && previous->next_sequence <= head->next_sequence) {
    // A host that catches up writes faster than the feed ran, which the origin times show.
    const std::int64_t interval_ns =
        std::max({elapsed_ns, head->origin_time_ns - previous->origin_time_ns, kMillisecondNs});
    rate = static_cast<std::uint64_t>(static_cast<double>(head->next_sequence - previous->next_sequence) * kSecondNs /
                                      static_cast<double>(interval_ns));
  }
  counters[Counter::kPeakUpdateRate].set(std::ranges::max(rates_));
}

}  // namespace furlong
