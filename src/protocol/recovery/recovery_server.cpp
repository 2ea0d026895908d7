#include "protocol/recovery/recovery_server.hpp"

#include <stdexcept>
#include <string>
#include <utility>

#include "os/thread_exit_signal.hpp"

namespace furlong {
namespace {

// How long requests wait for budget or for this host's own repair before the next look.
constexpr std::int64_t kPendingPollIntervalNs = 100 * kMicrosecondNs;
constexpr std::size_t kMaxWaitingCount = 512;
// An idle peer server only looks for a new segment.
constexpr std::int64_t kPeerPollIntervalNs = 100 * kMillisecondNs;
// A remote gateway has caught up over the link after this time.
constexpr std::int64_t kMaxCatchUpNs = kSecondNs;

// A publisher host's server serves every other host, and the other servers serve the plain hosts.
bool has_spinning_client(const HostContext& context) noexcept {
  const HostConfig& own_host = context.get_host();
  return std::ranges::any_of(context.config.hosts, [&](const HostConfig& host) {
    return &host != &own_host && !host.is_removed && host.idle_strategy == IdleStrategy::kSpin &&
           (own_host.is_publisher || !host.is_recovery);
  });
}

}  // namespace

void validate_segment(const SegmentView& view, const ClusterConfig& config) {
  const std::uint32_t segment_max_instruments = view.get_geometry().max_instruments;
  if (segment_max_instruments <= config.max_instruments &&
      view.get_geometry().user_kind_count <= config.user_kind_count &&
      view.get_geometry().book_depth <= config.book_depth) {
    return;
  }
  throw std::runtime_error("the host's writer has another configuration: segment_max_instruments=" +
                           std::to_string(segment_max_instruments) +
                           " max_instruments=" + std::to_string(config.max_instruments) +
                           " segment_user_kind_count=" + std::to_string(view.get_geometry().user_kind_count) +
                           " user_kind_count=" + std::to_string(config.user_kind_count) +
                           " segment_book_depth=" + std::to_string(view.get_geometry().book_depth) +
                           " book_depth=" + std::to_string(config.book_depth) + "; restart both with the same file");
}

RecoveryServer::RecoveryServer(const HostContext& context, SegmentProvider& provider)
    : context_(context),
      provider_(provider),
      decoder_(context.config, context.host_index, context.counters),
      output_(context, segment_),
      repairs_(context.config, context.get_host().ring_slots, output_),
      snapshots_(context, output_) {
  if (context.config.transport == TransportKind::kUnicast) waiting_requests_.reserve(kMaxWaitingCount);
  update_hosts();
}

void RecoveryServer::update_hosts() noexcept {
  const ClusterConfig& config = context_.config;
  if (std::exchange(host_list_version_, config.host_list_version) == config.host_list_version) [[likely]]
    return;
  output_.update_hosts();
  repairs_.set_host_count(config.hosts.size());
  snapshots_.set_host_count(config.hosts.size());
  should_spin_ =
      is_dedicated() && context_.get_host().idle_strategy == IdleStrategy::kSpin && has_spinning_client(context_);
}

bool RecoveryServer::has_publisher_exited() const noexcept {
  return context_.get_host().is_publisher && segment_.view &&
         ThreadExitSignal::has_exited(segment_.view->get_publisher_exit_word());
}

void RecoveryServer::refresh_head() noexcept {
  segment_.head = segment_.view ? segment_.view->read_head() : std::nullopt;
  if (!segment_.head) return;
  if ((segment_.head->flags & kOriginFlag) != 0 && has_publisher_exited()) segment_.head->flags |= kPublisherExitedFlag;
  segment_.highest.epoch = std::max(segment_.highest.epoch, segment_.head->epoch);
  context_.counters[Counter::kEpochCounter].set(segment_.head->epoch.counter);
  context_.counters[Counter::kSequence].set(segment_.head->next_sequence - 1);
  if (segment_.head->epoch == served_epoch_) return;
  served_epoch_ = segment_.head->epoch;
  repairs_.clear();
  snapshots_.clear();
}

void RecoveryServer::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  if (source == context_.get_endpoint(context_.host_index, Port::kRecovery)) return;  // Its own multicast.
  update_hosts();
  decoder_.visit_messages(batch, source, [&](const Message& message) { on_message(message, now_ns); });
}

void RecoveryServer::on_message(const Message& message, std::int64_t now_ns) noexcept {
  segment_.highest.epoch = std::max(segment_.highest.epoch, message.epoch);
  if (message.type == MessageType::kProbe) {
    segment_.highest.generation = std::max(segment_.highest.generation, message.read<ProbeMessage>().feed_generation);
    refresh_head();
    answer_probe(context_, message, segment_.head, segment_.highest, now_ns);
  } else if (message.type == MessageType::kRepairRequest || message.type == MessageType::kSnapshotRequest) {
    on_request(message, now_ns);
  } else if (message.type == MessageType::kRepair && message.epoch == served_epoch_) {
    repairs_.on_multicast(get_data_range(message.bytes), now_ns);
  }
}

void RecoveryServer::on_request(const Message& message, std::int64_t now_ns) noexcept {
  const auto request = message.read<RequestMessage>();
  context_.counters[Counter::kRequestsReceived].add();
  context_.counters.hosts[message.host_index].request_count.add();
  // After a stall of this server, the hosts have asked others for most of the requests in its socket.
  if (context_.config.transport == TransportKind::kUnicast &&
      now_ns - next_poll_ns_ - context_.config.request_timeout_ns > request.linger_ns) {
    return;
  }
  refresh_head();
  if (request.cookie != context_.get_cookie(message.host_index)) {
    output_.send_status(message.host_index, {StatusReason::kUnverified});
  } else if (!try_serve_request(message.host_index, request, now_ns)) {
    output_.send_status(message.host_index, {StatusReason::kPending});  // It names this server's epoch.
    if (request.attempt == 0 || waiting_requests_.size() == waiting_requests_.capacity()) return;
    waiting_requests_.push_back(
        {message.host_index, now_ns + std::clamp<std::int64_t>(request.linger_ns, 0, kSecondNs), request});
  }
}

bool RecoveryServer::try_serve_request(std::uint32_t host_index, const RequestMessage& request,
                                       std::int64_t now_ns) noexcept {
  if (!segment_.view || !segment_.head || segment_.head->epoch != request.header.epoch) return false;
  const StreamState& head = *segment_.head;
  if (request.header.type == MessageType::kSnapshotRequest) {
    if (head.next_sequence < request.minimum_sequence || check_catch_up(head, now_ns)) return false;
    snapshots_.on_request(head, host_index, request, now_ns);
  } else {
    if (context_.config.transport == TransportKind::kUnicast && head.next_sequence <= request.ranges[0].begin)
      return false;
    repairs_.on_request(*segment_.view, head, host_index, request, now_ns);
  }
  return true;
}

// A remote gateway keeps the table of a partition that its site does not take, and resumes it when a host joins. That
// host would be stale with the old table, and then have a gap. The wait ends, since the stream itself may be silent.
bool RecoveryServer::check_catch_up(const StreamState& head, std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  if (!config.is_relayed || config.is_link() || !config.is_partition()) return false;
  if (now_ns - (head.origin_time_ns + head.clock_bound.offset_ns) <= std::max(config.max_age_ns, kMaxCatchUpNs))
    return false;
  if (now_ns - std::exchange(old_table_request_ns_, now_ns) > kMaxCatchUpNs) catch_up_end_ns_ = now_ns + kMaxCatchUpNs;
  return now_ns < catch_up_end_ns_;
}

bool RecoveryServer::poll(std::int64_t now_ns) {
  update_hosts();
  const bool has_exited = has_publisher_exited();
  if (std::exchange(is_exit_announced_, has_exited) != has_exited || now_ns >= next_announcement_ns_) {
    next_announcement_ns_ = now_ns + (is_dedicated() || !segment_.view ? get_announcement_interval_ns(context_.config)
                                                                       : kPeerPollIntervalNs);
    if (provider_.release_removed_segment()) segment_.view.reset();
    if (const std::optional<SegmentView> view = provider_.find_new_segment()) {
      segment_.view = view;
      repairs_.get_history().clear();
      validate_segment(*view, context_.config);
    }
    refresh_head();
    if (is_dedicated()) {
      if (segment_.view && segment_.head) repairs_.get_history().copy_oldest_updates(*segment_.view, *segment_.head);
      announce_to_publishers(context_, segment_.head, segment_.highest, false);
    }
  }
  if (!waiting_requests_.empty()) refresh_head();
  std::erase_if(waiting_requests_, [&](const WaitingRequest& waiting) {
    return now_ns > waiting.end_ns || try_serve_request(waiting.host_index, waiting.request, now_ns);
  });
  const bool has_repair_requests = repairs_.expire_requests(now_ns);
  // Each read of the cursor stalls the writer, so requests that only wait for their budget cause none.
  if (has_repair_requests && (!segment_.head || segment_.head->next_sequence < repairs_.get_requested_end()))
    refresh_head();
  bool has_sent = has_repair_requests && segment_.view && segment_.head &&
                  repairs_.send_repair(*segment_.view, *segment_.head, now_ns);
  const bool has_snapshot_requests = snapshots_.expire_requests(now_ns);
  has_sent =
      (has_snapshot_requests && segment_.view && snapshots_.send_chunks(*segment_.view, served_epoch_, now_ns)) ||
      has_sent;
  next_poll_ns_ = has_repair_requests || has_snapshot_requests || !waiting_requests_.empty()
                      ? now_ns + kPendingPollIntervalNs
                      : next_announcement_ns_;
  return has_sent;
}

}  // namespace furlong
