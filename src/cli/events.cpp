#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <memory>
#include <nlohmann/json.hpp>
#include <system_error>

#include "cli/commands.hpp"
#include "cli/host_selection.hpp"
#include "cli/recording_events.hpp"
#include "config/config_values.hpp"
#include "feed/files/timestamp.hpp"
#include "feed/wall_clock.hpp"
#include "segment/segment_file.hpp"

namespace furlong {
namespace {

struct EventsOptions {
  SegmentSelection segment;
  std::vector<std::string> recording_paths;
  std::int64_t since_ns = std::numeric_limits<std::int64_t>::min();
  std::int64_t until_ns = std::numeric_limits<std::int64_t>::max();
  std::string reader;
  bool is_json = false;
};

struct StreamEvent : Event {
  std::string stream;  // Empty for a recording.
};

void add_time_option(CLI::App& command, const std::string& name, std::int64_t& time_ns, const std::string& help) {
  const auto store_value = [&time_ns](const std::string& text) {
    if (const auto duration_ns = parse_duration_ns(text)) {
      time_ns = get_wall_time_ns() - *duration_ns;
    } else if (const auto timestamp_ns = parse_timestamp_ns(text)) {
      time_ns = *timestamp_ns;
    } else {
      throw CLI::ValidationError("\"" + escape_text(text) + "\"",
                                 "expected a time such as 2024-01-02T09:30:00-05:00, or an age such as 600s");
    }
  };
  command.add_option(name, help)->each(store_value)->type_name("TIME");
}

// The daemon's events concern every reader.
bool is_selected(const Event& event, const EventsOptions& options) {
  const bool is_of_reader = event.next_source_index != 0;
  return event.end_time_ns >= options.since_ns && event.start_time_ns <= options.until_ns &&
         (options.reader.empty() || !is_of_reader || event.subject == options.reader ||
          std::to_string(event.process_id) == options.reader);
}

void print_events_json(const std::vector<StreamEvent>& events) {
  auto document = nlohmann::ordered_json::array();
  for (const StreamEvent& event : events) {
    document.push_back({{"time", format_timestamp(event.start_time_ns)},
                        {"start_time_ns", event.start_time_ns},
                        {"end_time_ns", event.end_time_ns},
                        {"duration_ns", event.duration_ns},
                        {"kind", event.kind},
                        {"cause", event.cause},
                        {"subject", event.subject},
                        {"process_id", event.process_id},
                        {"count", event.occurrence_count},
                        {"skipped_updates", event.skipped_count},
                        {"detail", event.detail}});
    if (!event.stream.empty()) document.back()["stream"] = event.stream;
  }
  fmt::print("{}\n", document.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
}

// A stream_width of 0 leaves out that column.
void print_events(const std::vector<StreamEvent>& events, std::size_t stream_width) {
  const auto print_row = [&](std::string_view stream, const auto&... cells) {
    const std::string row = fmt::format(fmt::runtime("{:<30} {:>9} {:<9} {:<16} {:<20} {:>8}  {}"), cells...);
    if (stream_width != 0) fmt::print("{:<{}} ", stream, stream_width);
    fmt::print("{}\n", row.substr(0, row.find_last_not_of(' ') + 1));
  };
  print_row("STREAM", "TIME", "DURATION", "KIND", "CAUSE", "SUBJECT", "PID", "DETAIL");
  for (const StreamEvent& event : events) {
    std::vector<std::string> details;
    if (!event.detail.empty()) details.push_back(escape_text(event.detail));
    if (event.skipped_count != 0) details.push_back(fmt::format("skipped_updates={}", event.skipped_count));
    if (event.occurrence_count != 1) {
      details.push_back(fmt::format("count={} within={}", event.occurrence_count,
                                    format_duration(event.end_time_ns - event.start_time_ns)));
    }
    print_row(event.stream, format_timestamp(event.start_time_ns),
              event.duration_ns != 0 ? format_duration(event.duration_ns) : "-", escape_text(event.kind),
              escape_text(event.cause), escape_text(event.subject),
              event.process_id != 0 ? std::to_string(event.process_id) : "-",
              fmt::format("{}", fmt::join(details, " ")));
  }
}

void run_events(const EventsOptions& options) {
  std::vector<StreamEvent> events;
  std::size_t stream_width = 0;
  if (options.recording_paths.empty()) {
    const std::vector<SegmentSelection> segments = list_selected_segments(options.segment);
    for (const SegmentSelection& segment : segments) {
      try {
        for (Event& event : read_event_history(open_history_for_reader(segment.directory, segment.stream)))
          events.push_back({std::move(event), segment.stream});
      } catch (const std::system_error& error) {
        // A partition that the host has never received has no history.
        if (error.code() != std::errc::no_such_file_or_directory || segment.cluster.partition_rule.get_count() == 1)
          throw;
      }
      if (segments.size() > 1) stream_width = std::max({stream_width, segment.stream.size(), std::strlen("STREAM")});
    }
    if (segments.size() > 1) std::ranges::stable_sort(events, {}, &Event::start_time_ns);
  } else {
    for (Event& event : read_recording_events(options.recording_paths)) events.push_back({std::move(event), ""});
  }
  std::erase_if(events, [&](const Event& event) { return !is_selected(event, options); });
  if (options.is_json) {
    print_events_json(events);
  } else {
    print_events(events, stream_width);
  }
}

}  // namespace

void add_events_command(CLI::App& app) {
  const auto options = std::make_shared<EventsOptions>();
  CLI::App& command =
      *app.add_subcommand("events", "List the stale periods, gaps and other events of this host or of a recording");
  add_segment_options(command, options->segment, "Default: all of the host");
  add_time_option(command, "--since", options->since_ns, "Only events that lasted until this time, or this long ago");
  add_time_option(command, "--until", options->until_ns, "Only events that started by this time, or this long ago");
  command.add_option("--reader", options->reader, "Leave out the other readers' events. A name or a process id");
  command.add_flag("--json", options->is_json, "Print an array of objects");
  command.add_option("recording", options->recording_paths, "The parts of a recording, instead of this host's history")
      ->excludes("--stream", "--directory", "--config", "--reader");
  command.callback([options] { run_events(*options); });
}

}  // namespace furlong
