#include "segment/symbol_directory.hpp"

#include <bit>
#include <utility>

namespace furlong {
namespace {

constexpr std::uint32_t kMaxPrefaultedCount = 65'536;

}  // namespace

SymbolDirectory::SymbolDirectory(std::uint32_t max_instruments)
    : first_ids_(std::bit_ceil(max_instruments), kNoId),
      next_former_indexes_(get_max_former_symbols(max_instruments)),
      first_former_indexes_(next_former_indexes_.size(), kNoId) {
  former_symbols_.reserve(next_former_indexes_.size());
  nodes_.reserve(max_instruments);
  // Takes the page faults now, and not during the definitions that open a session.
  nodes_.resize(std::min(max_instruments, kMaxPrefaultedCount));
  nodes_.clear();
}

void SymbolDirectory::set_filter(SymbolFilter* filter) noexcept {
  filter_ = filter;
  for (const Node& node : nodes_) {
    if (node.symbol != Symbol{}) add_to_filter(node.symbol);
  }
  for (const FormerSymbol& former : former_symbols_) add_to_filter(former.symbol);
}

std::uint8_t SymbolDirectory::get_contradicted_defaults(const InstrumentState& state) noexcept {
  if (!state.has_valid(kDefinitionValid)) return kDefaultFields;  // The id's later updates can be another symbol's.
  std::uint8_t fields = ~state.valid_fields & kDefaultFields;
  if (state.status != TradingStatus::kUnspecified) fields |= kStatusValid;
  if (state.volume != 0) fields |= kVolumeValid;
  return fields;
}

void SymbolDirectory::clear_former_symbols() noexcept {
  if (!former_symbols_.empty()) std::ranges::fill(first_former_indexes_, kNoId);
  former_symbols_.clear();
}

void SymbolDirectory::append_former_symbol(const FormerSymbol& former) noexcept {
  const std::size_t index = former_symbols_.size();
  if (index == next_former_indexes_.size()) return;
  std::uint32_t& first_index = first_former_indexes_[hash_symbol(former.symbol) % first_former_indexes_.size()];
  next_former_indexes_[index] = std::exchange(first_index, index);
  former_symbols_.push_back(former);
  add_to_filter(former.symbol);
}

void SymbolDirectory::add_former_symbol(const FormerSymbol& former) noexcept {
  if (former.symbol == Symbol{} || (former.unknown_fields & ~find_unknown_fields(former.symbol)) == 0) return;
  const bool is_last = former_symbols_.size() + 1 == next_former_indexes_.size();
  append_former_symbol(is_last ? FormerSymbol{{}, former.sequence, kDefaultFields} : former);
}

std::uint8_t SymbolDirectory::find_unknown_fields(const Symbol& symbol) const noexcept {
  if (!former_symbols_.empty() && former_symbols_.back().symbol == Symbol{}) return kDefaultFields;
  std::uint8_t fields = 0;
  for (std::uint32_t index = first_former_indexes_[hash_symbol(symbol) % first_former_indexes_.size()]; index != kNoId;
       index = next_former_indexes_[index]) {
    if (former_symbols_[index].symbol == symbol) fields |= former_symbols_[index].unknown_fields;
  }
  return fields;
}

void SymbolDirectory::assign_symbol(std::uint32_t instrument_id, const Symbol& symbol) noexcept {
  if (instrument_id >= nodes_.size()) nodes_.resize(instrument_id + 1);
  Node& node = nodes_[instrument_id];
  if (node.symbol != Symbol{}) {
    std::uint32_t* link = &first_ids_[get_bucket(node.symbol)];
    while (*link != instrument_id) link = &nodes_[*link].next_id;
    *link = node.next_id;
  }
  if (symbol != Symbol{}) add_to_filter(symbol);
  node = {symbol, symbol != Symbol{} ? std::exchange(first_ids_[get_bucket(symbol)], instrument_id) : kNoId};
}

}  // namespace furlong
