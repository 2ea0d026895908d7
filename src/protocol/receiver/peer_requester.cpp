#include "protocol/receiver/peer_requester.hpp"

#include <utility>

namespace furlong {
namespace {

constexpr std::uint64_t kBlockSize = kMaxBytesPerSend;
// At 250 MB/s, live data waits for at most 8 ms behind it.
constexpr std::uint64_t kMaxWindowSize = 32 * kBlockSize;
constexpr std::size_t kMaxOutstandingCount = 64;
constexpr std::uint32_t kMaxRequestsPerPoll = 8;
// Holes that appear within half a round trip of a request, but at most this time, share the next one.
constexpr std::int64_t kMaxRequestIntervalNs = 100 * kMicrosecondNs;
// Without any progress, a timeout is a quarter of the time since the last, up to this.
constexpr std::int64_t kMaxBackoffNs = 25 * kMillisecondNs;
// A peer that lacked a block is not asked again for this many timeouts.
constexpr std::int64_t kBehindTimeoutCount = 2;

}  // namespace

PeerRequester::PeerRequester(const HostContext& context, const ServerDirectory& servers,
                             const QueueDelayEstimator& queue_delay)
    : context_(context),
      servers_(servers),
      queue_delay_(queue_delay),
      sources_(context),
      window_(context.config.get_max_datagram_size() - kFixedSize<ChunkHeader>),
      requested_(kMaxOutstandingCount),
      upstream_(4 * kMaxOutstandingCount) {
  requests_.reserve(kMaxOutstandingCount);
}

void PeerRequester::finish_transfer() noexcept {
  for (const Request& request : requests_) sources_.remove_outstanding(request.host_index, request.size);
  requests_.clear();
  upstream_.clear();
  window_.remove_limit();
  outstanding_size_ = 0;
  last_progress_ns_.reset();
  has_live_loss_ = false;
}

// On a long path, the scheduling noise is as large as the round trip.
bool PeerRequester::is_queued() const noexcept {
  return queue_delay_ns_ >= std::max(CongestionWindow::kMinQueueDelayNs, base_round_trip_ns_);
}

std::int64_t PeerRequester::get_timeout_ns(std::uint64_t size, std::int64_t now_ns) const noexcept {
  const ClusterConfig& config = context_.config;
  const std::int64_t answer_ns = std::max({2 * base_round_trip_ns_, round_trip_ns_ + 4 * round_trip_deviation_ns_,
                                           size > kBlockSize / 2 ? config.request_timeout_ns : 0});
  const auto transfer_ns = static_cast<std::int64_t>(size * kSecondNs / config.host_repair_bytes_per_second);
  const std::int64_t backoff_ns = std::min((now_ns - last_progress_ns_.value_or(now_ns)) / 4, kMaxBackoffNs);
  return std::max(answer_ns + 2 * queue_delay_ns_, backoff_ns) + transfer_ns;
}

// An answer that waited while this host did not run must not lengthen the timeouts by that time.
void PeerRequester::measure_round_trip(const Request& request, std::int64_t now_ns) noexcept {
  if (request.state != State::kSent) return;
  const std::int64_t sample_ns = std::min(now_ns, request.deadline_ns) - request.sent_ns;
  const std::int64_t error_ns = std::max<std::int64_t>(sample_ns - queue_delay_ns_, 0) - round_trip_ns_;
  round_trip_ns_ += error_ns / 8;
  round_trip_deviation_ns_ += (std::abs(error_ns) - round_trip_deviation_ns_) / 4;
}

void PeerRequester::on_progress(std::uint32_t host_index, const Range& items, std::int64_t now_ns) noexcept {
  if (!last_progress_ns_) return;
  last_progress_ns_ = now_ns;
  bool follows_supplied = false;
  for (Request& request : requests_) {
    const Range supplied = request.range.intersect(items);
    window_.on_delivery(supplied.get_size() * kTypicalPackedUpdateSize, is_queued(), now_ns);
    if (!supplied.is_empty() && request.host_index == host_index && request.state != State::kEnded) {
      measure_round_trip(request, now_ns);
      if (request.state != State::kAnswered)
        sources_.on_service(host_index, supplied.begin, now_ns - request.sent_ns, now_ns);
      // A server sends in ascending order, so after the last item the others are lost.
      request.state = supplied.end == request.range.end ? State::kEnded : State::kAnswered;
      follows_supplied = true;
    }
    // The answers to later requests wait behind this one on the link.
    if (follows_supplied && request.state != State::kPending)
      request.deadline_ns = std::max(request.deadline_ns, now_ns + get_timeout_ns(request.size, now_ns));
  }
}

void PeerRequester::alternate_source(const Request& request, const Range& range) noexcept {
  if (request.is_upstream) {
    upstream_.remove(range);
  } else {
    upstream_.add(range);
  }
}

void PeerRequester::on_pending(Request& request, std::uint64_t available_end, std::int64_t now_ns) noexcept {
  if (request.range.end <= available_end || request.state != State::kSent) return;
  measure_round_trip(request, now_ns);
  if (request.is_upstream) {
    request.state = State::kPending;
    request.deadline_ns = std::max(request.deadline_ns, request.wait_end_ns + (now_ns - request.sent_ns));
    return;
  }
  sources_.on_behind(request.host_index, available_end,
                     now_ns + kBehindTimeoutCount * get_timeout_ns(request.size, now_ns));
  const Range lacking = request.range.intersect({available_end, kMaxSequence});
  alternate_source(request, lacking);
  request.range.end = lacking.begin;
  if (request.range.is_empty()) request.state = State::kEnded;
}

void PeerRequester::on_status(std::uint32_t host_index, const StatusMessage& status, std::int64_t now_ns) noexcept {
  const bool is_same_epoch = status.header.epoch == epoch_;
  const bool is_refusal = status.reason == StatusReason::kRepairUnavailable && is_same_epoch;
  if (is_refusal) sources_.on_refusal(host_index, status.unavailable_sequence);
  for (Request& request : requests_) {
    if (request.host_index != host_index) continue;
    if ((status.reason == StatusReason::kUnverified && status.cookie != request.cookie) ||
        (is_refusal && request.range.begin <= status.unavailable_sequence)) {
      if (is_refusal) alternate_source(request, request.range);
      request.range.end = request.range.begin;
      request.state = State::kEnded;
    }
    // A server in another epoch does not wait, so an upstream request times out there.
    if (status.reason == StatusReason::kPending && (is_same_epoch || !request.is_upstream))
      on_pending(request, is_same_epoch ? status.next_sequence : 0, now_ns);
  }
}

bool PeerRequester::end_requests(const Transfer& transfer, std::int64_t now_ns) noexcept {
  bool has_lost_data = false;
  outstanding_size_ = 0;
  requested_.clear();
  std::erase_if(requests_, [&](const Request& request) {
    const std::uint64_t missing_size = transfer.get_missing_size(request.range);
    if (missing_size != 0 && request.state != State::kEnded && now_ns < request.deadline_ns) {
      outstanding_size_ += missing_size;
      requested_.add(request.range);
      return false;
    }
    sources_.remove_outstanding(request.host_index, request.size);
    if (request.state == State::kEnded || request.state == State::kAnswered) {
      has_lost_data = has_lost_data || missing_size > request.size / 2;
    } else if (missing_size != 0) {
      sources_.on_timeout(request.host_index, request.sent_ns, now_ns);
      alternate_source(request, request.range);
      has_lost_data = has_lost_data || (request.state == State::kSent && is_queued());
    }
    return true;
  });
  return has_lost_data;
}

// The loss of a small transfer is probably random.
void PeerRequester::adjust_window(const Transfer& transfer, bool has_lost_data, bool may_displace_live_data,
                                  std::int64_t now_ns) noexcept {
  const std::int64_t round_trip_ns = base_round_trip_ns_ + queue_delay_ns_;
  if (std::exchange(has_live_loss_, false) || has_lost_data) {
    if (!is_paced() && outstanding_size_ > CongestionWindow::kMinOverrunSize) {
      window_.limit_to(outstanding_size_ / 2, now_ns + round_trip_ns);
      context_.counters[Counter::kRecoveryOverruns].add();
    } else if (is_queued()) {
      window_.on_congestion(round_trip_ns, now_ns);
    }
  }
  if (!is_paced()) return;
  window_.fit_backlog(transfer.get_missing_size(transfer.expected), may_displace_live_data ? round_trip_ns : 0);
  if (window_.get_size() > kMaxWindowSize) window_.remove_limit();
}

void PeerRequester::add_requests(Transfer& transfer, std::int64_t now_ns) noexcept {
  const std::uint64_t window_size = std::min(window_.get_size(), kMaxWindowSize);
  const std::uint64_t block_size = std::min(kBlockSize, std::max(window_size / 2, window_.get_min_size()));
  Range rest = transfer.expected;
  for (std::uint32_t count = 0; count < kMaxRequestsPerPoll && requests_.size() < kMaxOutstandingCount &&
                                outstanding_size_ + block_size <= window_size;) {
    const Range unrequested = requested_.find_first_hole(rest);
    if (unrequested.is_empty()) return;
    rest.begin = unrequested.end;
    if (transfer.present.contains(unrequested)) continue;
    const Range range = transfer.select_holes(unrequested, block_size);
    rest.begin = range.end;
    const SourceSelector::Need need = get_need(range.begin);
    const std::optional<std::uint32_t> peer_index =
        sources_.select_peer(need, upstream_.contains({range.begin, range.begin + 1}), now_ns);
    const std::optional<std::uint32_t> host_index = peer_index ? peer_index : sources_.select_upstream(need, now_ns);
    if (!host_index) return;

    const std::uint64_t size = transfer.get_missing_size(range);
    const std::int64_t timeout_ns = get_timeout_ns(size, now_ns);
    RequestMessage& message = transfer.message;
    message.attempt = peer_index ? 0 : 1;
    message.linger_ns = peer_index ? timeout_ns : timeout_ns * sources_.get_level();
    message.cookie = servers_.get_cookie(*host_index);
    context_.send_message(*host_index, Port::kRecovery, message);
    context_.counters[Counter::kRepairRequestsSent].add();
    requests_.push_back({range, size, *host_index, !peer_index, message.cookie, now_ns, now_ns + timeout_ns,
                         now_ns + message.linger_ns});
    sources_.add_outstanding(*host_index, size);
    outstanding_size_ += size;
    next_request_ns_ = now_ns + std::min(base_round_trip_ns_ / 2, kMaxRequestIntervalNs);
    ++count;
  }
}

void PeerRequester::poll_repairs(const Epoch& epoch, const RangeSet& held, const Range& expected,
                                 std::uint64_t head_sequence, bool may_displace_live_data,
                                 std::int64_t now_ns) noexcept {
  if (expected.is_empty()) return finish_transfer();
  if (sources_.update_hosts()) finish_transfer();
  epoch_ = epoch;
  head_sequence_ = head_sequence;
  last_progress_ns_ = last_progress_ns_.value_or(now_ns);
  queue_delay_ns_ = queue_delay_.get_upstream_delay_ns(now_ns);
  base_round_trip_ns_ = servers_.get_min_round_trip_ns();
  sources_.set_base_service(base_round_trip_ns_);
  sources_.set_root(servers_.get_root());
  upstream_.remove({0, expected.begin});
  Transfer transfer{{{.type = MessageType::kRepairRequest, .epoch = epoch}}, held, expected, kTypicalPackedUpdateSize};
  const bool has_lost_data = end_requests(transfer, now_ns);
  adjust_window(transfer, has_lost_data, may_displace_live_data, now_ns);
  if (now_ns >= next_request_ns_) add_requests(transfer, now_ns);
}

}  // namespace furlong
