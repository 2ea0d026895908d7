#include "metrics/counters.hpp"

#include "core/enum_name.hpp"

namespace furlong {
namespace {

constexpr std::uint8_t kReader = 1U << static_cast<unsigned>(Role::kReader);
constexpr std::uint8_t kReceiver = 1U << static_cast<unsigned>(Role::kReceiver);
constexpr std::uint8_t kPublisher = 1U << static_cast<unsigned>(Role::kPublisher);
constexpr std::uint8_t kRecovery = 1U << static_cast<unsigned>(Role::kRecovery);
constexpr std::uint8_t kWriters = kReceiver | kPublisher;
constexpr std::uint8_t kDaemons = kWriters | kRecovery;
constexpr std::uint8_t kAll = kDaemons | kReader;
constexpr bool kGauge = true;
constexpr bool kTotal = false;

using enum Counter;
constexpr auto kDescriptions = std::to_array<CounterDescription>({
    {kEpochCounter, "epoch_counter", "Counter of the current epoch", kGauge, kAll},
    {kSequence, "sequence", "Last sequence applied", kGauge, kAll},
    {kMaxDutyCycleNs, "max_duty_cycle_ns", "Longest pass of the main loop", kGauge, kDaemons},
    {kLastPollTimeNs, "last_poll_time_ns", "Time of the last poll, on the host's monotonic clock", kGauge, kAll},
    {kReaderStatus, "reader_status", "0 live, 1 stale, 2 blind, as of the last poll", kGauge, kReader},
    {kRingPosition, "ring_position", "Next ring position to read", kGauge, kReader},
    {kUpdatesDelivered, "updates_delivered", "Updates delivered", kTotal, kReader},
    {kGaps, "gaps", "Gaps reported", kTotal, kReader},
    {kStaleTransitions, "stale_transitions", "Changes from live to stale", kTotal, kReader},
    {kBlindTransitions, "blind_transitions", "Changes from stale to blind", kTotal, kReader},
    {kLocalSnapshots, "local_snapshots", "Snapshots taken from the segment", kTotal, kReader},
    {kLocalSnapshotRetries, "local_snapshot_retries", "Snapshot attempts that failed", kTotal, kReader},
    {kDatagramsReceived, "datagrams_received", "Datagrams received", kTotal, kDaemons},
    {kDatagramsMalformed, "datagrams_malformed", "Datagrams dropped as corrupt or truncated", kTotal, kDaemons},
    {kDatagramsForeign, "datagrams_foreign", "Datagrams of another stream", kTotal, kDaemons},
    {kDatagramsUnconfigured, "datagrams_unconfigured", "Datagrams from a source not allowed to send them", kTotal,
     kDaemons},
    {kDatagramsOldEpoch, "datagrams_old_epoch", "Datagrams of a superseded epoch", kTotal, kWriters},
    {kSendErrors, "send_errors", "Send calls that failed", kTotal, kDaemons},
    {kSendsBlocked, "sends_blocked", "Send calls that met a full buffer", kTotal, kDaemons},
    {kDuplicateUpdates, "duplicate_updates", "Updates received again, or in an unneeded repair", kTotal, kWriters},
    {kLossEvents, "loss_events", "Holes detected in the live stream", kTotal, kWriters},
    {kUpdatesMissed, "updates_missed", "Updates in those holes", kTotal, kWriters},
    {kRepairRequestsSent, "repair_requests_sent", "Repair requests sent", kTotal, kWriters},
    {kSnapshotRequestsSent, "snapshot_requests_sent", "Snapshot requests sent", kTotal, kWriters},
    {kSnapshotsInstalled, "snapshots_installed", "Network snapshots installed", kTotal, kWriters},
    {kServerFailovers, "server_failovers", "Changes to another recovery server", kTotal, kWriters},
    {kRelayFailovers, "relay_failovers", "Times that a host left the rotation of forwarding hosts", kTotal, kPublisher},
    {kRelayBytesSent, "relay_bytes_sent", "Live bytes forwarded", kTotal, kReceiver},
    {kEpochChanges, "epoch_changes", "Higher epochs followed", kTotal, kWriters},
    {kClockBoundResets, "clock_bound_resets", "Clock bounds discarded because data contradicted them", kTotal,
     kWriters},
    {kApparentAgeNs, "apparent_age_ns", "Age that readers assign to the last live datagram on arrival", kGauge,
     kWriters},
    {kIsActive, "is_active", "1 while this publisher numbers the stream", kGauge, kPublisher},
    {kIsStandbyReady, "is_standby_ready", "1 while this standby could take over without a feed gap", kGauge,
     kPublisher},
    {kUpdatesPublished, "updates_published", "Updates published", kTotal, kPublisher},
    {kUpdatesRejected, "updates_rejected", "Updates in publish calls that were refused", kTotal, kPublisher},
    {kFeedGaps, "feed_gaps", "Gaps in this publisher's upstream feed", kTotal, kPublisher},
    {kFeedDatagramsDropped, "feed_datagrams_dropped", "Upstream datagrams dropped as invalid", kTotal, kPublisher},
    {kTakeovers, "takeovers", "Epochs started", kTotal, kPublisher},
    {kStepDowns, "step_downs", "Changes from active to standby", kTotal, kPublisher},
    {kLiveBytesSent, "live_bytes_sent", "Live bytes sent", kTotal, kPublisher},
    {kSenderJumps, "sender_jumps", "Times that the sender thread was lapped", kTotal, kPublisher},
    {kSenderMaxDutyCycleNs, "sender_max_duty_cycle_ns", "Longest pass of the sender's loop", kGauge, kPublisher},
    {kRequestsReceived, "requests_received", "Repair and snapshot requests received", kTotal, kRecovery},
    {kRequestsPending, "requests_pending", "Requests for data that this server did not have yet", kTotal, kRecovery},
    {kRequestsUnavailable, "requests_unavailable", "Requests for data that is gone", kTotal, kRecovery},
    {kRequestsUnverified, "requests_unverified", "Requests without the host's cookie", kTotal, kRecovery},
    {kRepairUnicastBytes, "repair_unicast_bytes", "Repair bytes sent to one host", kTotal, kRecovery},
    {kRepairMulticastBytes, "repair_multicast_bytes", "Repair bytes sent to the repair group", kTotal, kRecovery},
    {kSnapshotBytes, "snapshot_bytes", "Snapshot bytes sent", kTotal, kRecovery},
    {kSnapshotsBuilt, "snapshots_built", "Snapshots built", kTotal, kRecovery},
    {kBudgetExhaustions, "budget_exhaustions", "Times that a byte budget delayed sending for over 100 ms", kTotal,
     kRecovery},
    {kFeedLineADatagrams, "feed_line_a_datagrams", "Valid upstream datagrams on line A", kTotal, kPublisher},
    {kFeedLineBDatagrams, "feed_line_b_datagrams", "Valid upstream datagrams on line B", kTotal, kPublisher},
    {kSnapshotsRefused, "snapshots_refused", "Partial snapshots that did not fit the host's own table", kTotal,
     kWriters},
    {kInstrumentIdsOverLimit, "instrument_ids_over_limit", "Datagrams dropped for an id beyond max_instruments", kTotal,
     kDaemons},
    {kDatagramsOtherWireFormat, "datagrams_other_wire_format", "Datagrams of this stream in another wire format",
     kTotal, kDaemons},
    {kOtherWireFormat, "other_wire_format", "Wire format of the last such datagram", kGauge, kDaemons},
    {kOtherWireFormatAddress, "other_wire_format_address", "Source address of the last such datagram", kGauge,
     kDaemons},
    {kConfiguredHosts, "configured_hosts", "Hosts in the cluster file, as of the last reload", kGauge, kDaemons},
    {kHasReloadFailed, "has_reload_failed", "1 if the last reload of the cluster file was refused", kGauge, kDaemons},
    {kStaleReason, "stale_reason", "Why the reader was last not live", kGauge, kReader},
    {kStaleTimeNs, "stale_ns", "Time for which the reader was not live", kTotal, kReader},
    {kFeedResets, "feed_resets", "Resets of the feed that an operator asked this publisher for", kTotal, kPublisher},
    {kFeedMessagesIgnored, "feed_messages_ignored", "Feed messages of a superseded session or out of sequence", kTotal,
     kPublisher},
    {kInvalidInstruments, "invalid_instruments", "Instruments with a field that the feed must restate", kGauge,
     kWriters},
    {kHasUdpSegmentation, "has_udp_segmentation", "1 if UDP_SEGMENT works for this process", kGauge, kDaemons},
    {kHasUdpCoalescing, "has_udp_coalescing", "1 if UDP_GRO works for this process", kGauge, kDaemons},
    {kSegmentationFailures, "segmentation_failures", "Batches sent again as separate datagrams", kTotal, kDaemons},
    {kSenderDatagramsReceived, "sender_datagrams_received", "Datagrams received by the sender thread", kTotal,
     kPublisher},
    {kSenderDatagramsDropped, "sender_datagrams_dropped", "Datagrams that the sender thread dropped as invalid", kTotal,
     kPublisher},
    {kDuplicateDatagrams, "duplicate_datagrams", "Second copies of live data, dropped without decoding", kTotal,
     kWriters},
    {kRecoveryOverruns, "recovery_overruns", "Transfers that overran the link and were then paced", kTotal, kWriters},
    {kRedundantCopies, "redundant_copies", "Earlier sends that each live send repeats against loss", kGauge,
     kPublisher},
    {kFeedConflict, "feed_conflict", "1 while the feed's session has contradicted itself", kGauge, kPublisher},
    {kFeedExcessDelayNs, "feed_excess_delay_ns",
     "Age of the feed's last message at its arrival if that was late, or 0. At most one hour, which also stands for a "
     "clock without a bound",
     kGauge, kPublisher},
    {kStandbyReadiness, "standby_readiness", "Why a takeover would not continue the stream, or 0", kGauge, kPublisher},
    {kFeedClockDisagreements, "feed_clock_disagreements",
     "Feed times that were ahead of the bound of the source's clock", kTotal, kPublisher},
    {kDatagramsUnauthenticated, "datagrams_unauthenticated", "Datagrams dropped for another key than this host's",
     kTotal, kDaemons},
    {kDatagramsReplayed, "datagrams_replayed", "Control messages dropped as repeated or meant for another host", kTotal,
     kDaemons},
    {kDatagramsUnsupported, "datagrams_unsupported", "Datagrams ignored for a type or required flag of a later release",
     kTotal, kDaemons},
    {kDatagramsWithUnknownFlags, "datagrams_with_unknown_flags", "Datagrams accepted with a flag of a later release",
     kTotal, kDaemons},
    {kLiveBytesEncoded, "live_bytes_encoded", "Bytes of one copy of the live stream", kTotal, kPublisher},
    {kForwardingHosts, "forwarding_hosts", "Hosts in this publisher's rotation, or 0 if it sends to each host", kGauge,
     kPublisher},
    {kFailedRelayAddress, "failed_relay_address", "IPv4 address of the last host that left the rotation", kGauge,
     kPublisher},
    {kRelayDatagramsDropped, "relay_datagrams_dropped", "Datagrams that the forwarding thread dropped as invalid",
     kTotal, kReceiver},
    {kFeedRepairRequests, "feed_repair_requests", "Requests to the live feed's sender for lost updates", kTotal,
     kPublisher},
    {kFeedRepairDatagrams, "feed_repair_datagrams", "Valid datagrams that answered those", kTotal, kPublisher},
    {kPeakUpdateRate, "peak_update_rate", "Most updates a second in any 100 ms of the last minute", kGauge, kWriters},
    {kInstruments, "instruments", "Instrument ids in use", kGauge, kWriters},
    {kMaxInstruments, "max_instruments", "Instrument ids that the segment has", kGauge, kWriters},
    {kRingSlots, "ring_slots", "Slots of the host's ring", kGauge, kWriters},
    {kJoinedHosts, "joined_hosts", "Hosts that hold a lease", kGauge, kDaemons},
    {kIsGatewayActive, "is_gateway_active", "1 if this gateway takes the stream from the link for its site", kGauge,
     kReceiver},
    {kLinkSourceAddress, "link_source_address", "IPv4 address of the gateway that this one takes the stream from",
     kGauge, kReceiver},
    {kLinkLiveBytes, "link_live_bytes", "Bytes of live data sent to other gateways", kTotal, kReceiver},
    {kLinkRecoveryBytes, "link_recovery_bytes", "Bytes of repairs and snapshots sent to other gateways", kTotal,
     kReceiver},
    {kMirrorThreadUpdates, "mirror_thread_updates", "Updates that reached the ring by another thread than its owner",
     kTotal, kWriters},
    {kTakeoverReason, "takeover_reason", "Why this publisher started its last epoch", kGauge, kPublisher},
});
static_assert(kDescriptions.size() <= Counters::kCapacity);

}  // namespace

std::string_view get_name(Role role) noexcept {
  return select_name(role, {"reader", "receiver", "publisher", "recovery"});
}

std::string_view get_name(DataStage stage) noexcept {
  return select_name(stage, {"feed", "publication", "sending", "forwarding", "receipt"});
}

std::string_view get_name(DaemonThread thread) noexcept {
  return select_name(thread, {"publisher", "sender", "mirror", "follower", "receiver", "relay", "recovery"});
}

std::span<const CounterDescription> get_counter_descriptions() noexcept { return kDescriptions; }

}  // namespace furlong
