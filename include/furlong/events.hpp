#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string_view>

#include "furlong/clock.hpp"
#include "furlong/update.hpp"

namespace furlong {

// Denotes a symbol for the lifetime of one Subscriber, across epochs. Handles count up from 0, in the order of
// SubscriberOptions::symbols and then of additions, so `index` can index the program's own arrays.
struct InstrumentHandle {
  std::uint32_t index = 0;
  friend bool operator==(const InstrumentHandle&, const InstrumentHandle&) = default;
};

enum class Status : std::uint8_t {
  kLive,   // Exact and within max_age.
  kStale,  // Behind, in a gap or not yet attached. No instrument is fresh.
  kBlind,  // Not live again within one second. The subscriber keeps trying.
};

// "live", "stale" or "blind".
[[nodiscard]] std::string_view get_name(Status status) noexcept;

inline constexpr std::int64_t kNeverFreshNs = std::numeric_limits<std::int64_t>::min();

// Every subscribed update up to this one has been read.
struct ReaderPosition {
  Epoch epoch;
  std::uint64_t sequence = 0;
  friend bool operator==(const ReaderPosition&, const ReaderPosition&) = default;
};

// A stream has one partition, unless its configuration gives it more. Each has its own epochs, sequences and freshness.
struct PartitionState {
  bool is_subscribed = false;  // Without it, the other members have their defaults.
  Status status = Status::kStale;
  Epoch epoch;  // As from the subscriber's get_epoch, get_sequence and get_fresh_until_ns.
  std::uint64_t sequence = 0;
  std::int64_t fresh_until_ns = kNeverFreshNs;
};

// What accompanies an update.
struct Delivery {
  Epoch epoch;
  std::uint64_t sequence = 0;
  InstrumentHandle instrument;
  // The time on get_time_ns() at which the update stops being fresh. kNeverFreshNs if its age has no bound, if
  // the subscriber is catching up, if the instrument's definition or status is invalid, or if the update's feed event
  // is delivered before its end.
  std::int64_t fresh_until_ns = kNeverFreshNs;
  ClockFunction clock = &get_time_ns;
  // It is the last update of its feed event that this subscriber receives. Always false in a Change.
  bool is_event_end = false;
  std::uint32_t partition = 0;  // The epoch and the sequence are this partition's, here and in the other events.

  // Reads the clock, so the answer is right after a slow callback or a pause.
  [[nodiscard]] bool is_fresh() const noexcept { return clock() <= fresh_until_ns; }
};

// An element of an UpdateSpan.
struct alignas(64) DeliveredUpdate {
  Update update;
  std::uint64_t sequence;
  std::int64_t origin_time_ns;  // Furlong's own: it is on the publisher's clock.
  InstrumentHandle instrument;
  bool is_event_end;  // As in a Delivery.
};
static_assert(sizeof(DeliveredUpdate) == 64);

// Up to 64 consecutive subscribed updates, in the subscriber's own buffer. A span is fresh only if it ends a feed
// event, and if each of its updates is fresh. Act on your own state in on_event_end, which also follows one that is not
// fresh.
struct UpdateSpan {
  std::span<const DeliveredUpdate> updates;  // Not empty. Valid during the callback.
  Epoch epoch;
  std::int64_t fresh_until_ns = kNeverFreshNs;  // Until then, every update is fresh.
  ClockFunction clock = &get_time_ns;
  std::uint32_t partition = 0;

  [[nodiscard]] bool is_fresh() const noexcept { return clock() <= fresh_until_ns; }
};

// What accompanies an instrument's state in a conflating subscriber's on_change. It merges all of the instrument's
// updates from first_sequence to `sequence`, and no other came since its previous change. The state is exact as of
// Subscriber::get_sequence(), and fresh_until_ns is that state's deadline, however old the last update is.
struct Change : Delivery {
  std::uint64_t first_sequence = 0;  // 0 if update_count is 0.
  std::uint64_t update_count = 0;
  std::uint64_t kind_bits = 0;  // get_kind_bit of each merged update. Every kind after a snapshot, request or expiry.
  // A snapshot replaced the state since the previous change. The merged updates are those after that snapshot.
  bool includes_snapshot = false;

  [[nodiscard]] static constexpr std::uint64_t get_kind_bit(UpdateKind kind) noexcept {
    return std::uint64_t{1} << (static_cast<unsigned>(kind) % 64);
  }
  [[nodiscard]] bool has_kind(UpdateKind kind) const noexcept { return (kind_bits & get_kind_bit(kind)) != 0; }
};

enum class GapCause : std::uint8_t {
  kLapped,        // The writer overwrote updates that this subscriber had not read.
  kLate,          // This subscriber was max_lag_ns behind, or stayed max_age behind for 200 ms or max_lag_ns.
  kHostRecovery,  // The host took a snapshot, after a long loss or a restart that could not resume.
  kEpochChange,   // An epoch started that does not continue the old one, whose end is unknown.
  kFeedGap,       // The publisher missed upstream updates. Fields stay invalid until the feed restates them.
  kSymbolChange,  // The feed gave a subscribed instrument another symbol, or its symbol another id.
};

// "lapped", "late", "host_recovery", "epoch_change", "feed_gap" or "symbol_change".
[[nodiscard]] std::string_view get_name(GapCause cause) noexcept;

inline constexpr std::uint64_t kUnknownSequence = std::numeric_limits<std::uint64_t>::max();

// The sequences [first_sequence, last_sequence] of `epoch` will not be delivered. A snapshot follows in the same
// poll, except after kFeedGap, whose range is the one sequence that the feed gap itself takes. The range and the
// snapshot can reach into a later epoch that continues `epoch`.
struct Gap {
  GapCause cause{};
  Epoch epoch;
  std::uint64_t first_sequence = 0;
  std::uint64_t last_sequence = 0;  // kUnknownSequence for kEpochChange.
  FeedGap feed_gap{};               // Set for kFeedGap.
  std::uint32_t partition = 0;      // The instruments of other partitions are not affected.

  // True for a feed gap that follows a snapshot to say that the snapshot's state is incomplete. The loss was earlier,
  // so this event changes no state, and its feed_gap is zero.
  [[nodiscard]] bool is_part_of_snapshot() const noexcept {
    return cause == GapCause::kFeedGap && feed_gap.next_sequence == 0;
  }
};

// The subscriber's state is now exactly the publisher's after `sequence` of `epoch`.
struct Snapshot {
  Epoch epoch;
  std::uint64_t sequence = 0;
  FeedPosition feed_position;                             // The upstream position of that state.
  std::span<const InstrumentHandle> changed_instruments;  // Valid during the callback.
  bool follows_feed_gap = false;                          // The stream has had a feed gap, so fields may be invalid.
  // The state includes a part of a feed event, whose instruments are not fresh. on_event_end follows when it ends.
  bool is_inside_event = false;
  std::uint32_t partition = 0;  // The snapshot is of its instruments only.
};

}  // namespace furlong
