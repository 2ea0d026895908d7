#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "furlong/csv_options.hpp"
#include "furlong/subscriber.hpp"

namespace furlong {

class BacktestCore;
class ScriptTrace;

struct BacktestOptions {
  std::vector<std::string> paths;  // Recordings or feed files of any format. Each may be a pattern, as in the shell.
  // On the files' clock. The subscriber starts with a snapshot of the state at begin_time_ns. The end is exclusive.
  std::optional<std::int64_t> begin_time_ns;
  std::optional<std::int64_t> end_time_ns;
  // 0: each update is delivered at its own time. Otherwise the updates of up to this long, which is at most half of
  // max_age_ns, are delivered together at the time of the last one, as to a program that sleeps between polls.
  std::int64_t poll_interval_ns = 0;
  // Promises that no callback changes the subscription, which makes run_to_end several times faster on sparse data.
  // Off, because an addition could then take effect thousands of updates late; a subscriber of every instrument does
  // not need it (journal/backtests.md).
  bool is_subscription_fixed = false;
  std::uint32_t max_instruments = 1U << 17U;
  CsvOptions csv = CsvOptions();
  // Unless it is 0, DBN's MBO and MBP-10 records become books of this depth. Other files have their own books.
  std::uint32_t book_depth = 0;
  // For the recordings of a stream with partitions: its `partitions` and `partition_boundaries`. Each of `paths` is
  // then what `furlong record` was given, without +INDEX. 0: one more than the boundaries.
  std::uint32_t partition_count = 0;
  std::vector<std::string> partition_boundaries;
};

// Plays files to a real Subscriber on the recorded clock, with no daemon and no shared memory. The same input and calls
// always give the same events. Use it and its subscriber from one thread at a time.
class Backtest {
 public:
  // Of subscriber_options, only the subscription, `conflate` and max_age_ns (default: 1 ms) apply. Throws
  // std::invalid_argument for bad options, and std::runtime_error for a bad file.
  explicit Backtest(const BacktestOptions& options, const SubscriberOptions& subscriber_options = {});
  Backtest(Backtest&&) noexcept;
  Backtest& operator=(Backtest&&) noexcept;
  virtual ~Backtest();

  // Valid as long as the backtest. Its wait returns at once, and its get_time_ns is the recorded time.
  [[nodiscard]] Subscriber& get_subscriber() const noexcept { return *subscriber_; }

  // Replaces Subscriber::wait: unless poll has work, it advances the clock to the next event, but by at most
  // timeout_ns. Returns false once everything has been delivered. Throws std::runtime_error at bad input.
  [[nodiscard]] bool advance_clock(std::int64_t timeout_ns = std::numeric_limits<std::int64_t>::max());

  // Polls with `handler` until everything has been delivered, and returns the sum of the polls' results.
  template <typename Handler>
  std::size_t run_to_end(Handler&& handler) {
    std::size_t update_count = 0;
    while (advance_between_polls()) update_count += subscriber_->poll(handler);
    return update_count;
  }

 private:
  friend class ScriptedBacktest;
  explicit Backtest(std::unique_ptr<BacktestCore> core);
  // Only callbacks observe the clock then, so one poll may cover any length of time.
  [[nodiscard]] bool advance_between_polls();

  std::unique_ptr<BacktestCore> core_;
  Subscriber* subscriber_;  // Owned by core_.
};

// A backtest whose events a unit test writes. They are delivered by the next run_to_end, after which more may be added.
// The clock starts at 0. Bad arguments throw std::invalid_argument.
class ScriptedBacktest final : public Backtest {
 public:
  explicit ScriptedBacktest(const SubscriberOptions& subscriber_options = {});

  // A definition precedes a symbol's first update, and its first after a feed gap. The source time is the clock's.
  void add_quote(std::string_view symbol, const Quote& quote) { add_update(symbol, make_quote(0, 0, quote)); }
  void add_trade(std::string_view symbol, const Trade& trade, const TradeDetails& details = {}) {
    add_update(symbol, make_trade(0, 0, trade, details));
  }
  void add_status(std::string_view symbol, TradingStatus status) { add_update(symbol, make_status(0, 0, status)); }
  // Restates the whole book, in one event. Each side has at most kMaxBookDepth levels.
  void add_book(std::string_view symbol, std::span<const BookLevel> bids, std::span<const BookLevel> asks);
  // Any kind but a definition. It replaces the instrument id, and a source time of 0.
  void add_update(std::string_view symbol, const Update& update);

  // Advances the clock by duration_ns. The subscriber stays live or stale.
  void add_delay(std::int64_t duration_ns);
  // While stale, updates are still delivered, but nothing is fresh.
  void set_stale(bool is_stale);
  // The subscriber is stale from begin_gap, and misses what is added until end_gap. It then gets a gap and a snapshot.
  void begin_gap();
  void end_gap();
  // Invalidates every field. An instrument needs a status again before any of its values is fresh.
  void add_feed_gap();

 private:
  ScriptTrace* script_;  // Owned by core_.
};

}  // namespace furlong
