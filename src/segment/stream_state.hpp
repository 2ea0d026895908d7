#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "core/unaligned.hpp"
#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/feed_event.hpp"
#include "furlong/update.hpp"
#include "segment/feed_order.hpp"

namespace furlong {

// A time or an offset that is not known. It is earlier than any real value, and sums of two do not overflow.
inline constexpr std::int64_t kNoTimeNs = -(std::int64_t{1} << 61U);

// The content of a slot.
struct Record {
  Update update;
  std::uint64_t sequence = 0;       // For a control record, the sequence of the next update.
  std::int64_t origin_time_ns = 0;  // On the publisher's clock. A control record repeats the newest one.
};

// A Record that a vector copy of its slot can fill.
struct alignas(64) RecordLine : Record {};

// Kinds of host-local records, which take a ring position but no sequence.
inline constexpr UpdateKind kHeartbeatRecord{128};   // Only advances the origin time.
inline constexpr UpdateKind kClockBoundRecord{129};  // The payload is a ClockBound.
inline constexpr UpdateKind kFlagsRecord{130};       // The payload's first word is StreamState::flags.
inline constexpr UpdateKind kInterruptRecord{131};   // What follows does not continue what precedes.
// Starts an epoch that continues the numbering and the table. Origin times are on its publisher's clock from this
// record on, so it has the new clock offset as its source time. The payload is the Epoch, then valid_until_ns.
inline constexpr UpdateKind kEpochRecord{132};
inline constexpr UpdateKind kContinuationRecord{133};  // The payload is continuations[flags].
inline constexpr UpdateKind kEpochTimesRecord{134};    // The payload is an EpochTimes, then the feed generation.
inline constexpr UpdateKind kFeedMarkRecord{135};      // Sets the FeedMark.

// In a stream, Update::reserved is the update's feed step. It is 0 for the last update of the feed's next message. A
// message without updates has a placeholder.
inline constexpr std::uint16_t kPartialStep = detail::kPartialMessageStep;  // Its message has further updates.

// Compares every byte, the feed step included.
[[nodiscard]] inline bool is_identical(const Update& left, const Update& right) noexcept {
  using Words = std::array<std::uint64_t, sizeof(Update) / 8>;
  const auto left_words = std::bit_cast<Words>(left);
  const auto right_words = std::bit_cast<Words>(right);
  std::uint64_t difference = 0;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < left_words.size(); ++index) difference |= left_words[index] ^ right_words[index];
  return difference == 0;
}

// The number of feed sequences that an update with `step` completes.
[[nodiscard]] inline std::uint64_t get_feed_advance(std::uint16_t step) noexcept { return step == 0 ? 1 : 0; }
[[nodiscard]] inline bool is_partial_step(std::uint16_t step) noexcept { return step != 0; }

[[nodiscard]] inline Update make_gap_update(std::uint64_t first_missing_sequence,
                                            std::uint64_t next_sequence) noexcept {
  Update update{.kind = UpdateKind::kFeedGap};
  update.payload_words = {first_missing_sequence, next_sequence, 0};
  return update;
}

[[nodiscard]] inline bool is_control(UpdateKind kind) noexcept { return kind >= kHeartbeatRecord; }

// True for the kinds that change nothing but one existing instrument.
[[nodiscard]] inline bool is_plain(UpdateKind kind) noexcept {
  return kind < UpdateKind::kDefinition || kind == UpdateKind::kTradeSummary || kind == UpdateKind::kLastTrade ||
         is_user_kind(kind);
}

// True if the update is applied to the entry of its instrument_id.
[[nodiscard]] inline bool has_instrument(const Update& update) noexcept {
  return !is_control(update.kind) && update.kind != UpdateKind::kFeedGap && !detail::is_placeholder(update);
}

// True for the placeholder of a message without updates, which changes nothing.
[[nodiscard]] inline bool is_empty_message(const Update& update) noexcept {
  return detail::is_placeholder(update) && (update.flags & detail::kBySymbolFlag) == 0;
}

// True for a definition that also ends the entry of another id.
[[nodiscard]] inline bool moves_symbol(const Update& update) noexcept {
  return update.kind == UpdateKind::kDefinition && (update.flags & detail::kMovedSymbolFlag) != 0;
}

// A lower bound of (this host's clock - the publisher's clock). Adding it to an origin time gives the earliest local
// time at which the update can have arrived. The writer renews it before it appends a record that it does not cover.
struct ClockBound {
  std::int64_t offset_ns = kNoTimeNs;
  std::int64_t valid_until_ns = kNoTimeNs;  // Local time. After it, the bound decays at the drift rate.
  std::int64_t measured_ns = kNoTimeNs;     // Local time at which the publisher's host last contributed to it.

  [[nodiscard]] bool is_known() const noexcept { return offset_ns != kNoTimeNs; }
};

// Bits of StreamState::flags. None decides freshness.
inline constexpr std::uint64_t kInLossFlag = 1;    // Later updates exist that this host does not have yet.
inline constexpr std::uint64_t kOriginFlag = 2;    // This host's writer is the active publisher.
inline constexpr std::uint64_t kHandoverFlag = 4;  // It asks a standby to take over.
inline constexpr std::uint64_t kStoppedFlag = 8;   // The writer has stopped cleanly.
// Why the active publisher, which still runs, has no fresh data.
inline constexpr std::uint64_t kFeedSilentFlag = 64;     // The feed has sent nothing for max_age.
inline constexpr std::uint64_t kFeedLateFlag = 128;      // The feed's excess delay makes prices old.
inline constexpr std::uint64_t kFeedConflictFlag = 256;  // The feed contradicted itself.
inline constexpr std::uint64_t kFeedFaultFlags = kFeedSilentFlag | kFeedLateFlag | kFeedConflictFlag;
// Set by a receiver.
inline constexpr std::uint64_t kPublisherHeardFlag = 32;   // Live datagrams arrive, and announce no clean stop.
inline constexpr std::uint64_t kPublisherLostFlag = 2048;  // Live data has ended without a clean stop.
inline constexpr std::uint64_t kLiveSilentFlag = 512;      // Live data has stopped, or only repeats one origin time.
inline constexpr std::uint64_t kIsolatedFlag = 1024;       // In addition, no other host answers, or one has newer data.

// An epoch has the table and the updates of previous_epoch below first_sequence. Its own updates from there on can
// differ from those that previous_epoch went on to publish.
struct Continuation {
  Epoch previous_epoch;  // Zero if the epoch started with a table of its own.
  std::uint64_t first_sequence = 0;
};

// On the clock of the epoch's publisher.
struct EpochTimes {
  std::int64_t first_origin_time_ns = kNoTimeNs;  // Of a continuation. None of its updates is older.
  // A lower bound of (the previous epoch's clock - this one), at some time after first_origin_time_ns.
  std::int64_t clock_shift_ns = kNoTimeNs;
};

// What the active publisher lately knew about its feed session. Statuses carry it to every host, so that a standby or a
// restarted publisher can tell whether its own feed is another run under the same session start.
struct FeedMark {
  // As next_sequence: the feed has contradicted itself. The mark then stays until the session ends.
  static constexpr std::uint64_t kConflictSequence = ~std::uint64_t{0};

  std::int64_t feed_time_ns = 0;  // Of the message before next_sequence; if there is none, of the newest heartbeat.
  std::uint64_t next_sequence = 0;
  // 1 if the publisher has passed next_sequence without a message, so the mark stays until the feed's next one.
  std::uint32_t is_trailing = 0;
  std::uint32_t is_late = 0;  // 1 if the excess delay was over half of max_age. It outlasts the publisher.

  [[nodiscard]] bool is_conflict() const noexcept { return next_sequence == kConflictSequence; }
  // Whether a state at feed_sequence with this mark is of an earlier use of the session start than `current`: it has an
  // equal or higher sequence, but an earlier feed time. A mark that is only about to reach feed_sequence counts too.
  [[nodiscard]] bool is_of_earlier_run(std::uint64_t feed_sequence, const FeedMark& current) const noexcept {
    const std::uint64_t sequence = is_trailing != 0 ? next_sequence : std::max(feed_sequence, next_sequence);
    return next_sequence != 0 && sequence >= current.next_sequence && current.feed_time_ns > 0 &&
           feed_time_ns < current.feed_time_ns - kFeedTimeJitterNs;
  }
  // `other` is of the same session.
  [[nodiscard]] FeedMark merge(const FeedMark& other) const noexcept {
    return other.next_sequence < next_sequence ? *this : other;
  }

  [[nodiscard]] Update make_record() const noexcept {
    Update record{.kind = kFeedMarkRecord, .source_time_ns = feed_time_ns};
    record.payload_words = {next_sequence, is_trailing, is_late};
    return record;
  }
  [[nodiscard]] static FeedMark from_record(const Update& record) noexcept {
    const auto& words = record.payload_words;
    return {record.source_time_ns, words[0], words[1] != 0 ? 1U : 0U, words[2] != 0 ? 1U : 0U};
  }
  friend bool operator==(const FeedMark&, const FeedMark&) = default;
};

// What a host needs to know about an epoch before it enters it. Constant.
struct EpochStart {
  // Its own, then those of the epochs before it, for a host that has missed them.
  std::array<Continuation, 4> continuations;
  EpochTimes times;
  std::uint64_t feed_generation = 0;  // A continuation can raise it.

  [[nodiscard]] bool is_continuation() const noexcept { return continuations[0].previous_epoch != Epoch{}; }
  [[nodiscard]] std::uint64_t get_first_sequence() const noexcept { return continuations[0].first_sequence; }
  void add_continuation(const Continuation& newest) noexcept {
    std::shift_right(continuations.begin(), continuations.end(), 1);
    continuations[0] = newest;
  }
};

// The part of a stream's state that is the same on every host, apart from the table.
struct StreamPosition {
  Epoch epoch;
  std::uint64_t next_sequence = 1;
  std::int64_t origin_time_ns = kNoTimeNs;
  std::uint64_t feed_generation = 0;
  std::uint64_t feed_session_id = 0;
  std::uint64_t feed_sequence_offset = 0;  // Feed sequence minus stream sequence, modulo 2^64.
  detail::FeedGapMark feed_gap;
  std::uint64_t instrument_count = 0;  // The highest id of any update, plus one.
  // Records do not advance it. It is exact in a writer, in a snapshot and in a StateTable.
  std::uint64_t former_symbol_count = 0;
  FeedCoverage coverage;
  // The last message of which only some updates were included, and their number.
  std::uint64_t partial_feed_sequence = 0;
  std::uint64_t partial_update_count = 0;
  // The first sequence of a feed event of which only some updates were included, or 0. An entry with this sequence or a
  // later one has a part of that event.
  std::uint64_t open_event_sequence = 0;

  [[nodiscard]] bool is_in_session(std::uint64_t session_id, std::uint64_t generation) const noexcept {
    return feed_session_id == session_id && feed_generation == generation;
  }
  [[nodiscard]] std::uint64_t get_entry_count() const noexcept { return instrument_count + former_symbol_count; }
  [[nodiscard]] FeedPosition get_feed_position() const noexcept {
    const std::uint64_t feed_sequence = next_sequence + feed_sequence_offset;
    return {feed_session_id, feed_sequence, feed_sequence == partial_feed_sequence ? partial_update_count : 0};
  }
  void set_feed_position(const FeedPosition& position) noexcept {
    feed_session_id = position.session_id;
    feed_sequence_offset = position.next_sequence - next_sequence;
    partial_feed_sequence = position.next_sequence;
    partial_update_count = position.partial_update_count;
  }
  [[nodiscard]] StateVersion get_version() const noexcept { return {feed_generation, get_feed_position()}; }

  // Every update of the stream must be passed here, in order.
  void apply_event_step(const Update& update, std::uint64_t sequence) noexcept {
    const std::uint64_t first_sequence = open_event_sequence != 0 ? open_event_sequence : sequence;
    open_event_sequence = detail::continues_event(update) ? first_sequence : 0;
  }
  // Accounts for the feed step of the update with `sequence`, in any order relative to next_sequence.
  void apply_feed_step(std::uint16_t step, std::uint64_t sequence) noexcept {
    if (step == 0) [[likely]]
      return;
    --feed_sequence_offset;
    const std::uint64_t feed_sequence = sequence + 1 + feed_sequence_offset;
    partial_update_count = feed_sequence == partial_feed_sequence ? partial_update_count + 1 : 1;
    partial_feed_sequence = feed_sequence;
  }
};

struct TimedUpdate {
  Update update;
  std::int64_t origin_time_ns = 0;
};
// Stands for a TimedUpdate without a copy of its update.
struct TimedUpdateView {
  const Update& update;  // NOLINT(cppcoreguidelines-avoid-const-or-ref-data-members)
  std::int64_t origin_time_ns;
};

// Everything that the records before ring_position determine, apart from the table.
struct StreamState : StreamPosition {
  std::uint64_t ring_position = 0;
  std::uint64_t install_ring_position = 0;  // The ring continues the table's last install from here.
  ClockBound clock_bound;
  std::uint64_t flags = 0;
  EpochStart epoch_start;
  std::uint64_t epoch_ring_position = 0;         // The records before it have the origin times of earlier epochs.
  std::uint64_t invalidation_ring_position = 0;  // After the last update that invalidated a single instrument.
  FeedMark feed_mark;
  std::uint64_t install_partial_count = 0;  // FeedPosition::partial_update_count at install_ring_position.

  // Without the feed time of any of its messages, it may be of an earlier use of the session start.
  [[nodiscard]] bool lacks_feed_mark() const noexcept {
    return feed_mark.next_sequence <= 1 &&
           get_feed_position().next_sequence > std::max<std::uint64_t>(coverage.complete_from, 1) &&
           !is_private_session(feed_session_id);
  }
  // Whether feed_mark would show that a feed from first_sequence on is of another use of the session start. That needs
  // a message in common, unless the stream has stopped exactly there. A late stream passes through every such
  // position, but a feed without messages has only joined where the stream already was.
  [[nodiscard]] bool is_mark_comparable(std::uint64_t first_sequence, bool has_messages) const noexcept {
    return feed_mark.next_sequence > first_sequence ||
           (first_sequence >= get_feed_position().next_sequence && (!has_messages || feed_mark.is_late == 0));
  }

  // Accounts for a plain record at `position`, and for the plain records before it, except for their feed and event
  // steps.
  void skip_plain(std::uint64_t position, std::uint64_t sequence, std::int64_t record_origin_time_ns) noexcept {
    ring_position = position + 1;
    next_sequence = sequence + 1;
    origin_time_ns = record_origin_time_ns;
  }

  // Accounts for the record at ring_position. Plain records may be skipped, by increasing ring_position alone, if a
  // later record is then passed here. The feed position is then wrong; SegmentView::find_feed_position has it.
  template <typename RecordType = Record>
  void advance(const RecordType& record) noexcept {
    const Update& update = record.update;
    ++ring_position;
    origin_time_ns = record.origin_time_ns;
    next_sequence = record.sequence + (is_control(update.kind) ? 0 : 1);
    apply_feed_step(update.reserved, record.sequence);
    if (!is_control(update.kind)) apply_event_step(update, record.sequence);
    if (is_plain(update.kind) && update.instrument_id < instrument_count) [[likely]]
      return;
    if (has_instrument(update)) {
      if (detail::may_invalidate_instrument(update)) invalidation_ring_position = ring_position;
      instrument_count = std::max<std::uint64_t>(instrument_count, update.instrument_id + std::uint64_t{1});
    } else if (update.kind == UpdateKind::kFeedGap) {
      feed_gap = {record.sequence};
      coverage = {1, update.feed_gap.next_sequence};
      set_feed_position({feed_session_id, coverage.complete_from});
    } else if (update.kind == kClockBoundRecord) {
      clock_bound = std::bit_cast<ClockBound>(update.payload_words);
    } else if (update.kind == kFlagsRecord) {
      flags = update.payload_words[0];
    } else if (update.kind == kEpochRecord) {
      epoch = {update.payload_words[0], update.payload_words[1]};
      clock_bound.offset_ns = update.source_time_ns;
      clock_bound.valid_until_ns = static_cast<std::int64_t>(update.payload_words[2]);
      epoch_start = {.feed_generation = feed_generation};
      epoch_ring_position = ring_position;
    } else if (update.kind == kContinuationRecord) {
      epoch_start.continuations[update.flags % epoch_start.continuations.size()] = {
          {update.payload_words[0], update.payload_words[1]}, update.payload_words[2]};
    } else if (update.kind == kFeedMarkRecord) {
      feed_mark = FeedMark::from_record(update);
    } else if (update.kind == kEpochTimesRecord) {
      epoch_start.times = std::bit_cast<EpochTimes>(std::array{update.payload_words[0], update.payload_words[1]});
      epoch_start.feed_generation = feed_generation = std::max(feed_generation, update.payload_words[2]);
    }
  }
};

}  // namespace furlong
