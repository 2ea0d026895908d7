#include "protocol/receiver/multicast_requester.hpp"

#include <span>
#include <utility>

namespace furlong {
namespace {

// Holes that appear within half a round trip of a request, but at most this time, share the next one.
constexpr std::int64_t kMaxRequestIntervalNs = 100 * kMicrosecondNs;
// How many timeouts a server may answer "pending". It needs longer for a snapshot of its own than for a repair.
constexpr std::int64_t kMaxPendingRepairTimeouts = 6;
constexpr std::int64_t kMaxPendingSnapshotTimeouts = 25;
constexpr std::size_t kMaxOutstandingCount = 64;
constexpr std::uint32_t kMaxRequestsPerPoll = 8;
// Random loss rarely takes more attempts than this. Each further one doubles the timeout.
constexpr std::uint32_t kAttemptsWithoutBackoff = 8;
constexpr std::uint32_t kMaxBackoffShift = 10;
// A full queue can drop every answer for the length of a burst, and a second server would add to it.
constexpr std::int64_t kPacedServerTimeoutNs = 100 * kMillisecondNs;

}  // namespace

MulticastRequester::MulticastRequester(const HostContext& context, ServerDirectory& servers,
                                       const QueueDelayEstimator& queue_delay)
    : context_(context),
      servers_(servers),
      queue_delay_(queue_delay),
      server_timeout_(servers.get_servers().size()),
      window_(context.config.get_max_datagram_size() - kFixedSize<ChunkHeader>) {
  requests_.reserve(kMaxOutstandingCount);
}

void MulticastRequester::reset() noexcept {
  requests_.clear();
  requested_end_ = 0;
  queued_since_ns_.reset();
  is_throttled_ = false;
}

bool MulticastRequester::is_queued() const noexcept {
  return queue_delay_ns_ >= (is_paced() ? CongestionWindow::kMinQueueDelayNs : QueueDelayEstimator::kMaxNoiseNs);
}

void MulticastRequester::on_repair_refused(bool is_queue_too_long, std::int64_t now_ns) noexcept {
  if (is_queue_too_long) window_.limit_to(0, now_ns);
  queue_avoidance_.set_enabled(is_paced(), now_ns);
}

void MulticastRequester::on_status(std::uint32_t host_index, const StatusMessage& status,
                                   std::int64_t now_ns) noexcept {
  if (status.reason == StatusReason::kRepairUnavailable) on_refusal(host_index, status, now_ns);
  if (host_index != server_index_ || requests_.empty()) return;
  if (status.reason == StatusReason::kUnverified && status.cookie != sent_cookie_) {
    for (OutstandingRequest& request : requests_) request.is_repeat_due = true;
  }
  if (status.reason == StatusReason::kPending) server_timeout_.on_pending();
  if (status.reason == StatusReason::kQueued && first_hole_ == 0) on_queued(now_ns);
}

void MulticastRequester::on_refusal(std::uint32_t host_index, const StatusMessage& status,
                                    std::int64_t now_ns) noexcept {
  if (status.header.epoch != epoch_ || first_hole_ == 0 || first_hole_ > status.unavailable_sequence) return;
  // The server may have lately taken a snapshot, or have a smaller ring, and another may reach further back.
  if (status.next_sequence - first_hole_ < servers_.get_max_ring_slots()) {
    if (std::exchange(refused_sequence_, first_hole_) != first_hole_) refusing_hosts_.reset();
    if (!refusing_hosts_[host_index]) {
      refusing_hosts_[host_index] = true;
      servers_.report_failure(host_index, now_ns);
      return reset();
    }
    // It answers a request that was in flight, unless every other server has failed or refused since.
    if (servers_.select_server(now_ns) != host_index) return;
  }
  unavailable_sequence_ = first_hole_;
}

// The wait is bounded, because a server can answer while all of its chunks are lost.
void MulticastRequester::on_queued(std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  const std::uint64_t bytes_per_second =
      std::min(config.host_repair_bytes_per_second, config.total_repair_bytes_per_second / config.hosts.size());
  const std::uint64_t max_size = 4 * kMaxBytesPerSend + 2 * kTypicalEncodedStateSize * config.max_instruments;
  queued_since_ns_ = queued_since_ns_.value_or(now_ns);
  is_throttled_ = now_ns - *queued_since_ns_ < static_cast<std::int64_t>(max_size * kSecondNs / bytes_per_second);
  if (is_throttled_) server_timeout_.restart(now_ns);
}

void MulticastRequester::on_items(std::uint32_t host_index, const Range& items, bool is_new,
                                  std::int64_t now_ns) noexcept {
  // A server that has refused the first hole stays failed, although it repairs later ones.
  if (!refusing_hosts_[host_index] || refused_sequence_ != first_hole_) servers_.on_repair(host_index);
  if (!is_new) return;
  bool follows_bulk_data = false;
  for (OutstandingRequest& request : requests_) {
    // A server sends in ascending order, so later requests wait for a bulk one.
    if (follows_bulk_data) request.start_ns = now_ns;
    const Range supplied = request.range.intersect(items);
    if (supplied.is_empty()) continue;
    for (OutstandingRequest& lower : std::span(requests_.data(), &request))
      lower.is_overtaken = lower.is_overtaken || lower.sent_ns <= request.sent_ns;
    // A path can pass the answer to a probe and the short end of any other, and drop every larger datagram.
    const bool is_end = supplied.end == request.range.end && supplied.begin != request.range.begin;
    if (!is_end && (request.probe_end == 0 || items.get_size() != 1)) {
      queued_since_ns_.reset();
      if (&request == &requests_.front()) server_timeout_.restart(now_ns);
    }
    window_.on_delivery(supplied.get_size() * item_size_, is_queued(), now_ns);
    // The answer to a repeated request could belong to any attempt, so it is no sample.
    if (!std::exchange(request.is_answered, true) && request.attempt == 0 && !request.is_bulk() && !follows_bulk_data &&
        !is_queued()) {
      servers_.on_first_attempt(server_index_, host_index == server_index_, now_ns);
      if (host_index == server_index_) servers_.on_round_trip(host_index, now_ns - request.start_ns);
    }
    request.start_ns = now_ns;
    follows_bulk_data = follows_bulk_data || request.is_bulk();
    if (supplied.end == request.probe_end && items.get_size() == 1) request.probed_host_index = host_index;
    // After the last item, the others are lost and need no timeout.
    if (supplied.end == request.probe_end || (request.is_bulk() && supplied.end == request.range.end))
      request.is_repeat_due = true;
  }
}

void MulticastRequester::check_server(std::int64_t max_pending_timeouts, std::int64_t now_ns) noexcept {
  if (requests_.empty()) {
    server_index_ = servers_.select_server(now_ns);
    return server_timeout_.restart(now_ns);
  }
  const std::int64_t timeout_ns = servers_.get_timeout_ns(server_index_) + queue_delay_ns_ +
                                  (is_paced() || is_throttled_ ? kPacedServerTimeoutNs : 0);
  if (!server_timeout_.check_failure(timeout_ns, max_pending_timeouts, now_ns)) return;
  queued_since_ns_.reset();
  is_throttled_ = false;
  servers_.report_failure(server_index_, now_ns);
  server_index_ = servers_.select_server(now_ns);
  context_.counters[Counter::kServerFailovers].add();
  for (OutstandingRequest& request : requests_) request.is_server_changed = true;
}

void MulticastRequester::poll(Transfer& transfer, std::int64_t now_ns) noexcept {
  if (servers_.get_servers().empty()) return;
  // Without an overrun, the delay is probably the sender's backlog, which chunks do not share.
  queue_delay_ns_ = transfer.is_repair() || is_paced() ? queue_delay_.get_upstream_delay_ns(now_ns) : 0;
  has_loss_ = queue_avoidance_.check_congestion(queue_delay_ns_, now_ns) || has_loss_;
  check_server(transfer.is_repair() ? kMaxPendingRepairTimeouts : kMaxPendingSnapshotTimeouts, now_ns);
  if (transfer.is_repair()) {
    epoch_ = transfer.message.header.epoch;
    first_hole_ = transfer.expected.begin;
    // Under steady loss some request is always outstanding, and a slow or lossy server must be left all the same.
    if (!requests_.empty() && requests_.front().is_answered && !requests_.front().is_bulk())
      server_index_ = servers_.select_server(now_ns);
    if (is_paced()) {
      window_.fit_backlog(transfer.get_missing_size(transfer.expected),
                          transfer.may_displace_live_data ? get_round_trip_ns() : 0);
    }
  }
  poll_transfer(transfer, now_ns);
}

void MulticastRequester::poll_transfer(Transfer& transfer, std::int64_t now_ns) noexcept {
  item_size_ = transfer.item_size;
  std::erase_if(requests_, [&](const OutstandingRequest& request) {
    return transfer.present.contains(request.range.intersect(transfer.expected));
  });
  // Items that had arrived are missing again if the reorder window or a full RangeSet has dropped them.
  const std::uint64_t answered_end = requests_.empty() ? requested_end_ : requests_.front().range.begin;
  if (!transfer.present.contains(transfer.expected.intersect({0, answered_end}))) {
    requests_.clear();
    requested_end_ = transfer.expected.begin;
  }
  if (requests_.empty()) {
    if (requested_end_ != 0) server_timeout_.restart(now_ns);
  } else if (OutstandingRequest& last = requests_.back(); last.range.end > transfer.expected.end) {
    // The first chunk has told the snapshot's size.
    last.range.end = transfer.expected.end;
    last.size = last.range.get_size() * transfer.item_size;
    last.is_repeat_due = last.is_repeat_due || transfer.present.contains({last.range.end - 1, last.range.end});
  }
  repeat_requests(transfer, now_ns);
  if (std::exchange(has_loss_, false) && is_queued()) window_.on_congestion(get_round_trip_ns(), now_ns);
  if (now_ns >= next_request_ns_) add_requests(transfer, now_ns);
}

std::int64_t MulticastRequester::get_timeout_ns(const OutstandingRequest& request) const noexcept {
  const std::int64_t max_timeout_ns = servers_.get_timeout_ns(server_index_) + 2 * queue_delay_ns_;
  if (request.is_bulk()) return max_timeout_ns;
  const auto transfer_ns =
      static_cast<std::int64_t>(request.size * kSecondNs / context_.config.host_repair_bytes_per_second);
  const std::uint32_t shift = request.attempt - std::min(request.attempt, kAttemptsWithoutBackoff);
  return std::min((2 * get_round_trip_ns() + transfer_ns) << std::min(shift, kMaxBackoffShift), max_timeout_ns);
}

// Most of a transfer is also missing if its server was preempted, or if this host joined a multicast late. Neither
// costs live data.
bool MulticastRequester::check_overrun(const Transfer& transfer, OutstandingRequest& request,
                                       std::int64_t now_ns) const noexcept {
  if (live_loss_count_ == request.live_loss_count) return false;
  // A transfer below kMinOverrunSize would otherwise overrun the link at every attempt, and never be paced.
  const std::uint64_t missing_size = transfer.get_missing_size(request.range);
  if (request.is_answered && request.probe_end == 0 && missing_size > request.size / 2)
    request.lost_size += missing_size;
  return request.lost_size > CongestionWindow::kMinOverrunSize ||
         (!is_paced() && queue_delay_.get_upstream_delay_ns(now_ns) >= QueueDelayEstimator::kMaxNoiseNs &&
          transfer.get_missing_size({0, requested_end_}) > CongestionWindow::kMinOverrunSize);
}

void MulticastRequester::repeat_requests(Transfer& transfer, std::int64_t now_ns) noexcept {
  std::uint32_t sent_count = 0;
  for (OutstandingRequest& request : requests_) {
    const bool is_timed_out = now_ns - request.start_ns >= get_timeout_ns(request);
    if (!is_timed_out && !request.is_repeat_due && !request.is_server_changed) continue;
    if (check_overrun(transfer, request, now_ns)) {
      const std::uint64_t missing_size = transfer.get_missing_size(request.range);
      // What arrived includes the content of a full queue.
      window_.limit_to((request.size - std::min(request.size, missing_size)) / 4, now_ns + get_round_trip_ns());
      context_.counters[Counter::kRecoveryOverruns].add();
      reset();
      return;
    }
    if (is_timed_out && request.attempt == 0 && !request.is_bulk() && !request.is_answered && !is_queued()) {
      servers_.on_first_attempt(server_index_, false, now_ns);
    }
    if (is_timed_out || (request.is_answered && request.probe_end == 0)) {
      has_loss_ = true;
      ++request.attempt;
    }
    // A queue that drops live data is full, and the timeout includes its delay.
    const bool is_lost = request.is_repeat_due || request.is_overtaken ||
                         (is_timed_out && is_queued() && live_loss_count_ != request.live_loss_count);
    if (!is_lost &&
        (transfer.get_missing_size(request.range) > kMaxRepeatedSize || request.attempt > kAttemptsWithoutBackoff)) {
      send_probe(transfer, request, now_ns);
    } else if (const std::uint64_t end = request.range.end; send_request(transfer, request, kMaxSequence, now_ns)) {
      // It has more holes than a message holds. The next poll sends the rest.
      if (requests_.size() == kMaxOutstandingCount) {
        request.range.end = end;
      } else {
        const OutstandingRequest rest{
            .range = {request.range.end, end}, .start_ns = now_ns, .attempt = request.attempt, .is_repeat_due = true};
        requests_.insert(requests_.begin() + (&request - requests_.data()) + 1, rest);
        return;
      }
    }
    if (++sent_count == kMaxRequestsPerPoll) return;
  }
}

void MulticastRequester::add_requests(Transfer& transfer, std::int64_t now_ns) noexcept {
  std::uint64_t outstanding_size = is_paced() ? transfer.get_missing_size({0, requested_end_}) : 0;
  for (std::uint32_t count = 0; count < kMaxRequestsPerPoll && requests_.size() < kMaxOutstandingCount; ++count) {
    OutstandingRequest request{.range = transfer.expected.intersect({requested_end_, kMaxSequence})};
    // Waiting until a part of the window is free keeps the datagrams full.
    if (transfer.present.contains(request.range) || outstanding_size > window_.get_size() / 2) return;
    send_request(transfer, request, window_.get_size() - outstanding_size, now_ns);
    requested_end_ = request.range.end;
    outstanding_size += request.size;
    requests_.push_back(request);
    next_request_ns_ = now_ns + std::min(get_round_trip_ns() / 2, kMaxRequestIntervalNs);
  }
}

bool MulticastRequester::send_request(Transfer& transfer, OutstandingRequest& request, std::uint64_t max_size,
                                      std::int64_t now_ns) noexcept {
  const Range range = transfer.select_holes(request.range, max_size);
  const Range rest = request.range.intersect(transfer.expected).intersect({range.end, kMaxSequence});
  restart_request(transfer, request, range, now_ns);
  return !transfer.present.contains(rest);
}

// Only a snapshot's first chunk tells which item is its last.
void MulticastRequester::send_probe(Transfer& transfer, OutstandingRequest& request, std::int64_t now_ns) noexcept {
  Range range = transfer.present.find_first_hole(request.range.intersect(transfer.expected));
  transfer.present.visit_holes(request.range.intersect(transfer.expected),
                               [&](const Range& hole) { range.end = hole.end; });
  const std::uint64_t item = transfer.is_awaiting_first_chunk() ? range.begin : range.end - 1;
  transfer.select_holes({item, item + 1}, 0);
  restart_request(transfer, request, range, now_ns);
  request.probe_end = item + 1;
}

void MulticastRequester::restart_request(Transfer& transfer, OutstandingRequest& request, const Range& range,
                                         std::int64_t now_ns) noexcept {
  const std::optional<std::uint32_t> probed_host_index = request.probed_host_index;
  request = {range, transfer.get_missing_size(range), now_ns, request.attempt, live_loss_count_, request.lost_size,
             now_ns};
  RequestMessage& message = transfer.message;
  // A host that continues a transfer has seen the earlier multicasts, and really lacks these items.
  message.attempt =
      std::max(request.attempt, (!transfer.is_repair() && !transfer.is_awaiting_first_chunk()) || is_paced() ? 1U : 0U);
  message.linger_ns = get_timeout_ns({.size = request.size}) / 2 - queue_delay_ns_;
  const auto send_to = [&](std::uint32_t host_index) {
    message.cookie = servers_.get_cookie(host_index);
    context_.send_message(host_index, Port::kRecovery, message);
    context_.counters[transfer.is_repair() ? Counter::kRepairRequestsSent : Counter::kSnapshotRequestsSent].add();
  };
  if (probed_host_index) return send_to(*probed_host_index);  // A hedge would be a third copy.
  send_to(server_index_);
  sent_cookie_ = message.cookie;
  // Behind a queue, the second answer would add to the cause of the loss.
  if (transfer.is_repair() && !request.is_bulk() && request.attempt > (is_queued() ? 1 : 0)) {
    if (const auto second_index = servers_.select_second_server(server_index_, now_ns)) send_to(*second_index);
  }
}

}  // namespace furlong
