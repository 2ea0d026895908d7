#include "cli/top_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/stage_report.hpp"
#include "config/config.hpp"
#include "config/config_values.hpp"
#include "furlong/events.hpp"
#include "segment/stream_diagnosis.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

constexpr std::size_t kLineWidth = 118;
constexpr std::string_view kReaderRow = "{:<24} {:>8} {:<8} {:>10} {:>10} {:>7} {:>7} {:>9} {:>9} {:>9}  {}\n";

std::string format_rate(std::uint64_t count, std::int64_t elapsed_ns) {
  const double rate = static_cast<double>(count) * kSecondNs / static_cast<double>(elapsed_ns);
  if (rate >= 1e6) return fmt::format("{:.2f}M", rate / 1e6);
  return rate >= 1e4 ? fmt::format("{:.1f}k", rate / 1e3) : fmt::format("{:.0f}", rate);
}

// A reader that is live now but was stale during the interval keeps its reason.
std::string_view describe_stale_reason(StaleReason reason, const Counters& before, const Counters& after) {
  if (reason == StaleReason::kNone &&
      after[Counter::kStaleTransitions].get() != before[Counter::kStaleTransitions].get()) {
    reason = static_cast<StaleReason>(after[Counter::kStaleReason].get());
  }
  return reason == StaleReason::kNone ? "-" : get_name(reason);
}

std::string format_lag(const Counters& counters, const std::optional<StreamState>& head) {
  if (!head || head->epoch.counter != counters[Counter::kEpochCounter].get()) return "-";
  const std::uint64_t sequence = head->next_sequence - 1;
  return std::to_string(sequence - std::min(sequence, counters[Counter::kSequence].get()));
}

std::string format_reader(const ProcessStatistics& reader, const HostSample& previous, const HostSample& current) {
  const auto match = std::ranges::find(previous.processes, reader.id, &ProcessStatistics::id);
  const Counters& after = *reader.counters;
  const Counters& before = match != previous.processes.end() ? *match->counters : after;
  const std::uint64_t update_count = after[Counter::kUpdatesDelivered].get() - before[Counter::kUpdatesDelivered].get();
  const StaleReason reason = diagnose_reader(after, find_writer(current.processes) != nullptr, current.time_ns);
  // A reader that stopped polling cannot update its status, so its last one is not shown.
  const std::string_view status = reason == StaleReason::kNotPolling
                                      ? "stalled"
                                      : get_name(static_cast<Status>(after[Counter::kReaderStatus].get()));
  return fmt::format(kReaderRow, escape_text(reader.name), reader.process_id, status, format_lag(after, current.head),
                     format_rate(update_count, current.time_ns - previous.time_ns), after[Counter::kGaps].get(),
                     after[Counter::kStaleTransitions].get(),
                     format_quantile(before.latency_buckets, after.latency_buckets, 0.5),
                     format_quantile(before.latency_buckets, after.latency_buckets, 0.99),
                     format_quantile(before.latency_buckets, after.latency_buckets, 0.999),
                     describe_stale_reason(reason, before, after));
}

std::string format_segment(const HostSample& previous, const HostSample& current) {
  if (!current.geometry || !current.head)
    return "the segment has no state yet: its writer waits for a publisher or a snapshot\n";
  const SegmentGeometry& geometry = *current.geometry;
  const StreamState& head = *current.head;
  const bool is_same_epoch = previous.head && previous.head->epoch == head.epoch;
  const std::uint64_t update_count = is_same_epoch ? head.next_sequence - previous.head->next_sequence : 0;
  const bool is_age_known = head.clock_bound.is_known() && head.origin_time_ns != kNoTimeNs;
  const StaleReason reason = get_age_ns(head, current.time_ns) > geometry.max_age_ns
                                 ? diagnose_stream(head, geometry.max_age_ns, current.time_ns)
                                 : StaleReason::kNone;
  return fmt::format(
      "epoch {}  sequence {}  updates/s {}  instruments {} of {}  age {} (max_age {}){}\n", head.epoch.counter,
      head.next_sequence - 1, format_rate(update_count, current.time_ns - previous.time_ns), head.instrument_count,
      geometry.max_instruments, is_age_known ? format_duration(get_age_ns(head, current.time_ns)) : "unknown",
      format_duration(geometry.max_age_ns),
      reason != StaleReason::kNone ? fmt::format("  STALE: {}", get_name(reason)) : "");
}

std::string format_counter(const ClusterConfig& cluster, std::string_view name, std::uint64_t value) {
  if (name.ends_with("_ns"))
    return fmt::format(" {}={}", name.substr(0, name.rfind('_')), format_duration(static_cast<std::int64_t>(value)));
  if (name.ends_with("_address"))
    return fmt::format(" {}={}", name, describe_host_address(cluster, static_cast<std::uint32_t>(value)));
  return fmt::format(" {}={}", name, value);
}

// The counters that are not zero, wrapped at kLineWidth.
std::string format_counters(const ClusterConfig& cluster, const ProcessStatistics& daemon) {
  std::string text;
  std::string line = " ";
  for (const CounterDescription& description : get_counter_descriptions()) {
    const std::uint64_t value = (*daemon.counters)[description.counter].get();
    if (value == 0 || description.counter == Counter::kOtherWireFormatAddress ||
        is_maintained_by(description, Role::kReader))
      continue;
    const std::string item = format_counter(cluster, description.name, value);
    if (line.size() + item.size() > kLineWidth) text += std::exchange(line, " ") + "\n";
    line += item;
  }
  return line == " " ? text : text + line + "\n";
}

std::string format_requesting_hosts(const ClusterConfig& cluster, const Counters& counters) {
  constexpr std::size_t kMaxRowCount = 5;
  std::vector<const HostCounters*> hosts;
  for (const HostCounters& host : counters.hosts) {
    if (host.request_count.get() != 0) hosts.push_back(&host);
  }
  std::ranges::stable_sort(hosts, std::greater{}, [](const HostCounters* host) { return host->bytes_sent.get(); });
  hosts.resize(std::min(hosts.size(), kMaxRowCount));
  std::string text;
  for (const HostCounters* host : hosts) {
    text += fmt::format("  host {}: requests={} bytes_sent={} budget_exhaustions={}\n",
                        describe_host_address(cluster, static_cast<std::uint32_t>(host->address.get())),
                        host->request_count.get(), host->bytes_sent.get(), host->budget_exhaustions.get());
  }
  return text;
}

std::string format_daemon(const ClusterConfig& cluster, const ProcessStatistics& daemon) {
  const Counters& counters = *daemon.counters;
  std::string state;
  if (daemon.role == Role::kPublisher) {
    const std::string_view reason = describe_readiness(get_readiness(counters));
    state = reason.empty() ? "  standby" : fmt::format("  standby, not ready: {}", reason);
    if (counters[Counter::kIsActive].get() != 0) state = "  active";
  }
  if (is_stalled(counters)) state = "  stalled";
  const std::string mismatch = describe_wire_format_mismatch(cluster, counters);
  return fmt::format("\n{} {}  pid {}{}\n{}{}{}", get_name(daemon.role), escape_text(daemon.name), daemon.process_id,
                     state, mismatch.empty() ? "" : "  " + mismatch + "\n", format_counters(cluster, daemon),
                     format_requesting_hosts(cluster, counters));
}

// Since the reader attached.
void add_reader_totals(nlohmann::ordered_json& entry, const Counters& counters) {
  for (const auto& [name, quantile] : {std::pair("p50_ns", 0.5), {"p99_ns", 0.99}, {"p999_ns", 0.999}}) {
    const std::optional<std::int64_t> latency_ns = find_quantile_ns({}, counters.latency_buckets, quantile);
    entry["latency"][name] = latency_ns ? nlohmann::ordered_json(*latency_ns) : nullptr;
  }
  for (std::size_t index = 1; index < kStaleReasonCount; ++index) {
    const StaleTotals& totals = counters.stale_totals[index];
    entry["stale_periods"][std::string(get_name(static_cast<StaleReason>(index)))] = {
        {"count", totals.period_count.get()}, {"duration_ns", totals.duration_ns.get()}};
  }
}

}  // namespace

std::string format_host_report(const ClusterConfig& cluster, const HostSample& previous, const HostSample& current) {
  std::string readers = fmt::format(kReaderRow, "READER", "PID", "STATUS", "LAG", "UPDATES/S", "GAPS", "STALES", "P50",
                                    "P99", "P99.9", "STALE REASON");
  std::string daemons;
  for (const ProcessStatistics& process : current.processes) {
    if (process.role == Role::kReader) {
      readers += format_reader(process, previous, current);
    } else {
      daemons += format_daemon(cluster, process);
      const auto match = std::ranges::find(previous.processes, process.id, &ProcessStatistics::id);
      if (match != previous.processes.end())
        daemons += format_stages(*match->counters, *process.counters, current.time_ns - previous.time_ns);
    }
  }
  return fmt::format(
      "{}{}\n{}{}", format_segment(previous, current),
      find_writer(current.processes) != nullptr ? "" : "NO WRITER: this host's publisher or receiver is not running\n",
      readers, daemons);
}

void add_processes_json(nlohmann::ordered_json& document, const std::string& stream,
                        const std::vector<ProcessStatistics>& processes) {
  for (const ProcessStatistics& process : processes) {
    nlohmann::ordered_json entry{{"stream", stream},
                                 {"role", get_name(process.role)},
                                 {"name", process.name},
                                 {"process_id", process.process_id}};
    if (process.role == Role::kReader) {
      entry["stale_reason"] =
          get_name(diagnose_reader(*process.counters, find_writer(processes) != nullptr, get_time_ns()));
      add_reader_totals(entry, *process.counters);
    }
    if (process.role != Role::kReader) add_stages_json(entry, *process.counters);
    if (process.role == Role::kPublisher) entry["readiness"] = get_name(get_readiness(*process.counters));
    for (const CounterDescription& description : get_counter_descriptions()) {
      if (!is_maintained_by(description, process.role)) continue;
      entry["counters"][std::string(description.name)] =
          static_cast<std::int64_t>((*process.counters)[description.counter].get());
    }
    for (const HostCounters& host : process.counters->hosts) {
      if (host.address.get() == 0) break;
      entry["hosts"][format_address(static_cast<std::uint32_t>(host.address.get()))] = {
          {"requests", host.request_count.get()},
          {"bytes_sent", host.bytes_sent.get()},
          {"budget_exhaustions", host.budget_exhaustions.get()}};
    }
    document.push_back(std::move(entry));
  }
}

}  // namespace furlong
