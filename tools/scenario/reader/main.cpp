#include <CLI/CLI.hpp>
#include <fstream>

#include "scenario/reader/spanning_reader.hpp"
#include "scenario/records/process.hpp"

namespace furlong::scenario {
namespace {

std::vector<std::string> read_symbols(const std::string& path) {
  std::vector<std::string> symbols;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) symbols.push_back(line);
  if (symbols.empty()) throw std::runtime_error("--symbols-file lists no symbol: path=" + path);
  return symbols;
}

int run_command(int argument_count, char** arguments) {
  ReaderOptions options;
  std::string symbols_path;
  std::string wait_strategy = "spin";
  CLI::App app("Subscribes to a stream and records what furlong_scenario_checker needs, until SIGTERM");
  app.add_option("--stream", options.subscriber.stream, "The stream's name")->required();
  app.add_option("--directory", options.subscriber.directory, "Where the host's segment is");
  app.add_option("--record", options.record_path, "The record file to create");
  app.add_option("--schedule", options.schedule_path, "The feeder's schedule file");
  std::vector<std::tuple<std::uint32_t, std::string, std::string, std::string, std::int64_t, std::int64_t>> partitions;
  app.add_option("--partition", partitions, "INDEX,PREFIX,RECORD,SCHEDULE,AT_NS,UNTIL_NS for each partition to read")
      ->delimiter(',')
      ->excludes("--record", "--schedule");
  app.add_option("--name", options.subscriber.name, "The name that furlong top shows");
  app.add_option("--symbols-file", symbols_path, "One symbol a line; default: all")->check(CLI::ExistingFile);
  app.add_option("--wait", wait_strategy, "The wait strategy")->check(CLI::IsMember({"spin", "sleep"}));
  app.add_option("--sleep-interval-ns", options.subscriber.sleep_interval_ns, "For --wait sleep; 0 is the default");
  app.add_option("--max-lag-ns", options.subscriber.max_lag_ns, "The lag that causes a snapshot; 0 is the default");
  app.add_option("--cpu", options.cpu, "The CPU to run on");
  app.add_option("--clock-offset-ns", options.clock_offset_ns, "This process's clock minus the oracle's");
  app.add_flag("--remote", options.is_remote, "The publisher is on another host");
  app.add_flag("--sample-delivery-times", options.samples_delivery_times, "For the latency from a UDP feed's sends");
  app.add_option("--noise-floor-ns", options.noise_floor_ns, "How long to measure the noise floor after SIGTERM");
  app.add_option("--reserved-record-bytes", options.reserved_record_bytes, "Records of this size need no system call");
  app.add_option("--checkpoint-interval-ns", options.checkpoint_interval_ns, "Time between checkpoints");
  app.add_flag("--replay-until-lapped", options.subscriber.replay_until_lapped, "Take no snapshot unless lapped");
  app.add_flag("--conflate", options.subscriber.conflate, "Take changes instead of updates");
  app.add_option("--final-state", options.final_state_path, "The CSV file to write after SIGTERM");
  try {
    app.parse(argument_count, arguments);
    if (partitions.empty() && options.record_path.empty()) throw CLI::RequiredError("--record");
    if (partitions.empty() && options.schedule_path.empty()) throw CLI::RequiredError("--schedule");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (!symbols_path.empty()) options.subscriber.symbols = read_symbols(symbols_path);
  if (wait_strategy == "sleep") options.subscriber.wait_strategy = WaitStrategy::kSleep;
  for (const auto& [index, prefix, record_path, schedule_path, at_ns, until_ns] : partitions)
    options.partitions.push_back({index, prefix, record_path, schedule_path, at_ns, until_ns});
  partitions.empty() ? run_reader(options) : run_spanning_reader(options);
  return 0;
}

}  // namespace
}  // namespace furlong::scenario

int main(int argc, char** argv) { return furlong::scenario::run_program(furlong::scenario::run_command, argc, argv); }
