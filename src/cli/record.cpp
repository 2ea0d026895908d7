#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <system_error>
#include <vector>

#include "cli/commands.hpp"
#include "cli/daemon_command.hpp"
#include "cli/duration_option.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "client/partition_provider.hpp"
#include "core/stream_name.hpp"
#include "feed/escaped_literal.hpp"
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

// Each partition that `options` needs has a recording of its own, with its index after the path.
std::vector<RecordOptions> divide_by_partition(const RecordOptions& options) {
  const PartitionRule& rule = options.segment.cluster.partition_rule;
  const std::string& stream = options.segment.stream;
  if (rule.get_count() == 1 || get_whole_stream_name(stream) != stream) return {options};
  std::vector<RecordOptions> parts;
  for (std::uint32_t index = 0; index < rule.get_count(); ++index) {
    RecordOptions part = options;
    std::erase_if(part.symbols, [&](const std::string& symbol) { return rule.get_partition(symbol) != index; });
    part.segment.stream = get_partition_name(stream, index);
    part.recording.path = get_partition_name(options.recording.path, index);
    if (options.symbols.empty() || !part.symbols.empty()) parts.push_back(std::move(part));
  }
  return parts;
}

// The files that --overwrite replaces besides those of `parts`: a backtest of the path would play them too.
class OtherPartitionFiles {
 public:
  // Throws std::runtime_error before any file has changed.
  OtherPartitionFiles(const RecordOptions& options, const std::vector<RecordOptions>& parts) {
    const RecordingOptions& recording = options.recording;
    if (get_whole_stream_name(options.segment.stream) != options.segment.stream) return;
    for (const RecordOptions& part : parts) {
      if (parts.size() > 1 && !recording.is_rotated())
        static_cast<void>(check_existing_output(part.recording.path, recording.should_overwrite));
    }
    const std::filesystem::path directory = std::filesystem::absolute(recording.path).parent_path();
    if (!recording.should_overwrite || !std::filesystem::is_directory(directory)) return;
    for (std::uint32_t index = 0; index <= kMaxPartitionCount; ++index) {
      const std::string path = index == kMaxPartitionCount ? recording.path : get_partition_name(recording.path, index);
      const std::vector<std::string> old_paths = find_old_files(path);
      const auto has_path = [&](const RecordOptions& part) { return part.recording.path == path; };
      if (old_paths.empty() || std::ranges::any_of(parts, has_path)) continue;
      locks_.push_back(lock_parts(path));
      paths_.insert(paths_.end(), old_paths.begin(), old_paths.end());
    }
  }

  void remove_files() {
    for (const std::string& path : paths_) std::filesystem::remove(path);
    locks_.clear();
  }

 private:
  std::vector<FileDescriptor> locks_;
  std::vector<std::string> paths_;
};

struct RuleChange : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The files of one run must not mix the partitions of two rules.
class RuleCheck {
 public:
  explicit RuleCheck(const SegmentSelection& segment)
      : directory_(segment.directory), stream_(get_whole_stream_name(segment.stream)) {
    // The name of one partition does not say how many there are.
    if (stream_ == segment.stream || segment.cluster.partition_rule.get_count() > 1)
      *rule_ = segment.cluster.partition_rule;
  }

  // Throws RuleChange.
  void check_rule() const {
    const std::optional<PartitionRule> rule = make_host_partition_provider(directory_, stream_)->find_new_rule(0);
    if (!*rule_) *rule_ = rule;
    if (!rule || rule == *rule_) return;
    throw RuleChange(fmt::format(
        "the host now has other partitions of the stream; start the recorder again: stream={} partition_count={}",
        stream_, rule->get_count()));
  }

 private:
  std::string directory_;
  std::string stream_;
  // The recorder has a copy of this object.
  std::shared_ptr<std::optional<PartitionRule>> rule_ = std::make_shared<std::optional<PartitionRule>>();
};

// Reports to the service manager what every recorder has reported.
class RecorderGroup {
 public:
  RecorderGroup(std::size_t recorder_count, OtherPartitionFiles other_files)
      : other_files_(std::move(other_files)), is_alive_(recorder_count), starting_count_(recorder_count) {}

  void report_start() {
    if (--starting_count_ != 0) return;
    other_files_.remove_files();
    notifier_.send_state("READY=1");
  }
  void report_liveness(std::size_t index) {
    const std::scoped_lock lock(mutex_);
    is_alive_[index] = true;
    if (get_time_ns() < next_report_ns_ || std::ranges::count(is_alive_, false) != 0) return;
    notifier_.send_state("WATCHDOG=1");
    next_report_ns_ = get_time_ns() + kWatchdogIntervalNs;
    is_alive_.assign(is_alive_.size(), false);
  }
  void report_stop() const { notifier_.send_state("STOPPING=1"); }

  // At a change of the rule: whether a recording has a snapshot.
  void report_content() noexcept { has_content_ = true; }
  [[nodiscard]] bool has_content() const noexcept { return has_content_; }
  // One recorder's error ends the others, so that the process exits and can be restarted.
  void report_failure() noexcept { has_failed_ = true; }
  [[nodiscard]] bool is_stopping() const noexcept { return is_stop_requested_ || has_failed_; }

 private:
  const std::atomic<bool>& is_stop_requested_ = install_stop_handler();
  OtherPartitionFiles other_files_;
  ServiceNotifier notifier_;
  std::mutex mutex_;
  std::vector<bool> is_alive_;  // Since the last report.
  std::int64_t next_report_ns_ = 0;
  std::atomic<std::size_t> starting_count_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> has_content_ = false;
};

void warn_of_undefined_symbols(const Subscriber& subscriber) {
  for (const std::string& symbol : subscriber.get_undefined_symbols())
    fmt::print(stderr, "furlong: the feed has not defined symbol {} yet\n", format_escaped_literal(symbol));
}

void record_until_stopped(Subscriber& subscriber, Recorder& recorder, const RecordOptions& options,
                          const RecorderGroup& group) {
  const std::int64_t start_ns = get_time_ns();
  bool is_blind = false;
  bool has_checked_symbols = false;
  while (!group.is_stopping() && (options.duration_ns == 0 || get_time_ns() - start_ns < options.duration_ns)) {
    recorder.poll();
    if (recorder.get_totals().snapshot_count != 0 && !std::exchange(has_checked_symbols, true))
      warn_of_undefined_symbols(subscriber);
    const bool was_blind = std::exchange(is_blind, subscriber.get_status() == Status::kBlind);
    if (is_blind) options.recording.check_snapshot();  // A partition that no longer exists has no snapshot.
    if (is_blind && !was_blind)
      fmt::print(stderr, "furlong: the recorder is blind: {}; stream={}\n", subscriber.describe_staleness(),
                 options.segment.stream);
    subscriber.wait(Recorder::kFlushIntervalNs);
  }
}

void record_segment(const RecordOptions& options, RecorderGroup& group) try {
  Recorder recorder({.stream = options.segment.stream,
                     .symbols = options.symbols,
                     .directory = options.segment.directory,
                     .name = "furlong record",
                     .replay_until_lapped = true,
                     .wait_strategy = WaitStrategy::kSleep},
                    options.recording);
  Subscriber& subscriber = recorder.get_subscriber();
  group.report_start();
  try {
    record_until_stopped(subscriber, recorder, options, group);
    record_backlog(subscriber, recorder);
    recorder.flush();
    group.report_stop();
    recorder.finish();
  } catch (const RuleChange&) {
    recorder.flush();
    if (recorder.get_totals().snapshot_count != 0) group.report_content();
    throw;
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("{}; what was written until then can be replayed", error.what()));
  }
  const Recorder::Totals& totals = recorder.get_totals();
  fmt::print("recorded {}: update_count={} gap_count={} snapshot_count={} stream={}\n", options.recording.path,
             totals.update_count, totals.gap_count, totals.snapshot_count, options.segment.stream);
  if (totals.snapshot_count == 0)
    throw std::runtime_error("the recording is empty: " + subscriber.describe_staleness());
} catch (...) {
  group.report_failure();
  throw;
}

void record_parts(std::vector<RecordOptions>& parts, RecorderGroup& group) {
  for (std::size_t index = 0; index < parts.size(); ++index) {
    parts[index].recording.report_liveness = [&group, index] { group.report_liveness(index); };
    parts[index].recording.check_snapshot = [check = RuleCheck(parts[index].segment)] { check.check_rule(); };
  }
  std::vector<std::future<void>> results;
  results.reserve(parts.size());
  for (const RecordOptions& part : std::span(parts).subspan(1))
    results.push_back(std::async(std::launch::async, record_segment, std::cref(part), std::ref(group)));
  record_segment(parts.front(), group);
  for (std::future<void>& result : results) result.get();
}

void run_record(const RecordOptions& arguments) {
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));  // A file size limit is then an error like a full disk.
  RecordOptions options = arguments;
  resolve_segment_selection(options.segment);
  std::vector<RecordOptions> parts = divide_by_partition(options);
  RecorderGroup group(parts.size(), OtherPartitionFiles(options, parts));
  try {
    record_parts(parts, group);
  } catch (const RuleChange&) {
    const bool knew_rule = !options.segment.host.config_path.empty() ||
                           parts.front().segment.stream != get_whole_stream_name(options.segment.stream);
    if (knew_rule || group.has_content()) throw;
    // It has started before the host's daemon, and has created a recording for a stream without partitions.
    if (!options.recording.is_rotated()) std::filesystem::remove(options.recording.path);
    run_record(arguments);
  }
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
  if (recording.is_trades_only) service.arguments.insert(service.arguments.begin() + 1, "--trades-only");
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
  command
      .add_flag("--trades-only", options->recording.is_trades_only,
                "Record only trades, for strategies that replay the day's trades at a restart")
      ->excludes("symbols");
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
