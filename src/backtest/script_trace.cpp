#include "backtest/script_trace.hpp"

#include <stdexcept>
#include <string>
#include <utility>

#include "furlong/feed_message.hpp"

namespace furlong {

void ScriptTrace::add_update(std::string_view symbol_text, Update update) {
  const std::optional<Symbol> symbol = Symbol::parse(symbol_text);
  if (!symbol)
    throw std::invalid_argument("symbol must be 1 to 24 bytes without NUL: symbol=" + std::string(symbol_text));
  if (update.kind == UpdateKind::kDefinition) throw std::invalid_argument("update.kind must not be a definition");
  update.instrument_id = 0;
  const PublishResult result = validate_update(update, 1);
  if (result != PublishResult::kAccepted) throw std::invalid_argument(std::string(describe_result(result)));
  const auto entry = symbols_.find_or_add(*symbol);
  if (!entry) {
    throw std::invalid_argument("a script can have at most " + std::to_string(symbols_.get_max_instruments()) +
                                " symbols");
  }
  if (entry->needs_definition) add_entry(make_definition(entry->instrument_id, time_ns_, *symbol));
  update.instrument_id = entry->instrument_id;
  if (update.source_time_ns == 0) update.source_time_ns = time_ns_;
  add_entry(update);
}

void ScriptTrace::add_delay(std::int64_t duration_ns) {
  if (duration_ns < 0 || duration_ns > kMaxScheduledTimeNs - time_ns_) {
    throw std::invalid_argument("duration_ns=" + std::to_string(duration_ns) +
                                " must not be negative, nor take the clock past 2^61");
  }
  time_ns_ += duration_ns;
  append_freshness();
}

void ScriptTrace::add_feed_gap() {
  symbols_.invalidate_definitions();
  add_entry(make_feed_gap(time_ns_));
}

void ScriptTrace::set_inside_gap(bool is_inside_gap) {
  if (std::exchange(is_inside_gap_, is_inside_gap) == is_inside_gap) {
    throw std::invalid_argument("begin_gap and end_gap must alternate");
  }
  if (!is_inside_gap) {
    table_.emit_snapshot([this](const Update& entry) { append_entry(time_ns_, entry); }, GapCause::kHostRecovery);
  }
  append_freshness();
}

void ScriptTrace::add_entry(const Update& entry) {
  table_.apply_entry(entry);
  if (!is_inside_gap_) append_entry(time_ns_, entry);
}

}  // namespace furlong
