#pragma once

#include <cstdint>
#include <optional>

#include "segment/layout.hpp"
#include "segment/ring/ring_view.hpp"
#include "segment/state/table_view.hpp"

namespace furlong {

// Read-only access to a segment. No function waits without bound, since the writer may be dead.
// Every record, entry and checkpoint is verified against its checksum, and a damaged one reads as a lost race.
class SegmentView : public SegmentLayout, public RingView, public TableView {
 public:
  SegmentView() = default;
  // Throws std::runtime_error unless `memory` is a whole segment.
  explicit SegmentView(std::span<std::byte> memory)
      : SegmentLayout(memory), RingView(get_ring_memory()), TableView(get_table_rows()) {}

  [[nodiscard]] std::optional<StreamState> read_checkpoint() const noexcept;

  // Whether the checkpoint, the cursor and the records between them agree.
  [[nodiscard]] bool has_intact_header() const noexcept;
  // Whether the former symbols, and the checkpoint's entries from first_id to below end_id, match their checksums.
  // False without a table.
  [[nodiscard]] bool has_intact_table(std::uint64_t first_id = 0, std::uint64_t end_id = UINT64_MAX) const noexcept;

  // For a sink's begin(). True only if, from `position` to the checkpoint, ids were only added and none changed its
  // symbol.
  [[nodiscard]] bool has_same_symbols_since(std::uint64_t position) const noexcept;
  // The same, except that unused ids below the highest can have got a symbol. `position` follows the last install.
  [[nodiscard]] bool has_same_bindings_since(std::uint64_t position) const noexcept;

  // The state at the cursor. Empty if the segment has no usable table, or if the attempt raced with the writer.
  [[nodiscard]] std::optional<StreamState> read_head() const noexcept;

  // The newest state that any reader can have seen, whether or not the segment has a table or a writer.
  [[nodiscard]] StreamState read_last_state() const noexcept;

  // The feed position before the record at ring_position. Empty if the attempt raced with the writer.
  [[nodiscard]] std::optional<FeedPosition> find_feed_position(std::uint64_t ring_position) const noexcept;

  // The ring position of the update with `sequence`, if the ring has it between the last install and `head`.
  [[nodiscard]] std::optional<std::uint64_t> find_ring_position(const StreamState& head,
                                                                std::uint64_t sequence) const noexcept;

  // Copies the table while the writer runs, and returns the state as of which the copy is exact. After an empty
  // result the sink is not exact, and the caller tries again later. The sink defines:
  //   bool begin(const StreamState& checkpoint);   false abandons the attempt
  //   bool needs_all_entries();   if not, the sink prefetches
  //   bool needs_entry(std::uint32_t instrument_id);
  //   std::uint32_t get_next_id();   optional: the next id that it needs, if it knows that
  //   void on_entry(std::uint32_t instrument_id, const InstrumentState&);
  //   void on_book(std::uint32_t instrument_id, std::span<const BookLevel> row);   optional: follows its on_entry
  //   bool on_update(const Record&, const detail::FeedGapMark&);   applies it unless the entry already includes it
  //   void on_former_symbol(const FormerSymbol&);   optional
  //   std::uint64_t get_first_former_index();   optional: the former symbols before it are skipped
  //   kAppliesSymbolMoves;   optional: on_update ends the entry that a moved symbol has left
  template <typename Sink>
  [[nodiscard]] std::optional<StreamState> copy_table(Sink& sink) const noexcept;

 protected:
  static constexpr std::uint64_t kPrefetchDistance = 48;  // In slots or entries.

  // Visits the former symbols from first_index on that updates below state.next_sequence added. Only the generation
  // guards them. False if the list is damaged.
  template <typename Visit>
  [[nodiscard]] bool visit_former_symbols(const StreamState& state, Visit visit,
                                          std::uint64_t first_index = 0) const noexcept {
    const std::uint64_t count = peek_payload(header_->former_symbol_count);
    if (count > get_max_former_symbols(geometry_.max_instruments)) return false;
    for (std::uint64_t index = first_index; index < count; ++index) {
      const Checksummed<FormerSymbol> former = peek_payload(get_former_symbol(index));
      if (!former.is_intact(index)) return false;
      if (former.value.sequence < state.next_sequence) visit(former.value);
    }
    return count >= state.former_symbol_count;
  }

  // Advances `state` to the cursor, and passes each record to `on_record` first. False if the replay was lapped or
  // on_record returned false.
  template <typename OnRecord>
  [[nodiscard]] bool replay_to_cursor(StreamState& state, OnRecord&& on_record) const noexcept {
    const std::uint64_t cursor = load_cursor();
    for (Record record; state.ring_position < cursor; state.advance(record)) {
      if (state.ring_position + kPrefetchDistance < cursor) prefetch_record(state.ring_position + kPrefetchDistance);
      if (!read_record(state.ring_position, record) || !on_record(record)) return false;
    }
    return true;
  }
};

template <typename Sink>
std::optional<StreamState> SegmentView::copy_table(Sink& sink) const noexcept {
  const std::uint64_t generation = begin_read(header_->generation);
  if (generation % 2 != 0) return std::nullopt;
  std::optional<StreamState> state = read_checkpoint();
  if (!state || state->instrument_count > geometry_.max_instruments || !sink.begin(*state)) return std::nullopt;
  InstrumentState entry;
  detail::BookRowBuffer book;
  std::uint64_t highest_sequence = 0;
  for (std::uint32_t instrument_id = 0; instrument_id < state->instrument_count; ++instrument_id) {
    if constexpr (requires { sink.get_next_id(); }) {
      instrument_id = sink.get_next_id();
      if (instrument_id >= state->instrument_count) break;
    }
    if (!sink.needs_entry(instrument_id)) continue;
    if (const std::uint32_t later_id = instrument_id + kPrefetchDistance;
        sink.needs_all_entries() && later_id < state->instrument_count) {
      prefetch_entry(later_id);
    }
    // Only the generation guards an install's stores, and a sink must never see a torn symbol or price.
    if (!read_entry(instrument_id, entry, book) || !validate_read(header_->generation, generation)) return std::nullopt;
    highest_sequence = std::max(highest_sequence, entry.sequence);
    sink.on_entry(instrument_id, entry);
    if constexpr (requires { sink.on_book(instrument_id, book); }) {
      if (entry.book_depth != 0 && entry.book_depth <= geometry_.book_depth)
        sink.on_book(instrument_id, std::span(book).first(detail::get_book_row_length(entry.book_depth)));
    }
  }
  // The writer commits the cursor before it changes the table, so no copied entry is ahead of the cursor loaded here.
  const bool is_replayed = replay_to_cursor(*state, [&](const Record& record) {
    const UpdateKind kind = record.update.kind;
    if (!has_instrument(record.update)) return kind != kInterruptRecord;
    if (moves_symbol(record.update) && !requires { Sink::kAppliesSymbolMoves; })
      return false;  // The copy may have the symbol twice. The next checkpoint is past it.
    return record.update.instrument_id < geometry_.max_instruments && sink.on_update(record, state->feed_gap);
  });
  if constexpr (requires { sink.on_former_symbol(FormerSymbol{}); }) {
    std::uint64_t first_index = 0;
    if constexpr (requires { sink.get_first_former_index(); }) first_index = sink.get_first_former_index();
    if (!visit_former_symbols(
            *state, [&](const FormerSymbol& former) { sink.on_former_symbol(former); }, first_index))
      return std::nullopt;
  }
  if (highest_sequence >= state->next_sequence) return std::nullopt;  // The cursor is damaged.
  if (!is_replayed || !validate_read(header_->generation, generation)) return std::nullopt;
  return state;
}

}  // namespace furlong
