#include "scenario/checker/report.hpp"

#include <algorithm>
#include <set>

#include "scenario/checker/sampled_latency.hpp"

namespace furlong::scenario {
namespace {

using EventKind = ReaderEvent::Kind;

struct Percentile {
  const char* name;
  double fraction;
};
constexpr std::array<Percentile, 4> kPercentiles{{{"p50", 0.5}, {"p90", 0.9}, {"p99", 0.99}, {"p999", 0.999}}};

// The upper median.
std::int64_t get_median(std::vector<std::int64_t> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Adds each percentile of the median reader, the worst reader's p99.9, and the histogram of all of them together.
void add_latency_group(const std::string& name, const std::vector<Histogram>& readers, Json& report, Json& histograms) {
  if (readers.empty()) return;
  std::vector<std::int64_t> values(readers.size());
  for (const Percentile& percentile : kPercentiles) {
    std::ranges::transform(readers, values.begin(),
                           [&](const Histogram& reader) { return reader.get_percentile_ns(percentile.fraction); });
    report[name + "_" + percentile.name + "_ns"] = get_median(values);
  }
  report[name + "_worst_p999_ns"] = std::ranges::max(values);
  Histogram total;
  for (const Histogram& reader : readers) total.add(reader);
  histograms[name] = describe_histogram(total);
}

// The histograms of several readers, over all updates and over those of bursts.
struct LatencyGroup {
  std::vector<Histogram> totals;
  std::vector<Histogram> bursts;

  // `latencies` is indexed by kBurstBit.
  void add_reader(const std::array<Histogram, 2>& latencies) {
    Histogram total = latencies[0];
    total.add(latencies[1]);
    if (total.get_count() != 0) totals.push_back(total);
    if (latencies[kBurstBit].get_count() != 0) bursts.push_back(latencies[kBurstBit]);
  }

  void add_to_report(const std::string& name, Json& report, Json& histograms) const {
    add_latency_group(name, totals, report, histograms);
    add_latency_group(name + "_burst", bursts, report, histograms);
  }
};

void add_latency_figures(const CheckedRun& checked, Json& report, Json& histograms) {
  if (checked.feed.get_header().mode == FeederMode::kApiUnpaced) return;
  std::uint64_t late_fresh_count = 0;
  std::uint64_t delivered_count = 0;
  for (const bool is_remote : {false, true}) {
    LatencyGroup from_schedule;
    LatencyGroup from_arrival;
    LatencyGroup from_send;
    std::vector<Histogram> added_ages;
    for (const auto& [history, timing] : checked.readers) {
      const ReaderHeader& header = history->get_header();
      if (history->description.is_targeted || history->description.is_at_remote_site ||
          (header.is_remote != 0) != is_remote)
        continue;
      late_fresh_count += header.late_fresh_count;
      delivered_count += header.latencies[0].get_count() + header.latencies[1].get_count();
      from_schedule.add_reader(timing.latencies);
      from_arrival.add_reader(measure_sampled_latency(*history, checked.feed, checked.feed.get_arrival_times_ns()));
      if (checked.feed.has_arrival_times()) {
        from_send.add_reader(measure_sampled_latency(*history, checked.feed, checked.feed.get_send_times_ns()));
      }
      if (header.added_age.get_count() != 0) added_ages.push_back(header.added_age);
    }
    const std::string name = is_remote ? "remote" : "local";
    from_schedule.add_to_report(name, report, histograms);
    from_arrival.add_to_report(name + "_arrival", report, histograms);
    from_send.add_to_report(name + "_send", report, histograms);
    add_latency_group(name + "_added_age", added_ages, report, histograms);
  }
  if (delivered_count == 0) return;
  report["late_fresh_fraction"] = static_cast<double>(late_fresh_count) / static_cast<double>(delivered_count);
}

void add_noise_floor(const CheckedRun& checked, Json& report, Json& histograms) {
  std::vector<Histogram> cores;
  for (const CheckedReader& reader : checked.readers) {
    const Histogram& noise_floor = reader.history->get_header().noise_floor;
    if (noise_floor.get_count() != 0) cores.push_back(noise_floor);
  }
  add_latency_group("noise_floor", cores, report, histograms);
}

void add_recovery_figures(const CheckedRun& checked, Json& report, Json& histograms) {
  std::vector<std::int64_t> times_ns;
  std::int64_t blind_ns = 0;
  std::int64_t max_fresh_age_ns = 0;
  for (const auto& [history, timing] : checked.readers) {
    times_ns.insert(times_ns.end(), timing.recovery_times_ns.begin(), timing.recovery_times_ns.end());
    blind_ns += timing.blind_ns;
    max_fresh_age_ns = std::max(max_fresh_age_ns, timing.max_fresh_age_ns);
  }
  report["max_fresh_age_ns"] = max_fresh_age_ns;
  report["max_age_ns"] = checked.run.max_age_ns;
  report["blind_reader_seconds"] = static_cast<double>(blind_ns) / kSecondNs;
  if (times_ns.empty()) return;
  report["recovery_p50_ns"] = get_median(times_ns);
  report["recovery_max_ns"] = std::ranges::max(times_ns);
  Histogram histogram;
  for (const std::int64_t time_ns : times_ns) histogram.record(time_ns);
  histograms["recovery"] = describe_histogram(histogram);
}

void add_liveness_figures(const CheckedRun& checked, Json& report) {
  std::optional<double> min_live_fraction;
  std::ptrdiff_t max_stale_count = 0;
  std::uint64_t undelivered_update_count = 0;
  const FeederHeader& feeder = checked.feed.get_header();
  const std::int64_t end_ns = checked.feed.get_workload_end_ns();
  for (const auto& [history, timing] : checked.readers) {
    if (timing.live_fraction) min_live_fraction = std::min(min_live_fraction.value_or(1), *timing.live_fraction);
    undelivered_update_count = std::max(undelivered_update_count, timing.undelivered_update_count);
    // A reader starts stale, which is no change.
    const auto first_live = std::ranges::find(history->events, EventKind::kLive, &ReaderEvent::kind);
    const auto is_change_to_stale = [&](const ReaderEvent& event) {
      return event.kind == EventKind::kStale && event.time.time_ns >= feeder.start_time_ns &&
             event.time.time_ns <= end_ns;
    };
    max_stale_count = std::max(max_stale_count, std::count_if(first_live, history->events.end(), is_change_to_stale));
  }
  if (min_live_fraction) report["min_live_fraction"] = *min_live_fraction;
  report["max_stale_count"] = max_stale_count;
  report["undelivered_update_count"] = undelivered_update_count;
}

// From the fault with fault_index to the next one.
std::uint64_t count_gaps_after_fault(const ReaderHistory& reader, std::span<const Fault> faults,
                                     std::size_t fault_index) {
  const std::int64_t end_ns = fault_index + 1 < faults.size() ? faults[fault_index + 1].start_ns : kNoEndNs;
  return std::ranges::count_if(reader.events, [&](const ReaderEvent& event) {
    return event.kind == ReaderEvent::Kind::kGap && event.time.time_ns >= faults[fault_index].start_ns &&
           event.time.time_ns < end_ns;
  });
}

// A publisher that hands over can take its readers into the new epoch before it exits, so their outage follows that.
std::optional<std::int64_t> measure_restart_ns(const ReaderHistory& reader, const Fault& fault) {
  if (fault.end_ns == kNoEndNs) return std::nullopt;
  bool is_live = true;
  for (const ReaderEvent& event : reader.events) {
    if (event.kind > ReaderEvent::Kind::kBlind) continue;
    if (event.time.time_ns > fault.end_ns && is_live) break;
    is_live = event.kind == ReaderEvent::Kind::kLive;
    if (event.time.time_ns > fault.end_ns && is_live) return event.time.time_ns - fault.start_ns;
  }
  return is_live ? std::nullopt : std::optional(reader.last_time.time_ns - fault.start_ns);
}

void add_failover_figures(const CheckedRun& checked, Json& report) {
  report["epoch_count"] = checked.epochs.epoch_count;
  report["feed_updates_lost"] = checked.epochs.feed_updates_lost;
  Json failovers = Json::array();
  std::optional<std::int64_t> max_time_ns;
  std::vector<std::int64_t> other_hosts_times_ns;
  std::uint64_t other_hosts_gap_count = 0;
  for (std::size_t index = 0; index < checked.run.faults.size(); ++index) {
    const Fault& fault = checked.run.faults[index];
    struct HostFigures {
      std::optional<std::int64_t> time_ns;
      std::uint64_t gap_count = 0;
    } failed_host, other_hosts;
    for (const CheckedReader& reader : checked.readers) {
      HostFigures& figures = reader.history->description.host == fault.failed_host ? failed_host : other_hosts;
      figures.time_ns = std::max(figures.time_ns, reader.timing.failover_times_ns[index]);
      if (&figures == &failed_host && reader.timing.failover_times_ns[index])
        figures.time_ns = std::max(figures.time_ns, measure_restart_ns(*reader.history, fault));
      figures.gap_count += count_gaps_after_fault(*reader.history, checked.run.faults, index);
    }
    const std::optional<std::int64_t> time_ns = std::max(failed_host.time_ns, other_hosts.time_ns);
    if (!time_ns) continue;
    Json failover = {{"name", fault.name}, {"duration_ns", *time_ns}};
    for (const auto& [key, figures] : {std::pair("failed_host", failed_host), std::pair("other_hosts", other_hosts)}) {
      if (figures.time_ns) failover[key] = {{"duration_ns", *figures.time_ns}, {"gap_count", figures.gap_count}};
    }
    failovers.push_back(std::move(failover));
    if (other_hosts.time_ns) other_hosts_times_ns.push_back(*other_hosts.time_ns);
    other_hosts_gap_count += other_hosts.gap_count;
    max_time_ns = std::max(max_time_ns, time_ns);
  }
  if (max_time_ns) report["failover_max_ns"] = *max_time_ns;
  report["failovers"] = failovers;
  if (other_hosts_times_ns.empty()) return;
  std::ranges::sort(other_hosts_times_ns);
  report["other_hosts_failover_p50_ns"] = other_hosts_times_ns[other_hosts_times_ns.size() / 2];
  report["other_hosts_failover_max_ns"] = other_hosts_times_ns.back();
  report["other_hosts_failover_gap_count"] = other_hosts_gap_count;
}

void add_reader_totals(const Json& readers, Json& report) {
  std::set<std::string> hosts;
  std::uint64_t max_memory_bytes = 0;
  for (const Json& reader : readers) {
    hosts.insert(reader["host"].get<std::string>());
    max_memory_bytes = std::max(max_memory_bytes, reader["own_memory_bytes"]["max"].get<std::uint64_t>());
  }
  report["host_count"] = hosts.size();
  report["reader_count"] = readers.size();
  for (const char* const key :
       {"gap_count", "snapshot_count", "data_path_allocation_count", "final_missing_field_count"}) {
    std::uint64_t count = 0;
    for (const Json& reader : readers) count += reader[key].get<std::uint64_t>();
    report[key] = count;
  }
  report["reader_max_memory_bytes"] = max_memory_bytes;
}

}  // namespace

Json describe_histogram(const Histogram& histogram, bool includes_buckets) {
  Json description = {{"count", histogram.get_count()}};
  for (const Percentile& percentile : kPercentiles) {
    description[std::string(percentile.name) + "_ns"] = histogram.get_percentile_ns(percentile.fraction);
  }
  description["max_ns"] = histogram.get_percentile_ns(1);
  if (!includes_buckets) return description;
  Json& buckets = description["buckets"] = Json::array();
  for (std::size_t index = 0; index < Histogram::kBucketCount; ++index) {
    const std::uint64_t count = histogram.counts[index];
    if (count != 0) buckets.push_back({Histogram::get_lower_bound_ns(index + 1) - 1, count});
  }
  return description;
}

Json make_report(const CheckedRun& checked) {
  Json readers = Json::array();
  for (const CheckedReader& reader : checked.readers) readers.push_back(describe_reader(checked, reader));
  Json report = {{"violation_count", checked.count_violations()}};
  Json histograms = Json::object();
  add_reader_totals(readers, report);
  add_publisher_figures(checked, report, histograms);
  add_latency_figures(checked, report, histograms);
  add_noise_floor(checked, report, histograms);
  add_recovery_figures(checked, report, histograms);
  add_liveness_figures(checked, report);
  add_failover_figures(checked, report);
  report["start_time_ns"] = checked.feed.get_header().start_time_ns;
  Json& violations = report["violations"] = Json::array();
  for (const auto& [rule, reader, message] : checked.list_violations()) {
    violations.push_back({{"promise", rule.promise}, {"rule", rule.name}, {"reader", reader}, {"message", message}});
  }
  report["histograms"] = std::move(histograms);
  report["readers"] = std::move(readers);
  return report;
}

}  // namespace furlong::scenario
