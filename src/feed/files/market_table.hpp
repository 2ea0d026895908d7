#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "feed/trace.hpp"
#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/user_values.hpp"
#include "segment/symbol_directory.hpp"

namespace furlong {

using EmitFunction = std::function<void(const Update&)>;

// What a definition makes valid in a session that has had no feed gap.
inline constexpr std::uint8_t kInitialFields = kDefinitionValid | kStatusValid | kVolumeValid;

// The flags of a definition that leaves these of kInitialFields invalid.
[[nodiscard]] constexpr std::uint8_t get_unknown_field_flags(std::uint8_t fields) noexcept {
  return ((fields & kStatusValid) != 0 ? detail::kUnknownStatusFlag : 0) |
         ((fields & kVolumeValid) != 0 ? detail::kUnknownVolumeFlag : 0);
}

// The inverse.
[[nodiscard]] constexpr std::uint8_t get_unknown_fields(const Update& definition) noexcept {
  return ((definition.flags & detail::kUnknownStatusFlag) != 0 ? kStatusValid : 0) |
         ((definition.flags & detail::kUnknownVolumeFlag) != 0 ? kVolumeValid : 0);
}

// Emits the valid fields of `state` as one refresh event: definition, status, quote, trade summary, user values,
// book.
void restate_instrument(std::uint32_t instrument_id, const InstrumentState& state, const EmitFunction& emit,
                        const detail::UserValueTable& user_values = {});

// The state that the entries of a trace produce.
class MarketTable {
 public:
  // `entry` is an update, a feed gap or a marker.
  void apply_entry(const Update& entry) {
    if (entry.kind > UpdateKind::kTrade || entry.instrument_id >= states_.size()) [[unlikely]]
      return apply_special(entry);
    detail::apply_update(states_[entry.instrument_id], entry, ++entry_count_, feed_gap_);
  }
  // The same for an update. In the result, a definition's flags say which of its defaults earlier entries contradict.
  Update apply_update(const Update& entry);
  // apply_entry for a trace that may be read from a snapshot. That has no former symbols, so their definitions get
  // flags.
  void apply_and_flag_entry(Update& entry) {
    if (entry.kind != UpdateKind::kDefinition || !has_former_symbols()) return apply_entry(entry);
    entry.flags |= apply_update(entry).flags & (detail::kUnknownStatusFlag | detail::kUnknownVolumeFlag);
  }
  // apply_entry for a table that needs only its symbols and its position, which is several times faster with books.
  void apply_symbols(const Update& entry) {
    if (is_marker(entry.kind) || entry.kind == UpdateKind::kDefinition) return apply_special(entry);
    ++entry_count_;
    add_id(entry.instrument_id);
  }
  void prefetch_entry(const Update& entry) const noexcept {
    if (entry.instrument_id < states_.size()) __builtin_prefetch(&states_[entry.instrument_id], 1);
    user_values_.get_books().prefetch_row(entry.instrument_id, entry.kind);
  }
  void reserve_instruments(std::uint32_t instrument_count) {
    states_.reserve(instrument_count);
    status_times_ns_.reserve(instrument_count);
  }

  // For a new table whose updates have no more user-defined kinds or levels. It touches the pages of all their rows.
  void allocate_rows(std::uint32_t instrument_count, std::uint32_t user_kind_count, std::uint32_t book_depth) {
    user_values_ = {instrument_count, user_kind_count, book_depth};
    if (instrument_count == 0) return;
    static_cast<void>(user_values_.open_row(instrument_count - 1));
    static_cast<void>(user_values_.get_books().open_row(instrument_count - 1, book_depth));
  }

  // For an id below get_instrument_count(). valid_fields accounts for feed gaps, and `sequence` is 0.
  [[nodiscard]] InstrumentState get_state(std::uint32_t instrument_id) const noexcept;
  // The source time with which a snapshot restates the status. It is never before the status's own, if that is known.
  [[nodiscard]] std::int64_t get_status_time_ns(std::uint32_t instrument_id) const noexcept;
  void set_state(std::uint32_t instrument_id, const InstrumentState& state);
  // Those that the states name.
  [[nodiscard]] const detail::UserValueTable& get_user_values() const noexcept { return user_values_; }
  void set_user_value(std::uint32_t instrument_id, std::uint32_t kind_index, const UserValue& value) {
    user_values_.open_row(instrument_id)[kind_index] = value;
  }
  void set_book(std::uint32_t instrument_id, const Book& book);
  [[nodiscard]] bool is_defined(std::uint32_t instrument_id) const noexcept {
    return instrument_id < states_.size() && states_[instrument_id].is_defined != 0;
  }
  // Only of a symbol that an entry has defined.
  [[nodiscard]] std::optional<std::uint32_t> find_id(const Symbol& symbol) const noexcept {
    const std::uint32_t instrument_id = directory_.find_id(symbol);
    return instrument_id != SymbolDirectory::kNoId ? std::optional(instrument_id) : std::nullopt;
  }
  // Whether each id has the same valid values in both tables, and either both have had a feed gap or neither has.
  [[nodiscard]] bool has_same_valid_fields(const MarketTable& other) const;
  [[nodiscard]] std::uint32_t get_instrument_count() const noexcept {
    return static_cast<std::uint32_t>(states_.size());
  }
  [[nodiscard]] ReaderPosition get_position() const noexcept { return {epoch_, entry_count_ + sequence_offset_}; }
  // That of the last snapshot. Updates do not tell the feed's sequence, because a message has any number of them.
  [[nodiscard]] FeedPosition get_feed_position() const noexcept { return feed_position_; }
  void set_positions(const ReaderPosition& position, const FeedPosition& feed_position) noexcept;
  [[nodiscard]] bool has_feed_gap() const noexcept { return feed_gap_.sequence != 0; }
  [[nodiscard]] bool has_former_symbols() const noexcept { return !directory_.get_former_symbols().empty(); }
  [[nodiscard]] bool is_live() const noexcept { return is_live_; }
  [[nodiscard]] bool is_inside_snapshot() const noexcept { return snapshot_position_.has_value(); }

  // Emits one refresh event with everything that is valid of the instrument.
  void emit_instrument(std::uint32_t instrument_id, const EmitFunction& emit) const;
  // Emits the entries, from kSnapshotBeginMarker to kSnapshotEndMarker, that give any table this one's state.
  void emit_snapshot(const EmitFunction& emit, std::optional<GapCause> gap_cause = std::nullopt) const;

 private:
  void apply_special(const Update& entry);
  void add_id(std::uint32_t instrument_id);
  void restate_fields(std::uint32_t instrument_id, const InstrumentState& state, const EmitFunction& emit) const;

  std::vector<InstrumentState> states_;
  std::vector<std::int64_t> status_times_ns_;  // Of the last status entry of each of states_, or INT64_MIN.
  detail::UserValueTable user_values_{0, kMaxUserKindCount, kMaxBookDepth};
  SymbolDirectory directory_{1U << 16U};  // More instruments only lengthen its chains.
  std::uint64_t entry_count_ = 0;         // Orders states_ and feed_gap_.
  detail::FeedGapMark feed_gap_;
  Epoch epoch_;
  std::uint64_t sequence_offset_ = 0;  // The stream sequence minus entry_count_, modulo 2^64.
  FeedPosition feed_position_;
  std::optional<ReaderPosition> snapshot_position_;
  bool is_live_ = true;
};

}  // namespace furlong
