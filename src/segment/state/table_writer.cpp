#include "segment/state/table_writer.hpp"

#include <algorithm>
#include <cstring>

#include "segment/state/book_side.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kMaxPrefaultedCount = 65'536;
constexpr std::uint32_t kMaxPrefaultedSize = 40U << 20U;  // A backtest's rows have room for every kind and level.
constexpr std::size_t kSequenceIndex = (offsetof(TableEntry, state) + offsetof(InstrumentState, sequence)) / 8;
constexpr std::size_t kQuoteOffset = offsetof(TableEntry, state) + offsetof(InstrumentState, quote);
constexpr std::size_t kTradeOffset = offsetof(TableEntry, state) + offsetof(InstrumentState, last_trade);
constexpr std::size_t kLineSize = 8 * kWordsPerLine;
static_assert(kTradeOffset == kLineSize &&
              offsetof(InstrumentState, volume) == offsetof(InstrumentState, last_trade) + 24);
static_assert(offsetof(InstrumentState, quote_time_ns) == offsetof(InstrumentState, quote) + sizeof(Quote));
static_assert(sizeof(UserValue) == sizeof(WordQuad) &&
              offsetof(Update, source_time_ns) + sizeof(UserValue) == sizeof(Update));

template <typename Field = std::uint64_t>
[[nodiscard]] Field& get_field(TableEntry& entry, std::size_t offset) noexcept {
  return *reinterpret_cast<Field*>(reinterpret_cast<std::byte*>(&entry) + offset);
}

void log_entry(ChangeLog& log, const TableEntry& entry, std::size_t size = sizeof(TableEntry)) noexcept {
  for (std::size_t offset = 0; offset < size; offset += sizeof(WordQuad)) {
    WordQuad words;
    std::memcpy(&words, reinterpret_cast<const std::byte*>(&entry) + offset, sizeof(words));
    store_shared_quad(&get_field(log.entry, offset), words);
  }
}

enum class BookMethod { kNoBooks, kLoops, kAvx512 };

// One change of a row, in both copies. The log needs no ordering: a successor verifies it by the checksum.
class RowChange {
 public:
  RowChange(TableEntry& entry, TableEntry& shared_entry, ChangeLog& log) noexcept
      : entry_(entry), shared_entry_(shared_entry), log_(log) {}

  // Replaces the four words at `offset` of the row, which the checksum covers, and nothing else but the sequence.
  void replace_value(std::size_t offset, const WordQuad& value, std::uint64_t sequence) noexcept {
    // Every load precedes the stores, which may alias it, and the stores to one cache line are consecutive.
    const std::uint64_t previous_sequence = entry_.state.sequence;
    const std::uint64_t previous_checksum = entry_.checksum;
    WordQuad words;
    std::memcpy(&words, &get_field(entry_, offset), sizeof(words));
    store_shared_quad(log_.value.data(), words);
    SharedStore{}(log_.entry.state.sequence, previous_sequence);
    SharedStore{}(log_.entry.checksum, previous_checksum);
    words ^= value;
    constexpr WordQuad kRotations{0, 19, 38, 57};
    words = words << kRotations | words >> (-kRotations & 63);
    const WordPair pair = WordPair{words[0], words[1]} ^ WordPair { words[2], words[3] };
    checksum_ = previous_checksum ^ get_checksum_term(previous_sequence ^ sequence, kSequenceIndex) ^
                get_checksum_term(pair[0] ^ pair[1], offset / 8);
    begin_write(shared_entry_.state.sequence);
    store_shared_quad(&get_field(shared_entry_, offset), value);
    end(sequence);
    std::memcpy(&get_field(entry_, offset), &value, sizeof(value));
  }

  // For a level update that changes no flag of the entry.
  template <BookMethod Method>
  void change_level(const Record& record, const TableRows& rows) noexcept {
    SharedStore{}(log_.entry.state.sequence, entry_.state.sequence);
    SharedStore{}(log_.entry.checksum, entry_.checksum);
#if defined(FURLONG_HAS_LINE_GROUPS)
    if constexpr (Method == BookMethod::kAvx512) {
      if (const std::span<BookLevel> book = rows.get_book(entry_); !book.empty()) [[likely]]
        return change_side(record, rows, book);
    }
#endif
    begin(record.sequence);
    checksum_ ^= change_book(record.update, rows);
    end(record.sequence);
  }

  // For any update. `rows` gives the row's layout.
  void apply_update(const Record& record, detail::FeedGapMark feed_gap, const TableRows& rows) noexcept {
    InstrumentState& state = entry_.state;
    const std::uint32_t kind_index = get_user_kind_index(record.update.kind);
    const bool has_value = kind_index < rows.user_kind_count;
    if (has_value) [[unlikely]]
      SharedStore{}(log_.value, get_field<decltype(log_.value)>(entry_, rows.get_value_offset(kind_index)));
    // The rest of the entry is not prefetched for a kind that leaves it alone.
    log_entry(log_, entry_,
              state.is_defined == 0 || changes_second_line(record.update.kind) ? sizeof(entry_) : kLineSize);
    const std::uint32_t previous_kinds = rows.get_stored_kinds(state);
    const std::uint8_t previous_depth = state.book_depth;
    begin(record.sequence);
    detail::apply_fields(state, record.update, detail::get_valid_fields(state, feed_gap), feed_gap,
                         [this](auto& field, const auto& value) { store_field(field, value); });
    if (has_value || rows.get_stored_kinds(state) != previous_kinds) [[unlikely]] {
      const std::uint32_t kind_bit = has_value ? 1U << kind_index : 0;
      toggle_values(previous_kinds & (~rows.get_stored_kinds(state) | kind_bit), rows);
      WordQuad value;
      std::memcpy(&value, &record.update.source_time_ns, sizeof(value));
      if (has_value) store_value(rows.get_value_offset(kind_index), value);
      toggle_values(rows.get_stored_kinds(state) & kind_bit, rows);
    }
    if (state.book_depth != previous_depth) [[unlikely]]
      checksum_ ^= rows.fold_book(rows.get_book(entry_, previous_depth)) ^ rows.fold_book(rows.get_book(entry_));
    if (is_book_kind(record.update.kind)) checksum_ ^= change_book(record.update, rows);
    end(record.sequence);
  }

 private:
  void begin(std::uint64_t sequence) noexcept {
    checksum_ = entry_.checksum ^ get_checksum_term(entry_.state.sequence ^ sequence, kSequenceIndex);
    begin_write(shared_entry_.state.sequence);
  }
  void end(std::uint64_t sequence) noexcept {
    SharedStore{}(shared_entry_.checksum, checksum_);
    end_write(shared_entry_.state.sequence, sequence);
    entry_.state.sequence = sequence;
    entry_.checksum = checksum_;
  }

  template <typename Field>
  void store_field(Field& field, const Field& value) noexcept {
    const auto offset =
        static_cast<std::size_t>(reinterpret_cast<std::byte*>(&field) - reinterpret_cast<std::byte*>(&entry_));
    if constexpr (kIsWordSized<Field>) {
      checksum_ ^= fold_words(field, offset / 8) ^ fold_words(value, offset / 8);
    } else {
      const std::uint64_t difference = static_cast<std::uint64_t>(field) ^ static_cast<std::uint64_t>(value);
      checksum_ ^= get_checksum_term(difference << (offset % 8 * 8), offset / 8);
    }
    SharedStore{}(get_field<Field>(shared_entry_, offset), value);
    field = value;
  }
  void store_value(std::size_t offset, const WordQuad& value) noexcept {
    std::memcpy(&get_field(entry_, offset), &value, sizeof(value));
    store_shared_quad(&get_field(shared_entry_, offset), value);
  }
  // Returns the change of the checksum.
  [[nodiscard]] std::uint64_t change_book(const Update& update, const TableRows& rows) noexcept {
    const std::span<BookLevel> book = rows.get_book(entry_);
    if (book.empty()) return 0;
    BookLevel* const shared_book = rows.get_book(shared_entry_, 0).data();
    BookLevel* const book_log = rows.book_log;
    std::uint64_t& logged_mask = log_.book_mask;
    std::uint64_t mask = 0;
    std::uint64_t terms = 0;
    detail::apply_book_update(book, update, [&](BookLevel& level, const BookLevel& value) {
      const auto index = static_cast<std::size_t>(&level - book.data());
      terms ^= get_checksum_term(fold_words(level) ^ fold_words(value), 2 * index);
      SharedStore{}(book_log[index], level);
      SharedStore{}(logged_mask, mask |= std::uint64_t{1} << index);
      SharedStore{}(shared_book[index], value);
      level = value;
    });
    return get_checksum_term(terms, rows.get_book_offset() / 8);
  }
#if defined(FURLONG_HAS_LINE_GROUPS)
  // The rest of change_level. It logs and rewrites the header and the whole side.
  void change_side(const Record& record, const TableRows& rows, std::span<BookLevel> book) noexcept {
    BookLevel* const shared_book = rows.get_book(shared_entry_, 0).data();
    const std::size_t depth = book.size() / 2;
    const std::size_t side_index = get_side_index(depth, record.update.kind);
    const BookLevel previous_header = book[0];
    const BookLevel header = detail::make_book_header(previous_header, record.update);
    std::uint64_t terms = fold_words(previous_header) ^ fold_words(header);
    SharedStore{}(rows.book_log[0], previous_header);
    SharedStore{}(log_.book_mask, ((std::uint64_t{1} << depth) - 1) << side_index | 1U);
    visit_book_side(book.subspan(side_index, depth), [&](auto& side) {
      side.store_levels(rows.book_log + side_index);
      terms ^= get_checksum_term(side.apply_update(record.update), 2 * side_index);
      begin(record.sequence);
      side.store_levels(shared_book + side_index);
      side.store_levels(book.data() + side_index);
    });
    SharedStore{}(shared_book[0], header);
    book[0] = header;
    checksum_ ^= get_checksum_term(terms, rows.get_book_offset() / 8);
    end(record.sequence);
  }
#endif
  // Adds the values of user_kinds to the checksum, or removes them.
  void toggle_values(std::uint32_t user_kinds, const TableRows& rows) noexcept {
    detail::visit_user_kinds(user_kinds, [&](std::uint32_t kind_index) {
      checksum_ ^= rows.fold_value(get_field<UserValue>(entry_, rows.get_value_offset(kind_index)), kind_index);
    });
  }

  TableEntry& entry_;
  TableEntry& shared_entry_;
  ChangeLog& log_;
  std::uint64_t checksum_ = 0;
};

// It takes any update. For another kind it prefetches row 0, since a branch on the kind is unpredictable.
[[gnu::always_inline]] inline void prefetch_books(const Update& update, const TableRows& rows,
                                                  std::byte* shared_bytes) noexcept {
  const std::size_t row_index = update.instrument_id & -static_cast<std::size_t>(is_book_kind(update.kind));
  const auto address = reinterpret_cast<std::uintptr_t>(rows.bytes);
  const std::uintptr_t shared_distance = reinterpret_cast<std::uintptr_t>(shared_bytes) - address;
  detail::prefetch_book_side(
      address + row_index * rows.row_size + rows.get_book_offset(), rows.book_depth, update.kind,
      [=](const void* line) {
        prefetch_for_write(line);
        prefetch_for_write(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(line) + shared_distance));
      });
}

// Applies the leading records that replace a valid quote, trade or user value, change a level, or repeat a valid
// symbol, and so change no flag of their entry. Returns their number. For those, it is a faster form of apply_fields.
template <BookMethod Method>
std::size_t replace_values(std::span<const RecordLine> records, const RecordLine* later_record, const TableRows rows,
                           std::byte* shared_bytes, ChangeLog& log, const detail::FeedGapMark feed_gap) noexcept {
  constexpr bool kHasBooks = Method != BookMethod::kNoBooks;
  const TableWriter::Prefetcher prefetcher{reinterpret_cast<std::uintptr_t>(rows.bytes),
                                           reinterpret_cast<std::uintptr_t>(shared_bytes), rows.row_size};
  const RecordLine* record = records.data();
  for (const RecordLine* const end = record + records.size(); record != end; ++record, ++later_record) {
    prefetcher.prefetch_row(later_record->update.instrument_id, later_record->update.kind);
    if constexpr (kHasBooks) prefetch_books(later_record->update, rows, shared_bytes);
    const Update& update = record->update;
    if (update.instrument_id >= rows.row_count) [[unlikely]]
      break;
    const std::size_t row_offset = std::size_t{update.instrument_id} * rows.row_size;
    auto& entry = *reinterpret_cast<TableEntry*>(rows.bytes + row_offset);
    const InstrumentState& state = entry.state;
    if (state.sequence < feed_gap.sequence || state.is_defined == 0) [[unlikely]]
      break;
    RowChange change(entry, *reinterpret_cast<TableEntry*>(shared_bytes + row_offset), log);
    WordQuad value;  // The source time and the payload.
    std::memcpy(&value, &update.source_time_ns, sizeof(value));
    if (update.kind == UpdateKind::kQuote) [[likely]] {
      if (!state.has_valid(kQuoteValid)) [[unlikely]]
        break;
      value = __builtin_shufflevector(value, value, 1, 2, 3, 0);
      change.replace_value(kQuoteOffset, value, record->sequence);
    } else if (update.kind == UpdateKind::kTrade) {
      std::uint64_t volume = 0;
      if (!state.has_valid(kTradeValid) || (update.flags & kRefreshFlag) != 0 ||
          __builtin_add_overflow(state.volume, update.trade.size, &volume)) [[unlikely]]
        break;
      const WordQuad volumes = WordQuad{} + volume;
      value = __builtin_shufflevector(value, volumes, 1, 2, 0, 7);
      change.replace_value(kTradeOffset, value, record->sequence);
    } else if (kHasBooks && is_level_kind(update.kind)) {
      change.change_level<Method>(*record, rows);
    } else if (update.kind == UpdateKind::kDefinition) {
      if (!state.has_valid(kDefinitionValid) || state.symbol != update.symbol || moves_symbol(update)) break;
      std::memcpy(&value, &get_field(entry, kQuoteOffset), sizeof(value));  // Only the sequence changes.
      change.replace_value(kQuoteOffset, value, record->sequence);
    } else {
      const std::uint32_t kind_index = get_user_kind_index(update.kind);
      if (kind_index >= rows.user_kind_count || !state.has_valid(kUserValuesValid) ||
          (state.user_kinds >> kind_index & 1U) == 0 || (state.lost_user_kinds & state.user_kinds) != 0)
        break;
      change.replace_value(sizeof(TableEntry) + kind_index * sizeof(UserValue), value, record->sequence);
    }
  }
  return record - records.data();
}

template <BookMethod Method>
using BookMethodConstant = std::integral_constant<BookMethod, Method>;

#if defined(FURLONG_HAS_LINE_GROUPS)
template <typename Function>
[[FURLONG_AVX512, gnu::flatten]] std::size_t call_with_avx512(Function& function) noexcept {
  return function(BookMethodConstant<BookMethod::kAvx512>{});
}
#endif

// Calls function(BookMethodConstant), which is inlined and compiled for the instruction set of that method.
template <typename Function>
std::size_t call_with_book_method(std::uint32_t book_depth, Function function) noexcept {
#if defined(FURLONG_HAS_LINE_GROUPS)
  if (book_depth != 0 && can_use_line_groups()) return call_with_avx512(function);
#endif
  return call_with_widest_vectors([&](auto /*width*/) {
    return book_depth == 0 ? function(BookMethodConstant<BookMethod::kNoBooks>{})
                           : function(BookMethodConstant<BookMethod::kLoops>{});
  });
}

}  // namespace

TableWriter::TableWriter(const TableRows& shared_rows, ChangeLog* log)
    : rows_(shared_rows), shared_rows_(shared_rows), log_(log) {
  lines_.reserve(std::size_t{shared_rows.row_count} * shared_rows.row_size / sizeof(Line));
  rows_.row_count = 0;
  // Takes the page faults now, and not during the definitions that open a session.
  grow_rows(std::min({shared_rows.row_count, kMaxPrefaultedCount, kMaxPrefaultedSize / shared_rows.row_size}));
  rows_.bytes = reinterpret_cast<std::byte*>(lines_.data());
}

void TableWriter::grow_rows(std::uint64_t row_count) noexcept {
  if (row_count <= rows_.row_count) return;
  lines_.resize(row_count * rows_.row_size / sizeof(Line));
  const TableRows rows{reinterpret_cast<std::byte*>(lines_.data()), 0, 0, rows_.entry_size, rows_.row_size};
  while (rows_.row_count < row_count) new (&rows.get_entry(rows_.row_count++)) TableEntry;
}

void TableWriter::apply_records(std::span<const RecordLine> records,
                                std::span<const RecordLine> later_records) noexcept {
  position_ += records.size();
  while (true) {
    records = records.subspan(call_with_book_method(rows_.book_depth, [&](auto method) {
      TableRows rows = rows_;
      rows.row_count = instrument_count_;
      const RecordLine* const later_record = later_records.last(records.size()).data();
      return replace_values<method>(records, later_record, rows, shared_rows_.bytes, *log_, feed_gap_);
    }));
    if (records.empty()) return;
    if (const Record& record = records.front(); prepare_entry(record)) {
      if (moves_symbol(record.update)) clear_entry(ended_id_, record.sequence);
      apply_update(record);
    }
    records = records.subspan(1);
  }
}

[[gnu::flatten]] void TableWriter::apply_update(const Record& record) noexcept {
  const std::uint32_t instrument_id = record.update.instrument_id;
  RowChange(rows_.get_entry(instrument_id), shared_rows_.get_entry(instrument_id), *log_)
      .apply_update(record, feed_gap_, rows_);
}

// Applies what concerns the whole table. False if the record has no entry.
bool TableWriter::prepare_entry(const Record& record) noexcept {
  const Update& update = record.update;
  if (update.kind == UpdateKind::kFeedGap) feed_gap_ = {record.sequence};
  if (!has_instrument(update)) return false;
  // Entries past the count hold leftovers of earlier installs. Readers ignore them until a checkpoint covers them.
  for (; instrument_count_ <= update.instrument_id; ++instrument_count_) {
    grow_rows(instrument_count_ + 1);
    set_state(instrument_count_, {});
    store_row(instrument_count_, 0);
  }
  return true;
}

std::uint64_t TableWriter::compute_checksum(std::uint32_t instrument_id) const noexcept {
  const TableEntry& entry = rows_.get_entry(instrument_id);
  std::uint64_t checksum = compute_part_checksum(entry, instrument_id) ^ get_checksum_term(entry.checksum, 0);
  detail::visit_user_kinds(rows_.get_stored_kinds(entry.state), [&](std::uint32_t kind_index) {
    checksum ^= rows_.fold_value(rows_.get_value(instrument_id, kind_index), kind_index);
  });
  return checksum ^ rows_.fold_book(get_book(instrument_id));
}

// In the private copy, whose user values and book must be set already.
void TableWriter::set_state(std::uint32_t instrument_id, const InstrumentState& state) noexcept {
  TableEntry& entry = rows_.get_entry(instrument_id);
  entry = TableEntry{.state = state};
  entry.checksum = compute_checksum(instrument_id);
}

void TableWriter::clear_entry(std::uint32_t instrument_id, std::uint64_t sequence) noexcept {
  log_entry(*log_, rows_.get_entry(instrument_id));
  set_state(instrument_id, {.sequence = sequence});
  rewrite_row(instrument_id);
}

void TableWriter::store_row(std::uint32_t instrument_id, std::uint64_t version) noexcept {
  TableEntry entry = rows_.get_entry(instrument_id);
  entry.state.sequence = version;
  detail::visit_user_kinds(rows_.get_stored_kinds(entry.state), [&](std::uint32_t kind_index) {
    SharedStore{}(shared_rows_.get_value(instrument_id, kind_index), rows_.get_value(instrument_id, kind_index));
  });
  const std::span<const BookLevel> book = get_book(instrument_id);
  const std::span<BookLevel> shared_book =
      rows_.get_book(shared_rows_.get_entry(instrument_id), entry.state.book_depth);
  for (std::size_t index = 0; index < book.size(); ++index) SharedStore{}(shared_book[index], book[index]);
  SharedStore{}(shared_rows_.get_entry(instrument_id), entry);
}

void TableWriter::rewrite_row(std::uint32_t instrument_id) noexcept {
  std::uint64_t& version = shared_rows_.get_entry(instrument_id).state.sequence;
  begin_write(version);
  store_row(instrument_id, kWriteInProgress);
  end_write(version, get_state(instrument_id).sequence);
}

void TableWriter::store_entries(std::span<const InstrumentState> entries, std::uint64_t first_id,
                                const detail::UserValueTable& user_values) noexcept {
  for (auto instrument_id = static_cast<std::uint32_t>(first_id); instrument_id < entries.size(); ++instrument_id) {
    const InstrumentState& state = entries[instrument_id];
    grow_rows(instrument_id + std::uint64_t{1});
    detail::visit_user_kinds(rows_.get_stored_kinds(state), [&](std::uint32_t kind_index) {
      rows_.get_value(instrument_id, kind_index) = user_values.get_value(instrument_id, kind_index);
    });
    if (const std::span book = rows_.get_book(rows_.get_entry(instrument_id), state.book_depth); !book.empty())
      std::ranges::copy(user_values.get_books().get_row(instrument_id, state.book_depth), book.begin());
    set_state(instrument_id, state);
    store_row(instrument_id, state.sequence);
  }
}

bool TableWriter::adopt_entries(std::uint64_t position, std::uint64_t instrument_count,
                                detail::FeedGapMark feed_gap) noexcept {
  if (instrument_count > shared_rows_.row_count) return false;
  for (std::uint32_t instrument_id = 0; instrument_id < instrument_count; ++instrument_id) {
    grow_rows(instrument_id + std::uint64_t{1});
    TableEntry& entry = rows_.get_entry(instrument_id);
    std::memcpy(static_cast<void*>(&entry), &shared_rows_.get_entry(instrument_id), rows_.row_size);
    const bool is_torn = entry.state.sequence == kWriteInProgress;
    if (is_torn ? !undo_change(instrument_id) : entry.checksum != compute_checksum(instrument_id)) return false;
    // This writer cannot maintain the fields that a later release keeps in the spare words.
    set_state(instrument_id, InstrumentState(entry.state));
  }
  position_ = position;
  instrument_count_ = instrument_count;
  feed_gap_ = feed_gap;
  return true;
}

// In the private copy. The checksum includes the id, and shows which of the logged parts are of this change.
bool TableWriter::undo_change(std::uint32_t instrument_id) noexcept {
  TableEntry& entry = rows_.get_entry(instrument_id);
  const auto is_intact = [&] { return entry.checksum == compute_checksum(instrument_id); };
  const auto restore_value = [&](std::size_t offset) {
    std::array words = log_->value;
    const auto swap_words = [&] {
      std::ranges::swap_ranges(std::as_writable_bytes(std::span(words)),
                               std::span(&get_field<std::byte>(entry, offset), sizeof(words)));
    };
    swap_words();
    if (is_intact()) return true;
    swap_words();
    return false;
  };
  const auto restore_user_value = [&] {
    for (std::uint32_t kind_index = 0; kind_index < rows_.user_kind_count; ++kind_index) {
      if (restore_value(rows_.get_value_offset(kind_index))) return true;
    }
    return false;
  };
  const auto restore_book = [&] {
    const std::span<BookLevel> book = rows_.get_book(entry, rows_.book_depth);
    detail::BookRowBuffer levels;
    std::copy_n(rows_.book_log, book.size(), levels.begin());
    const auto swap_levels = [&] {
      for (std::size_t index = 0; index < book.size(); ++index) {
        if ((log_->book_mask >> index & 1U) != 0) std::swap(book[index], levels[index]);
      }
    };
    swap_levels();
    if (is_intact()) return true;
    swap_levels();
    return false;
  };
  const TableEntry& logged = log_->entry;
  if (logged.state.sequence == kWriteInProgress) return false;
  entry.state.sequence = logged.state.sequence;
  entry.checksum = logged.checksum;
  if (restore_value(kQuoteOffset) || restore_value(kTradeOffset) || restore_user_value() || restore_book()) return true;
  for (const std::size_t size : {kLineSize, sizeof(entry)}) {
    std::memcpy(static_cast<void*>(&entry), &logged, size);
    if (is_intact() || restore_user_value() || restore_book()) return true;
  }
  return false;
}

void TableWriter::redo_record(const Record& record) noexcept {
  ++position_;
  if (!prepare_entry(record)) return;
  const Update& update = record.update;
  for (std::uint32_t other_id = 0; moves_symbol(update) && other_id < instrument_count_; ++other_id) {
    const InstrumentState& other = get_state(other_id);
    if (other.symbol == update.symbol && other.sequence < record.sequence) clear_entry(other_id, record.sequence);
  }
  if (record.sequence > get_state(update.instrument_id).sequence) apply_update(record);
}

// The version repeats, so a reader can validate a copy that is partly repaired. Its checksum is then wrong.
std::uint64_t TableWriter::repair_entries() noexcept {
  std::uint64_t repaired_count = 0;
  for (std::uint32_t instrument_id = 0; instrument_id < instrument_count_; ++instrument_id) {
    const TableEntry& entry = rows_.get_entry(instrument_id);
    const TableEntry& shared_entry = shared_rows_.get_entry(instrument_id);
    using EntryWords = std::array<std::uint64_t, sizeof(TableEntry) / 8>;
    bool is_intact = std::bit_cast<EntryWords>(shared_entry) == std::bit_cast<EntryWords>(entry);
    detail::visit_user_kinds(rows_.get_stored_kinds(entry.state), [&](std::uint32_t kind_index) {
      is_intact &= shared_rows_.get_value(instrument_id, kind_index) == rows_.get_value(instrument_id, kind_index);
    });
    is_intact &= std::ranges::equal(get_book(instrument_id),
                                    rows_.get_book(shared_rows_.get_entry(instrument_id), entry.state.book_depth));
    if (is_intact) continue;
    log_entry(*log_, entry);
    rewrite_row(instrument_id);
    ++repaired_count;
  }
  return repaired_count;
}

}  // namespace furlong
