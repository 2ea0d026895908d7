#include "scenario/checker/reader_history.hpp"

#include <fmt/format.h>

namespace furlong::scenario {
namespace {

// A killed feeder may have published a batch that it did not count.
constexpr std::uint64_t kMaxUncountedUpdateCount = 4096;

class HistoryParser {
 public:
  HistoryParser(ReaderHistory& history, const FeedHistory& feed) : history_(history), feed_(feed) {}

  void parse(const RecordView& view) {
    switch (view.type) {
      case RecordType::kSymbols:
        return add_symbols(view.get_tail<SymbolsRecord, Symbol>());
      case RecordType::kCheckpoint:
        return add_checkpoint(view.get_record<CheckpointRecord>());
      case RecordType::kContinuation:
        return add_continuation(view.get_record<ContinuationRecord>());
      case RecordType::kTimeSamples:
        return;
      case RecordType::kGap:
        return add_gap(view.get_record<GapRecord>());
      case RecordType::kState:
        return add_state(view);
      case RecordType::kStatus:
        return add_status(view.get_record<StatusRecord>());
      case RecordType::kRepeatedStatus:
        return check_repeated_status(view.get_record<RepeatedStatusRecord>());
      case RecordType::kFreshAnswer:
        return add_fresh_answer(view.get_record<FreshAnswerRecord>());
      case RecordType::kChange:
        return add_change(view.get_record<ChangeRecord>());
      case RecordType::kMemory:
        return history_.memory_samples.push_back(view.get_record<MemoryRecord>());
      default:
        return add_order_error(view.get_record<OrderErrorRecord>());
    }
  }

  void finish() {
    if (has_final_state_) return;
    if (!history_.description.is_killed) {
      add_violation(kFinalStateRule, "the reader ended without a final state, and the runner did not kill it");
    }
    const ReaderHeader& header = history_.get_header();
    const CheckpointRecord& last = header.open_checkpoints.at(static_cast<std::size_t>(header.open_checkpoint_index));
    // It predates the appended records if the reader was killed inside a poll.
    if (last.time.time_ns > history_.last_time.time_ns && !open_gap_) add_checkpoint(last);
  }

 private:
  [[nodiscard]] bool has_snapshot() const { return !history_.mappings.empty(); }
  [[nodiscard]] SequenceMapping& get_mapping() { return history_.mappings.back(); }
  [[nodiscard]] Epoch get_epoch() { return has_snapshot() ? get_mapping().epoch : Epoch{}; }

  void add_violation(const Rule& rule, const std::string& message) {
    const std::int64_t offset_ns = history_.last_time.time_ns - feed_.get_header().start_time_ns;
    history_.violations.add(rule, fmt::format("{} (run_time_ns={})", message, offset_ns));
  }

  void add_event(ReaderEvent::Kind kind) { history_.events.push_back({kind, history_.last_time, get_epoch()}); }

  // Clamped to what was published, so that a wrong number cannot make the model run without end.
  std::uint64_t get_feed_count(std::uint64_t sequence) {
    const std::uint64_t feed_count = sequence + get_mapping().feed_offset;
    const bool is_count_final = feed_.get_header().state == static_cast<std::int64_t>(FeederState::kFinished);
    const std::uint64_t limit = feed_.get_published_count() + (is_count_final ? 0 : kMaxUncountedUpdateCount);
    if (feed_count <= limit) return feed_count;
    add_violation(kUnpublishedRule, fmt::format("sequence={} is feed_sequence={}, but published_count={}", sequence,
                                                feed_count, feed_.get_published_count()));
    return limit;
  }

  void add_symbols(std::span<const Symbol> symbols) {
    for (const Symbol& symbol : symbols) {
      history_.instrument_ids.push_back(feed_.find_instrument_id(symbol).value_or(kUnknownId));
    }
  }

  // The reader was given every subscribed update up to `sequence`.
  void extend_run(const Epoch& epoch, std::uint64_t sequence, const DeliveryTotals& totals) {
    if (!has_snapshot()) {
      if (totals.update_count != 0) add_violation(kOrderRule, "an update preceded the first snapshot");
      return;
    }
    SequenceMapping& mapping = get_mapping();
    if (epoch != mapping.epoch || sequence < mapping.last_sequence) {
      return add_violation(kOrderRule, fmt::format("epoch={} sequence={} followed epoch={} sequence={}", epoch.counter,
                                                   sequence, mapping.epoch.counter, mapping.last_sequence));
    }
    mapping.last_sequence = sequence;
    history_.deliveries.push_back({get_feed_count(sequence), totals});
  }

  void require_no_open_gap() {
    if (!open_gap_) return;
    add_violation(kGapRangeRule, fmt::format("no snapshot followed the gap with first_sequence={} in the same poll",
                                             open_gap_->gap.first_sequence));
    open_gap_.reset();
  }

  void add_checkpoint(const CheckpointRecord& record) {
    history_.last_time = record.time;
    require_no_open_gap();
    extend_run(record.epoch, record.sequence, record.totals);
  }

  // The numbering continues, so the content check covers the updates on both sides.
  void add_continuation(const ContinuationRecord& record) {
    if (!has_snapshot()) return add_violation(kOrderRule, "an epoch was continued before the first snapshot");
    const std::uint64_t sequence = std::max(record.sequence, get_mapping().last_sequence);
    add_checkpoint({record.time, get_epoch(), sequence, record.totals});
    history_.mappings.push_back({record.epoch, sequence, sequence, get_mapping().feed_offset});
    add_event(ReaderEvent::Kind::kContinuation);
  }

  void add_gap(const GapRecord& record) {
    history_.last_time = record.time;
    require_no_open_gap();
    if (!has_snapshot()) return add_violation(kGapRangeRule, "a gap preceded the first snapshot");
    const Gap& gap = record.gap;
    extend_run(gap.epoch, gap.first_sequence - 1, record.totals);
    add_event(ReaderEvent::Kind::kGap);
    ++history_.gap_counts_by_cause[gap.cause];
    if (gap.cause != GapCause::kFeedGap) {
      open_gap_ = record;
      return;
    }
    const FeedGap& missing = gap.feed_gap;
    if (gap.last_sequence != gap.first_sequence || missing.next_sequence <= missing.first_missing_sequence ||
        missing.first_missing_sequence != gap.first_sequence + get_mapping().feed_offset) {
      add_violation(kGapRangeRule, fmt::format("feed gap at sequences [{}, {}] has first_missing_sequence={} "
                                               "next_sequence={}, with feed_offset={}",
                                               gap.first_sequence, gap.last_sequence, missing.first_missing_sequence,
                                               missing.next_sequence, get_mapping().feed_offset));
    }
    if (!feed_.allows_feed_gaps()) add_violation(kValidityRule, "a feed gap was reported, but the feed had none");
    history_.feed_gaps.push_back({missing.first_missing_sequence - 1, missing.next_sequence - 1});
    history_.mappings.push_back(
        {gap.epoch, gap.last_sequence, gap.last_sequence, missing.next_sequence - 1 - gap.last_sequence});
  }

  // Checks that the gap before `snapshot` states exactly what the snapshot skips.
  void check_gap_range(const StateRecord& snapshot) {
    const SequenceMapping previous = get_mapping();
    const bool is_same_epoch = snapshot.epoch == previous.epoch;
    // A blind reader may follow its restarted host to a lower epoch, whose publisher is the only one left.
    if (snapshot.epoch < previous.epoch && !is_blind_) {
      add_violation(kOrderRule, fmt::format("a snapshot of epoch={} followed epoch={}", snapshot.epoch.counter,
                                            previous.epoch.counter));
    }
    if (!open_gap_) {
      if (is_same_epoch) return extend_run(snapshot.epoch, snapshot.sequence, snapshot.totals);
      return add_violation(kSilentSkipRule, fmt::format("no gap preceded epoch={}", snapshot.epoch.counter));
    }
    const Gap& gap = open_gap_->gap;
    // A reader's own gap can span an epoch that continues the numbering, which check_epochs confirms.
    const bool may_be_continued =
        snapshot.epoch > previous.epoch && (gap.cause == GapCause::kLate || gap.cause == GapCause::kLapped);
    if (may_be_continued) {
      history_.spanned_continuations.push_back(
          {snapshot.epoch, previous.last_sequence, previous.last_sequence, previous.feed_offset});
    }
    const bool is_exact = gap.cause == GapCause::kEpochChange
                              ? !is_same_epoch && gap.last_sequence == kUnknownSequence
                              : (is_same_epoch || may_be_continued) && gap.last_sequence == snapshot.sequence &&
                                    gap.first_sequence <= gap.last_sequence;
    if (!is_exact || open_gap_->totals != snapshot.totals) {
      add_violation(kGapRangeRule, fmt::format("gap [{}, {}] of epoch={} preceded a snapshot at epoch={} sequence={}",
                                               gap.first_sequence, gap.last_sequence, gap.epoch.counter,
                                               snapshot.epoch.counter, snapshot.sequence));
    }
    open_gap_.reset();
  }

  void add_state(const RecordView& view) {
    const auto& record = view.get_record<StateRecord>();
    const std::span tail = view.get_tail<StateRecord, std::uint8_t>();
    if (tail.size() != record.get_bitmap_size() + (record.has_flag_list != 0 ? record.handle_count : 0) ||
        record.handle_count > history_.instrument_ids.size()) {
      throw std::runtime_error("corrupt state record: path=" + history_.description.record_path);
    }
    history_.last_time = record.time;
    StateClaim claim{.record = &record,
                     .changed_bitmap = tail.first(record.get_bitmap_size()),
                     .flags = tail.subspan(record.get_bitmap_size())};
    if (record.reason == StateReason::kSnapshot) {
      if (has_snapshot()) check_gap_range(record);
      claim.previous_feed_count = has_snapshot() ? history_.deliveries.back().feed_count : 0;
      begin_run(record);
    } else if (record.reason == StateReason::kFinal) {
      check_final_position(record);
    }
    if (!has_snapshot()) return;
    claim.feed_count = get_feed_count(record.sequence);
    if (record.reason != StateReason::kFinal) {
      history_.deliveries.push_back({claim.feed_count, record.totals, history_.states.size()});
    }
    history_.states.push_back(claim);
  }

  void begin_run(const StateRecord& snapshot) {
    const FeedPosition& position = snapshot.feed_position;
    if (position.session_id != static_cast<std::uint64_t>(feed_.get_header().session_start_ns)) {
      add_violation(kUnpublishedRule, fmt::format("a snapshot has session_id={}", position.session_id));
    }
    history_.mappings.push_back(
        {snapshot.epoch, snapshot.sequence, snapshot.sequence, position.next_sequence - 1 - snapshot.sequence});
    add_event(ReaderEvent::Kind::kSnapshot);
  }

  void check_final_position(const StateRecord& record) {
    has_final_state_ = true;
    require_no_open_gap();
    extend_run(record.epoch, record.sequence, record.totals);
    const std::uint64_t feed_count = has_snapshot() ? get_feed_count(record.sequence) : 0;
    if (has_snapshot() && feed_count >= feed_.get_published_count() && !is_blind_) return;
    add_violation(kFinalStateRule, fmt::format("the reader ended with feed_count={} of published_count={}, is_blind={}",
                                               feed_count, feed_.get_published_count(), is_blind_));
  }

  void add_status(const StatusRecord& record) {
    history_.last_time = record.time;
    if (is_blind_ && record.status == Status::kStale) add_violation(kStatusCallbackRule, "status=stale followed blind");
    is_blind_ = record.status == Status::kBlind;
    add_event(static_cast<ReaderEvent::Kind>(record.status));
  }

  // A repetition only reports the expiry of a price that was fresh before kLive was reported.
  void check_repeated_status(const RepeatedStatusRecord& record) {
    history_.last_time = record.time;
    if (record.status != Status::kLive && record.fresh_until_ns >= record.previous_status_ns) return;
    add_violation(kStatusCallbackRule,
                  fmt::format("status={} was repeated without an expired price", static_cast<int>(record.status)));
  }

  void add_fresh_answer(const FreshAnswerRecord& record) {
    if (!has_snapshot()) return add_violation(kFreshAgeRule, "an answer was fresh before the first snapshot");
    history_.fresh_answers.push_back({get_feed_count(record.sequence), &record});
  }

  void add_change(const ChangeRecord& record) {
    if (!has_snapshot()) return add_violation(kOrderRule, "a change preceded the first snapshot");
    if (record.was_overtaken != 0) {
      add_violation(kStarvationRule, fmt::format("handle_index={} waited for a later change", record.handle_index));
    }
    ChangeClaim claim{.feed_count = get_feed_count(record.sequence), .record = &record};
    if (record.update_count != 0)
      claim.merged_range = {get_feed_count(record.first_sequence - 1), get_feed_count(record.last_sequence)};
    history_.changes.push_back(claim);
  }

  void add_order_error(const OrderErrorRecord& record) {
    add_violation(kOrderRule,
                  fmt::format("epoch={} sequence={} was delivered after epoch={} sequence={}", record.epoch.counter,
                              record.sequence, get_epoch().counter, record.previous_sequence));
  }

  ReaderHistory& history_;
  const FeedHistory& feed_;
  std::optional<GapRecord> open_gap_;  // It awaits its snapshot.
  bool is_blind_ = false;
  bool has_final_state_ = false;
};

}  // namespace

ReaderHistory::ReaderHistory(const ReaderDescription& reader, const FeedHistory& feed)
    : description(reader), file(reader.record_path), violations{reader.name} {
  HistoryParser parser(*this, feed);
  for (const RecordView& view : file.get_records()) parser.parse(view);
  parser.finish();
}

std::vector<std::uint8_t> ReaderHistory::make_subscription_mask(const FeedSchedule& schedule) const {
  std::vector<std::uint8_t> mask(schedule.get_instruments().size(), is_filtered() ? 0 : 1);
  for (const std::uint32_t instrument_id : instrument_ids) {
    if (instrument_id != kUnknownId) mask[instrument_id] = 1;
  }
  return mask;
}

}  // namespace furlong::scenario
