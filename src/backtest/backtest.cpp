#include "furlong/backtest.hpp"

#include <algorithm>
#include <filesystem>
#include <functional>
#include <iostream>
#include <stdexcept>
#include <utility>

#include "backtest/backtest_core.hpp"
#include "backtest/script_trace.hpp"
#include "core/stream_name.hpp"
#include "feed/files/open_files.hpp"
#include "feed/files/read_ahead_trace.hpp"

namespace furlong {
namespace {

constexpr std::size_t kReadAheadBlockCount = 32;

std::unique_ptr<Trace> open_input(const std::vector<std::string>& paths, const BacktestOptions& options) {
  if (options.book_depth > kMaxBookDepth) {
    throw std::invalid_argument("book_depth=" + std::to_string(options.book_depth) + " must be at most " +
                                std::to_string(kMaxBookDepth));
  }
  FileOptions file_options;
  file_options.book_depth = options.book_depth;
  file_options.max_instruments = options.max_instruments;
  file_options.user_kind_count = kMaxUserKindCount;
  file_options.csv = options.csv;
  if (options.begin_time_ns) file_options.begin_time = FileTime{*options.begin_time_ns};
  if (options.end_time_ns) file_options.end_time = FileTime{*options.end_time_ns};
  file_options.report_warning = [](std::string_view message) {
    std::cerr << "furlong: " + std::string(message) + "\n";
  };
  return std::make_unique<ReadAheadTrace>(open_files(find_input_files(paths), file_options), kReadAheadBlockCount);
}

std::vector<std::unique_ptr<Trace>> make_list(std::unique_ptr<Trace> trace) {
  std::vector<std::unique_ptr<Trace>> traces;
  traces.push_back(std::move(trace));
  return traces;
}

// The patterns of a partition's recording, and of its parts, that match a file.
std::vector<std::string> find_partition_patterns(const std::vector<std::string>& paths, std::uint32_t partition) {
  std::vector<std::string> patterns;
  for (const std::string& path : paths) {
    for (const char* suffix : {"", ".*"}) {
      std::string pattern = get_partition_name(path, partition) + suffix;
      if (std::filesystem::exists(find_input_files({&pattern, 1}).front().path)) patterns.push_back(std::move(pattern));
    }
  }
  return patterns;
}

std::unique_ptr<BacktestCore> make_core(const BacktestOptions& options, const SubscriberOptions& subscriber_options) {
  const auto& boundaries = options.partition_boundaries;
  const PartitionRule rule(
      options.partition_count != 0 ? options.partition_count : static_cast<std::uint32_t>(boundaries.size() + 1),
      boundaries);
  if (rule.get_count() == 1)
    return std::make_unique<BacktestCore>(make_list(open_input(options.paths, options)), rule, options,
                                          subscriber_options);
  // With only the first boundaries, every file that is read has the right symbols, so nothing else shows the mistake.
  for (std::uint32_t partition = rule.get_count(); partition < kMaxPartitionCount; ++partition) {
    const std::vector<std::string> patterns = find_partition_patterns(options.paths, partition);
    if (patterns.empty()) continue;
    throw std::runtime_error(patterns.front() +
                             ": it is of a partition beyond partition_count=" + std::to_string(rule.get_count()) +
                             "; pass the recorded stream's partition_count and partition_boundaries");
  }
  std::vector<std::unique_ptr<Trace>> traces(rule.get_count());
  for (std::uint32_t partition = 0; partition < traces.size(); ++partition) {
    const std::vector<std::string> patterns = find_partition_patterns(options.paths, partition);
    if (!patterns.empty()) traces[partition] = open_input(patterns, options);
  }
  if (std::ranges::all_of(traces, std::logical_not())) {
    throw std::runtime_error(
        "no partition has a file: expected PATH+INDEX or PATH+INDEX.* for a PATH of paths, and partition_count=" +
        std::to_string(traces.size()));
  }
  return std::make_unique<BacktestCore>(std::move(traces), rule, options, subscriber_options);
}

}  // namespace

Backtest::Backtest(const BacktestOptions& options, const SubscriberOptions& subscriber_options)
    : Backtest(make_core(options, subscriber_options)) {}

Backtest::Backtest(std::unique_ptr<BacktestCore> core)
    : core_(std::move(core)), subscriber_(&core_->get_subscriber()) {}

Backtest::Backtest(Backtest&&) noexcept = default;
Backtest& Backtest::operator=(Backtest&&) noexcept = default;
Backtest::~Backtest() = default;

bool Backtest::advance_clock(std::int64_t timeout_ns) { return core_->advance_clock(timeout_ns, true); }
bool Backtest::advance_between_polls() { return core_->advance_clock(kMaxScheduledTimeNs, false); }

ScriptedBacktest::ScriptedBacktest(const SubscriberOptions& subscriber_options)
    : Backtest(
          std::make_unique<BacktestCore>(make_list(std::make_unique<ScriptTrace>(BacktestOptions().max_instruments)),
                                         PartitionRule(), BacktestOptions(), subscriber_options)),
      script_(dynamic_cast<ScriptTrace*>(&core_->get_trace())) {}

void ScriptedBacktest::add_update(std::string_view symbol, const Update& update) {
  script_->add_update(symbol, update);
}

void ScriptedBacktest::add_book(std::string_view symbol, std::span<const BookLevel> bids,
                                std::span<const BookLevel> asks) {
  const auto is_valid = [](std::span<const BookLevel> levels) {
    return levels.size() <= kMaxBookDepth && std::ranges::count(levels, kNoPrice, &BookLevel::price) == 0;
  };
  if (!is_valid(bids) || !is_valid(asks)) {
    throw std::invalid_argument("bids and asks must each have at most " + std::to_string(kMaxBookDepth) +
                                " levels, all with a price");
  }
  Book book{0, kMaxBookDepth, static_cast<std::uint16_t>(bids.size()), static_cast<std::uint16_t>(asks.size())};
  std::ranges::copy(bids, book.bids.begin());
  std::ranges::copy(asks, book.asks.begin());
  std::size_t remaining_count = bids.size() + asks.size();
  restate_book(0, book, [&](Update update) {
    if (remaining_count-- == 0) update.flags = kEndOfEventFlag;
    add_update(symbol, update);
  });
}

void ScriptedBacktest::add_delay(std::int64_t duration_ns) { script_->add_delay(duration_ns); }
void ScriptedBacktest::set_stale(bool is_stale) { script_->set_stale(is_stale); }
void ScriptedBacktest::begin_gap() { script_->set_inside_gap(true); }
void ScriptedBacktest::end_gap() { script_->set_inside_gap(false); }
void ScriptedBacktest::add_feed_gap() { script_->add_feed_gap(); }

}  // namespace furlong
