#include <CLI/CLI.hpp>

#include <exception>
#include <iostream>

#include "commands.hpp"

int main(int argc, char** argv) try {
  audit::Options options;
  CLI::App app("The feeder, feed handler, reader and checker that scripts/run-audit starts");
  app.require_subcommand(1)->fallthrough();
  app.add_option("--seed", options.workload.seed);
  app.add_option("--instrument-count", options.workload.instrument_count)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.workload.rate)->check(CLI::Range(1e3, 1e8));
  app.add_option("--burst-rate", options.workload.burst_rate)->check(CLI::Range(1e3, 1e8));
  app.add_option("--book-depth", options.workload.book_depth)->check(CLI::Range(2U, furlong::kMaxBookDepth));
  app.add_option("--symbol-root", options.workload.symbol_root);
  app.add_option("--stream", options.stream);
  app.add_option("--record", options.record_path);
  app.add_option("--rewind-file", options.rewind_path);
  app.add_option("--max-age-ns", options.max_age_ns)->check(CLI::PositiveNumber);
  app.add_option("--stride", options.stride)->check(CLI::PositiveNumber);
  app.add_flag("--sleep", options.is_sleeping);
  app.add_flag("--replay-until-lapped", options.replay_until_lapped);
  app.add_flag("--conflate", options.conflate);

  CLI::App& feed = *app.add_subcommand("feed")->callback([&] { audit::run_feeder(options); });
  feed.add_option("--source", options.source_address)->required();
  feed.add_option("--destination", options.destinations)->required();
  feed.add_flag("--offer-repair", options.offers_repair);

  CLI::App& publish = *app.add_subcommand("publish")->callback([&] { audit::run_feed_handler(options); });
  publish.add_option("config", options.config_path)->required();
  publish.add_option("--host", options.host)->required();
  publish.add_flag("--unbatched", options.is_unbatched);
  publish.add_option("--line", options.destinations)->required();

  CLI::App& read = *app.add_subcommand("read")->callback([&] { audit::run_reader(options); });
  read.add_option("--directory", options.directory)->required();
  read.add_option("--symbol-roots", options.symbol_roots);
  read.add_flag("--spans", options.takes_spans);
  read.add_flag("--change-subscription", options.changes_subscription);

  CLI::App& resume = *app.add_subcommand("resume")->callback([&] { audit::run_resuming_reader(options); });
  resume.add_option("--directory", options.directory)->required();
  resume.add_option("--recording", options.recording_path)->required();

  app.add_subcommand("digest")->callback([&] { audit::print_digests(options); });

  CLI::App& check = *app.add_subcommand("check")->callback([&] { audit::run_checker(options); });
  check.add_option("--feed-record", options.feed_record_path)->required();
  check.add_option("--clock", options.clock_path)->required();
  check.add_option("--age-allowance-ns", options.age_allowance_ns);

  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "furlong-audit: " << error.what() << '\n';
  return 2;
}
