#pragma once

#include <cstdint>

#include "furlong/events.hpp"
#include "furlong/instrument_state.hpp"

// The elements of the batches' arrays.
namespace furlong::python {

// Fields that do not belong to `kind` are kNoPrice or 0.
struct UpdateRow {
  std::uint64_t sequence;
  std::int64_t fresh_until_ns;
  std::int64_t source_time_ns;
  std::uint32_t instrument;
  std::uint8_t kind;
  std::uint8_t flags;
  std::uint8_t status;
  bool is_event_end;
  Price bid_price = kNoPrice;
  Price ask_price = kNoPrice;
  std::uint32_t bid_size;
  std::uint32_t ask_size;
  Price price = kNoPrice;
  std::uint64_t size;
  std::uint64_t volume;
  std::uint16_t conditions;
  std::uint16_t venue;
  std::uint8_t aggressor_side;
  std::uint8_t partition;
  std::uint16_t invalid_fields;
  std::array<std::uint8_t, sizeof(UserPayload)> user_payload;
};

// Fields that are not valid are kNoPrice or 0.
struct ChangeRow {
  std::uint64_t sequence;
  std::uint64_t first_sequence;
  std::uint64_t update_count;
  std::uint64_t kind_bits;
  std::int64_t fresh_until_ns;
  std::uint32_t instrument;
  bool includes_snapshot;
  std::uint8_t valid_fields;
  std::uint8_t status;
  std::uint8_t partition;
  Price bid_price;
  Price ask_price;
  std::uint32_t bid_size;
  std::uint32_t ask_size;
  std::int64_t quote_time_ns;
  Price price;
  std::uint64_t size;
  std::int64_t trade_time_ns;
  std::uint64_t volume;
};

// `row` is value-initialized.
inline void fill_row(const Update& update, const Delivery& delivery, UpdateRow& row) noexcept {
  row.sequence = delivery.sequence;
  row.fresh_until_ns = delivery.fresh_until_ns;
  row.source_time_ns = update.source_time_ns;
  row.instrument = delivery.instrument.index;
  row.kind = static_cast<std::uint8_t>(update.kind);
  row.flags = update.flags;
  row.partition = static_cast<std::uint8_t>(delivery.partition);
  row.is_event_end = delivery.is_event_end;
  if (update.kind == UpdateKind::kQuote) {
    row.bid_price = update.quote.bid_price;
    row.ask_price = update.quote.ask_price;
    row.bid_size = update.quote.bid_size;
    row.ask_size = update.quote.ask_size;
  } else if (update.kind == UpdateKind::kTrade || update.kind == UpdateKind::kLastTrade) {
    row.price = update.trade.price;
    row.size = update.trade.size;
    row.conditions = update.trade_report.details.conditions;
    row.venue = update.trade_report.details.venue;
    row.aggressor_side = static_cast<std::uint8_t>(update.trade_report.details.aggressor_side);
  } else if (update.kind == UpdateKind::kInvalidation) {
    row.invalid_fields = update.invalid_fields;
  } else if (update.kind == UpdateKind::kStatus) {
    row.status = static_cast<std::uint8_t>(update.status);
  } else if (update.kind == UpdateKind::kTradeSummary) {
    row.price = update.trade_summary.last_trade.price;
    row.size = update.trade_summary.last_trade.size;
    row.volume = update.trade_summary.volume;
  } else if (is_level_kind(update.kind)) {
    row.price = update.level.price;
    row.size = update.level.size;
    row.volume = update.level.order_count;
  } else if (update.kind == UpdateKind::kBookReset) {
    row.size = update.book_reset.depth;
    row.volume = update.book_reset.level_count;
  } else if (is_user_kind(update.kind)) {
    row.user_payload = std::bit_cast<decltype(row.user_payload)>(update.user_payload);
  }
}

inline void fill_row(const InstrumentState& state, const Change& change, ChangeRow& row) noexcept {
  row = {.sequence = change.sequence,
         .first_sequence = change.first_sequence,
         .update_count = change.update_count,
         .kind_bits = change.kind_bits,
         .fresh_until_ns = change.fresh_until_ns,
         .instrument = change.instrument.index,
         .includes_snapshot = change.includes_snapshot,
         .valid_fields = state.valid_fields,
         .status = static_cast<std::uint8_t>(state.status),
         .partition = static_cast<std::uint8_t>(change.partition),
         .bid_price = state.quote.bid_price,
         .ask_price = state.quote.ask_price,
         .bid_size = state.quote.bid_size,
         .ask_size = state.quote.ask_size,
         .quote_time_ns = state.quote_time_ns,
         .price = state.last_trade.price,
         .size = state.last_trade.size,
         .trade_time_ns = state.trade_time_ns,
         .volume = state.volume};
}

// These remove the values from the row of an invalid instrument. An update invalidates the fields that it changed.
inline void mask_row(UpdateRow& row) noexcept {
  const auto kind = static_cast<UpdateKind>(row.kind);
  if (kind == UpdateKind::kDefinition || kind == UpdateKind::kInvalidation) return;
  std::uint16_t invalid_fields = kTradeValid | kVolumeValid;
  if (kind == UpdateKind::kQuote) invalid_fields = kQuoteValid;
  if (kind == UpdateKind::kStatus) invalid_fields = kStatusValid;
  if (is_book_kind(kind)) invalid_fields = kBookValid;
  if (is_user_kind(kind)) invalid_fields = kUserValuesValid;
  row = {.sequence = row.sequence,
         .fresh_until_ns = row.fresh_until_ns,
         .source_time_ns = row.source_time_ns,
         .instrument = row.instrument,
         .kind = static_cast<std::uint8_t>(UpdateKind::kInvalidation),
         .flags = row.flags,
         .is_event_end = row.is_event_end,
         .partition = row.partition,
         .invalid_fields = invalid_fields};
}

inline void mask_row(ChangeRow& row) noexcept {
  const Change change{{.sequence = row.sequence, .instrument = {row.instrument}, .partition = row.partition},
                      row.first_sequence,
                      row.update_count,
                      row.kind_bits,
                      row.includes_snapshot};
  fill_row(InstrumentState{}, change, row);
}

}  // namespace furlong::python
