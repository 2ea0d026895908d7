#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>
#include <vector>

#include "furlong/backtest.hpp"

namespace furlong {

// Describes each event, with its time in milliseconds and the fresh bid of the first instrument.
class EventLog {
 public:
  explicit EventLog(Backtest& backtest) : backtest_(backtest), start_ns_(backtest.get_subscriber().get_time_ns()) {}

  std::vector<std::string> collect_events() {
    backtest_.run_to_end(*this);
    return std::exchange(events_, {});
  }

  void on_update(const Update& update, const Delivery& delivery) {
    if (update.kind == UpdateKind::kQuote) add_event(delivery.is_fresh() ? "quote" : "old quote");
  }
  void on_gap(const Gap& gap) { add_event(get_name(gap.cause)); }
  void on_snapshot(const Snapshot& snapshot) {
    add_event(fmt::format("snapshot of {}", snapshot.changed_instruments.size()));
  }
  void on_status(Status status) { add_event(get_name(status)); }

 private:
  void add_event(std::string_view name) {
    const Subscriber& subscriber = backtest_.get_subscriber();
    const auto quote = subscriber.get_fresh_quote({0});
    events_.push_back(fmt::format("{} {}{}", (subscriber.get_time_ns() - start_ns_) / kMillisecondNs, name,
                                  quote ? fmt::format(" bid={}", quote->bid_price) : ""));
  }

  Backtest& backtest_;
  std::int64_t start_ns_;
  std::vector<std::string> events_;
};

}  // namespace furlong
