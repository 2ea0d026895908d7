#include "node/metrics.hpp"

#include <fmt/format.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "config/config_values.hpp"
#include "feed/wall_clock.hpp"
#include "metrics/statistics_file.hpp"
#include "node/host_diagnosis.hpp"
#include "node/path_monitor.hpp"
#include "node/reload_request.hpp"
#include "node/version.hpp"
#include "os/logger.hpp"
#include "segment/segment_file.hpp"
#include "transport/udp/address.hpp"
#include "wire/wire.hpp"

namespace furlong {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

constexpr double kSecondsPerNs = 1e-9;

Labels add_label(Labels labels, std::string name, std::string value) {
  labels.push_back({std::move(name), std::move(value)});
  return labels;
}

// The samples of one scrape, grouped by metric.
class SampleSet {
 public:
  ClientMetric& add_sample(const std::string& name, std::string_view help, MetricType type, const Labels& labels) {
    const auto entry = families_.try_emplace(name, MetricFamily{"furlong_" + name, std::string(help), type}).first;
    return entry->second.metric.emplace_back(ClientMetric{.label = labels});
  }
  void add_gauge(const std::string& name, std::string_view help, const Labels& labels, double value) {
    add_sample(name, help, MetricType::Gauge, labels).gauge.value = value;
  }
  void add_total(const std::string& name, std::string_view help, const Labels& labels, const SharedValue& value) {
    add_sample(name + "_total", help, MetricType::Counter, labels).counter.value = static_cast<double>(value.get());
  }
  std::vector<MetricFamily> release_families() {
    std::vector<MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return families;
  }

 private:
  std::map<std::string, MetricFamily> families_;
};

// Converts to Prometheus's conventions: seconds, labels, and no type name such as "counter" in a metric's name.
void add_counter(SampleSet& samples, const CounterDescription& description, const ProcessStatistics& process,
                 const ClusterConfig& cluster, const Labels& labels) {
  const SharedValue& value = (*process.counters)[description.counter];
  const auto gauge_value = static_cast<double>(static_cast<std::int64_t>(value.get()));
  const std::string name(description.counter == Counter::kEpochCounter ? "epoch" : description.name);
  // These two become labels.
  if (description.counter == Counter::kStaleReason || description.counter == Counter::kOtherWireFormatAddress) return;
  if (description.counter == Counter::kStaleTimeNs) {
    samples.add_sample("stale_seconds_total", description.help, MetricType::Counter, labels).counter.value =
        gauge_value * kSecondsPerNs;
  } else if (description.counter == Counter::kStandbyReadiness) {
    const StandbyReadiness readiness = get_readiness(*process.counters);
    if (readiness == StandbyReadiness::kReady) return;
    samples.add_gauge("standby_not_ready", "1, with the reason, while a takeover would not continue the stream",
                      add_label(labels, "reason", std::string(get_name(readiness))), 1);
  } else if (description.counter == Counter::kOtherWireFormat) {
    const auto address = static_cast<std::uint32_t>((*process.counters)[Counter::kOtherWireFormatAddress].get());
    samples.add_gauge(name, "Wire format of the last peer with another one",
                      add_label(labels, "peer", address != 0 ? describe_host_address(cluster, address) : ""),
                      gauge_value);
  } else if (description.counter == Counter::kLastPollTimeNs) {
    if (value.get() == 0 && process.role != Role::kReader) return;
    const double age_ns = value.get() != 0
                              ? static_cast<double>(get_time_ns()) - gauge_value
                              : static_cast<double>(get_wall_time_ns()) - static_cast<double>(process.start_time_ns);
    samples.add_gauge("poll_age_seconds", "Time since the process last polled, or else attached", labels,
                      age_ns * kSecondsPerNs);
  } else if (description.counter == Counter::kIsActive || description.counter == Counter::kIsStandbyReady) {
    samples.add_gauge(name, description.help, labels, is_stalled(*process.counters) ? 0 : gauge_value);
  } else if (description.counter == Counter::kFeedLineADatagrams ||
             description.counter == Counter::kFeedLineBDatagrams) {
    samples.add_total("feed_datagrams", "Valid upstream datagrams",
                      add_label(labels, "line", description.counter == Counter::kFeedLineADatagrams ? "a" : "b"),
                      value);
  } else if (!description.is_gauge) {
    samples.add_total(name, description.help, labels, value);
  } else if (name.ends_with("_ns")) {
    samples.add_gauge(name.substr(0, name.rfind('_')) + "_seconds", description.help, labels,
                      gauge_value * kSecondsPerNs);
  } else {
    samples.add_gauge(name, description.help, labels, gauge_value);
  }
}

void add_histogram(SampleSet& samples, const std::string& name, std::string_view help, const Labels& labels,
                   const DurationHistogram& buckets) {
  constexpr int kFirstBucketIndex = 10;  // 1.024 us
  constexpr int kLastBucketIndex = 30;   // 1.07 s
  auto& histogram =
      samples.add_sample(name, fmt::format("{}; the sum is estimated", help), MetricType::Histogram, labels).histogram;
  for (int index = 0; index < static_cast<int>(Counters::kLatencyBucketCount); ++index) {
    const std::uint64_t count = buckets[index].get();
    const double upper_bound = std::ldexp(1.0, index) / kSecondNs;
    histogram.sample_count += count;
    histogram.sample_sum += 0.75 * upper_bound * static_cast<double>(count);
    if (index >= kFirstBucketIndex && index <= kLastBucketIndex) {
      histogram.bucket.push_back({histogram.sample_count, upper_bound});
    }
  }
  histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
}

void add_stages(SampleSet& samples, const Counters& counters, const Labels& daemon_labels) {
  for (std::size_t index = 0; index < kStageCount; ++index) {
    const StageCounters& stage = counters.stages[index];
    if (!stage.has_samples()) continue;
    const Labels labels = add_label(daemon_labels, "stage", std::string(get_name(static_cast<DataStage>(index))));
    add_histogram(samples, "stage_age_seconds", "Age of sampled updates at a stage", labels, stage.ages);
    add_histogram(samples, "stage_delay_seconds", "The part of that age that the stage added", labels, stage.delays);
    samples.add_total("stage_late_samples", "Samples with a delay of over half of max_age", labels, stage.late_count);
  }
  for (std::size_t index = 0; index < kDaemonThreadCount; ++index) {
    const std::uint64_t busy_ns = counters.busy_times_ns[index].get();
    if (busy_ns == 0) continue;
    const Labels labels = add_label(daemon_labels, "thread", std::string(get_name(static_cast<DaemonThread>(index))));
    samples.add_sample("thread_busy_seconds_total", "Time in passes that had work", MetricType::Counter, labels)
        .counter.value = static_cast<double>(busy_ns) * kSecondsPerNs;
  }
}

// Every reason has a sample from the start, or else increase() would miss the first period of each.
void add_stale_totals(SampleSet& samples, const Counters& counters, const Labels& reader_labels) {
  for (std::size_t index = 1; index < kStaleReasonCount; ++index) {
    const StaleTotals& totals = counters.stale_totals[index];
    const Labels labels = add_label(reader_labels, "reason", std::string(get_name(static_cast<StaleReason>(index))));
    samples.add_total("reader_stale_periods", "Stale periods, by their cause", labels, totals.period_count);
    samples.add_sample("reader_stale_seconds_total", "Duration of those periods", MetricType::Counter, labels)
        .counter.value = static_cast<double>(totals.duration_ns.get()) * kSecondsPerNs;
  }
}

// The samples of one stream.
class StreamCollector {
 public:
  StreamCollector(ClusterConfig cluster, HostConfig host, Role role)
      : cluster_(std::move(cluster)), host_(std::move(host)), role_(role) {}

  [[nodiscard]] const std::string& get_stream() const noexcept { return cluster_.stream; }
  void set_hosts(const std::vector<HostConfig>& hosts) { cluster_.set_hosts(hosts); }

  void add_samples(SampleSet& samples) {
    const std::vector<ProcessStatistics> processes = read_statistics(host_.directory, cluster_.stream);
    // A partition that no reader needs is not down.
    if (host_.is_on_demand && find_writer(processes) == nullptr) return segment_file_.reset();
    for (const ProcessStatistics& process : processes) {
      const bool is_in_receiver = process.role == Role::kRecovery && !host_.is_recovery;
      if (process.role == role_ || is_in_receiver || (process.role == Role::kReader && role_ != Role::kRecovery)) {
        add_process(samples, process, find_writer(processes) != nullptr);
      }
    }
    const auto daemon = std::ranges::find(processes, role_, &ProcessStatistics::role);
    samples.add_gauge("process_id", "Process id of the daemon; 0 while it is not running", make_labels(role_),
                      daemon != processes.end() ? daemon->process_id : 0);
    if (daemon != processes.end()) {
      samples.add_gauge("start_time_seconds", "Start of the daemon, since the Unix epoch", make_labels(role_),
                        static_cast<double>(daemon->start_time_ns) * kSecondsPerNs);
    }
    add_build_info(samples);
    if (role_ != Role::kRecovery) {
      add_market_status(samples);
      // A separate exporter outlives the writer, and would keep a removed segment's memory allocated.
      if (daemon == processes.end() || daemon->process_id != getpid()) segment_file_.reset();
      const auto reader_count = std::ranges::count(processes, Role::kReader, &ProcessStatistics::role);
      samples.add_gauge("readers", "Readers on this host", make_labels(role_), static_cast<double>(reader_count));
    }
  }

 private:
  [[nodiscard]] Labels make_labels(Role role) const {
    return {{"stream", cluster_.stream}, {"host", host_.name}, {"role", std::string(get_name(role))}};
  }

  void add_build_info(SampleSet& samples) const {
    Labels labels = make_labels(role_);
    labels.push_back({"version", std::string(get_version())});
    labels.push_back({"wire_format", std::to_string(kWireFormatVersion)});
    labels.push_back({"segment_format", std::to_string(kSegmentFormatVersion)});
    samples.add_gauge("build_info", "Version and formats of the process that serves these metrics", labels, 1);
  }

  // A host without a table does not know the status, and has no sample.
  void add_market_status(SampleSet& samples) {
    if (segment_file_ && !segment_file_->is_current()) segment_file_.reset();
    try {
      if (!segment_file_) segment_file_ = SegmentFile::open_for_reader(host_.directory, cluster_.stream);
    } catch (const std::runtime_error& error) {
      get_logger()->debug("the metrics have no market status: {}", error.what());
    }
    const auto head = segment_file_ ? read_head_with_retries(segment_file_->get_view()) : std::nullopt;
    if (!head) return;
    samples.add_gauge("is_market_closed", "1 after the feed has closed the instruments", make_labels(role_),
                      is_market_closed(segment_file_->get_view(), *head, get_time_ns()) ? 1 : 0);
  }

  void add_process(SampleSet& samples, const ProcessStatistics& process, bool has_writer) const {
    Labels labels = make_labels(process.role);
    if (process.role == Role::kReader) {
      // Prometheus rejects a whole scrape for one label that is not UTF-8.
      labels.push_back({"reader", escape_text(process.name)});
      labels.push_back({"process_id", std::to_string(process.process_id)});
      labels.push_back({"reader_id", escape_text(process.id)});
      add_histogram(samples, "reader_latency_seconds",
                    "Age of each update at its delivery, or at the snapshot that replaced it", labels,
                    process.counters->latency_buckets);
      add_stale_totals(samples, *process.counters, labels);
      const StaleReason reason = diagnose_reader(*process.counters, has_writer, get_time_ns());
      if (reason != StaleReason::kNone) {
        samples.add_gauge("reader_stale_reason", "1, with the reason, while the reader is not live",
                          add_label(labels, "reason", std::string(get_name(reason))), 1);
      }
    }
    for (const CounterDescription& description : get_counter_descriptions()) {
      if (is_maintained_by(description, process.role)) add_counter(samples, description, process, cluster_, labels);
    }
    add_stages(samples, *process.counters, labels);
    for (const PathCounters& path : get_paths(*process.counters)) {
      const Labels kind_labels = add_label(labels, "kind", std::string(get_name(get_kind(path))));
      samples.add_gauge("path_is_up", "0 while a path has no interface, is silent or is slow",
                        add_label(kind_labels, "path", get_path_name(cluster_, path)),
                        get_state(path) == PathState::kUp ? 1 : 0);
    }
    if (process.role == Role::kRecovery) add_requesting_hosts(samples, *process.counters, labels);
  }

  void add_requesting_hosts(SampleSet& samples, const Counters& counters, const Labels& server_labels) const {
    for (const HostCounters& host : counters.hosts) {
      const auto address = static_cast<std::uint32_t>(host.address.get());
      if (address == 0) break;
      const Labels labels = add_label(server_labels, "requesting_host", describe_host_address(cluster_, address));
      samples.add_total("host_requests", "Requests from one host", labels, host.request_count);
      samples.add_total("host_sent_bytes", "Repair and snapshot bytes sent to one host", labels, host.bytes_sent);
      samples.add_total("host_budget_exhaustions", "Budget exhaustions that delayed one host", labels,
                        host.budget_exhaustions);
    }
  }

  ClusterConfig cluster_;
  std::optional<SegmentFile> segment_file_;  // Stays mapped, because munmap interrupts the polling threads.
  HostConfig host_;
  Role role_;
};

class StatisticsCollector final : public prometheus::Collectable {
 public:
  StatisticsCollector(const Config& config, const HostConfig& host, Role role,
                      std::shared_ptr<RunningFile> running_file)
      : config_path_(config.path), host_name_(host.name), role_(role), running_file_(std::move(running_file)) {
    streams_.emplace_back(config.cluster, host, role);
  }

  std::vector<MetricFamily> Collect() const override {
    const std::scoped_lock lock(mutex_);
    if (running_file_) {
      follow_streams(running_file_->get_file());
    } else if (reload_listener_.consume_request()) {
      reload_host_names();
    }
    SampleSet samples;
    for (StreamCollector& stream : streams_) stream.add_samples(samples);
    return samples.release_families();
  }

 private:
  void reload_host_names() const try {
    streams_.front().set_hosts(load_config(config_path_, streams_.front().get_stream()).cluster.hosts);
  } catch (const ConfigError& error) {
    get_logger()->debug("the metrics keep their host names: {}", error.what());
  }

  void follow_streams(const std::shared_ptr<const ClusterFile>& file) const {
    if (std::exchange(file_, file) == file) return;
    std::list<StreamCollector> streams;
    for (const Config* config : list_host_streams(*file, host_name_, role_)) {
      const auto stream = std::ranges::find(streams_, config->cluster.stream, &StreamCollector::get_stream);
      if (stream != streams_.end()) {
        stream->set_hosts(config->cluster.hosts);
        streams.splice(streams.end(), streams_, stream);
      } else {
        streams.emplace_back(config->cluster, find_host(config->cluster, host_name_), role_);
      }
    }
    streams_.swap(streams);
  }

  std::string config_path_;
  std::string host_name_;
  Role role_;
  std::shared_ptr<RunningFile> running_file_;
  mutable std::mutex mutex_;  // Guards the mutable members, because the server has several threads.
  mutable std::shared_ptr<const ClusterFile> file_;  // That streams_ are of, with running_file_.
  mutable ReloadListener reload_listener_;
  mutable std::list<StreamCollector> streams_;
};

// A connection occupies a thread until its request is complete or times out.
std::vector<std::string> make_server_options(const std::string& endpoint) {
  return {"listening_ports", endpoint, "num_threads", "8", "request_timeout_ms", "1000"};
}

struct Exporter {
  Exporter(const std::string& endpoint, std::shared_ptr<StatisticsCollector> statistics_collector)
      : collector(std::move(statistics_collector)), exposer(make_server_options(endpoint)) {
    exposer.RegisterCollectable(collector);
  }

  std::shared_ptr<StatisticsCollector> collector;
  prometheus::Exposer exposer;
};

}  // namespace

Endpoint get_metrics_endpoint(const Config& config, const HostConfig& host, Role role) {
  const MetricsConfig& metrics = config.metrics;
  if (metrics.base_port == 0) throw ConfigError(fmt::format("{}: metrics.base_port = 0 disables metrics", config.path));
  // Hosts with loopback addresses share a machine, so one address for all would give them the same endpoint.
  const bool uses_host_address =
      metrics.uses_host_address || (is_loopback_address(metrics.address) && is_loopback_address(host.address));
  const ClusterConfig& cluster = config.cluster;
  int port_offset = role == Role::kRecovery ? 1 : 0;
  if (role == Role::kPublisher && cluster.shares_ports()) port_offset = cluster.publisher_base_port - cluster.base_port;
  return {uses_host_address ? host.address : metrics.address,
          static_cast<std::uint16_t>(metrics.base_port + port_offset)};
}

void start_metrics_exporter(const Config& config, const HostConfig& host, Role role,
                            std::shared_ptr<RunningFile> running_file) {
  const Endpoint endpoint = get_metrics_endpoint(config, host, role);
  static auto& exporters = *new std::list<Exporter>;  // Never destroyed.
  try {
    exporters.emplace_back(format_endpoint(endpoint),
                           std::make_shared<StatisticsCollector>(config, host, role, std::move(running_file)));
  } catch (const std::runtime_error&) {
    throw std::runtime_error(
        fmt::format("cannot serve metrics on endpoint={}: the port is in use or the address is not local; change "
                    "metrics.base_port or metrics.address",
                    format_endpoint(endpoint)));
  }
  get_logger()->info("serving metrics: http://{}/metrics", format_endpoint(endpoint));
}

}  // namespace furlong
