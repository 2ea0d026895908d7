#include "node/event_collector.hpp"

#include <gtest/gtest.h>

#include "client/stale_period.hpp"
#include "metrics/stale_reason.hpp"
#include "segment/segment_file.hpp"
#include "support/temporary_directory.hpp"

namespace furlong {
namespace {

// The stale periods of the history, after a reader had no writer for each of `durations_seconds`. They are
// collected at each one's end, and in each of its first `collected_seconds`.
std::vector<Event> collect_outages(const std::vector<int>& durations_seconds, int collected_seconds = 0) {
  const TemporaryDirectory directory;
  const ClusterConfig config{.stream = "test"};
  const HostConfig host{.directory = directory.get_path()};
  const SegmentFile segment = SegmentFile::open_for_writer({.directory = host.directory,
                                                            .stream = config.stream,
                                                            .ring_slots = 16,
                                                            .max_instruments = 4,
                                                            .max_age_ns = kSecondNs});
  StatisticsFile reader(host.directory, config.stream, Role::kReader, "reader");
  StatisticsMirror mirror(host.directory, config.stream);
  mirror.scan_directory();
  const auto counters = std::make_unique<Counters>();
  EventCollector collector(config, host, Role::kReceiver, *counters, segment.get_view(), mirror);
  std::int64_t start_ns = get_time_ns() - 1000 * kSecondNs;
  for (const int duration_seconds : durations_seconds) {
    StalePeriod period;
    period.begin(start_ns);
    for (int index = 0; index < duration_seconds; ++index, start_ns += kSecondNs) {
      period.add_time(StaleReason::kNoWriter, kSecondNs, reader.get_counters());
      if (index < collected_seconds) collector.collect_events();
    }
    collector.collect_events();
    start_ns += 10 * kSecondNs;
  }
  std::vector<Event> events = read_event_history(open_history_for_reader(host.directory, config.stream));
  std::erase_if(events, [](const Event& event) { return event.kind != "stale"; });
  return events;
}

TEST(EventCollector, LongOutageDoesNotExtendAnEarlierOne) {
  const std::vector<Event> events = collect_outages({2, 280});
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0].duration_ns, 2 * kSecondNs);
}

TEST(EventCollector, OutageIsOneEventWithItsWholeDuration) {
  for (const int collected_seconds : {0, 3, 280}) {
    const std::vector<Event> events = collect_outages({280}, collected_seconds);
    ASSERT_EQ(events.size(), 1) << collected_seconds;
    // Only a period whose middle was overwritten is joined across two readings of the wall clock.
    EXPECT_NEAR(events[0].duration_ns, 280 * kSecondNs, collected_seconds == 3 ? 10 * kMillisecondNs : 0)
        << collected_seconds;
  }
}

}  // namespace
}  // namespace furlong
