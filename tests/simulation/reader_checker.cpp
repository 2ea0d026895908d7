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
constexpr std::uint64_t kMaxCommonPrefixSize = 3;
// A publisher counts the restarts of a session in the higher bits of its id.
constexpr std::uint64_t kSessionIdMask = (std::uint64_t{1} << 48U) - 1;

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
  for (std::uint32_t index = 0; index < kUserKindCount && state.has_valid(kUserValuesValid); ++index) {
    const std::optional<UserValue> value = subscriber.get_last_user_value(instrument, index);
    if (!value) continue;
    values.existing_fields |= get_user_field(index);
    values.user_values[index] = value->payload.decode<std::int64_t>();
  }
  return values;
}

std::uint8_t get_missing_fields(const TrueState& expected, const TrueState& reported) {
  return expected.is_defined() ? expected.existing_fields & ~expected.optional_fields & ~reported.existing_fields : 0;
}

}  // namespace

template <bool kIsConflating>
struct ReaderChecker::Handler {
  ReaderChecker& checker;

  void on_update(const Update& update, const Delivery& delivery) requires(!kIsConflating) {
    checker.on_update(update, delivery);
  }
  void on_change(const InstrumentState& state, const Change& change) requires(kIsConflating) {
    checker.on_change(state, change);
  }
  void on_gap(const Gap& gap) { checker.on_gap(gap); }
  void on_snapshot(const Snapshot& snapshot) { checker.on_snapshot(snapshot); }
  void on_status(Status status) { checker.on_status(status); }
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
    if (is_filtered && is_subscribed_.back()) options.symbols.push_back(FeedModel::get_symbol(index));
  }
  return options;
}

std::size_t ReaderChecker::poll_subscriber() {
  return subscriber_.is_conflating() ? subscriber_.poll(Handler<true>{*this}) : subscriber_.poll(Handler<false>{*this});
}

void ReaderChecker::change_subscription() {
  const std::uint32_t index = random_.draw_index(is_subscribed_.size());
  if (is_subscribed_[index] || added_symbols_.erase(index) != 0) {
    require(subscriber_.unsubscribe(FeedModel::get_symbol(index)), "unsubscribe did not find a subscribed symbol");
    is_subscribed_[index] = false;
    changed_symbols_.erase(index);
  } else {
    subscriber_.subscribe(FeedModel::get_symbol(index));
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
  const auto instrument = subscriber_.find_instrument(FeedModel::get_symbol(symbol_index));
  return instrument ? get_valid_values(subscriber_, *instrument, subscriber_.get_last_state(*instrument)) : TrueState{};
}

ReaderChecker::Cursor ReaderChecker::get_cursor(std::uint32_t run_index) const {
  const std::optional<std::uint64_t> index = truth_.feed.find_index(run_index, feed_position_.next_sequence);
  require(index.has_value(), "P1: a feed position past the end of its session");
  return {run_index, *index};
}

const FeedEntry& ReaderChecker::get_next_entry(const Cursor& cursor) const {
  require(cursor.index < truth_.feed.get_end_index(cursor.run_index), "P1: a sequence beyond the feed");
  return truth_.feed.get_entry(cursor.index);
}

void ReaderChecker::set_feed_position(const FeedPosition& position) {
  feed_position_ = position;
  candidate_runs_.clear();
  for (std::uint32_t index = 0; index < truth_.feed.get_runs().size(); ++index) {
    if (truth_.feed.get_runs()[index].session_id == (position.session_id & kSessionIdMask) &&
        truth_.feed.find_index(index, position.next_sequence)) {
      candidate_runs_.push_back(index);
    }
  }
  require(!candidate_runs_.empty(), "P1: a feed position that never existed");
}

template <typename Check>
void ReaderChecker::check_candidates(const Check& check) {
  // Two runs can begin with the same updates, and a publisher rightly takes those for repeats.
  if (feed_position_.next_sequence <= kMaxCommonPrefixSize + 1) set_feed_position(feed_position_);
  for (auto run = candidate_runs_.begin(); run != candidate_runs_.end();) {
    try {
      check(get_cursor(*run));
      ++run;
    } catch (const std::runtime_error&) {
      if (candidate_runs_.size() == 1) throw;
      run = candidate_runs_.erase(run);
    }
  }
}

void ReaderChecker::step(std::int64_t true_ns) {
  true_ns_ = true_ns;
  reader_time_ns = host_.get_local_time_ns(true_ns);
  check_fresh_query();  // Also while paused: this is the query that follows the pause, before any poll.
  if (true_ns < paused_until_ns || (true_ns < slow_until_ns && !random_.draw_percent(5))) return;
  if (status_ == Status::kStale && !stale_since_ns_) stale_since_ns_ = true_ns;
  if (changes_subscription_ && random_.draw_percent(2)) change_subscription();
  for (int count = 0; count < (true_ns < slow_until_ns ? 1 : 8) && poll_subscriber() != 0;) ++count;
  require(!open_gap_, "P4: a gap without its snapshot");
  continue_epoch(subscriber_.get_epoch());
  if (epoch_ != Epoch{}) {
    skip_unsubscribed(subscriber_.get_sequence() + 1);
    if (subscriber_.get_status() == Status::kLive) check_sampled_symbol();
  }
  require(changed_symbols_.empty() || subscriber_.has_work() || status_ != Status::kLive,
          "P2: a change was never delivered");
  require(status_ != Status::kStale || true_ns - stale_since_ns_.value_or(true_ns) <= kSecondNs,
          "P4: stale for a second without reporting blind");
  check_fresh_query();
}

// An update can change a symbol without being delivered for it.
void ReaderChecker::check_sampled_symbol() {
  if (feed_position_.next_sequence == host_.get_feed_sequence() && ++addition_step_count_ > kMaxAdditionStepCount) {
    for (const std::uint32_t index : std::exchange(added_symbols_, {})) is_subscribed_[index] = true;
  }
  const std::uint32_t index = sampled_symbol_index_++ % truth_.feed.get_symbol_count();
  if (!is_subscribed_[index]) return;
  check_candidates([&](const Cursor& cursor) {
    check_state(index, cursor);
    const std::uint8_t fields = get_missing_fields(get_true_state(index, cursor), get_reported_state(index));
    // A table cannot show what a gap hid of an instrument that it did not have.
    const auto instrument = subscriber_.find_instrument(FeedModel::get_symbol(index));
    const bool is_loss_known =
        (fields & kDefinitionValid) != 0 && instrument && subscriber_.get_last_state(*instrument).is_defined != 0;
    if (fields == 0 || has_loss_event_ || (has_loss_flag_ && !is_loss_known)) return;
    throw std::runtime_error(
        fmt::format("P7: live with an incomplete state, and no feed gap was reported: symbol={} fields={:#x}",
                    FeedModel::get_symbol(index), fields));
  });
}

// An epoch that starts without a snapshot continues the numbering, which the checks of the content then confirm.
void ReaderChecker::continue_epoch(const Epoch& epoch) {
  require(epoch == epoch_ || (epoch > epoch_ && epoch_ != Epoch{}),
          "P2: an event of an earlier epoch, or before the first snapshot");
  epoch_ = epoch;
}

void ReaderChecker::skip_unsubscribed(std::uint64_t sequence) {
  require(sequence >= next_sequence_, "P2: a sequence went back");
  for (; next_sequence_ < sequence; ++next_sequence_, ++feed_position_.next_sequence) {
    check_candidates([&](const Cursor& cursor) {
      const auto& [update, symbol_index, is_applicable] = get_next_entry(cursor);
      if (!is_applicable || !is_subscribed_[symbol_index]) return;
      if (subscriber_.is_conflating()) {
        if (is_bound_[symbol_index] && candidate_runs_.size() == 1) changed_symbols_.insert(symbol_index);
        return;
      }
      // After a feed gap, a subscriber cannot know the symbol of an id whose definition was missed.
      if (truth_.allows_feed_gaps && update.kind != UpdateKind::kDefinition && !is_bound_[symbol_index]) return;
      throw std::runtime_error(fmt::format("P2: a subscribed update was skipped silently: symbol={} kind={} index={}",
                                           FeedModel::get_symbol(symbol_index), static_cast<int>(update.kind),
                                           cursor.index));
    });
  }
}

void ReaderChecker::note_bindings() {
  for (std::uint32_t index = 0; index < is_bound_.size(); ++index) {
    const auto instrument = subscriber_.find_instrument(FeedModel::get_symbol(index));
    const InstrumentState state = instrument ? subscriber_.get_last_state(*instrument) : InstrumentState{};
    is_bound_[index] = truth_.feed.can_reassign_ids() ? state.has_valid(kDefinitionValid) : state.is_defined != 0;
  }
}

void ReaderChecker::check_numbering() {
  require(truth_.numbering[epoch_].try_emplace(next_sequence_, feed_position_).first->second == feed_position_,
          "P1: two readers saw different content for one number");
  truth_.digest =
      (truth_.digest + feed_position_.next_sequence + static_cast<std::uint64_t>(true_ns_) + epoch_.incarnation) *
      0x100'0000'01B3;
}

void ReaderChecker::on_update(const Update& update, const Delivery& delivery) {
  require(!open_gap_, "P2: an update between a gap and its snapshot");
  continue_epoch(delivery.epoch);
  skip_unsubscribed(delivery.sequence);
  if (update.kind == UpdateKind::kDefinition) finish_addition(delivery.instrument);
  check_candidates([&](const Cursor& cursor) { check_content(update, delivery, cursor); });
  ++next_sequence_;
  ++feed_position_.next_sequence;
  if (next_sequence_ % 8 == 0) check_numbering();
  if (delivery.is_fresh()) check_freshness();
}

void ReaderChecker::on_change(const InstrumentState& state, const Change& change) {
  require(!open_gap_, "P2: a change between a gap and its snapshot");
  continue_epoch(subscriber_.get_epoch());
  skip_unsubscribed(subscriber_.get_sequence() + 1);
  finish_addition(change.instrument);
  const std::uint32_t symbol_index = get_symbol_index(change.instrument);
  require(is_subscribed_[symbol_index], "P1: a change of a symbol that is not subscribed");
  changed_symbols_.erase(symbol_index);
  check_candidates([&](const Cursor& cursor) {
    check_values(symbol_index, cursor, get_valid_values(subscriber_, change.instrument, state));
  });
  if (state.has_valid(kDefinitionValid)) is_bound_[symbol_index] = true;
  if (change.is_fresh()) check_freshness();
}

void ReaderChecker::check_content(const Update& update, const Delivery& delivery, const Cursor& cursor) {
  const FeedEntry& entry = get_next_entry(cursor);
  const Cursor next{cursor.run_index, cursor.index + 1};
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
      delivery.sequence < truth_.first_sequences[epoch_]) {
    expected.source_time_ns = update.source_time_ns;
  }
  if (update.kind == UpdateKind::kDefinition) expected.flags |= update.flags & kWriterFlags;
  // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): the feed zeroes unused bytes.
  require(std::memcmp(&update, &expected, sizeof(update)) == 0, "P1: an update differs from the feed");
  const InstrumentState state = subscriber_.get_last_state(delivery.instrument);
  if (truth_.feed.can_reassign_ids() && !state.has_valid(kDefinitionValid)) {
    require(!delivery.is_fresh(), "P7: a fresh update of an id whose symbol is unknown");
    return;
  }
  require(entry.is_applicable && is_subscribed_[entry.symbol_index] &&
              subscriber_.get_symbol(delivery.instrument) == FeedModel::get_symbol(entry.symbol_index),
          "P1: an update under the wrong handle");
  const TrueState reported = get_valid_values(subscriber_, delivery.instrument, state);
  check_values(entry.symbol_index, next, reported);
  is_bound_[entry.symbol_index] = true;
  // However much was lost before, the update that states a field makes it valid at once.
  const unsigned fields = get_restated_fields(update.kind) & get_true_state(entry.symbol_index, next).existing_fields;
  if ((fields & ~reported.existing_fields) != 0) {
    truth_.report_liveness_violation("P7: a restated field is not valid");
  }
}

void ReaderChecker::on_gap(const Gap& gap) {
  has_loss_event_ = gap.cause == GapCause::kFeedGap || (has_loss_event_ && gap.cause != GapCause::kEpochChange);
  if (gap.is_part_of_snapshot()) return;  // The snapshot has the validity of each field.
  require(!open_gap_, "P2: a gap between a gap and its snapshot");
  if (gap.cause != GapCause::kSymbolChange && !gap.is_part_of_snapshot()) ++gap_count_;
  continue_epoch(gap.epoch);
  skip_unsubscribed(gap.first_sequence);
  if (gap.cause != GapCause::kFeedGap) {
    open_gap_ = gap;
    return;
  }
  if (!std::exchange(truth_.allows_feed_gaps, true)) {
    truth_.report_liveness_violation("P7: a feed gap although one publisher always had the whole feed");
  }
  require(gap.feed_gap.first_missing_sequence == feed_position_.next_sequence, "P2: a feed gap with the wrong range");
  ++next_sequence_;
  set_feed_position({feed_position_.session_id, gap.feed_gap.next_sequence});
  note_bindings();
  check_all_states();
}

void ReaderChecker::on_snapshot(const Snapshot& snapshot) {
  if (!open_gap_ && epoch_ != Epoch{}) continue_epoch(snapshot.epoch);
  if (snapshot.epoch == epoch_) {
    if (!open_gap_) skip_unsubscribed(snapshot.sequence + 1);
    require(snapshot.sequence == (open_gap_ ? open_gap_->last_sequence : next_sequence_ - 1) &&
                snapshot.sequence + 1 >= next_sequence_,
            "P2: the gap does not end at the snapshot");
    check_feed_position(snapshot);
  } else if (epoch_ != Epoch{}) {
    require(open_gap_ && open_gap_->cause == GapCause::kEpochChange, "P2: an epoch change without a gap");
    const bool has_waited =
        status_ == Status::kBlind || true_ns_ - stale_since_ns_.value_or(true_ns_) > 499 * kMillisecondNs;
    require(snapshot.epoch > epoch_ || (has_waited && has_new_segment_), "P2: the epoch went back");
    // A host that lost its segment knows neither the order of sessions, nor a late feed from a restarted one.
    if (has_new_segment_ && (has_waited || snapshot.feed_position.session_id != feed_position_.session_id)) {
      newest_fresh_cursor_ = {};
    }
  }
  const auto previous = candidate_runs_.size() == 1 ? std::optional(get_cursor(candidate_runs_[0])) : std::nullopt;
  open_gap_.reset();
  epoch_ = snapshot.epoch;
  has_new_segment_ = false;
  has_loss_flag_ = snapshot.follows_feed_gap;
  next_sequence_ = snapshot.sequence + 1;
  set_feed_position(snapshot.feed_position);
  for (const InstrumentHandle instrument : snapshot.changed_instruments) finish_addition(instrument);
  note_bindings();
  check_numbering();
  check_all_states();
  if (previous && !truth_.allows_feed_gaps) check_changes(snapshot, *previous);
}

// Within an epoch both sequences advance together, except at a feed gap, which only a reported gap may hide.
void ReaderChecker::check_feed_position(const Snapshot& snapshot) const {
  const std::uint64_t expected_sequence = feed_position_.next_sequence + (snapshot.sequence + 1 - next_sequence_);
  const std::uint64_t sequence = snapshot.feed_position.next_sequence;
  require(snapshot.feed_position.session_id == feed_position_.session_id &&
              (sequence == expected_sequence || (open_gap_ && sequence > expected_sequence)),
          "P2: the snapshot's feed position does not match its sequence");
  if (sequence != expected_sequence && !std::exchange(truth_.allows_feed_gaps, true)) {
    truth_.report_liveness_violation("P7: a feed gap although one publisher always had the whole feed");
  }
}

void ReaderChecker::check_changes(const Snapshot& snapshot, const Cursor& previous) const {
  const Cursor cursor = get_cursor(candidate_runs_.back());
  for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
    const TrueState before = get_true_state(index, previous);
    const TrueState after = get_true_state(index, cursor);
    const unsigned changed_fields = (before.is_defined() ? before.find_different_fields(after) : 0U) |
                                    (after.is_defined() ? after.find_different_fields(before) : 0U);
    if (!is_subscribed_[index] || (changed_fields & ~(before.optional_fields & after.optional_fields)) == 0) continue;
    const auto instrument = subscriber_.find_instrument(FeedModel::get_symbol(index));
    require(instrument && std::ranges::count(snapshot.changed_instruments, *instrument) == 1,
            "P4: a changed instrument is not reported");
  }
}

void ReaderChecker::on_status(Status status) {
  require(status != status_, "a status callback without a change");
  status_ = status;
  stale_since_ns_ = status == Status::kStale ? std::optional(true_ns_) : std::nullopt;
}

void ReaderChecker::check_all_states() {
  check_candidates([&](const Cursor& cursor) {
    for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
      if (is_subscribed_[index]) check_state(index, cursor);
    }
  });
}

void ReaderChecker::check_values(std::uint32_t symbol_index, const Cursor& cursor, const TrueState& reported) {
  const TrueState expected = get_true_state(symbol_index, cursor);
  const std::uint8_t wrong_fields = reported.find_different_fields(expected);
  // Without a valid definition the fields are those of an id, whose symbol may have changed. None of them is fresh.
  if (wrong_fields != 0 && (reported.is_defined() || !truth_.feed.can_reassign_ids())) {
    throw std::runtime_error(
        fmt::format("P4: a valid field differs from the true state: symbol={} fields={:#x} index={}",
                    FeedModel::get_symbol(symbol_index), wrong_fields, cursor.index));
  }
  if (get_missing_fields(expected, reported) != 0 && !std::exchange(truth_.allows_feed_gaps, true)) {
    truth_.report_liveness_violation(fmt::format("P7: a field was lost: symbol={} fields={:#x} index={}",
                                                 FeedModel::get_symbol(symbol_index),
                                                 get_missing_fields(expected, reported), cursor.index));
  }
}

void ReaderChecker::check_completeness(std::uint64_t begin_index, const char* violation) {
  if (candidate_runs_.empty() || candidate_runs_.back() != truth_.feed.get_run_index()) {
    truth_.report_liveness_violation("P4: a reader does not follow the feed's last run");
    return;
  }
  const Cursor cursor = get_cursor(candidate_runs_.back());
  const std::vector<std::uint8_t> stated_fields = truth_.feed.get_stated_fields(begin_index, cursor.index);
  for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
    const unsigned fields =
        stated_fields[index] & get_missing_fields(get_true_state(index, cursor), get_reported_state(index));
    if (!is_subscribed_[index] || fields == 0) continue;
    truth_.report_liveness_violation(
        fmt::format("{}: symbol={} fields={:#x}", violation, FeedModel::get_symbol(index), fields));
  }
  if (status_ == Status::kLive) check_all_states();
}

void ReaderChecker::check_freshness() {
  ++truth_.fresh_answer_count;
  check_candidates([&](const Cursor& cursor) {
    check_age(cursor);
    if (cursor < newest_fresh_cursor_) check_monotonicity(cursor);
  });
  if (feed_position_.next_sequence == 1) return;  // An empty state has no value to go back from.
  newest_fresh_cursor_ = std::max(newest_fresh_cursor_, get_cursor(candidate_runs_.front()));
}

void ReaderChecker::check_age(const Cursor& cursor) const {
  const std::vector<std::int64_t>& arrivals_ns = truth_.arrivals_ns[truth_.epoch_hosts.at(epoch_)];
  if (cursor.index >= arrivals_ns.size() || true_ns_ - arrivals_ns[cursor.index] <= truth_.max_age_ns) return;
  const auto is_recent = [&](const auto& times_ns) { return true_ns_ - times_ns[cursor.index] <= truth_.max_age_ns; };
  if (truth_.has_standby_mirror && std::ranges::any_of(truth_.arrivals_ns, is_recent)) return;
  // A publisher that has never heard of a later run takes this one for the feed. Monotonicity covers the others.
  const auto superseded = truth_.superseded_arrivals_ns.find(cursor.run_index);
  if (superseded != truth_.superseded_arrivals_ns.end() && true_ns_ - superseded->second <= truth_.max_age_ns) return;
  throw std::runtime_error(fmt::format("P6: fresh at age_ns={}", true_ns_ - arrivals_ns[cursor.index]));
}

void ReaderChecker::check_monotonicity(const Cursor& cursor) const {
  for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
    const TrueState reported = get_reported_state(index);
    if ((reported.existing_fields & kFreshnessFields) != kFreshnessFields ||
        reported.find_different_fields(get_true_state(index, newest_fresh_cursor_)) == 0) {
      continue;
    }
    throw std::runtime_error(fmt::format("P6: a fresh value went back in time: symbol={} index={} earlier_index={}",
                                         FeedModel::get_symbol(index), cursor.index, newest_fresh_cursor_.index));
  }
}

void ReaderChecker::check_fresh_query() {
  const bool is_live = subscriber_.get_status() == Status::kLive;
  if (is_live) check_freshness();
  require(is_live || !subscriber_.get_fresh_quote({0}), "P6: a fresh quote while not live");
}

}  // namespace furlong::simulation
