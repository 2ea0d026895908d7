#include "protocol/sites/link_selector.hpp"

#include "protocol/sites/link_subscriptions.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kSelectionIntervalNs = 10 * kMillisecondNs;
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
    decoder_.visit_messages(
        received.batch, received.source,
        [&](const Message& message) {
          const auto status = message.read<StatusMessage>();
          if (message.is_from_server && status.reason == StatusReason::kAnnouncement) on_announcement(*source, status);
        },
        [](std::span<const std::byte> datagram) { return get_message_type(datagram) != MessageType::kStatus; });
  }
  if (clock_ns_ < next_selection_ns_) return;
  next_selection_ns_ = clock_ns_ + kSelectionIntervalNs;
  check_live_data();
  measure_staleness(now_ns);
  const bool is_active = select_sources(now_ns < state_.active_until_ns.load(std::memory_order_relaxed));
  state_.active_until_ns.store(is_active ? now_ns + kSourceTimeoutNs : kNoTimeNs, std::memory_order_relaxed);
  context_.counters[Counter::kIsGatewayActive].set(is_active ? 1 : 0);
  send_subscriptions();
}

// A local source waits for repairs over the link, so it is often behind, and this gateway would do no better.
void LinkSelector::on_announcement(Source& source, const StatusMessage& status) noexcept {
  if (clock_ns_ - std::exchange(source.heard_ns, clock_ns_) >= kSourceTimeoutNs) source.return_ns = clock_ns_;
  source.epoch = status.header.epoch;
  source.origin_time_ns = status.origin_time_ns;
  const auto is_far_ahead = [&](const Source& other) {
    return !other.is_local && clock_ns_ - other.heard_ns < kSourceTimeoutNs &&
           std::pair(other.epoch, other.origin_time_ns - kSourceTimeoutNs) >
               std::pair(source.epoch, source.origin_time_ns);
  };
  if (source.is_local || std::ranges::none_of(sources_, is_far_ahead)) source.current_ns = clock_ns_;
}

bool LinkSelector::is_usable(const Source& source) const noexcept {
  return clock_ns_ - source.current_ns < kSourceTimeoutNs && clock_ns_ >= source.failed_until_ns;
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
  for (const bool is_selected : {should_keep, !should_keep}) {
    for (const Source& source : sources_) {
      if (source.is_selected == is_selected && !source.is_local && is_usable(source) &&
          clock_ns_ - source.return_ns >= min_heard_ns && addresses.size() < context_.config.link.copy_count) {
        addresses.push_back(source.address);
      }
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
  progress_ns_ = clock_ns_;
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

}  // namespace furlong
