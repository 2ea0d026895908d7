#include "segment/symbol_directory.hpp"

#include <bit>
#include <functional>
#include <utility>

#include "core/stream_name.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kMaxPrefaultedCount = 65'536;

}  // namespace

SymbolDirectory::SymbolDirectory(std::uint32_t max_instruments) : first_ids_(std::bit_ceil(max_instruments), kNoId) {
  nodes_.reserve(max_instruments);
  // Takes the page faults now, and not during the definitions that open a session.
  nodes_.resize(std::min(max_instruments, kMaxPrefaultedCount));
  nodes_.clear();
}

std::uint8_t SymbolDirectory::get_contradicted_defaults(const InstrumentState& state) noexcept {
  std::uint8_t fields = ~state.valid_fields & (kStatusValid | kVolumeValid);
  if (state.status != TradingStatus::kUnspecified) fields |= kStatusValid;
  if (state.volume != 0) fields |= kVolumeValid;
  return fields;
}

std::uint64_t SymbolDirectory::get_filter_bits(const Symbol& symbol, std::uint8_t fields) noexcept {
  const std::uint64_t hash = get_stream_id(symbol.get_text());  // FNV-1a, which is the same on every host.
  const std::uint64_t bit = std::uint64_t{1} << (hash * 0x9E37'79B9'7F4A'7C15 >> 59U);
  return ((fields & kStatusValid) != 0 ? bit : 0) | ((fields & kVolumeValid) != 0 ? bit << 32U : 0);
}

void SymbolDirectory::assign_symbol(std::uint32_t instrument_id, const Symbol& symbol) noexcept {
  if (instrument_id >= nodes_.size()) nodes_.resize(instrument_id + 1);
  Node& node = nodes_[instrument_id];
  if (node.symbol != Symbol{}) {
    std::uint32_t* link = &first_ids_[get_bucket(node.symbol)];
    while (*link != instrument_id) link = &nodes_[*link].next_id;
    *link = node.next_id;
  }
  node = {symbol, symbol != Symbol{} ? std::exchange(first_ids_[get_bucket(symbol)], instrument_id) : kNoId};
}

std::uint32_t SymbolDirectory::find_id(const Symbol& symbol) const noexcept {
  std::uint32_t instrument_id = first_ids_[get_bucket(symbol)];
  while (instrument_id != kNoId && nodes_[instrument_id].symbol != symbol)
    instrument_id = nodes_[instrument_id].next_id;
  return instrument_id;
}

std::size_t SymbolDirectory::get_bucket(const Symbol& symbol) const noexcept {
  return std::hash<std::string_view>{}({symbol.bytes.data(), symbol.bytes.size()}) & (first_ids_.size() - 1);
}

}  // namespace furlong
