#include "furlong/backtest.hpp"

#include <iostream>
#include <utility>

#include "backtest/backtest_core.hpp"
#include "backtest/script_trace.hpp"
#include "feed/files/open_files.hpp"
#include "feed/files/read_ahead_trace.hpp"

namespace furlong {
namespace {

constexpr std::size_t kReadAheadBlockCount = 32;

std::unique_ptr<Trace> open_input(const BacktestOptions& options) {
  FileOptions file_options;
  file_options.max_instruments = options.max_instruments;
  file_options.user_kind_count = kMaxUserKindCount;
  file_options.csv = options.csv;
  if (options.begin_time_ns) file_options.begin_time = FileTime{*options.begin_time_ns};
  if (options.end_time_ns) file_options.end_time = FileTime{*options.end_time_ns};
  file_options.report_warning = [](std::string_view message) {
    std::cerr << "furlong: " + std::string(message) + "\n";
  };
  return std::make_unique<ReadAheadTrace>(open_files(find_input_files(options.paths), file_options),
                                          kReadAheadBlockCount);
}

}  // namespace

Backtest::Backtest(const BacktestOptions& options, const SubscriberOptions& subscriber_options)
    : Backtest(std::make_unique<BacktestCore>(open_input(options), options, subscriber_options)) {}

Backtest::Backtest(std::unique_ptr<BacktestCore> core)
    : core_(std::move(core)), subscriber_(&core_->get_subscriber()) {}

Backtest::Backtest(Backtest&&) noexcept = default;
Backtest& Backtest::operator=(Backtest&&) noexcept = default;
Backtest::~Backtest() = default;

bool Backtest::advance_clock(std::int64_t timeout_ns) { return core_->advance_clock(timeout_ns, true); }
bool Backtest::advance_between_polls() { return core_->advance_clock(kMaxScheduledTimeNs, false); }

ScriptedBacktest::ScriptedBacktest(const SubscriberOptions& subscriber_options)
    : Backtest(std::make_unique<BacktestCore>(std::make_unique<ScriptTrace>(BacktestOptions().max_instruments),
                                              BacktestOptions(), subscriber_options)),
      script_(dynamic_cast<ScriptTrace*>(&core_->get_trace())) {}

void ScriptedBacktest::add_update(std::string_view symbol, const Update& update) {
  script_->add_update(symbol, update);
}
void ScriptedBacktest::add_delay(std::int64_t duration_ns) { script_->add_delay(duration_ns); }
void ScriptedBacktest::set_stale(bool is_stale) { script_->set_stale(is_stale); }
void ScriptedBacktest::begin_gap() { script_->set_inside_gap(true); }
void ScriptedBacktest::end_gap() { script_->set_inside_gap(false); }
void ScriptedBacktest::add_feed_gap() { script_->add_feed_gap(); }

}  // namespace furlong
