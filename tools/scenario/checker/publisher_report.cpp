#include <algorithm>
#include <cmath>

#include "scenario/checker/report.hpp"

namespace furlong::scenario {
namespace {

constexpr double kMaxDegradation = 0.05;

double get_rate(std::uint64_t update_count, std::int64_t elapsed_ns) {
  return elapsed_ns > 0 ? static_cast<double>(update_count) * kSecondNs / static_cast<double>(elapsed_ns) : 0;
}

// The sum of some of the feeder's windows.
struct PublisherSample {
  std::uint64_t update_count = 0;
  std::int64_t elapsed_ns = 0;
  Histogram latency;

  void add(const RecordView& view) {
    const auto& window = view.get_record<PublisherWindowRecord>();
    update_count += window.update_count;
    elapsed_ns += window.end_time_ns - window.begin_time_ns;
    for (const BucketCount& bucket : view.get_tail<PublisherWindowRecord, BucketCount>()) {
      latency.counts.at(bucket.bucket_index) += bucket.count;
    }
  }

  [[nodiscard]] Json describe() const {
    Json description = describe_histogram(latency, false);
    description["rate"] = get_rate(update_count, elapsed_ns);
    return description;
  }
};

struct PublisherSamples {
  PublisherSample total;
  PublisherSample baseline;
  PublisherSample faulted;
  std::array<PublisherSample, 2> controls;  // Alternate baseline intervals.
};

// A window belongs to the interval in which it begins. A stalled publisher makes a long window, which therefore counts
// against the interval that stalled it.
PublisherSamples collect_samples(const CheckedRun& checked) {
  PublisherSamples samples;
  for (const RecordFile<FeederHeader>& feeder : checked.feed.get_feeders()) {
    for (const RecordView& view : feeder.get_records()) {
      if (view.type != RecordType::kPublisherWindow) continue;
      samples.total.add(view);
      const std::int64_t time_ns = view.get_record<PublisherWindowRecord>().begin_time_ns;
      std::size_t baseline_count = 0;
      for (const PublisherInterval& interval : checked.run.publisher_intervals) {
        if (!interval.is_faulted) ++baseline_count;
        if (time_ns < interval.start_ns || time_ns + kPublisherWindowNs > interval.end_ns) continue;
        (interval.is_faulted ? samples.faulted : samples.baseline).add(view);
        if (!interval.is_faulted) samples.controls.at(baseline_count % 2).add(view);
      }
    }
  }
  return samples;
}

double get_latency_ratio(const PublisherSample& left, const PublisherSample& right, double fraction) {
  const auto get_latency_ns = [&](const PublisherSample& sample) {
    return static_cast<double>(std::max<std::int64_t>(1, sample.latency.get_percentile_ns(fraction)));
  };
  return get_latency_ns(left) / get_latency_ns(right);
}

double get_worse_latency_ratio(const PublisherSample& left, const PublisherSample& right) {
  return std::max(get_latency_ratio(left, right, 0.5), get_latency_ratio(left, right, 0.9));
}

// True if the percentile is within kMaxDegradation of the baseline, or within the ratio between the two controls.
bool is_tail_within_limit(const PublisherSamples& samples, double fraction) {
  double limit = 1 + kMaxDegradation;
  if (samples.controls[0].update_count != 0 && samples.controls[1].update_count != 0) {
    const double control_ratio = get_latency_ratio(samples.controls[0], samples.controls[1], fraction);
    limit = std::max({limit, control_ratio, 1 / control_ratio});
  }
  return get_latency_ratio(samples.faulted, samples.baseline, fraction) <= limit;
}

void add_comparison(const PublisherSamples& samples, bool is_paced, Json& report) {
  const PublisherSample& faulted = samples.faulted;
  const PublisherSample& baseline = samples.baseline;
  if (faulted.elapsed_ns == 0 || baseline.update_count == 0) return;
  const double rate_ratio =
      get_rate(faulted.update_count, faulted.elapsed_ns) / get_rate(baseline.update_count, baseline.elapsed_ns);
  report[is_paced ? "publisher_rate_ratio" : "publisher_unpaced_rate_ratio"] = rate_ratio;
  bool is_within_limits = rate_ratio >= 1 - kMaxDegradation;
  if (is_paced) {
    const double ratio = get_worse_latency_ratio(faulted, baseline);
    report["publisher_latency_ratio"] = ratio;
    if (const auto& [first, second] = samples.controls; first.update_count != 0 && second.update_count != 0) {
      report["publisher_control_latency_ratio"] =
          std::max(get_worse_latency_ratio(first, second), get_worse_latency_ratio(second, first));
    }
    is_within_limits = is_within_limits && ratio <= 1 + kMaxDegradation && is_tail_within_limit(samples, 0.99) &&
                       is_tail_within_limit(samples, 0.999);
  }
  report["publisher"] = {{"baseline", baseline.describe()},
                         {"faulted", faulted.describe()},
                         {"control", Json::array({samples.controls[0].describe(), samples.controls[1].describe()})},
                         {"is_within_limits", is_within_limits}};
}

}  // namespace

void add_publisher_figures(const CheckedRun& checked, Json& report, Json& histograms) {
  const FeederHeader& header = checked.feed.get_header();
  const std::uint64_t published_count = checked.feed.get_published_count() - header.discarded_count;
  report["published_count"] = published_count;
  report["published_rate"] = get_rate(published_count, header.last_update_time_ns - header.start_time_ns);
  if (header.burst_update_count != 0)
    report["burst_rate"] = get_rate(header.burst_update_count, header.burst_elapsed_ns);
  const PublisherSamples samples = collect_samples(checked);
  // With a UDP feed this is the time to the end of the send, which every reader's latency includes.
  const char* const name = header.mode == FeederMode::kUdp ? "feeder" : "publisher";
  if (samples.total.latency.get_count() != 0) histograms[name] = describe_histogram(samples.total.latency);
  if (header.mode != FeederMode::kUdp) add_comparison(samples, header.mode == FeederMode::kApi, report);
}

}  // namespace furlong::scenario
