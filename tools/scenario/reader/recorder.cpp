#include "scenario/reader/recorder.hpp"

#include <tuple>

#include "scenario/reader/process_probes.hpp"

namespace furlong::scenario {
namespace {

constexpr std::int64_t kLocalLateLimitNs = 50 * kMicrosecondNs;
constexpr std::int64_t kRemoteLateLimitNs = 200 * kMicrosecondNs;
constexpr std::int64_t kMaxLagForTimingEachNs = 3 * kMicrosecondNs;
constexpr std::int64_t kQueriesPerMaxAge = 50;
constexpr std::uint32_t kMaxOrderErrorCount = 100;
constexpr std::size_t kStatePrefetchDistance = 48;

// The validity of a defined instrument that no feed gap has affected.
std::uint8_t get_complete_fields(const InstrumentState& state) {
  return kDefinitionValid | kStatusValid | kVolumeValid | (state.quote_time_ns != 0 ? kQuoteValid : 0) |
         (state.last_trade.price != kNoPrice ? kTradeValid : 0) | (state.book_depth != 0 ? kBookValid : 0);
}

}  // namespace

Recorder::Recorder(PartitionView view, RecordWriter<ReaderHeader>& records, ScheduledTimes& scheduled_times,
                   std::int64_t checkpoint_interval_ns, bool samples_delivery_times)
    : view_(std::move(view)),
      records_(records),
      header_(records.get_header()),
      scheduled_times_(scheduled_times),
      freshness_(records),
      checkpoint_interval_ns_(checkpoint_interval_ns),
      delivery_times_(samples_delivery_times),
      clock_offset_ns_(load_word(header_.clock_offset_ns)),
      last_poll_end_ns_(read_clock_ns()),
      previous_poll_ns_(last_poll_end_ns_) {}

void Recorder::begin_poll(std::uint32_t min_query_count) {
  clock_offset_ns_ = load_word(header_.clock_offset_ns);
  delay_per_update_ns_ = load_word(header_.delay_per_update_ns);
  late_limit_ns_ = load_word(header_.is_remote) != 0 ? kRemoteLateLimitNs : kLocalLateLimitNs;
  pending_limit_ = delay_per_update_ns_ > 0 ? 1 : kMaxPendingCount;
  const std::uint32_t query_count = std::max(min_query_count, last_poll_end_ns_ >= next_query_ns_ ? 1U : 0U);
  for (std::uint32_t index = 0; index < query_count; ++index) {
    const std::int64_t now_ns = read_clock_ns();
    freshness_.query(view_, now_ns);
    ++header_.fresh_query_count;
    next_query_ns_ = now_ns + query_interval_ns_;
  }
  has_state_event_ = false;
}

void Recorder::finish_poll(std::uint64_t data_path_allocation_count) {
  record_deadline();
  if (view_.get_epoch() > epoch_) append_continuation(view_.get_epoch());
  // A subscriber starts stale without a callback, and its time to blind counts from its first poll.
  if (!has_status_record_) append_status(Status::kStale);
  const EventTime time = time_pending_deliveries();
  header_.data_path_allocation_count += data_path_allocation_count;

  previous_poll_ns_ = last_poll_end_ns_;
  last_poll_end_ns_ = time.time_ns;
  store_open_checkpoint({time.time_ns, previous_poll_ns_});
  if (time.time_ns >= next_checkpoint_ns_) append_periodic_records(time.time_ns);
}

void Recorder::finish() {
  if (subscriber_.is_conflating() && epoch_ != Epoch{}) {
    changes_.reserve(view_.get_instrument_count());
    if (subscriber_.get_pending_change_count() == 0) changes_.append_all(view_.get_sequence());
  }
  delivery_times_.append_to(records_);
  freshness_.flush();
  records_.append(MemoryRecord{read_clock_ns(), read_own_memory_bytes()});
  append_state({time_pending_deliveries(), StateReason::kFinal, view_.get_epoch(), view_.get_sequence()}, {});
}

// The latency of a change is the age of its last update.
void Recorder::on_change(const InstrumentState& state, const Change& change) {
  record_deadline();
  if (change.epoch > epoch_) append_continuation(change.epoch);
  std::int64_t now_ns = read_clock_ns();
  update_count_ += change.update_count;
  // last_sequence_ is that of the last snapshot or feed gap, after which feed_offset_ applies.
  if (change.update_count != 0 && !change.includes_snapshot && change.sequence > last_sequence_) {
    const std::int64_t time_ns = scheduled_times_.get_time_ns(change.sequence + feed_offset_);
    header_.latencies[static_cast<std::size_t>(time_ns & kBurstBit)].record(now_ns - time_ns, 1);
  }
  const std::uint64_t sequence = view_.get_sequence();
  const std::uint64_t allocation_count = get_allocation_count();
  const bool is_sampled =
      changes_.add_change(state, change, sequence, now_ns, hash_last_book(change.instrument, state));
  if (get_allocation_count() != allocation_count) has_state_event_ = true;
  for (const std::int64_t end_ns = now_ns + delay_per_update_ns_; now_ns < end_ns;) now_ns = read_clock_ns();
  if (is_sampled && change.is_fresh()) {
    records_.append(FreshAnswerRecord{.time_ns = now_ns,
                                      .fresh_until_ns = change.fresh_until_ns - clock_offset_ns_,
                                      .sequence = sequence,
                                      .source = FreshSource::kLiveStatus});
  }
}

void Recorder::on_gap(const Gap& gap) {
  record_deadline();
  if (gap.is_part_of_snapshot()) return;  // The snapshot has the validity of each field.
  const EventTime time = time_pending_deliveries();
  freshness_.flush();
  records_.append(GapRecord{time, gap, get_totals()});
  if (gap.cause != GapCause::kFeedGap) return;
  last_sequence_ = gap.last_sequence;
  changes_.restart_counts(gap.last_sequence, true);
  feed_offset_ = gap.feed_gap.next_sequence - 1 - gap.last_sequence;
  append_state({time, StateReason::kFeedGap, gap.epoch, gap.last_sequence}, {});
}

void Recorder::on_snapshot(const Snapshot& snapshot) {
  record_deadline();
  const EventTime time = time_pending_deliveries();
  freshness_.flush();
  epoch_ = snapshot.epoch;
  last_sequence_ = snapshot.sequence;
  changes_.restart_counts(snapshot.sequence, false);
  feed_offset_ = snapshot.feed_position.next_sequence - 1 - snapshot.sequence;
  max_age_ns_ = subscriber_.get_max_age_ns();
  query_interval_ns_ = max_age_ns_ / kQueriesPerMaxAge;
  store_word(header_.epoch_counter, static_cast<std::int64_t>(epoch_.counter));
  append_state({time, StateReason::kSnapshot, snapshot.epoch, snapshot.sequence, snapshot.feed_position},
               snapshot.changed_instruments);
}

void Recorder::append_continuation(const Epoch& epoch) {
  const EventTime time = time_pending_deliveries();
  records_.append(ContinuationRecord{time, epoch, last_sequence_, get_totals()});
  epoch_ = epoch;
  store_word(header_.epoch_counter, static_cast<std::int64_t>(epoch_.counter));
}

void Recorder::on_status(Status status) {
  const EventTime time = time_pending_deliveries();
  const std::int64_t previous_status_ns = std::exchange(status_time_ns_, time.time_ns);
  const std::int64_t deadline_ns = std::exchange(fresh_until_ns_, kNeverFreshNs);
  if (std::exchange(status_, status) != status) return append_status(status);
  records_.append(RepeatedStatusRecord{time, status, previous_status_ns,
                                       deadline_ns == kNeverFreshNs ? deadline_ns : deadline_ns - clock_offset_ns_});
}

void Recorder::append_status(Status status) {
  has_status_record_ = true;
  records_.append(StatusRecord{time_pending_deliveries(), status});
  store_word(header_.status, static_cast<std::int64_t>(status));
}

void Recorder::sample_book(InstrumentHandle instrument) {
  const std::int64_t now_ns = read_clock_ns();
  if (const std::optional<Book> book = subscriber_.get_fresh_book(instrument)) {
    records_.append(FreshAnswerRecord{now_ns, kNeverFreshNs, subscriber_.get_sequence(),
                                      hash_book(instrument.index, *book), instrument.index, FreshSource::kBook});
  }
}

std::uint64_t Recorder::hash_last_book(InstrumentHandle instrument, const InstrumentState& state) const noexcept {
  if (!state.has_valid(kBookValid)) return 0;
  const std::optional<Book> book = subscriber_.get_last_book(instrument);
  return book ? hash_book(instrument.index, *book) : 0;
}

void Recorder::end_batch() {
  const PendingDelivery& delivery = pending_[pending_count_ - 1];
  std::int64_t now_ns = time_pending_deliveries().time_ns;
  if (delay_per_update_ns_ <= 0) return;
  for (const std::int64_t end_ns = now_ns + delay_per_update_ns_; now_ns < end_ns;) now_ns = read_clock_ns();
  if (Delivery{.fresh_until_ns = delivery.fresh_until_ns}.is_fresh()) {
    freshness_.observe_delivery(delivery.sequence, delivery.scheduled_time_ns, now_ns,
                                delivery.fresh_until_ns - clock_offset_ns_);
  }
}

EventTime Recorder::time_pending_deliveries() {
  const std::int64_t now_ns = read_clock_ns();
  if (pending_count_ == 0) return {now_ns, previous_poll_ns_};
  const std::span pending = std::span(pending_).first(pending_count_);
  pending_count_ = 0;
  update_count_ += pending.size();
  find_scheduled_time(pending.front());
  find_scheduled_time(pending.back());
  freshness_.observe_next_update(pending.front().scheduled_time_ns);
  sample_freshness(pending.front(), now_ns);
  if (const PendingDelivery& first = pending.front(); first.fresh_until_ns > 0 && first.sequence % 16 == 0) {
    header_.added_age.record(first.scheduled_time_ns + max_age_ns_ - (first.fresh_until_ns - clock_offset_ns_));
  }
  // Scheduled times do not decrease. A reader with a backlog has one bucket for a whole batch, so the cost of the
  // histogram does not limit the highest rate.
  const auto get_bucket_key = [&](const PendingDelivery& delivery) {
    return std::tuple(Histogram::get_bucket_index(now_ns - delivery.scheduled_time_ns),
                      delivery.scheduled_time_ns & kBurstBit, now_ns - delivery.scheduled_time_ns > late_limit_ns_,
                      now_ns + clock_offset_ns_ <= delivery.fresh_until_ns);
  };
  if (!is_timing_each_ && pending.size() == kMaxPendingCount &&
      get_bucket_key(pending.front()) == get_bucket_key(pending.back())) {
    record_latency(pending.front(), now_ns, pending.size());
  } else {
    for (PendingDelivery& delivery : pending) find_scheduled_time(delivery);
    for (std::size_t index = 0; index < pending.size(); ++index) {
      record_latency(pending[index], is_timing_each_ ? callback_times_ns_[index] : now_ns, 1);
    }
  }
  for (std::size_t index = 0; delivery_times_.is_enabled() && index < pending.size(); ++index) {
    const std::uint64_t feed_count = pending[index].sequence + feed_offset_;
    delivery_times_.record_time(feed_count, feed_count, is_timing_each_ ? callback_times_ns_[index] : now_ns);
  }
  is_timing_each_ = now_ns - pending.back().scheduled_time_ns < kMaxLagForTimingEachNs;
  return {now_ns, previous_poll_ns_};
}

inline void Recorder::record_latency(const PendingDelivery& delivery, std::int64_t now_ns,
                                     std::uint64_t count) noexcept {
  const std::int64_t latency_ns = now_ns - delivery.scheduled_time_ns;
  header_.latencies[static_cast<std::size_t>(delivery.scheduled_time_ns & kBurstBit)].record(latency_ns, count);
  if (latency_ns <= late_limit_ns_) return;
  if (now_ns + clock_offset_ns_ <= delivery.fresh_until_ns) header_.late_fresh_count += count;
  sample_freshness(delivery, now_ns);
}

void Recorder::sample_freshness(const PendingDelivery& delivery, std::int64_t now_ns) noexcept {
  // The callback ran between the end of the previous poll and now_ns.
  if (delivery.fresh_until_ns < last_poll_end_ns_ + clock_offset_ns_) return;
  const std::int64_t fresh_until_ns = delivery.fresh_until_ns - clock_offset_ns_;
  freshness_.observe_delivery(delivery.sequence, delivery.scheduled_time_ns, std::min(now_ns, fresh_until_ns),
                              fresh_until_ns);
}

void Recorder::store_open_checkpoint(const EventTime& time) {
  const std::int64_t index = header_.open_checkpoint_index ^ 1;
  const std::uint64_t sequence = view_.get_sequence();
  header_.open_checkpoints[static_cast<std::size_t>(index)] = {time, view_.get_epoch(), sequence, get_totals()};
  store_word(header_.open_checkpoint_index, index);
  store_word(header_.feed_count, static_cast<std::int64_t>(sequence + feed_offset_));
}

void Recorder::append_periodic_records(std::int64_t now_ns) {
  next_checkpoint_ns_ = now_ns + checkpoint_interval_ns_;
  freshness_.flush();
  append_some_symbols();
  records_.append(header_.open_checkpoints[static_cast<std::size_t>(header_.open_checkpoint_index)]);
  if (now_ns < next_memory_sample_ns_) return;
  next_memory_sample_ns_ = now_ns + kSecondNs;
  records_.append(MemoryRecord{now_ns, read_own_memory_bytes()});
}

void Recorder::append_order_error(const OrderErrorRecord& error) {
  if (++order_error_count_ <= kMaxOrderErrorCount) records_.append(error);
}

bool Recorder::append_some_symbols() {
  std::array<Symbol, 256> symbols{};
  const SymbolsRecord record{recorded_symbol_count_};
  std::size_t count = 0;
  while (count < symbols.size() && recorded_symbol_count_ < view_.get_instrument_count()) {
    symbols[count++] =
        Symbol::parse(subscriber_.get_symbol(view_.get_handle(recorded_symbol_count_++))).value_or(Symbol{});
  }
  if (count != 0) records_.append(record, std::span<const Symbol>(symbols).first(count));
  return count != 0;
}

void Recorder::append_state(StateRecord record, std::span<const InstrumentHandle> changed_instruments) {
  has_state_event_ = true;
  while (append_some_symbols()) {
  }
  record.totals = get_totals();
  record.handle_count = view_.get_instrument_count();
  const std::size_t bitmap_size = record.get_bitmap_size();
  state_tail_.assign(bitmap_size + record.handle_count, 0);
  for (const InstrumentHandle handle : changed_instruments) state_tail_.at(handle.index / 8) |= 1U << handle.index % 8;
  std::uint8_t* const flags = state_tail_.data() + bitmap_size;
  std::uint64_t digest = 0;
  std::uint32_t incomplete_fields = 0;
  const std::uint32_t handle_count = record.handle_count;
  // A symbol is stored in the second cache line of its instrument. Only the prefetches rely on that.
  const auto first_symbol_address =
      reinterpret_cast<std::uintptr_t>(subscriber_.get_symbol(view_.get_handle(0)).data());
  for (std::uint32_t index = 0; index < handle_count; ++index) {
    const std::uintptr_t later_address =
        first_symbol_address + (index + kStatePrefetchDistance) * sizeof(detail::SubscribedInstrument);
    __builtin_prefetch(reinterpret_cast<const void*>(later_address - 64));
    __builtin_prefetch(reinterpret_cast<const void*>(later_address));
    const InstrumentState state = subscriber_.get_last_state(view_.get_handle(index));
    digest += hash_state(index, state, state.valid_fields) + hash_last_book({index}, state);
    flags[index] = state.valid_fields | (state.is_defined != 0 ? kIsDefinedFlag : 0);
    incomplete_fields |= state.valid_fields ^ get_complete_fields(state);
  }
  record.state_digest = digest;
  record.has_flag_list = incomplete_fields != 0 ? 1 : 0;
  if (record.has_flag_list == 0) state_tail_.resize(bitmap_size);
  records_.append(record, std::span<const std::uint8_t>(state_tail_));
}

}  // namespace furlong::scenario
