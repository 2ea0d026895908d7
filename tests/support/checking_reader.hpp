#pragma once

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "furlong/subscriber.hpp"
#include "support/event_order_checker.hpp"
#include "support/random_feed.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

// A real Subscriber whose every event and answer is compared with a StreamModel.
class CheckingReader {
 public:
  CheckingReader(const StreamModel& model, const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider)
      : model_(model),
        is_filtered_(options.starts_empty || !options.symbols.empty() || !options.prefixes.empty()),
        symbols_(options.symbols.begin(), options.symbols.end()),
        prefixes_(options.prefixes.begin(), options.prefixes.end()),
        clock_(options.clock),
        subscriber_(options, std::move(provider)) {}
  CheckingReader(TestHost& host, std::vector<std::string> symbols, bool conflate = false)
      : CheckingReader(
            host.get_model(),
            {.stream = "test", .symbols = std::move(symbols), .clock = &get_test_time_ns, .conflate = conflate},
            host.make_provider()) {}

  std::size_t poll() {
    const std::size_t update_count = subscriber_.poll(*this);
    order_.record_deadline(subscriber_.get_fresh_until_ns());
    order_.require_no_open_gap();
    require(!is_event_end_expected_, "on_event_end did not follow the end of an event");
    check_answers();
    return update_count;
  }

  // Adds the symbol or prefix, or removes it if it is subscribed.
  void toggle_subscription(const std::string& text, bool is_prefix) {
    std::set<std::string>& texts = is_prefix ? prefixes_ : symbols_;
    if (texts.erase(text) != 0) {
      require(is_prefix ? subscriber_.unsubscribe_prefix(text) : subscriber_.unsubscribe(text), "a removal failed");
      std::erase_if(changes_, [&](const auto& entry) { return !is_requested(entry.first); });
      std::erase_if(invalid_symbols_, [&](const std::string& symbol) { return !is_requested(symbol); });
      std::erase_if(expired_symbols_, [&](const std::string& symbol) { return !is_requested(symbol); });
      for (const std::string& symbol : get_all_symbols()) {
        if (!is_requested(symbol)) awaited_symbols_.erase(symbol);
      }
      return;
    }
    for (const std::string& symbol : get_all_symbols()) {
      if ((is_prefix ? symbol.starts_with(text) : symbol == text) && !is_requested(symbol))
        awaited_symbols_.insert(symbol);
    }
    texts.insert(text);
    if (is_prefix) return subscriber_.subscribe_prefix(text);
    const InstrumentHandle instrument = subscriber_.subscribe(text);
    require(subscriber_.get_symbol(instrument) == text, "subscribe returned the wrong handle");
  }

  [[nodiscard]] bool is_at_end_of(const EpochModel& epoch) const {
    return subscriber_.get_epoch() == epoch.get_epoch() && subscriber_.get_sequence() == epoch.get_last_sequence();
  }
  // Polls, and advances the test clock past the snapshot rate limit, until it is live at the end of `epoch`.
  void catch_up(const EpochModel& epoch) {
    for (int poll_count = 0; poll_count < 1000; ++poll_count) {
      poll();
      if (is_at_end_of(epoch) && order_.get_status() == Status::kLive && subscriber_.get_poll_timeout_ns() != 0) {
        awaited_symbols_.clear();
        require(changes_.empty(), "a change was never delivered");
        require(expired_symbols_.empty(), "an expired change was never repeated");
        return check_exact_states();
      }
      test_time_ns += 100 * kMicrosecondNs;
    }
    require(false, "the subscriber did not recover");
  }

  // The first violation; empty if there was none.
  [[nodiscard]] const std::string& get_violation() const { return violation_; }
  [[nodiscard]] Subscriber& get_subscriber() { return subscriber_; }
  [[nodiscard]] std::uint64_t get_update_count() const { return update_count_; }
  [[nodiscard]] std::uint64_t get_gap_count(GapCause cause) const { return gap_counts_[static_cast<int>(cause)]; }

  void on_update(const Update& update, const Delivery& delivery) {
    order_.record_deadline(subscriber_.get_fresh_until_ns());
    ++update_count_;
    if (!skip_until(delivery.epoch, delivery.sequence)) return;
    const EpochModel::Event& expected = epoch_->get_event(++sequence_);
    require(have_same_bytes(update, expected.update), "an update differs from the published one");
    require(is_subscribed(sequence_), "an update is not subscribed");
    check_event_order(delivery);
    const InstrumentState state = epoch_->get_state(expected.update.instrument_id, sequence_);
    require(subscriber_.get_symbol(delivery.instrument) == state.symbol.get_text(), "an update has the wrong handle");
    const std::uint64_t visible_sequence = subscriber_.get_sequence();
    if (!require(visible_sequence >= sequence_ && visible_sequence <= find_event_end(sequence_),
                 "get_sequence is outside the event in on_update"))
      return;
    const InstrumentState visible_state = epoch_->get_state(expected.update.instrument_id, visible_sequence);
    require(subscriber_.get_last_state(delivery.instrument) == visible_state, "the state is wrong in on_update");
    const bool is_partial = is_event_partial(sequence_, visible_sequence);
    require(!is_partial || (delivery.fresh_until_ns == kNeverFreshNs && !delivery.is_event_end &&
                            !subscriber_.get_fresh_trading_status(delivery.instrument)),
            "a part of an event is fresh in on_update");
    const bool is_valid = visible_state.has_valid(kDefinitionValid | kStatusValid);
    const bool was_defined = state.has_valid(kDefinitionValid);
    require(was_defined || delivery.fresh_until_ns == kNeverFreshNs,
            "an update of an id without a symbol can be fresh");
    require(!is_valid || is_defined_between(expected.update.instrument_id, sequence_, visible_sequence) ||
                epoch_->get_event(visible_sequence).open_event_sequence != 0 ||
                delivery.fresh_until_ns == subscriber_.get_fresh_until_ns(),
            "an update of a valid instrument does not have the subscriber's deadline");
    if (delivery.fresh_until_ns == kNeverFreshNs) return;
    require(is_valid, "an update of an invalid instrument can be fresh");
    const std::int64_t max_age_ns = subscriber_.get_max_age_ns();
    require(delivery.fresh_until_ns == expected.origin_time_ns + max_age_ns - max_age_ns / 1024,
            "an update has the wrong deadline");
  }

  void on_event_end() {
    order_.record_deadline(subscriber_.get_fresh_until_ns());
    unended_sequence_ = 0;
    is_event_end_expected_ = false;
  }

  void on_change(const InstrumentState& state, const Change& change) {
    order_.record_deadline(subscriber_.get_fresh_until_ns());
    ++update_count_;
    if (!enter_epoch(change.epoch) || !skip_through(subscriber_.get_sequence())) return;
    const std::string symbol(subscriber_.get_symbol(change.instrument));
    InstrumentState expected_state = epoch_->find_state(symbol, sequence_);
    const InstrumentState empty;
    if (!expected_state.has_valid(kQuoteValid))
      std::tie(expected_state.quote, expected_state.quote_time_ns) = std::pair(empty.quote, 0);
    if (!expected_state.has_valid(kTradeValid))
      std::tie(expected_state.last_trade, expected_state.trade_time_ns) = std::pair(empty.last_trade, 0);
    if (!expected_state.has_valid(kStatusValid)) expected_state.status = empty.status;
    if (!expected_state.has_valid(kVolumeValid)) expected_state.volume = 0;
    if (!expected_state.has_valid(kUserValuesValid)) expected_state.user_kinds = 0;
    require(state == expected_state && change.sequence == state.sequence, "the state is wrong in on_change");
    const bool can_be_fresh =
        state.has_valid(kDefinitionValid | kStatusValid) && !is_withheld(state, change.fresh_until_ns != kNeverFreshNs);
    require(change.fresh_until_ns == (can_be_fresh ? subscriber_.get_fresh_until_ns() : kNeverFreshNs),
            "a change has the wrong deadline");
    const bool is_repeated = expired_symbols_.erase(symbol) != 0;
    if (state.has_valid(kDefinitionValid | kStatusValid) && !change.is_fresh()) expired_symbols_.insert(symbol);
    if (is_repeated) changes_[symbol].kind_bits |= ~std::uint64_t{1};
    if (invalid_symbols_.erase(symbol) != 0 && changes_.contains(symbol))
      changes_[symbol].kind_bits |= ~std::uint64_t{1};
    if (!state.has_valid(kDefinitionValid | kStatusValid)) invalid_symbols_.insert(symbol);
    const auto expected = changes_.extract(symbol);
    if (!require(!expected.empty(), "an instrument was delivered without a change")) return;
    const auto get_fields = [](const Change& any) {
      return std::tuple(any.first_sequence, any.update_count, any.kind_bits, any.includes_snapshot);
    };
    require(get_fields(change) == get_fields(expected.mapped()), "a change misstates the merged updates");
  }

  void on_gap(const Gap& gap) {
    order_.record_deadline(subscriber_.get_fresh_until_ns());
    ++gap_counts_[static_cast<int>(gap.cause)];
    unended_sequence_ = 0;
    if (gap.is_part_of_snapshot()) {
      require(epoch_ != nullptr && gap.epoch == epoch_->get_epoch() && gap.last_sequence <= sequence_,
              "an incomplete state was reported without its snapshot");
    } else if (gap.cause != GapCause::kFeedGap) {
      is_state_ahead_ = true;
      if (enter_epoch(gap.epoch)) skip_through(gap.first_sequence - 1);
      is_state_ahead_ = false;
    } else if (skip_until(gap.epoch, gap.first_sequence)) {
      const Update& expected = epoch_->get_event(++sequence_).update;
      require(expected.kind == UpdateKind::kFeedGap && have_same_bytes(gap.feed_gap, expected.feed_gap) &&
                  gap.last_sequence == gap.first_sequence,
              "a feed gap differs from the published one");
    }
    order_.check_gap(gap);
  }

  void on_snapshot(const Snapshot& snapshot) {
    order_.record_deadline(subscriber_.get_fresh_until_ns());
    const EpochModel* const epoch = model_.find_epoch(snapshot.epoch);
    const std::optional<Gap> gap = order_.check_snapshot(snapshot);
    if (!require(epoch != nullptr && snapshot.sequence <= epoch->get_last_sequence(), "no such snapshot")) return;
    if (epoch == epoch_ && !gap) {
      added_instruments_ = snapshot.changed_instruments;
      skip_through(snapshot.sequence);
      added_instruments_ = {};
    } else if (epoch != epoch_ && epoch_ != nullptr) {
      require(gap.has_value(), "an epoch change was not reported");
      require(snapshot.epoch > epoch_->get_epoch(), "the epoch went back");
    }
    // NOLINTNEXTLINE(clang-analyzer-core.CallAndMessage): the first require returned false if epoch is null.
    const FeedPosition feed_position{snapshot.epoch.counter, epoch->get_event(snapshot.sequence).next_feed_sequence};
    require(snapshot.feed_position == feed_position, "a snapshot has the wrong feed position");
    check_changed_instruments(snapshot, *epoch);
    epoch_ = epoch;
    sequence_ = snapshot.sequence;
    const bool is_one_definition =
        gap && gap->cause == GapCause::kSymbolChange && gap->first_sequence == gap->last_sequence;
    expect_snapshot_changes(snapshot, gap && !is_one_definition);
    check_exact_states();
  }

  void on_status(Status status) { order_.check_status(status, clock_()); }

 private:
  template <typename Value>
  static bool have_same_bytes(const Value& left, const Value& right) {
    using Bytes = std::array<std::byte, sizeof(Value)>;
    return std::bit_cast<Bytes>(left) == std::bit_cast<Bytes>(right);
  }

  bool require(bool condition, const char* message) {
    if (!condition && violation_.empty()) violation_ = message + (": after_sequence=" + std::to_string(sequence_));
    return condition;
  }

  // The last published sequence of the event of `sequence`.
  [[nodiscard]] std::uint64_t find_event_end(std::uint64_t sequence) const {
    while (sequence < epoch_->get_last_sequence() && epoch_->get_event(sequence).open_event_sequence != 0) ++sequence;
    return sequence;
  }
  [[nodiscard]] bool is_defined_between(std::uint32_t instrument_id, std::uint64_t sequence,
                                        std::uint64_t last_sequence) const {
    while (sequence++ != last_sequence) {
      const Update& update = epoch_->get_event(sequence).update;
      if (update.kind == UpdateKind::kDefinition && update.instrument_id == instrument_id) return true;
    }
    return false;
  }
  // Whether the state after visible_sequence lacks the end of the event of `sequence`, or a followed update of it.
  [[nodiscard]] bool is_event_partial(std::uint64_t sequence, std::uint64_t visible_sequence) const {
    const std::uint64_t end = find_event_end(sequence);
    if (end <= visible_sequence) return epoch_->get_event(end).open_event_sequence != 0;
    for (std::uint64_t later = visible_sequence + 1; later <= end; ++later) {
      const EpochModel::Event& event = epoch_->get_event(later);
      const InstrumentState state = epoch_->get_state(event.update.instrument_id, later);
      if (event.update.kind == UpdateKind::kFeedGap || (state.is_defined != 0 && is_followed(state.symbol.get_text())))
        return true;
    }
    return epoch_->get_event(end).open_event_sequence != 0;
  }
  // Whether an event keeps `state` from being fresh. If only unsubscribed updates of it remain, both are right.
  [[nodiscard]] bool is_withheld(const InstrumentState& state, bool is_shown_as_fresh) const {
    const std::uint64_t first_sequence = epoch_ != nullptr ? epoch_->get_event(sequence_).open_event_sequence : 0;
    return first_sequence != 0 && state.sequence >= first_sequence &&
           (!is_shown_as_fresh || is_event_partial(state.sequence, sequence_));
  }
  void check_event_order(const Delivery& delivery) {
    require(!is_event_end_expected_ && (unended_sequence_ == 0 || find_event_end(unended_sequence_) >= sequence_),
            "an event ended without on_event_end");
    unended_sequence_ = sequence_;
    is_event_end_expected_ = delivery.is_event_end;
  }

  [[nodiscard]] bool is_subscribed(std::uint64_t sequence) {
    const Update& update = epoch_->get_event(sequence).update;
    if (update.kind == UpdateKind::kFeedGap) return true;
    const InstrumentState state = epoch_->get_state(update.instrument_id, sequence);
    // An added symbol that no snapshot has found at this id starts with the definition of a new instrument.
    const std::string symbol(state.symbol.get_text());
    if (awaited_symbols_.contains(symbol) &&
        epoch_->get_state(update.instrument_id, sequence - 1).symbol != state.symbol && has_started(symbol)) {
      awaited_symbols_.erase(symbol);
    }
    return state.is_defined != 0 && is_followed(state.symbol.get_text());
  }
  // Whether the subscriber has a state of `symbol` from before the snapshot that is being delivered, if any.
  [[nodiscard]] bool has_started(const std::string& symbol) const {
    if (is_state_ahead_ && !subscriber_.is_conflating()) return false;
    const std::optional<InstrumentHandle> instrument = subscriber_.find_instrument(symbol);
    return instrument && subscriber_.get_last_state(*instrument).is_defined != 0 &&
           std::ranges::count(added_instruments_, *instrument) == 0;
  }
  [[nodiscard]] bool is_requested(const std::string& symbol) const {
    return !is_filtered_ || symbols_.contains(symbol) ||
           std::ranges::any_of(prefixes_, [&](const std::string& prefix) { return symbol.starts_with(prefix); });
  }
  [[nodiscard]] bool is_followed(std::string_view text) const {
    const std::string symbol(text);
    return is_requested(symbol) && !awaited_symbols_.contains(symbol);
  }
  [[nodiscard]] InstrumentState get_expected_state(const EpochModel& epoch, std::string_view symbol,
                                                   std::uint64_t sequence) const {
    return is_followed(symbol) ? epoch.find_state(symbol, sequence) : InstrumentState{};
  }
  static std::vector<std::string> get_all_symbols() {
    std::vector<std::string> symbols(RandomFeed::kSymbolCount);
    for (std::size_t index = 0; index < symbols.size(); ++index) symbols[index] = "S" + std::to_string(index);
    return symbols;
  }

  void expect_change(std::uint64_t sequence) {
    const Update& update = epoch_->get_event(sequence).update;
    if (!require(subscriber_.is_conflating() && update.kind != UpdateKind::kFeedGap, "an update was skipped silently"))
      return;
    Change& change = changes_[std::string(epoch_->get_state(update.instrument_id, sequence).symbol.get_text())];
    if (change.update_count++ == 0) change.first_sequence = sequence;
    change.kind_bits |= std::uint64_t{1} << static_cast<unsigned>(update.kind);
  }
  void expect_snapshot_changes(const Snapshot& snapshot, bool follows_gap) {
    if (!subscriber_.is_conflating()) return;
    const Change snapshot_change{{}, 0, 0, ~std::uint64_t{0}, true};
    for (auto& entry : changes_) {
      if (follows_gap) entry.second = snapshot_change;
    }
    for (const InstrumentHandle instrument : snapshot.changed_instruments) {
      changes_[std::string(subscriber_.get_symbol(instrument))] = snapshot_change;
    }
  }

  bool enter_epoch(Epoch epoch) {
    order_.require_no_open_gap();
    return require(epoch_ != nullptr && epoch == epoch_->get_epoch(), "an event is in the wrong epoch");
  }

  bool skip_through(std::uint64_t sequence) {
    if (!require(sequence >= sequence_ && sequence <= epoch_->get_last_sequence(), "a sequence is out of order")) {
      return false;
    }
    for (; sequence_ < sequence; ++sequence_) {
      if (is_subscribed(sequence_ + 1)) expect_change(sequence_ + 1);
    }
    return true;
  }
  bool skip_until(Epoch epoch, std::uint64_t sequence) {
    return enter_epoch(epoch) && require(sequence <= epoch_->get_last_sequence(), "a sequence was not published") &&
           skip_through(sequence - 1);
  }

  void check_changed_instruments(const Snapshot& snapshot, const EpochModel& epoch) {
    for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
      const std::string_view symbol = subscriber_.get_symbol({index});
      InstrumentState before = epoch_ != nullptr ? get_expected_state(*epoch_, symbol, sequence_) : InstrumentState{};
      if (subscriber_.get_last_state({index}).is_defined != 0) awaited_symbols_.erase(std::string(symbol));
      const InstrumentState after = get_expected_state(epoch, symbol, snapshot.sequence);
      before.sequence = after.sequence;
      const auto count = std::ranges::count(snapshot.changed_instruments, InstrumentHandle{index});
      require(count == 1 || (count == 0 && before == after), "changed_instruments omits a changed instrument");
    }
  }

  void check_exact_states() {
    for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
      require(subscriber_.get_last_state({index}) ==
                  get_expected_state(*epoch_, subscriber_.get_symbol({index}), sequence_),
              "a state is not exact");
    }
    for (const InstrumentState& state : epoch_->get_table(sequence_)) {
      require(state.is_defined == 0 || !is_followed(state.symbol.get_text()) ||
                  subscriber_.find_instrument(state.symbol.get_text()),
              "a symbol has no handle");
    }
  }

  void check_answers() {
    if (epoch_ != nullptr) {
      require(subscriber_.get_epoch() == epoch_->get_epoch(), "get_epoch is wrong");
      skip_through(subscriber_.get_sequence());
    }
    const std::int64_t now_ns = clock_();
    const bool is_live = subscriber_.get_status() == Status::kLive;
    if (is_live && require(epoch_ != nullptr, "live before the first snapshot")) {
      require(now_ns <= epoch_->get_exact_until_ns(sequence_) + subscriber_.get_max_age_ns(), "live beyond max_age");
    }
    if (epoch_ != nullptr) check_exact_states();
    for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
      const InstrumentState state = subscriber_.get_last_state({index});
      require(epoch_ != nullptr || state == InstrumentState{}, "a state precedes the first snapshot");
      const auto check_answer = [&](const auto& answer, std::uint8_t field, const auto& value) {
        const bool is_expected = is_live && state.has_valid(field | kDefinitionValid | kStatusValid) &&
                                 !is_withheld(state, answer.has_value());
        require(is_expected ? answer == value : !answer, "a fresh query is wrong");
      };
      check_answer(subscriber_.get_fresh_quote({index}), kQuoteValid, state.quote);
      check_answer(subscriber_.get_fresh_trade({index}), kTradeValid, state.last_trade);
      check_answer(subscriber_.get_fresh_volume({index}), kVolumeValid, state.volume);
      check_answer(subscriber_.get_fresh_trading_status({index}), kStatusValid, state.status);
      const std::optional<Book> book = subscriber_.get_fresh_book({index});
      const Book expected_book = is_live && state.book_depth != 0 ? epoch_->get_book(state) : Book{};
      if (expected_book.depth != 0 && expected_book.missing_level_count == 0) {
        check_answer(book, kBookValid, expected_book);
      } else {
        require(!book, "a book that is not restated yet is fresh");
      }
      for (std::uint32_t kind_index = 0; kind_index < RandomFeed::kUserKindCount; ++kind_index) {
        const std::optional<UserValue> answer = subscriber_.get_fresh_user_value({index}, kind_index);
        if (is_live && (state.user_kinds >> kind_index & 1U) != 0) {
          check_answer(answer, kUserValuesValid, epoch_->get_user_value(state, kind_index));
        } else {
          require(!answer, "a user value that was never published is fresh");
        }
      }
    }
  }

  const StreamModel& model_;
  bool is_filtered_;
  std::set<std::string> symbols_;
  std::set<std::string> prefixes_;
  std::set<std::string> awaited_symbols_;  // Added, and not known to have had their snapshot.
  std::uint64_t unended_sequence_ = 0;     // Of the last on_update, until on_event_end or a gap.
  bool is_event_end_expected_ = false;
  bool is_state_ahead_ = false;  // Queries in on_gap already see the snapshot.
  std::span<const InstrumentHandle> added_instruments_;
  std::map<std::string, Change> changes_;  // Not delivered yet.
  std::set<std::string> expired_symbols_;  // Their last change was not fresh.
  std::set<std::string> invalid_symbols_;  // At their last change.
  ClockFunction clock_;
  Subscriber subscriber_;

  const EpochModel* epoch_ = nullptr;
  std::uint64_t sequence_ = 0;
  EventOrderChecker order_{[this](const char* violation) { require(false, violation); }};
  std::string violation_;
  std::uint64_t update_count_ = 0;
  std::array<std::uint64_t, 8> gap_counts_{};
};

}  // namespace furlong::test_support
