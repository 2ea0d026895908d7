#pragma once

#include <algorithm>
#include <cstring>
#include <optional>
#include <string>
#include <vector>

#include "furlong/subscriber.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

// A real Subscriber whose every event and answer is compared with a StreamModel.
class CheckingReader {
 public:
  CheckingReader(const StreamModel& model, const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider)
      : model_(model), symbols_(options.symbols), clock_(options.clock), subscriber_(options, std::move(provider)) {}
  CheckingReader(TestHost& host, std::vector<std::string> symbols)
      : CheckingReader(host.get_model(), {.stream = "test", .symbols = std::move(symbols), .clock = &get_test_time_ns},
                       host.make_provider()) {}

  std::size_t poll() {
    const std::size_t update_count = subscriber_.poll(*this);
    require(!gap_, "a gap had no snapshot in the same poll");
    check_answers();
    return update_count;
  }

  [[nodiscard]] bool is_at_end_of(const EpochModel& epoch) const {
    return subscriber_.get_epoch() == epoch.get_epoch() && subscriber_.get_sequence() == epoch.get_last_sequence();
  }
  // Polls, and advances the test clock past the snapshot rate limit, until it is live at the end of `epoch`.
  void catch_up(const EpochModel& epoch) {
    for (int poll_count = 0; poll_count < 1000; ++poll_count) {
      poll();
      if (is_at_end_of(epoch) && status_ == Status::kLive) return;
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
    ++update_count_;
    if (!skip_until(delivery.epoch, delivery.sequence)) return;
    const EpochModel::Event& expected = epoch_->get_event(++sequence_);
    require(have_same_bytes(update, expected.update), "an update differs from the published one");
    require(is_subscribed(sequence_), "an update is not subscribed");
    const InstrumentState state = epoch_->get_state(expected.update.instrument_id, sequence_);
    require(subscriber_.get_symbol(delivery.instrument) == state.symbol.get_text(), "an update has the wrong handle");
    require(subscriber_.get_last_state(delivery.instrument) == state, "the state is wrong in on_update");
    if (delivery.fresh_until_ns == kNeverFreshNs) return;
    require(state.has_valid(kDefinitionValid | kStatusValid), "an update of an invalid instrument can be fresh");
    const std::int64_t max_age_ns = subscriber_.get_max_age_ns();
    require(delivery.fresh_until_ns == expected.origin_time_ns + max_age_ns - max_age_ns / 1024,
            "an update has the wrong deadline");
  }

  void on_gap(const Gap& gap) {
    ++gap_counts_[static_cast<int>(gap.cause)];
    if (gap.is_part_of_snapshot()) {
      require(!gap_ && epoch_ != nullptr && gap.epoch == epoch_->get_epoch() && gap.last_sequence <= sequence_,
              "an incomplete state was reported without its snapshot");
    } else if (gap.cause != GapCause::kFeedGap) {
      require(!gap_ && epoch_ != nullptr && gap.epoch == epoch_->get_epoch(), "a gap is in the wrong epoch");
      if (epoch_ != nullptr) skip_through(gap.first_sequence - 1);
      gap_ = gap;
    } else if (skip_until(gap.epoch, gap.first_sequence)) {
      const Update& expected = epoch_->get_event(++sequence_).update;
      require(expected.kind == UpdateKind::kFeedGap && have_same_bytes(gap.feed_gap, expected.feed_gap) &&
                  gap.last_sequence == gap.first_sequence,
              "a feed gap differs from the published one");
    }
  }

  void on_snapshot(const Snapshot& snapshot) {
    const EpochModel* const epoch = model_.find_epoch(snapshot.epoch);
    const std::optional<Gap> gap = std::exchange(gap_, std::nullopt);
    if (!require(epoch != nullptr && snapshot.sequence <= epoch->get_last_sequence(), "no such snapshot")) return;
    if (epoch == epoch_ && gap) {
      require(gap->first_sequence <= gap->last_sequence && gap->last_sequence == snapshot.sequence &&
                  gap->cause != GapCause::kEpochChange,
              "a gap does not end at its snapshot");
    } else if (epoch == epoch_) {
      skip_through(snapshot.sequence);
    } else if (epoch_ != nullptr) {
      require(gap && gap->cause == GapCause::kEpochChange && gap->last_sequence == kUnknownSequence,
              "an epoch change was not reported");
      require(snapshot.epoch > epoch_->get_epoch(), "the epoch went back");
    }
    // NOLINTNEXTLINE(clang-analyzer-core.CallAndMessage): the first require returned false if epoch is null.
    const FeedPosition feed_position{snapshot.epoch.counter, epoch->get_event(snapshot.sequence).next_feed_sequence};
    require(snapshot.feed_position == feed_position, "a snapshot has the wrong feed position");
    check_changed_instruments(snapshot, *epoch);
    epoch_ = epoch;
    sequence_ = snapshot.sequence;
    check_exact_states();
  }

  void on_status(Status status) {
    require(status != status_, "a status was repeated");
    require(status != Status::kBlind || status_ == Status::kStale, "blind did not follow stale");
    require(status != Status::kStale || status_ == Status::kLive, "stale did not follow live");
    status_ = status;
  }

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

  [[nodiscard]] bool is_subscribed(std::uint64_t sequence) const {
    const Update& update = epoch_->get_event(sequence).update;
    if (update.kind == UpdateKind::kFeedGap) return true;
    const InstrumentState state = epoch_->get_state(update.instrument_id, sequence);
    return state.is_defined != 0 && (symbols_.empty() || std::ranges::count(symbols_, state.symbol.get_text()) != 0);
  }

  bool skip_through(std::uint64_t sequence) {
    if (!require(sequence >= sequence_ && sequence <= epoch_->get_last_sequence(), "a sequence is out of order")) {
      return false;
    }
    for (; sequence_ < sequence; ++sequence_) require(!is_subscribed(sequence_ + 1), "an update was skipped silently");
    return true;
  }
  bool skip_until(Epoch epoch, std::uint64_t sequence) {
    return require(epoch_ != nullptr && epoch == epoch_->get_epoch() && !gap_, "an event is in the wrong epoch") &&
           require(sequence <= epoch_->get_last_sequence(), "a sequence was not published") &&
           skip_through(sequence - 1);
  }

  void check_changed_instruments(const Snapshot& snapshot, const EpochModel& epoch) {
    for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
      const std::string_view symbol = subscriber_.get_symbol({index});
      InstrumentState before = epoch_ != nullptr ? epoch_->find_state(symbol, sequence_) : InstrumentState{};
      const InstrumentState after = epoch.find_state(symbol, snapshot.sequence);
      before.sequence = after.sequence;
      const auto count = std::ranges::count(snapshot.changed_instruments, InstrumentHandle{index});
      require(count == 1 || (count == 0 && before == after), "changed_instruments omits a changed instrument");
    }
  }

  void check_exact_states() {
    for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
      require(subscriber_.get_last_state({index}) == epoch_->find_state(subscriber_.get_symbol({index}), sequence_),
              "a state is not exact");
    }
    if (!symbols_.empty()) return;
    for (const InstrumentState& state : epoch_->get_table(sequence_)) {
      require(state.is_defined == 0 || subscriber_.find_instrument(state.symbol.get_text()), "a symbol has no handle");
    }
  }

  // During a gap a last known state can be of any sequence and epoch, but it is never torn.
  void check_last_known_state(InstrumentHandle instrument) {
    const InstrumentState state = subscriber_.get_last_state(instrument);
    if (state.is_defined == 0) return;
    const auto has_published = [&](const EpochModel& epoch) {
      if (state.sequence > epoch.get_last_sequence()) return false;
      InstrumentState expected = epoch.find_state(subscriber_.get_symbol(instrument), state.sequence);
      expected.valid_fields = state.valid_fields;
      return state == expected;
    };
    require(std::ranges::any_of(model_.get_epochs(), has_published), "a last known state was never published");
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
      check_exact_states();
    }
    for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
      if (!is_live) check_last_known_state({index});
      const InstrumentState state = subscriber_.get_last_state({index});
      const auto check_answer = [&](const auto& answer, std::uint8_t field, const auto& value) {
        const bool is_expected = is_live && state.has_valid(field | kDefinitionValid | kStatusValid);
        require(is_expected ? answer == value : !answer, "a fresh query is wrong");
      };
      check_answer(subscriber_.get_fresh_quote({index}), kQuoteValid, state.quote);
      check_answer(subscriber_.get_fresh_trade({index}), kTradeValid, state.last_trade);
      check_answer(subscriber_.get_fresh_volume({index}), kVolumeValid, state.volume);
      check_answer(subscriber_.get_fresh_trading_status({index}), kStatusValid, state.status);
    }
  }

  const StreamModel& model_;
  std::vector<std::string> symbols_;
  ClockFunction clock_;
  Subscriber subscriber_;

  const EpochModel* epoch_ = nullptr;
  std::uint64_t sequence_ = 0;
  std::optional<Gap> gap_;
  Status status_ = Status::kStale;
  std::string violation_;
  std::uint64_t update_count_ = 0;
  std::array<std::uint64_t, 8> gap_counts_{};
};

}  // namespace furlong::test_support
