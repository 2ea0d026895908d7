#pragma once

#include <optional>

#include "metrics/counters.hpp"
#include "protocol/clock_estimator.hpp"
#include "protocol/racing/claim_log.hpp"
#include "protocol/sequencer/feed_terms.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// All that a racer may assume. Only the owner's exclusive writes can change it, so it holds until the race stops.
struct RaceTerms {
  StreamState state;                    // At the start of the race.
  std::optional<FeedTerms> feed;        // Only on the active publisher's host.
  std::optional<ClockEstimator> clock;  // Only on the other hosts.
};

// Where a racer's input belongs in the stream.
struct RaceInput {
  std::uint64_t first_sequence = 0;
  std::int64_t min_origin_time_ns = kNoTimeNs;
  std::int64_t feed_time_offset_ns = 0;  // From FeedTerms::min_feed_time_ns, and at most kMaxFeedTimeOffsetNs.
};

// Lets a second thread append to a SegmentWriter's ring, so that a stall of either thread delays no reader.
//
// Only records that need no resolution race: plain updates of known ids, repeated definitions, listings of new symbols
// and heartbeats. So that a paused owner does not stop it, the helper also renews the clock bound. The owner keeps the
// table, the index, the cursor and the checkpoints. For any other append it stops the race, and its SegmentWriter is
// then the only writer, as without this class.
class RacingWriter {
 public:
  // The arguments must outlive it.
  RacingWriter(SegmentWriter& writer, Counters& counters);
  RacingWriter(const RacingWriter&) = delete;
  RacingWriter& operator=(const RacingWriter&) = delete;
  // No helper may be in a call.
  ~RacingWriter();

  // The owner's functions.

  [[nodiscard]] bool is_racing() const noexcept { return log_.is_open(); }
  // Needs a table, and no race. It does nothing while a helper is still in a claim of the previous race.
  void try_start_race(const std::optional<FeedTerms>& feed, const std::optional<ClockEstimator>& clock) noexcept;
  // If the race runs, the SegmentWriter's state then includes every record that was claimed before the call.
  void adopt_records() noexcept;
  void stop_race() noexcept;
  // Of the adopted records. 0 if the race has had none.
  [[nodiscard]] std::int64_t get_update_feed_time_ns() const noexcept { return update_feed_time_ns_; }
  [[nodiscard]] std::int64_t get_heartbeat_feed_time_ns() const noexcept { return heartbeat_feed_time_ns_; }

  // For either racer; the owner needs is_racing(). locate(const RaceTerms&) returns a std::optional<RaceInput>, which
  // is empty if the input is of another stream. False unless the ring has all of the input afterwards.

  // get_update(index) returns a struct like TimedUpdate, which the caller has validated.
  template <typename Locate, typename GetUpdate>
  [[nodiscard]] bool append_updates(Racer racer, Locate locate, std::uint64_t update_count,
                                    GetUpdate get_update) noexcept {
    return append_records(racer, locate, [&](const RaceInput& input, const ClaimedRecord& last, Records records) {
      const std::uint64_t sequence = get_next_sequence(last);
      if (input.first_sequence > sequence) return kRefusal;
      const std::uint64_t first_index = sequence - input.first_sequence;
      // Feed times never decrease with the sequence. The owner's admission reports a conflict.
      if (first_index != 0 && input.feed_time_offset_ns > get_feed_time_offset_ns(last)) return kRefusal;
      if (first_index >= update_count) return Filled{0, true};
      if (input.feed_time_offset_ns < get_feed_time_offset_ns(last)) return kRefusal;
      const std::int64_t min_origin_ns = std::max(input.min_origin_time_ns, last.origin_time_ns);
      const std::uint64_t max_count = std::min<std::uint64_t>(records.size(), update_count - first_index);
      std::uint64_t instrument_count = last.instrument_count;
      std::uint64_t count = 0;
      for (; count != max_count; ++count) {
        const auto& timed = get_update(first_index + count);
        const Update& update = timed.update;
        if (!is_plain(update.kind) || update.instrument_id >= instrument_count) [[unlikely]] {
          if (update.instrument_id == instrument_count && is_new_listing(update, records.first(count))) {
            ++instrument_count;
          } else if (!is_repeated_definition(update)) {
            break;
          }
        }
        // Field by field: the copy of a temporary would wait for store forwarding.
        ClaimedRecord& record = records[count];
        record.update = update;
        record.sequence = sequence + count;
        record.origin_time_ns = std::max(timed.origin_time_ns, min_origin_ns);
        record.set_bit_fields(static_cast<std::uint64_t>(input.feed_time_offset_ns), instrument_count);
      }
      return Filled{count, first_index + count == update_count};
    });
  }
  // The heartbeat has the input's minimum origin time, and is left out unless that is min_step_ns after the ring's.
  template <typename Locate>
  [[nodiscard]] bool append_heartbeat(Racer racer, Locate locate, std::int64_t min_step_ns) noexcept {
    return append_records(racer, locate, [&](const RaceInput& input, const ClaimedRecord& last, Records records) {
      const std::uint64_t sequence = get_next_sequence(last);
      if (input.first_sequence > sequence) return kRefusal;
      if (input.first_sequence < sequence || input.feed_time_offset_ns < get_feed_time_offset_ns(last) ||
          input.min_origin_time_ns - min_step_ns < last.origin_time_ns) {
        return Filled{0, true};
      }
      records.front() = make_record({{.kind = kHeartbeatRecord}, sequence, input.min_origin_time_ns},
                                    input.feed_time_offset_ns, last.instrument_count);
      return Filled{1, true};
    });
  }
  // For the helper of a host that follows the stream: the end of the newest clock bound. Only `locate` may call it.
  [[nodiscard]] std::int64_t get_clock_bound_end_ns() const noexcept { return clock_bound_end_ns_; }
  // For that helper. Appends a clock bound that holds until end_ns, unless the newest holds until min_end_ns.
  [[nodiscard]] bool renew_clock_bound(std::int64_t min_end_ns, std::int64_t end_ns) noexcept {
    const auto locate = [](const RaceTerms&) { return std::optional(RaceInput{}); };
    return append_records(Racer::kHelper, locate, [&](const RaceInput&, const ClaimedRecord& last, Records records) {
      if (!terms_.clock) return kRefusal;
      if (min_end_ns <= clock_bound_end_ns_) return Filled{0, true};
      Update update{.kind = kClockBoundRecord};
      update.payload_words = std::bit_cast<std::array<std::uint64_t, 3>>(terms_.clock->get_bound(end_ns));
      records.front() = make_record({update, get_next_sequence(last), last.origin_time_ns},
                                    get_feed_time_offset_ns(last), last.instrument_count);
      return Filled{1, true};
    });
  }

 private:
  class Slots : private RingView {
   public:
    Slots(const RingView& view, SymbolFilter& symbols) noexcept : RingView(view), symbols_(&symbols) {}
    // `records` is not empty and stays within a lap. It also adds their listings to the filter, which so precedes the
    // next claim.
    void store_records(std::uint64_t position, std::span<const ClaimedRecord> records) const noexcept;
    static void fence_stores() noexcept { fence_streamed(); }

   private:
    SymbolFilter* symbols_;
  };
  using Log = ClaimLog<Slots>;
  using Records = std::span<ClaimedRecord>;

  struct Filled {
    std::uint64_t count = 0;
    bool completes_input = false;  // With these records, the ring has all of the input.
  };
  static constexpr Filled kRefusal{0, false};

  [[nodiscard]] static std::uint64_t get_next_sequence(const Record& last) noexcept {
    return last.sequence + (is_control(last.update.kind) ? 0 : 1);
  }
  [[nodiscard]] bool is_repeated_definition(const Update& update) const noexcept;
  // For an update with the next id, after `earlier` in one claim.
  [[nodiscard]] bool is_new_listing(const Update& update, std::span<const ClaimedRecord> earlier) const noexcept;
  [[nodiscard]] static std::int64_t get_feed_time_offset_ns(const ClaimedRecord& record) noexcept {
    return static_cast<std::int64_t>(record.feed_time_offset_ns);
  }
  [[nodiscard]] static ClaimedRecord make_record(const Record& record, std::int64_t feed_time_offset_ns,
                                                 std::uint64_t instrument_count) noexcept {
    return {record, static_cast<std::uint64_t>(feed_time_offset_ns), instrument_count};
  }
  void follow_helper_claim(const Update& first_update) noexcept {
    if (first_update.kind == kClockBoundRecord)
      clock_bound_end_ns_ = std::bit_cast<ClockBound>(first_update.payload_words).valid_until_ns;
  }

  // Each round claims a record, or has lost to a claim of the other racer.
  template <typename Locate, typename Fill>
  [[nodiscard]] bool append_records(Racer racer, Locate& locate, Fill fill) noexcept {
    for (;;) {
      Filled filled = kRefusal;
      const ClaimedRecord* first = nullptr;
      const auto fill_claim = [&](const ClaimedRecord& last, Records records) {
        first = records.data();
        if (const std::optional<RaceInput> input = locate(std::as_const(terms_))) filled = fill(*input, last, records);
        return filled.count;
      };
      const bool is_claimed = racer == Racer::kOwner
                                  ? log_.claim_as_owner(fill_claim, Adopter{this})
                                  : log_.claim_as_helper(fill_claim, [&] { follow_helper_claim(first->update); });
      if (is_claimed && racer == Racer::kHelper && update_signal_ != nullptr) update_signal_->report_progress();
      if (filled.count == 0 || (is_claimed && filled.completes_input)) return filled.completes_input;
    }
  }

  struct Adopter {
    RacingWriter* self;
    void operator()(Racer claimant, std::span<const ClaimedRecord> records) const noexcept;
  };

  SegmentWriter& writer_;
  Counters& counters_;
  ProgressSignal* update_signal_;
  SegmentView view_;  // A copy, since the SegmentWriter's cache lines change all the time.
  RaceTerms terms_;
  SymbolFilter symbols_;
  std::int64_t clock_bound_end_ns_ = kNoTimeNs;  // Only the helper changes it during a race.
  Log log_;
  std::int64_t update_feed_time_ns_ = 0;
  std::int64_t heartbeat_feed_time_ns_ = 0;
};

}  // namespace furlong
