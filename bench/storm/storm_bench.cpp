// Measures P3 on separate machines: a linked publisher's latency while all other hosts repair a shared loss, against
// the intervals between the losses. bench/storm/run-host starts it, and drops the live data of interval 0 of each
// cycle.

#include <fmt/format.h>

#include <array>
#include <functional>

#include "common/workload.hpp"
#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "scenario/records/histogram.hpp"

namespace furlong::bench {
namespace {

// Intervals are ranges of sequences, so the machines need no common clock.
constexpr std::uint64_t kIntervalUpdateCount = 1U << 14U;
constexpr std::size_t kIntervalsPerCycle = 8;
constexpr std::size_t kWarmUpCycleCount = 20;  // More than one lap of the default ring.
constexpr std::size_t kBaselineIndex = 7;
constexpr std::size_t kCyclesPerSecond = 2;

struct Interval {
  scenario::Histogram latency;  // From the scheduled time to the end of the publishing call.
  std::int64_t call_ns = 0;     // Inside those calls.
  std::int64_t elapsed_ns = 0;
};
using Measure = std::function<double(const Interval&)>;

Quote make_expected_quote(std::uint64_t index) noexcept {
  return {static_cast<Price>(index), static_cast<Price>(index + 1), 100, 200};
}

// The median over the cycles of one interval's value divided by the nearest baseline interval's, with the median's
// distribution-free 95% confidence interval.
void print_ratio(std::span<const Interval> intervals, int offset, const Measure& measure) {
  std::vector<double> ratios;
  for (std::size_t index = kBaselineIndex; index + kIntervalsPerCycle < intervals.size(); index += kIntervalsPerCycle) {
    ratios.push_back(measure(intervals[index + offset]) / measure(intervals[index]));
  }
  std::ranges::sort(ratios);
  const auto count = static_cast<double>(ratios.size());
  const auto low_index = static_cast<std::size_t>(std::max(0.0, count / 2 - 0.98 * std::sqrt(count) - 1));
  fmt::print("  {:.3f} ({:.3f}-{:.3f})", ratios[ratios.size() / 2], ratios[low_index],
             ratios[ratios.size() - 1 - low_index]);
}

void print_report(std::span<const Interval> intervals) {
  const auto measure_percentile = [](double fraction) -> Measure {
    return [=](const Interval& interval) { return static_cast<double>(interval.latency.get_percentile_ns(fraction)); };
  };
  const std::array<std::pair<const char*, Measure>, 6> measures{{
      {"rate",
       [](const Interval& interval) { return 1e9 * kIntervalUpdateCount / static_cast<double>(interval.elapsed_ns); }},
      {"call_ns",
       [](const Interval& interval) { return static_cast<double>(interval.call_ns) / kIntervalUpdateCount; }},
      {"p50_ns", measure_percentile(0.5)},
      {"p90_ns", measure_percentile(0.9)},
      {"p99_ns", measure_percentile(0.99)},
      {"p999_ns", measure_percentile(0.999)},
  }};
  constexpr std::array<std::pair<const char*, int>, 4> kOffsets{
      {{"control", -2}, {"outage", 1}, {"repair", 2}, {"late repair", 3}}};
  fmt::print("{:<8}{:>10}", "measure", "baseline");
  for (const auto& [name, offset] : kOffsets) fmt::print("  {:<19}", name);
  for (const auto& [name, measure] : measures) {
    std::vector<double> values;
    for (std::size_t index = kBaselineIndex; index < intervals.size(); index += kIntervalsPerCycle) {
      values.push_back(measure(intervals[index]));
    }
    std::ranges::sort(values);
    fmt::print("\n{:<8}{:>10.0f}", name, values[values.size() / 2]);
    for (const auto& column : kOffsets) print_ratio(intervals, column.second, measure);
  }
  fmt::print("\n");
}

void run_publisher(const std::string& config_path, const Options& options, std::size_t cycle_count) {
  const Workload workload(options);
  std::vector<Interval> intervals((kWarmUpCycleCount + cycle_count + 1) * kIntervalsPerCycle);
  Publisher publisher({.config_path = config_path});
  const std::int64_t start_ns = get_time_ns() + 2 * kSecondNs;  // For the other hosts to join.
  while (get_time_ns() < start_ns) publisher.publish_heartbeat(get_time_ns());

  std::uint64_t scheduled_offset = 0;
  std::int64_t end_ns = start_ns;
  for (std::uint64_t sequence = 1; sequence < intervals.size() * kIntervalUpdateCount; ++sequence) {
    scheduled_offset += workload.get_gap(sequence);
    const auto scheduled_ns = start_ns + static_cast<std::int64_t>(scheduled_offset >> Workload::kTimeFractionBits);
    const Update update =
        sequence <= options.instrument_count
            ? make_definition(sequence - 1, scheduled_ns,
                              Symbol::parse(fmt::format("S{}", sequence)).value_or(Symbol{}))
            : make_quote(workload.get_instrument_id(sequence), scheduled_ns, make_expected_quote(sequence));
    std::int64_t now_ns = get_time_ns();
    for (; now_ns < scheduled_ns; now_ns = get_time_ns()) publisher.poll();
    static_cast<void>(publisher.publish(update, now_ns));  // A refusal shows in the last sequence.
    const std::int64_t previous_end_ns = std::exchange(end_ns, get_time_ns());
    Interval& interval = intervals[sequence / kIntervalUpdateCount];
    interval.latency.record(end_ns - scheduled_ns);
    interval.call_ns += end_ns - now_ns;
    interval.elapsed_ns += end_ns - previous_end_ns;
  }
  if (publisher.get_sequence() + 1 != intervals.size() * kIntervalUpdateCount) {
    throw std::runtime_error(fmt::format("the stream ends at an unexpected sequence={}", publisher.get_sequence()));
  }
  print_report(std::span(intervals).subspan(kWarmUpCycleCount * kIntervalsPerCycle));
}

struct CheckingReader {
  std::uint64_t update_count = 0;
  std::uint64_t wrong_count = 0;
  std::uint64_t gap_count = 0;

  void on_update(const Update& update, const Delivery& delivery) {
    ++update_count;
    if (update.kind == UpdateKind::kQuote && update.quote != make_expected_quote(delivery.sequence)) ++wrong_count;
  }
  void on_gap(const Gap& /*gap*/) { ++gap_count; }
};

bool run_reader(const std::string& stream, double seconds) {
  Subscriber subscriber({.stream = stream, .wait_strategy = WaitStrategy::kSleep});
  CheckingReader reader;
  for (const auto end_ns = get_time_ns() + static_cast<std::int64_t>(seconds * 1e9); get_time_ns() < end_ns;) {
    if (subscriber.poll(reader) == 0) subscriber.wait(kSecondNs);
  }
  fmt::print("update_count={} wrong_count={} gap_count={}\n", reader.update_count, reader.wrong_count,
             reader.gap_count);
  return reader.update_count != 0 && reader.wrong_count == 0;
}

int run_command(int argument_count, char** arguments) {
  Options options{.rate = kIntervalUpdateCount * kIntervalsPerCycle * kCyclesPerSecond};
  std::string config_path;
  std::string stream;
  std::size_t cycle_count = 100;
  CLI::App app("Measures the publisher while the other hosts repair a shared loss twice a second");
  app.require_subcommand(1);
  CLI::App* const publish = app.add_subcommand("publish");
  publish->add_option("config", config_path)->required();
  publish->add_option("--cycles", cycle_count)->check(CLI::Range(8, 3600));
  CLI::App* const read = app.add_subcommand("read");
  read->add_option("stream", stream)->required();
  read->add_option("--seconds", options.seconds)->check(CLI::Range(1, 4000));
  CLI11_PARSE(app, argument_count, arguments);
  if (read->parsed()) return run_reader(stream, options.seconds) ? EXIT_SUCCESS : EXIT_FAILURE;
  run_publisher(config_path, options, cycle_count);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) {
  try {
    return furlong::bench::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return EXIT_FAILURE;
  }
}
