#include "scenario/checker/sampled_latency.hpp"

#include "scenario/records/time_samples.hpp"

namespace furlong::scenario {

std::array<Histogram, 2> measure_sampled_latency(const ReaderHistory& reader, const FeedHistory& feed,
                                                 std::span<const std::int64_t> origin_times_ns) {
  constexpr std::uint64_t kStride = TimeSamples::kStride;
  const std::span delivery_times_ns = find_time_samples(reader.file.get_records());
  std::vector<std::int64_t> end_times_ns(delivery_times_ns.begin(), delivery_times_ns.end());
  end_times_ns.resize(std::min(end_times_ns.size(), origin_times_ns.size()));

  const std::vector<std::uint8_t> is_subscribed = reader.make_subscription_mask(feed.get_schedule());
  for (const StateClaim& claim : reader.states) {
    if (&claim == reader.states.data() || !claim.previous_feed_count) continue;
    for (std::uint64_t index = *claim.previous_feed_count / kStride + 1;
         index * kStride <= claim.feed_count && index < end_times_ns.size(); ++index) {
      if (end_times_ns[index] == 0 && is_subscribed[feed.make_cursor(index * kStride - 1).get_instrument_id()] != 0) {
        end_times_ns[index] = claim.record->time.time_ns;
      }
    }
  }

  std::array<Histogram, 2> latencies;
  for (std::size_t index = 1; index < end_times_ns.size(); ++index) {
    if (end_times_ns[index] == 0 || origin_times_ns[index] == 0) continue;
    const std::int64_t burst_bit = feed.make_cursor(index * kStride - 1).get_time_ns() & kBurstBit;
    latencies[static_cast<std::size_t>(burst_bit)].record(end_times_ns[index] - origin_times_ns[index]);
  }
  return latencies;
}

}  // namespace furlong::scenario
