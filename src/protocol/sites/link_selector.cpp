#include "protocol/sites/link_selector.hpp"

#include <tuple>

#include "protocol/sites/link_subscriptions.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kSelectionIntervalNs = 10 * kMillisecondNs;
constexpr std::int64_t kProbeIntervalNs = 20 * kMillisecondNs;
constexpr std::uint32_t kCancellationCount = 5;
// A source whose announcements arrive, but not its live data, is avoided for kFailurePenaltyNs. This exceeds any round
// trip.
constexpr std::int64_t kLiveDataTimeoutNs = 500 * kMillisecondNs;
constexpr std::int64_t kFailurePenaltyNs = kSecondNs;

ClusterConfig include_all_sources(ClusterConfig config) {
  for (HostConfig& host : config.hosts) {
    if (!host.is_on_demand) continue;
    host.is_removed = false;
    host.is_recovery = true;
  }
  return config;
}

}  // namespace

LinkSelector::LinkSelector(const HostContext& context, const Receiver& receiver, GatewayState& state,
                           LeaseTable::OnChange on_change)
    : context_(context),
      receiver_(receiver),
      state_(state),
      on_change_(std::move(on_change)),
      all_sources_(include_all_sources(context.config)),
      decoder_(all_sources_, context.host_index, *decoder_counters_) {
  index_sources();
}

void LinkSelector::index_sources() {
  all_sources_ = include_all_sources(context_.config);
  std::vector<Source> sources;
  for (const HostConfig& host : all_sources_.hosts) {
    if (!host.is_on_demand) continue;
    const auto known = std::ranges::find(sources_, host.address, &Source::address);
    sources.push_back(known != sources_.end() ? *known : Source{host.address, host.site == context_.get_host().site});
    sources.back().ring_slots = host.ring_slots;
  }
  std::ranges::sort(sources, {}, &Source::address);
  sources_ = std::move(sources);
}

void LinkSelector::observe_batches(std::span<const ReceivedBatch> batches, std::int64_t now_ns) noexcept {
  if (all_sources_.host_list_version != context_.config.host_list_version) index_sources();
  clock_ns_ += std::min(now_ns - std::exchange(poll_ns_, now_ns), 2 * kSelectionIntervalNs);
  for (const ReceivedBatch& received : batches) {
    const auto source = std::ranges::find(sources_, received.source.address, &Source::address);
    if (source == sources_.end()) continue;
    const MessageType type = get_message_type(received.batch.bytes);
    if (type == MessageType::kRepair || type == MessageType::kSnapshotChunk)
      recovery_size_ += received.batch.bytes.size();
    decoder_.visit_messages(
        received.batch, received.source,
        [&](const Message& message) {
          if (message.is_from_server) on_status(*source, message.read<StatusMessage>(), now_ns);
        },
        [](std::span<const std::byte> datagram) { return get_message_type(datagram) != MessageType::kStatus; });
  }
  if (clock_ns_ < next_selection_ns_) return;
  next_selection_ns_ = clock_ns_ + kSelectionIntervalNs;
  check_live_data();
  check_recovery();
  measure_staleness(now_ns);
  const bool is_active = select_sources(now_ns < state_.active_until_ns.load(std::memory_order_relaxed));
  state_.active_until_ns.store(is_active ? now_ns + kSourceTimeoutNs : kNoTimeNs, std::memory_order_relaxed);
  context_.counters[Counter::kIsGatewayActive].set(is_active ? 1 : 0);
  send_subscriptions();
  send_probes(now_ns);
}

void LinkSelector::on_status(Source& source, const StatusMessage& status, std::int64_t now_ns) noexcept {
  if (status.reason == StatusReason::kAnnouncement) {
    on_announcement(source, status);
  } else if (status.reason == StatusReason::kProbeReply && status.nonce == get_nonce()) {
    source.round_trip_ns = std::clamp<std::int64_t>(now_ns - status.probe_time_ns, 0, kLiveDataTimeoutNs);
    source.reply_deadline_ns = clock_ns_ + 2 * kSourceTimeoutNs + source.round_trip_ns;
  } else if (status.reason == StatusReason::kRepairUnavailable && status.header.epoch == receiver_.get_epoch()) {
    avoid_source(source, status.next_sequence - std::min(status.next_sequence, status.unavailable_sequence));
  }
}

// A local source waits for repairs over the link, so it is often behind, and this gateway would do no better.
void LinkSelector::on_announcement(Source& source, const StatusMessage& status) noexcept {
  if (clock_ns_ - std::exchange(source.heard_ns, clock_ns_) >= kSourceTimeoutNs) {
    source.return_ns = clock_ns_;
    source.reply_deadline_ns = clock_ns_ + kLiveDataTimeoutNs;
  }
  source.epoch = status.header.epoch;
  if (std::exchange(source.origin_time_ns, status.origin_time_ns) != status.origin_time_ns)
    source.advance_ns = clock_ns_;
  const auto is_far_ahead = [&](const Source& other) {
    return !other.is_local && clock_ns_ - other.heard_ns < kSourceTimeoutNs &&
           std::pair(other.epoch, other.origin_time_ns - kSourceTimeoutNs) >
               std::pair(source.epoch, source.origin_time_ns);
  };
  if (source.is_local || std::ranges::none_of(sources_, is_far_ahead)) source.current_ns = clock_ns_;
}

bool LinkSelector::is_usable(const Source& source) const noexcept {
  return clock_ns_ - source.current_ns < kSourceTimeoutNs && clock_ns_ >= source.failed_until_ns &&
         (source.is_local || clock_ns_ < source.reply_deadline_ns);
}

// The selection changes at once, while the Receiver still waits after a refusal.
void LinkSelector::avoid_source(Source& source, std::uint64_t min_ring_slots) noexcept {
  const auto is_alternative = [&](const Source& other) {
    return !other.is_selected && !other.is_local && is_usable(other) && clock_ns_ >= other.avoided_until_ns &&
           other.epoch == receiver_.get_epoch() && other.ring_slots >= min_ring_slots;
  };
  if (!source.is_selected || source.is_local || std::ranges::none_of(sources_, is_alternative)) return;
  source.avoided_until_ns = clock_ns_ + kFailurePenaltyNs;
  next_selection_ns_ = clock_ns_;
}

// A source without a table has nothing to send, and a silent one has failed already.
void LinkSelector::check_live_data() noexcept {
  const auto should_send = [&](const Source& source) {
    return source.is_selected && is_usable(source) && source.epoch != Epoch{};
  };
  const std::int64_t arrival_ns = receiver_.get_live_arrival_ns();
  const bool has_arrived = std::exchange(live_arrival_ns_, arrival_ns) != arrival_ns;
  if (has_arrived || std::ranges::none_of(sources_, should_send)) progress_ns_ = clock_ns_;
  if (clock_ns_ - progress_ns_ < kLiveDataTimeoutNs) return;
  for (Source& source : sources_) {
    if (should_send(source)) source.failed_until_ns = clock_ns_ + kFailurePenaltyNs;
  }
}

// A path can pass the small datagrams, and with them a few items, but no transfer.
void LinkSelector::check_recovery() noexcept {
  if (receiver_.is_synchronized() || recovery_size_ >= kMaxBytesPerSend) {
    recovery_progress_ns_ = clock_ns_;
    recovery_size_ = 0;
  }
  for (Source& source : sources_) {
    if (clock_ns_ - recovery_progress_ns_ >= kLiveDataTimeoutNs + 3 * source.round_trip_ns) avoid_source(source, 0);
  }
}

// Another source cannot help while the stream itself is stale, and would restart a snapshot.
void LinkSelector::measure_staleness(std::int64_t now_ns) noexcept {
  const StatusMessage own = receiver_.describe_stream(now_ns);
  const auto is_better = [&](const Source& source) {
    return !source.is_selected && !source.is_local && is_usable(source) && source.epoch == own.header.epoch &&
           source.origin_time_ns > own.origin_time_ns;
  };
  const bool is_avoidable =
      receiver_.is_synchronized() && own.is_fresh == 0 && std::ranges::any_of(sources_, is_better);
  stale_ns_ = std::clamp<std::int64_t>(stale_ns_ + (is_avoidable ? kSelectionIntervalNs : -kSelectionIntervalNs / 8), 0,
                                       kLiveDataTimeoutNs);
}

bool LinkSelector::select_sources(bool was_active) noexcept {
  if (!state_.is_stream_needed.load(std::memory_order_relaxed)) {
    set_selection({});
    return false;
  }
  const auto local =
      std::ranges::find_if(sources_, [&](const Source& source) { return source.is_local && is_usable(source); });
  if (local != sources_.end() && (!was_active || local->address < context_.get_host().address)) {
    set_selection({local->address});
    return false;
  }
  // When the link returns, all gateways would otherwise ask for the same backlog.
  const std::int64_t rank = std::ranges::count_if(
      sources_, [&](const Source& source) { return source.is_local && source.address < context_.get_host().address; });
  const std::int64_t min_heard_ns = was_active ? 0 : rank * 4 * kSelectionIntervalNs;
  std::vector<std::uint32_t> addresses;
  // A change costs a round trip of stale prices, which is little beside stale_ns_.
  const bool should_keep = stale_ns_ < kLiveDataTimeoutNs;
  std::vector<Source> candidates = sources_;
  std::ranges::sort(candidates, {}, [&](const Source& source) {
    return std::tuple(clock_ns_ < source.avoided_until_ns, source.is_selected != should_keep, source.avoided_until_ns,
                      source.address);
  });
  for (const Source& source : candidates) {
    if (!source.is_local && is_usable(source) && clock_ns_ - source.return_ns >= min_heard_ns &&
        addresses.size() < context_.config.link.copy_count) {
      addresses.push_back(source.address);
    }
  }
  // Without any source it keeps its subscriptions, so that the stream resumes as soon as the link does.
  if (!addresses.empty()) set_selection(addresses);
  return !addresses.empty();
}

void LinkSelector::set_selection(const std::vector<std::uint32_t>& addresses) noexcept {
  bool is_changed = false;
  for (Source& source : sources_) {
    const bool is_selected = std::ranges::count(addresses, source.address) != 0;
    if (std::exchange(source.is_selected, is_selected) == is_selected) continue;
    source.cancellation_count = is_selected ? 0 : kCancellationCount;
    is_changed = true;
  }
  if (!is_changed) return;
  std::vector<Member> members;
  for (const Source& source : sources_) {
    if (source.is_selected) members.push_back({source.address});
  }
  progress_ns_ = recovery_progress_ns_ = clock_ns_;
  stale_ns_ = 0;
  context_.counters[Counter::kLinkSourceAddress].set(members.empty() ? 0 : members.front().address);
  on_change_(std::move(members));
}

// A gateway that stalls finds the stream in its socket. But if another takes over, the link must not carry it twice.
void LinkSelector::send_subscriptions() noexcept {
  const bool has_standby = std::ranges::any_of(sources_, &Source::is_local);
  for (Source& source : sources_) {
    const std::uint64_t duration_ns =
        has_standby && !source.is_local ? 2 * kSourceTimeoutNs : LinkSubscriptions::kMaxDurationNs;
    if (!source.is_selected && source.cancellation_count == 0) continue;
    if (!source.is_selected) --source.cancellation_count;
    context_.send_message(context_.config.get_endpoint(source.address, Port::kSender),
                          ProbeMessage{.route = {.destination_address = source.address},
                                       .nonce = source.is_selected ? duration_ns : 0,
                                       .purpose = ProbePurpose::kSubscription,
                                       .batch_end_number = receiver_.get_batch_end_number(source.address)});
  }
}

// A source whose stream advances below a silent epoch learns of that one, so its publisher moves above it. If it always
// did, the publishers in the two parts of a split site would displace each other.
void LinkSelector::send_probes(std::int64_t now_ns) noexcept {
  if (clock_ns_ < next_probe_ns_) return;
  next_probe_ns_ = clock_ns_ + kProbeIntervalNs;
  const auto advances = [&](const Source& source) { return clock_ns_ - source.advance_ns < 2 * kSourceTimeoutNs; };
  const bool is_epoch_silent = std::ranges::none_of(
      sources_, [&](const Source& source) { return source.epoch >= receiver_.get_epoch() && advances(source); });
  for (Source& source : sources_) {
    if (source.is_local) continue;
    if (!state_.is_stream_needed.load(std::memory_order_relaxed)) {
      source.reply_deadline_ns = clock_ns_ + kLiveDataTimeoutNs;
      continue;
    }
    ProbeMessage probe{.route = {.destination_address = source.address}, .nonce = get_nonce(), .send_time_ns = now_ns};
    if (is_epoch_silent && advances(source)) probe.header.epoch = receiver_.get_epoch();
    context_.send_message(context_.config.get_endpoint(source.address, Port::kRecovery), probe);
  }
}

}  // namespace furlong
