#include "scenario/checker/content_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "scenario/checker/market_model.hpp"
#include "scenario/records/digest.hpp"

namespace furlong::scenario {
namespace {

DeliveryTotals subtract_totals(const DeliveryTotals& left, const DeliveryTotals& right) {
  return {left.update_count - right.update_count, left.digest - right.digest};
}

// Evaluates one reader's claims. Each check_ function needs the model at its claim's feed_count.
class ReaderContentCheck {
 public:
  ReaderContentCheck(ReaderHistory& reader, const FeedHistory& feed, const MarketModel& model)
      : reader_(reader),
        feed_(feed),
        model_(model),
        true_totals_(reader.deliveries.size()),
        lacks_definitions_(reader.states.size()),
        change_counts_(reader.changes.size()) {}

  void sum_deliveries(std::size_t claim_index) {
    DeliveryTotals& totals = true_totals_[claim_index];
    if (!reader_.is_filtered()) {
      totals = model_.get_totals();
      return;
    }
    for (std::uint32_t handle_index = 0; handle_index < reader_.instrument_ids.size(); ++handle_index) {
      totals.update_count += get_instrument(handle_index).totals.update_count;
      totals.digest += get_instrument(handle_index).totals.digest;
    }
  }

  void check_state(std::size_t claim_index) {
    StateClaim& claim = reader_.states[claim_index];
    const StateRecord& record = *claim.record;
    std::uint64_t digest = 0;
    std::uint32_t undefined_count = reader_.is_filtered() ? 0 : model_.get_defined_count();
    std::uint32_t extra_count = 0;
    std::uint32_t unlisted_count = 0;
    for (std::uint32_t handle_index = 0; handle_index < record.handle_count; ++handle_index) {
      const MarketModel::Instrument& truth = get_instrument(handle_index);
      const std::uint8_t true_fields = truth.state.valid_fields;
      const std::uint8_t flags = claim.flags.empty() ? true_fields | kIsDefinedFlag : claim.flags[handle_index];
      const std::uint8_t fields = flags & kValidFieldsMask;
      digest += hash_state(handle_index, truth.state, fields) + hash_book(handle_index, fields);
      if ((fields & ~true_fields) != 0) ++extra_count;
      claim.missing_field_count += std::popcount(static_cast<std::uint8_t>(true_fields & ~fields));
      if (truth.state.is_defined == 0) continue;
      undefined_count += (reader_.is_filtered() ? 1 : 0) - ((flags & kIsDefinedFlag) != 0 ? 1 : 0);
      if (fields == true_fields && truth.change_feed_count > claim.previous_feed_count.value_or(UINT64_MAX) &&
          !claim.is_changed(handle_index)) {
        ++unlisted_count;
      }
    }
    lacks_definitions_[claim_index] = undefined_count != 0;
    claim.missing_field_count += undefined_count;

    const auto add_violation = [&](const Rule& rule, const std::string& message) {
      constexpr std::array kReasons{"snapshot", "state after a feed gap", "final state"};
      reader_.violations.add(rule, fmt::format("{} at epoch={} sequence={} feed_sequence={}: {}",
                                               kReasons.at(static_cast<std::size_t>(record.reason)),
                                               record.epoch.counter, record.sequence, claim.feed_count, message));
    };
    if (digest != record.state_digest || extra_count != 0) {
      add_violation(kStateRule, "a valid field differs from the true state");
    }
    if (claim.missing_field_count != 0 && !feed_.allows_feed_gaps()) {
      add_violation(kValidityRule, fmt::format("missing_field_count={} without a feed gap", claim.missing_field_count));
    }
    if (unlisted_count != 0) {
      add_violation(kChangedInstrumentsRule, fmt::format("{} changed instruments are not listed", unlisted_count));
    }
  }

  // No feed gap follows the state before the final one, so each field that the feed has restated since must be valid.
  void check_final_validity(std::size_t claim_index) {
    const StateClaim& claim = reader_.states[claim_index];
    if (claim.record->reason != StateReason::kFinal || claim.flags.empty()) return;
    const StateClaim& previous = reader_.states[claim_index - 1];
    std::uint32_t invalid_count = 0;
    for (std::uint32_t handle_index = 0; handle_index < previous.record->handle_count; ++handle_index) {
      if (!previous.flags.empty() && (previous.flags[handle_index] & kIsDefinedFlag) == 0) continue;
      const std::uint8_t required = get_instrument(handle_index).get_fields_restated_after(previous.feed_count);
      if (handle_index >= claim.flags.size() || (required & ~claim.flags[handle_index]) != 0) ++invalid_count;
    }
    if (invalid_count == 0) return;
    reader_.violations.add(
        kValidityRule, fmt::format("{} instruments end with an invalid field that the feed restated", invalid_count));
  }

  void check_fresh_value(std::size_t claim_index) {
    const FreshClaim& claim = reader_.fresh_answers[claim_index];
    const FreshAnswerRecord& answer = *claim.record;
    // A reader that was killed may not have recorded all of its symbols.
    if (answer.handle_index >= reader_.instrument_ids.size()) return;
    if (answer.source == FreshSource::kBook) return check_fresh_book(claim);
    if (answer.source >= FreshSource::kLiveStatus) return;
    const InstrumentState& truth = get_instrument(answer.handle_index).state;
    const std::array<std::pair<std::uint8_t, std::uint64_t>, 4> true_values{
        {{kQuoteValid, hash_value(truth.quote)},
         {kTradeValid, hash_value(truth.last_trade)},
         {kVolumeValid, hash_value(truth.volume)},
         {kStatusValid, hash_value(truth.status)}}};
    const auto [field, value_hash] = true_values.at(static_cast<std::size_t>(answer.source));
    if (truth.has_valid(field) && answer.value_hash == value_hash) return;
    reader_.violations.add(kFreshValueRule,
                           fmt::format("a fresh value is wrong: instrument_id={} field={} feed_sequence={}",
                                       reader_.instrument_ids[answer.handle_index], field, claim.feed_count));
  }

  void count_before_change(std::size_t claim_index) {
    change_counts_[claim_index].before_first = count_updates(claim_index);
  }
  void count_after_change(std::size_t claim_index) {
    change_counts_[claim_index].after_last = count_updates(claim_index);
  }

  void check_change(std::size_t claim_index) {
    const ChangeClaim& claim = reader_.changes[claim_index];
    const ChangeRecord& record = *claim.record;
    if (record.handle_index >= reader_.instrument_ids.size()) return;
    change_counts_[claim_index].at_delivery = count_updates(claim_index);
    const InstrumentState& truth = get_instrument(record.handle_index).state;
    const bool has_true_fields =
        feed_.allows_feed_gaps() ? truth.has_valid(record.valid_fields) : truth.valid_fields == record.valid_fields;
    const std::uint64_t true_hash = hash_state(record.handle_index, truth, record.valid_fields) +
                                    hash_book(record.handle_index, record.valid_fields);
    if (has_true_fields && record.state_hash == true_hash) return;
    reader_.violations.add(kChangeStateRule,
                           fmt::format("the delivered state is not the true one: instrument_id={} feed_sequence={}",
                                       reader_.instrument_ids[record.handle_index], claim.feed_count));
  }

  // Needs the results of the three functions above.
  void compare_merged_updates() {
    for (std::size_t index = 0; index < reader_.changes.size(); ++index) {
      const ChangeClaim& claim = reader_.changes[index];
      const ChangeRecord& record = *claim.record;
      const ChangeCounts& counts = change_counts_[index];
      if (record.update_count == 0 || record.handle_index >= reader_.instrument_ids.size()) continue;
      const std::uint64_t expected_count = counts.at_delivery - counts.before_first;
      if (record.update_count == expected_count && counts.after_last == counts.at_delivery) continue;
      reader_.violations.add(
          kMergedUpdatesRule,
          fmt::format("changes of instrument_id={} merged feed sequences [{}, {}] with update_count={}; expected "
                      "update_count={} up to feed_sequence={}",
                      reader_.instrument_ids[record.handle_index], claim.merged_range.begin + 1, claim.merged_range.end,
                      record.update_count, expected_count, claim.feed_count));
    }
  }

  // Needs the results of every sum_deliveries and check_state.
  void compare_deliveries() {
    if (reader_.get_header().is_conflating != 0) return compare_merged_updates();
    std::vector<std::uint8_t> is_defined;  // By instrument_id. Empty unless the reader lacks a definition.
    for (std::size_t index = 0; index < reader_.deliveries.size(); ++index) {
      const DeliveryClaim& claim = reader_.deliveries[index];
      if (claim.start_state_index) {
        is_defined = list_defined_instruments(*claim.start_state_index);
        continue;
      }
      const DeliveryClaim& previous = reader_.deliveries[index - 1];
      const IndexRange range{previous.feed_count, claim.feed_count};
      const DeliveryTotals actual = subtract_totals(claim.totals, previous.totals);
      const DeliveryTotals expected = is_defined.empty() ? subtract_totals(true_totals_[index], true_totals_[index - 1])
                                                         : sum_range(range, is_defined);
      if (actual == expected) continue;
      reader_.violations.add(actual.update_count < expected.update_count ? kSilentSkipRule : kContentRule,
                             fmt::format("feed sequences [{}, {}] were delivered with update_count={} digest={:x}; "
                                         "expected update_count={} digest={:x}",
                                         range.begin + 1, range.end, actual.update_count, actual.digest,
                                         expected.update_count, expected.digest));
    }
  }

 private:
  // The true number of an instrument's updates at three positions.
  struct ChangeCounts {
    std::uint64_t before_first = 0;
    std::uint64_t after_last = 0;
    std::uint64_t at_delivery = 0;
  };

  void check_fresh_book(const FreshClaim& claim) {
    const std::uint32_t handle_index = claim.record->handle_index;
    const std::uint32_t instrument_id = reader_.instrument_ids[handle_index];
    const bool is_whole = model_.has_whole_book(instrument_id);
    if (is_whole && claim.record->value_hash == hash_book(handle_index, kBookValid)) return;
    reader_.violations.add(kFreshValueRule, fmt::format("a fresh book {}: instrument_id={} feed_sequence={}",
                                                        is_whole ? "is wrong" : "is not that of a whole event",
                                                        instrument_id, claim.feed_count));
  }

  [[nodiscard]] std::uint64_t hash_book(std::uint32_t handle_index, std::uint8_t fields) const {
    return model_.hash_book(handle_index, reader_.instrument_ids[handle_index], fields);
  }

  [[nodiscard]] std::uint64_t count_updates(std::size_t change_index) const {
    const std::uint32_t handle_index = reader_.changes[change_index].record->handle_index;
    return handle_index < reader_.instrument_ids.size() ? get_instrument(handle_index).totals.update_count : 0;
  }

  [[nodiscard]] const MarketModel::Instrument& get_instrument(std::uint32_t handle_index) const {
    static constexpr MarketModel::Instrument kUndefined;
    const std::uint32_t instrument_id = reader_.instrument_ids[handle_index];
    return instrument_id != kUnknownId ? model_.get_instruments()[instrument_id] : kUndefined;
  }

  [[nodiscard]] std::vector<std::uint8_t> list_defined_instruments(std::size_t state_index) const {
    if (!lacks_definitions_[state_index]) return {};
    const StateClaim& claim = reader_.states[state_index];
    std::vector<std::uint8_t> is_defined(model_.get_instruments().size());
    for (std::uint32_t handle_index = 0; handle_index < claim.record->handle_count; ++handle_index) {
      const std::uint32_t instrument_id = reader_.instrument_ids[handle_index];
      if (instrument_id == kUnknownId) continue;
      is_defined[instrument_id] = claim.flags.empty() ? 1 : claim.flags[handle_index] & kIsDefinedFlag;
    }
    return is_defined;
  }

  // If a feed gap took a definition, that instrument's updates are not delivered until the feed repeats it. The
  // model's running sums include them, so this reads the range again.
  [[nodiscard]] DeliveryTotals sum_range(const IndexRange& range, std::vector<std::uint8_t>& is_defined) const {
    const std::vector<std::uint8_t> is_subscribed = reader_.make_subscription_mask(feed_.get_schedule());
    DeliveryTotals totals;
    for (auto cursor = feed_.make_cursor(range.begin); cursor.get_index() < range.end; cursor.advance()) {
      if (is_subscribed[cursor.get_instrument_id()] == 0) continue;
      const Update update = cursor.get_update();
      if (update.kind == UpdateKind::kDefinition) is_defined[update.instrument_id] = 1;
      if (is_defined[update.instrument_id] == 0) continue;
      ++totals.update_count;
      totals.digest += hash_update(cursor.get_index() + 1, update);
    }
    return totals;
  }

  ReaderHistory& reader_;
  const FeedHistory& feed_;
  const MarketModel& model_;
  std::vector<DeliveryTotals> true_totals_;  // Indexed like reader_.deliveries.
  std::vector<bool> lacks_definitions_;      // Indexed like reader_.states.
  std::vector<ChangeCounts> change_counts_;  // Indexed like reader_.changes.
};

struct Probe {
  std::uint64_t feed_count;
  ReaderContentCheck* check;
  void (ReaderContentCheck::*evaluate)(std::size_t);
  std::size_t claim_index;
};

}  // namespace

void check_content(std::span<ReaderHistory* const> readers, const FeedHistory& feed) {
  MarketModel model(feed.get_schedule(), feed.get_header().start_time_ns);
  std::deque<ReaderContentCheck> checks;
  std::vector<Probe> probes;
  for (ReaderHistory* const reader : readers) {
    ReaderContentCheck& check = checks.emplace_back(*reader, feed, model);
    const auto add_probes = [&](const auto& claims, void (ReaderContentCheck::*evaluate)(std::size_t)) {
      for (std::size_t index = 0; index < claims.size(); ++index) {
        probes.push_back({claims[index].feed_count, &check, evaluate, index});
      }
    };
    add_probes(reader->deliveries, &ReaderContentCheck::sum_deliveries);
    add_probes(reader->states, &ReaderContentCheck::check_state);
    add_probes(reader->states, &ReaderContentCheck::check_final_validity);
    add_probes(reader->fresh_answers, &ReaderContentCheck::check_fresh_value);
    add_probes(reader->changes, &ReaderContentCheck::check_change);
    for (std::size_t index = 0; index < reader->changes.size(); ++index) {
      const IndexRange& range = reader->changes[index].merged_range;
      probes.push_back({range.begin, &check, &ReaderContentCheck::count_before_change, index});
      probes.push_back({range.end, &check, &ReaderContentCheck::count_after_change, index});
    }
  }
  std::ranges::sort(probes, {}, &Probe::feed_count);
  for (const Probe& probe : probes) {
    model.advance_to(probe.feed_count);
    (probe.check->*probe.evaluate)(probe.claim_index);
  }
  for (ReaderContentCheck& check : checks) check.compare_deliveries();
}

}  // namespace furlong::scenario
