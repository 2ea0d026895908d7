#include <CLI/CLI.hpp>
#include <future>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "protocol/cluster_config.hpp"
#include "scenario/feeder/feed_editing.hpp"
#include "scenario/feeder/feeder.hpp"
#include "scenario/records/process.hpp"

namespace furlong::scenario {
namespace {

constexpr std::size_t kReservedRecordSize = 4U << 20U;  // Enough for the windows of a short latency run.

struct CommandOptions {
  std::string feed_path;
  std::string record_path;
  std::string schedule_path;
  std::string config_path;
  std::string host;
  TraceOptions trace;
  FeederOptions feeder;
  UdpSinkOptions udp;
  std::vector<std::uint64_t> update_indexes;
  std::vector<std::int64_t> retiming_times_ns;
  std::optional<Traffic> traffic;
  std::vector<std::string> partition_boundaries;
  std::int64_t clock_offset_ns = 0;
  std::int64_t max_age_ns = kMillisecondNs;
  std::optional<std::uint64_t> line_index;
  std::optional<std::int64_t> session_start_ns;
  std::optional<std::int64_t> wall_clock_offset_ns;
  int cpu = -1;
  bool is_unpaced = false;
  bool should_describe = false;
};

void add_options(CLI::App& app, CommandOptions& options) {
  app.add_option("--feed", options.feed_path, "The binary feed file")->required();
  app.add_option("--speed", options.trace.speed, "Divides the file's times");
  app.add_option("--duration-ns", options.trace.duration_ns, "Cuts or loops the file to this length");
  app.add_option("--period-ns", options.trace.period_ns, "Uses only this much of the file, before --speed applies");
  app.add_option("--burst-min-rate", options.trace.burst_min_rate, "Updates/s at which a 1 ms window is a burst");
  app.add_flag("--describe", options.should_describe, "Prints the trace's size, symbols and bursts as JSON, and exits");
  app.add_option("--update-index", options.update_indexes, "Adds this update's scheduled time to --describe");
  app.add_option("--retime", options.retiming_times_ns, "Pairs of an old and a new time: changes the file, and exits");
  const std::map<std::string, Traffic> traffic_names{
      {"definitions", Traffic::kDefinitions}, {"statuses", Traffic::kStatuses}, {"wide_quotes", Traffic::kWideQuotes}};
  app.add_option("--replace-traffic", options.traffic, "Replaces the file's quotes and trades, and exits")
      ->transform(CLI::CheckedTransformer(traffic_names));
  app.add_option("--schedule", options.schedule_path, "The readers' schedule file, which --describe creates");
  app.add_option("--record", options.record_path, "The record file to create");
  app.add_option("--clock-offset-ns", options.clock_offset_ns, "This process's clock minus the oracle's");
  app.add_option("--start-time-ns", options.feeder.start_time_ns, "Joins a trace that starts or started at this time");
  app.add_option("--session-start-ns", options.session_start_ns, "The feed session to continue; default: a new one");
  app.add_option("--wall-clock-offset-ns", options.wall_clock_offset_ns,
                 "The wall clock minus the oracle's; all feeders of a session need the same");
  app.add_option("--min-send-interval-ns", options.feeder.min_send_interval_ns,
                 "Sleeps this long after a send, unless late");
  app.add_option("--feed-time-resolution-ns", options.feeder.feed_time_resolution_ns,
                 "An even number; all feeders of a session need the same")
      ->check(CLI::PositiveNumber);
  app.add_option("--idle-sleep-ns", options.feeder.idle_sleep_ns, "Sleeps this long when nothing is due");
  app.add_option("--handover-timeout-ns", options.feeder.handover_timeout_ns,
                 "Hands over at SIGTERM, for at most this long");
  app.add_option("--cpu", options.cpu, "The CPU to run on");
  CLI::Option* const config = app.add_option("--config", options.config_path, "Publishes in this process");
  app.add_option("--host", options.host, "The publisher's host");
  app.add_flag("--unpaced", options.is_unpaced, "Publishes as fast as possible")->needs(config);
  CLI::Option* const stream = app.add_option("--stream", options.udp.stream, "The stream's name");
  app.add_option("--udp", options.udp.destinations, "Sends the live feed to ADDRESS:PORT")
      ->excludes(config)
      ->needs(stream);
  app.add_option("--partition-boundary", options.partition_boundaries, "Each of the stream's, for the live feed");
  app.add_option("--line-index", options.line_index, "This feeder sends one line, and others send the rest");
  app.add_option("--source-address", options.udp.source_address, "The live feed's source address");
  app.add_option("--key-file", options.udp.key_path, "Authenticates the live feed");
  app.add_flag("--answer-clock-probes", options.feeder.answers_clock_probes, "For a feed without max_clock_error");
  app.add_flag("!--no-repair", options.udp.offers_repair, "Offers no repair, so every loss is a feed gap");
  app.add_option("--mtu", options.udp.mtu, "The live feed's MTU");
  app.add_option("--max-age-ns", options.max_age_ns, "The stream's max_age")->check(CLI::PositiveNumber);
}

void print_description(const FeedSchedule& schedule, const std::vector<std::uint64_t>& update_indexes) {
  const std::uint64_t update_count = schedule.get_update_count();
  nlohmann::json description = {{"update_count", update_count},
                                {"duration_ns", update_count != 0 ? schedule.get_offset_ns(update_count - 1) : 0},
                                {"max_instrument_id", schedule.get_instruments().size() - 1},
                                {"update_times_ns", nlohmann::json::array()},
                                {"symbols", nlohmann::json::array()},
                                {"bursts", nlohmann::json::array()}};
  for (const FeedSchedule::Instrument& instrument : schedule.get_instruments()) {
    if (instrument.definition_index < update_count) description["symbols"].push_back(instrument.symbol.get_text());
  }
  for (const std::uint64_t index : update_indexes) {
    description["update_times_ns"].push_back(schedule.get_offset_ns(std::min(index, update_count)));
  }
  for (const IndexRange& burst : schedule.list_bursts()) {
    description["bursts"].push_back({schedule.get_offset_ns(burst.begin), schedule.get_offset_ns(burst.end - 1)});
  }
  std::cout << description << '\n';
}

void run_feeder(std::future<FeedSchedule> pending_schedule, CommandOptions& options) {
  const bool is_udp = !options.udp.destinations.empty();
  if (options.record_path.empty() || (!is_udp && options.config_path.empty())) {
    throw std::runtime_error("--record and one of --config and --udp are required");
  }
  if (const std::vector<std::string>& boundaries = options.partition_boundaries; is_udp) {
    const PartitionRule rule(static_cast<std::uint32_t>(boundaries.size() + 1), boundaries);
    options.udp.stream = ClusterConfig{.stream = options.udp.stream, .partition_rule = rule}.get_wire_name();
  }
  std::optional<MappedFile> schedule_file;
  if (!options.schedule_path.empty()) {
    schedule_file.emplace(options.schedule_path, MappedFile::Access::kReadWrite);
    options.feeder.schedule_header = &get_schedule_header(*schedule_file, options.schedule_path);
  }
  const FeederMode api_mode = options.is_unpaced ? FeederMode::kApiUnpaced : FeederMode::kApi;
  const std::atomic<bool>& is_stop_requested = install_stop_flag();
  const std::int64_t own_wall_offset_ns = measure_wall_clock_offset_ns();
  const std::int64_t session_start_ns = options.session_start_ns.value_or(get_time_ns() + own_wall_offset_ns);
  options.feeder.wall_clock_offset_ns =
      options.wall_clock_offset_ns.value_or(own_wall_offset_ns + options.clock_offset_ns);
  options.feeder.is_only_source = is_udp ? !options.line_index : options.is_unpaced;
  RecordWriter<FeederHeader> records(options.record_path,
                                     {.clock_offset_ns = options.clock_offset_ns,
                                      .mode = is_udp ? FeederMode::kUdp : api_mode,
                                      .line_index = options.line_index.value_or(0),
                                      .trace_options = options.trace,
                                      .session_start_ns = session_start_ns},
                                     kReservedRecordSize);
  const std::unique_ptr<FeedSink> sink =
      is_udp ? make_udp_sink(options.udp, options.max_age_ns)
             : make_publisher_sink(
                   {.config_path = options.config_path, .host = options.host, .stream = options.udp.stream});
  const FeedSchedule schedule = pending_schedule.get();
  pin_to_cpu(options.cpu);  // After the publisher has started its sender thread, which would inherit the CPU.
  const bool is_long_run = options.trace.duration_ns > 120 * kSecondNs;  // The finer log grows by up to 1.2 MB/s.
  options.feeder.send_time_resolution_ns = options.max_age_ns / (is_long_run ? 10 : 50);
  Feeder(schedule, *sink, records, options.feeder).run(is_stop_requested);
}

int run_command(int argument_count, char** arguments) {
  CommandOptions options;
  CLI::App app("Replays a binary feed file through the publishing API or as the live UDP feed, until SIGTERM");
  add_options(app, options);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (!options.retiming_times_ns.empty()) {
    retime_feed_file(options.feed_path, options.retiming_times_ns);
    return 0;
  }
  if (options.traffic) {
    replace_traffic(options.feed_path, *options.traffic);
    return 0;
  }
  const MappedFile file(options.feed_path);
  // Scanning the trace takes longer than a publisher's start, and would otherwise precede it in its host's outage.
  std::future pending_schedule = std::async(
      std::launch::async, [&] { return FeedSchedule(parse_feed_file(file, options.feed_path), options.trace); });
  if (options.feeder.start_time_ns == 0) pending_schedule.wait();
  if (options.should_describe) {
    const FeedSchedule schedule = pending_schedule.get();
    if (!options.schedule_path.empty())
      write_schedule_file(options.schedule_path, schedule, options.feeder.start_time_ns);
    print_description(schedule, options.update_indexes);
  } else {
    run_feeder(std::move(pending_schedule), options);
  }
  return 0;
}

}  // namespace
}  // namespace furlong::scenario

int main(int argc, char** argv) { return furlong::scenario::run_program(furlong::scenario::run_command, argc, argv); }
