#include "client/subscription.hpp"

#include <iterator>
#include <stdexcept>
#include <utility>

#include "client/subscription_text.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kNone = InstrumentTable::kNone;
constexpr std::size_t kIndexStepsPerEntry = 8;  // Indexing this many handles takes as long as adding one entry.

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
  return parse_subscription_text(parameter_name, text, table_.is_filtered());
}

InstrumentHandle Subscription::add_symbol(std::string_view text) {
  const Symbol symbol = parse_text("symbol", text);
  const std::uint32_t handle = table_.find_or_add_symbol(symbol);
  if (is_listed(handle)) return {handle};
  table_.prepare_later_handles();
  is_listed_.resize(table_.get_instrument_count());
  if (table_.resolve_symbol(symbol) == kNone) added_symbols_.push_back({symbol, false});
  is_listed_[handle] = true;
  return {handle};
}

void Subscription::add_prefix(std::string_view text) {
  const Symbol prefix = parse_text("prefix", text);
  if (prefixes_.insert(prefix)) added_prefixes_.push_back({prefix, true});
}

bool Subscription::remove_symbol(std::string_view text) {
  const std::uint32_t handle = table_.find_symbol(parse_text("symbol", text));
  if (!is_listed(handle)) return false;
  is_listed_[handle] = false;
  if (table_.is_followed(handle) && !prefixes_.has_prefix_of(table_.get_instruments()[handle].symbol))
    removed_handles_.push_back(handle);
  return true;
}

bool Subscription::remove_prefix(std::string_view text) {
  const Symbol prefix = parse_text("prefix", text);
  if (!prefixes_.erase(prefix)) return false;
  table_.get_followed_prefixes().erase(prefix);
  if (table_.get_partial_prefixes().prefixes.contains(prefix)) cancel_scan();
  const auto previous_count = static_cast<std::ptrdiff_t>(removed_handles_.size());
  table_.find_followed_handles(prefix, removed_handles_);
  const bool has_overlap = prefixes_.overlaps(prefix);
  const auto is_kept = [&](std::uint32_t handle) {
    return is_listed(handle) || (has_overlap && prefixes_.has_prefix_of(table_.get_instruments()[handle].symbol));
  };
  removed_handles_.erase(std::remove_if(removed_handles_.begin() + previous_count, removed_handles_.end(), is_kept),
                         removed_handles_.end());
  return true;
}

// What was removed and then added again, before this call, also loses its state and gets a snapshot. A prefix that
// selects it again is already among the additions.
void Subscription::apply_removals(ChangeQueue& changes) noexcept {
  for (const std::uint32_t handle : removed_handles_) {
    if (!table_.is_followed(handle)) continue;
    table_.unfollow(handle);
    changes.remove(handle);
    if (is_listed(handle)) added_symbols_.push_back({table_.get_instruments()[handle].symbol, false});
  }
  removed_handles_.clear();
}

// Follows those of the first `count` of added_symbols_ that were not removed since.
void Subscription::follow_symbols(std::size_t count) noexcept {
  for (const SymbolPattern& pattern : std::span(added_symbols_).first(count)) {
    if (const std::uint32_t handle = table_.find_symbol(pattern.text); is_listed(handle)) table_.follow(handle);
  }
  added_symbols_.erase(added_symbols_.begin(), added_symbols_.begin() + static_cast<std::ptrdiff_t>(count));
}

void Subscription::begin_scan() {
  scanned_prefixes_ = std::exchange(added_prefixes_, {});
  for (const SymbolPattern& pattern : scanned_prefixes_) {
    if (prefixes_.contains(pattern.text)) table_.get_partial_prefixes().prefixes.insert(pattern.text);
  }
}

// The instruments that the scan has added stay.
void Subscription::cancel_scan() {
  added_prefixes_.insert(added_prefixes_.end(), scanned_prefixes_.begin(), scanned_prefixes_.end());
  scanned_prefixes_.clear();
  table_.get_partial_prefixes() = {};
  has_copies_ = false;
}

void Subscription::finish_scan() {
  const InstrumentTable::PartialPrefixes partial = std::exchange(table_.get_partial_prefixes(), {});
  for (const SymbolPattern& pattern : std::exchange(scanned_prefixes_, {})) {
    if (partial.prefixes.contains(pattern.text)) table_.get_followed_prefixes().insert(pattern.text);
  }
}

std::vector<SymbolPattern> Subscription::get_first_additions() const {
  if (has_followed_patterns_) return {};
  std::vector<SymbolPattern> patterns = added_symbols_;
  patterns.insert(patterns.end(), added_prefixes_.begin(), added_prefixes_.end());
  return patterns;
}

void Subscription::follow_all_additions() noexcept {
  has_followed_patterns_ = has_followed_patterns_ || has_additions();
  follow_symbols(added_symbols_.size());
  cancel_scan();
  begin_scan();
  finish_scan();
}

void Subscription::follow_prefixed_handles() noexcept {
  for (std::uint32_t handle = 0; handle < table_.get_instrument_count(); ++handle) {
    if (table_.get_followed_prefixes().has_prefix_of(table_.get_instruments()[handle].symbol)) table_.follow(handle);
  }
}

// Lowers copied_end_id_ if the prefixes have max_entry_count candidates below it.
std::vector<std::uint32_t> Subscription::find_step_ids(std::size_t max_entry_count) {
  const SymbolFingerprints& fingerprints = table_.get_fingerprints();
  const std::vector prefix_ids = fingerprints.find_candidates(scanned_prefixes_, table_.get_partial_prefixes().end_id,
                                                              copied_end_id_, max_entry_count);
  if (prefix_ids.size() == max_entry_count) copied_end_id_ = prefix_ids.back() + 1;
  std::vector<std::uint32_t> ids;
  std::ranges::set_union(prefix_ids,
                         fingerprints.find_candidates(std::span(added_symbols_).first(copied_symbol_count_)),
                         std::back_inserter(ids));
  fingerprint_version_ = fingerprints.get_version();
  return ids;
}

Subscription::Progress Subscription::advance_additions(const SegmentView& view, std::uint64_t ring_position,
                                                       std::size_t max_entry_count) noexcept {
  if (!has_copies_) {
    if (scanned_prefixes_.empty()) begin_scan();
    copied_symbol_count_ = added_symbols_.size();
    copied_end_id_ = kNone;
    std::vector<std::uint32_t> ids = find_step_ids(max_entry_count);
    const std::size_t new_handle_count = scanned_prefixes_.empty() ? 0 : ids.size();
    if (!table_.prepare_handles(new_handle_count, kIndexStepsPerEntry * max_entry_count)) return Progress::kInProgress;
    has_copies_ = copies_.take(view, std::move(ids));
    if (!has_copies_) return Progress::kFailed;
  }
  if (ring_position < copies_.get_ring_position()) return Progress::kInProgress;
  has_copies_ = false;
  // On its way here, the reader may have passed the definition of an added symbol.
  const bool has_same_ids =
      fingerprint_version_ == table_.get_fingerprints().get_version() || find_step_ids(SIZE_MAX) == copies_.get_ids();
  if (!has_same_ids || !copies_.advance_to(view, ring_position)) return Progress::kFailed;
  const std::vector symbols(added_symbols_.begin(),
                            added_symbols_.begin() + static_cast<std::ptrdiff_t>(copied_symbol_count_));
  follow_symbols(copied_symbol_count_);
  const bool is_scan_complete = copied_end_id_ == kNone && !scanned_prefixes_.empty();
  if (copied_end_id_ == kNone) {
    finish_scan();
  } else {
    table_.get_partial_prefixes().end_id = copied_end_id_;
  }
  install_copies();
  may_addition_lack_symbols_ = is_scan_complete || std::ranges::any_of(symbols, [&](const SymbolPattern& pattern) {
                                 return table_.get_id(table_.find_symbol(pattern.text)) == kNone;
                               });
  return is_scan_complete || !symbols.empty() || !added_instruments_.empty() ? Progress::kAdded : Progress::kInProgress;
}

void Subscription::install_copies() noexcept {
  added_instruments_.clear();
  for (std::size_t index = 0; index < copies_.get_states().size(); ++index) {
    const InstrumentState& state = copies_.get_states()[index];
    const std::uint32_t handle =
        state.is_defined != 0 ? table_.resolve_symbol(state.symbol, copies_.get_ids()[index]) : kNone;
    if (handle == kNone || table_.get_id(handle) != kNone) continue;
    table_.bind(handle, copies_.get_ids()[index]);
    table_.get_instruments()[handle].state = state;
    table_.get_user_values().copy_row(handle, state, copies_.get_user_values(), index);
    added_instruments_.push_back({handle});
  }
}

std::vector<std::string> Subscription::get_undefined_symbols() const {
  std::vector<std::string> symbols;
  for (std::uint32_t handle = 0; handle < is_listed_.size(); ++handle) {
    const detail::SubscribedInstrument& instrument = table_.get_instruments()[handle];
    if (is_listed_[handle] && (!table_.is_followed(handle) || instrument.state.is_defined == 0))
      symbols.emplace_back(instrument.symbol.get_text());
  }
  return symbols;
}

}  // namespace furlong
