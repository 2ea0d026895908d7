#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "furlong/subscriber.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A handler that describes each event as a line of text.
struct EventLog {
  void on_update(const Update&, const Delivery& delivery) {
    add("update " + std::to_string(delivery.sequence) + " " + std::string(subscriber->get_symbol(delivery.instrument)) +
        (delivery.is_fresh() ? "" : " not_fresh"));
  }
  void on_change(const InstrumentState&, const Change& change) {
    add("change " + std::string(subscriber->get_symbol(change.instrument)) + " " +
        std::to_string(change.first_sequence) + ".." + std::to_string(change.sequence) +
        " count=" + std::to_string(change.update_count) + (change.includes_snapshot ? " snapshot" : "") +
        (change.is_fresh() ? "" : " not_fresh"));
  }
  void on_gap(const Gap& gap) {
    add("gap " + std::string(get_name(gap.cause)) + " " + std::to_string(gap.first_sequence) + ".." +
        (gap.last_sequence == kUnknownSequence ? "" : std::to_string(gap.last_sequence)));
  }
  void on_snapshot(const Snapshot& snapshot) {
    std::string line = "snapshot " + std::to_string(snapshot.epoch.counter) + ":" + std::to_string(snapshot.sequence);
    for (const InstrumentHandle instrument : snapshot.changed_instruments) {
      line += " " + std::string(subscriber->get_symbol(instrument));
    }
    add(line);
  }
  void on_status(Status status) { add(std::string(get_name(status))); }

  void add(const std::string& line) {
    lines.push_back(line);
    if (after_event) after_event(line);
  }
  // Polls until the subscriber has nothing more to report, and returns the events.
  std::vector<std::string> drain(Subscriber& polled_subscriber) {
    subscriber = &polled_subscriber;
    for (int idle_count = 0; idle_count < 8;) {
      const std::size_t line_count = lines.size();
      subscriber->poll(*this);
      idle_count = lines.size() == line_count ? idle_count + 1 : 0;
    }
    return std::exchange(lines, {});
  }

  Subscriber* subscriber = nullptr;
  std::vector<std::string> lines;
  std::function<void(const std::string&)> after_event;
};

// A host whose sequences 1 to 3 define IBM, BAC and XOM with ids 0 to 2, and one subscriber on the test clock.
class SubscriberFixture : public testing::Test {
 protected:
  static constexpr std::int64_t kMaxAgeNs = kMillisecondNs;
  static constexpr InstrumentHandle kFirstHandle{0};

  explicit SubscriberFixture(std::uint64_t ring_slots = 64)
      : geometry{.max_instruments = 8, .ring_slots = ring_slots, .max_age_ns = kMaxAgeNs}, host(geometry) {
    host.publish(define_symbol(0, "IBM"));
    host.publish(define_symbol(1, "BAC"));
    host.publish(define_symbol(2, "XOM"));
  }

  // Returns the events of the first polls. The rate limit of snapshots has passed afterwards.
  std::vector<std::string> subscribe(SubscriberOptions options = {}) {
    options.stream = "test";
    options.clock = &get_test_time_ns;
    subscriber.emplace(options, host.make_provider());
    std::vector<std::string> events = drain();
    test_time_ns += kMaxAgeNs / 4;
    return events;
  }
  std::vector<std::string> drain() { return log.drain(*subscriber); }
  std::vector<std::string> drain_after(std::int64_t duration_ns) {
    test_time_ns += duration_ns;
    return drain();
  }

  SegmentGeometry geometry;
  TestHost host;
  std::optional<Subscriber> subscriber;
  EventLog log;
};

}  // namespace furlong::test_support
