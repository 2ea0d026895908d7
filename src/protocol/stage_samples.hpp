#pragma once

#include <cstdint>

#include "protocol/host_context.hpp"
#include "protocol/relay/fragment.hpp"

// What each stage knows of an update's age, and of its own share in it. Sender::record_batch has the sending stage.
namespace furlong {

// arrival_time_ns is a lower bound, so the time in the feed's socket counts for the publication.
inline void sample_publication(const HostContext& context, std::int64_t origin_time_ns, std::int64_t arrival_time_ns,
                               std::int64_t now_ns) noexcept {
  const std::int64_t max_age_ns = context.config.max_age_ns;
  const std::int64_t feed_age_ns = arrival_time_ns - origin_time_ns;
  context.counters[DataStage::kFeed].record_sample(feed_age_ns, feed_age_ns, max_age_ns, now_ns);
  context.counters[DataStage::kPublication].record_sample(now_ns - origin_time_ns, now_ns - arrival_time_ns, max_age_ns,
                                                          now_ns);
}

// The delay is the time since the sender's pass. offset_ns is this host's clock minus the publisher's.
inline void sample_receipt(const HostContext& context, const DataHeader& header, std::int64_t offset_ns,
                           std::int64_t now_ns) noexcept {
  StageCounters& stage = context.counters[DataStage::kReceipt];
  if (!stage.is_sample_due(now_ns) || header.update_count == 0) [[likely]]
    return;
  const std::int64_t age_ns = now_ns - (header.base.origin_time_ns + offset_ns);
  stage.record_sample(age_ns, age_ns - SenderDelay::from_flags(header.feed_flags).get_max_ns(),
                      context.config.max_age_ns, now_ns);
  if (context.config.transport != TransportKind::kUnicast) return;
  context.counters.publisher_clock.offset_ns.set(static_cast<std::uint64_t>(offset_ns));
  context.counters.publisher_clock.epoch_counter.set(header.header.epoch.counter);
}

// The same. The age includes at most 32 ms from before the sender's pass.
inline void sample_forwarding(const HostContext& context, const FragmentHeader& header, std::int64_t now_ns) noexcept {
  StageCounters& stage = context.counters[DataStage::kForwarding];
  const PublisherClockOffset& clock = context.counters.publisher_clock;
  // A gateway's send times are on its own clock.
  if (context.config.is_relayed || !stage.is_sample_due(now_ns) ||
      clock.epoch_counter.get() != header.header.epoch.counter)
    return;
  const std::int64_t delay_ns = now_ns - (header.send_time_ns + static_cast<std::int64_t>(clock.offset_ns.get()));
  stage.record_sample(delay_ns + SenderDelay::from_flags(header.sender_delay).get_min_ns(), delay_ns,
                      context.config.max_age_ns, now_ns);
}

}  // namespace furlong
