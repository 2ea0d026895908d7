#include "segment/table_writer.hpp"

#include <algorithm>
#include <cstring>

namespace furlong {
namespace {

constexpr std::uint32_t kMaxPrefaultedCount = 65'536;

// Stores a field of the private `entry` and the same field of `shared_entry`, and accumulates the checksum's change.
struct EntryStore {
  TableEntry* entry;
  TableEntry* shared_entry;
  std::uint64_t* change;

  template <typename Field>
  [[gnu::always_inline]] void operator()(Field& field, const Field& value) const noexcept {
    const auto offset =
        static_cast<std::size_t>(reinterpret_cast<std::byte*>(&field) - reinterpret_cast<std::byte*>(entry));
    if constexpr (kIsWordSized<Field>) {
      *change ^= fold_words(field, offset / 8) ^ fold_words(value, offset / 8);
    } else {
      const std::uint64_t difference = static_cast<std::uint64_t>(field) ^ static_cast<std::uint64_t>(value);
      *change ^= get_checksum_term(difference << (offset % 8 * 8), offset / 8);
    }
    SharedStore{}(*reinterpret_cast<Field*>(reinterpret_cast<std::byte*>(shared_entry) + offset), value);
    field = value;
  }
};

// Call it before each change. It needs no ordering: a successor verifies the checksum, and can redo an earlier change.
[[gnu::always_inline]] inline void log_entry(ChangeLog& log, const TableEntry& entry) noexcept {
  SharedStore{}(log.entry.state, entry.state);
  SharedStore{}(log.entry.checksum, entry.checksum);
}

// change_fields(store) changes the entry through `store`.
template <typename ChangeFields>
[[gnu::always_inline]] inline void change_entry(TableEntry& entry, TableEntry& shared_entry, std::uint64_t sequence,
                                                ChangeFields change_fields) noexcept {
  std::uint64_t change = get_checksum_term(entry.state.sequence ^ sequence, 0);
  begin_write(shared_entry.state.sequence);
  change_fields(EntryStore{&entry, &shared_entry, &change});
  entry.state.sequence = sequence;
  entry.checksum ^= change;
  SharedStore{}(shared_entry.checksum, entry.checksum);
  end_write(shared_entry.state.sequence, sequence);
}

// The words of an entry that a quote changes if the previous one was valid, apart from the sequence and the checksum.
struct QuoteFields {
  Quote quote;
  std::int64_t time_ns;
};
static_assert(offsetof(InstrumentState, quote_time_ns) == offsetof(InstrumentState, quote) + sizeof(Quote));

[[gnu::always_inline]] inline void store_quote(TableEntry& entry, const QuoteFields& fields,
                                               std::uint64_t checksum) noexcept {
  SharedStore{}(entry.state.quote, fields.quote);
  SharedStore{}(entry.state.quote_time_ns, fields.time_ns);
  SharedStore{}(entry.checksum, checksum);
}

// log_entry and change_entry for only those words. Most updates take this path, which has half the stores.
[[gnu::always_inline]] inline void replace_quote(TableEntry& entry, TableEntry& shared_entry, const Record& record,
                                                 ChangeLog& log) noexcept {
  constexpr std::size_t kWordIndex = offsetof(InstrumentState, quote) / 8;
  const QuoteFields previous{entry.state.quote, entry.state.quote_time_ns};
  const QuoteFields fields{record.update.quote, record.update.source_time_ns};
  const std::uint64_t previous_sequence = entry.state.sequence;
  const std::uint64_t previous_checksum = entry.checksum;
  const std::uint64_t sequence = record.sequence;
  const std::uint64_t checksum = previous_checksum ^ get_checksum_term(previous_sequence ^ sequence, 0) ^
                                 fold_words(previous, kWordIndex) ^ fold_words(fields, kWordIndex);
  entry.state.sequence = sequence;
  entry.state.quote = fields.quote;
  entry.state.quote_time_ns = fields.time_ns;
  entry.checksum = checksum;
  SharedStore{}(log.entry.state.sequence, previous_sequence);
  store_quote(log.entry, previous, previous_checksum);
  begin_write(shared_entry.state.sequence);
  store_quote(shared_entry, fields, checksum);
  end_write(shared_entry.state.sequence, sequence);
}

}  // namespace

TableWriter::TableWriter(const SegmentGeometry& geometry, TableEntry* shared_entries, UserValue* shared_values,
                         ChangeLog* log)
    : user_values_(geometry.max_instruments, static_cast<std::uint32_t>(geometry.user_kind_count)),
      shared_entries_(shared_entries),
      shared_values_(shared_values),
      log_(log) {
  entries_.reserve(geometry.max_instruments);
  // Takes the page faults now, and not during the definitions that open a session.
  entries_.resize(std::min(geometry.max_instruments, kMaxPrefaultedCount));
}

void TableWriter::adopt_entries(std::uint64_t instrument_count) noexcept {
  entries_.assign(shared_entries_, shared_entries_ + instrument_count);
  for (std::uint32_t instrument_id = 0; instrument_id < instrument_count; ++instrument_id) {
    visit_user_values(instrument_id, [&](std::uint32_t kind_index, const UserValue& /*value*/) {
      user_values_.open_row(instrument_id)[kind_index] = get_shared_value(instrument_id, kind_index);
    });
  }
}

bool TableWriter::undo_change(std::uint32_t instrument_id) noexcept {
  TableEntry& entry = entries_[instrument_id];
  const auto load_values = [&](std::uint64_t changed_kind_index) {
    visit_user_values(instrument_id, [&](std::uint32_t kind_index, const UserValue& /*value*/) {
      user_values_.open_row(instrument_id)[kind_index] =
          kind_index == changed_kind_index ? log_->user_value : get_shared_value(instrument_id, kind_index);
    });
    return entry.checksum == (compute_part_checksum(entry.state, instrument_id) ^ fold_user_values(instrument_id));
  };
  // The checksum includes the id, and shows which of the logged parts are of this change.
  const TableEntry& logged = log_->entry;
  if (logged.state.sequence == kWriteInProgress) return false;
  entry.state.sequence = logged.state.sequence;
  entry.state.quote = logged.state.quote;
  entry.state.quote_time_ns = logged.state.quote_time_ns;
  entry.checksum = logged.checksum;
  if (load_values(UINT64_MAX)) return true;
  entry = logged;
  return load_values(UINT64_MAX) || load_values(log_->user_kind_index);
}

void TableWriter::replace_entry(std::uint32_t instrument_id, const InstrumentState& state,
                                const detail::UserValueTable& user_values) noexcept {
  if (instrument_id == entries_.size()) entries_.emplace_back();
  TableEntry& entry = entries_[instrument_id];
  entry.state = state;
  visit_user_values(instrument_id, [&](std::uint32_t kind_index, const UserValue& /*value*/) {
    user_values_.open_row(instrument_id)[kind_index] = user_values.get_value(instrument_id, kind_index);
  });
  entry.checksum = compute_part_checksum(state, instrument_id) ^ fold_user_values(instrument_id);
  store_entry(instrument_id, state.sequence);
}

void TableWriter::clear_entry(std::uint32_t instrument_id, std::uint64_t sequence) noexcept {
  const InstrumentState state{.sequence = sequence};
  log_entry(*log_, entries_[instrument_id]);
  entries_[instrument_id] = {state, compute_part_checksum(state, instrument_id)};
  rewrite_entry(instrument_id);
}

void TableWriter::store_entry(std::uint32_t instrument_id, std::uint64_t version) noexcept {
  InstrumentState state = entries_[instrument_id].state;
  state.sequence = version;
  visit_user_values(instrument_id, [&](std::uint32_t kind_index, const UserValue& value) {
    SharedStore{}(get_shared_value(instrument_id, kind_index), value);
  });
  SharedStore{}(shared_entries_[instrument_id].state, state);
  SharedStore{}(shared_entries_[instrument_id].checksum, entries_[instrument_id].checksum);
}

void TableWriter::rewrite_entry(std::uint32_t instrument_id) noexcept {
  std::uint64_t& version = shared_entries_[instrument_id].state.sequence;
  begin_write(version);
  store_entry(instrument_id, kWriteInProgress);
  end_write(version, entries_[instrument_id].state.sequence);
}

void TableWriter::apply_record(const Record& record, detail::FeedGapMark feed_gap) noexcept {
  const Update& update = record.update;
  const std::uint32_t instrument_id = update.instrument_id;
  TableEntry& entry = entries_[instrument_id];
  const std::uint8_t valid_fields = detail::get_valid_fields(entry.state, feed_gap);
  if (const std::uint64_t index = get_user_kind_index(update.kind); index < user_values_.get_kind_count()) {
    if ((entry.state.user_kinds >> index & 1U) != 0)
      SharedStore{}(log_->user_value, user_values_.get_value(instrument_id, static_cast<std::uint32_t>(index)));
    SharedStore{}(log_->user_kind_index, index);
  }
  log_entry(*log_, entry);
  change_entry(entry, shared_entries_[instrument_id], record.sequence, [&](EntryStore store) {
    *store.change ^= fold_user_values(instrument_id);
    detail::apply_fields(entry.state, update, valid_fields, feed_gap, store);
    if (const std::uint32_t index = get_user_kind_index(update.kind); index < user_values_.get_kind_count()) {
      user_values_.apply_update(instrument_id, update);
      SharedStore{}(get_shared_value(instrument_id, index), user_values_.get_value(instrument_id, index));
    }
    *store.change ^= fold_user_values(instrument_id);
  });
}

std::size_t TableWriter::apply_quotes_and_trades(std::span<const RecordLine> records, std::uint64_t instrument_count,
                                                 detail::FeedGapMark feed_gap) noexcept {
  // Local copies stay in registers across the stores.
  TableEntry* const entries = entries_.data();
  TableEntry* const shared_entries = shared_entries_;
  ChangeLog& log = *log_;
  std::size_t count = 0;
  for (; count != records.size(); ++count) {
    const Update& update = records[count].update;
    if (update.kind > UpdateKind::kTrade || update.instrument_id >= instrument_count) [[unlikely]]
      break;
    TableEntry& entry = entries[update.instrument_id];
    const std::uint8_t valid_fields = detail::get_valid_fields(entry.state, feed_gap);
    if (update.kind == UpdateKind::kQuote && (valid_fields & kQuoteValid) != 0 && entry.state.is_defined != 0)
        [[likely]] {
      replace_quote(entry, shared_entries[update.instrument_id], records[count], log);
      continue;
    }
    log_entry(log, entry);
    change_entry(entry, shared_entries[update.instrument_id], records[count].sequence,
                 [&](EntryStore store) { detail::apply_fields(entry.state, update, valid_fields, feed_gap, store); });
  }
  return count;
}

std::uint64_t TableWriter::fold_user_values(std::uint32_t instrument_id) const noexcept {
  std::uint64_t checksum = 0;
  visit_user_values(instrument_id, [&](std::uint32_t kind_index, const UserValue& value) {
    checksum ^= fold_user_value(value, kind_index);
  });
  return checksum;
}

// The version repeats, so a reader can validate a copy that is partly repaired. Its checksum is then wrong.
std::uint64_t TableWriter::repair_entries(std::uint64_t instrument_count) noexcept {
  std::uint64_t repaired_count = 0;
  for (std::uint32_t instrument_id = 0; instrument_id < instrument_count; ++instrument_id) {
    const TableEntry& shared_entry = shared_entries_[instrument_id];
    bool is_intact = shared_entry.state == entries_[instrument_id].state &&
                     shared_entry.checksum == entries_[instrument_id].checksum;
    visit_user_values(instrument_id, [&](std::uint32_t kind_index, const UserValue& value) {
      is_intact = is_intact && std::memcmp(&get_shared_value(instrument_id, kind_index), &value, sizeof(value)) == 0;
    });
    if (is_intact) continue;
    log_entry(*log_, entries_[instrument_id]);
    rewrite_entry(instrument_id);
    ++repaired_count;
  }
  return repaired_count;
}

}  // namespace furlong
