#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/stop_signal.hpp"
#include "feed/feed_factory.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/fixed_record_file.hpp"
#include "feed/files/recording_parts.hpp"
#include "feed/files/timestamp.hpp"
#include "feed/files/trace_filters.hpp"

namespace furlong {
namespace {

struct ConvertOptions {
  std::vector<std::string> paths;
  bool is_generated = false;
  bool should_overwrite = false;
  std::int64_t refresh_cycle_ns = 0;
  bool has_fixed_records = false;
  FeedConfig feed;
  FileOptions files;
};

// Turns a stop signal into an exception, which removes the partial output file.
class InterruptibleTrace final : public Trace {
 public:
  explicit InterruptibleTrace(std::unique_ptr<Trace> input) : input_(std::move(input)) {}

  std::size_t read(const TraceBuffer& buffer) override {
    if (should_stop_) throw std::runtime_error("interrupted; no output file was written");
    return input_->read(buffer);
  }
  std::int64_t get_start_time_ns() override { return input_->get_start_time_ns(); }

 private:
  std::unique_ptr<Trace> input_;
  const std::atomic<bool>& should_stop_ = install_stop_handler();
};

FeedConfig get_input_config(const ConvertOptions& options) {
  FeedConfig feed = options.feed;
  feed.refresh_cycle_ns = options.refresh_cycle_ns;
  feed.generator.book_depth = feed.book_depth;
  if (options.is_generated != (options.paths.size() == 1)) {
    throw std::invalid_argument("convert takes INPUT... OUTPUT, or --generate OUTPUT");
  }
  if (options.is_generated) {
    if (feed.generator.duration_ns != 0 || feed.generator.update_count != 0) return feed;
    throw std::invalid_argument("--generate needs --duration or --update-count");
  }
  feed.source = FeedSourceKind::kFile;
  feed.path = options.paths.front();
  return feed;
}

std::vector<InputFile> find_inputs(const ConvertOptions& options) {
  return find_input_files(std::span(options.paths).first(options.paths.size() - 1));
}

// The output is no more readable than its inputs.
unsigned choose_permissions(const ConvertOptions& options) {
  const auto is_public = [](const InputFile& file) {
    struct stat status {};
    return stat(file.path.c_str(), &status) == 0 && (status.st_mode & S_IROTH) != 0;
  };
  return std::ranges::all_of(find_inputs(options), is_public) ? kPublicPermissions : kPrivatePermissions;
}

std::unique_ptr<Trace> open_input(const ConvertOptions& options, bool& has_stored_schedule) {
  const FeedConfig feed = get_input_config(options);
  if (options.is_generated) return make_trace(feed, kMaxFeedInstruments, TraceUse::kConversion);
  const std::vector<InputFile> files = find_inputs(options);
  for (const InputFile& file : files) {
    std::error_code error;
    if (std::filesystem::equivalent(file.path == "-" ? "/dev/stdin" : file.path, options.paths.back(), error)) {
      throw std::invalid_argument(fmt::format("{}: the output is the input file; choose another path", file.name));
    }
  }
  FileOptions file_options = options.files;
  file_options.report_stored_schedule = [&has_stored_schedule] { has_stored_schedule = true; };
  return make_file_trace(feed, files, std::move(file_options), TraceUse::kConversion);
}

void validate_output(const ConvertOptions& options, bool is_csv) {
  const std::string& path = options.paths.back();
  if (is_csv && (options.feed.speed != 1 || options.feed.replay_duration_ns != 0 || options.has_fixed_records)) {
    throw std::invalid_argument("--speed, --replay-duration and --fixed-records need a binary output");
  }
  if (path == "-" || path.ends_with(".gz") || path.ends_with(".zst") || path.ends_with(".dbn")) {
    throw std::invalid_argument(fmt::format("{}: OUTPUT must name a binary feed file or a plain .csv file", path));
  }
  // `furlong convert day.* --overwrite` would otherwise replace the last part of a recording.
  std::string magic(kRecordingMagic.size(), '\0');
  if (std::filesystem::is_regular_file(path)) std::ifstream(path).read(magic.data(), std::ssize(magic));
  if (magic == kRecordingMagic || is_unwritten_part(path)) {
    throw std::invalid_argument(fmt::format(
        "{}: OUTPUT is a recording, which convert never replaces; name another output after the inputs", path));
  }
}

void run_convert(const ConvertOptions& options) {
  const std::string& output_path = options.paths.back();
  const bool is_csv = output_path.ends_with(".csv") || output_path.ends_with(".CSV");
  validate_output(options, is_csv);
  bool has_stored_schedule = false;
  std::unique_ptr<Trace> input = open_input(options, has_stored_schedule);
  std::uint64_t stale_period_count = 0;
  auto* write_feed = &write_binary_feed;
  if (is_csv || options.has_fixed_records) {
    input = flatten_snapshots(std::move(input), [&] { ++stale_period_count; });
    write_feed = is_csv ? &write_csv_feed : &write_fixed_record_feed;
    if (is_csv && has_stored_schedule) write_feed = &write_scheduled_csv_feed;
  }
  InterruptibleTrace trace(std::move(input));
  OutputFile output(output_path, WriteMode::kAtomic, options.should_overwrite, choose_permissions(options));
  fmt::print("wrote {} {} to {}\n", write_feed(trace, output), is_csv ? "rows" : "records", output_path);
  if (stale_period_count != 0) {
    fmt::print(stderr,
               "furlong: this format cannot hold the recording's {} stale periods; replay the recording instead\n",
               stale_period_count);
  }
}

void add_input_options(CLI::App& command, ConvertOptions& options, CLI::Option& generate) {
  const auto add_time = [&](const std::string& name, std::optional<FileTime>& time, const std::string& help) {
    return command.add_option(name, help)->type_name("TIME")->each([&time](const std::string& text) {
      if (const auto time_ns = parse_timestamp_ns(text)) time = {*time_ns, false};
      if (const auto duration_ns = parse_duration_ns(text)) time = {*duration_ns, true};
      if (time) return;
      throw CLI::ValidationError(
          "\"" + escape_text(text) + "\"",
          "expected a time such as 2024-01-02T09:30:00-05:00, or a duration from the start such as 90s");
    });
  };
  CsvOptions& csv = options.feed.csv;
  for (CLI::Option* option :
       {add_time("--from", options.files.begin_time,
                 "Start with the state at this ISO 8601 time, or this long after the start"),
        add_time("--to", options.files.end_time, "End before this time"),
        command
            .add_option(
                "--user-kind-count", options.feed.user_kind_count,
                "DBN: keep book levels as user kinds 0 to 9 and imbalances as 10, as far as they are below this")
            ->check(CLI::Range(0U, kMaxUserKindCount)),
        command.add_option("--size-scale", csv.size_scale, "CSV: multiply sizes by this power of ten"),
        command.add_option("--symbol", csv.symbol, "CSV: the symbol of a file without that column"),
        command.add_flag("--keep-row-order", csv.keep_row_order, "CSV: accept rows whose times decrease")}) {
    option->excludes(&generate)->group("Input files");
  }
}

void add_generator_options(CLI::App& command, GeneratorConfig& config) {
  // CLI11 would convert a negative number to a large unsigned one.
  const auto reject_negative = [](const std::string& text) {
    return text.starts_with('-') ? escape_text(text) + " must not be negative" : "";
  };
  const auto add_number = [&](const std::string& name, auto& value, const std::string& help) {
    command.add_option(name, value, help)->default_str(fmt::to_string(value))->check(reject_negative);
  };
  add_number("--seed", config.seed, "The same seed and options give the same feed");
  add_number("--instrument-count", config.instrument_count, "Instruments defined at the opening");
  command
      .add_option("--symbol-root", config.symbol_roots,
                  "Precedes the id in a symbol; repeat it to take several in turn")
      ->allow_extra_args(false);
  add_duration_option(command, "--duration", config.duration_ns, "Length of the feed; 0: no limit");
  add_number("--update-count", config.update_count, "Updates before any refresh is added; 0: no limit");
  add_number("--rate", config.rate, "Updates per second outside the burst intervals");
  add_number("--min-opening-rate", config.min_opening_rate, "Updates per second of the opening, if --rate is lower");
  add_number("--burst-rate", config.burst_rate, "Updates per second inside them; 0: no burst intervals");
  add_duration_option(command, "--burst-period", config.burst_period_ns, "Time from one burst interval to the next");
  add_duration_option(command, "--burst-duration", config.burst_duration_ns,
                      "The last part of each period is the burst interval");
  add_number("--burstiness", config.burstiness, "Random variation of the spacing, 0 to 0.9");
  add_number("--updates-per-instant", config.updates_per_instant, "Consecutive updates with one scheduled time");
  add_number("--zipf-exponent", config.zipf_exponent, "Skew of instrument popularity; 0: uniform");
  add_duration_option(command, "--hot-set-period", config.hot_set_period_ns, "How often popularity moves; 0: never");
  add_number("--dormant-fraction", config.dormant_fraction, "Instruments with only an opening quote");
  add_number("--trade-fraction", config.trade_fraction, "Events that are a trade and a quote");
  add_number("--halts-per-second", config.halts_per_second, "Trading halts");
  add_duration_option(command, "--halt-duration", config.halt_duration_ns, "Length of each halt");
  add_number("--listings-per-second", config.listings_per_second, "Mid-day definitions");
  add_number("--max-listing-count", config.max_listing_count, "Limit of mid-day definitions");
}

}  // namespace

void add_convert_command(CLI::App& app) {
  const auto options = std::make_shared<ConvertOptions>();
  FeedConfig& feed = options->feed;
  CLI::App& command = *app.add_subcommand(
      "convert", "Write a feed CSV, DBN file, recording or generated feed as a binary feed file or CSV");
  command
      .add_option("paths", options->paths,
                  "INPUT... OUTPUT, or with --generate only OUTPUT. The INPUT - is standard input. An OUTPUT that ends "
                  "in .csv is CSV")
      ->required();
  CLI::Option* const generate = command.add_flag("--generate", options->is_generated, "Take the generator as input");
  command.add_flag("--overwrite", options->should_overwrite, "Replace an existing OUTPUT");
  command.add_option("--speed", feed.speed, "Divide scheduled times by this factor");
  add_duration_option(command, "--replay-duration", feed.replay_duration_ns, "Scale scheduled times to this length");
  add_duration_option(command, "--refresh-cycle", options->refresh_cycle_ns,
                      "Restate every instrument once in this period");
  command.add_option("--book-depth", feed.book_depth, "DBN and the generator: write books of this many levels a side")
      ->check(CLI::Range(0U, kMaxBookDepth));
  command.add_flag("--fixed-records", options->has_fixed_records,
                   "Write uncompressed 48-byte records (version 1), which another program can map");
  add_input_options(command, *options, *generate);
  const std::size_t common_count = command.get_options().size();
  add_generator_options(command, feed.generator);
  const std::vector<CLI::Option*> all_options = command.get_options();
  for (CLI::Option* option : std::span(all_options).subspan(common_count)) option->needs(generate)->group("Generator");
  command.callback([options] { run_convert(*options); });
}

}  // namespace furlong
