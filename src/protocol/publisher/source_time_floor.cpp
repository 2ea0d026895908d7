#include "protocol/publisher/source_time_floor.hpp"

#include <exception>

#include "protocol/publisher/feed_writer.hpp"

namespace furlong {
namespace {

// Refreshes pass the floor only after this time without a market event, because the feed may just be slow.
constexpr std::int64_t kRefreshTimeoutNs = 2 * kSecondNs;

// True if `update` has the entry's last value, valid or not. get_user_value(kind_index) is that of a user-defined kind.
template <typename GetUserValue>
bool repeats_last_value(const InstrumentState& entry, const Update& update, GetUserValue get_user_value) noexcept {
  if (update.kind == UpdateKind::kQuote) return entry.quote == update.quote;
  if (update.kind == UpdateKind::kTrade) return entry.last_trade == update.trade;
  if (update.kind == UpdateKind::kStatus) return entry.status == update.status;
  if (update.kind == UpdateKind::kTradeSummary)
    return entry.last_trade == update.trade_summary.last_trade && entry.volume == update.trade_summary.volume;
  const std::uint32_t kind_index = get_user_kind_index(update.kind);
  return ((entry.user_kinds | entry.lost_user_kinds) & 1U << kind_index) != 0 &&
         get_user_value(kind_index).payload == update.user_payload;
}

}  // namespace

void SourceTimeFloor::copy_stream(SegmentWriter& stream) noexcept {
  // The writer is this thread, so the copy fails only if the segment is damaged.
  stream.commit();
  if (stream_table_->copy_from(stream)) return;
  stream.repair_segment();
  if (!stream_table_->copy_from(stream)) std::terminate();
}

std::uint8_t SourceTimeFloor::find_older_fields(const StateTable& own_table, std::uint32_t own_id,
                                                const SourceTimeProgress& progress, bool has_new_status) noexcept {
  const bool is_behind = progress.is_behind();
  const InstrumentState& own = own_table.get_entries()[own_id];
  const unsigned own_fields = detail::get_valid_fields(own, own_table.get_position().feed_gap) & ~kDefinitionValid;
  const std::uint32_t stream_id = stream_table_->synchronize_directory().find_id(own.symbol);
  if (stream_id == SymbolDirectory::kNoId) return static_cast<std::uint8_t>(is_behind ? own_fields : 0);

  const InstrumentState& entry = stream_table_->get_entries()[stream_id];
  // A value of a feed that is behind can have a higher time only from a refresh, which proves nothing.
  const auto may_be_older = [&](std::int64_t own_ns, std::int64_t stream_ns) {
    return is_behind || own_ns <= stream_ns;
  };
  unsigned fields = own.volume < entry.volume ? kVolumeValid : 0U;
  if (own.quote != entry.quote && may_be_older(own.quote_time_ns, entry.quote_time_ns)) fields |= kQuoteValid;
  if (own.last_trade != entry.last_trade && may_be_older(own.trade_time_ns, entry.trade_time_ns)) fields |= kTradeValid;
  if (own.status != entry.status && (is_behind || !has_new_status)) fields |= kStatusValid;
  if (is_behind && (own.user_kinds & ~entry.user_kinds) != 0) fields |= kUserValuesValid;
  detail::visit_user_kinds(entry.user_kinds & own.user_kinds, [&](std::uint32_t kind_index) {
    const UserValue value = stream_table_->get_user_values().get_value(stream_id, kind_index);
    const UserValue own_value = own_table.get_user_values().get_value(own_id, kind_index);
    if (own_value.payload != value.payload && may_be_older(own_value.source_time_ns, value.source_time_ns))
      fields |= kUserValuesValid;
  });
  // Before a feed gap or a restart, the stream may have had any value in a field that it now lacks.
  const unsigned stream_fields = detail::get_valid_fields(entry, stream_table_->get_position().feed_gap);
  // A feed that has every event of the stream can repeat a value that the stream lacks only because of a feed gap.
  const unsigned known_fields = progress.lacks_event() ? stream_fields : entry.valid_fields;
  return static_cast<std::uint8_t>(own_fields & (is_behind ? fields | ~known_fields : fields & stream_fields));
}

bool SourceTimeFloor::changes_stream(Update update, const Symbol& symbol, bool ignores_validity) noexcept {
  update.instrument_id = stream_table_->synchronize_directory().find_id(symbol);
  if (update.instrument_id == SymbolDirectory::kNoId) return true;
  if (!ignores_validity) return changes_table(*stream_table_, update);
  return !repeats_last_value(stream_table_->get_entries()[update.instrument_id], update, [&](std::uint32_t kind_index) {
    return stream_table_->get_user_values().get_value(update.instrument_id, kind_index);
  });
}

void SourceTimeFloor::record_later_refresh(const Update& update, SegmentWriter& writer, std::int64_t now_ns) noexcept {
  if (update.source_time_ns > refreshes_.max_time_ns) {
    refreshes_.max_time_ns = update.source_time_ns;
    refreshes_.max_time_arrival_ns = now_ns;
  }
  const std::uint32_t instrument_id = update.instrument_id;
  const auto get_user_value = [&](std::uint32_t kind_index) {
    return writer.load_user_value(instrument_id, kind_index);
  };
  if (now_ns - refreshes_.max_time_arrival_ns > kRefreshTimeoutNs ||
      instrument_id >= writer.get_state().instrument_count ||
      !repeats_last_value(writer.get_entry(instrument_id), update, get_user_value))
    refreshes_.proof_ns = now_ns;
}

bool SourceTimeFloor::admit_updates(std::span<const Update> updates, SegmentWriter& writer, std::int64_t quiet_start_ns,
                                    std::int64_t now_ns) noexcept {
  writer.flush_table();
  const bool has_only_refreshes = std::ranges::none_of(updates, is_market_event);
  for (const Update& update : updates) {
    if (has_only_refreshes && has_market_value(update) && update.source_time_ns > mark_.max_time_ns)
      record_later_refresh(update, writer, now_ns);
  }
  const bool is_quiet = has_only_refreshes && now_ns - quiet_start_ns > kRefreshTimeoutNs;
  // The floor stays for market events, since a refresh does not show how far those have got.
  if (is_quiet && refreshes_.proof_ns >= quiet_start_ns) return true;
  bool has_new_symbol = false;  // The writer's symbols then do not apply to the later updates.
  for (const Update& update : updates) {
    if (!has_market_value(update) && mark_.last_event && mark_.tied_count == 0 && mark_.is_last_event(update)) {
      clear();
      break;
    }
    if (!has_instrument(update) || update.kind == UpdateKind::kInvalidation) continue;
    const bool has_entry = update.instrument_id < writer.get_state().instrument_count;
    const Symbol symbol = has_entry ? writer.peek_symbol(update.instrument_id) : Symbol{};
    if (update.kind == UpdateKind::kDefinition) {
      has_new_symbol |= update.symbol != symbol;
      continue;
    }
    const std::int64_t time_ns = update.source_time_ns;
    // A handler may give a refresh the time of its own clock.
    const bool is_newer = time_ns > mark_.max_time_ns && is_market_event(update);
    if (!is_newer && (has_new_symbol || changes_stream(update, symbol, is_quiet))) return false;
    if (is_newer || (time_ns == mark_.max_time_ns && mark_.tied_count == 0 && mark_.is_last_event(update))) {
      clear();
      break;
    }
  }
  return true;
}

}  // namespace furlong
