#include "client/delivery_metrics.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "segment/stream_diagnosis.hpp"

namespace furlong {
namespace {

// Ages of the top bucket. The limit keeps arithmetic on a damaged segment's times clear of overflow.
constexpr std::int64_t kMaxRecordedAgeNs = std::int64_t{1} << Counters::kLatencyBucketCount;

std::optional<std::int64_t> find_age_ns(const StreamState& state, std::int64_t now_ns) noexcept {
  if (!state.clock_bound.is_known() || state.origin_time_ns == kNoTimeNs) return std::nullopt;
  return std::clamp<std::int64_t>(get_age_ns(state, now_ns), 0, kMaxRecordedAgeNs);
}

// Counts get_age_ns(0) to get_age_ns(count - 1). Ages in ring order are sorted, or nearly so. A binary search
// therefore finds the end of each bucket's run, and most batches are one run.
template <typename GetAge>
void record_ages(Counters& counters, std::uint64_t count, const GetAge& get_age_ns) noexcept {
  const auto get_bucket = [&](std::uint64_t index) { return Counters::get_latency_bucket(get_age_ns(index)); };
  const std::size_t last_bucket = get_bucket(count - 1);
  for (std::uint64_t begin = 0, end = count; begin != count; begin = std::exchange(end, count)) {
    const std::size_t bucket = get_bucket(begin);
    for (std::uint64_t low = begin; bucket != last_bucket && end - low > 1;) {
      const std::uint64_t middle = low + (end - low) / 2;
      (get_bucket(middle) == bucket ? low : end) = middle;
    }
    counters.latency_buckets[bucket].add(end - begin);
  }
}

}  // namespace

void DeliveryMetrics::record_batch(std::span<const detail::PendingUpdate> updates, detail::DeadlineRule rule,
                                   std::int64_t poll_ns, std::uint64_t poll_update_limit) noexcept {
  Counters& counters = segment_.get_counters();
  const std::uint64_t count = updates.size();
  counters[Counter::kUpdatesDelivered].add(count);
  delivered_count_ += count;
  const std::int64_t start_ns = std::max(poll_ns, callbacks_end_ns_);
  // Each update has also waited for the callbacks before it, which are taken to be equally long. A poll with a higher
  // limit has callbacks that are known to be fast, or that come later.
  std::uint64_t callback_ns = 0;
  if (poll_update_limit <= detail::PollBatch::kMaxUpdateCount && !batch_.is_conflating) {
    callbacks_end_ns_ = batch_.clock();
    if (count > 1) callback_ns = static_cast<std::uint64_t>(callbacks_end_ns_ - start_ns) / count;
  } else if (!batch_.is_conflating) {
    record_callback();
  }
  // Without a clock bound the age is unknown and the update is not fresh, so it counts as max_age.
  const auto base_ns = static_cast<std::uint64_t>(get_allowed_age_ns(batch_.max_age_ns)) +
                       (rule.origin_mask != 0 ? static_cast<std::uint64_t>(start_ns) - rule.offset_ns : 0);
  record_ages(counters, count, [&](std::uint64_t index) {
    const auto origin_time_ns = static_cast<std::uint64_t>(updates[index].origin_time_ns);
    return static_cast<std::int64_t>(base_ns + index * callback_ns - (origin_time_ns & rule.origin_mask));
  });
}

void DeliveryMetrics::start_sample(const StreamState& state, std::int64_t now_ns) noexcept {
  delivered_count_ = 0;
  snapshot_sequence_ = state.next_sequence;
  snapshot_ns_ = now_ns;
}

void DeliveryMetrics::record_gap(std::int64_t now_ns, std::int64_t duration_ns, std::uint64_t skipped_count) noexcept {
  Counters& counters = segment_.get_counters();
  counters[Counter::kGaps].add();
  counters.events.append({now_ns - duration_ns, duration_ns, skipped_count, ReaderEvent::Kind::kGap,
                          static_cast<std::uint8_t>(batch_.gap.cause)});
  record_callback();
}

void DeliveryMetrics::record_skipped_updates(const StreamState& previous, const StreamState& state, bool is_filtered,
                                             std::int64_t now_ns) noexcept {
  const std::int64_t newest_age_ns = find_age_ns(state, now_ns).value_or(0);
  const std::int64_t duration_ns = find_age_ns(previous, now_ns).value_or(batch_.max_age_ns);
  // Earlier samples count half.
  sample_ = {sample_.delivered_count / 2 + static_cast<double>(delivered_count_),
             sample_.sequence_count / 2 + static_cast<double>(previous.next_sequence - snapshot_sequence_),
             sample_.duration_ns / 2 + static_cast<double>(now_ns - snapshot_ns_)};
  start_sample(state, now_ns);

  std::int64_t oldest_age_ns = std::max(duration_ns, newest_age_ns);
  double estimate = 0;
  if ((state.epoch == previous.epoch || state.epoch_start.is_continuation()) &&
      state.next_sequence >= previous.next_sequence) {
    const double share = is_filtered ? sample_.delivered_count / std::max(sample_.sequence_count, 1.0) : 1;
    estimate = static_cast<double>(state.next_sequence - previous.next_sequence) * share;
  } else {
    // Nothing says how many updates lie between two numberings. The limit is for a market that was closed.
    oldest_age_ns = std::min(oldest_age_ns, newest_age_ns + kSecondNs);
    estimate = static_cast<double>(oldest_age_ns - newest_age_ns) * sample_.delivered_count /
               std::max(sample_.duration_ns, 1.0);
  }
  const auto count = static_cast<std::uint64_t>(std::round(std::min(estimate, 1e12)));
  record_gap(now_ns, duration_ns, count);
  if (count == 0) return;

  // The ring has the times of the skipped updates, unless it was lapped. The others are taken to be evenly spaced.
  const std::optional<SegmentView>& view = segment_.get_view();
  const bool is_in_ring = view && state.epoch == previous.epoch && state.clock_bound.is_known() &&
                          batch_.gap.cause != GapCause::kHostRecovery && state.ring_position > previous.ring_position &&
                          state.install_ring_position <= previous.ring_position;
  StreamState probe = state;
  record_ages(segment_.get_counters(), count, [&](std::uint64_t index) {
    const double fraction = (static_cast<double>(index) + 0.5) / static_cast<double>(count);
    const auto offset = fraction * static_cast<double>(state.ring_position - previous.ring_position);
    Record record;
    if (!is_in_ring || !view->read_record(previous.ring_position + static_cast<std::uint64_t>(offset), record)) {
      return oldest_age_ns - static_cast<std::int64_t>(fraction * static_cast<double>(oldest_age_ns - newest_age_ns));
    }
    probe.origin_time_ns = record.origin_time_ns;
    return get_age_ns(probe, now_ns);
  });
}

}  // namespace furlong
