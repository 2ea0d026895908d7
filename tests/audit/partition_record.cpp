#include "partition_record.hpp"

#include <utility>

namespace audit {
namespace {

// In updates. A callback may query the subscriber, whose state then includes the update.
constexpr std::uint64_t kCallbackQueryInterval = 16'381;
constexpr std::uint64_t kLatencyInterval = 61;

void update_copy(furlong::InstrumentState& copy, const furlong::Update& update) {
  if (update.kind == furlong::UpdateKind::kQuote) {
    copy.quote = update.quote;
  } else if (update.kind == furlong::UpdateKind::kTrade) {
    copy.last_trade = update.trade;
    copy.volume += update.trade.size;
  } else if (update.kind == furlong::UpdateKind::kStatus) {
    copy.status = update.status;
  } else if (update.kind == furlong::UpdateKind::kTradeSummary) {
    copy.last_trade = update.trade_summary.last_trade;
    copy.volume = update.trade_summary.volume;
  }
}

}  // namespace

PartitionRecord::PartitionRecord(const Options& options, const furlong::Subscriber& subscriber,
                                 InstrumentIndex& instruments, std::uint32_t partition, const std::string& path)
    : options_(options),
      subscriber_(subscriber),
      instruments_(instruments),
      partition_(partition),
      validity_(count_subscribed(options.workload, options.stride)),
      copies_(validity_.size()),
      is_selected_(validity_.size(), !options.changes_subscription),
      is_followed_(is_selected_) {
  file_.exceptions(std::ios::failbit | std::ios::badbit);
  file_.open(path, std::ios::binary);
}

void PartitionRecord::add_update(furlong::Update update, const furlong::Delivery& delivery) {
  record_deadline();
  note_continuation(delivery.epoch);
  if (delivery.epoch != epoch_ || delivery.sequence <= sequence_) ++totals_.disorder_count;
  sequence_ = delivery.sequence;
  ++totals_.update_count;
  if (has_partitions()) {
    if (update.instrument_id % options_.symbol_roots.size() != partition_) {
      add_contradiction(Contradiction::kWrongPartition);
    }
    update.instrument_id /= options_.symbol_roots.size();
  }
  const std::uint32_t row = find_row(delivery.instrument);
  totals_.update_digest += hash_update(update, delivery.sequence, row * options_.stride);
  if (delivery.fresh_until_ns != furlong::kNeverFreshNs && (update.flags & furlong::kRefreshFlag) == 0 &&
      delivery.fresh_until_ns - update.source_time_ns > claim_margin_ns_) {
    claim_margin_ns_ = delivery.fresh_until_ns - update.source_time_ns;
    totals_.claim_sequence = delivery.sequence;
    totals_.claim_fresh_until_ns = delivery.fresh_until_ns;
  }
  update_copy(copies_[row].state, update);
  if (furlong::is_book_kind(update.kind)) copies_[row].book_digest = 0;
  if (totals_.update_count % kLatencyInterval == 0 && delivery.fresh_until_ns != furlong::kNeverFreshNs) {
    totals_.latency_ns = furlong::get_time_ns() - delivery.fresh_until_ns + options_.max_age_ns;
  }
  open_event_instrument_ = delivery.is_event_end ? std::nullopt : std::optional(delivery.instrument);
  is_callback_query_due_ |= totals_.update_count % kCallbackQueryInterval == 0;
  // Before the end of an event, the state is ahead of the digest.
  if (delivery.is_event_end && std::exchange(is_callback_query_due_, false)) {
    if (subscriber_.get_sequence() < delivery.sequence) ++totals_.disorder_count;
    next_sample_ns_ = 0;
    take_sample(delivery.instrument);
  }
}

// The checker compares the queries with the feed, so a change has only to agree with the queries.
void PartitionRecord::add_change(const furlong::InstrumentState& state, const furlong::Change& change) {
  record_deadline();
  const furlong::InstrumentState queried = subscriber_.get_last_state(change.instrument);
  totals_.update_digest += hash_state(state, state.valid_fields) - hash_state(queried, queried.valid_fields);
  if (change.sequence > subscriber_.get_sequence()) ++totals_.disorder_count;
  if (change.fresh_until_ns > totals_.claim_fresh_until_ns) {
    totals_.claim_sequence = subscriber_.get_sequence();
    totals_.claim_fresh_until_ns = change.fresh_until_ns;
  }
  copies_[find_row(change.instrument)] = {state};
  if (++totals_.update_count % kCallbackQueryInterval == 0) take_sample(change.instrument);
}

void PartitionRecord::add_gap(const furlong::Gap& gap) {
  record_deadline();
  if (gap.is_part_of_snapshot()) return;  // The snapshot has the validity of each field.
  note_continuation(gap.epoch);
  is_in_gap_ = gap.cause != furlong::GapCause::kFeedGap;
  ReaderRecord record = make_record(RecordType::kGap, gap.epoch, gap.first_sequence);
  query_fresh_values(record);
  record.code = static_cast<std::uint64_t>(gap.cause);
  record.last_sequence = gap.last_sequence;
  record.feed_first_missing_sequence = gap.feed_gap.first_missing_sequence;
  record.feed_next_sequence = gap.feed_gap.next_sequence;
  write_event(record);
}

void PartitionRecord::add_snapshot(const furlong::Snapshot& snapshot) {
  record_deadline();
  // The snapshot of an addition can be the first event of a continued epoch.
  if (options_.changes_subscription && has_snapshot() && !std::exchange(is_in_gap_, false)) {
    note_continuation(snapshot.epoch);
  }
  epoch_ = snapshot.epoch;
  sequence_ = snapshot.sequence;
  std::uint64_t latest_sequence = 0;
  for (const furlong::InstrumentHandle handle : snapshot.changed_instruments) {
    const std::uint32_t row = find_row(handle);
    copies_[row] = {subscriber_.get_last_state(handle)};
    is_followed_[row] = is_selected_[row];
    if (copies_[row].state.sequence <= latest_sequence) continue;
    latest_sequence = copies_[row].state.sequence;
    open_event_instrument_ = handle;
  }
  if (!subscriber_.has_pending_additions()) is_followed_ = is_selected_;
  ReaderRecord record = make_record(RecordType::kSnapshot, snapshot.epoch, snapshot.sequence);
  record.feed_session_id = snapshot.feed_position.session_id;
  record.feed_next_sequence = snapshot.feed_position.next_sequence;
  write_state(record);
  take_sample();
}

void PartitionRecord::add_status(furlong::Status status) {
  // A subscriber that starts before its host's daemon reports kBlind again once it knows the partitions.
  if (std::exchange(reported_status_, status) == status && has_partitions() && !has_snapshot()) return;
  ReaderRecord record{.type = RecordType::kStatus, .time_ns = furlong::get_time_ns()};
  record.code = static_cast<std::uint64_t>(status);
  record.claim_fresh_until_ns = std::exchange(fresh_until_ns_, furlong::kNeverFreshNs);
  write_event(record);
}

void PartitionRecord::add_addition(std::int64_t duration_ns) {
  write_event({.type = RecordType::kAddition, .time_ns = furlong::get_time_ns(), .latency_ns = duration_ns});
}

void PartitionRecord::select_symbols(std::vector<bool> is_selected) {
  is_selected_ = std::move(is_selected);
  bool has_removal = false;
  for (std::size_t row = 0; row < is_selected_.size(); ++row) {
    if (!is_followed_[row] || is_selected_[row]) continue;
    is_followed_[row] = false;
    copies_[row] = {};
    has_removal = true;
  }
  if (has_removal) write_current_state();
}

void PartitionRecord::check_removed_symbols() {
  for (const furlong::InstrumentHandle handle : instruments_.list_handles(partition_)) {
    if (!is_selected_[find_row(handle)] && subscriber_.get_last_state(handle).valid_fields != 0) {
      add_contradiction(Contradiction::kStateAfterRemoval);
    }
  }
}

furlong::PartitionState PartitionRecord::get_state() const {
  if (has_partitions()) return subscriber_.get_partition_state(partition_);
  return {true, subscriber_.get_status(), subscriber_.get_epoch(), subscriber_.get_sequence()};
}

std::int64_t PartitionRecord::get_deadline_ns() const {
  return has_partitions() ? get_state().fresh_until_ns : subscriber_.get_fresh_until_ns();
}

std::uint32_t PartitionRecord::find_row(furlong::InstrumentHandle handle) {
  const InstrumentIndex::Entry entry = instruments_.find_entry(handle);
  if (entry.partition != partition_) add_contradiction(Contradiction::kWrongPartition);
  if (entry.symbol_index >= options_.workload.instrument_count) throw std::runtime_error("a symbol is not the feed's");
  return entry.symbol_index / options_.stride;
}

// A higher epoch without a snapshot continues the numbering, so every later check also covers the change.
void PartitionRecord::note_continuation(const furlong::Epoch& epoch) {
  if (epoch <= epoch_) return;
  epoch_ = epoch;
  write_event({.type = RecordType::kContinuation, .time_ns = furlong::get_time_ns(), .epoch = epoch});
}

ReaderRecord PartitionRecord::make_record(RecordType type, furlong::Epoch epoch, std::uint64_t sequence) const {
  ReaderRecord record = totals_;
  record.type = type;
  record.time_ns = furlong::get_time_ns();
  record.epoch = epoch;
  record.sequence = sequence;
  return record;
}

void PartitionRecord::query_fresh_values(ReaderRecord& record, std::optional<furlong::InstrumentHandle> instrument) {
  const auto& handles = instruments_.list_handles(partition_);
  if (handles.empty()) return;
  // Half of the queries are for the first handles, which are the most active symbols of a subscription.
  const std::size_t count = random_() % 2 == 0 ? handles.size() : std::min<std::size_t>(handles.size(), 16);
  const furlong::InstrumentHandle handle = instrument.value_or(handles[random_() % count]);
  furlong::InstrumentState values;
  const auto store_value = [&](const auto& result, auto& value, std::uint8_t field) {
    if (!result) return;
    value = *result;
    record.fresh_fields |= field;
  };
  store_value(subscriber_.get_fresh_quote(handle), values.quote, furlong::kQuoteValid);
  store_value(subscriber_.get_fresh_trade(handle), values.last_trade, furlong::kTradeValid);
  store_value(subscriber_.get_fresh_volume(handle), values.volume, furlong::kVolumeValid);
  store_value(subscriber_.get_fresh_trading_status(handle), values.status, furlong::kStatusValid);
  const std::optional<furlong::Book> book = subscriber_.get_fresh_book(handle);
  if (book) record.fresh_fields |= furlong::kBookValid;
  record.symbol_index = std::uint64_t{find_row(handle)} * options_.stride;
  record.value_digest = hash_values(values, record.fresh_fields) + (book ? hash_book(*book) : 0);
  if (record.fresh_fields != 0 && subscriber_.get_partition(handle) != partition_) {
    add_contradiction(Contradiction::kWrongPartition);
  }
}

void PartitionRecord::take_sample(std::optional<furlong::InstrumentHandle> instrument) {
  const std::int64_t time_ns = furlong::get_time_ns();
  const furlong::PartitionState state = get_state();
  note_continuation(state.epoch);
  ReaderRecord record = make_record(RecordType::kSample, state.epoch, state.sequence);
  record.time_ns = time_ns;
  record.code = static_cast<std::uint64_t>(state.status);
  if (open_event_instrument_) {  // P9
    instrument = std::exchange(open_event_instrument_, std::nullopt);
    next_sample_ns_ = 0;
  }
  query_fresh_values(record, instrument);
  const bool is_contradictory = record.code != 0 && record.fresh_fields != 0;
  if (record.code != sample_.code || is_contradictory || record.time_ns >= next_sample_ns_) {
    if (record.code != sample_.code) write_pending_sample();
    write_record(record);
    next_sample_ns_ = record.time_ns + options_.max_age_ns;
  } else {
    is_sample_pending_ = true;
  }
  sample_ = record;
}

void PartitionRecord::write_current_state() {
  const furlong::PartitionState state = get_state();
  note_continuation(state.epoch);
  write_state(make_record(RecordType::kState, state.epoch, state.sequence));
}

void PartitionRecord::add_book(ReaderRecord& record, furlong::InstrumentHandle handle, Copy& copy) {
  const std::uint64_t digest = hash_book(subscriber_.get_last_book(handle).value_or(furlong::Book{}));
  record.value_digest += digest;
  record.unreported_change_count += copy.book_digest != 0 && copy.book_digest != digest;
  copy.book_digest = digest;
}

void PartitionRecord::write_state(ReaderRecord record) {
  // get_last_book is empty while a snapshot is pending.
  const bool may_lack_books = record.type == RecordType::kState && get_state().status != furlong::Status::kLive;
  for (std::size_t row = 0; row < validity_.size(); ++row) validity_[row] = is_followed_[row] ? 0 : kUnsubscribed;
  for (const furlong::InstrumentHandle handle : instruments_.list_handles(partition_)) {
    const std::uint32_t row = find_row(handle);
    if (!is_followed_[row]) continue;
    furlong::InstrumentState state = subscriber_.get_last_state(handle);
    if (may_lack_books && state.has_valid(furlong::kBookValid) && !subscriber_.get_last_book(handle)) {
      record.code = kBooksUnavailable;
      state.valid_fields &= ~furlong::kBookValid;
    }
    validity_[row] = state.valid_fields | (state.is_defined != 0 ? kDefinedBit : 0);
    if (state.valid_fields == 0) continue;
    record.value_digest += mix_hash(hash_state(state, state.valid_fields), std::uint64_t{row} * options_.stride);
    const std::uint64_t earlier_count = record.unreported_change_count;
    if (state.has_valid(furlong::kBookValid)) add_book(record, handle, copies_[row]);
    if (hash_values(state, state.valid_fields) != hash_values(copies_[row].state, state.valid_fields)) {
      record.unreported_change_count = earlier_count + 1;
    }
  }
  record.unreported_change_count -=
      std::min<std::uint64_t>(record.unreported_change_count, subscriber_.get_pending_change_count());
  if (std::ranges::count(validity_, get_complete_fields(options_.workload)) != std::ssize(validity_)) {
    record.validity_size = validity_.size();
  }
  write_event(record);
  file_.write(reinterpret_cast<const char*>(validity_.data()), static_cast<std::streamsize>(record.validity_size));
}

void PartitionRecord::write_pending_sample() {
  if (is_sample_pending_) file_.write(reinterpret_cast<const char*>(&sample_), sizeof sample_);
  is_sample_pending_ = false;
}

void PartitionRecord::write_event(const ReaderRecord& record) {
  write_pending_sample();
  write_record(record);
}

void PartitionRecord::write_record(const ReaderRecord& record) {
  file_.write(reinterpret_cast<const char*>(&record), sizeof record);
  is_sample_pending_ = false;
  if (record.type >= RecordType::kStatus) return;
  totals_.claim_fresh_until_ns = furlong::kNeverFreshNs;
  claim_margin_ns_ = furlong::kNeverFreshNs;
}

}  // namespace audit
