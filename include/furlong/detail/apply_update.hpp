#pragma once

#include <cstdint>

#include "furlong/instrument_state.hpp"

namespace furlong::detail {

// What a table needs to know about feed gaps. Invalidation is lazy, so that a gap costs O(1): the validity bits of an
// entry count only if the entry was written after the gap.
struct FeedGapMark {
  std::uint64_t sequence = 0;  // The last feed gap, or 0.
};

[[nodiscard]] inline std::uint8_t get_valid_fields(const InstrumentState& state, const FeedGapMark& gap) noexcept {
  return state.sequence < gap.sequence ? 0 : state.valid_fields;
}

struct PlainStore {
  template <typename Field>
  void operator()(Field& field, const Field& value) const noexcept {
    field = value;
  }
};

// Passes the cache lines that an update of `kind` changes to `prefetch`. It has no branch, because the kind of the
// next update is unpredictable: for a quote or a status, both addresses are in the first line.
template <typename Prefetch>
inline void prefetch_fields(std::uintptr_t state_address, UpdateKind kind, Prefetch prefetch) noexcept {
  constexpr auto kGetOffset = [](UpdateKind any_kind) { return static_cast<std::size_t>(any_kind) * 48 & 64U; };
  static_assert(kGetOffset(UpdateKind::kQuote) == 0 && kGetOffset(UpdateKind::kTrade) == 64 &&
                kGetOffset(UpdateKind::kDefinition) == 64 && kGetOffset(UpdateKind::kTradeSummary) == 64);
  prefetch(reinterpret_cast<const void*>(state_address));
  prefetch(reinterpret_cast<const void*>(state_address + kGetOffset(kind)));
}
template <typename Prefetch>
inline void prefetch_fields(const InstrumentState& state, UpdateKind kind, Prefetch prefetch) noexcept {
  prefetch_fields(reinterpret_cast<std::uintptr_t>(&state), kind, prefetch);
}

// The fields that updates before the instrument's definition have made unknown. An undefined entry has no volume, and
// keeps them there.
[[nodiscard]] inline std::uint8_t get_missed_fields(const InstrumentState& undefined_state) noexcept {
  return static_cast<std::uint8_t>(undefined_state.volume);
}

// True for the kinds that set the last trade. Each has it in Update::trade.
[[nodiscard]] inline bool has_trade(UpdateKind kind) noexcept {
  return kind == UpdateKind::kTrade || kind == UpdateKind::kTradeSummary || kind == UpdateKind::kLastTrade;
}

// Of the fields that a definition makes valid, those that `update` changes.
[[nodiscard]] inline std::uint8_t get_changed_defaults(const Update& update) noexcept {
  if (update.kind == UpdateKind::kInvalidation) return update.invalid_fields & (kStatusValid | kVolumeValid);
  if (update.kind == UpdateKind::kStatus) return kStatusValid;
  return has_trade(update.kind) ? kVolumeValid : 0;
}

// True for an update that only takes a sequence. It belongs to no instrument.
[[nodiscard]] inline bool is_placeholder(const Update& update) noexcept {
  return update.kind == UpdateKind::kInvalidation &&
         (update.invalid_fields == 0 || (update.flags & kBySymbolFlag) != 0);
}

// True if the instrument can lack a field after `update`, without any feed gap.
[[nodiscard]] inline bool may_invalidate_instrument(const Update& update) noexcept {
  return update.kind == UpdateKind::kInvalidation || (update.flags & (kUnknownStatusFlag | kUnknownVolumeFlag)) != 0;
}

// True if the entry lacks something that the feed has stated, and has to restate.
[[nodiscard]] inline bool is_incomplete(const InstrumentState& state, const FeedGapMark& gap) noexcept {
  if (state.is_defined == 0) return get_missed_fields(state) != 0;
  std::uint8_t expected_fields = kDefinitionValid | kStatusValid | kVolumeValid;
  if (state.quote != InstrumentState{}.quote) expected_fields |= kQuoteValid;
  if (state.last_trade.price != kNoPrice) expected_fields |= kTradeValid;
  if (state.book_depth != 0) expected_fields |= kBookValid;
  if (state.user_kinds != 0) expected_fields |= kUserValuesValid;
  return (expected_fields & ~get_valid_fields(state, gap)) != 0 || state.lost_user_kinds != 0;
}

// The one definition of how an update changes an instrument. Every field is written through `store`, so that the
// segment's writer can use atomic stores. `state.sequence` is left to the caller, because in a segment it is the
// seqlock version; `valid_fields` is get_valid_fields() before the update.
//
// A definition with another symbol starts a new instrument, and its flags sum up all that matters of what preceded it.
// The state therefore depends only on updates that a subscriber of that symbol receives.
template <typename Store = PlainStore>
[[gnu::always_inline]] inline void apply_fields(InstrumentState& state, const Update& update, std::uint8_t valid_fields,
                                                const FeedGapMark& gap, Store store = {}) noexcept {
  if (state.is_defined == 0 && update.kind != UpdateKind::kDefinition) [[unlikely]] {
    store(state.volume, state.volume | kDefinitionValid | get_changed_defaults(update));
    return;
  }
  if (update.kind == UpdateKind::kQuote) [[likely]] {
    store(state.quote, update.quote);
    store(state.quote_time_ns, update.source_time_ns);
    valid_fields |= kQuoteValid;
  } else if (update.kind == UpdateKind::kTrade) {
    std::uint64_t volume = 0;
    const bool has_overflow = __builtin_add_overflow(state.volume, update.trade.size, &volume);
    const bool is_refresh = (update.flags & kRefreshFlag) != 0;
    if (!has_overflow && !is_refresh) [[likely]] {
      store(state.volume, volume);
    } else if (!is_refresh || state.last_trade != update.trade) {
      valid_fields &= ~kVolumeValid;  // It does not fit, or lacks the restated trade.
    }
    store(state.last_trade, update.trade);
    store(state.trade_time_ns, update.source_time_ns);
    valid_fields |= kTradeValid;
  } else if (update.kind == UpdateKind::kStatus) {
    store(state.status, update.status);
    valid_fields |= kStatusValid;
  } else if (update.kind == UpdateKind::kTradeSummary) {
    store(state.last_trade, update.trade_summary.last_trade);
    store(state.trade_time_ns, update.source_time_ns);
    store(state.volume, update.trade_summary.volume);
    valid_fields = (valid_fields & ~kTradeValid) | kVolumeValid;
    if (update.trade_summary.last_trade.price != kNoPrice) valid_fields |= kTradeValid;
  } else if (update.kind == UpdateKind::kLastTrade) {
    if (state.last_trade != update.trade) valid_fields &= ~kVolumeValid;  // It lacks the restated trade.
    store(state.last_trade, update.trade);
    store(state.trade_time_ns, update.source_time_ns);
    valid_fields |= kTradeValid;
  } else if (update.kind == UpdateKind::kDefinition) {
    if (state.symbol != update.symbol) {
      static constexpr InstrumentState kEmpty;
      store(state.status, kEmpty.status);
      store(state.is_defined, std::uint8_t{1});
      store(state.quote, kEmpty.quote);
      store(state.quote_time_ns, kEmpty.quote_time_ns);
      store(state.last_trade, kEmpty.last_trade);
      store(state.trade_time_ns, kEmpty.trade_time_ns);
      store(state.volume, kEmpty.volume);
      store(state.symbol, update.symbol);
      if (state.book_depth != 0) store(state.book_depth, kEmpty.book_depth);
      if (state.user_kinds != 0) store(state.user_kinds, kEmpty.user_kinds);
      if (state.lost_user_kinds != 0) store(state.lost_user_kinds, kEmpty.lost_user_kinds);
      // After a feed gap this may be the refresh of an instrument whose halt and trades were missed.
      valid_fields = gap.sequence != 0 ? 0 : kStatusValid | kVolumeValid;
      if ((update.flags & kUnknownStatusFlag) != 0) valid_fields &= ~kStatusValid;
      if ((update.flags & kUnknownVolumeFlag) != 0) valid_fields &= ~kVolumeValid;
    } else if ((valid_fields & kDefinitionValid) == 0 && (update.flags & kRefreshFlag) == 0) {
      valid_fields = 0;  // The symbol may be returning to this id, whose updates since the loss were another symbol's.
    }
    valid_fields |= kDefinitionValid;
  } else if (update.kind == UpdateKind::kInvalidation) {
    valid_fields &= ~update.invalid_fields;
  } else if (update.kind == UpdateKind::kBookReset) {
    store(state.book_depth, static_cast<std::uint8_t>(std::min(update.book_reset.depth, kMaxBookDepth)));
    valid_fields |= kBookValid;
  } else if (is_user_kind(update.kind)) {
    const unsigned valid_kinds =
        ((valid_fields & kUserValuesValid) != 0 ? state.user_kinds : 0) | 1U << get_user_kind_index(update.kind);
    const auto lost_kinds = static_cast<std::uint16_t>((state.lost_user_kinds | state.user_kinds) & ~valid_kinds);
    if (lost_kinds != state.lost_user_kinds) store(state.lost_user_kinds, lost_kinds);
    store(state.user_kinds, static_cast<std::uint16_t>(valid_kinds));
    valid_fields |= kUserValuesValid;
  }
  store(state.valid_fields, valid_fields);
}

// Applies `update`, which has number `sequence`, to an entry in private memory.
inline void apply_update(InstrumentState& state, const Update& update, std::uint64_t sequence,
                         const FeedGapMark& gap) noexcept {
  apply_fields(state, update, get_valid_fields(state, gap), gap);
  state.sequence = sequence;
}

}  // namespace furlong::detail
