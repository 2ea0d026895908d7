#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "core/spin.hpp"
#include "core/symbol_hash.hpp"
#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/feed_event.hpp"
#include "os/huge_page_allocator.hpp"
#include "segment/former_symbol.hpp"
#include "segment/symbol_filter.hpp"

namespace furlong {

// Keeps one id for each symbol of a table. Every owner of a table passes definitions and invalidations through it, so
// all of them reach the same state from the same feed.
class SymbolDirectory {
 public:
  static constexpr std::uint32_t kNoId = 0xFFFF'FFFF;

  struct Resolution {
    Update update;                   // Applying it needs no other entry than that of its id.
    std::uint32_t ended_id = kNoId;  // The entry that had the symbol. It becomes undefined, with the update's sequence.
  };

  explicit SymbolDirectory(std::uint32_t max_instruments);

  // Unless `filter` is null, it gets each symbol of an id or of the former symbols, now and later. It gets the empty
  // one only if that list is full.
  void set_filter(SymbolFilter* filter) noexcept;

  [[nodiscard]] std::span<const FormerSymbol> get_former_symbols() const noexcept { return former_symbols_; }
  void clear_former_symbols() noexcept;
  // Does nothing if the list is full.
  void append_former_symbol(const FormerSymbol& former) noexcept;

  // Follows a replacement of the table. get_symbol(id) is the symbol of each id below instrument_count.
  template <typename GetSymbol>
  void synchronize(std::uint64_t instrument_count, GetSymbol get_symbol) noexcept {
    truncate(instrument_count);
    assign_symbols(0, instrument_count, get_symbol);
  }
  // The same in parts.
  void truncate(std::uint64_t instrument_count) noexcept {
    for (; nodes_.size() > instrument_count; nodes_.pop_back()) assign_symbol(nodes_.size() - 1, {});
  }
  template <typename GetSymbol>
  void assign_symbols(std::uint64_t first_id, std::uint64_t end_id, GetSymbol get_symbol) noexcept {
    constexpr std::uint32_t kPrefetchDistance = 16;
    for (auto instrument_id = static_cast<std::uint32_t>(first_id); instrument_id < end_id; ++instrument_id) {
      if (const std::uint32_t later_id = instrument_id + kPrefetchDistance;
          later_id >= nodes_.size() && later_id < end_id)
        prefetch_symbol(get_symbol(later_id));
      if (!has_symbol(instrument_id, get_symbol(instrument_id)))
        assign_symbol(instrument_id, get_symbol(instrument_id));
    }
  }

  // The empty symbol stands for an undefined id. It does not end another id of `symbol`.
  void assign_symbol(std::uint32_t instrument_id, const Symbol& symbol) noexcept;

  [[nodiscard]] std::uint32_t find_id(const Symbol& symbol) const noexcept {
    return find_id(symbol, [](std::uint32_t /*instrument_id*/) { return true; });
  }
  // The first for which is_accepted(id) holds.
  template <typename IsAccepted>
  [[nodiscard]] std::uint32_t find_id(const Symbol& symbol, IsAccepted is_accepted) const noexcept {
    std::uint32_t instrument_id = first_ids_[get_bucket(symbol)];
    while (instrument_id != kNoId && (nodes_[instrument_id].symbol != symbol || !is_accepted(instrument_id))) {
      instrument_id = nodes_[instrument_id].next_id;
    }
    return instrument_id;
  }
  void prefetch_symbol(const Symbol& symbol) const noexcept { prefetch_for_write(&first_ids_[get_bucket(symbol)]); }

  [[nodiscard]] static bool has_listing_flags(const Update& definition) noexcept {
    return (definition.flags & ~(kEndOfEventFlag | kRefreshFlag)) == 0;
  }
  // For a definition of the id after the highest. False, with no effect, unless it resolves to itself.
  [[nodiscard]] bool try_add_listing(const Update& definition) noexcept {
    if (definition.instrument_id != nodes_.size() || !has_listing_flags(definition) || !former_symbols_.empty() ||
        find_id(definition.symbol) != kNoId) {
      return false;
    }
    add_to_filter(definition.symbol);
    Node& node = nodes_.emplace_back();
    node.symbol = definition.symbol;
    node.next_id = std::exchange(first_ids_[get_bucket(definition.symbol)], definition.instrument_id);
    return true;
  }

  // get_entry(id) is the table's entry before `update`, which has number `sequence`, for any id. It appends at most one
  // former symbol. Resolving the result instead of `update` has the same effect.
  template <typename GetEntry>
  [[nodiscard]] Resolution resolve_update(const Update& update, std::uint64_t sequence, GetEntry get_entry) noexcept {
    if (update.kind == UpdateKind::kInvalidation && (update.flags & detail::kBySymbolFlag) != 0) {
      const std::uint32_t instrument_id = find_id(update.symbol);
      if (instrument_id != kNoId) {
        Update invalidation = make_invalidation(instrument_id, update.source_time_ns, kAllFieldsValid);
        invalidation.flags = update.flags & kEndOfEventFlag;
        detail::set_feed_step(invalidation, detail::get_feed_step(update));
        return {invalidation};
      }
      add_former_symbol({update.symbol, sequence, kDefaultFields});
      return {update};
    }
    Resolution result{update};
    if (update.kind != UpdateKind::kDefinition) return result;
    result.update.flags &= ~detail::kMovedSymbolFlag;
    if (has_symbol(update.instrument_id, update.symbol)) return result;
    std::uint8_t unknown_fields = 0;
    const InstrumentState entry = get_entry(update.instrument_id);
    if (entry.is_defined == 0) {
      unknown_fields = detail::get_missed_fields(entry);
    } else {
      add_former_symbol({entry.symbol, sequence, get_contradicted_defaults(entry)});
    }
    result.ended_id = find_id(update.symbol);
    if (result.ended_id != kNoId) {
      unknown_fields |= get_contradicted_defaults(get_entry(result.ended_id));
      result.update.flags |= detail::kMovedSymbolFlag;
      assign_symbol(result.ended_id, {});
    } else if (!former_symbols_.empty()) {
      unknown_fields |= find_unknown_fields(update.symbol);
    }
    if ((unknown_fields & kStatusValid) != 0) result.update.flags |= detail::kUnknownStatusFlag;
    if ((unknown_fields & kVolumeValid) != 0) result.update.flags |= detail::kUnknownVolumeFlag;
    assign_symbol(update.instrument_id, update.symbol);
    return result;
  }

 private:
  static constexpr std::uint8_t kDefaultFields = kStatusValid | kVolumeValid;

  struct Node {
    Symbol symbol{};
    std::uint32_t next_id = kNoId;  // In the same bucket.
  };

  // A new instrument has no volume and no status. Returns where a symbol's earlier state says otherwise.
  [[nodiscard]] static std::uint8_t get_contradicted_defaults(const InstrumentState& state) noexcept;

  // The empty symbol stands for an undefined id.
  [[nodiscard]] bool has_symbol(std::uint32_t instrument_id, const Symbol& symbol) const noexcept {
    return (instrument_id < nodes_.size() ? nodes_[instrument_id].symbol : Symbol{}) == symbol;
  }
  [[nodiscard]] std::size_t get_bucket(const Symbol& symbol) const noexcept {
    return hash_symbol(symbol) & (first_ids_.size() - 1);
  }
  void add_to_filter(const Symbol& symbol) noexcept {
    if (filter_ != nullptr) filter_->add_symbol(symbol);
  }
  // Appends it unless the list already covers its fields.
  void add_former_symbol(const FormerSymbol& former) noexcept;
  [[nodiscard]] std::uint8_t find_unknown_fields(const Symbol& symbol) const noexcept;

  // A hash table with chains of ids. A standard map would allocate on the publishing thread.
  HugePageVector<Node> nodes_;  // By id.
  std::vector<std::uint32_t> first_ids_;
  // Another one, with chains of indexes of former_symbols_.
  std::vector<FormerSymbol> former_symbols_;
  std::vector<std::uint32_t> next_former_indexes_;  // Its size is the list's capacity.
  std::vector<std::uint32_t> first_former_indexes_;
  SymbolFilter* filter_ = nullptr;
};

}  // namespace furlong
