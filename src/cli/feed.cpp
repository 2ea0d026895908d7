#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/stop_signal.hpp"
#include "config/config.hpp"
#include "feed/feed_factory.hpp"
#include "furlong/feed_sender.hpp"
#include "node/idle.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kIdleSleepNs = 50 * kMicrosecondNs;
constexpr std::size_t kMaxMessageSize = 1500;  // About what one system call carries.

struct FeedOptions {
  std::string config_path;
  std::string stream;
  std::string file_path;
  std::string address;
  std::int64_t start_delay_ns = 500 * kMillisecondNs;
  std::int64_t duration_ns = 0;
  bool should_exit_at_end = false;
  bool should_sleep = false;
  int cpu = -1;
};

void send_feed(PacedSource& source, FeedSender& sender, const FeedOptions& options) {
  const std::atomic<bool>& is_stop_requested = install_stop_handler();
  const Idler idler(options.should_sleep ? IdleStrategy::kSleep : IdleStrategy::kSpin, kIdleSleepNs);
  const std::int64_t start_ns = get_time_ns() + options.start_delay_ns;
  source.start(start_ns);
  std::int64_t max_lag_ns = 0;
  std::uint64_t expected_sequence = 1;
  while (!is_stop_requested) {
    const std::int64_t now_ns = get_time_ns();
    if (options.duration_ns != 0 && now_ns - start_ns >= options.duration_ns) break;
    const FeedBatch* message = source.poll(now_ns);
    if (message == nullptr) {
      if (options.should_exit_at_end && source.is_finished()) break;  // A stale end has no heartbeat.
      idler.wait();
      continue;
    }
    if (message->first_sequence != expected_sequence) sender.report_feed_gap();
    expected_sequence = source.get_next_sequence();
    static_cast<void>(sender.send(message->updates, message->arrival_time_ns));  // A trace has only valid updates.
    max_lag_ns = std::max(max_lag_ns, now_ns - source.get_last_due_time_ns());
    if (options.should_exit_at_end && source.is_finished()) break;
  }
  spdlog::info("stopped: next_sequence={} max_lag={} failed_sends={}", sender.get_position().next_sequence,
               format_duration(max_lag_ns), sender.get_failed_send_count());
}

void run_feed(const FeedOptions& options) {
  const ClusterFile file = load_cluster_file(options.config_path);
  const std::vector<const Config*> partitions = find_partitions(file, options.stream);
  Config config = *partitions.front();
  FeedConfig& feed = config.feed;
  if (!options.file_path.empty()) feed.path = options.file_path;
  // Before the sender starts a session, which would supersede the real feed's.
  if (feed.path.empty() && !feed.has_generator_key) {
    throw ConfigError(
        options.config_path +
        ": there is no input to send; pass --file, or set feed.path, or for synthetic prices set a key of "
        "the generator, such as feed.rate");
  }
  // The trace has the refresh cycle, so that each run has the same sequences, and a stale part has no refresh.
  FeedSender sender({.config_path = options.config_path,
                     .address = options.address,
                     .sends_refreshes = false,
                     .stream = options.stream,
                     .queues_updates = false});
  sender.set_event_ends(EventEnds::kFlagged);
  const TraceUse use = options.should_exit_at_end ? TraceUse::kReplay : TraceUse::kEndlessReplay;
  const ClusterConfig& cluster = config.cluster;
  PacedSource source(partitions.size() == 1
                         ? make_stream_trace(feed, cluster, use)
                         : make_trace(feed, get_feed_id_limit(feed, cluster), use, cluster.max_age_ns),
                     {.start_time_ns = feed.start_time_ns, .max_message_size = kMaxMessageSize * partitions.size()});
  pin_thread(options.cpu, "--cpu");
  spdlog::info("sending {}", feed.path.empty() ? "generated prices" : escape_text(feed.path));
  send_feed(source, sender, options);
}

}  // namespace

void add_feed_command(CLI::App& app) {
  const auto options = std::make_shared<FeedOptions>();
  CLI::App& command = *app.add_subcommand("feed", "Send the generator or a file to the publishers as a live UDP feed");
  command.add_option("config", options->config_path, "The cluster's TOML file")->required();
  command.add_option("--stream", options->stream,
                     "A stream, or one partition as STREAM+INDEX. Default: the file's only stream");
  command.add_option("--file", options->file_path,
                     "Replaces feed.path. Without either, [feed] needs a key of the generator");
  command.add_option("--address", options->address, "Default: the first of feed.sender_addresses that is local");
  add_duration_option(command, "--start-delay", options->start_delay_ns,
                      "Send only heartbeats for this long, so that a publisher becomes active first");
  add_duration_option(command, "--duration", options->duration_ns, "Exit this long after the first update");
  command.add_flag("--exit-at-end", options->should_exit_at_end,
                   "Exit one refresh cycle after the last update, instead of refreshing until stopped");
  command.add_flag("--sleep", options->should_sleep, "Sleep instead of spinning between messages");
  command.add_option("--cpu", options->cpu, "Pin to this CPU");
  command.callback([options] { run_feed(*options); });
}

}  // namespace furlong
