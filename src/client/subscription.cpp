#include "client/subscription.hpp"

#include <stdexcept>

namespace furlong {
namespace {

constexpr std::uint32_t kNone = InstrumentTable::kNone;

}  // namespace

Subscription::Subscription(InstrumentTable& table, const SubscriberOptions& options) : table_(table) {
  for (std::size_t index = 0; index < options.symbols.size(); ++index) {
    const std::string& text = options.symbols[index];
    if (add_symbol(text).index != index)
      throw std::invalid_argument("symbols has a duplicate: symbol=\"" + text + "\"");
  }
  for (const std::string& text : options.prefixes) add_prefix(text);
  follow_all_additions();
}

Symbol Subscription::parse_text(const char* parameter_name, std::string_view text) const {
  const std::optional<Symbol> symbol = Symbol::parse(text);
  if (symbol && table_.is_filtered()) return *symbol;
  const std::string name = parameter_name;
  const std::string value = ": " + name + "=\"" + std::string(text) + "\"";
  if (!symbol) throw std::invalid_argument("a " + name + " must be 1 to 24 bytes without NUL" + value);
  throw std::invalid_argument("a subscription to every instrument cannot change" + value +
                              "; set symbols, prefixes or starts_empty in the options");
}

InstrumentHandle Subscription::add_symbol(std::string_view text) {
  const Symbol symbol = parse_text("symbol", text);
  const std::uint32_t handle = table_.find_or_add_symbol(symbol);
  if (is_listed(handle)) return {handle};
  is_listed_.resize(table_.get_instrument_count());
  if (table_.resolve_symbol(symbol) == kNone) additions_.push_back({symbol, false});
  is_listed_[handle] = true;
  return {handle};
}

void Subscription::add_prefix(std::string_view text) {
  const Symbol prefix = parse_text("prefix", text);
  if (prefixes_.insert(prefix)) additions_.push_back({prefix, true});
}

bool Subscription::remove_symbol(std::string_view text) {
  const std::uint32_t handle = table_.find_symbol(parse_text("symbol", text));
  if (!is_listed(handle)) return false;
  is_listed_[handle] = false;
  remove_unless_selected(handle);
  return true;
}

bool Subscription::remove_prefix(std::string_view text) {
  const Symbol prefix = parse_text("prefix", text);
  if (!prefixes_.erase(prefix)) return false;
  table_.get_followed_prefixes().erase(prefix);
  for (std::uint32_t handle = 0; handle < table_.get_instrument_count(); ++handle) remove_unless_selected(handle);
  return true;
}

void Subscription::remove_unless_selected(std::uint32_t handle) {
  if (table_.is_followed(handle) && !is_listed(handle) &&
      !prefixes_.has_prefix_of(table_.get_instruments()[handle].symbol)) {
    removed_handles_.push_back(handle);
  }
}

// What was removed and then added again, before this call, also loses its state and gets a snapshot. A prefix that
// selects it again is already among the additions.
void Subscription::apply_removals(ChangeQueue& changes) noexcept {
  for (const std::uint32_t handle : removed_handles_) {
    if (!table_.is_followed(handle)) continue;
    table_.unfollow(handle);
    changes.remove(handle);
    if (is_listed(handle)) additions_.push_back({table_.get_instruments()[handle].symbol, false});
  }
  removed_handles_.clear();
}

// Follows those of the first `count` additions that were not removed since.
void Subscription::follow_additions(std::size_t count) noexcept {
  for (const SymbolPattern& pattern : std::span(additions_).first(count)) {
    if (pattern.is_prefix) {
      if (prefixes_.contains(pattern.text)) table_.get_followed_prefixes().insert(pattern.text);
    } else if (const std::uint32_t handle = table_.find_symbol(pattern.text); is_listed(handle)) {
      table_.follow(handle);
    }
  }
  additions_.erase(additions_.begin(), additions_.begin() + static_cast<std::ptrdiff_t>(count));
  copied_count_ = 0;
}

Subscription::Progress Subscription::advance_additions(const SegmentView& view, std::uint64_t ring_position) noexcept {
  const SymbolFingerprints& fingerprints = table_.get_fingerprints();
  if (copied_count_ == 0) {
    if (!copies_.take(view, fingerprints.find_candidates(additions_))) return Progress::kFailed;
    copied_count_ = additions_.size();
    fingerprint_version_ = fingerprints.get_version();
  }
  if (ring_position < copies_.get_ring_position()) return Progress::kReaderIsBehind;
  // On its way here, the reader may have passed the definition of an added symbol.
  const bool has_same_ids =
      fingerprint_version_ == fingerprints.get_version() ||
      fingerprints.find_candidates(std::span(additions_).first(copied_count_)) == copies_.get_ids();
  if (!has_same_ids || !copies_.advance_to(view, ring_position)) {
    copied_count_ = 0;
    return Progress::kFailed;
  }
  const std::vector patterns(additions_.begin(), additions_.begin() + static_cast<std::ptrdiff_t>(copied_count_));
  follow_additions(copied_count_);
  install_copies();
  may_addition_lack_symbols_ = std::ranges::any_of(patterns, [&](const SymbolPattern& pattern) {
    return pattern.is_prefix || table_.get_id(table_.find_symbol(pattern.text)) == kNone;
  });
  return Progress::kAdded;
}

void Subscription::install_copies() noexcept {
  added_instruments_.clear();
  for (std::size_t index = 0; index < copies_.get_states().size(); ++index) {
    const InstrumentState& state = copies_.get_states()[index];
    const std::uint32_t handle = state.is_defined != 0 ? table_.resolve_symbol(state.symbol) : kNone;
    if (handle == kNone || table_.get_id(handle) != kNone) continue;
    table_.bind(handle, copies_.get_ids()[index]);
    table_.get_instruments()[handle].state = state;
    const std::span<UserValue> values = table_.get_user_values().open_row(handle);
    for (std::uint32_t kind_index = 0; kind_index < values.size(); ++kind_index) {
      values[kind_index] = copies_.get_user_values().get_value(index, kind_index);
    }
    added_instruments_.push_back({handle});
  }
}

std::vector<std::string> Subscription::get_undefined_symbols() const {
  std::vector<std::string> symbols;
  for (std::uint32_t handle = 0; handle < is_listed_.size(); ++handle) {
    const detail::SubscribedInstrument& instrument = table_.get_instruments()[handle];
    if (is_listed_[handle] && instrument.state.is_defined == 0) symbols.emplace_back(instrument.symbol.get_text());
  }
  return symbols;
}

}  // namespace furlong
