#include <fmt/format.h>

#include <csignal>
#include <memory>
#include <stdexcept>
#include <system_error>
#include <vector>

#include "cli/commands.hpp"
#include "cli/daemon_command.hpp"
#include "cli/duration_option.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "feed/files/recorder.hpp"
#include "os/service_notification.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kBacklogTimeoutNs = 2 * kSecondNs;
constexpr std::int64_t kCatchUpTimeoutNs = 200 * kMillisecondNs;
constexpr std::int64_t kWatchdogIntervalNs = 100 * kMillisecondNs;
constexpr std::int64_t kSupervisedRotateIntervalNs = 3600 * kSecondNs;

struct RecordOptions {
  SegmentSelection segment;
  RecordingOptions recording;
  std::vector<std::string> symbols;
  std::int64_t duration_ns = 0;
  bool is_supervised = false;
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
}

// Records what the ring has at the time of the call. A busy stream always has work, so a deadline shows the progress.
void record_backlog(Subscriber& subscriber, Recorder& recorder) {
  const std::int64_t stop_ns = get_time_ns();
  recorder.poll();
  while (subscriber.has_work() && subscriber.get_fresh_until_ns() < stop_ns + subscriber.get_max_age_ns() &&
         get_time_ns() - stop_ns < kBacklogTimeoutNs) {
    recorder.poll();
  }
  // A replay stays stale after a recording that ends stale, which a short delay of the recorder should not cause.
  const std::int64_t deadline_ns = get_time_ns() + kCatchUpTimeoutNs;
  while (!recorder.is_live() && subscriber.get_status() != Status::kBlind && get_time_ns() < deadline_ns) {
    recorder.poll();
    subscriber.wait(Recorder::kFlushIntervalNs);
  }
}

void run_record(RecordOptions& options) {
  resolve_segment_selection(options.segment);
  const std::atomic<bool>& is_stop_requested = install_stop_handler();
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));  // A file size limit is then an error like a full disk.
  const ServiceNotifier notifier;
  options.recording.report_liveness = [&notifier, next_report_ns = std::int64_t{0}]() mutable {
    if (get_time_ns() < next_report_ns) return;
    notifier.send_state("WATCHDOG=1");
    next_report_ns = get_time_ns() + kWatchdogIntervalNs;
  };
  Recorder recorder({.stream = options.segment.stream,
                     .symbols = options.symbols,
                     .directory = options.segment.directory,
                     .name = "furlong record",
                     .replay_until_lapped = true,
                     .wait_strategy = WaitStrategy::kSleep},
                    options.recording);
  Subscriber& subscriber = recorder.get_subscriber();
  notifier.send_state("READY=1");
  try {
    record_until_stopped(subscriber, recorder, options, is_stop_requested);
    record_backlog(subscriber, recorder);
    recorder.flush();
    notifier.send_state("STOPPING=1");
    recorder.finish();
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("{}; what was written until then can be replayed", error.what()));
  }
  const Recorder::Totals& totals = recorder.get_totals();
  fmt::print("recorded {}: update_count={} gap_count={} snapshot_count={} stream={}\n", options.recording.path,
             totals.update_count, totals.gap_count, totals.snapshot_count, options.segment.stream);
  if (totals.snapshot_count == 0)
    throw std::runtime_error("the recording is empty: " + subscriber.describe_staleness());
}

void supervise_recorder(RecordOptions& options) {
  resolve_segment_selection(options.segment);  // Once, so that every restart records the same stream.
  const RecordingOptions& recording = options.recording;
  ServiceDefinition service{
      "record",
      {"record", "--stream=" + options.segment.stream, "--directory=" + options.segment.directory,
       fmt::format("--rotate-size={}", recording.rotate_size_bytes),
       fmt::format("--rotate-interval={}ns",
                   recording.is_rotated() ? recording.rotate_interval_ns : kSupervisedRotateIntervalNs),
       "--", recording.path}};
  service.arguments.insert(service.arguments.end(), options.symbols.begin(), options.symbols.end());
  supervise_service(service);
}

}  // namespace

void add_record_command(CLI::App& app) {
  const auto options = std::make_shared<RecordOptions>();
  CLI::App& command =
      *app.add_subcommand("record", "Write what a reader on this host sees to a file that replays as a feed");
  command.add_option("output", options->recording.path, "The recording to create, or to continue if it has parts")
      ->required();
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
  command
      .add_flag("--supervise", options->is_supervised,
                "Run it as a child process, and restart that at once if it exits or freezes. Default parts: hourly")
      ->excludes("--overwrite", "--duration");
  command.callback([options] { options->is_supervised ? supervise_recorder(*options) : run_record(*options); });
}

}  // namespace furlong
