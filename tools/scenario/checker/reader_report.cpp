#include <algorithm>

#include "scenario/checker/report.hpp"

namespace furlong::scenario {
namespace {

using EventKind = ReaderEvent::Kind;

constexpr std::size_t kMaxReadersWithBuckets = 64;
constexpr std::size_t kMaxTimelineLength = 2000;
constexpr std::size_t kMaxTotalTimelineLength = 240'000;

std::ptrdiff_t count_events(const ReaderHistory& reader, EventKind kind) {
  return std::ranges::count(reader.events, kind, &ReaderEvent::kind);
}

Json describe_gap_causes(const ReaderHistory& reader) {
  constexpr std::array kNames{"lapped", "late", "host_recovery", "epoch_change", "feed_gap", "symbol_change"};
  Json counts = Json::object();
  for (const auto& [cause, count] : reader.gap_counts_by_cause) {
    const auto index = static_cast<std::size_t>(cause);
    counts[index < kNames.size() ? kNames[index] : std::to_string(index)] = count;
  }
  return counts;
}

// The first value is from the second second of the trace, when the reader has its instruments.
Json describe_memory(const ReaderHistory& reader, std::int64_t start_time_ns) {
  const std::vector<MemoryRecord>& samples = reader.memory_samples;
  if (samples.empty()) return {{"first", 0}, {"max", 0}, {"last", 0}};
  const auto first = std::partition_point(samples.begin(), samples.end() - 1, [&](const MemoryRecord& sample) {
    return sample.time_ns < std::max(start_time_ns, samples.front().time_ns) + kSecondNs;
  });
  return {{"first", first->own_bytes},
          {"max", std::ranges::max(samples, {}, &MemoryRecord::own_bytes).own_bytes},
          {"last", samples.back().own_bytes}};
}

// Over `max_length`, it keeps the events of the longest stale periods, and every blind one.
Json describe_timeline(const ReaderHistory& reader, std::int64_t start_time_ns, std::int64_t max_age_ns,
                       std::size_t max_length) {
  constexpr std::array kNames{"live", "stale", "blind", "gap", "snapshot", "continuation"};
  struct Period {
    std::span<const ReaderEvent> events;  // Up to and including the next kLive.
    [[nodiscard]] std::int64_t get_duration_ns() const {
      return events.back().time.time_ns - events.front().time.previous_poll_ns;
    }
  };
  std::vector<Period> periods;
  for (auto begin = reader.events.begin(); begin != reader.events.end();) {
    const auto last = std::ranges::find(begin, reader.events.end() - 1, EventKind::kLive, &ReaderEvent::kind);
    periods.push_back({{begin, last + 1}});
    begin = last + 1;
  }
  if (!periods.empty())
    std::ranges::sort(periods.begin() + 1, periods.end(), std::greater<>(), &Period::get_duration_ns);
  std::vector<const ReaderEvent*> events;
  for (const Period& period : periods) {
    if (events.size() + 2 > max_length) break;
    for (const ReaderEvent& event : period.events) {
      const bool is_last = &event == &period.events.back();
      if (is_last || events.size() + 1 < max_length) events.push_back(&event);
    }
  }
  std::ranges::sort(events);
  Json timeline = Json::array();
  std::int64_t time_ns = INT64_MIN;
  for (const ReaderEvent* const event : events) {
    // A paused reader reports stale only when it resumes, but its prices expired max_age after its last poll.
    const bool is_expiry = event->kind == EventKind::kStale && !timeline.empty();
    const std::int64_t latest_ns = is_expiry ? event->time.previous_poll_ns + max_age_ns : INT64_MAX;
    time_ns = std::max(time_ns, std::min(event->time.time_ns, latest_ns));
    timeline.push_back({time_ns - start_time_ns, kNames.at(static_cast<std::size_t>(event->kind))});
  }
  return timeline;
}

}  // namespace

Json describe_reader(const CheckedRun& checked, const CheckedReader& reader) {
  const ReaderHistory& history = *reader.history;
  const ReaderHeader& header = history.get_header();
  const std::int64_t start_time_ns = checked.feed.get_header().start_time_ns;
  const bool has_final_state = !history.states.empty() && history.states.back().record->reason == StateReason::kFinal;
  const bool includes_buckets = checked.readers.size() <= kMaxReadersWithBuckets;
  const std::size_t timeline_length = std::min(kMaxTimelineLength, kMaxTotalTimelineLength / checked.readers.size());
  return {{"name", history.description.name},
          {"host", history.description.host},
          {"is_remote", header.is_remote != 0},
          {"is_targeted", history.description.is_targeted},
          {"violation_count", history.violations.count},
          {"update_count", history.deliveries.empty() ? 0 : history.deliveries.back().totals.update_count},
          {"gap_count", count_events(history, EventKind::kGap)},
          {"gap_counts_by_cause", describe_gap_causes(history)},
          {"snapshot_count", count_events(history, EventKind::kSnapshot)},
          {"stale_count", count_events(history, EventKind::kStale)},
          {"live_fraction", reader.timing.live_fraction ? Json(*reader.timing.live_fraction) : Json()},
          {"fresh_query_count", header.fresh_query_count},
          {"checked_fresh_answer_count", history.fresh_answers.size()},
          {"final_missing_field_count", has_final_state ? history.states.back().missing_field_count : 0},
          {"latency", describe_histogram(reader.timing.get_total_latency(), includes_buckets)},
          {"burst_latency", describe_histogram(reader.timing.latencies[kBurstBit], includes_buckets)},
          {"noise_floor_p999_ns", header.noise_floor.get_percentile_ns(0.999)},
          {"max_fresh_age_ns", reader.timing.max_fresh_age_ns},
          {"own_memory_bytes", describe_memory(history, start_time_ns)},
          {"data_path_allocation_count", header.data_path_allocation_count},
          {"timeline",
           describe_timeline(history, start_time_ns, history.description.max_age_ns.value_or(checked.run.max_age_ns),
                             timeline_length)}};
}

}  // namespace furlong::scenario
