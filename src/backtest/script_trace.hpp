#pragma once

#include <cstdint>
#include <string_view>

#include "feed/files/market_table.hpp"
#include "feed/files/symbol_index.hpp"

namespace furlong {

// The recording that the calls of ScriptedBacktest describe. It can grow after a read has reached its end.
class ScriptTrace final : public BufferedTrace {
 public:
  explicit ScriptTrace(std::uint32_t max_instruments) : symbols_(max_instruments) {}

  [[nodiscard]] std::int64_t get_start_time_ns() override { return 0; }

  void add_update(std::string_view symbol_text, Update update);
  void add_delay(std::int64_t duration_ns);
  void add_feed_gap();
  void set_stale(bool is_stale) { add_entry(make_freshness_marker(!is_stale)); }
  void set_inside_gap(bool is_inside_gap);

 private:
  void add_entry(const Update& entry);
  void append_freshness() { append_entry(time_ns_, make_freshness_marker(table_.is_live() && !is_inside_gap_)); }

  SymbolIndex symbols_;
  MarketTable table_;
  std::int64_t time_ns_ = 0;
  bool is_inside_gap_ = false;
};

}  // namespace furlong
