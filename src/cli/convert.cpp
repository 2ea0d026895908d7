#include <fmt/format.h>

#include <filesystem>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/stop_signal.hpp"
#include "feed/feed_factory.hpp"
#include "feed/files/binary_file.hpp"
#include "feed/files/csv_file.hpp"

namespace furlong {
namespace {

struct ConvertOptions {
  std::vector<std::string> paths;
  bool is_generated = false;
  bool should_overwrite = false;
  std::int64_t refresh_cycle_ns = 0;
  FeedConfig feed;
};

// Turns a stop signal into an exception, which removes the partial output file.
class InterruptibleTrace final : public Trace {
 public:
  explicit InterruptibleTrace(std::unique_ptr<Trace> input) : input_(std::move(input)) {}

  std::size_t read(const TraceBuffer& buffer) override {
    if (should_stop_) throw std::runtime_error("interrupted; no output file was written");
    return input_->read(buffer);
  }

 private:
  std::unique_ptr<Trace> input_;
  const std::atomic<bool>& should_stop_ = install_stop_handler();
};

FeedConfig get_input_config(const ConvertOptions& options) {
  FeedConfig feed = options.feed;
  feed.refresh_cycle_ns = options.refresh_cycle_ns;
  if (options.paths.size() != (options.is_generated ? 1U : 2U)) {
    throw std::invalid_argument("convert takes INPUT OUTPUT, or --generate OUTPUT");
  }
  if (options.is_generated) {
    if (feed.generator.duration_ns != 0 || feed.generator.update_count != 0) return feed;
    throw std::invalid_argument("--generate needs --duration or --update-count");
  }
  feed.source = FeedSourceKind::kFile;
  feed.path = options.paths.front();
  std::error_code error;
  if (std::filesystem::equivalent(feed.path, options.paths.back(), error)) {
    throw std::invalid_argument(fmt::format("{}: the output is the input file; choose another path", feed.path));
  }
  return feed;
}

void run_convert(const ConvertOptions& options) {
  const FeedConfig feed = get_input_config(options);
  const std::string& output_path = options.paths.back();
  const bool is_csv = output_path.ends_with(".csv") || output_path.ends_with(".CSV");
  if (is_csv && (feed.speed != 1 || feed.replay_duration_ns != 0)) {
    throw std::invalid_argument(
        "--speed and --replay-duration need a binary output, because CSV holds only source times");
  }
  InterruptibleTrace trace(make_trace(feed, kMaxFeedInstruments, TraceUse::kConversion));
  OutputFile output(output_path, WriteMode::kAtomic, options.should_overwrite);
  const std::uint64_t count = is_csv ? write_csv_feed(trace, output) : write_binary_feed(trace, output);
  fmt::print("wrote {} {} to {}\n", count, is_csv ? "rows" : "records", output_path);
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
  add_duration_option(command, "--duration", config.duration_ns, "Length of the feed; 0: no limit");
  add_number("--update-count", config.update_count, "Updates before any refresh is added; 0: no limit");
  add_number("--rate", config.rate, "Updates per second outside the burst intervals");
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
                  "INPUT OUTPUT, or with --generate only OUTPUT. An OUTPUT that ends in .csv is CSV")
      ->required();
  CLI::Option* const generate = command.add_flag("--generate", options->is_generated, "Take the generator as input");
  command.add_flag("--overwrite", options->should_overwrite, "Replace an existing OUTPUT");
  command.add_option("--speed", feed.speed, "Divide scheduled times by this factor");
  add_duration_option(command, "--replay-duration", feed.replay_duration_ns, "Scale scheduled times to this length");
  add_duration_option(command, "--refresh-cycle", options->refresh_cycle_ns,
                      "Restate every instrument once in this period");
  const std::size_t common_count = command.get_options().size();
  add_generator_options(command, feed.generator);
  const std::vector<CLI::Option*> all_options = command.get_options();
  for (CLI::Option* option : std::span(all_options).subspan(common_count)) option->needs(generate)->group("Generator");
  command.callback([options] { run_convert(*options); });
}

}  // namespace furlong
