#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "furlong/book.hpp"
#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/poll_batch.hpp"
#include "furlong/events.hpp"
#include "furlong/instrument_state.hpp"

namespace furlong {

class PartitionedSubscriber;
class PartitionProvider;
class Recording;
class SegmentProvider;
class SubscriberCore;
class SubscriberWait;
namespace python {
class PythonSubscriber;
template <typename Row>
struct BatchHandler;
}  // namespace python
namespace test_support {
struct PollObserver;
}

enum class WaitStrategy : std::uint8_t { kSpin, kSleep };

struct SubscriberOptions {
  std::string stream;
  std::vector<std::string> symbols;  // With no prefixes either: every instrument. A symbol may be defined later.
  std::string directory;             // Where the host's segment is. Empty: $FURLONG_DIRECTORY, or else /dev/shm.
  std::string name;                  // Shown by `furlong top`. Empty: the program's name.
  std::int64_t max_age_ns = 0;       // 0: the stream's configured max_age.
  // Lag at which a snapshot replaces replay. 0: the larger of 50 ms and 4 max_age, plus a recent pause between polls.
  std::int64_t max_lag_ns = 0;
  bool replay_until_lapped = false;  // For recorders: ignore max_lag_ns.
  WaitStrategy wait_strategy = WaitStrategy::kSpin;
  // For kSleep: the longest sleep, and the shortest time between two wake-ups for updates. 0: a quarter of max_age for
  // the first, and the host chooses the second from its idle CPU time.
  std::int64_t sleep_interval_ns = 0;
  ClockFunction clock = &get_time_ns;  // Replace only in simulations.
  std::vector<std::string> prefixes;   // Also subscribes to every symbol that starts with one of these.
  bool starts_empty = false;           // No symbols and no prefixes then mean no instrument, until subscribe is called.
  // Delivers on_change instead of on_update, so that a slow program stays live. Off, because the program no longer sees
  // each trade; turn it on if its callbacks cannot follow a burst (journal/conflation.md).
  bool conflate = false;
  // The updates after this position precede the first snapshot, which includes them, and are not fresh. Those that the
  // ring no longer has are a gap. A zero epoch: start at the snapshot.
  ReaderPosition start_after;
  // For a subscriber of every instrument that keeps its own state: saves a third of an update's cost, by not applying
  // it to the subscriber's table. Off, because queries of an instrument other than get_fresh_trading_status are then
  // empty except between a snapshot and the next update (journal/update-spans.md).
  bool updates_only = false;
  // Instead of start_after: a position for each partition, as from Subscriber::get_resume_positions.
  std::vector<ReaderPosition> start_after_partitions;
  // From open_recording in recording.hpp. Its updates precede those of the ring in the same way, and polls read its
  // files until then. It needs a stream of one partition, or the name STREAM+INDEX.
  std::shared_ptr<const Recording> recording;
};

// Reads one stream from this host's segment. It has no thread and no socket, and the writer never waits for it.
// Use each Subscriber from one thread at a time. If the stream has several partitions, it reads those that its
// subscription needs, and makes the host receive them. The stream name STREAM+INDEX selects one partition alone.
class Subscriber {
 public:
  // A segment that does not exist yet is not an error: the subscriber is stale until it appears. Throws
  // std::invalid_argument for bad options, and std::runtime_error for a segment that it cannot read.
  explicit Subscriber(const SubscriberOptions& options);
  Subscriber(const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider);
  Subscriber(std::unique_ptr<PartitionProvider> provider, const SubscriberOptions& options);
  Subscriber(Subscriber&&) noexcept;
  Subscriber& operator=(Subscriber&&) noexcept;
  ~Subscriber();

  // Delivers a bounded batch of events and returns the number of updates in it. Never blocks. `handler` defines any of
  //   on_update(const Update&, const Delivery&), on_gap(const Gap&), on_snapshot(const Snapshot&), on_status(Status),
  //   on_event_end(), which follows the last subscribed update of each feed event, and
  //   on_partition_status(std::uint32_t partition, Status), which precedes the on_status that it causes.
  // Instead of on_update it may define on_updates(const UpdateSpan&), which takes several at a time.
  // The state includes an update's whole feed event when its callback runs. A callback may query the subscriber;
  // polling it throws std::logic_error. If a callback throws, the next poll continues with the event after it. If an
  // update expires before its callback returns, or the state before the next poll or wait, on_status follows with
  // kStale. If kLive had not been reported yet, that call repeats the last status, kStale or kBlind.
  //
  // With `conflate`, it reads every pending update first, and then calls on_change(const InstrumentState&, const
  // Change&) for changed instruments, oldest change first, for about 20 us. It returns the number of those calls.
  // Fields that are not valid are empty in that state. A change that expires before its callback returns is repeated
  // once the subscriber is live. Throws std::invalid_argument if `handler` has only the other mode's callback.
  template <typename Handler>
  std::size_t poll(Handler&& handler);
  // Polls until it has delivered what was pending at the call, for a program that polls from a timer or an event loop.
  template <typename Handler>
  std::size_t poll_pending(Handler&& handler) {
    return poll_pending_while(handler, [] { return true; });
  }
  // Whether a poll would read or deliver anything now.
  [[nodiscard]] bool has_work() const noexcept;
  // How long a program that does not use wait may block before its next poll: sleep_interval_ns, or 0 if events are
  // waiting to be delivered.
  [[nodiscard]] std::int64_t get_poll_timeout_ns() const noexcept;

  // Returns when poll has work (new slots or a status change) or after timeout_ns, by the configured wait strategy.
  void wait(std::int64_t timeout_ns = 100 * kMillisecondNs) noexcept;

  // These change the subscription, also from a callback, and other instruments stay live. An addition takes effect in a
  // later poll, usually the next or the one after, with a snapshot that lists the added instruments. A prefix
  // of many instruments takes several such snapshots. They throw std::invalid_argument for text that is not 1 to 24
  // bytes, and for a subscriber of every instrument.
  InstrumentHandle subscribe(std::string_view symbol);
  void subscribe_prefix(std::string_view prefix);
  // False from the last snapshot of the additions on.
  [[nodiscard]] bool has_pending_additions() const noexcept;
  // False if the argument was not subscribed as such. An instrument stays while any symbol or prefix selects it. A
  // removed one has no state, and keeps its handle. After a call from on_update, the rest of that batch is still
  // delivered.
  bool unsubscribe(std::string_view symbol);
  bool unsubscribe_prefix(std::string_view prefix);
  // The subscribed symbols without a definition, which includes those whose first snapshot is still to come.
  [[nodiscard]] std::vector<std::string> get_undefined_symbols() const;

  // These read the clock. They are empty unless the value is exact and within max_age at the time of the call, and the
  // instrument's last feed event has ended.
  [[nodiscard]] std::optional<Quote> get_fresh_quote(InstrumentHandle instrument) const noexcept {
    const InstrumentState* state = find_fresh_state(instrument, kQuoteValid);
    return state != nullptr ? std::optional(state->quote) : std::nullopt;
  }
  [[nodiscard]] std::optional<Trade> get_fresh_trade(InstrumentHandle instrument) const noexcept {
    const InstrumentState* state = find_fresh_state(instrument, kTradeValid);
    return state != nullptr ? std::optional(state->last_trade) : std::nullopt;
  }
  [[nodiscard]] std::optional<std::uint64_t> get_fresh_volume(InstrumentHandle instrument) const noexcept {
    const InstrumentState* state = find_fresh_state(instrument, kVolumeValid);
    return state != nullptr ? std::optional(state->volume) : std::nullopt;
  }
  [[nodiscard]] std::optional<TradingStatus> get_fresh_trading_status(InstrumentHandle instrument) const noexcept {
    const InstrumentState* state = find_fresh_state(instrument, kStatusValid);
    return state != nullptr ? std::optional(state->status) : std::nullopt;
  }
  [[nodiscard]] std::optional<UserValue> get_fresh_user_value(InstrumentHandle instrument,
                                                              std::uint32_t kind_index) const noexcept {
    const InstrumentState* state = find_fresh_state(instrument, kUserValuesValid);
    return state != nullptr ? get_last_user_value(instrument, kind_index) : std::nullopt;
  }
  [[nodiscard]] std::optional<Book> get_fresh_book(InstrumentHandle instrument) const noexcept {
    return make_book(find_fresh_state(instrument, kBookValid) != nullptr ? find_book_row(instrument, true)
                                                                         : std::span<const BookLevel>());
  }
  // With several subscribed partitions: kLive if each is live and, without `conflate`, none has an open event.
  [[nodiscard]] Status get_status() const noexcept;
  // The time on get_time_ns() at which the subscriber becomes stale unless it reads more; or kNeverFreshNs.
  [[nodiscard]] std::int64_t get_fresh_until_ns() const noexcept {
    return partition_index_ == nullptr ? get_position().fresh_until_ns : get_combined_deadline_ns();
  }

  // The state at get_sequence(), of any age. Not for trading decisions.
  [[nodiscard]] InstrumentState get_last_state(InstrumentHandle instrument) const noexcept {
    // One copy and one return statement: a second copy would wait for the store of valid_fields.
    static constexpr InstrumentState kEmpty;
    const auto [batch, handle] = locate_instrument(instrument);
    const InstrumentState& source = has_state(*batch, handle) ? batch->instruments[handle].state : kEmpty;
    InstrumentState state = source;
    state.valid_fields = detail::get_valid_fields(source, batch->feed_gap);
    return state;
  }

  // Of any age and validity. Empty if the kind is not in the last state's user_kinds, or while a snapshot is pending.
  [[nodiscard]] std::optional<UserValue> get_last_user_value(InstrumentHandle instrument,
                                                             std::uint32_t kind_index) const noexcept {
    const auto [batch, handle] = locate_instrument(instrument);
    const detail::UserValueTable* const values = batch->user_values;
    if (values == nullptr || kind_index >= values->get_kind_count() || !has_state(*batch, handle) ||
        (batch->instruments[handle].state.user_kinds >> kind_index & 1U) == 0) {
      return std::nullopt;
    }
    return values->get_value(handle, kind_index);
  }
  // Of any age and validity, and possibly a part of a restatement. Empty without a book, or while a snapshot is
  // pending.
  [[nodiscard]] std::optional<Book> get_last_book(InstrumentHandle instrument) const noexcept {
    return make_book(find_book_row(instrument, false));
  }

  // Empty if `symbol` is not subscribed or, with a subscription to everything or to its prefix, not yet defined.
  [[nodiscard]] std::optional<InstrumentHandle> find_instrument(std::string_view symbol) const noexcept;
  // Valid until the next poll or subscribe. Empty for a handle that this subscriber did not issue.
  [[nodiscard]] std::string_view get_symbol(InstrumentHandle instrument) const noexcept;
  [[nodiscard]] std::uint32_t get_instrument_count() const noexcept {
    return partition_index_ == nullptr ? batch_->instrument_count : partition_index_->instrument_count;
  }

  // Every partition's index is below it. It can change in a poll, such as the first after the host's daemon has
  // started.
  [[nodiscard]] std::uint32_t get_partition_count() const noexcept;
  [[nodiscard]] std::uint32_t get_partition(InstrumentHandle instrument) const noexcept;
  // Reads the clock.
  [[nodiscard]] PartitionState get_partition_state(std::uint32_t partition) const noexcept;

  // The state includes every subscribed update up to this sequence of this epoch. Zero before the first snapshot. With
  // several partitions, these three are of the one that had the latest callback.
  [[nodiscard]] Epoch get_epoch() const noexcept { return batch_->epoch; }
  [[nodiscard]] std::uint64_t get_sequence() const noexcept { return get_position().sequence; }
  // The start_after with which a later subscriber continues: every update up to it has been delivered or reported as a
  // gap. Unlike get_sequence, it does not include the undelivered rest of an event.
  [[nodiscard]] ReaderPosition get_resume_position() const noexcept;
  // The same for start_after_partitions, by partition.
  [[nodiscard]] std::vector<ReaderPosition> get_resume_positions() const;
  [[nodiscard]] bool is_conflating() const noexcept { return batch_->is_conflating; }
  // With `conflate`: queues a subscribed instrument for on_change although it has not changed. A program can thus
  // spread work on many instruments, such as quoting again after kStale, over later polls. If on_change requests an
  // instrument that was just reported, the request waits until the subscriber is live and has read newer data.
  void request_change(InstrumentHandle instrument);
  // With `conflate`: how many instruments are waiting for on_change. With one partition, the next that many calls are
  // for different ones.
  [[nodiscard]] std::size_t get_pending_change_count() const noexcept;
  [[nodiscard]] std::int64_t get_max_age_ns() const noexcept;
  // The time on SubscriberOptions::clock.
  [[nodiscard]] std::int64_t get_time_ns() const noexcept { return batch_->clock(); }
  // Why the subscriber is not live, or lacks the state of an instrument, for logs. Otherwise empty.
  [[nodiscard]] std::string describe_staleness() const;
  // The cause of the current stale period so far or, while live, of the last one: a name such as "feed_silent". Unlike
  // describe_staleness at the start of a period, it includes the evidence that came later.
  [[nodiscard]] std::string_view get_stale_cause() const noexcept;

 private:
  friend class SubscriberWait;
  friend class python::PythonSubscriber;
  template <typename Row>
  friend struct python::BatchHandler;
  friend struct test_support::PollObserver;

  // Ends a poll, also one whose callback threw.
  struct PollFinisher {
    void operator()(Subscriber* subscriber) const noexcept {
      subscriber->batch_->is_polling = false;
      if (subscriber->batch_->is_delivering_change) [[unlikely]]
        subscriber->finish_change();
    }
  };

  // These advance to the first and the next step of a poll, and fill *batch_ for it.
  [[nodiscard]] detail::PollStep start_poll() noexcept;
  [[nodiscard]] detail::PollStep advance_poll() noexcept;

  [[nodiscard]] detail::PollStep start_partitioned_poll() noexcept;
  [[nodiscard]] detail::PollStep select_batch(detail::PollStep step) noexcept;
  void attach_segments();
  void adopt_partition_rule();
  // Null if the partition is not subscribed.
  [[nodiscard]] SubscriberCore* find_core(std::uint32_t partition) const noexcept;
  [[nodiscard]] std::int64_t get_combined_deadline_ns() const noexcept;

  template <typename Handler, typename Condition>
  std::size_t poll_pending_while(Handler& handler, Condition condition);
  [[nodiscard]] detail::PendingWork get_pending_work() const noexcept;
  // Follows a poll that returned delivered_count. False if no work remains.
  [[nodiscard]] bool update_pending_work(detail::PendingWork& work, std::size_t delivered_count) const noexcept;

  // In on_next_partition: this poll gives that partition no turn, and poll_pending does not wait for it. False, without
  // an effect, if an earlier poll_pending has left its work in the same way.
  [[nodiscard]] bool skip_partition_turn() noexcept;
  void finish_change() noexcept;
  // For a client that hands events to the program after the poll: they expired before the program was done with them.
  // Bit i of `partitions` selects partition i.
  void report_expiry(std::uint64_t partitions) noexcept;
  void repeat_changes(std::span<const InstrumentHandle> instruments) noexcept;
  // For a client that waits in slices: sleep_interval_ns keeps updates from ending a sleep before this time.
  [[nodiscard]] std::int64_t get_earliest_wake_ns() const noexcept;

  [[noreturn]] void throw_wrong_callback() const;
  [[noreturn]] static void throw_nested_poll();

  template <typename Handler>
  std::size_t deliver_updates(Handler& handler);
  template <typename Handler>
  std::size_t deliver_spans(Handler& handler);
  template <typename Handler>
  void deliver_past_update(Handler& handler);
  template <typename Handler>
  void deliver_status(Handler& handler, detail::PollStep step);
  // Calls `deliver`, and then on_event_end if is_event_end.
  template <typename Handler, typename Deliver>
  static void deliver_with_event_end(detail::PollBatch& batch, Handler& handler, bool is_event_end, Deliver deliver);

  // Every query of what an update changes goes through one of these. Only has_state makes the states exact.
  [[nodiscard]] const detail::PollBatch& get_position() const noexcept {
    batch_->advance_position();
    return *batch_;
  }
  [[nodiscard]] static bool has_state(detail::PollBatch& batch, std::uint32_t handle,
                                      bool needs_only_status = false) noexcept {
    batch.apply_delivered_updates();
    return handle < batch.instrument_count && (batch.has_states || needs_only_status) &&
           (batch.followed_words == nullptr || (batch.followed_words[handle / 64] >> (handle % 64) & 1U) != 0);
  }

  // The batch of the instrument's partition, and its handle there. A handle that was not issued stays out of range.
  [[nodiscard]] std::pair<detail::PollBatch*, std::uint32_t> locate_instrument(
      InstrumentHandle instrument) const noexcept {
    if (partition_index_ == nullptr || instrument.index >= partition_index_->instrument_count) [[likely]]
      return {batch_, instrument.index};
    const detail::HandleLocation location = partition_index_->locations[instrument.index];
    return {partition_index_->batches[location.partition], location.handle};
  }
  [[nodiscard]] std::span<const BookLevel> find_book_row(InstrumentHandle instrument,
                                                         bool must_be_whole) const noexcept {
    const auto [batch, handle] = locate_instrument(instrument);
    if (batch->user_values == nullptr || !has_state(*batch, handle)) return {};
    const std::span row = batch->user_values->get_books().get_row(handle, batch->instruments[handle].state.book_depth);
    const bool is_whole = !row.empty() && std::bit_cast<detail::BookHeader>(row[0]).missing_level_count == 0;
    return is_whole || !must_be_whole ? row : std::span<const BookLevel>();
  }
  [[nodiscard]] static std::optional<Book> make_book(std::span<const BookLevel> row) noexcept {
    std::optional<Book> book;
    if (!row.empty()) detail::load_book(row, book.emplace());
    return book;
  }
  [[nodiscard]] const InstrumentState* find_fresh_state(InstrumentHandle instrument,
                                                        std::uint8_t field) const noexcept {
    const auto [batch, handle] = locate_instrument(instrument);
    if (!has_state(*batch, handle, field == kStatusValid)) return nullptr;
    const InstrumentState& state = batch->instruments[handle].state;
    const std::uint8_t required = field | detail::kRequiredFields;
    if ((detail::get_valid_fields(state, batch->feed_gap) & required) != required) return nullptr;
    if (batch->is_in_open_event(state.sequence)) return nullptr;
    return batch->clock() <= batch->fresh_until_ns ? &state : nullptr;
  }

  std::unique_ptr<PartitionProvider> partition_provider_;  // Null if the stream cannot have partitions.
  // Exactly one of these two is set: the second from when the stream has had several partitions.
  std::unique_ptr<SubscriberCore> core_;
  std::unique_ptr<PartitionedSubscriber> partitions_;
  detail::PollBatch* batch_ = nullptr;                       // Of core_, or of the partition of the latest step.
  const detail::PartitionIndex* partition_index_ = nullptr;  // Of partitions_.
  bool is_status_due_ = false;                               // on_partition_status has thrown before on_status.
  bool reports_next_partition_ = false;
};

// Subscriber::wait for several subscribers of one thread. Poll each of them afterwards. It spins unless all have
// kSleep. False if none has work after timeout_ns.
bool wait_for_any(std::span<Subscriber* const> subscribers, std::int64_t timeout_ns = 100 * kMillisecondNs) noexcept;

template <typename Handler>
std::size_t Subscriber::poll(Handler&& handler) {
  static_assert(detail::is_valid_handler<Handler>(),
                "handler must define at least one callback, and each with the documented parameters");
  static_assert(!detail::HandlesUpdates<Handler> || !detail::HandlesSpans<Handler>,
                "handler must not define both on_update and on_updates");
  if constexpr ((detail::HandlesUpdates<Handler> || detail::HandlesSpans<Handler>) != detail::HandlesChanges<Handler>) {
    if (batch_->is_conflating != detail::HandlesChanges<Handler>) throw_wrong_callback();
  }
  if (std::exchange(batch_->is_polling, true)) throw_nested_poll();
  const std::unique_ptr<Subscriber, PollFinisher> finishes_on_exit(this);
  if constexpr (detail::HandlesPartitionStatus<Handler>) {
    if (is_status_due_) [[unlikely]]
      deliver_status(handler, detail::PollStep::kCombinedStatus);
  }
  std::size_t update_count = 0;
  for (detail::PollStep step = start_poll();; step = advance_poll()) {
    switch (step) {
      case detail::PollStep::kUpdates:
        if constexpr (detail::HandlesSpans<Handler>) {
          update_count += deliver_spans(handler);
        } else {
          update_count += deliver_updates(handler);
        }
        break;
      case detail::PollStep::kPastUpdate:
        ++update_count;
        deliver_past_update(handler);
        break;
      case detail::PollStep::kEventEnd:
        if constexpr (detail::HandlesEventEnds<Handler>) handler.on_event_end();
        break;
      case detail::PollStep::kChange:
        ++update_count;
        if constexpr (detail::HandlesChanges<Handler>) {
          batch_->change.partition = batch_->partition;
          handler.on_change(std::as_const(batch_->changed_state), std::as_const(batch_->change));
        }
        break;
      case detail::PollStep::kGap:
        batch_->gap.partition = batch_->partition;
        if constexpr (detail::HandlesGaps<Handler>) handler.on_gap(std::as_const(batch_->gap));
        break;
      case detail::PollStep::kSnapshot:
        batch_->snapshot.partition = batch_->partition;
        if constexpr (detail::HandlesSnapshots<Handler>) handler.on_snapshot(std::as_const(batch_->snapshot));
        break;
      case detail::PollStep::kStatus:
      case detail::PollStep::kPartitionStatus:
      case detail::PollStep::kCombinedStatus:
        deliver_status(handler, step);
        break;
      case detail::PollStep::kNextPartition:
        if constexpr (detail::HandlesNextPartition<Handler>) handler.on_next_partition(batch_->partition);
        break;
      case detail::PollStep::kDone:
        return update_count;
    }
  }
}

template <typename Handler, typename Condition>
std::size_t Subscriber::poll_pending_while(Handler& handler, Condition condition) {
  detail::PendingWork work = get_pending_work();
  for (std::size_t total_count = 0;;) {
    const std::size_t delivered_count = poll(handler);
    total_count += delivered_count;
    if (!condition() || !update_pending_work(work, delivered_count)) return total_count;
  }
}

// Updates are applied after their callbacks, or at the first query of a state, so that a callback that needs only its
// update does not wait for the instruments' states.
template <typename Handler>
std::size_t Subscriber::deliver_updates(Handler& handler) {
  detail::PollBatch& batch = *batch_;
  const detail::PendingUpdate* const begin = batch.updates.data() + batch.delivered_count;
  const detail::PendingUpdate* const end = batch.updates.data() + batch.end_update_index;
  const bool is_all_valid = batch.is_all_valid && !batch.has_open_event();
  const bool can_validity_change = !is_all_valid && batch.can_validity_change();
  const detail::DeadlineRule deadline_rule = batch.deadline_rule;
  Delivery delivery{.epoch = batch.epoch, .clock = batch.clock, .partition = batch.partition};
  const DeliveredUpdate* next_update = batch.translated_updates != nullptr ? batch.translated_updates : begin;
  for (const detail::PendingUpdate& pending : std::span(begin, end)) {
    const DeliveredUpdate& delivered = *next_update++;
    batch.current_update = &pending;
    delivery.sequence = pending.sequence;
    delivery.instrument = delivered.instrument;
    delivery.fresh_until_ns = deadline_rule.get_deadline(pending.origin_time_ns);
    delivery.is_event_end = detail::ends_event(pending);
    if (!is_all_valid && (can_validity_change ? batch.is_invalid_after(pending)
                                              : batch.invalid_handles.contains(pending.instrument.index)))
      delivery.fresh_until_ns = kNeverFreshNs;
    deliver_with_event_end(batch, handler, delivery.is_event_end, [&] {
      if constexpr (detail::HandlesUpdates<Handler>) handler.on_update(delivered.update, std::as_const(delivery));
    });
  }
  return static_cast<std::size_t>(end - begin);
}

// No update of a kUpdates step expires before the first one, unless that has expired already.
template <typename Handler>
std::size_t Subscriber::deliver_spans(Handler& handler) {
  detail::PollBatch& batch = *batch_;
  batch.extend_step_to_event_end();
  const std::span updates(batch.updates.data() + batch.delivered_count, batch.updates.data() + batch.end_update_index);
  for (DeliveredUpdate& update : updates) update.is_event_end = detail::ends_event(update);
  const bool is_uniform = batch.is_all_valid && !batch.has_open_event() && batch.is_real_time;
  const std::span<const DeliveredUpdate> delivered(
      batch.translated_updates != nullptr ? batch.translated_updates : updates.data(), updates.size());
  DeliveredUpdate* const end = updates.data() + updates.size();
  for (DeliveredUpdate* begin = updates.data(); begin != end;) {
    const auto [span_end, can_be_fresh] = batch.take_span(begin, end, is_uniform);
    const std::int64_t origin_time_ns = (batch.is_real_time ? updates.front() : *begin).origin_time_ns;
    const UpdateSpan span{
        delivered.subspan(static_cast<std::size_t>(begin - updates.data()), static_cast<std::size_t>(span_end - begin)),
        batch.epoch, can_be_fresh ? batch.deadline_rule.get_deadline(origin_time_ns) : kNeverFreshNs, batch.clock,
        batch.partition};
    deliver_with_event_end(batch, handler, span.updates.back().is_event_end, [&] { handler.on_updates(span); });
    begin = span_end;
  }
  return updates.size();
}

template <typename Handler>
void Subscriber::deliver_past_update(Handler& handler) {
  batch_->past_delivery.partition = batch_->partition;
  const Delivery& delivery = batch_->past_delivery;
  if constexpr (detail::HandlesUpdates<Handler>) handler.on_update(std::as_const(batch_->past_update), delivery);
  if constexpr (detail::HandlesSpans<Handler>) {
    const DeliveredUpdate update{batch_->past_update, delivery.sequence, 0, delivery.instrument, delivery.is_event_end};
    handler.on_updates(
        UpdateSpan{{&update, 1}, delivery.epoch, delivery.fresh_until_ns, delivery.clock, delivery.partition});
  }
}

template <typename Handler>
void Subscriber::deliver_status(Handler& handler, detail::PollStep step) {
  if constexpr (detail::HandlesPartitionStatus<Handler>) {
    is_status_due_ = step == detail::PollStep::kStatus;
    if (step != detail::PollStep::kCombinedStatus)
      handler.on_partition_status(std::uint32_t{batch_->partition}, Status{batch_->status});
    is_status_due_ = false;
  }
  if constexpr (detail::HandlesStatus<Handler>) {
    if (step != detail::PollStep::kPartitionStatus)
      handler.on_status(Status{partition_index_ == nullptr ? batch_->status : partition_index_->status});
  }
}

template <typename Handler, typename Deliver>
void Subscriber::deliver_with_event_end(detail::PollBatch& batch, Handler& handler, bool is_event_end,
                                        Deliver deliver) {
  // If `deliver` throws, the next poll makes the call.
  if constexpr (detail::HandlesEventEnds<Handler>) batch.is_event_end_due = is_event_end;
  deliver();
  if constexpr (detail::HandlesEventEnds<Handler>) {
    if (std::exchange(batch.is_event_end_due, false)) handler.on_event_end();
  }
}

}  // namespace furlong
