#include "protocol/racing/racing_writer.hpp"

#include <cstdio>
#include <cstdlib>
#include <thread>

namespace furlong {
namespace {

constexpr std::uint64_t kMaxOwnerLogSize = 1024;        // It stays in the cache.
constexpr std::uint64_t kMaxHelperLogSize = 1U << 18U;  // The longest hidden pause of the owner: 26 ms at 10M/s.
constexpr std::uint32_t kDefinitionPrefetchDistance = 4;
static_assert(kMaxInstrumentLimit < 1U << 24U);  // For a ClaimedRecord.

}  // namespace

void RacingWriter::Slots::store_records(std::uint64_t position, std::span<const ClaimedRecord> records) const noexcept {
  Slot* const slots = &ring_.slots[get_offset(position)];
  const Slot::Lap lap = get_slot_lap(position);
  call_with_widest_vectors([=](auto width) {
    using Line = WordLine<width>;
    const Line mask =
        Line::make({UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX, 0});
    for (std::size_t index = 0; index < records.size(); ++index)
      slots[index].write(position + index, lap, Line::template load<kWordsPerLine>(&records[index]) & mask);
  });
  // Only a listing raises instrument_count.
  const bool has_later_listing = records.front().instrument_count != records.back().instrument_count;
  for (const ClaimedRecord& record : has_later_listing ? records : records.first(1)) {
    if (record.update.kind == UpdateKind::kDefinition && record.update.instrument_id + 1U == record.instrument_count)
      symbols_->add_symbol(record.update.symbol);
  }
}

// A checkpoint trails the owner by less than half a lap, so a lead of a quarter never laps it.
RacingWriter::RacingWriter(SegmentWriter& writer, Counters& counters)
    : writer_(writer),
      counters_(counters),
      update_signal_(writer.get_update_signal()),
      view_(writer),
      symbols_(writer.get_geometry().max_instruments),
      log_(Slots(writer, symbols_),
           {.slot_count = writer.get_geometry().ring_slots,
            .max_claim_size = std::min(kMaxOwnerLogSize / 4, writer.get_geometry().ring_slots / 16),
            .owner_log_size = std::min(kMaxOwnerLogSize, writer.get_geometry().ring_slots / 4),
            .helper_log_size = std::min(kMaxHelperLogSize, writer.get_geometry().ring_slots / 4)}) {
  writer.set_symbol_filter(&symbols_);
  writer.set_overwrite_guard([this](std::uint64_t end_position) {
    while (log_.is_overwrite_unsafe(end_position)) std::this_thread::yield();
  });
}

RacingWriter::~RacingWriter() {
  stop_race();
  writer_.set_overwrite_guard({});
  writer_.set_symbol_filter(nullptr);
}

void RacingWriter::try_start_race(const std::optional<FeedTerms>& feed,
                                  const std::optional<ClockEstimator>& clock) noexcept {
  writer_.commit();  // The table then has every symbol.
  const StreamState& state = writer_.get_state();
  log_.try_open(state.ring_position, [&](ClaimedRecord& last) {
    terms_ = {state, feed, clock};
    clock_bound_end_ns_ = state.clock_bound.valid_until_ns;
    last =
        make_record({{.kind = kHeartbeatRecord}, state.next_sequence, state.origin_time_ns}, 0, state.instrument_count);
    update_feed_time_ns_ = heartbeat_feed_time_ns_ = 0;
  });
}

void RacingWriter::adopt_records() noexcept {
  if (is_racing()) log_.claim_as_owner([](const ClaimedRecord&, Records) { return 0; }, Adopter{this});
}

void RacingWriter::stop_race() noexcept {
  if (!is_racing()) return;
  // The helper goes on while the owner works off a pause.
  constexpr int kMaxRoundCount = 8;
  for (int round_count = 0; round_count < kMaxRoundCount; ++round_count) {
    const std::uint64_t position = log_.get_position();
    adopt_records();
    if (log_.get_position() - position <= kMaxOwnerLogSize) break;
  }
  log_.close(Adopter{this});
}

// The symbol and its validity change only outside a race, so any version of the entry gives the same answer.
bool RacingWriter::is_repeated_definition(const Update& update) const noexcept {
  if (update.kind != UpdateKind::kDefinition || update.instrument_id >= terms_.state.instrument_count ||
      moves_symbol(update))
    return false;
  // A refresh cycle goes by id.
  if (const std::uint32_t later_id = update.instrument_id + kDefinitionPrefetchDistance;
      later_id < terms_.state.instrument_count) {
    view_.prefetch_entry(later_id);
  }
  InstrumentState entry;
  return view_.read_entry(update.instrument_id, entry) && has_valid_symbol(entry, update.symbol, terms_.state.feed_gap);
}

// Such a definition needs no resolution: no id has its symbol, and none has had it.
bool RacingWriter::is_new_listing(const Update& update, std::span<const ClaimedRecord> earlier) const noexcept {
  const auto has_same_symbol = [&](const ClaimedRecord& record) {
    return record.update.kind == UpdateKind::kDefinition && record.update.symbol == update.symbol;
  };
  return update.kind == UpdateKind::kDefinition && SymbolDirectory::has_listing_flags(update) &&
         !symbols_.may_have_symbol(update.symbol) && !symbols_.may_have_symbol({}) &&
         std::ranges::none_of(earlier, has_same_symbol);
}

void RacingWriter::Adopter::operator()(Racer claimant, std::span<const ClaimedRecord> records) const noexcept {
  SegmentWriter& writer = self->writer_;
  if (writer.get_state().ring_position != self->log_.get_position()) [[unlikely]] {
    std::fputs("furlong: internal error: the SegmentWriter appended a record without stop_race\n", stderr);
    std::abort();
  }
  const std::uint64_t first_sequence = writer.get_state().next_sequence;
  const std::int64_t start_feed_time_ns = self->terms_.feed ? self->terms_.feed->min_feed_time_ns : 0;
  while (!records.empty()) {
    const std::uint64_t count = writer.adopt_records(records);
    const ClaimedRecord& last = records[count - 1];
    (is_control(last.update.kind) ? self->heartbeat_feed_time_ns_ : self->update_feed_time_ns_) =
        start_feed_time_ns + get_feed_time_offset_ns(last);
    records = records.subspan(count);
  }
  writer.commit();
  if (claimant == Racer::kHelper)
    self->counters_[Counter::kMirrorThreadUpdates].add(writer.get_state().next_sequence - first_sequence);
}

}  // namespace furlong
