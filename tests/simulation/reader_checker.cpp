#include "simulation/reader_checker.hpp"

#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

namespace furlong::simulation {
namespace {

constexpr std::uint8_t kFreshnessFields = kDefinitionValid | kStatusValid;  // No field is fresh without them.
constexpr std::uint8_t kWriterFlags =
    detail::kMovedSymbolFlag | detail::kUnknownStatusFlag | detail::kUnknownVolumeFlag;
constexpr int kMaxAdditionStepCount = 40;  // In which the reader is live without a backlog.

thread_local std::int64_t reader_time_ns = 0;  // The clock of the reader that is running.

std::int64_t get_reader_time_ns() noexcept { return reader_time_ns; }

void require(bool condition, const char* violation) {
  if (!condition) throw std::runtime_error(violation);
}

TrueState get_valid_values(const Subscriber& subscriber, InstrumentHandle instrument, const InstrumentState& state) {
  TrueState values{.existing_fields = static_cast<std::uint8_t>(state.valid_fields & kBuiltInFields),
                   .status = state.status,
                   .quote = state.quote,
                   .last_trade = state.last_trade,
                   .volume = state.volume};
  values.quote.bid_size %= kSizeAlteration;  // check_agreement judges that.
  for (std::uint32_t index = 0; index < kUserKindCount && state.has_valid(kUserValuesValid); ++index) {
    const std::optional<UserValue> value = subscriber.get_last_user_value(instrument, index);
    if (!value) continue;
    values.existing_fields |= get_user_field(index);
    values.user_values[index] = value->payload.decode<std::int64_t>();
  }
  if (std::optional<Book> book = state.has_valid(kBookValid) ? subscriber.get_last_book(instrument) : std::nullopt) {
    book->source_time_ns = 0;
    values.existing_fields |= kBookField;
    values.book = std::make_shared<const Book>(*book);
  }
  return values;
}

bool is_same_update(Update update, const Update& expected) {
  if (update.kind == UpdateKind::kDefinition) update.flags &= ~kWriterFlags;
  if (update.kind == UpdateKind::kQuote) update.quote.bid_size %= kSizeAlteration;
  update.reserved = 0;
  // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): the feed zeroes unused bytes.
  return std::memcmp(&update, &expected, sizeof(update)) == 0;
}

std::uint8_t get_missing_fields(const TrueState& expected, const TrueState& reported) {
  return expected.is_defined() ? expected.existing_fields & ~expected.optional_fields & ~reported.existing_fields : 0;
}

}  // namespace

template <bool kIsConflating>
struct ReaderChecker::Handler {
  ReaderChecker& checker;

  void on_update(const Update& update, const Delivery& delivery) requires(!kIsConflating) {
    record_deadline();
    checker.on_update(update, delivery);
  }
  void on_change(const InstrumentState& state, const Change& change) requires(kIsConflating) {
    record_deadline();
    checker.on_change(state, change);
  }
  void on_gap(const Gap& gap) {
    record_deadline();
    checker.on_gap(gap);
  }
  void on_snapshot(const Snapshot& snapshot) {
    record_deadline();
    checker.on_snapshot(snapshot);
  }
  void on_status(Status status) { checker.on_status(status); }
  void record_deadline() { checker.order_.record_deadline(checker.subscriber_.get_fresh_until_ns()); }
};

ReaderChecker::ReaderChecker(Truth& truth, const Host& host, Random& random)
    : truth_(truth),
      host_(host),
      random_(random),
      subscriber_(draw_options(), host.make_provider([this] { has_new_segment_ = true; })) {}

SubscriberOptions ReaderChecker::draw_options() {
  SubscriberOptions options{.stream = "simulation", .clock = &get_reader_time_ns};
  options.replay_until_lapped = random_.draw_percent(20);
  options.conflate = truth_.feed.get_fault_kinds().contains(FaultKind::kConflation) && !options.replay_until_lapped &&
                     random_.draw_percent(60);
  const bool is_filtered = random_.draw_percent(50);
  changes_subscription_ = is_filtered && truth_.feed.get_fault_kinds().contains(FaultKind::kChangingSubscriptions);
  for (std::uint32_t index = 0; index < truth_.feed.get_symbol_count(); ++index) {
    is_bound_.push_back(false);
    is_subscribed_.push_back(!is_filtered || index == 1 || random_.draw_percent(20));
    if (is_filtered && is_subscribed_.back()) options.symbols.push_back(get_symbol(index));
  }
  return options;
}

std::size_t ReaderChecker::poll_subscriber() {
  const std::size_t update_count =
      subscriber_.is_conflating() ? subscriber_.poll(Handler<true>{*this}) : subscriber_.poll(Handler<false>{*this});
  order_.record_deadline(subscriber_.get_fresh_until_ns());
  return update_count;
}

void ReaderChecker::change_subscription() {
  const std::uint32_t index = random_.draw_index(is_subscribed_.size());
  if (is_subscribed_[index] || added_symbols_.erase(index) != 0) {
    require(subscriber_.unsubscribe(get_symbol(index)), "unsubscribe did not find a subscribed symbol");
    is_subscribed_[index] = false;
    changed_symbols_.erase(index);
  } else {
    subscriber_.subscribe(get_symbol(index));
    added_symbols_.insert(index);
    is_bound_[index] = false;
    addition_step_count_ = 0;
  }
}

void ReaderChecker::finish_addition(InstrumentHandle instrument) {
  if (added_symbols_.empty()) return;
  const std::uint32_t index = get_symbol_index(instrument);
  if (added_symbols_.erase(index) != 0) is_subscribed_[index] = true;
}

std::uint32_t ReaderChecker::get_symbol_index(InstrumentHandle instrument) const {
  return std::stoul(std::string(subscriber_.get_symbol(instrument).substr(1)));
}

TrueState ReaderChecker::get_reported_state(std::uint32_t symbol_index) const {
  const auto instrument = subscriber_.find_instrument(get_symbol(symbol_index));
  return instrument ? get_valid_values(subscriber_, *instrument, subscriber_.get_last_state(*instrument)) : TrueState{};
}

std::string ReaderChecker::describe_staleness() const {
  reader_time_ns = host_.get_local_time_ns(true_ns_);
  return subscriber_.describe_staleness();
}

bool ReaderChecker::follows_wrong_run() const {
  const FeedModel& feed = truth_.feed;
  // Messages without updates also take a host beyond the feed.
  const bool is_ahead = host_.get_position().get_feed_position().next_sequence > feed.get_run().get_next_sequence();
  return std::ranges::any_of(candidates_, [&](const Cursor& cursor) {
    const bool is_other_run = cursor.run_index != feed.get_run_index() && (candidates_.size() == 1 || !is_live_);
    return is_other_run && (cursor.index != 0 || is_ahead) &&
           feed.get_run(cursor.run_index).get_session_start_ns() >= feed.get_run().get_session_start_ns();
  });
}

const FeedEntry& ReaderChecker::get_next_entry(const Cursor& cursor) const {
  const FeedRun& run = truth_.feed.get_run(cursor.run_index);
  require(cursor.index < run.get_size(), "P1: a sequence beyond the feed");
  return run.get_entry(cursor.index);
}

void ReaderChecker::set_feed_position(const FeedPosition& position) {
  session_id_ = position.session_id;
  candidates_ = truth_.feed.find_cursors(position);
  require(!candidates_.empty(), "P1: a feed position that never existed");
  const StreamPosition& table = host_.get_position();
  const bool is_gap_end =
      table.feed_gap.sequence + 1 == next_sequence_ && table.coverage.complete_from == position.next_sequence;
  gap_end_position_ = is_gap_end ? std::optional(position) : std::nullopt;
}

void ReaderChecker::add_candidates(const FeedPosition& position) {
  for (const Cursor& cursor : truth_.feed.find_cursors(position)) {
    const auto next = std::ranges::lower_bound(candidates_, cursor.run_index, {}, &Cursor::run_index);
    if (next == candidates_.end() || next->run_index != cursor.run_index) candidates_.insert(next, cursor);
  }
}

template <typename Check>
void ReaderChecker::check_candidates(const Check& check) {
  for (auto cursor = candidates_.begin(); cursor != candidates_.end();) {
    try {
      check(*cursor);
      ++cursor;
    } catch (const std::runtime_error&) {
      if (candidates_.size() == 1) throw;
      cursor = candidates_.erase(cursor);
    }
  }
}

void ReaderChecker::step(std::int64_t true_ns) {
  true_ns_ = true_ns;
  reader_time_ns = host_.get_local_time_ns(true_ns);
  unread_generations_.insert(host_.get_position().feed_generation);
  // An empty state is the start of every run with that session start. A state that ends with a feed gap has no valid
  // field, so it is every such run's at that position.
  if (truth_.feed.has_reused_session()) {
    if (std::ranges::count(candidates_, 0U, &Cursor::index) != 0) add_candidates({session_id_, 1});
    if (gap_end_position_) add_candidates(*gap_end_position_);
  }
  check_fresh_query();  // Also while paused: this is the query that follows the pause, before any poll.
  if (true_ns < paused_until_ns || (true_ns < slow_until_ns && !random_.draw_percent(5))) return;
  if (get_status() == Status::kStale && !stale_since_ns_) stale_since_ns_ = true_ns;
  if (changes_subscription_ && random_.draw_percent(2)) change_subscription();
  for (int count = 0; count < (true_ns < slow_until_ns ? 1 : 8) && poll_subscriber() != 0;) ++count;
  order_.require_no_open_gap();
  continue_epoch(subscriber_.get_epoch());
  if (epoch_ != Epoch{}) {
    skip_unsubscribed(subscriber_.get_sequence() + 1);
    if (subscriber_.get_status() == Status::kLive) check_sampled_symbol();
  }
  require(changed_symbols_.empty() || subscriber_.has_work() || get_status() != Status::kLive,
          "P2: a change was never delivered");
  require(get_status() != Status::kStale || true_ns - stale_since_ns_.value_or(true_ns) <= kSecondNs,
          "P4: stale for a second without reporting blind");
  check_fresh_query();
}

// An update can change a symbol without being delivered for it.
void ReaderChecker::check_sampled_symbol() {
  if (next_sequence_ == host_.get_position().next_sequence && ++addition_step_count_ > kMaxAdditionStepCount) {
    for (const std::uint32_t index : std::exchange(added_symbols_, {})) is_subscribed_[index] = true;
  }
  const std::uint32_t index = sampled_symbol_index_++ % truth_.feed.get_symbol_count();
  if (!is_subscribed_[index]) return;
  check_candidates([&](const Cursor& cursor) {
    check_state(index, cursor);
    const std::uint8_t fields = get_missing_fields(get_true_state(index, cursor), get_reported_state(index));
    // A table cannot show what a gap hid of an instrument that it did not have.
    const auto instrument = subscriber_.find_instrument(get_symbol(index));
    const bool is_loss_known =
        (fields & kDefinitionValid) != 0 && instrument && subscriber_.get_last_state(*instrument).is_defined != 0;
    if (fields == 0 || has_loss_event_ || (has_loss_flag_ && !is_loss_known)) return;
    throw std::runtime_error(
        fmt::format("P7: live with an incomplete state, and no feed gap was reported: symbol={} fields={:#x}",
                    get_symbol(index), fields));
  });
}

// An epoch that starts without a snapshot continues the numbering, which the checks of the content then confirm.
void ReaderChecker::continue_epoch(const Epoch& epoch) {
  require(epoch == epoch_ || (epoch > epoch_ && epoch_ != Epoch{}),
          "P2: an event of an earlier epoch, or before the first snapshot");
  if (std::exchange(epoch_, epoch) != epoch) followed_generations_.insert(truth_.epochs.at(epoch).generation);
}

void ReaderChecker::skip_unsubscribed(std::uint64_t sequence) {
  require(sequence >= next_sequence_, "P2: a sequence went back");
  while (next_sequence_ < sequence) {
    check_candidates([&](const Cursor& cursor) {
      const auto& [update, symbol_index, is_applicable, feed_sequence, is_placeholder] = get_next_entry(cursor);
      if (!is_applicable || !is_subscribed_[symbol_index]) return;
      if (!truth_.emptied_messages.empty() &&
          truth_.emptied_messages.contains({truth_.epoch_hosts.at(truth_.find_publishing_epoch(epoch_, next_sequence_)),
                                            cursor.run_index, feed_sequence})) {
        return;
      }
      if (subscriber_.is_conflating()) {
        if (is_bound_[symbol_index] && candidates_.size() == 1) changed_symbols_.insert(symbol_index);
        return;
      }
      // After a feed gap, a subscriber cannot know the symbol of an id whose definition was missed.
      if (truth_.allows_feed_gaps && update.kind != UpdateKind::kDefinition && !is_bound_[symbol_index]) return;
      throw std::runtime_error(fmt::format("P2: a subscribed update was skipped silently: symbol={} kind={} index={}",
                                           get_symbol(symbol_index), static_cast<int>(update.kind), cursor.index));
    });
    advance_sequence();
  }
}

void ReaderChecker::advance_sequence() {
  for (Cursor& cursor : candidates_) ++cursor.index;
  ++next_sequence_;
  gap_end_position_.reset();
}

// Only a generation that the operator has started, and that the reader has not followed yet, lets it go back. So does
// one that its host had, and lost with its segment, before the reader's next snapshot.
void ReaderChecker::follow_generation(const FeedPosition& position) {
  const std::uint64_t own_generation = truth_.epochs.at(epoch_).generation;
  const auto goes_back = [&](const Cursor& cursor) {
    const auto precedes = [&](const Cursor& other) { return truth_.feed.is_earlier(cursor, other); };
    return precedes(newest_fresh_cursor_.value_or(cursor)) || std::ranges::any_of(candidates_, precedes);
  };
  std::set generations{own_generation};
  if (has_new_segment_ && std::ranges::any_of(truth_.feed.find_cursors(position), goes_back))
    generations.merge(unread_generations_);
  // In the same segment they precede this snapshot, so they permit nothing later.
  if (!has_new_segment_) unread_generations_.clear();
  for (const std::uint64_t generation : generations) {
    if (!followed_generations_.insert(generation).second || !truth_.generations.contains(generation)) continue;
    newest_fresh_cursor_.reset();
    next_trade_indexes_.clear();
  }
}

void ReaderChecker::note_bindings() {
  for (std::uint32_t index = 0; index < is_bound_.size(); ++index) {
    const auto instrument = subscriber_.find_instrument(get_symbol(index));
    const InstrumentState state = instrument ? subscriber_.get_last_state(*instrument) : InstrumentState{};
    is_bound_[index] = truth_.feed.can_reassign_ids() ? state.has_valid(kDefinitionValid) : state.is_defined != 0;
  }
}

void ReaderChecker::check_numbering() {
  const Cursor& cursor = candidates_.front();
  require(candidates_.size() > 1 ||
              truth_.epochs.at(epoch_).cursors.try_emplace(next_sequence_, cursor).first->second == cursor,
          "P1: two readers saw different content for one number");
  truth_.digest =
      (truth_.digest + cursor.index + static_cast<std::uint64_t>(true_ns_) + epoch_.incarnation) * 0x100'0000'01B3;
}

void ReaderChecker::on_update(const Update& update, const Delivery& delivery) {
  order_.require_no_open_gap();
  continue_epoch(delivery.epoch);
  skip_unsubscribed(delivery.sequence);
  if (update.kind == UpdateKind::kDefinition) finish_addition(delivery.instrument);
  check_candidates([&](const Cursor& cursor) { check_content(update, delivery, cursor); });
  if (update.kind == UpdateKind::kTrade && (update.flags & kRefreshFlag) == 0) check_trade_order(candidates_.front());
  advance_sequence();
  if (next_sequence_ % 8 == 0) check_numbering();
  if (delivery.is_fresh()) check_freshness();
}

void ReaderChecker::on_change(const InstrumentState& state, const Change& change) {
  order_.require_no_open_gap();
  continue_epoch(subscriber_.get_epoch());
  skip_unsubscribed(subscriber_.get_sequence() + 1);
  finish_addition(change.instrument);
  const std::uint32_t symbol_index = get_symbol_index(change.instrument);
  require(is_subscribed_[symbol_index], "P1: a change of a symbol that is not subscribed");
  changed_symbols_.erase(symbol_index);
  check_candidates([&](const Cursor& cursor) {
    check_values(symbol_index, cursor, get_valid_values(subscriber_, change.instrument, state));
    check_whole_event(cursor);
    require(!change.is_fresh() || is_fresh(symbol_index), "P9: a change is fresh although its instrument is not");
  });
  if (state.has_valid(kDefinitionValid)) is_bound_[symbol_index] = true;
  if (change.is_fresh()) check_freshness();
}

void ReaderChecker::check_content(const Update& update, const Delivery& delivery, const Cursor& cursor) {
  const FeedEntry& entry = get_next_entry(cursor);
  const Cursor next = find_visible_cursor(delivery, {cursor.run_index, cursor.index + 1});
  check_whole_event(next);
  require(!delivery.is_fresh() || !lacks_rest_of_event(next), "P9: a fresh update of an event that is not whole");
  if (update.kind == UpdateKind::kInvalidation) {
    require(!entry.is_applicable, "P1: an invalidation replaced a valid update");
    if (entry.symbol_index != FeedEntry::kNoSymbol && is_subscribed_[entry.symbol_index]) {
      check_state(entry.symbol_index, next);
    }
    return;
  }
  Update expected = truth_.feed.normalize_update(entry.update, truth_.epoch_hosts.at(epoch_));
  // A host that leaves an abandoned epoch gets the predecessor's updates under this one, with that handler's times.
  if (truth_.feed.get_fault_kinds().contains(FaultKind::kDifferentTimes) &&
      delivery.sequence < truth_.epochs.at(epoch_).first_sequence) {
    expected.source_time_ns = update.source_time_ns;
  }
  require(is_same_update(update, expected), "P1: an update differs from the feed");
  // The state cannot show whether the id had a symbol before a later definition in the same event.
  const FeedRun& run = truth_.feed.get_run(cursor.run_index);
  for (std::uint64_t index = cursor.index + 1; index < next.index && !delivery.is_fresh(); ++index) {
    const Update& later = run.get_entry(index).update;
    if (later.kind == UpdateKind::kDefinition && later.instrument_id == entry.update.instrument_id) return;
  }
  check_delivered_state(entry.is_applicable ? entry.symbol_index : FeedEntry::kNoSymbol, update, delivery, next);
}

Cursor ReaderChecker::find_visible_cursor(const Delivery& delivery, const Cursor& next) const {
  const FeedRun& run = truth_.feed.get_run(next.run_index);
  Cursor cursor = next;
  for (std::uint64_t sequence = delivery.sequence; sequence != subscriber_.get_sequence(); ++sequence, ++cursor.index) {
    require(cursor.index < run.get_size() && run.continues_event(cursor.index - 1),
            "P9: the state in on_update is not within the update's event");
  }
  return cursor;
}

bool ReaderChecker::is_fresh(std::uint32_t symbol_index) const {
  const auto instrument = subscriber_.find_instrument(get_symbol(symbol_index));
  return instrument && subscriber_.get_fresh_trading_status(*instrument);
}

// Whether `cursor` is inside an event that has no end yet, or a further update that the subscriber would get.
bool ReaderChecker::lacks_rest_of_event(const Cursor& cursor) const {
  const FeedRun& run = truth_.feed.get_run(cursor.run_index);
  for (std::uint64_t index = cursor.index; index != 0 && run.continues_event(index - 1); ++index) {
    if (index == run.get_size()) return true;
    const FeedEntry& entry = run.get_entry(index);
    if (entry.is_applicable && is_subscribed_[entry.symbol_index] && is_bound_[entry.symbol_index]) return true;
  }
  return false;
}

void ReaderChecker::check_whole_event(const Cursor& cursor) const {
  if (!lacks_rest_of_event(cursor)) return;
  const FeedRun& run = truth_.feed.get_run(cursor.run_index);
  for (std::uint64_t index = cursor.index; index != 0 && run.continues_event(index - 1); --index) {
    const FeedEntry& entry = run.get_entry(index - 1);
    require(!entry.is_applicable || !is_fresh(entry.symbol_index), "P9: a part of an event is fresh");
  }
}

void ReaderChecker::check_trade_order(const Cursor& cursor) {
  std::uint64_t& next_index = next_trade_indexes_[cursor.run_index];
  require(cursor.index >= next_index, "P2: a trade was delivered twice, or after a later one");
  next_index = cursor.index + 1;
}

void ReaderChecker::check_delivered_state(std::uint32_t symbol_index, const Update& update, const Delivery& delivery,
                                          const Cursor& next) {
  const InstrumentState state = subscriber_.get_last_state(delivery.instrument);
  if (truth_.feed.can_reassign_ids() && !state.has_valid(kDefinitionValid)) {
    require(!delivery.is_fresh(), "P7: a fresh update of an id whose symbol is unknown");
    return;
  }
  require(symbol_index != FeedEntry::kNoSymbol && is_subscribed_[symbol_index] &&
              subscriber_.get_symbol(delivery.instrument) == get_symbol(symbol_index),
          "P1: an update under the wrong handle");
  const TrueState reported = get_valid_values(subscriber_, delivery.instrument, state);
  check_values(symbol_index, next, reported);
  is_bound_[symbol_index] = true;
  // However much was lost before, the update that states a field makes it valid at once.
  // Only a malformed update later in its event can undo that.
  const TrueState expected = get_true_state(symbol_index, next);
  const unsigned undone_fields = subscriber_.get_sequence() != delivery.sequence ? expected.optional_fields : 0;
  const unsigned fields = get_restated_fields(update.kind) & expected.existing_fields & ~undone_fields;
  if ((fields & ~reported.existing_fields) != 0) {
    truth_.report_liveness_violation("P7: a restated field is not valid");
  }
}

bool ReaderChecker::is_at_symbol_change() const {
  const auto [run_index, index] = candidates_.back();
  const FeedRun& run = truth_.feed.get_run(run_index);
  return truth_.feed.can_reassign_ids() && index < run.get_size() &&
         run.get_entry(index).update.kind == UpdateKind::kDefinition &&
         truth_.epochs.at(subscriber_.get_epoch()).first_sequence != 0;
}

void ReaderChecker::on_gap(const Gap& gap) {
  has_loss_event_ = gap.cause == GapCause::kFeedGap || (has_loss_event_ && gap.cause != GapCause::kEpochChange);
  order_.check_gap(gap);
  if (gap.is_part_of_snapshot()) return;  // The snapshot has the validity of each field.
  continue_epoch(gap.epoch);
  skip_unsubscribed(gap.first_sequence);
  const bool is_earlier_gap = gap.cause == GapCause::kFeedGap && gap.feed_gap.next_sequence == truth_.earlier_gap_end;
  // The snapshot after a change of symbol may be of a later epoch, which is then the gap's cause.
  if (!is_earlier_gap && gap.cause != GapCause::kSymbolChange &&
      (gap.cause != GapCause::kEpochChange || !is_at_symbol_change()))
    ++gap_count_;
  if (gap.cause == GapCause::kEpochChange && !is_at_symbol_change() &&
      truth_.has_differing_copy(gap.epoch, gap.first_sequence)) {
    ++differing_copy_gap_count_;
  }
  if (gap.cause != GapCause::kFeedGap) return;
  report_feed_gap();
  check_candidates([&](const Cursor& cursor) {
    require(
        std::ranges::count(truth_.feed.find_cursors({session_id_, gap.feed_gap.first_missing_sequence}), cursor) != 0,
        "P2: a feed gap with the wrong range");
  });
  ++next_sequence_;
  set_feed_position({session_id_, gap.feed_gap.next_sequence});
  note_bindings();
  check_all_states();
}

void ReaderChecker::report_feed_gap() const {
  if (std::exchange(truth_.allows_feed_gaps, true)) return;
  truth_.report_liveness_violation("P7: a feed gap although one publisher always had the whole feed");
}

void ReaderChecker::on_snapshot(const Snapshot& snapshot) {
  const bool follows_gap = order_.check_snapshot(snapshot).has_value();
  if (!follows_gap && epoch_ != Epoch{}) continue_epoch(snapshot.epoch);
  if (snapshot.epoch == epoch_) {
    if (!follows_gap) skip_unsubscribed(snapshot.sequence + 1);
    check_feed_position(snapshot, follows_gap);
  } else if (epoch_ != Epoch{}) {
    const bool has_waited =
        get_status() == Status::kBlind || true_ns_ - stale_since_ns_.value_or(true_ns_) > 499 * kMillisecondNs;
    require(snapshot.epoch > epoch_ || (has_waited && has_new_segment_), "P2: the epoch went back");
  }
  const auto previous = candidates_.size() == 1 ? std::optional(candidates_.front()) : std::nullopt;
  epoch_ = snapshot.epoch;
  follow_generation(snapshot.feed_position);
  has_new_segment_ = false;
  has_loss_flag_ = snapshot.follows_feed_gap;
  next_sequence_ = snapshot.sequence + 1;
  set_feed_position(snapshot.feed_position);
  for (const InstrumentHandle instrument : snapshot.changed_instruments) finish_addition(instrument);
  note_bindings();
  check_numbering();
  check_all_states();
  if (previous) check_changes(snapshot, *previous);
}

// Within an epoch each sequence is the feed's next update, except at a feed gap, which only a reported
// gap may hide.
void ReaderChecker::check_feed_position(const Snapshot& snapshot, bool follows_gap) const {
  const std::uint64_t update_count = snapshot.sequence + 1 - next_sequence_;
  const std::vector<Cursor> cursors = truth_.feed.find_cursors(snapshot.feed_position);
  const auto is_expected = [&](const Cursor& cursor) {
    return std::ranges::count(candidates_, Cursor{cursor.run_index, cursor.index - update_count}) != 0;
  };
  if (std::ranges::any_of(cursors, is_expected)) return;
  require(snapshot.feed_position.session_id == session_id_ && follows_gap && snapshot.follows_feed_gap,
          "P2: the snapshot's feed position does not match its sequence");
  report_feed_gap();
}

void ReaderChecker::check_changes(const Snapshot& snapshot, const Cursor& previous) const {
  const Cursor& cursor = candidates_.back();
  for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
    const TrueState before = get_true_state(index, previous);
    // After a loss, only a field that is valid now is known to differ from what the reader had.
    const TrueState after = truth_.allows_feed_gaps ? get_reported_state(index) : get_true_state(index, cursor);
    const bool is_comparable = before.is_defined() && !truth_.allows_feed_gaps;
    const unsigned changed_fields = (is_comparable ? before.find_different_fields(after) : 0U) |
                                    (after.is_defined() ? after.find_different_fields(before) : 0U);
    if (!is_subscribed_[index] ||
        (changed_fields & ~(before.optional_fields & get_true_state(index, cursor).optional_fields)) == 0)
      continue;
    const auto instrument = subscriber_.find_instrument(get_symbol(index));
    require(instrument && std::ranges::count(snapshot.changed_instruments, *instrument) == 1,
            "P4: a changed instrument is not reported");
  }
}

void ReaderChecker::on_status(Status status) {
  if (status != get_status()) stale_since_ns_ = status == Status::kStale ? std::optional(true_ns_) : std::nullopt;
  order_.check_status(status, reader_time_ns);
}

void ReaderChecker::check_all_states() {
  check_candidates([&](const Cursor& cursor) {
    for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
      if (is_subscribed_[index]) check_state(index, cursor);
    }
    check_whole_event(cursor);
  });
}

void ReaderChecker::check_values(std::uint32_t symbol_index, const Cursor& cursor, const TrueState& reported) {
  const TrueState expected = get_true_state(symbol_index, cursor);
  const std::uint8_t wrong_fields = reported.find_different_fields(expected);
  // Without a valid definition the fields are those of an id, whose symbol may have changed. None of them is fresh.
  if (wrong_fields != 0 && (reported.is_defined() || !truth_.feed.can_reassign_ids())) {
    throw std::runtime_error(
        fmt::format("P4: a valid field differs from the true state: symbol={} fields={:#x} index={}",
                    get_symbol(symbol_index), wrong_fields, cursor.index));
  }
  if (get_missing_fields(expected, reported) != 0 && !std::exchange(truth_.allows_feed_gaps, true)) {
    truth_.report_liveness_violation(fmt::format("P7: a field was lost: symbol={} fields={:#x} index={}",
                                                 get_symbol(symbol_index), get_missing_fields(expected, reported),
                                                 cursor.index));
  }
}

void ReaderChecker::check_completeness(std::uint64_t begin_index, const char* violation,
                                       std::span<const std::uint32_t> restated_symbol_indexes) {
  if (candidates_.empty() || candidates_.back().run_index != truth_.feed.get_run_index()) {
    truth_.report_liveness_violation("P4: a reader does not follow the feed's last run");
    return;
  }
  const Cursor cursor = candidates_.back();
  const std::vector<std::uint8_t> stated_fields =
      truth_.feed.get_run().get_stated_fields(begin_index, cursor.index, restated_symbol_indexes);
  for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
    const unsigned fields =
        stated_fields[index] & get_missing_fields(get_true_state(index, cursor), get_reported_state(index));
    if (!is_subscribed_[index] || fields == 0) continue;
    truth_.report_liveness_violation(fmt::format("{}: symbol={} fields={:#x}", violation, get_symbol(index), fields));
  }
  if (get_status() == Status::kLive) check_all_states();
}

void ReaderChecker::check_freshness() {
  ++truth_.fresh_answer_count;
  check_candidates([&](const Cursor& cursor) {
    truth_.ages.check_age(cursor, truth_.epoch_hosts.at(epoch_), true_ns_);
    if (newest_fresh_cursor_ && truth_.feed.is_earlier(cursor, *newest_fresh_cursor_)) check_monotonicity(cursor);
  });
  const Cursor& cursor = candidates_.front();
  // An empty state has no value to go back from.
  if (cursor.index != 0 && (!newest_fresh_cursor_ || truth_.feed.is_earlier(*newest_fresh_cursor_, cursor))) {
    newest_fresh_cursor_ = cursor;
  }
}

void ReaderChecker::check_agreement() {
  for (Truth::Alteration& alteration : truth_.alterations) {
    const auto instrument = subscriber_.find_instrument(get_symbol(alteration.symbol_index));
    const std::optional<Quote> quote = instrument ? subscriber_.get_fresh_quote(*instrument) : std::nullopt;
    if (!quote || subscriber_.get_last_state(*instrument).quote_time_ns != alteration.source_time_ns) continue;
    const bool is_altered = quote->bid_size >= kSizeAlteration;
    require(alteration.is_altered.try_emplace(epoch_, is_altered).first->second == is_altered,
            "P1: readers of one epoch keep different fresh quotes");
  }
}

void ReaderChecker::check_monotonicity(const Cursor& cursor) const {
  const Cursor newest = newest_fresh_cursor_.value_or(cursor);
  for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
    const TrueState reported = get_reported_state(index);
    if ((reported.existing_fields & kFreshnessFields) != kFreshnessFields ||
        reported.find_different_fields(get_true_state(index, newest)) == 0) {
      continue;
    }
    throw std::runtime_error(
        fmt::format("P6: a fresh value went back in time: symbol={} index={}:{} earlier_index={}:{}", get_symbol(index),
                    cursor.run_index, cursor.index, newest.run_index, newest.index));
  }
}

void ReaderChecker::check_fresh_query() {
  is_live_ = subscriber_.get_status() == Status::kLive;
  if (is_live_) {
    check_freshness();
    check_candidates([&](const Cursor& cursor) { check_whole_event(cursor); });
    check_agreement();
  }
  require(is_live_ || !subscriber_.get_fresh_quote({0}), "P6: a fresh quote while not live");
}

}  // namespace furlong::simulation
