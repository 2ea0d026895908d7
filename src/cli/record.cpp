#include <fmt/format.h>

#include <csignal>
#include <memory>
#include <stdexcept>
#include <system_error>
#include <vector>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "feed/files/recorder.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kCatchUpTimeoutNs = 200 * kMillisecondNs;

struct RecordOptions {
  SegmentSelection segment;
  RecordingOptions recording;
  std::vector<std::string> symbols;
  std::int64_t duration_ns = 0;
};

void record_until_stopped(Subscriber& subscriber, Recorder& recorder, const RecordOptions& options,
                          const std::atomic<bool>& is_stop_requested) {
  const std::int64_t start_ns = get_time_ns();
  bool is_blind = false;
  while (!is_stop_requested && (options.duration_ns == 0 || get_time_ns() - start_ns < options.duration_ns)) {
    recorder.poll();
    const bool was_blind = std::exchange(is_blind, subscriber.get_status() == Status::kBlind);
    if (is_blind && !was_blind)
      fmt::print(stderr, "furlong: the recorder is blind: {}\n", subscriber.describe_staleness());
    subscriber.wait(Recorder::kFlushIntervalNs);
  }
  // A replay stays stale after a recording that ends stale, which a short delay of the recorder should not cause.
  const std::int64_t deadline_ns = get_time_ns() + kCatchUpTimeoutNs;
  while (!recorder.is_live() && !is_blind && get_time_ns() < deadline_ns) {
    recorder.poll();
    subscriber.wait(Recorder::kFlushIntervalNs);
  }
}

void run_record(RecordOptions& options) {
  resolve_segment_selection(options.segment);
  const std::atomic<bool>& is_stop_requested = install_stop_handler();
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));  // A file size limit is then an error like a full disk.
  Subscriber subscriber({.stream = options.segment.stream,
                         .symbols = options.symbols,
                         .directory = options.segment.directory,
                         .name = "furlong record",
                         .replay_until_lapped = true,
                         .wait_strategy = WaitStrategy::kSleep});
  Recorder recorder(subscriber, options.recording);
  try {
    record_until_stopped(subscriber, recorder, options, is_stop_requested);
    recorder.finish();
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("{}; what was written until then can be replayed", error.what()));
  }
  const Recorder::Totals& totals = recorder.get_totals();
  fmt::print("recorded {}: update_count={} gap_count={} snapshot_count={}\n", options.recording.path,
             totals.update_count, totals.gap_count, totals.snapshot_count);
  if (totals.snapshot_count == 0)
    throw std::runtime_error("the recording is empty: " + subscriber.describe_staleness());
}

}  // namespace

void add_record_command(CLI::App& app) {
  const auto options = std::make_shared<RecordOptions>();
  CLI::App& command =
      *app.add_subcommand("record", "Write what a reader on this host sees to a file that replays as a feed");
  command.add_option("output", options->recording.path, "The recording to create")->required();
  command.add_option("symbols", options->symbols, "Default: every instrument");
  add_segment_options(command, options->segment);
  add_duration_option(command, "--duration", options->duration_ns, "Exit after this time");
  command.add_flag("--overwrite", options->recording.should_overwrite, "Replace an existing recording");
  command
      .add_option("--rotate-size", options->recording.rotate_size_bytes,
                  "Write OUTPUT.000001 and so on, each of about this size, such as 4GB")
      ->transform(CLI::AsSizeValue(true));
  add_duration_option(command, "--rotate-interval", options->recording.rotate_interval_ns,
                      "The same, each for this time");
  command.callback([options] { run_record(*options); });
}

}  // namespace furlong
