#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <sstream>
#include <utility>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "cli/top_report.hpp"
#include "core/stream_name.hpp"
#include "segment/segment_provider.hpp"

namespace furlong {
namespace {

struct TopOptions {
  SegmentSelection segment;
  std::int64_t interval_ns = kSecondNs;
  bool is_once = false;
  bool is_json = false;
};

// It maps the segment for this call alone. A mapping keeps a removed segment's memory, which the next writer may need.
HostSample take_sample(const SegmentSelection& segment) {
  FileSegmentProvider provider(segment.directory, segment.stream);
  const std::optional<SegmentView> view = provider.find_new_segment();
  return {view ? std::optional(view->get_geometry()) : std::nullopt,
          view ? read_head_with_retries(*view) : std::nullopt, get_time_ns(),
          read_statistics(segment.directory, segment.stream)};
}

bool has_partition_file(const SegmentSelection& segment) {
  const std::string stream(get_whole_stream_name(segment.stream));
  return std::filesystem::exists(get_stream_path(segment.directory, stream, ".partitions"));
}

// Replaces the terminal's contents with as many lines as fit.
void redraw_terminal(const std::string& report) {
  winsize size{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  std::istringstream lines(report);
  std::string screen = "\x1b[H";
  int row_count = 1;
  for (std::string line; row_count != size.ws_row && std::getline(lines, line); ++row_count) {
    screen += line + "\x1b[K\n";
  }
  // Line wrapping is off while the screen is written, so that a narrow terminal cuts lines instead of scrolling.
  fmt::print("\x1b[?7l{}\x1b[J\x1b[?7h", screen);
}

void print_json(const std::vector<SegmentSelection>& segments) {
  auto document = nlohmann::ordered_json::array();
  for (const SegmentSelection& segment : segments) {
    require_statistics_access(segment.directory, segment.stream);
    add_processes_json(document, segment.stream, read_statistics(segment.directory, segment.stream));
  }
  fmt::print("{}\n", document.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
}

void run_top(const TopOptions& options) {
  const std::vector<SegmentSelection> segments = list_selected_segments(options.segment);
  if (options.is_json) return print_json(segments);
  std::vector<HostSample> samples;
  std::ranges::transform(segments, std::back_inserter(samples), take_sample);
  if (std::ranges::none_of(samples, [](const HostSample& sample) { return sample.geometry.has_value(); }) &&
      std::ranges::none_of(segments, has_partition_file)) {
    throw std::runtime_error(
        fmt::format("no segment: path={}; start the host's publisher or receiver",
                    get_stream_path(segments.front().directory, segments.front().stream, ".segment")));
  }
  const std::atomic<bool>& is_stop_requested = install_stop_handler();
  const bool is_redrawn = !options.is_once && isatty(STDOUT_FILENO) != 0;
  do {
    const timespec interval{options.interval_ns / kSecondNs, options.interval_ns % kSecondNs};
    nanosleep(&interval, nullptr);
    if (is_stop_requested) break;
    std::string report;
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const SegmentSelection& segment = segments[index];
      const HostSample previous = std::exchange(samples[index], take_sample(segment));
      const HostSample& current = samples[index];
      const bool is_unused = !current.geometry && current.processes.empty() && has_partition_file(segment);
      report += fmt::format("{}stream {}  directory {}\n{}", index == 0 ? "" : "\n", segment.stream, segment.directory,
                            is_unused ? "not received: the host takes this partition while a reader needs it\n"
                                      : format_host_report(segment.cluster, previous, current));
    }
    if (is_redrawn) {
      redraw_terminal(report);
    } else {
      fmt::print("{}{}", report, options.is_once ? "" : "\n");
    }
    std::fflush(stdout);
  } while (!options.is_once && !is_stop_requested);
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App& command = *app.add_subcommand("top", "Show the readers and the daemons of this host");
  add_segment_options(command, options->segment, "Default: all of the host");
  add_duration_option(command, "--interval", options->interval_ns, "Between reports", 10 * kMillisecondNs);
  command.add_flag("--once", options->is_once, "Print one report, after one interval");
  command.add_flag("--json", options->is_json, "Print every process's counters as JSON, at once");
  command.callback([options] { run_top(*options); });
}

}  // namespace furlong
