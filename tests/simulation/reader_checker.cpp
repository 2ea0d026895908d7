#include "simulation/reader_checker.hpp"

#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

namespace furlong::simulation {
namespace {

thread_local std::int64_t reader_time_ns = 0;  // The clock of the reader that is running.

std::int64_t get_reader_time_ns() noexcept { return reader_time_ns; }

void require(bool condition, const char* violation) {
  if (!condition) throw std::runtime_error(violation);
}

bool is_equal(const TrueState& left, const TrueState& right) {
  return left.is_defined == right.is_defined && left.has_quote == right.has_quote && left.quote == right.quote &&
         left.last_trade == right.last_trade && left.volume == right.volume && left.status == right.status;
}

}  // namespace

ReaderChecker::ReaderChecker(Truth& truth, const Host& host, Random& random)
    : truth_(truth),
      host_(host),
      random_(random),
      subscriber_(draw_options(), host.make_provider([this] { has_new_segment_ = true; })) {}

SubscriberOptions ReaderChecker::draw_options() {
  SubscriberOptions options{.stream = "simulation", .clock = &get_reader_time_ns};
  options.replay_until_lapped = random_.draw_percent(20);
  const bool is_filtered = random_.draw_percent(50);
  for (std::uint32_t index = 0; index < truth_.feed.get_symbol_count(); ++index) {
    is_defined_.push_back(false);
    is_subscribed_.push_back(!is_filtered || index == 1 || random_.draw_percent(20));
    if (is_filtered && is_subscribed_.back()) options.symbols.push_back(FeedModel::get_symbol(index));
  }
  return options;
}

void ReaderChecker::step(std::int64_t true_ns) {
  true_ns_ = true_ns;
  reader_time_ns = host_.get_local_time_ns(true_ns);
  check_fresh_query();  // Also while paused: this is the query that follows the pause, before any poll.
  if (true_ns < paused_until_ns || (true_ns < slow_until_ns && !random_.draw_percent(5))) return;
  if (status_ == Status::kStale && !stale_since_ns_) stale_since_ns_ = true_ns;
  for (int count = 0; count < (true_ns < slow_until_ns ? 1 : 8) && subscriber_.poll(*this) != 0;) ++count;
  require(!open_gap_, "P4: a gap without its snapshot");
  require(subscriber_.get_epoch() == epoch_, "P2: the epoch changed without a snapshot");
  if (epoch_ != Epoch{}) skip_unsubscribed(subscriber_.get_sequence() + 1);
  require(status_ != Status::kStale || true_ns - stale_since_ns_.value_or(true_ns) <= kSecondNs,
          "P4: stale for a second without reporting blind");
  check_fresh_query();
}

void ReaderChecker::skip_unsubscribed(std::uint64_t sequence) {
  require(sequence >= next_sequence_, "P2: a sequence went back");
  for (; next_sequence_ < sequence; ++next_sequence_, ++feed_position_.next_sequence) {
    const std::uint64_t index = truth_.feed.get_index(feed_position_);
    require(index < truth_.feed.get_size(), "P1: a sequence beyond the feed");
    // After a feed gap, a subscriber cannot know the symbol of an id whose definition was missed.
    const std::uint32_t symbol_index = truth_.feed.get_symbol_index(index);
    if (!is_subscribed_[symbol_index]) continue;
    require(truth_.allows_feed_gaps && truth_.feed.get_updates()[index].kind != UpdateKind::kDefinition &&
                !is_defined_[symbol_index],
            "P2: a subscribed update was skipped silently");
  }
}

void ReaderChecker::check_numbering() {
  const std::uint64_t index = truth_.feed.get_index(feed_position_);
  require(truth_.numbering[epoch_].try_emplace(next_sequence_, index).first->second == index,
          "P1: two readers saw different content for one number");
  truth_.digest = (truth_.digest + index + static_cast<std::uint64_t>(true_ns_) + epoch_.incarnation) * 0x100'0000'01B3;
}

void ReaderChecker::on_update(const Update& update, const Delivery& delivery) {
  require(delivery.epoch == epoch_ && !open_gap_, "P2: an update outside the snapshot's epoch");
  skip_unsubscribed(delivery.sequence);
  const std::uint64_t index = truth_.feed.get_index(feed_position_);
  require(
      // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): the feed zeroes unused bytes.
      index < truth_.feed.get_size() && std::memcmp(&update, &truth_.feed.get_updates()[index], sizeof(update)) == 0,
      "P1: an update differs from the feed");
  const std::uint32_t symbol_index = truth_.feed.get_symbol_index(index);
  require(is_subscribed_[symbol_index] &&
              subscriber_.get_symbol(delivery.instrument) == FeedModel::get_symbol(symbol_index),
          "P1: an update under the wrong handle");
  is_defined_[symbol_index] = true;
  ++next_sequence_;
  ++feed_position_.next_sequence;
  if (next_sequence_ % 8 == 0) check_numbering();
  check_state(symbol_index, !truth_.allows_feed_gaps);
  check_restated_field(update, delivery.instrument);
  if (delivery.is_fresh()) check_age();
}

void ReaderChecker::on_gap(const Gap& gap) {
  require(gap.epoch == epoch_ && !open_gap_, "P2: a gap outside the snapshot's epoch");
  skip_unsubscribed(gap.first_sequence);
  if (gap.cause != GapCause::kFeedGap) {
    open_gap_ = gap;
    return;
  }
  require(truth_.allows_feed_gaps, "P7: a feed gap although one publisher always had the whole feed");
  require(gap.feed_gap.first_missing_sequence == feed_position_.next_sequence, "P2: a feed gap with the wrong range");
  ++next_sequence_;
  feed_position_.next_sequence = gap.feed_gap.next_sequence;
  check_all_states(false);
}

void ReaderChecker::on_snapshot(const Snapshot& snapshot) {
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
  }
  check_changes(snapshot);
  open_gap_.reset();
  epoch_ = snapshot.epoch;
  has_new_segment_ = false;
  for (std::uint32_t index = 0; index < is_defined_.size(); ++index) {
    const auto instrument = subscriber_.find_instrument(FeedModel::get_symbol(index));
    is_defined_[index] = instrument && subscriber_.get_last_state(*instrument).is_defined != 0;
  }
  next_sequence_ = snapshot.sequence + 1;
  feed_position_ = snapshot.feed_position;
  check_numbering();
  check_all_states(!truth_.allows_feed_gaps);
}

// Within an epoch both sequences advance together, except at a feed gap, which only a reported gap may hide.
void ReaderChecker::check_feed_position(const Snapshot& snapshot) const {
  const std::uint64_t expected_sequence = feed_position_.next_sequence + (snapshot.sequence + 1 - next_sequence_);
  const std::uint64_t sequence = snapshot.feed_position.next_sequence;
  require(snapshot.feed_position.session_id == feed_position_.session_id &&
              (sequence == expected_sequence || (open_gap_ && truth_.allows_feed_gaps && sequence > expected_sequence)),
          "P2: the snapshot's feed position does not match its sequence");
}

// However much was lost before, the update that states a field makes it valid at once.
void ReaderChecker::check_restated_field(const Update& update, InstrumentHandle instrument) const {
  std::uint8_t field = kDefinitionValid;
  if (update.kind == UpdateKind::kQuote) field = kQuoteValid;
  if (update.kind == UpdateKind::kTrade) field = kTradeValid;
  if (update.kind == UpdateKind::kStatus) field = kStatusValid;
  if (update.kind == UpdateKind::kTradeSummary) field = kVolumeValid;
  require(subscriber_.get_last_state(instrument).has_valid(field), "P7: a restated field is not valid");
}

void ReaderChecker::check_changes(const Snapshot& snapshot) const {
  if (epoch_ == Epoch{} || truth_.allows_feed_gaps) return;
  for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
    if (!is_subscribed_[index] ||
        is_equal(truth_.feed.get_state(index, feed_position_), truth_.feed.get_state(index, snapshot.feed_position))) {
      continue;
    }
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

void ReaderChecker::check_all_states(bool requires_validity) const {
  for (std::uint32_t index = 0; index < is_subscribed_.size(); ++index) {
    if (is_subscribed_[index]) check_state(index, requires_validity);
  }
}

void ReaderChecker::check_state(std::uint32_t symbol_index, bool requires_validity) const {
  const TrueState expected = truth_.feed.get_state(symbol_index, feed_position_);
  const auto instrument = subscriber_.find_instrument(FeedModel::get_symbol(symbol_index));
  const InstrumentState state = instrument ? subscriber_.get_last_state(*instrument) : InstrumentState{};
  const auto check_field = [&](std::uint8_t field, bool exists, bool is_same) {
    if (state.has_valid(field)) {
      require(exists && is_same, "P4: a valid field differs from the true state");
    } else {
      require(!exists || !requires_validity, "P7: a field was lost");
    }
  };
  check_field(kDefinitionValid, expected.is_defined, true);
  check_field(kStatusValid, expected.is_defined, state.status == expected.status);
  check_field(kVolumeValid, expected.is_defined, state.volume == expected.volume);
  check_field(kQuoteValid, expected.has_quote, state.quote == expected.quote);
  check_field(kTradeValid, expected.last_trade.price != kNoPrice, state.last_trade == expected.last_trade);
}

void ReaderChecker::check_age() {
  ++truth_.fresh_answer_count;
  const std::vector<std::int64_t>& arrivals_ns = truth_.arrivals_ns[truth_.epoch_hosts.at(epoch_)];
  const std::uint64_t index = truth_.feed.get_index(feed_position_);
  if (index >= arrivals_ns.size() || true_ns_ - arrivals_ns[index] <= truth_.max_age_ns) return;
  throw std::runtime_error(fmt::format("P6: fresh at age_ns={}", true_ns_ - arrivals_ns[index]));
}

void ReaderChecker::check_fresh_query() {
  const bool is_live = subscriber_.get_status() == Status::kLive;
  if (is_live) check_age();
  require(is_live || !subscriber_.get_fresh_quote({0}), "P6: a fresh quote while not live");
}

}  // namespace furlong::simulation
