#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "metrics/reader_events.hpp"
#include "metrics/stage_counters.hpp"
#include "metrics/stale_reason.hpp"

namespace furlong {

enum class Role : std::uint8_t { kReader, kReceiver, kPublisher, kRecovery };

// "reader", "receiver", "publisher" or "recovery".
[[nodiscard]] std::string_view get_name(Role role) noexcept;

// Indexes into a statistics file: append only, with a row in counters.cpp.
enum class Counter : std::uint8_t {
  kEpochCounter,
  kSequence,
  kMaxDutyCycleNs,
  kLastPollTimeNs,
  // Reader
  kReaderStatus,
  kRingPosition,
  kUpdatesDelivered,
  kGaps,
  kStaleTransitions,
  kBlindTransitions,
  kLocalSnapshots,
  kLocalSnapshotRetries,
  // Any process with a socket
  kDatagramsReceived,
  kDatagramsMalformed,
  kDatagramsForeign,
  kDatagramsUnconfigured,
  kDatagramsOldEpoch,
  kSendErrors,
  kSendsBlocked,
  // Receiver and standby
  kDuplicateUpdates,
  kLossEvents,
  kUpdatesMissed,
  kRepairRequestsSent,
  kSnapshotRequestsSent,
  kSnapshotsInstalled,
  kServerFailovers,
  kRelayFailovers,
  kRelayBytesSent,
  kEpochChanges,
  kClockBoundResets,
  kApparentAgeNs,
  // Publisher
  kIsActive,
  kIsStandbyReady,
  kUpdatesPublished,
  kUpdatesRejected,
  kFeedGaps,
  kFeedDatagramsDropped,
  kTakeovers,
  kStepDowns,
  kLiveBytesSent,
  kSenderJumps,
  kSenderMaxDutyCycleNs,
  // Recovery server
  kRequestsReceived,
  kRequestsPending,
  kRequestsUnavailable,
  kRequestsUnverified,
  kRepairUnicastBytes,
  kRepairMulticastBytes,
  kSnapshotBytes,
  kSnapshotsBuilt,
  kBudgetExhaustions,
  // Publisher with a live feed
  kFeedLineADatagrams,
  kFeedLineBDatagrams,
  kSnapshotsRefused,
  // Any process with a socket
  kInstrumentIdsOverLimit,
  kDatagramsOtherWireFormat,
  kOtherWireFormat,
  kOtherWireFormatAddress,
  kConfiguredHosts,
  kHasReloadFailed,
  // Reader
  kStaleReason,
  kStaleTimeNs,
  // Publisher
  kFeedResets,
  kFeedMessagesIgnored,
  // Writers
  kInvalidInstruments,
  // Transport
  kHasUdpSegmentation,
  kHasUdpCoalescing,
  kSegmentationFailures,
  kSenderDatagramsReceived,
  kSenderDatagramsDropped,
  // Mirroring
  kDuplicateDatagrams,
  // Receiver and standby
  kRecoveryOverruns,
  // Publisher
  kRedundantCopies,
  kFeedConflict,
  kFeedExcessDelayNs,
  kStandbyReadiness,
  kFeedClockDisagreements,
  // Any process with a socket
  kDatagramsUnauthenticated,
  kDatagramsReplayed,
  kDatagramsUnsupported,
  kDatagramsWithUnknownFlags,
  kLiveBytesEncoded,
  // The rotation of forwarding hosts
  kForwardingHosts,
  kFailedRelayAddress,
  kRelayDatagramsDropped,
  // Publisher with a live feed
  kFeedRepairRequests,
  kFeedRepairDatagrams,
  // Writers
  kPeakUpdateRate,
  kInstruments,
  kMaxInstruments,
  kRingSlots,
  // Membership and sites
  kJoinedHosts,
  kIsGatewayActive,
  kLinkSourceAddress,
  kLinkLiveBytes,
  kLinkRecoveryBytes,
  // Writers
  kMirrorThreadUpdates,
  // Publisher
  kTakeoverReason,
};

struct CounterDescription {
  Counter counter;
  std::string_view name;
  std::string_view help;
  bool is_gauge;
  std::uint8_t role_mask;  // Bit 1 << Role for each role that maintains the counter.
};

[[nodiscard]] inline bool is_maintained_by(const CounterDescription& description, Role role) noexcept {
  return (description.role_mask >> static_cast<unsigned>(role) & 1U) != 0;
}

[[nodiscard]] std::span<const CounterDescription> get_counter_descriptions() noexcept;

// What one host has cost a recovery server.
struct HostCounters {
  SharedValue address;
  SharedValue request_count;
  SharedValue bytes_sent;
  SharedValue budget_exhaustions;
};

// A reader's stale periods of one cause.
struct StaleTotals {
  SharedValue period_count;
  SharedValue duration_ns;
};

// One redundant path of a daemon; see path_status.hpp. The unit of the counts depends on the kind.
struct alignas(64) PathCounters {
  SharedValue kind;
  SharedValue id;
  SharedValue state;
  SharedValue has_interface_error;
  SharedValue expected_count;  // Items that were asked of this path.
  SharedValue delivered_count;
  SharedValue timely_count;  // Those of delivered_count that were delayed by at most max_age.

  void record_delivery(std::uint64_t count, bool is_timely) noexcept {
    delivered_count.add(count);
    if (is_timely) timely_count.add(count);
  }
};

// One process's counters. They live in its statistics file, or in private memory in tests.
struct Counters {
  static constexpr std::size_t kCapacity = 160;
  static constexpr std::size_t kLatencyBucketCount = std::tuple_size_v<DurationHistogram>;
  static constexpr std::size_t kMaxHostCount = 1024;
  static constexpr std::size_t kMaxPathCount = 63;

  // A cache line each, because the two threads of a publisher write different counters.
  struct alignas(64) PaddedValue : SharedValue {};

  std::array<PaddedValue, kCapacity> values;
  DurationHistogram latency_buckets;  // A reader's updates by their age at delivery.
  std::array<StaleTotals, kStaleReasonCount> stale_totals;
  ReaderEventRing events;
  std::array<HostCounters, kMaxHostCount> hosts;  // In configuration order; address 0 ends the list.
  std::array<PathCounters, kMaxPathCount + 1> paths;
  std::array<StageCounters, kStageCount> stages;
  std::array<PaddedValue, kDaemonThreadCount> busy_times_ns;  // In passes that had work.
  PublisherClockOffset publisher_clock;

  [[nodiscard]] SharedValue& operator[](Counter counter) noexcept { return values[static_cast<std::size_t>(counter)]; }
  [[nodiscard]] const SharedValue& operator[](Counter counter) const noexcept {
    return values[static_cast<std::size_t>(counter)];
  }
  [[nodiscard]] StageCounters& operator[](DataStage stage) noexcept { return stages[static_cast<std::size_t>(stage)]; }
  void add_busy_time(DaemonThread thread, std::int64_t duration_ns) noexcept {
    busy_times_ns[static_cast<std::size_t>(thread)].add(static_cast<std::uint64_t>(duration_ns));
  }
  [[nodiscard]] static std::size_t get_latency_bucket(std::int64_t latency_ns) noexcept {
    return get_duration_bucket(latency_ns);
  }
};

}  // namespace furlong
