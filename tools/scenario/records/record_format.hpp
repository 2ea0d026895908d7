#pragma once

#include <array>
#include <cstdint>

#include "furlong/events.hpp"
#include "scenario/records/histogram.hpp"

// A record file is a header, which its process updates in place through a shared mapping, and then appended records.
// Both survive SIGKILL. Every time is on the oracle's clock. A feed count is a number of feed updates from the start
// of the trace, which is the feed sequence of the last of them.
namespace furlong::scenario {

// "FLREAD", "FLFEED" and "FLTAPS", then a 16-bit format version.
inline constexpr std::int64_t kReaderMagic = 0x0001'4441'4552'4C46;
inline constexpr std::int64_t kFeederMagic = 0x0001'4445'4546'4C46;
inline constexpr std::int64_t kTapMagic = 0x0001'5350'4154'4C46;

// An update's scheduled time has this bit set if the update belongs to a burst.
inline constexpr std::int64_t kBurstBit = 1;

// The first 16 words of a header are shared with the scenario runner, and so are accessed with these two functions.
[[nodiscard]] inline std::int64_t load_word(const std::int64_t& word) noexcept {
  return __atomic_load_n(&word, __ATOMIC_RELAXED);
}
inline void store_word(std::int64_t& word, std::int64_t value) noexcept {
  __atomic_store_n(&word, value, __ATOMIC_RELEASE);
}

enum class RecordType : std::uint32_t {
  kSymbols = 1,
  kCheckpoint,
  kGap,
  kState,
  kStatus,
  kFreshAnswer,
  kOrderError,
  kMemory,
  kSends,
  kPublisherWindow,
  kContinuation,
  kTimeSamples,
  kChange,
  kRepeatedStatus,
};

// Running totals over every update that a reader was given.
struct DeliveryTotals {
  std::uint64_t update_count = 0;
  std::uint64_t digest = 0;  // The sum of hash_update.
  friend bool operator==(const DeliveryTotals&, const DeliveryTotals&) = default;
};

// When something was observed.
struct EventTime {
  std::int64_t time_ns = 0;
  std::int64_t previous_poll_ns = 0;  // The last completed poll began no earlier than this.
};

// Followed by the Symbol of each handle that earlier records of this type did not list.
struct SymbolsRecord {
  static constexpr RecordType kType = RecordType::kSymbols;
  std::uint64_t first_handle_index = 0;
};

// The reader claims to have been given every subscribed update up to `sequence`.
struct CheckpointRecord {
  static constexpr RecordType kType = RecordType::kCheckpoint;
  EventTime time;
  Epoch epoch;
  std::uint64_t sequence = 0;
  DeliveryTotals totals;
};

// The reader entered `epoch` without a gap or a snapshot, at some sequence after `sequence`.
struct ContinuationRecord {
  static constexpr RecordType kType = RecordType::kContinuation;
  EventTime time;
  Epoch epoch;
  std::uint64_t sequence = 0;
  DeliveryTotals totals;
};

// Followed by a time for every `stride`th feed count, from 0 on: when the feeder began to send that update, when it
// arrived at a tap's host, or when the reader's callback got it. 0 if it did not.
struct TimeSamplesRecord {
  static constexpr RecordType kType = RecordType::kTimeSamples;
  std::uint64_t stride = 0;
};

struct GapRecord {
  static constexpr RecordType kType = RecordType::kGap;
  EventTime time;
  Gap gap;
  DeliveryTotals totals;
};

enum class StateReason : std::uint64_t { kSnapshot, kFeedGap, kFinal };

inline constexpr std::uint8_t kValidFieldsMask = 0x3F;
inline constexpr std::uint8_t kIsDefinedFlag = 0x80;

// The reader's whole state. Followed by a bitmap of changed handles and, if has_flag_list is set, one byte for each
// handle: valid_fields and kIsDefinedFlag. Without the list, the reader claims that every field with a value is valid.
struct StateRecord {
  static constexpr RecordType kType = RecordType::kState;
  EventTime time;
  StateReason reason{};
  Epoch epoch;
  std::uint64_t sequence = 0;
  FeedPosition feed_position;  // For kSnapshot.
  DeliveryTotals totals;
  std::uint64_t state_digest = 0;  // The sum of hash_state, and of hash_book for each valid book.
  std::uint32_t handle_count = 0;
  std::uint32_t has_flag_list = 0;

  [[nodiscard]] std::size_t get_bitmap_size() const noexcept { return (std::size_t{handle_count} + 7) / 8; }
};

struct StatusRecord {
  static constexpr RecordType kType = RecordType::kStatus;
  EventTime time;
  Status status{};
};

// on_status passed the status that the subscriber already had. The time to blind does not restart.
struct RepeatedStatusRecord {
  static constexpr RecordType kType = RecordType::kRepeatedStatus;
  EventTime time;
  Status status{};
  std::int64_t previous_status_ns = 0;          // The time of the previous on_status.
  std::int64_t fresh_until_ns = kNeverFreshNs;  // The subscriber's latest deadline since then.
};

enum class FreshSource : std::uint32_t { kQuote, kTrade, kVolume, kTradingStatus, kLiveStatus, kDelivery, kBook };

// The state after `sequence` was presented as fresh at time_ns or later.
struct FreshAnswerRecord {
  static constexpr RecordType kType = RecordType::kFreshAnswer;
  std::int64_t time_ns = kNeverFreshNs;
  std::int64_t fresh_until_ns = kNeverFreshNs;  // For kDelivery: the deadline that the delivery stated.
  std::uint64_t sequence = 0;
  std::uint64_t value_hash = 0;
  std::uint32_t handle_index = 0;
  FreshSource source{};
};

// A conflating reader was given this as an instrument's state after `sequence`. Unless update_count is 0, it was told
// that the instrument had that many updates from first_sequence on, and that the last was last_sequence.
struct ChangeRecord {
  static constexpr RecordType kType = RecordType::kChange;
  std::uint64_t sequence = 0;
  std::uint64_t first_sequence = 0;
  std::uint64_t last_sequence = 0;
  std::uint64_t update_count = 0;
  std::uint64_t state_hash = 0;
  std::uint32_t handle_index = 0;
  std::uint8_t valid_fields = 0;
  std::uint8_t was_overtaken = 0;  // One of its changes was delivered after a change that began later.
};

// A delivery whose epoch was below that of the previous one, or whose sequence was not above the previous one.
struct OrderErrorRecord {
  static constexpr RecordType kType = RecordType::kOrderError;
  Epoch epoch;
  std::uint64_t sequence = 0;
  std::uint64_t previous_sequence = 0;
};

struct MemoryRecord {
  static constexpr RecordType kType = RecordType::kMemory;
  std::int64_t time_ns = 0;
  std::uint64_t own_bytes = 0;  // Resident and not shared.
};

struct ReaderHeader {
  std::int64_t magic = kReaderMagic;
  std::int64_t status = static_cast<std::int64_t>(Status::kStale);
  std::int64_t feed_count = 0;
  std::int64_t epoch_counter = 0;
  std::int64_t clock_offset_ns = 0;      // Written by the runner: this process's clock minus the oracle's.
  std::int64_t delay_per_update_ns = 0;  // Written by the runner.
  std::int64_t sleep_per_poll_ns = 0;    // Written by the runner.
  std::int64_t is_remote = 0;            // Corrected by the runner once it knows the active publisher.
  std::array<std::int64_t, 8> reserved_words{};

  std::int64_t is_filtered = 0;
  std::int64_t is_conflating = 0;
  // The checkpoint after the last poll. The reader fills the other element and then stores the index, so a kill leaves
  // one complete.
  std::int64_t open_checkpoint_index = 0;
  std::array<CheckpointRecord, 2> open_checkpoints{};
  std::uint64_t late_fresh_count = 0;
  std::uint64_t data_path_allocation_count = 0;
  std::uint64_t fresh_query_count = 0;
  std::array<Histogram, 2> latencies;  // Indexed by kBurstBit.
  Histogram added_age;                 // How much older than their scheduled time deliveries claimed to be.
  Histogram noise_floor;
};

// Consecutive sends of the feeder, heartbeats included, all between the two times. They end at feed_count.
struct SendGroup {
  std::int64_t begin_time_ns = 0;
  std::int64_t end_time_ns = 0;
  std::uint64_t feed_count = 0;
};

// Followed by SendGroup values.
struct SendsRecord {
  static constexpr RecordType kType = RecordType::kSends;
  std::uint64_t is_last = 0;  // The feeder stopped after these.
};

struct BucketCount {
  std::uint32_t bucket_index = 0;
  std::uint32_t count = 0;
};

inline constexpr std::int64_t kPublisherWindowNs = 10 * kMillisecondNs;

// What was committed between the two times. Followed by the BucketCount values of scheduled-to-commit latency.
struct PublisherWindowRecord {
  static constexpr RecordType kType = RecordType::kPublisherWindow;
  std::int64_t begin_time_ns = 0;
  std::int64_t end_time_ns = 0;
  std::uint64_t update_count = 0;
};

// How a feed file becomes the trace of one run.
struct TraceOptions {
  double speed = 1;
  std::int64_t duration_ns = 0;  // The file is cut or looped to this length. 0: once through.
  std::int64_t period_ns = 0;    // Only this much of the file is used, before `speed` applies. 0: all of it.
  double burst_min_rate = 5e6;   // Updates per second, in a window of 1 ms.
};

enum class FeederMode : std::int64_t { kApi, kApiUnpaced, kUdp };
enum class FeederState : std::int64_t { kStarting, kReady, kRunning, kFinished };

struct FeederHeader {
  std::int64_t magic = kFeederMagic;
  std::int64_t state = static_cast<std::int64_t>(FeederState::kStarting);
  std::int64_t feed_count = 0;
  std::int64_t is_active = 0;
  std::int64_t clock_offset_ns = 0;          // Written by the runner.
  std::int64_t requested_start_time_ns = 0;  // Written by the runner.
  std::int64_t is_discarding = 0;            // Written by the runner.
  std::array<std::int64_t, 9> reserved_words{};

  FeederMode mode{};
  std::uint64_t line_index = 0;  // Feeders of different lines run at the same time.
  TraceOptions trace_options;
  std::int64_t session_start_ns = 0;  // On the wall clock.
  std::int64_t start_time_ns = 0;
  std::int64_t last_send_time_ns = 0;    // When the last send began.
  std::int64_t last_update_time_ns = 0;  // When the last update was committed or sent.
  std::uint64_t discarded_count = 0;
  std::uint64_t burst_update_count = 0;
  std::int64_t burst_elapsed_ns = 0;
};

struct TapHeader {
  std::int64_t magic = kTapMagic;
};

}  // namespace furlong::scenario
