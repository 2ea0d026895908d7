// Checks one reader's record against the feed: content, order, gaps, snapshots, validity, freshness and status.

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include "commands.hpp"
#include "records.hpp"

namespace audit {
namespace {

using furlong::GapCause;
using furlong::Status;
using furlong::UpdateKind;

constexpr std::int64_t kTimelineIntervalNs = 20 * furlong::kMillisecondNs;
constexpr std::int64_t kBlindTimeoutNs = furlong::kSecondNs;
constexpr std::int64_t kLowerEpochDelayNs = 500 * furlong::kMillisecondNs;
// So many equal samples include a whole poll, and so long a time excludes a status that expired after each poll.
constexpr std::uint64_t kCallbackSampleCount = 4;
constexpr std::int64_t kCallbackTimeoutNs = 50 * furlong::kMillisecondNs;
constexpr std::uint64_t kMaxPrintedViolations = 5;  // For each rule.

std::ifstream open_input(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::runtime_error("cannot open " + path);
  return file;
}

// The mapping lasts until the process exits. A soak's record has a gigabyte, of which most checkers need little.
std::span<const FeedRecord> map_feed_records(const std::string& path) {
  const std::size_t size = std::filesystem::file_size(path);
  const int descriptor = open(path.c_str(), O_RDONLY);
  const void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  if (address == MAP_FAILED) throw std::runtime_error("cannot map " + path);
  return {static_cast<const FeedRecord*>(address), size / sizeof(FeedRecord)};
}

bool read_record(std::istream& file, ReaderRecord& record) {
  return static_cast<bool>(file.read(reinterpret_cast<char*>(&record), sizeof record));
}

std::ostream& operator<<(std::ostream& output, const furlong::Epoch& epoch) {
  return output << epoch.counter << ':' << epoch.incarnation;
}

// The fields that docs/client-api.md lets an update make valid.
std::uint8_t get_stated_fields(const furlong::Update& update) {
  switch (update.kind) {
    case UpdateKind::kQuote:
      return furlong::kQuoteValid;
    case UpdateKind::kTrade:
      return furlong::kTradeValid;
    case UpdateKind::kStatus:
      return furlong::kStatusValid;
    case UpdateKind::kTradeSummary:
      return furlong::kTradeValid | furlong::kVolumeValid;
    case UpdateKind::kBookReset:
      return furlong::kBookValid;
    case UpdateKind::kBidLevel:
    case UpdateKind::kAskLevel:
      return 0;
    default:
      return kDefinedBit | furlong::kDefinitionValid;
  }
}

class Checker {
 public:
  explicit Checker(const Options& options)
      : options_(options),
        model_(options.workload),
        feed_records_(map_feed_records(options.feed_record_path)),
        validity_(count_subscribed(options.workload, options.stride)) {
    std::ifstream clock_file = open_input(options.clock_path);
    for (std::int64_t time_ns = 0, offset_ns = 0; clock_file >> time_ns >> offset_ns;) offsets_[time_ns] = offset_ns;
    if (offsets_.empty() || feed_records_.empty()) throw std::runtime_error("the clock or feed record is empty");
  }

  void check_file() {
    std::ifstream file = open_input(options_.record_path);
    std::vector<std::uint8_t> validity;
    for (ReaderRecord record; read_record(file, record);) {
      if (record.type == RecordType::kSnapshot || record.type == RecordType::kState) {
        validity.assign(validity_.size(), complete_fields_);
        if (record.validity_size != 0 && !file.read(reinterpret_cast<char*>(validity.data()), validity.size())) break;
      }
      time_ns_ = convert_time(record.time_ns);
      check_record(record, validity);
    }
    print_span();
    std::cout << "totals " << time_ns_ << ' ' << previous_.update_count << ' ' << fresh_count_ << ' ' << state_count_
              << ' ' << max_fresh_age_ns_ << ' ' << fresh_book_count_ << '\n';
  }

 private:
  void check_record(const ReaderRecord& record, const std::vector<std::uint8_t>& validity) {
    if (record.type == RecordType::kContinuation) return continue_epoch(record.epoch);
    if (record.type == RecordType::kStatus) return track_status(record);
    if (record.type == RecordType::kAddition) {  // rules.py knows its deadline.
      std::cout << "addition " << time_ns_ << ' ' << record.latency_ns << '\n';
      return;
    }
    for (std::size_t index = 0; index < kContradictionRules.size(); ++index) {
      if (((record.contradiction_bits & ~previous_.contradiction_bits) >> index & 1U) != 0) {
        report_violation(kContradictionRules[index], "near sequence=", record.sequence);
      }
    }
    if (gap_ && record.type != RecordType::kSnapshot) {
      report_violation("gap_without_snapshot", "first_sequence=", gap_->sequence);
    }
    if (record.disorder_count != previous_.disorder_count) report_violation("order", "near sequence=", record.sequence);
    if (record.type == RecordType::kSnapshot) {
      check_snapshot(record, validity);
    } else if (record.type == RecordType::kGap) {
      check_gap(record);
    } else {
      check_position(record, record.sequence + 1);
      record.type == RecordType::kSample ? check_sample(record) : check_state(record, validity);
    }
    previous_ = record;
  }

  template <typename... Parts>
  void report_violation(const std::string& rule, const Parts&... parts) {
    if (++violation_counts_[rule] > kMaxPrintedViolations) return;
    std::cout << "violation " << time_ns_ << ' ' << rule << ' ';
    (std::cout << ... << parts) << " (epoch=" << epoch_ << " next_sequence=" << next_sequence_ << ")\n";
  }

  [[nodiscard]] std::int64_t convert_time(std::int64_t reader_time_ns) const {
    const auto later = offsets_.lower_bound(reader_time_ns);
    if (later == offsets_.end()) return reader_time_ns - offsets_.rbegin()->second;
    if (later == offsets_.begin()) return reader_time_ns - later->second;
    const auto [earlier_time_ns, earlier_offset_ns] = *std::prev(later);
    const double slope = static_cast<double>(later->second - earlier_offset_ns) / (later->first - earlier_time_ns);
    return reader_time_ns - earlier_offset_ns - static_cast<std::int64_t>(slope * (reader_time_ns - earlier_time_ns));
  }

  // False before the first snapshot, and in the empty state after `furlong reset-feed`.
  [[nodiscard]] bool has_session() const { return session_id_ != 0; }
  [[nodiscard]] std::uint64_t get_feed_sequence(std::uint64_t sequence) const { return sequence + feed_offset_; }

  // Compares the updates since the previous record with the subscribed ones below end_sequence.
  void check_position(const ReaderRecord& record, std::uint64_t end_sequence) {
    std::uint64_t count = 0;
    std::uint64_t digest = 0;
    if (has_session() &&
        (record.epoch != epoch_ || end_sequence < next_sequence_ || get_feed_sequence(end_sequence) > get_feed_end())) {
      return report_violation("position", "record has epoch=", record.epoch, " end_sequence=", end_sequence);
    }
    for (; has_session() && next_sequence_ < end_sequence; ++next_sequence_) {
      const std::uint32_t symbol_index = model_.get_symbol_index(get_feed_sequence(next_sequence_));
      if (symbol_index % options_.stride != 0) continue;
      std::uint8_t& fields = validity_[symbol_index / options_.stride];
      if (fields == kUnsubscribed) continue;
      const furlong::Update update = model_.make_update(session_id_, get_feed_sequence(next_sequence_));
      if (fields != complete_fields_ && !apply_validity(fields, update)) continue;
      if (options_.conflate) continue;
      if (next_sequence_ == record.claim_sequence) check_claimed_fields(record, fields);
      ++count;
      digest += hash_update(update, next_sequence_, symbol_index);
    }
    if (!options_.conflate && record.update_count - previous_.update_count != count) {
      report_violation("update_count", "delivered=", record.update_count - previous_.update_count, " expected=", count);
    } else if (record.update_digest - previous_.update_digest != digest) {
      report_violation("update_content", "among the last ", count, " updates");
    }
    // A change has the deadline of the state, which check_sample would judge in the same way.
    if (options_.conflate && record.type == RecordType::kSample && !boundary_sequence_) {
      boundary_sequence_ = next_sequence_;
    }
    if (record.claim_fresh_until_ns != furlong::kNeverFreshNs) {
      check_age("delivery_age", convert_time(record.claim_fresh_until_ns), record.claim_sequence + 1);
    }
  }

  // Returns whether a subscriber gets the update, which it does not before the instrument's definition.
  bool apply_validity(std::uint8_t& fields, const furlong::Update& update) {
    if ((fields & kDefinedBit) == 0 && update.kind != UpdateKind::kDefinition) return false;
    fields |= get_stated_fields(update);
    if (update.kind == UpdateKind::kDefinition && (update.flags & furlong::kRefreshFlag) == 0) {
      fields |= furlong::kStatusValid | furlong::kVolumeValid;  // A new listing has no halt and no volume.
    }
    incomplete_count_ -= fields == complete_fields_;
    return true;
  }

  void check_claimed_fields(const ReaderRecord& record, std::uint8_t fields) {
    constexpr std::uint8_t kRequired = furlong::kDefinitionValid | furlong::kStatusValid;
    if (record.claim_fresh_until_ns != furlong::kNeverFreshNs && (fields & kRequired) != kRequired) {
      report_violation("fresh_but_invalid", "delivery with valid_fields=", int{fields});
    }
  }

  [[nodiscard]] auto find_feed_record(std::uint64_t feed_next_sequence) const {
    const auto get_key = [](const FeedRecord& entry) { return std::pair(entry.session_id, entry.min_next_sequence); };
    return std::ranges::upper_bound(feed_records_, std::pair(session_id_, feed_next_sequence), {}, get_key) - 1;
  }

  // Above every sequence that the session sent, so that a corrupt record cannot make the replay unbounded.
  [[nodiscard]] std::uint64_t get_feed_end() const {
    return find_feed_record(furlong::kUnknownSequence)->min_next_sequence + 10'000'000;
  }

  // P6: a state is fresh for at most max_age after the last message that it can include was sent.
  void check_age(const std::string& rule, std::int64_t fresh_time_ns, std::uint64_t next_sequence) {
    const FeedRecord& entry = *find_feed_record(get_feed_sequence(next_sequence));
    // A session's first message has updates, so that its position 1 precedes every entry.
    // The record of a continued epoch or of a feed gap has the arrival time of the message after it.
    const bool counts_from_next = entry.session_id != session_id_ || next_sequence == boundary_sequence_;
    const FeedRecord& bound = counts_from_next && &entry != &feed_records_.back() ? (&entry)[1] : entry;
    const std::int64_t age_ns = fresh_time_ns - bound.time_ns;
    max_fresh_age_ns_ = std::max(max_fresh_age_ns_, age_ns);
    if (age_ns > options_.max_age_ns + options_.age_allowance_ns) report_violation(rule, "age_ns=", age_ns);
  }

  void check_gap(const ReaderRecord& record) {
    const auto cause = static_cast<GapCause>(record.code);
    std::cout << "gap " << time_ns_ << ' ' << furlong::get_name(cause) << '\n';
    if (epoch_ == furlong::Epoch{}) report_violation("gap_range", "a gap precedes the first snapshot");
    // Within a session, the audit's feed never changes a symbol.
    if (cause == GapCause::kSymbolChange || (cause == GapCause::kLate && options_.replay_until_lapped)) {
      report_violation("gap_cause", furlong::get_name(cause));
    }
    check_position(record, record.sequence);
    if (cause != GapCause::kFeedGap) {
      gap_ = record;
      return;
    }
    if (record.fresh_fields != 0) report_violation("fresh_but_invalid", "in the callback of a feed gap");
    if (record.last_sequence != record.sequence ||
        record.feed_first_missing_sequence != get_feed_sequence(record.sequence) ||
        record.feed_next_sequence < record.feed_first_missing_sequence) {
      report_violation("feed_gap_range", "first_missing_sequence=", record.feed_first_missing_sequence,
                       " expected=", get_feed_sequence(record.sequence), " next=", record.feed_next_sequence);
    }
    if (record.feed_next_sequence == record.feed_first_missing_sequence)
      std::cout << "empty_feed_gap " << time_ns_ << '\n';
    start_span(record.sequence + 1, record.feed_next_sequence);
    boundary_sequence_ = next_sequence_;
    for (std::uint8_t& fields : validity_) fields &= kDefinedBit | kUnsubscribed;
    incomplete_count_ = validity_.size() - std::ranges::count(validity_, kUnsubscribed);
  }

  // A reader's own gap can span an epoch that continues the stream.
  [[nodiscard]] bool has_same_numbering(const ReaderRecord& snapshot, GapCause cause) const {
    return snapshot.epoch == epoch_ || (snapshot.epoch > epoch_ && snapshot.feed_session_id == session_id_ &&
                                        (cause == GapCause::kLate || cause == GapCause::kLapped));
  }

  // rules.py compares the span with those of the other readers, and knows whether the episode permits a feed gap.
  void print_spanned_continuation(const ReaderRecord& snapshot) const {
    const std::uint64_t continued_next_sequence = get_feed_sequence(snapshot.sequence + 1);
    if (snapshot.feed_next_sequence != continued_next_sequence) std::cout << "gap " << time_ns_ << " feed_gap\n";
    std::cout << "span " << time_ns_ << ' ' << snapshot.epoch << ' ' << next_sequence_ << ' ' << next_sequence_ << ' '
              << session_id_ << ' ' << feed_offset_ << '\n';
  }

  void check_snapshot(const ReaderRecord& record, const std::vector<std::uint8_t>& validity) {
    if (!gap_) {
      check_position(record, record.sequence + 1);  // Without a gap, it may skip nothing.
      if (has_session() && std::pair(record.feed_session_id, record.feed_next_sequence) !=
                               std::pair(session_id_, get_feed_sequence(next_sequence_))) {
        report_violation("position", "a snapshot without a gap has feed_next_sequence=", record.feed_next_sequence);
      }
    } else if (record.update_count != gap_->update_count) {
      report_violation("gap_without_snapshot", "updates were delivered between the two");
    } else if (static_cast<GapCause>(gap_->code) == GapCause::kEpochChange
                   ? record.epoch == epoch_ || gap_->last_sequence != furlong::kUnknownSequence
                   : !has_same_numbering(record, static_cast<GapCause>(gap_->code)) ||
                         gap_->last_sequence != record.sequence || gap_->last_sequence < gap_->sequence) {
      report_violation("gap_range", "gap=[", gap_->sequence, ", ", gap_->last_sequence,
                       "] snapshot.sequence=", record.sequence, " snapshot.epoch=", record.epoch);
    } else if (static_cast<GapCause>(gap_->code) != GapCause::kEpochChange && record.epoch != epoch_) {
      print_spanned_continuation(record);
    }
    check_epoch_order(record);
    // rules.py knows whether a reset permits it.
    if (has_session() && std::pair(record.feed_session_id, record.feed_next_sequence) <
                             std::pair(session_id_, get_feed_sequence(next_sequence_))) {
      std::cout << "position_decrease " << time_ns_ << " session=" << record.feed_session_id
                << " next=" << record.feed_next_sequence << " after session=" << session_id_
                << " next=" << get_feed_sequence(next_sequence_) << '\n';
    }
    start_span(record.sequence + 1, record.feed_next_sequence);
    epoch_ = record.epoch;
    session_id_ = record.feed_session_id;
    validity_ = validity;
    check_state(record, validity);
    // A query in on_gap already sees the snapshot's state, which must be as exact and fresh as any other.
    if (gap_ && gap_->fresh_fields != 0) {
      check_age("fresh_age", convert_time(gap_->time_ns), next_sequence_);
      check_fresh_values(*gap_);
    }
    gap_.reset();
  }

  void continue_epoch(const furlong::Epoch& epoch) {
    if (epoch <= epoch_ || !has_session() || gap_) report_violation("epoch_order", "continued in epoch=", epoch);
    end_sequences_[epoch_] = next_sequence_;
    start_span(next_sequence_, get_feed_sequence(next_sequence_));
    epoch_ = epoch;
    boundary_sequence_.reset();
  }

  // A lower epoch is allowed only after half a second without being live, and no epoch is ever replayed.
  void check_epoch_order(const ReaderRecord& record) {
    end_sequences_[epoch_] = next_sequence_;
    const bool is_early = time_ns_ - last_live_ns_ < kLowerEpochDelayNs - options_.age_allowance_ns;
    if ((record.epoch < epoch_ && is_early) || record.sequence + 1 < end_sequences_[record.epoch]) {
      report_violation("epoch_order", "snapshot.epoch=", record.epoch, " snapshot.sequence=", record.sequence,
                       " earlier_end_sequence=", end_sequences_[record.epoch]);
    }
  }

  void start_span(std::uint64_t next_sequence, std::uint64_t feed_next_sequence) {
    print_span();
    span_start_ = next_sequence_ = next_sequence;
    feed_offset_ = feed_next_sequence - next_sequence;
  }

  // The driver compares the spans of all readers, to find a sequence that had two meanings.
  void print_span() const {
    if (!has_session()) return;
    std::cout << "span " << time_ns_ << ' ' << epoch_ << ' ' << span_start_ << ' ' << next_sequence_ << ' '
              << session_id_ << ' ' << feed_offset_ << '\n';
  }

  [[nodiscard]] std::uint64_t hash_expected_book(std::uint32_t symbol_index, std::uint8_t fields) const {
    if ((fields & furlong::kBookValid) == 0) return 0;
    return hash_book(model_.get_book(session_id_, symbol_index, get_feed_sequence(next_sequence_)));
  }

  // Every field that the reader calls valid must equal the complete feed's, whatever the publisher missed.
  void check_state(const ReaderRecord& record, const std::vector<std::uint8_t>& validity) {
    if (!has_session()) return;
    std::uint64_t digest = 0;
    std::uint64_t lost_count = 0;
    std::uint64_t unstated_count = 0;
    const std::uint8_t unavailable_fields = record.code == kBooksUnavailable ? furlong::kBookValid : 0;
    incomplete_count_ = 0;
    for (std::uint32_t index = 0; index < validity.size(); ++index) {
      if (validity[index] == kUnsubscribed) {  // Only a snapshot ends that.
        validity_[index] = kUnsubscribed;
        continue;
      }
      const std::uint32_t symbol_index = index * options_.stride;
      const auto expected = model_.get_state(session_id_, symbol_index, get_feed_sequence(next_sequence_));
      const std::uint8_t fields = validity[index] & ~kDefinedBit;
      if (fields != 0) digest += mix_hash(hash_state(expected, fields), symbol_index);
      digest += hash_expected_book(symbol_index, fields);
      lost_count += (expected.valid_fields & ~fields & ~unavailable_fields) != 0;
      unstated_count += (fields & ~(expected.valid_fields & validity_[index])) != 0;
      incomplete_count_ += validity_[index] != complete_fields_;
    }
    ++state_count_;
    if (const std::uint64_t sequence = get_feed_sequence(next_sequence_);
        model_.is_inside_event(model_.get_symbol_index(sequence), sequence)) {
      std::cout << "state_inside_event " << time_ns_ << '\n';
    }
    const bool is_snapshot = record.type == RecordType::kSnapshot;
    if (digest != record.value_digest) report_violation(is_snapshot ? "snapshot_content" : "state_content", "digest");
    if (unstated_count != 0) report_violation("valid_without_update", "instrument_count=", unstated_count);
    if (record.unreported_change_count != 0) {
      report_violation("changed_instruments", "omitted_count=", record.unreported_change_count);
    }
    std::cout << (is_snapshot ? "snapshot " : "state ") << time_ns_ << ' ' << epoch_ << ' ' << lost_count << '\n';
  }

  // A status is repeated only if a price was fresh since the last one.
  void track_status(const ReaderRecord& record) {
    const auto status = static_cast<Status>(record.code);
    const bool was_fresh = record.claim_fresh_until_ns >= std::exchange(status_time_ns_, record.time_ns);
    if (status == reported_status_) {
      if (status == Status::kLive || !was_fresh)
        report_violation("status_callback", "repeated ", furlong::get_name(status));
      return;
    }
    reported_status_ = status;
    unreported_sample_count_ = 0;
    if (status == Status::kBlind) std::cout << "blind " << time_ns_ << '\n';
    if (status == Status::kLive) stale_since_ns_.reset();
    if (status == Status::kStale) stale_since_ns_ = time_ns_;
  }

  // on_status must follow when get_status changes for the worse.
  void check_status_callback(Status status) {
    if (status <= reported_status_) {
      unreported_sample_count_ = 0;
    } else if (++unreported_sample_count_ == 1) {
      unreported_since_ns_ = time_ns_;
    } else if (unreported_sample_count_ >= kCallbackSampleCount &&
               time_ns_ - unreported_since_ns_ > kCallbackTimeoutNs) {
      report_violation("status_callback", "missing ", furlong::get_name(status));
    }
  }

  void check_sample(const ReaderRecord& record) {
    const auto status = static_cast<Status>(record.code);
    check_status_callback(status);
    if (!boundary_sequence_) boundary_sequence_ = next_sequence_;
    if (status != Status::kLive) {
      if (record.fresh_fields != 0) report_violation("fresh_but_not_live", "status=", furlong::get_name(status));
      if (status == Status::kStale && stale_since_ns_ &&
          time_ns_ - *stale_since_ns_ > kBlindTimeoutNs + options_.age_allowance_ns) {
        report_violation("blind_deadline", "stale_ns=", time_ns_ - *stale_since_ns_);
      }
      next_timeline_ns_ = 0;
      return;
    }
    if (!has_session()) return report_violation("fresh_but_invalid", "live without a feed session");
    stale_since_ns_.reset();
    last_live_ns_ = time_ns_;
    check_age("fresh_age", time_ns_, next_sequence_);
    if (record.fresh_fields != 0) check_fresh_values(record);
    if (time_ns_ >= next_timeline_ns_ || previous_.type != RecordType::kSample) {
      std::cout << "live " << time_ns_ << ' ' << epoch_ << ' ' << incomplete_count_ << ' ' << record.latency_ns << '\n';
      next_timeline_ns_ = time_ns_ + kTimelineIntervalNs;
    }
  }

  void check_fresh_values(const ReaderRecord& record) {
    ++fresh_count_;
    const std::uint8_t required = record.fresh_fields | furlong::kDefinitionValid | furlong::kStatusValid;
    if ((validity_.at(record.symbol_index / options_.stride) & required) != required) {
      report_violation("fresh_but_invalid", "symbol_index=", record.symbol_index);
    }
    const auto expected = model_.get_state(session_id_, record.symbol_index, get_feed_sequence(next_sequence_));
    if (model_.is_inside_event(record.symbol_index, get_feed_sequence(next_sequence_))) {  // P9
      report_violation("partial_event_fresh", "symbol_index=", record.symbol_index, " fields=", record.fresh_fields);
    }
    fresh_book_count_ += (record.fresh_fields & furlong::kBookValid) != 0;
    const std::uint64_t digest =
        hash_values(expected, record.fresh_fields) + hash_expected_book(record.symbol_index, record.fresh_fields);
    if (digest != record.value_digest) {
      report_violation("fresh_value", "symbol_index=", record.symbol_index, " fields=", record.fresh_fields,
                       " expected_digest=", digest);
    }
  }

  const Options& options_;
  const FeedModel model_;
  const std::uint8_t complete_fields_ = get_complete_fields(options_.workload);
  std::span<const FeedRecord> feed_records_;
  std::map<std::int64_t, std::int64_t> offsets_;
  std::map<std::string, std::uint64_t> violation_counts_;
  std::int64_t time_ns_ = 0;  // Of the current record.
  ReaderRecord previous_;
  std::optional<ReaderRecord> gap_;  // Awaits its snapshot.
  furlong::Epoch epoch_;
  std::uint64_t session_id_ = 0;
  std::uint64_t feed_offset_ = 0;                       // Feed sequence minus stream sequence.
  std::optional<std::uint64_t> boundary_sequence_ = 0;  // next_sequence_ after the last continuation or feed gap.
  std::uint64_t span_start_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::vector<std::uint8_t> validity_;  // What the snapshot and the later updates allow to be valid.
  std::uint64_t incomplete_count_ = 0;
  std::optional<std::int64_t> stale_since_ns_;
  Status reported_status_ = Status::kStale;
  std::int64_t status_time_ns_ = 0;  // On the reader's clock.
  std::uint64_t unreported_sample_count_ = 0;
  std::int64_t unreported_since_ns_ = 0;
  std::int64_t last_live_ns_ = 0;
  std::map<furlong::Epoch, std::uint64_t> end_sequences_;
  std::int64_t next_timeline_ns_ = 0;
  std::int64_t max_fresh_age_ns_ = 0;
  std::uint64_t fresh_count_ = 0;
  std::uint64_t fresh_book_count_ = 0;
  std::uint64_t state_count_ = 0;
};

}  // namespace

void run_checker(const Options& options) { Checker(options).check_file(); }

}  // namespace audit
