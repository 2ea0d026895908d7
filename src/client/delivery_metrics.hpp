#pragma once

#include <algorithm>
#include <cstdint>

#include "client/batch_reader.hpp"
#include "client/segment_attachment.hpp"

namespace furlong {

// Counts what a subscriber delivers, and how late.
class DeliveryMetrics {
 public:
  DeliveryMetrics(const detail::PollBatch& batch, const SegmentAttachment& segment) noexcept
      : batch_(batch), segment_(segment) {}

  // Follows the callbacks of batch.updates, which is not empty. `now_ns` predates them.
  void record_batch(std::int64_t now_ns, bool is_first_of_poll) noexcept {
    Counters& counters = segment_.get_counters();
    counters[Counter::kUpdatesDelivered].add(batch_.update_count);
    const std::int64_t deadline_ns = batch_.deadline_rule.get_deadline(batch_.updates[0].origin_time_ns);
    if (!is_first_of_poll || deadline_ns <= kNoTimeNs / 2) return;
    counters.record_latency(std::max<std::int64_t>(0, now_ns + get_allowed_age_ns(batch_.max_age_ns) - deadline_ns));
  }
  // Precedes the callback of batch.gap.
  void record_gap() noexcept { segment_.get_counters()[Counter::kGaps].add(); }

 private:
  const detail::PollBatch& batch_;
  const SegmentAttachment& segment_;
};

}  // namespace furlong
