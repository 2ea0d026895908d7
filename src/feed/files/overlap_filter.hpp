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
// where two exports overlap, they have the same trades. Inputs that fit neither case are refused. So are those with an
// equal trade at the only time that they share, because one export may have been split there.
//
// The merge passes the rows of one time input by input, so a later input repeats that time from its beginning. Its rows
// must not take an instrument back to that point, unless the rest of them is applied too.
class OverlapFilter {
 public:
  explicit OverlapFilter(std::function<void(std::string_view)> report_warning)
      : report_warning_(std::move(report_warning)) {}

  // Inputs are indexed in the order of these calls, which is that of their start times.
  void add_input(const std::string& name, std::int64_t start_time_ns) { inputs_.push_back({name, start_time_ns}); }
  // Takes the updates in merged order, with merged instrument ids and their scheduled times. Throws std::runtime_error
  // for ambiguous inputs.
  [[nodiscard]] bool is_repetition(const Update& update, const Symbol& symbol, std::int64_t time_ns,
                                   std::size_t input_index);
  // For a row that plays without that test. An invalidation or a feed gap after it is then no repetition.
  void keep_value(std::uint32_t instrument_id, std::int64_t time_ns, std::size_t input_index);
  // The same for a feed gap.
  [[nodiscard]] bool is_repeated_gap(const Update& feed_gap, std::int64_t time_ns, std::size_t input_index);
  // True if another input had a feed gap at time_ns, which this one may still repeat.
  [[nodiscard]] bool is_before_gap(std::int64_t time_ns, std::size_t input_index) noexcept;
  void close_input(std::size_t input_index) { inputs_[input_index].is_open = false; }

 private:
  // Rows are remembered for this long, because source times have jitter.
  static constexpr std::int64_t kRetentionNs = kSecondNs;
  static constexpr std::size_t kNoInput = SIZE_MAX;

  // The consecutive rows of one input with one scheduled time.
  struct Run {
    std::int64_t time_ns = 0;
    std::size_t input_index = kNoInput;
    friend bool operator==(const Run&, const Run&) = default;
  };
  struct Input {
    std::string name;
    std::int64_t start_time_ns = 0;
    bool is_open = true;
    bool has_warned = false;
    // Trades that an earlier input lacks, although it covers their symbol and time.
    std::uint64_t own_trade_count = 0;
    std::uint64_t equal_trade_count = 0;
    bool has_removed_trade = false;
  };
  struct Row {
    Update update;
    Run run;
    std::size_t last_matched_input_index;
    std::size_t previous_matched_input_index = kNoInput;
  };
  struct Instrument {
    std::vector<Row> rows;
    std::size_t trading_input_index = kNoInput;  // The earliest open input with a trade.
    std::int64_t first_trade_time_ns = 0;        // In that input.
    Run trade_run;                               // Of the last trade, or invalidation of one, that was kept.
    Run value_run;                               // Of the last other row that was kept, except restated values.
  };

  [[nodiscard]] bool is_repeated_trade(Instrument& instrument, const Update& trade, const Symbol& symbol);
  [[nodiscard]] bool is_repeated_value(Instrument& instrument, const Update& update);
  [[nodiscard]] bool is_outdated_refresh(const Instrument& instrument, const Update& refresh) const noexcept;
  [[nodiscard]] bool has_gap_ahead() const noexcept;
  [[nodiscard]] bool is_adjacent(const Row& row) const noexcept;
  [[nodiscard]] bool is_ahead(const Row& row) const noexcept;
  [[nodiscard]] static const Row* match_row(Instrument& instrument, const Update& update, std::size_t input_index);
  void remember_row(Instrument& instrument, const Update& update) const;
  void count_unmatched_trade(Instrument& instrument, const Update& trade, const Symbol& symbol,
                             std::size_t input_index);
  [[noreturn]] void throw_ambiguity(const Update& trade, const Symbol& symbol, std::size_t input_index,
                                    std::size_t other_index) const;

  Run run_;                // Of the current row.
  Run kept_run_;           // Of the last row that was kept.
  Run gap_run_;            // Of the last feed gap that was kept.
  std::vector<Row> gaps_;  // Those of the latest time that has any.
  std::vector<Input> inputs_;
  std::vector<Instrument> instruments_;
  std::function<void(std::string_view)> report_warning_;
};

}  // namespace furlong
