#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <system_error>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/stop_signal.hpp"
#include "config/config.hpp"
#include "feed/feed_clock.hpp"
#include "feed/feed_factory.hpp"
#include "feed/live/line_sender.hpp"
#include "feed/wall_clock.hpp"
#include "node/idle.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kIdleSleepNs = 50 * kMicrosecondNs;

struct FeedOptions {
  std::string config_path;
  std::string file_path;
  std::string address;
  std::int64_t start_delay_ns = 500 * kMillisecondNs;
  std::int64_t duration_ns = 0;
  bool should_exit_at_end = false;
  bool should_sleep = false;
  int cpu = -1;
};

// An empty `text` selects the first sender address that this machine has.
std::uint32_t select_address(const Config& config, const std::string& text) {
  const auto& addresses = config.feed.sender_addresses;
  const auto address = std::ranges::find_if(addresses, [&](std::uint32_t candidate) {
    return text.empty() ? find_interface(candidate).has_value() : format_address(candidate) == text;
  });
  if (address != addresses.end()) return *address;
  throw ConfigError(fmt::format("{}: feed.sender_addresses does not contain {}", config.path,
                                text.empty() ? "any address of this machine" : escape_text(text)));
}

void report_totals(const PacedSource& source, const LineSender& sender, std::int64_t max_lag_ns) {
  const SocketStatistics& statistics = sender.get_statistics();
  spdlog::info("stopped: next_sequence={} max_lag={} sends_blocked={} send_errors={}", source.get_next_sequence(),
               format_duration(max_lag_ns), statistics.sends_blocked.get(), statistics.send_errors.get());
}

// Errors are otherwise only counted, and a feed that reaches nobody would look healthy.
void report_first_error(const LineSender& sender, bool& is_reported) {
  if (is_reported || sender.get_statistics().send_errors.get() == 0) return;
  is_reported = true;
  spdlog::warn("a send failed, and further failures are only counted: {}",
               std::generic_category().message(static_cast<int>(sender.get_statistics().last_send_errno.get())));
}

void send_feed(PacedSource& source, LineSender& sender, const FeedOptions& options) {
  const std::atomic<bool>& is_stop_requested = install_stop_handler();
  const Idler idler(options.should_sleep ? IdleStrategy::kSleep : IdleStrategy::kSpin, kIdleSleepNs);
  const std::int64_t start_ns = get_time_ns() + options.start_delay_ns;
  source.start(start_ns);
  const std::int64_t session_start_ns = get_wall_time_ns();
  FeedClock clock(session_start_ns, get_time_ns());
  std::int64_t max_lag_ns = 0;
  bool is_error_reported = false;
  while (!is_stop_requested) {
    const std::int64_t now_ns = get_time_ns();
    if (options.duration_ns != 0 && now_ns - start_ns >= options.duration_ns) break;
    const FeedBatch* message = source.poll(now_ns);
    if (message == nullptr) {
      idler.wait();
      continue;
    }
    sender.send({session_start_ns, message->first_sequence, clock.get_feed_time_ns(message->arrival_time_ns), 0,
                 message->updates});
    report_first_error(sender, is_error_reported);
    max_lag_ns = std::max(max_lag_ns, now_ns - message->arrival_time_ns);
    if (options.should_exit_at_end && source.is_finished()) break;
  }
  report_totals(source, sender, max_lag_ns);
}

void run_feed(const FeedOptions& options) {
  Config config = load_config(options.config_path);
  FeedConfig& feed = config.feed;
  if (feed.source != FeedSourceKind::kUdp) {
    throw ConfigError(fmt::format(
        R"({}: `furlong feed` needs a [feed] table with source = "udp", line_a and sender_addresses)", config.path));
  }
  if (!options.file_path.empty()) feed.path = options.file_path;
  LineSenderOptions sender_options = make_sender_options(feed, config.cluster);
  sender_options.source_address = select_address(config, options.address);
  LineSender sender(sender_options);
  const TraceUse use = options.should_exit_at_end ? TraceUse::kReplay : TraceUse::kEndlessReplay;
  PacedSource source(make_trace(feed, config.cluster.max_instruments, use),
                     {.start_time_ns = feed.start_time_ns, .max_message_size = sender.get_batch_size()});
  pin_thread(options.cpu, "--cpu");
  spdlog::info("sending {}: source_address={} destination_count={}",
               feed.path.empty() ? "generated prices" : escape_text(feed.path),
               format_address(sender_options.source_address), sender_options.destinations.size());
  send_feed(source, sender, options);
}

}  // namespace

void add_feed_command(CLI::App& app) {
  const auto options = std::make_shared<FeedOptions>();
  CLI::App& command = *app.add_subcommand("feed", "Send the generator or a file to the publishers as a live UDP feed");
  command.add_option("config", options->config_path, "The cluster's TOML file")->required();
  command.add_option("--file", options->file_path, "Replaces feed.path. Without either, the generator is sent");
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
