#include "segment/state/table_view.hpp"

#include <algorithm>

#include "core/spin.hpp"

namespace furlong {
namespace {

constexpr std::size_t kFirstStateIndex = offsetof(TableEntry, state) / 8;
constexpr std::size_t kStateWordCount = sizeof(InstrumentState) / 8;

// By pairs of words, because the caller's copy of `state` would stall on loads that span two stores.
void load_state(const std::uint64_t* source, InstrumentState& state) noexcept {
  constexpr std::size_t kLastWordIndex = kStateWordCount - 1;
  static_assert(kFirstStateIndex % 2 == 0 && kLastWordIndex % 2 == 0);
  auto* const copy = reinterpret_cast<std::byte*>(&state);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < kLastWordIndex; index += 2) {
    const WordPair pair = load_shared_pair(source + index);
    std::memcpy(copy + 8 * index, &pair, sizeof(pair));
  }
  write_word(&state, kLastWordIndex, load_shared(source[kLastWordIndex], std::memory_order_relaxed));
}

}  // namespace

bool TableView::read_entry(std::uint32_t instrument_id, InstrumentState& state,
                           detail::BookRowBuffer& book) const noexcept {
  TableEntry& entry = rows_.get_entry(instrument_id);
  const auto* const words = reinterpret_cast<const std::uint64_t*>(&entry);
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    const std::uint64_t version = begin_read(entry.state.sequence);
    load_state(words + kFirstStateIndex, state);
    // The words around the state count too, whatever a later writer keeps in them.
    const std::uint64_t checksum = get_checksum_seed(instrument_id) ^ fold_words(state, kFirstStateIndex) ^
                                   fold_shared_words(words, 1, kFirstStateIndex) ^
                                   fold_shared_words(words, kFirstStateIndex + kStateWordCount, rows_.entry_size / 8);
    std::uint64_t value_terms = 0;
    detail::visit_user_kinds(rows_.get_stored_kinds(state), [&](std::uint32_t kind_index) {
      value_terms ^= rows_.fold_value(peek_payload(rows_.get_value(instrument_id, kind_index)), kind_index);
    });
    if (state.book_depth != 0) {
      const std::span<const BookLevel> shared_book = rows_.get_book(entry, state.book_depth);
      for (std::size_t index = 0; index < shared_book.size(); ++index) load_payload(shared_book[index], book[index]);
      value_terms ^= rows_.fold_book(std::span(book).first(shared_book.size()));
    }
    const std::uint64_t stored_checksum = load_shared(entry.checksum, std::memory_order_relaxed);
    if (version != kWriteInProgress && validate_read(entry.state.sequence, version))
      return is_checksum_equal(stored_checksum, checksum ^ value_terms);
    pause_cpu();
  }
  return false;
}

std::optional<std::uint32_t> TableView::find_unreadable_entry(std::uint64_t first_id,
                                                              std::uint64_t end_id) const noexcept {
  InstrumentState state;
  constexpr std::uint64_t kPrefetchDistance = 48;  // More than a page, which also hides the TLB miss.
  end_id = std::min<std::uint64_t>(end_id, rows_.row_count);
  for (std::uint64_t index = first_id; index < end_id; ++index) {
    if (index + kPrefetchDistance < end_id) prefetch_entry(static_cast<std::uint32_t>(index + kPrefetchDistance));
    if (!read_entry(static_cast<std::uint32_t>(index), state)) return index;
  }
  return std::nullopt;
}

}  // namespace furlong
