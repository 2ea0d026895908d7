#include "feed/files/recorder.hpp"

#include <algorithm>
#include <utility>

#include "client/batch_reader.hpp"
#include "feed/files/trade_filter.hpp"
#include "metrics/stale_reason.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {

namespace {

constexpr UpdateKind kComparisonMarker{255};  // Only in the queue, as a block of its own.

SubscriberOptions set_start(SubscriberOptions options, const std::optional<PartEnd>& previous_end) {
  options.start_after = previous_end ? previous_end->symbols.get_position() : ReaderPosition{};
  return options;
}

RecordingOptions set_content(RecordingOptions options, const SubscriberOptions& subscription) {
  const bool is_filtered = subscription.starts_empty || !subscription.symbols.empty() || !subscription.prefixes.empty();
  if (is_filtered && options.is_trades_only) throw std::invalid_argument("--trades-only records every symbol");
  options.content = RecordedContent::describe_stream(subscription.stream,
                                                     (is_filtered ? RecordedContent::kSelectedSymbols : 0) |
                                                         (options.is_trades_only ? RecordedContent::kOnlyTrades : 0));
  return options;
}

}  // namespace

Recorder::Recorder(SubscriberOptions subscriber_options, const RecordingOptions& options, FileDescriptor lock)
    : options_(set_content(options, subscriber_options)),
      resumed_(find_previous_end(options_)),
      subscriber_(set_start(std::move(subscriber_options), resumed_)),
      start_time_ns_(subscriber_.get_time_ns()),
      output_(options_, options.read_wall_clock(), std::move(lock), resumed_) {
  if (resumed_) {
    position_ = resumed_->symbols.get_position();
    id_count_ = resumed_->symbols.get_instrument_count();
    append_entry(0, make_freshness_marker(false));  // It tells `furlong events` when this run started.
  }
  const BlockedSignals blocked_signals;
  writing_ = std::async(std::launch::async, &Recorder::write_blocks, this, position_,
                        resumed_ ? std::exchange(resumed_->read_table, nullptr) : nullptr);
}

void Recorder::write_blocks(const ReaderPosition& start_position,
                            const std::function<MarketTable()>& read_resumed_table) try {
  if (read_resumed_table) output_.resume_from(read_resumed_table());
  TradeFilter trades(start_position, [this](const TraceBuffer& entries) { output_.write_block(entries); });
  std::size_t unflushed_count = 0;
  for (TraceBlock block; queue_.pop_block(block);) {
    if (!options_.is_trades_only) {
      if (block.updates.empty()) continue;
      block.updates.front().kind == kComparisonMarker ? write_comparison(block.times_ns.front())
                                                      : output_.write_block(block.get_buffer());
      continue;
    }
    trades.add_entries(block.get_buffer());
    // A block that is far from full comes from the flush timer or from flush(), and a busy stream has neither.
    if (block.updates.size() < kMaxBlockEntryCount / 2 || ++unflushed_count == kMaxUnflushedBlockCount) {
      trades.flush();
      unflushed_count = 0;
    }
  }
  output_.finish();
} catch (...) {
  queue_.close(std::current_exception());
  throw;
}

// The first snapshot of a resumed run needs no entries, unless the earlier run had other symbols.
void Recorder::submit_comparison(const Snapshot& snapshot) {
  compared_table_ = copy_table(snapshot);
  submit_block();
  append_entry(poll_time_ns_, {.kind = kComparisonMarker});
  submit_block();
}

void Recorder::write_comparison(std::int64_t time_ns) {
  const MarketTable table = std::exchange(compared_table_, std::nullopt).value_or(MarketTable());
  TraceBlock block;
  const auto append_to_block = [&](const Update& entry) {
    if (block.updates.size() == kMaxBlockEntryCount) {
      output_.write_block(block.get_buffer());
      block.resize(0);
    }
    block.append(time_ns, entry);
  };
  if (!output_.get_table().has_same_valid_fields(table)) {
    table.emit_snapshot(append_to_block, GapCause::kHostRecovery);
  } else if (output_.get_table().get_position() != table.get_position()) {
    append_to_block(make_position_marker(kPositionMarker, table.get_position()));
  }
  if (!block.updates.empty()) output_.write_block(block.get_buffer());
}

std::size_t Recorder::poll() {
  read_clock();
  const std::size_t update_count = subscriber_.poll(*this);
  adopt_deadline(subscriber_.get_fresh_until_ns());
  // A recording cannot name the instruments of an open event, so it is stale as a whole until the event ends.
  if (is_inside_event_ || get_fresh_until_ns() >= poll_time_ns_) record_freshness(!is_inside_event_, poll_time_ns_);
  totals_.update_count += update_count;
  if (poll_time_ns_ >= next_flush_ns_) {
    // After a crash, the next run continues there, however long ago the last subscribed update was.
    if (totals_.snapshot_count != 0 && !gap_cause_ && !is_inside_event_ && !queue_.has_backlog())
      record_position(subscriber_.get_resume_position());
    // The queue's limit counts blocks, so while the writing thread is behind it gets only full ones.
    queue_.has_backlog() ? options_.report_liveness() : submit_block();  // Even an empty one reports a write error.
  }
  if (poll_time_ns_ >= next_slew_ns_) slew_clock();
  return update_count;
}

// A recorder that was paused learns only now that it has been stale since its deadline.
void Recorder::read_clock() {
  // In a file, a later time would end the event.
  if (is_inside_event_) record_freshness(false, last_entry_time_ns_);
  const std::int64_t now_ns = subscriber_.get_time_ns();
  poll_time_ns_ = std::max(poll_time_ns_, now_ns - start_time_ns_);
  max_deadline_ns_ = now_ns + get_allowed_age_ns(subscriber_.get_max_age_ns());
  if (get_fresh_until_ns() < poll_time_ns_)
    record_freshness(false, std::max(get_fresh_until_ns(), last_entry_time_ns_));
}

// A poll can last for any time, so what it delivers can be newer than the last clock reading. Its deadline shows that.
inline void Recorder::adopt_deadline(std::int64_t deadline_ns) {
  if (deadline_ns > max_deadline_ns_) read_clock();
  deadline_ns_ = deadline_ns;
}

// The subscriber's clock drifts from the wall clock by seconds a day. A step would distort the intervals of a replay.
void Recorder::slew_clock() {
  const std::int64_t recorded_time_ns = output_.get_start_time_ns() + (subscriber_.get_time_ns() - start_time_ns_);
  start_time_ns_ += std::clamp(recorded_time_ns - options_.read_wall_clock(), -kMaxSlewStepNs, kMaxSlewStepNs);
  next_slew_ns_ = poll_time_ns_ + kSlewIntervalNs;
}

void Recorder::flush() {
  submit_block();
  if (options_.is_trades_only) submit_block();  // This empty one flushes the filter.
  submit_block();  // The writing thread takes this empty one after it has written the others.
  queue_.wait_until_empty();
}

void Recorder::finish() {
  // The next run continues there, however long ago the last subscribed update was.
  if (totals_.snapshot_count != 0) record_position({subscriber_.get_epoch(), subscriber_.get_sequence()});
  if (totals_.snapshot_count != 0)
    append_entry(poll_time_ns_, make_freshness_marker(is_live_, is_live_ ? "" : get_stale_cause()));
  flush();
  queue_.close();
  writing_.get();
}

inline void Recorder::append_entry(std::int64_t time_ns, const Update& entry) {
  if (block_.updates.size() == kMaxBlockEntryCount) submit_full_block();
  block_.append(time_ns, entry);
  last_entry_time_ns_ = time_ns;
}

// A part, a killed recorder's file and a running one end at any block, so an unfinished event moves to the next block.
// One that fills a block is open, and the recording is stale.
void Recorder::submit_full_block() {
  const std::size_t end_index = is_inside_event_ && event_index_ != 0 ? event_index_ : block_.updates.size();
  TraceBlock event;
  for (std::size_t index = end_index; index < block_.updates.size(); ++index)
    event.append(block_.times_ns[index], block_.updates[index]);
  block_.resize(end_index);
  submit_block();
  for (std::size_t index = 0; index < event.updates.size(); ++index)
    block_.append(event.times_ns[index], event.updates[index]);
}

void Recorder::submit_block() {
  options_.report_liveness();
  while (!queue_.wait_for_space(kFlushIntervalNs)) options_.report_liveness();
  static_cast<void>(queue_.push_block(block_));  // Only an error, which this throws, closes the queue early.
  block_.resize(0);
  block_.reserve(kMaxBlockEntryCount);
  event_index_ = 0;
  next_flush_ns_ = poll_time_ns_ + kFlushIntervalNs;
}

// The reader is at `position`, which differs from the last entry's after unsubscribed updates or a change of epoch.
inline void Recorder::record_position(const ReaderPosition& position) {
  if (std::exchange(position_, position) != position)
    append_entry(poll_time_ns_, make_position_marker(kPositionMarker, position));
}

void Recorder::on_update(const Update& update, const Delivery& delivery) {
  // The whole event originated before this reading, so its entries get one time.
  if (!is_inside_event_ && !delivery.is_event_end) read_clock();
  adopt_deadline(subscriber_.get_fresh_until_ns());  // `delivery` has no deadline for an invalid instrument.
  if (!std::exchange(is_inside_event_, true)) event_index_ = block_.updates.size();
  record_position({delivery.epoch, delivery.sequence - 1});
  ++position_.sequence;
  append_entry(poll_time_ns_, update);
  Update& entry = block_.updates.back();
  entry.instrument_id = get_recorded_id(delivery.instrument);
  // A recording lacks the unsubscribed updates, which can have the end of the event or of its message.
  if (delivery.is_event_end) {
    end_event(entry);
  } else if ((entry.flags & kRefreshFlag) == 0 || !detail::continues_event(entry)) {
    continue_event(entry);
  }
  if (resumed_) [[unlikely]]
    resumed_->symbols.apply_symbols(entry);
}

std::uint32_t Recorder::choose_id(InstrumentHandle instrument) {
  const std::optional<Symbol> symbol = resumed_ ? Symbol::parse(subscriber_.get_symbol(instrument)) : std::nullopt;
  const std::optional<std::uint32_t> resumed_id = symbol ? resumed_->symbols.find_id(*symbol) : std::nullopt;
  return resumed_id ? *resumed_id : id_count_++;
}

void Recorder::assign_ids() {
  while (recorded_ids_.size() < subscriber_.get_instrument_count())
    recorded_ids_.push_back(choose_id({static_cast<std::uint32_t>(recorded_ids_.size())}));
}

std::uint32_t& Recorder::get_recorded_id(InstrumentHandle instrument) {
  assign_ids();
  return recorded_ids_[instrument.index];
}

// Records the one definition that the gap has skipped, because a feed can rename thousands of instruments at once, and
// a recorded snapshot has the whole table. False if the new symbol is not subscribed.
bool Recorder::record_symbol_change(const Snapshot& snapshot) {
  const std::span instruments = snapshot.changed_instruments;
  const auto is_defined = [&](InstrumentHandle handle) { return subscriber_.get_last_state(handle).is_defined != 0; };
  if (instruments.size() > 2 || std::ranges::count_if(instruments, is_defined) != 1) return false;
  const InstrumentHandle instrument = *std::ranges::find_if(instruments, is_defined);
  // The symbol takes the id of the one that it replaces, or else an unused one. Its own former id is then unused.
  if (const auto replaced = std::ranges::find_if_not(instruments, is_defined); replaced != instruments.end()) {
    std::swap(get_recorded_id(instrument), get_recorded_id(*replaced));
  } else {
    if (!unused_id_) unused_id_ = id_count_++;
    std::swap(get_recorded_id(instrument), *unused_id_);
  }
  const InstrumentState state = subscriber_.get_last_state(instrument);
  Update definition = make_definition(0, 0, state.symbol);
  definition.flags |= get_unknown_field_flags(static_cast<std::uint8_t>(~state.valid_fields));
  on_update(definition, {.epoch = snapshot.epoch,
                         .sequence = snapshot.sequence,
                         .instrument = instrument,
                         .is_event_end = !snapshot.is_inside_event});
  is_inside_event_ = snapshot.is_inside_event;
  return true;
}

void Recorder::on_gap(const Gap& gap) {
  if (gap.is_part_of_snapshot()) return;
  ++totals_.gap_count;
  if (is_inside_event_) record_freshness(false, last_entry_time_ns_);
  is_inside_event_ = false;
  record_position({gap.epoch, gap.first_sequence - 1});
  if (gap.cause != GapCause::kFeedGap) {
    gap_cause_ = gap.cause;
    is_gap_one_definition_ =
        gap.cause == GapCause::kSymbolChange && gap.first_sequence == gap.last_sequence && !resumed_;
  } else {
    read_clock();
    ++position_.sequence;
    const std::uint64_t missing_count = gap.feed_gap.next_sequence - gap.feed_gap.first_missing_sequence;
    append_entry(poll_time_ns_, make_feed_gap(0, std::clamp<std::uint64_t>(missing_count, 1, kMaxRecordedGapSize)));
  }
}

void Recorder::on_snapshot(const Snapshot& snapshot) {
  if (options_.check_snapshot) options_.check_snapshot();
  read_clock();
  is_inside_event_ = snapshot.is_inside_event;
  if (is_inside_event_) record_freshness(false, poll_time_ns_);
  if (std::exchange(is_gap_one_definition_, false) && record_symbol_change(snapshot)) {
    gap_cause_.reset();
    return;
  }
  const bool is_first = totals_.snapshot_count++ == 0;
  if (!is_first && !gap_cause_ && snapshot.changed_instruments.empty()) return;
  if (resumed_ && !gap_cause_) {
    assign_ids();  // Only resumed_ has those of the earlier run.
    options_.is_trades_only ? record_position({snapshot.epoch, snapshot.sequence}) : submit_comparison(snapshot);
    position_ = {snapshot.epoch, snapshot.sequence};
    return resumed_.reset();
  }
  if (resumed_) {
    resumed_.reset();
    recorded_ids_.clear();
    id_count_ = 0;
  } else if (is_first) {
    append_entry(poll_time_ns_, make_freshness_marker(false));
  }
  position_ = {snapshot.epoch, snapshot.sequence};
  const auto append_snapshot_entry = [&](Update entry) {
    if (entry.kind == kSnapshotBeginMarker && snapshot.is_inside_event) entry.flags = kUnconfirmedSnapshotFlag;
    append_entry(poll_time_ns_, entry);
  };
  copy_table(snapshot).emit_snapshot(append_snapshot_entry, std::exchange(gap_cause_, std::nullopt));
}

MarketTable Recorder::copy_table(const Snapshot& snapshot) {
  MarketTable table;
  table.reserve_instruments(subscriber_.get_instrument_count());
  if (snapshot.follows_feed_gap) table.apply_entry(make_feed_gap(0));
  table.set_positions({snapshot.epoch, snapshot.sequence}, snapshot.feed_position);
  for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
    const InstrumentState state = subscriber_.get_last_state({index});
    const std::uint32_t instrument_id = get_recorded_id({index});
    table.set_state(instrument_id, state);
    detail::visit_user_kinds(state.user_kinds, [&](std::uint32_t kind_index) {
      table.set_user_value(instrument_id, kind_index,
                           subscriber_.get_last_user_value({index}, kind_index).value_or(UserValue{}));
    });
    if (state.book_depth != 0) table.set_book(instrument_id, subscriber_.get_last_book({index}).value());
  }
  return table;
}

void Recorder::on_status(Status status) {
  if (status == Status::kLive) return;
  read_clock();
  record_freshness(false, poll_time_ns_);
  is_stale_reported_ = true;
}

void Recorder::record_freshness(bool is_live, std::int64_t time_ns) {
  if (std::exchange(is_live_, is_live) == is_live) return;
  append_entry(time_ns, make_freshness_marker(is_live, is_live ? get_stale_cause() : ""));
  is_stale_reported_ = false;
  was_live_ |= is_live;
}

// The subscriber reports no status if its deadline passed between two polls and the second one renewed it.
std::string_view Recorder::get_stale_cause() const noexcept {
  if (is_stale_reported_) return subscriber_.get_stale_cause();
  return was_live_ ? get_name(StaleReason::kNotPolling) : "";
}

std::int64_t Recorder::get_fresh_until_ns() const noexcept {
  return std::max(deadline_ns_, start_time_ns_ - 1) - start_time_ns_;
}

}  // namespace furlong
