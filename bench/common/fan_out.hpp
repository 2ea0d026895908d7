#pragma once

#include <nlohmann/json.hpp>

#include <iostream>

#include "common/processes.hpp"
#include "common/update_checker.hpp"

// One open-loop publisher and its reader processes, for any messaging system. A System has
//   System(const Options&, const Workload&, const Settings&);   starts its daemons
//   class Sink;     Sink(System&); bool is_ready(); void publish(span<const Update>, now_ns); void idle(now_ns);
//   class Source;   Source(System&, reader, UpdateChecker&); bool poll(); void wait(); bool is_live();
//                   uint64_t get_next_index(); optional<uint64_t> get_total_volume();
namespace furlong::bench {

template <typename System>
class FanOutRun {
 public:
  FanOutRun(const Options& options, const typename System::Settings& settings)
      : options_(options), workload_(options), system_(options_, workload_, settings) {}

  nlohmann::ordered_json run() {
    ChildProcesses readers;
    for (int reader = 0; reader < options_.reader_count; ++reader) readers.start([&] { run_reader(reader); });
    typename System::Sink sink(system_);
    pin_to_cpu(options_.get_publisher_cpu());
    const auto wait_for_readers = [&](const char* description, Phase phase) {
      wait_until(description, [&] {
        sink.idle(clock_.read_ns());
        return sink.is_ready() &&
               std::ranges::all_of(results_, [&](const auto& result) { return result.phase >= phase; });
      });
    };
    wait_for_readers("the readers to attach", Phase::kReady);
    control_.start_ns = clock_.read_ns() + kWarmUpNs;
    publish_workload(sink);
    wait_for_readers("the readers to catch up", Phase::kCaughtUp);
    control_.is_finished = true;
    wait_for_readers("the noise floor", Phase::kFinished);
    return make_report();
  }

 private:
  using Phase = ReaderResult::Phase;
  static constexpr std::int64_t kWarmUpNs = 200 * kMillisecondNs;

  struct Control {
    std::atomic<std::int64_t> start_ns{0};  // The end of the warm-up.
    std::atomic<std::uint64_t> published_count{~std::uint64_t{0}};
    std::atomic<bool> is_finished{false};
  };

  [[nodiscard]] static std::int64_t convert_seconds(double seconds) { return std::llround(seconds * 1e9); }

  void publish_workload(typename System::Sink& sink) {
    const TscClock clock = clock_;
    const std::int64_t start_ns = control_.start_ns;
    const std::int64_t end_ns = start_ns + convert_seconds(options_.seconds);
    const std::int64_t first_ns = start_ns - kWarmUpNs * 9 / 10;
    const bool is_paced = options_.rate != 0;
    const std::size_t max_batch_size = options_.max_batch_size;
    std::vector<Update> batch(max_batch_size);
    std::uint64_t index = 0;
    std::uint64_t warm_up_count = 0;
    std::uint64_t schedule = 0;
    std::uint64_t volume = 0;
    const auto get_scheduled_ns = [&] {
      return first_ns + static_cast<std::int64_t>(schedule >> Workload::kTimeFractionBits);
    };
    for (std::int64_t now_ns = clock.read_ns(); now_ns < end_ns;) {
      std::size_t size = 0;
      for (; size < max_batch_size && get_scheduled_ns() <= now_ns; ++size, ++index) {
        workload_.write_update(index, is_paced ? get_scheduled_ns() : now_ns, batch[size]);
        volume += batch[size].payload_words[1] - batch[size].payload_words[2];  // Zero for a quote.
        schedule += workload_.get_gap(index);
      }
      size != 0 ? sink.publish({batch.data(), size}, now_ns) : sink.idle(now_ns);
      now_ns = clock.read_ns();
      if (now_ns < start_ns) {
        warm_up_count = index;
      } else if (size != 0) {
        publish_latency_.record(now_ns - batch[size / 2].source_time_ns, size);
      }
    }
    measured_count_ = index - warm_up_count;
    total_volume_ = volume;
    control_.published_count = index;
  }

  void run_reader(int reader) {
    ReaderResult& result = results_[reader];
    UpdateChecker checker(options_, clock_, result);
    typename System::Source source(system_, reader, checker);
    pin_to_cpu(options_.get_reader_cpu(reader));
    wait_until("the stream", [&] { return source.poll(), source.is_live(); });
    result.phase = Phase::kReady;
    while (control_.start_ns == 0) continue;
    checker.set_measure_from_ns(control_.start_ns);
    const bool is_stalled = reader < options_.stalled_reader_count;
    while (source.get_next_index() < control_.published_count.load(std::memory_order_relaxed)) {
      if (is_stalled) {
        stall_and_recover(source, result);
      } else if (options_.poll_interval_us != 0) {
        poll_after_interval(source, result);
      } else if (!source.poll()) {
        source.wait();
      }
    }
    result.phase = Phase::kCaughtUp;
    while (!control_.is_finished) continue;
    measure_noise_floor(clock_, convert_seconds(options_.noise_floor_seconds), result.noise_floor);
    result.total_volume = source.get_total_volume().value_or(kNoVolume);
    result.phase = Phase::kFinished;
  }

  void stall_and_recover(typename System::Source& source, ReaderResult& result) {
    std::this_thread::sleep_for(std::chrono::milliseconds(options_.stall_ms));
    const std::int64_t wake_ns = clock_.read_ns();
    wait_until("recovery", [&] { return source.poll(), source.is_live(); });
    if (control_.published_count == ~std::uint64_t{0}) result.recovery.record(clock_.read_ns() - wake_ns);
  }

  void poll_after_interval(typename System::Source& source, ReaderResult& result) {
    // A short poll means that the reader has caught up.
    constexpr std::uint64_t kMinBacklog = 32;
    const std::int64_t due_ns = clock_.read_ns() + options_.poll_interval_us * kMicrosecondNs;
    while (clock_.read_ns() < due_ns) continue;
    for (std::uint64_t previous = source.get_next_index();; previous = source.get_next_index()) {
      source.poll();
      if (source.get_next_index() < previous + kMinBacklog) break;
    }
    result.busy_ns += clock_.read_ordered_ns() - due_ns;
  }

  [[nodiscard]] static std::vector<std::int64_t> sort_quantiles(std::span<const ReaderResult> results,
                                                                scenario::Histogram ReaderResult::*member,
                                                                double fraction) {
    std::vector<std::int64_t> values;
    for (const ReaderResult& result : results) values.push_back((result.*member).get_percentile_ns(fraction));
    std::ranges::sort(values);
    return values;
  }

  // The median reader's latency and the median core's floor, in ten steps for each nine from p20.6 to p99.999.
  [[nodiscard]] static nlohmann::ordered_json list_percentiles(std::span<const ReaderResult> results) {
    nlohmann::ordered_json rows;
    for (int step = 1; step <= 50; ++step) {
      const double fraction = 1 - std::pow(10, -step / 10.0);
      const std::size_t median = results.size() / 2;
      rows.push_back({{"fraction", fraction},
                      {"latency_ns", sort_quantiles(results, &ReaderResult::latency, fraction)[median]},
                      {"floor_ns", sort_quantiles(results, &ReaderResult::noise_floor, fraction)[median]}});
    }
    return rows;
  }

  [[nodiscard]] nlohmann::ordered_json make_report() const {
    nlohmann::ordered_json report{
        {"published_rate", std::llround(static_cast<double>(measured_count_) / options_.seconds)},
        {"publish_p50_ns", publish_latency_.get_percentile_ns(0.5)},
        {"publish_p90_ns", publish_latency_.get_percentile_ns(0.9)},
        {"publish_p999_ns", publish_latency_.get_percentile_ns(0.999)}};
    const auto stalled = results_.first(std::min(options_.stalled_reader_count, options_.reader_count));
    const auto healthy = results_.subspan(stalled.size());
    const auto add_quantile = [&](const std::string& name, std::span<ReaderResult> results,
                                  scenario::Histogram ReaderResult::*member, double fraction) {
      if (results.empty()) return;
      const std::vector<std::int64_t> values = sort_quantiles(results, member, fraction);
      report[name] = values[values.size() / 2];
      report["worst_" + name] = values.back();
    };
    add_quantile("p50_ns", healthy, &ReaderResult::latency, 0.5);
    add_quantile("p90_ns", healthy, &ReaderResult::latency, 0.9);
    add_quantile("p99_ns", healthy, &ReaderResult::latency, 0.99);
    add_quantile("p999_ns", healthy, &ReaderResult::latency, 0.999);
    add_quantile("floor_p999_ns", healthy, &ReaderResult::noise_floor, 0.999);
    add_quantile("recovery_p50_ns", stalled, &ReaderResult::recovery, 0.5);
    if (!healthy.empty()) {
      const auto get_tail_ns = [](const ReaderResult& result) { return result.latency.get_percentile_ns(0.999); };
      report["worst_reader_floor_p999_ns"] =
          std::ranges::max_element(healthy, {}, get_tail_ns)->noise_floor.get_percentile_ns(0.999);
      if (options_.reports_percentiles) report["percentiles"] = list_percentiles(healthy);
    }
    std::uint64_t gap_count = 0;
    std::uint64_t error_count = 0;
    double busy_ns = 0;
    for (const ReaderResult& result : healthy) {
      gap_count += result.gap_count;
      busy_ns += static_cast<double>(result.busy_ns) / static_cast<double>(healthy.size());
    }
    for (const ReaderResult& result : results_) {
      error_count += result.error_count + (result.total_volume != kNoVolume && result.total_volume != total_volume_);
    }
    if (busy_ns != 0)
      report["reader_ps_per_update"] = std::llround(1000 * busy_ns / static_cast<double>(control_.published_count));
    report["gap_count"] = gap_count;
    report["error_count"] = error_count;
    return report;
  }

  static constexpr std::uint64_t kNoVolume = ~std::uint64_t{0};

  const Options options_;
  const TscClock clock_;
  const Workload workload_;
  System system_;
  Control& control_ = allocate_shared<Control>(1)[0];
  std::span<ReaderResult> results_ = allocate_shared<ReaderResult>(options_.reader_count);
  scenario::Histogram publish_latency_;
  std::uint64_t measured_count_ = 0;
  std::uint64_t total_volume_ = 0;
};

// Prints one line of JSON. The exit status is 1 after a wrong answer and 2 after any other failure.
template <typename System>
int run_fan_out_main(const char* description, int argument_count, char** arguments) try {
  CLI::App app(description);
  Options options;
  typename System::Settings settings;
  options.add_to(app);
  settings.add_to(app);
  CLI11_PARSE(app, argument_count, arguments);
  const nlohmann::ordered_json report = FanOutRun<System>(options, settings).run();
  std::cout << report << '\n';
  return report["error_count"] == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << arguments[0] << ": " << error.what() << '\n';
  return 2;
}

}  // namespace furlong::bench
