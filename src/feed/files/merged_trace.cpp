#include <fmt/format.h>

#include <optional>
#include <queue>
#include <unordered_map>
#include <utility>

#include "feed/files/input_sequence.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/overlap_filter.hpp"
#include "feed/files/symbol_index.hpp"

namespace furlong {
namespace {

// The invalidation ends a feed event only if `update` did.
void replace_with_invalidation(Update& update, std::uint8_t invalid_fields) noexcept {
  const bool is_continuing = detail::continues_event(update);
  update = make_invalidation(update.instrument_id, update.source_time_ns, invalid_fields);
  if (is_continuing) continue_event(update);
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
    }
    if (source->cursor.has_entry()) {
      order_.emplace(add_times(inputs_[input_index_].start_time_ns, source->cursor.get_time_ns()), input_index_);
    } else {
      source.reset();
      closing_time_ns_ = time_ns_;
      overlap_.close_input(input_index_);
    }
    return true;
  }

  void convert_entry(Update update, Source& source) {
    if (update.kind == UpdateKind::kFeedGap) {
      source.has_feed_gap = true;
      if (overlap_.is_repeated_gap(update, time_ns_, input_index_)) return;
      symbols_.invalidate_definitions();
      return emit_update(time_ns_, update);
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
    if (id >= needs_definition_.size()) needs_definition_.resize(id + 1);
    if (entry->needs_definition) needs_definition_[id] = true;
    if (is_definition && !entry->is_new && detail::may_invalidate_instrument(update)) {
      replace_with_invalidation(update, get_unknown_fields(update));
    } else if (is_definition && needs_definition_[id]) {
      needs_definition_[id] = !entry->is_new && overlap_.is_before_gap(time_ns_, input_index_);
      if (!needs_definition_[id]) emit_update(time_ns_, update);
      return;
    } else if (is_definition && is_first_use && (update.flags & kRefreshFlag) == 0) {
      return;  // Every input defines a symbol at its first use.
    }
    const bool is_book_update = is_book_kind(update.kind);
    if (is_book_update ? !accept_book_update(update) : overlap_.is_repetition(update, symbol, time_ns_, input_index_))
      return;
    if (is_book_update) overlap_.keep_value(id, time_ns_, input_index_);
    if (needs_definition_[id]) emit_definition(time_ns_, make_definition(id, update.source_time_ns, symbol), update);
    needs_definition_[id] = false;
    if (shared_book_time_ns_ == time_ns_) continue_event(update);
    emit_update(time_ns_, update);
  }

  // Levels count only in their input's order, so a book follows the input of its last reset. After the end of that
  // input, another one's level becomes an invalidation. False if `update` is dropped.
  bool accept_book_update(Update& update) {
    const auto book = book_input_indexes_.find(update.instrument_id);
    const bool is_foreign = book != book_input_indexes_.end() && book->second != input_index_;
    if (is_foreign && (sources_[book->second] || closing_time_ns_ == time_ns_)) shared_book_time_ns_ = time_ns_;
    if (update.kind == UpdateKind::kBookReset) book_input_indexes_[update.instrument_id] = input_index_;
    if (!is_foreign || update.kind == UpdateKind::kBookReset) return true;
    if (!std::exchange(has_reported_book_, true)) {
      report_warning_(fmt::format(
          "{}: it changes a book whose last book_reset is in {}; its levels count only after a book_reset of its own, "
          "so join the pieces of a split file with cat",
          inputs_[input_index_].file.name, inputs_[book->second].file.name));
    }
    if (sources_[book->second]) return false;
    book_input_indexes_.erase(book);
    replace_with_invalidation(update, kBookValid);
    return true;
  }

  std::vector<TraceInput> inputs_;
  std::vector<std::unique_ptr<Source>> sources_;  // Null unless the input is open.
  std::priority_queue<NextEntry, std::vector<NextEntry>, std::greater<>> order_;
  SymbolIndex symbols_;
  OverlapFilter overlap_;
  std::function<void(std::string_view)> report_warning_;
  std::unordered_map<std::uint32_t, std::size_t> book_input_indexes_;  // By merged id.
  // At this time, two inputs have updates of one book. Its levels then come from one, and the rest of their events
  // possibly from the other, so the remaining updates of this time are one event.
  std::optional<std::int64_t> shared_book_time_ns_;
  std::optional<std::int64_t> closing_time_ns_;  // When an input last ended.
  bool has_reported_book_ = false;
  std::vector<bool> needs_definition_;  // By merged id.
  // Of the current entry.
  std::int64_t time_ns_ = 0;
  std::size_t input_index_ = 0;
};

}  // namespace

std::unique_ptr<Trace> merge_inputs(std::vector<TraceInput> inputs, const FileOptions& options) {
  return std::make_unique<MergedTrace>(std::move(inputs), options);
}

}  // namespace furlong
