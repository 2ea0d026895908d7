#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "furlong/clock.hpp"
#include "furlong/update.hpp"

namespace furlong {

// Removes the rows that two merged inputs have in common, as overlapping exports of one feed do.
//
// CSV rows have no identity, so equal trades of two venues look like a repetition. The other rows tell them apart:
// where two exports overlap, they have the same trades. Inputs that fit neither case are refused.
class OverlapFilter {
 public:
  explicit OverlapFilter(std::function<void(std::string_view)> report_warning)
      : report_warning_(std::move(report_warning)) {}

  // Inputs are indexed in the order of these calls, which is that of their start times.
  void add_input(const std::string& name) { inputs_.push_back({name}); }
  // Takes the updates in merged order, with merged instrument ids. Throws std::runtime_error for ambiguous inputs.
  [[nodiscard]] bool is_repetition(const Update& update, const Symbol& symbol, std::size_t input_index);
  void close_input(std::size_t input_index) { inputs_[input_index].is_open = false; }

 private:
  // Rows are remembered for this long, because source times have jitter.
  static constexpr std::int64_t kRetentionNs = kSecondNs;
  static constexpr std::size_t kNoInput = SIZE_MAX;

  struct Input {
    std::string name;
    bool is_open = true;
    bool has_warned = false;
    // Trades that an earlier input lacks, although it covers their symbol and time.
    std::uint64_t own_trade_count = 0;
    std::uint64_t equal_trade_count = 0;
    bool has_removed_trade = false;
  };
  struct Row {
    Update update;
    std::size_t input_index;
    std::size_t last_matched_input_index;
  };
  struct Instrument {
    std::vector<Row> rows;
    std::size_t trading_input_index = kNoInput;  // The earliest open input with a trade.
    std::int64_t first_trade_time_ns = 0;        // In that input.
  };

  [[nodiscard]] static const Row* match_row(Instrument& instrument, const Update& update, std::size_t input_index);
  static void remember_row(Instrument& instrument, const Update& update, std::size_t input_index);
  void count_unmatched_trade(Instrument& instrument, const Update& trade, const Symbol& symbol,
                             std::size_t input_index);
  [[noreturn]] void throw_ambiguity(const Update& trade, const Symbol& symbol, std::size_t input_index,
                                    std::size_t other_index) const;

  std::vector<Input> inputs_;
  std::vector<Instrument> instruments_;
  std::function<void(std::string_view)> report_warning_;
};

}  // namespace furlong
