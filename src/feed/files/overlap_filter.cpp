#include "feed/files/overlap_filter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "feed/escaped_literal.hpp"
#include "feed/files/timestamp.hpp"
#include "feed/trace.hpp"
#include "furlong/detail/apply_update.hpp"

namespace furlong {
namespace {

// One export may lack the optional columns of a trade.
bool has_equal_content(const Update& left, const Update& right) noexcept {
  if (left.kind != right.kind || left.source_time_ns != right.source_time_ns) return false;
  if (left.kind != UpdateKind::kTrade) return left.payload_words == right.payload_words;
  const std::uint16_t left_venue = left.trade_report.details.venue;
  const std::uint16_t right_venue = right.trade_report.details.venue;
  return left.trade == right.trade && (left_venue == right_venue || left_venue == 0 || right_venue == 0);
}

std::string describe_row(const Update& update, const Symbol& symbol) {
  return fmt::format("symbol={} time={}", format_escaped_literal(symbol.get_text()),
                     format_timestamp(update.source_time_ns));
}

// Whether both can set the same field.
bool are_related(UpdateKind left, UpdateKind right) noexcept {
  return left == right || (detail::has_trade(left) && detail::has_trade(right)) || left == UpdateKind::kInvalidation ||
         right == UpdateKind::kInvalidation;
}

}  // namespace

bool OverlapFilter::is_repetition(const Update& update, const Symbol& symbol, std::int64_t time_ns,
                                  std::size_t input_index) {
  run_ = {time_ns, input_index};
  if (update.instrument_id >= instruments_.size()) instruments_.resize(update.instrument_id + 1);
  Instrument& instrument = instruments_[update.instrument_id];
  if ((update.flags & kRefreshFlag) != 0) {
    if (is_outdated_refresh(instrument, update)) return true;
    if (update.kind == UpdateKind::kDefinition) instrument.value_run = run_;  // An invalidation may undo it.
  } else if (update.kind == UpdateKind::kTrade) {
    if (is_repeated_trade(instrument, update, symbol)) return true;
    instrument.trade_run = run_;
  } else {
    if (is_repeated_value(instrument, update)) return true;
    instrument.value_run = run_;
    if (update.kind == UpdateKind::kInvalidation && (update.invalid_fields & kTradeValid) != 0)
      instrument.trade_run = run_;
  }
  kept_run_ = run_;
  return false;
}

void OverlapFilter::keep_value(std::uint32_t instrument_id, std::int64_t time_ns, std::size_t input_index) {
  if (instrument_id >= instruments_.size()) instruments_.resize(instrument_id + 1);
  instruments_[instrument_id].value_run = kept_run_ = run_ = {time_ns, input_index};
}

bool OverlapFilter::is_repeated_gap(const Update& feed_gap, std::int64_t time_ns, std::size_t input_index) {
  run_ = {time_ns, input_index};
  if (gap_run_.time_ns != time_ns) gaps_.clear();
  const auto gap = std::ranges::find_if(
      gaps_, [&](const Row& row) { return is_ahead(row) && has_equal_content(row.update, feed_gap); });
  if (gap != gaps_.end() && kept_run_ != run_) {  // A row that was kept needs the gap after it.
    gap->last_matched_input_index = input_index;
    return true;
  }
  gaps_.push_back({feed_gap, run_, kNoInput});
  kept_run_ = gap_run_ = run_;
  return false;
}

bool OverlapFilter::is_repeated_trade(Instrument& instrument, const Update& trade, const Symbol& symbol) {
  const Row* const row = match_row(instrument, trade, run_.input_index);
  if (row == nullptr) {
    count_unmatched_trade(instrument, trade, symbol, run_.input_index);
    remember_row(instrument, trade);
    return false;
  }
  Input& input = inputs_[run_.input_index];
  const std::string& other_name = inputs_[row->run.input_index].name;
  if (is_adjacent(*row)) {
    throw std::runtime_error(fmt::format(
        "{}: it starts where {} ends, and both have an equal trade at {}; join them with cat if one file was split "
        "there, or else remove the repeated rows",
        input.name, other_name, describe_row(trade, symbol)));
  }
  const bool is_repeated = input.own_trade_count == 0;
  const bool is_out_of_order = instrument.trade_run == run_ || gap_run_ == run_;
  ++input.equal_trade_count;
  if (is_repeated ? is_out_of_order : input.equal_trade_count > input.own_trade_count)
    throw_ambiguity(trade, symbol, run_.input_index, row->run.input_index);
  input.has_removed_trade = is_repeated;
  if (!std::exchange(input.has_warned, true)) {
    report_warning_(fmt::format("{}: {} has the same trade at {}; {}", input.name, other_name,
                                describe_row(trade, symbol),
                                is_repeated ? "the files overlap, so their common rows count once"
                                            : "their other trades differ, so the trades of both count"));
  }
  return is_repeated;
}

bool OverlapFilter::is_repeated_value(Instrument& instrument, const Update& update) {
  const Row* const row = match_row(instrument, update, run_.input_index);
  if (row == nullptr) remember_row(instrument, update);
  return row != nullptr && inputs_[run_.input_index].own_trade_count == 0 && !is_adjacent(*row) &&
         instrument.value_run != run_ && gap_run_ != run_;
}

bool OverlapFilter::is_outdated_refresh(const Instrument& instrument, const Update& refresh) const noexcept {
  if (gap_run_ == run_ || (instrument.value_run == run_ && !are_related(refresh.kind, UpdateKind::kTrade)))
    return false;
  if (has_gap_ahead()) return true;
  return std::ranges::any_of(
      instrument.rows, [&](const Row& row) { return is_ahead(row) && are_related(row.update.kind, refresh.kind); });
}

bool OverlapFilter::is_before_gap(std::int64_t time_ns, std::size_t input_index) noexcept {
  run_ = {time_ns, input_index};
  return has_gap_ahead();
}

bool OverlapFilter::has_gap_ahead() const noexcept {
  return gap_run_.time_ns == run_.time_ns && gap_run_ != run_ &&
         std::ranges::any_of(gaps_, [this](const Row& gap) { return is_ahead(gap); });
}

// The inputs with `row` ended at the time at which the current one starts.
bool OverlapFilter::is_adjacent(const Row& row) const noexcept {
  const auto is_open = [this](std::size_t index) { return index != kNoInput && inputs_[index].is_open; };
  const std::size_t matched_index = row.last_matched_input_index == run_.input_index ? row.previous_matched_input_index
                                                                                     : row.last_matched_input_index;
  return !is_open(row.run.input_index) && !is_open(matched_index) &&
         inputs_[run_.input_index].start_time_ns == run_.time_ns;
}

// `row` is another input's at the current time, and the current input may still repeat it.
bool OverlapFilter::is_ahead(const Row& row) const noexcept {
  return row.run.time_ns == run_.time_ns && row.run.input_index != run_.input_index &&
         row.last_matched_input_index != run_.input_index && !is_adjacent(row);
}

// Equal rows of one input are distinct events, so each matches one row of another input.
const OverlapFilter::Row* OverlapFilter::match_row(Instrument& instrument, const Update& update,
                                                   std::size_t input_index) {
  if (instrument.rows.empty() || instrument.rows.back().update.source_time_ns < update.source_time_ns) return nullptr;
  auto row = std::ranges::lower_bound(instrument.rows, update.source_time_ns, {},
                                      [](const Row& entry) { return entry.update.source_time_ns; });
  for (; row != instrument.rows.end() && row->update.source_time_ns == update.source_time_ns; ++row) {
    if (row->run.input_index == input_index) break;  // The merge passes one time's rows input by input.
    if (row->last_matched_input_index == input_index || !has_equal_content(row->update, update)) continue;
    row->previous_matched_input_index = std::exchange(row->last_matched_input_index, input_index);
    return &*row;
  }
  return nullptr;
}

void OverlapFilter::remember_row(Instrument& instrument, const Update& update) const {
  std::vector<Row>& rows = instrument.rows;
  const auto is_expired = [&](const Row& row) {
    return compute_scheduled_time_ns(update.source_time_ns, row.update.source_time_ns) > kRetentionNs;
  };
  // Erasing half of the rows or none keeps the amortized cost constant.
  if (!rows.empty() && is_expired(rows[rows.size() / 2]))
    rows.erase(rows.begin(), std::ranges::partition_point(rows, is_expired));
  // keep_row_order accepts any order.
  if (!rows.empty() &&
      compute_scheduled_time_ns(rows.back().update.source_time_ns, update.source_time_ns) > kRetentionNs)
    rows.clear();
  auto position = rows.end();
  while (position != rows.begin() && position[-1].update.source_time_ns > update.source_time_ns) --position;
  rows.insert(position, {update, run_, kNoInput});
}

void OverlapFilter::count_unmatched_trade(Instrument& instrument, const Update& trade, const Symbol& symbol,
                                          std::size_t input_index) {
  const std::size_t other_index = instrument.trading_input_index;
  if (other_index == kNoInput || !inputs_[other_index].is_open || input_index < other_index) {
    instrument.trading_input_index = input_index;
    instrument.first_trade_time_ns = trade.source_time_ns;
  } else if (other_index != input_index && trade.source_time_ns > instrument.first_trade_time_ns) {
    // An export may start in the middle of one timestamp's rows, so its first timestamp proves nothing.
    if (inputs_[input_index].has_removed_trade) throw_ambiguity(trade, symbol, input_index, other_index);
    ++inputs_[input_index].own_trade_count;
  }
}

void OverlapFilter::throw_ambiguity(const Update& trade, const Symbol& symbol, std::size_t input_index,
                                    std::size_t other_index) const {
  throw std::runtime_error(
      fmt::format("{}: some of its trades equal those of {} and some do not, as at {}; remove the overlap, or give "
                  "each file its own number in a venue_id column if all their trades count",
                  inputs_[input_index].name, inputs_[other_index].name, describe_row(trade, symbol)));
}

}  // namespace furlong
