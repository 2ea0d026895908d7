#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "cli/commands.hpp"
#include "cli/duration_option.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "furlong/subscriber.hpp"
#include "os/mapping.hpp"

namespace furlong {
namespace {

struct TailOptions {
  SegmentSelection segment;
  std::vector<std::string> symbols;
  std::int64_t interval_ns = 200 * kMillisecondNs;
  std::int64_t duration_ns = 0;
  std::int64_t max_age_ns = 0;
  std::uint64_t max_line_count = 0;
};

std::string format_level(Price price, std::uint64_t size) {
  return price == kNoPrice ? "-" : fmt::format("{} x {}", format_price(price), size);
}

auto get_printed_values(const InstrumentState& state) {
  return std::tuple(state.valid_fields, state.quote, state.last_trade, state.volume, state.status);
}

// Prints events as they occur. Prints an instrument's state when it changed: at once, or at the next interval.
class PricePrinter {
 public:
  PricePrinter(const Subscriber& subscriber, const TailOptions& options) : subscriber_(subscriber), options_(options) {}

  void on_update(const Update& update, const Delivery& delivery) {
    mark_changed(delivery.instrument, (update.flags & kRefreshFlag) != 0);
    if (options_.interval_ns == 0) print_changes();
  }
  void on_gap(const Gap& gap) {
    for (PrintState& state : print_states_) state.last_state.reset();
    fmt::print("# gap: {}cause={} epoch={} first_sequence={} last_sequence={}\n", format_partition(gap.partition),
               get_name(gap.cause), gap.epoch.counter, gap.first_sequence,
               gap.last_sequence == kUnknownSequence ? "unknown" : std::to_string(gap.last_sequence));
  }
  void on_snapshot(const Snapshot& snapshot) {
    fmt::print("# snapshot: {}epoch={} sequence={}\n", format_partition(snapshot.partition), snapshot.epoch.counter,
               snapshot.sequence);
    for (const InstrumentHandle instrument : snapshot.changed_instruments) mark_changed(instrument, false);
  }
  void on_status(Status status) const {
    const std::string reason = subscriber_.describe_staleness();
    fmt::print("# status: {}{}{}\n", get_name(status), reason.empty() ? "" : ": ", reason);
  }

  void print_changes() {
    for (const InstrumentHandle instrument : changed_instruments_) {
      print_states_[instrument.index].is_changed = false;
      if (!is_finished()) print_instrument(instrument);
    }
    changed_instruments_.clear();
  }
  void print_undefined_symbols() const {
    for (const std::string& symbol : subscriber_.get_undefined_symbols())
      fmt::print("# the feed has not defined symbol {}\n", escape_text(symbol));
  }
  [[nodiscard]] bool is_finished() const {
    return line_count_ >= options_.max_line_count && options_.max_line_count != 0;
  }

 private:
  struct PrintState {
    bool is_changed = false;
    std::optional<InstrumentState> last_state;  // As printed. Empty if the next one is printed even if it is equal.
  };

  [[nodiscard]] std::string format_partition(std::uint32_t partition) const {
    return subscriber_.get_partition_count() > 1 ? fmt::format("partition={} ", partition) : "";
  }
  void mark_changed(InstrumentHandle instrument, bool is_refresh) {
    if (instrument.index >= print_states_.size()) print_states_.resize(instrument.index + 1);
    PrintState& state = print_states_[instrument.index];
    if (!std::exchange(state.is_changed, true)) changed_instruments_.push_back(instrument);
    if (!is_refresh) state.last_state.reset();
  }
  void print_instrument(InstrumentHandle instrument) {
    const InstrumentState state = subscriber_.get_last_state(instrument);
    if (state.is_defined == 0) return;
    const auto last_state = std::exchange(print_states_[instrument.index].last_state, state);
    if (last_state && get_printed_values(*last_state) == get_printed_values(state)) return;
    // Only a valid volume shows that there was no trade.
    const std::uint8_t trade_field = state.last_trade.price == kNoPrice ? kVolumeValid : kTradeValid;
    const auto mask_invalid = [&](std::uint8_t field, const std::string& text) {
      return state.has_valid(field) ? text : "?";
    };
    fmt::print("{:<10} {}  bid {:<18} ask {:<18} last {:<18} volume {:<10} {}\n",
               escape_text(subscriber_.get_symbol(instrument)),
               subscriber_.get_fresh_quote(instrument) ? "fresh" : "STALE",
               format_level(state.quote.bid_price, state.quote.bid_size),
               format_level(state.quote.ask_price, state.quote.ask_size),
               mask_invalid(trade_field, format_level(state.last_trade.price, state.last_trade.size)),
               mask_invalid(kVolumeValid, std::to_string(state.volume)),
               mask_invalid(kStatusValid, std::string(get_name(state.status))));
    ++line_count_;
  }

  const Subscriber& subscriber_;
  const TailOptions& options_;
  std::vector<PrintState> print_states_;  // By handle.
  std::vector<InstrumentHandle> changed_instruments_;
  std::uint64_t line_count_ = 0;
};

void run_tail(TailOptions& options) {
  resolve_segment_selection(options.segment);
  const std::atomic<bool>& is_stop_requested = install_stop_handler();
  Subscriber subscriber({.stream = options.segment.stream,
                         .symbols = options.symbols,
                         .directory = options.segment.directory,
                         .name = "furlong tail",
                         .max_age_ns = options.max_age_ns,
                         .wait_strategy = WaitStrategy::kSleep});
  if (options.segment.cluster.shares_ports()) fmt::print("# stream: {}\n", options.segment.stream);
  PricePrinter printer(subscriber, options);
  const std::int64_t start_ns = get_time_ns();
  std::int64_t next_print_ns = start_ns;
  bool has_checked_symbols = false;
  while (!is_stop_requested && !printer.is_finished()) {
    subscriber.poll(printer);
    const std::int64_t now_ns = get_time_ns();
    if (options.duration_ns != 0 && now_ns - start_ns >= options.duration_ns) break;
    if (now_ns >= next_print_ns && (subscriber.get_sequence() != 0 || subscriber.get_partition_count() > 1)) {
      printer.print_changes();
      next_print_ns = now_ns + options.interval_ns;
    }
    if (!has_checked_symbols && now_ns - start_ns > kSecondNs && subscriber.get_status() == Status::kLive) {
      printer.print_undefined_symbols();
      has_checked_symbols = true;
    }
    if (std::fflush(stdout) != 0 && errno != EINTR) throw_errno("cannot write to standard output");
    subscriber.wait(10 * kMillisecondNs);
  }
}

}  // namespace

void add_tail_command(CLI::App& app) {
  const auto options = std::make_shared<TailOptions>();
  CLI::App& command = *app.add_subcommand("tail", "Print live prices and status from this host's segment");
  command.add_option("symbols", options->symbols, "Default: every instrument");
  add_segment_options(command, options->segment);
  add_duration_option(command, "--interval", options->interval_ns,
                      "Print each changed instrument this often; 0s prints every update");
  add_duration_option(command, "--max-age", options->max_age_ns, "Default: the stream's max_age");
  add_duration_option(command, "--duration", options->duration_ns, "Exit after this time");
  command.add_option("-n,--lines", options->max_line_count, "Exit after this many price lines");
  command.callback([options] { run_tail(*options); });
}

}  // namespace furlong
