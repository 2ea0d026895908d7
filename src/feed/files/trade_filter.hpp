#pragma once

#include <functional>
#include <vector>

#include "feed/trace.hpp"

namespace furlong {

// Reduces a recorder's entries to those of `furlong record --trades-only`: trades, feed gaps, markers and the
// definitions that name the trades' symbols. Those leave every status and volume unknown, so the result has no fresh
// value in a backtest. A position marker replaces each run of other updates, and has kEndOfEventFlag if an event ended.
class TradeFilter {
 public:
  using WriteFunction = std::function<void(const TraceBuffer&)>;

  // `position` is the recording's before the first entry. `write` gets blocks of up to kMaxBlockEntryCount entries.
  TradeFilter(const ReaderPosition& position, WriteFunction write)
      : write_(std::move(write)), position_(position), written_position_(position) {}

  void add_entries(const TraceBuffer& entries);
  // Writes what it holds, up to the position of the last entry.
  void flush();

 private:
  [[nodiscard]] bool keeps_update(Update& update);
  void append_position();
  void append_entry(const Update& entry);
  void write_block();

  WriteFunction write_;
  TraceBlock block_;
  std::vector<Symbol> symbols_;  // By id.
  ReaderPosition position_;
  ReaderPosition written_position_;
  std::int64_t time_ns_ = 0;
  std::int64_t source_time_ns_ = 0;  // Of the last trade. In a marker it compresses better than 0.
  bool is_event_open_ = false;       // That of the last trade, as far as the output shows.
  bool has_event_ended_ = false;     // Among the dropped updates since then.
  bool is_inside_snapshot_ = false;
};

}  // namespace furlong
