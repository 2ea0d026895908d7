#include "protocol/publisher/unpublished_fields.hpp"

#include <bit>
#include <utility>

namespace furlong {
namespace {

constexpr std::uint32_t kMinIdleReadCount = 3;
constexpr std::uint32_t kMaxReadCount = 16;  // Longer than a handler that restates once a second needs.

// Without a valid definition, the other fields may be those of another symbol.
InstrumentState resolve_validity(InstrumentState entry, const StreamPosition& position) noexcept {
  entry.valid_fields = detail::get_valid_fields(entry, position.feed_gap);
  if (!entry.has_valid(kDefinitionValid)) entry.valid_fields = 0;
  // A trade summary also states the last trade.
  if (!entry.has_valid(kTradeValid) && entry.last_trade.price != kNoPrice) entry.valid_fields &= ~kVolumeValid;
  if (!entry.has_valid(kUserValuesValid)) entry.user_kinds = 0;
  return entry;
}

InstrumentState read_published_entry(const SegmentWriter& writer, std::uint32_t instrument_id) noexcept {
  const StreamState& segment = writer.get_state();
  return instrument_id < segment.instrument_count ? resolve_validity(writer.get_entry(instrument_id), segment)
                                                  : InstrumentState{};
}

// The validity bits that only `entry` has. Both are results of resolve_validity.
std::uint8_t find_extra_fields(const InstrumentState& entry, const InstrumentState& other) noexcept {
  if (entry.symbol != other.symbol) return entry.valid_fields;
  return (entry.valid_fields & ~other.valid_fields) |
         ((entry.user_kinds & ~other.user_kinds) != 0 ? kUserValuesValid : 0);
}

std::uint8_t get_stated_fields(UpdateKind kind) noexcept {
  if (is_user_kind(kind)) return kUserValuesValid;
  if (kind == UpdateKind::kQuote) return kQuoteValid;
  if (kind == UpdateKind::kTrade) return kTradeValid;
  if (kind == UpdateKind::kStatus) return kStatusValid;
  if (kind == UpdateKind::kTradeSummary) return kTradeValid | kVolumeValid;
  return kind == UpdateKind::kDefinition ? kDefinitionValid : 0;
}

void add_fields(std::vector<std::uint8_t>& fields_by_id, std::uint32_t instrument_id, std::uint8_t fields) noexcept {
  if (fields == 0) return;
  if (instrument_id >= fields_by_id.size()) fields_by_id.resize(instrument_id + std::size_t{1});
  fields_by_id[instrument_id] |= fields;
}

bool has_earlier_gap(const StateTable& table, const SegmentWriter& writer) noexcept {
  return table.get_position().complete_from < writer.get_state().complete_from;
}

}  // namespace

void UnpublishedFields::mark_restatement(const Update& update, const SegmentWriter& writer, bool is_covered) noexcept {
  std::uint8_t fields = get_stated_fields(update.kind);
  if (is_covered && !is_user_kind(update.kind))
    fields &= ~read_published_entry(writer, update.instrument_id).valid_fields;
  add_fields(marks_, update.instrument_id, fields);
}

void UnpublishedFields::clear() noexcept {
  marks_.clear();
  comparison_ = {};
  watched_id_.reset();
  idle_read_count_ = 0;
}

// A stream without the definition may also have dropped the instrument's later updates.
std::uint8_t UnpublishedFields::get_marked_fields(std::uint32_t instrument_id) const noexcept {
  const std::uint8_t fields = instrument_id < marks_.size() ? marks_[instrument_id] : 0;
  return (fields & kDefinitionValid) != 0 ? kAllFieldsValid : fields;
}

void UnpublishedFields::find_pending_fields(const RetainedFeed& feed, std::uint64_t first_index) noexcept {
  pending_fields_.clear();
  for (std::uint64_t index = first_index; index != feed.get_indexes().end; ++index) {
    const RetainedFeed::Entry& entry = feed.get_entry(index);
    if (entry.is_restated()) continue;
    const Update& update = entry.update;
    const bool is_listing = update.kind == UpdateKind::kDefinition && (update.flags & kRefreshFlag) == 0;
    add_fields(pending_fields_, update.instrument_id, is_listing ? kAllFieldsValid : get_stated_fields(update.kind));
  }
}

bool UnpublishedFields::has_more_valid_fields(const StateTable& table, SegmentWriter& writer) const noexcept {
  const StreamState& segment = writer.get_state();
  const std::span<const InstrumentState> entries = table.get_entries();
  writer.flush_table();
  return std::ranges::any_of(std::views::iota(0U, entries.size()), [&](std::uint32_t index) {
    const InstrumentState published = index < segment.instrument_count ? writer.get_entry(index) : InstrumentState{};
    // An entry drops the updates that precede its symbol.
    const bool has_symbol = published.is_defined != 0 || get_pending_fields(index) == kAllFieldsValid;
    const unsigned pending_fields = has_symbol ? get_pending_fields(index) : 0U;
    return (detail::get_valid_fields(entries[index], table.get_position().feed_gap) &
            ~detail::get_valid_fields(published, segment.feed_gap) & ~pending_fields) != 0;
  });
}

void UnpublishedFields::compare_tables(const StateTable& table, SegmentWriter& writer, bool is_covered,
                                       std::uint64_t restatement_count) noexcept {
  writer.flush_table();
  const std::span<const InstrumentState> entries = table.get_entries();
  const bool counts_all_fields = has_earlier_gap(table, writer);
  comparison_ = {table.get_position().complete_from, writer.get_state().complete_from};
  std::optional<std::uint32_t> last_id;
  bool is_watched_id_unpublished = false;
  for (std::uint32_t index = 0; index < std::max(entries.size(), writer.get_state().instrument_count); ++index) {
    const InstrumentState own =
        index < entries.size() ? resolve_validity(entries[index], table.get_position()) : InstrumentState{};
    const InstrumentState published = read_published_entry(writer, index);
    const std::uint8_t extra_fields = find_extra_fields(own, published);
    const std::uint8_t marked_fields = extra_fields & get_marked_fields(index);
    if (is_covered && index < marks_.size()) marks_[index] = marked_fields;
    const std::uint8_t fields = (counts_all_fields ? extra_fields : marked_fields) & ~get_pending_fields(index);
    comparison_.own_count += std::popcount(fields);
    comparison_.segment_count += std::popcount(find_extra_fields(published, own));
    comparison_.definition_lead += (published.valid_fields & kDefinitionValid) - (own.valid_fields & kDefinitionValid);
    if (fields == 0) continue;
    last_id = index;
    is_watched_id_unpublished = is_watched_id_unpublished || index == watched_id_;
  }
  if (is_covered && std::ranges::count(marks_, 0) == std::ssize(marks_)) marks_.clear();
  if (!is_watched_id_unpublished) {
    watched_id_ = last_id;
    read_count_ = 0;
  }
  if (std::exchange(restatement_count_, restatement_count) != restatement_count) idle_read_count_ = 0;
  ++read_count_;
  idle_read_count_ = last_id ? idle_read_count_ + 1 : 0;
  comparison_.is_lasting =
      last_id && (counts_all_fields || idle_read_count_ >= kMinIdleReadCount || read_count_ >= kMaxReadCount);
}

UnpublishedFields::Comparison UnpublishedFields::get_comparison(const StateTable& table,
                                                                const SegmentWriter& writer) const noexcept {
  const bool is_current = comparison_.own_complete_from == table.get_position().complete_from &&
                          comparison_.segment_complete_from == writer.get_state().complete_from;
  return is_current ? comparison_ : Comparison{};
}

void UnpublishedFields::restate_fields(const StateTable& table, SegmentWriter& writer,
                                       const std::function<void(const Update&)>& visit_update) const noexcept {
  const bool counts_all_fields = has_earlier_gap(table, writer);
  const auto restate_field = [&](Update update) {
    update.flags |= kRefreshFlag;
    update.reserved = kRestatementStep;
    visit_update(update);
  };
  writer.flush_table();
  for (std::uint32_t index = 0; index < table.get_entries().size(); ++index) {
    const InstrumentState own = resolve_validity(table.get_entries()[index], table.get_position());
    const InstrumentState published = read_published_entry(writer, index);
    if (published.valid_fields != 0 && published.symbol != own.symbol) continue;
    const unsigned fields =
        find_extra_fields(own, published) & (counts_all_fields ? kAllFieldsValid : get_marked_fields(index));
    // The table has no source time of a definition or a status.
    if ((fields & kDefinitionValid) != 0) restate_field(make_definition(index, 0, own.symbol));
    if ((fields & kStatusValid) != 0) restate_field(make_status(index, 0, own.status));
    if ((fields & kQuoteValid) != 0) restate_field(make_quote(index, own.quote_time_ns, own.quote));
    if ((fields & kVolumeValid) != 0) {
      restate_field(make_trade_summary(index, own.trade_time_ns, {own.last_trade, own.volume}));
    } else if ((fields & kTradeValid) != 0) {
      restate_field(make_trade(index, own.trade_time_ns, own.last_trade));
    }
    if ((fields & kUserValuesValid) == 0) continue;
    detail::visit_user_kinds(own.user_kinds & ~published.user_kinds, [&](std::uint32_t kind_index) {
      const UserValue value = table.get_user_values().get_value(index, kind_index);
      restate_field(make_user_update(index, value.source_time_ns, kind_index, value.payload));
    });
  }
}

}  // namespace furlong
