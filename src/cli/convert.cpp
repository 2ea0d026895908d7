#include <fmt/format.h>

#include <filesystem>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "cli/commands.hpp"
#include "cli/feed_options.hpp"
#include "cli/stop_signal.hpp"
#include "feed/binary_file.hpp"
#include "feed/csv_file.hpp"
#include "feed/feed_factory.hpp"

namespace furlong {
namespace {

struct ConvertOptions {
  std::vector<std::string> paths;
  bool is_generated = false;
  bool should_overwrite = false;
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
  add_duration_option(
      command, "--replay-duration", [&feed](std::int64_t value_ns) { feed.replay_duration_ns = value_ns; },
      "Scale scheduled times to this length");
  add_duration_option(
      command, "--refresh-cycle", [&feed](std::int64_t value_ns) { feed.refresh_cycle_ns = value_ns; },
      "Restate every instrument once in this period");
  const std::size_t common_count = command.get_options().size();
  add_generator_options(command, feed.generator);
  const std::vector<CLI::Option*> all_options = command.get_options();
  for (CLI::Option* option : std::span(all_options).subspan(common_count)) option->needs(generate)->group("Generator");
  command.callback([options] { run_convert(*options); });
}

}  // namespace furlong
