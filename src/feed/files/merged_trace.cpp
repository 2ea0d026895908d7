#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <queue>
#include <set>
#include <utility>

#include "feed/escaped_literal.hpp"
#include "feed/files/input_sequence.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/overlap_filter.hpp"
#include "feed/files/symbol_index.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMaxOpeningCount = 1U << 20U;

bool is_refresh(const Update& update) noexcept { return (update.flags & kRefreshFlag) != 0; }

bool contradicts_state(const Update& refresh, const InstrumentState& state) noexcept {
  if (refresh.kind == UpdateKind::kQuote) return state.has_valid(kQuoteValid) && refresh.quote != state.quote;
  if (refresh.kind == UpdateKind::kStatus) return state.has_valid(kStatusValid) && refresh.status != state.status;
  return refresh.kind == UpdateKind::kTradeSummary && state.has_valid(kVolumeValid) &&
         refresh.trade_summary.volume != state.volume;
}

constexpr std::size_t kFieldCount = 3;

std::optional<std::size_t> find_field_index(UpdateKind kind) noexcept {
  if (kind == UpdateKind::kQuote) return 0;
  if (kind == UpdateKind::kStatus) return 1;
  if (kind == UpdateKind::kTrade || kind == UpdateKind::kTradeSummary) return 2;
  return std::nullopt;
}

bool restates_default(const Update& refresh) noexcept {
  return (refresh.kind == UpdateKind::kStatus && refresh.status == TradingStatus::kUnspecified) ||
         (refresh.kind == UpdateKind::kTradeSummary && refresh.trade_summary.volume == 0);
}

// A value that changed and changed back has a later source time.
bool is_newer_than_state(const Update& refresh, std::uint32_t id, const MarketTable& table,
                         bool has_status_time) noexcept {
  const InstrumentState state = table.get_state(id);
  if (refresh.kind == UpdateKind::kQuote)
    return state.has_valid(kQuoteValid) && refresh.source_time_ns > state.quote_time_ns;
  if (refresh.kind == UpdateKind::kInvalidation)  // It has the time of the last quote.
    return state.has_valid(kQuoteValid) && refresh.source_time_ns > state.quote_time_ns;
  if (refresh.kind == UpdateKind::kStatus) {  // Without a status of its own, an input restates the default.
    return has_status_time && state.has_valid(kStatusValid) && !restates_default(refresh) &&
           refresh.source_time_ns > table.get_status_time_ns(id);
  }
  if (refresh.kind == UpdateKind::kTrade || refresh.kind == UpdateKind::kTradeSummary)
    return state.has_valid(kTradeValid) && refresh.source_time_ns > state.trade_time_ns;
  if (!is_user_kind(refresh.kind) || !state.has_valid(kUserValuesValid)) return false;
  const std::uint32_t kind_index = get_user_kind_index(refresh.kind);
  return ((state.user_kinds >> kind_index) & 1U) != 0 &&
         refresh.source_time_ns > table.get_user_values().get_value(id, kind_index).source_time_ns;
}

class MergedTrace final : public BufferedTrace {
 public:
  MergedTrace(std::vector<TraceInput> inputs, const FileOptions& options)
      : inputs_(std::move(inputs)),
        sources_(inputs_.size()),
        symbols_(options.max_instruments),
        overlap_(options.report_warning),
        report_warning_(options.report_warning) {
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      order_.emplace(inputs_[index].start_time_ns, index);
      overlap_.add_input(inputs_[index].file.name, inputs_[index].start_time_ns);
    }
  }

 private:
  struct Source {
    TraceCursor cursor;
    std::vector<Symbol> symbols;  // By the input's id. These formats define an id before they use it.
    bool has_feed_gap = false;
  };
  struct Instrument {
    std::int64_t time_ns = 0;     // Of its last row.
    std::size_t input_index = 0;  // Of its last row.
    std::size_t first_input_index = 0;
    std::array<std::optional<std::size_t>, kFieldCount> field_input_indexes;  // Of each field's last row.
    bool needs_definition = false;
    bool has_status_time = false;               // Release 0.3 restates a status with the time of the quote.
    std::optional<std::int64_t> event_time_ns;  // Of its last row that was kept, except those of an opening state.
    std::uint64_t event_volume = 0;             // Of its trades at that time.
    std::optional<std::pair<std::int64_t, std::size_t>>
        opening_trade;  // The last one of an opening volume, and its input.
  };
  using NextEntry = std::pair<std::int64_t, std::size_t>;  // Its clock time and its input's index.

  bool decode_next() override {
    if (order_.empty()) return false;
    std::tie(time_ns_, input_index_) = order_.top();
    order_.pop();
    std::unique_ptr<Source>& source = sources_[input_index_];
    if (source) {
      convert_entry(source->cursor.get_entry(), *source);
      source->cursor.advance();
    } else {
      source = std::make_unique<Source>(Source{TraceCursor(inputs_[input_index_].open_trace()), {}});
      convert_opening(*source);
      ++open_count_;
    }
    if (source->cursor.has_entry()) {
      order_.emplace(add_times(inputs_[input_index_].start_time_ns, source->cursor.get_time_ns()), input_index_);
    } else {
      source.reset();
      overlap_.close_input(input_index_);
      --open_count_;
    }
    return true;
  }

  // A CSV of a recording or of a range opens with the whole state. Its first row is then a restated definition, except
  // in a file of release 0.3, where only a status together with a trade summary suggests it.
  void convert_opening(Source& source) {
    std::vector<Update> opening;
    std::set<std::pair<std::uint32_t, UpdateKind>> fields;
    for (TraceCursor& cursor = source.cursor; opening.size() < kMaxOpeningCount && cursor.has_entry() &&
                                              cursor.get_time_ns() == 0 && can_restate(cursor.get_entry());
         cursor.advance()) {
      const Update& entry = cursor.get_entry();
      // A second value of a field is a refresh that followed the state.
      const UpdateKind field = entry.kind == UpdateKind::kTradeSummary ? UpdateKind::kTrade : entry.kind;
      if (is_refresh(entry) && !fields.emplace(entry.instrument_id, field).second) break;
      opening.push_back(entry);
    }
    const auto find_kind = [&](UpdateKind kind) { return std::ranges::find(opening, kind, &Update::kind); };
    const auto definition = find_kind(UpdateKind::kDefinition);
    const bool is_whole_state = definition != opening.end() && is_refresh(*definition);
    std::optional<std::uint32_t> changed_id;
    const bool is_state = is_whole_state || std::max(find_kind(UpdateKind::kStatus),
                                                     find_kind(UpdateKind::kTradeSummary)) != opening.end();
    if (is_state) changed_id = find_missed_change(opening, is_whole_state);
    if (is_whole_state) whole_state_index_ = input_index_;
    // In a CSV, a new symbol of a later opening would otherwise be defined at the time of the row before it.
    for (Update& entry : opening) {
      if (entry.kind == UpdateKind::kDefinition && entry.source_time_ns == 0 && !instruments_.empty() &&
          time_ns_ > last_emitted_ns_ && !symbols_.find_id(entry.symbol))
        entry.source_time_ns = time_ns_;
    }
    if (changed_id) emit_gap(*changed_id);
    for (const Update& entry : opening) convert_entry(entry, source, is_state && !changed_id);
    if (changed_id) emit_entry(time_ns_, make_freshness_marker(true));
  }

  // An instrument whose opening state differs from the one with which an earlier input ended, or which one whole state
  // has and the next lacks.
  std::optional<std::uint32_t> find_missed_change(const std::vector<Update>& opening, bool is_whole_state) {
    std::vector<std::optional<std::uint32_t>> merged_ids(opening.size());  // An input's ids are dense.
    std::vector<bool> is_restated(instruments_.size());
    struct Sources {
      std::set<std::optional<std::size_t>> input_indexes;  // Of the values that the opening states or replaces.
      bool has_default = false;
    };
    std::map<std::uint32_t, Sources> sources_by_id;
    std::optional<std::uint32_t> changed_id;
    std::optional<std::size_t> previous_index = whole_state_index_;  // Of the input that this one continues.
    for (const Update& entry : opening) {
      std::optional<std::uint32_t>& id = merged_ids.at(entry.instrument_id);
      if (entry.kind == UpdateKind::kDefinition) id = symbols_.find_id(entry.symbol);
      if (id) previous_index = instruments_[*id].input_index;
      if (!id || !has_ended(*id)) continue;
      const bool is_contradiction = contradicts_state(entry, table_.get_state(*id));
      const bool is_first_event = entry.kind == UpdateKind::kInvalidation && entry.source_time_ns >= time_ns_;
      if (!changed_id &&
          (is_contradiction || (is_whole_state && !is_first_event &&
                                is_newer_than_state(entry, *id, table_, instruments_[*id].has_status_time))))
        changed_id = id;
      if (const auto field = find_field_index(entry.kind); field && (is_contradiction || !restates_default(entry))) {
        Sources& sources = sources_by_id[*id];
        sources.input_indexes.insert(instruments_[*id].field_input_indexes.at(*field));
        sources.has_default |= restates_default(entry);
        // A new session restates a default, but so does the range of a file without statuses or trades.
        if (sources.has_default && sources.input_indexes.size() > 1)
          throw_opening_conflict(table_.get_state(*id).symbol);
      }
      is_restated[*id] = true;
    }
    if (changed_id) return changed_id;
    for (std::uint32_t id = 0; is_whole_state && open_count_ == 0 && id < instruments_.size(); ++id) {
      if (!is_restated[id] && has_ended(id) && instruments_[id].input_index == previous_index &&
          previous_index == whole_state_index_ && table_.get_state(id).valid_fields != 0)
        return id;
    }
    return std::nullopt;
  }

  // True if the instrument's last row is before the current time, in an input that has ended.
  bool has_ended(std::uint32_t id) const noexcept {
    return table_.is_defined(id) && instruments_[id].time_ns < time_ns_ && !sources_[instruments_[id].input_index];
  }

  // As between two recordings, but only the instruments of the input that had changed_id lose their values.
  void emit_gap(std::uint32_t changed_id) {
    const Symbol symbol = table_.get_state(changed_id).symbol;
    const InputFile& file = inputs_[input_index_].file;
    const std::string cause = fmt::format(
        "updates are missing before this file, because its opening state of symbol={} "
        "is not the one with which an earlier file ended",
        format_escaped_literal(symbol.get_text()));
    if (open_count_ != 0) file.throw_error(cause + "; convert all parts of each recording with one command");
    report_warning_(fmt::format("{}: {}; the time in between is a gap", file.name, cause));
    emit_entry(last_emitted_ns_, make_freshness_marker(false));
    MarketTable remaining = table_;
    for (std::uint32_t id = 0; id < instruments_.size(); ++id) {
      if (instruments_[id].input_index == instruments_[changed_id].input_index)
        remaining.apply_entry(make_invalidation(id, time_ns_, kAllFieldsValid & ~kDefinitionValid));
    }
    remaining.emit_snapshot(
        [this](Update entry) {
          // In a CSV, the restated values would otherwise play at their own times, which can be before the gap's end.
          if (entry.kind == UpdateKind::kDefinition) entry.source_time_ns = time_ns_;
          emit_entry(time_ns_, entry);
        },
        GapCause::kHostRecovery);
  }

  // An opening state replaces values, so it must agree with the other inputs' rows, and not count their next trades.
  // is_kept is false for a row that OverlapFilter removed.
  void check_opening(const Update& update, const Symbol& symbol, bool is_kept) {
    Instrument& instrument = instruments_[update.instrument_id];
    const bool has_other_input =
        instrument.first_input_index != input_index_ && table_.is_defined(update.instrument_id);
    const InstrumentState state = has_other_input ? table_.get_state(update.instrument_id) : InstrumentState{};
    if (update.kind != UpdateKind::kTradeSummary) {
      // An overlapping export repeats the rows of the current time from their beginning.
      if (is_kept && instrument.event_time_ns != time_ns_ && contradicts_state(update, state))
        throw_opening_conflict(symbol);
      return;
    }
    const std::uint64_t volume = update.trade_summary.volume;
    const std::uint64_t repeated_volume =
        !is_kept && instrument.event_time_ns == time_ns_ ? instrument.event_volume : 0;
    if (state.has_valid(kVolumeValid) && (volume > state.volume || state.volume - volume > repeated_volume))
      throw_opening_conflict(symbol);
    if (is_kept && open_count_ != 0 && volume != state.volume)
      instrument.opening_trade.emplace(update.source_time_ns, input_index_);
  }

  // For a row that was kept, and is of no opening state.
  void record_event(const Update& update, const Symbol& symbol) {
    Instrument& instrument = instruments_[update.instrument_id];
    if (std::exchange(instrument.event_time_ns, time_ns_) != time_ns_) instrument.event_volume = 0;
    if (update.kind != UpdateKind::kTrade || is_refresh(update)) return;
    instrument.event_volume += update.trade.size;
    if (instrument.opening_trade && update.source_time_ns <= instrument.opening_trade->first &&
        input_index_ != instrument.opening_trade->second)
      throw_opening_conflict(symbol);
  }

  [[noreturn]] void throw_opening_conflict(const Symbol& symbol) const {
    inputs_[input_index_].file.throw_error(fmt::format(
        "a file opens with a state of symbol={} that disagrees with the rows of another file at that time; "
        "remove the overlap, or convert all parts of a recording, or all inputs of a range, with one command",
        format_escaped_literal(symbol.get_text())));
  }

  void convert_entry(Update update, Source& source, bool is_opening = false) {
    if (update.kind == UpdateKind::kFeedGap) {
      source.has_feed_gap = true;
      if (overlap_.is_repeated_gap(update, time_ns_, input_index_)) return;
      symbols_.invalidate_definitions();
      // In a CSV, the gap of a later opening would otherwise have the time of the row before it.
      if (is_opening && update.source_time_ns == 0 && !instruments_.empty()) update.source_time_ns = time_ns_;
      return emit_entry(time_ns_, update);
    }
    if (update.instrument_id >= source.symbols.size()) source.symbols.resize(update.instrument_id + 1);
    Symbol& symbol = source.symbols[update.instrument_id];
    const bool is_definition = update.kind == UpdateKind::kDefinition;
    const bool is_first_use = symbol == Symbol{} && !source.has_feed_gap;
    if (is_definition) symbol = update.symbol;
    const auto entry = symbols_.find_or_add(symbol);
    if (!entry) {
      inputs_[input_index_].file.throw_error(
          fmt::format("the files have more symbols than max_instruments={}", symbols_.get_max_instruments()));
    }
    const std::uint32_t id = update.instrument_id = entry->instrument_id;
    if (id >= instruments_.size()) instruments_.resize(id + 1);
    Instrument& instrument = instruments_[id];
    instrument.time_ns = time_ns_;
    instrument.input_index = input_index_;
    if (entry->is_new) instrument.first_input_index = input_index_;
    instrument.needs_definition |= entry->needs_definition;
    if (is_definition && !entry->is_new && detail::may_invalidate_instrument(update)) {
      update = make_invalidation(id, update.source_time_ns, get_unknown_fields(update));
    } else if (is_definition && instrument.needs_definition) {
      instrument.needs_definition = !entry->is_new && overlap_.is_before_gap(time_ns_, input_index_);
      if (!instrument.needs_definition) emit_entry(time_ns_, update);
      return;
    } else if (is_definition && is_first_use && !is_refresh(update)) {
      return;  // Every input defines a symbol at its first use.
    }
    const bool is_kept = !overlap_.is_repetition(update, symbol, time_ns_, input_index_);
    if (is_opening) check_opening(update, symbol, is_kept);
    if (!is_kept) return;
    if (update.kind == UpdateKind::kStatus)
      instrument.has_status_time = !is_refresh(update) || whole_state_index_ == input_index_;
    if (!is_opening) record_event(update, symbol);
    if (const auto field = find_field_index(update.kind)) instrument.field_input_indexes.at(*field) = input_index_;
    if (std::exchange(instrument.needs_definition, false))
      emit_entry(time_ns_, make_definition(id, update.source_time_ns, symbol));
    emit_entry(time_ns_, update);
  }

  void emit_entry(std::int64_t time_ns, const Update& entry) {
    table_.apply_entry(entry);
    emit_update(time_ns, entry);
    last_emitted_ns_ = time_ns;
  }

  std::vector<TraceInput> inputs_;
  std::vector<std::unique_ptr<Source>> sources_;  // Null unless the input is open.
  std::size_t open_count_ = 0;
  std::optional<std::size_t> whole_state_index_;  // The last input that opened with a whole state.
  std::priority_queue<NextEntry, std::vector<NextEntry>, std::greater<>> order_;
  SymbolIndex symbols_;
  OverlapFilter overlap_;
  std::function<void(std::string_view)> report_warning_;
  MarketTable table_;
  std::vector<Instrument> instruments_;  // By merged id.
  std::int64_t last_emitted_ns_ = 0;
  // Of the current entry.
  std::int64_t time_ns_ = 0;
  std::size_t input_index_ = 0;
};

}  // namespace

std::unique_ptr<Trace> merge_inputs(std::vector<TraceInput> inputs, const FileOptions& options) {
  return std::make_unique<MergedTrace>(std::move(inputs), options);
}

}  // namespace furlong
