#include "scenario/checker/timing_check.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace furlong::scenario {
namespace {

using EventKind = ReaderEvent::Kind;

constexpr std::int64_t kRecoveryLimitNs = kSecondNs;
constexpr std::int64_t kFailoverLimitNs = 500 * kMillisecondNs;

struct TimeRange {
  std::int64_t begin_ns = 0;
  std::int64_t end_ns = kNoEndNs;
};

// A time during which the reader was not live, or was in a gap.
struct Outage : TimeRange {
  Epoch epoch;  // In which it ended.
};

std::int64_t sum_overlap_ns(std::span<const TimeRange> ranges, const TimeRange& other) {
  std::int64_t total_ns = 0;
  for (const TimeRange& range : ranges) {
    total_ns +=
        std::max<std::int64_t>(0, std::min(range.end_ns, other.end_ns) - std::max(range.begin_ns, other.begin_ns));
  }
  return total_ns;
}

class TimingCheck {
 public:
  TimingCheck(ReaderHistory& reader, const RunDescription& run, const FeedHistory& feed)
      : reader_(reader),
        feed_(feed),
        age_limit_ns_(reader.description.max_age_ns.value_or(run.max_age_ns)),
        tolerance_ns_(2 * run.clock_error_ns) {
    for (const Fault& fault : run.faults) {
      if (fault.readers.contains(reader.description.name)) faults_.push_back(&fault);
    }
    std::ranges::sort(faults_, {}, &Fault::start_ns);
    find_outages();
  }

  std::int64_t check_fresh_ages() {
    std::int64_t max_age_ns = 0;
    for (const auto& [feed_count, answer] : reader_.fresh_answers) {
      const std::int64_t age_ns = answer->time_ns - feed_.get_age_origin_ns(feed_count, answer->time_ns);
      max_age_ns = std::max(max_age_ns, age_ns);
      // Delivery::is_fresh is true up to its deadline, whenever the program calls it.
      const std::int64_t deadline_ns = std::max(answer->time_ns, answer->fresh_until_ns);
      const std::int64_t final_age_ns = deadline_ns - feed_.get_age_origin_ns(feed_count, deadline_ns);
      if (std::max(age_ns, final_age_ns) <= age_limit_ns_ + tolerance_ns_) continue;
      add_violation(kFreshAgeRule, answer->time_ns,
                    fmt::format("{} after feed_sequence={} was fresh at age_ns={} and until age_ns={}; max_age_ns={}",
                                answer->source == FreshSource::kDelivery ? "the delivery" : "a query", feed_count,
                                age_ns, final_age_ns, age_limit_ns_));
    }
    return max_age_ns;
  }

  // Returns the time spent blind.
  std::int64_t check_blindness() {
    std::int64_t blind_ns = 0;
    const ReaderEvent* status = nullptr;
    const auto end_status = [&](const EventTime& end) {
      if (status == nullptr) return;
      if (status->kind == EventKind::kStale) check_blind_deadline(status->time.time_ns, end);
      if (status->kind != EventKind::kBlind) return;
      const TimeRange range{std::max(status->time.time_ns, get_start_time_ns()), end.time_ns};
      blind_ns += std::max<std::int64_t>(0, range.end_ns - range.begin_ns);
      check_blind_justification(range);
    };
    for (const ReaderEvent& event : reader_.events) {
      if (event.kind > EventKind::kBlind) continue;
      end_status(event.time);
      status = &event;
    }
    end_status(reader_.last_time);
    return blind_ns;
  }

  [[nodiscard]] std::optional<double> measure_live_fraction() const {
    const std::vector<TimeRange> running = list_running_ranges();
    std::int64_t live_ns = 0;
    std::optional<std::int64_t> live_since_ns;
    const auto end_status = [&](const EventTime& end) {
      if (!live_since_ns) return;
      // A reader that did not poll reports stale late, but its prices expired max_age after its last poll.
      live_ns += sum_overlap_ns(running, {*live_since_ns, std::min(end.time_ns, end.previous_poll_ns + age_limit_ns_)});
    };
    for (const ReaderEvent& event : reader_.events) {
      if (event.kind > EventKind::kBlind) continue;
      end_status(event.time);
      live_since_ns = event.kind == EventKind::kLive ? std::optional(event.time.time_ns) : std::nullopt;
    }
    end_status(reader_.last_time);
    const std::int64_t running_ns = sum_overlap_ns(running, {get_start_time_ns()});
    if (running_ns == 0) return std::nullopt;
    return static_cast<double>(live_ns) / static_cast<double>(running_ns);
  }

  // One value for each fault that ended during an outage, unless another fault began or ended during the recovery.
  [[nodiscard]] std::vector<std::int64_t> measure_recoveries() const {
    std::vector<std::int64_t> times_ns;
    for (const Fault* const fault : faults_) {
      const auto outage = find_outage_ending_after(fault->end_ns);
      // A reader notices a short fault up to max_age later.
      if (outage == outages_.end() || outage->begin_ns > fault->end_ns + age_limit_ns_) continue;
      const bool is_prolonged = std::ranges::any_of(faults_, [&](const Fault* other) {
        const auto is_during_recovery = [&](std::int64_t time_ns) {
          return fault->end_ns < time_ns && time_ns < outage->end_ns;
        };
        return is_during_recovery(other->start_ns) || is_during_recovery(other->end_ns);
      });
      if (outage->end_ns != kNoEndNs && !is_prolonged) times_ns.push_back(outage->end_ns - fault->end_ns);
    }
    return times_ns;
  }

  std::optional<std::int64_t> check_failover(const Fault& fault) {
    if (fault.failover == FailoverExpectation::kNone || !fault.failover_readers.contains(reader_.description.name)) {
      return std::nullopt;
    }
    const auto later_event = std::ranges::partition_point(
        reader_.events, [&](const ReaderEvent& event) { return event.time.time_ns < fault.start_ns - tolerance_ns_; });
    const Epoch old_epoch = later_event != reader_.events.begin() ? std::prev(later_event)->epoch : Epoch{};
    if (old_epoch == Epoch{}) return std::nullopt;
    const auto outage = std::find_if(find_outage_ending_after(fault.start_ns), outages_.cend(),
                                     [&](const Outage& candidate) { return candidate.epoch > old_epoch; });
    const bool has_failed_over = outage != outages_.end();
    const std::int64_t time_ns = (has_failed_over ? outage->end_ns : reader_.last_time.time_ns) - fault.start_ns;
    const bool is_in_time = time_ns <= kFailoverLimitNs + tolerance_ns_;
    const bool is_required = fault.failover == FailoverExpectation::kRequired;
    if (is_required && !is_in_time) {
      add_violation(kFailoverTimeRule, fault.start_ns,
                    fmt::format("not live in a higher epoch for duration_ns={} after fault={}", time_ns, fault.name));
    }
    return has_failed_over && (is_required || is_in_time) ? std::optional(time_ns) : std::nullopt;
  }

 private:
  [[nodiscard]] std::int64_t get_start_time_ns() const { return feed_.get_header().start_time_ns; }

  void add_violation(const Rule& rule, std::int64_t time_ns, const std::string& message) {
    reader_.violations.add(rule, fmt::format("{} (run_time_ns={})", message, time_ns - get_start_time_ns()));
  }

  // The parts of the workload in which the reader was neither paused nor dead.
  [[nodiscard]] std::vector<TimeRange> list_running_ranges() const {
    const ReaderDescription& description = reader_.description;
    const std::int64_t end_ns =
        std::min(feed_.get_workload_end_ns(), description.is_killed ? reader_.last_time.time_ns : kNoEndNs);
    std::int64_t begin_ns =
        std::max(get_start_time_ns(), reader_.events.empty() ? kNoEndNs : reader_.events.front().time.time_ns);
    std::vector<TimeRange> ranges;
    for (const Fault* const fault : faults_) {
      if (!fault->paused_readers.contains(description.name)) continue;
      ranges.push_back({begin_ns, std::min(fault->start_ns, end_ns)});
      begin_ns = std::max(begin_ns, fault->end_ns);
    }
    ranges.push_back({begin_ns, end_ns});
    return ranges;
  }

  // An outage begins at the last poll before its first event: a paused reader reports nothing until it resumes.
  void find_outages() {
    bool is_live = false;
    for (const ReaderEvent& event : reader_.events) {
      const bool is_open = !outages_.empty() && outages_.back().end_ns == kNoEndNs;
      if (!is_open) outages_.push_back({{event.time.previous_poll_ns}});
      if (event.kind <= EventKind::kBlind) is_live = event.kind == EventKind::kLive;
      if (is_live) outages_.back() = {{outages_.back().begin_ns, event.time.time_ns}, event.epoch};
    }
    if (!outages_.empty() && reader_.description.start_ns) outages_.front().begin_ns = *reader_.description.start_ns;
  }

  [[nodiscard]] std::vector<Outage>::const_iterator find_outage_ending_after(std::int64_t time_ns) const {
    return std::ranges::partition_point(outages_, [&](const Outage& outage) { return outage.end_ns <= time_ns; });
  }

  // Only a poll can report, so a reader that was descheduled at the deadline is not at fault.
  void check_blind_deadline(std::int64_t stale_time_ns, const EventTime& end) {
    const std::int64_t duration_ns = end.previous_poll_ns - stale_time_ns;
    if (duration_ns <= kRecoveryLimitNs + tolerance_ns_) return;
    add_violation(kBlindDeadlineRule, stale_time_ns,
                  fmt::format("stale for duration_ns={} without reporting blind", duration_ns));
  }

  void check_blind_justification(const TimeRange& blind) {
    // A reader may be blind before the stream exists.
    std::int64_t justified_until_ns = blind.begin_ns;
    for (const Fault* const fault : faults_) {
      if (fault->start_ns - tolerance_ns_ > justified_until_ns) break;
      justified_until_ns = std::max(justified_until_ns, fault->end_ns + kRecoveryLimitNs + tolerance_ns_);
    }
    if (justified_until_ns >= blind.end_ns) return;
    add_violation(kUnjustifiedBlindRule, justified_until_ns,
                  fmt::format("blind for duration_ns={} with no fault in the preceding second",
                              blind.end_ns - justified_until_ns));
  }

  ReaderHistory& reader_;
  const FeedHistory& feed_;
  std::int64_t age_limit_ns_;
  std::int64_t tolerance_ns_;  // For comparing two processes' times.
  std::vector<const Fault*> faults_;
  std::vector<Outage> outages_;
};

// An update that was lost to a gap is as late as the snapshot that covers it.
void add_gap_latencies(const ReaderHistory& reader, const FeedHistory& feed, ReaderTiming& timing) {
  const std::vector<std::uint8_t> is_subscribed = reader.make_subscription_mask(feed.get_schedule());
  for (const StateClaim& claim : reader.states) {
    if (&claim == reader.states.data() || !claim.previous_feed_count) continue;
    for (auto cursor = feed.make_cursor(*claim.previous_feed_count); cursor.get_index() < claim.feed_count;
         cursor.advance()) {
      if (is_subscribed[cursor.get_instrument_id()] == 0) continue;
      const std::int64_t time_ns = cursor.get_time_ns();
      ++timing.undelivered_update_count;
      timing.latencies[static_cast<std::size_t>(time_ns & kBurstBit)].record(claim.record->time.time_ns - time_ns);
    }
  }
}

}  // namespace

ReaderTiming check_timing(ReaderHistory& reader, const RunDescription& run, const FeedHistory& feed) {
  TimingCheck check(reader, run, feed);
  ReaderTiming timing{.latencies = reader.get_header().latencies,
                      .max_fresh_age_ns = check.check_fresh_ages(),
                      .blind_ns = check.check_blindness(),
                      .live_fraction = check.measure_live_fraction(),
                      .recovery_times_ns = check.measure_recoveries()};
  for (const Fault& fault : run.faults) timing.failover_times_ns.push_back(check.check_failover(fault));
  if (!reader.description.is_targeted) add_gap_latencies(reader, feed, timing);
  return timing;
}

}  // namespace furlong::scenario
