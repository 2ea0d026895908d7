#include "feed/files/overlap_filter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "feed/escaped_literal.hpp"
#include "feed/files/timestamp.hpp"
#include "feed/trace.hpp"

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

}  // namespace

bool OverlapFilter::is_repetition(const Update& update, const Symbol& symbol, std::size_t input_index) {
  if ((update.flags & kRefreshFlag) != 0) return false;
  if (update.instrument_id >= instruments_.size()) instruments_.resize(update.instrument_id + 1);
  Instrument& instrument = instruments_[update.instrument_id];
  const bool is_trade = update.kind == UpdateKind::kTrade;
  const Row* const row = match_row(instrument, update, input_index);
  if (row == nullptr) {
    if (is_trade) count_unmatched_trade(instrument, update, symbol, input_index);
    remember_row(instrument, update, input_index);
    return false;
  }
  Input& input = inputs_[input_index];
  const bool is_repeated = input.own_trade_count == 0;
  if (!is_trade) return is_repeated;
  if (++input.equal_trade_count > input.own_trade_count && !is_repeated)
    throw_ambiguity(update, symbol, input_index, row->input_index);
  input.has_removed_trade = is_repeated;
  if (!std::exchange(input.has_warned, true)) {
    report_warning_(fmt::format("{}: {} has the same trade at {}; {}", input.name, inputs_[row->input_index].name,
                                describe_row(update, symbol),
                                is_repeated ? "the files overlap, so their common rows count once"
                                            : "their other trades differ, so the trades of both count"));
  }
  return is_repeated;
}

// Equal rows of one input are distinct events, so each matches one row of another input.
const OverlapFilter::Row* OverlapFilter::match_row(Instrument& instrument, const Update& update,
                                                   std::size_t input_index) {
  if (instrument.rows.empty() || instrument.rows.back().update.source_time_ns < update.source_time_ns) return nullptr;
  auto row = std::ranges::lower_bound(instrument.rows, update.source_time_ns, {},
                                      [](const Row& entry) { return entry.update.source_time_ns; });
  for (; row != instrument.rows.end() && row->update.source_time_ns == update.source_time_ns; ++row) {
    if (row->input_index == input_index) break;  // The merge passes one time's rows input by input.
    if (row->last_matched_input_index == input_index || !has_equal_content(row->update, update)) continue;
    row->last_matched_input_index = input_index;
    return &*row;
  }
  return nullptr;
}

void OverlapFilter::remember_row(Instrument& instrument, const Update& update, std::size_t input_index) {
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
  rows.insert(position, {update, input_index, kNoInput});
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
