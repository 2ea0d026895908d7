#include "protocol/receiver/peer_requester.hpp"

#include <span>
#include <utility>

namespace furlong {
namespace {

constexpr std::uint64_t kBlockSize = kMaxBytesPerSend;
// At 250 MB/s, live data waits for at most 8 ms behind it.
constexpr std::uint64_t kMaxWindowSize = 32 * kBlockSize;
constexpr std::size_t kMaxOutstandingCount = 64;
// The link's window holds 230 MB/s for a round trip of 70 ms.
constexpr std::size_t kLinkWindowFactor = 8;
// From one datagram, the window would take ten round trips to hold a snapshot.
constexpr std::uint64_t kMinLinkWindowSize = 8 * kBlockSize;
// The LinkSelector sees a refusal too, and its new source is in the host list after this time.
constexpr std::int64_t kLinkSourceChangeNs = 5 * kMillisecondNs;
constexpr std::uint32_t kMaxRequestsPerPoll = 8;
// Holes that appear within half a round trip of a request, but at most this time, share the next one.
constexpr std::int64_t kMaxRequestIntervalNs = 100 * kMicrosecondNs;
// Without any progress, a timeout is a quarter of the time since the last, up to this.
constexpr std::int64_t kMaxBackoffNs = 25 * kMillisecondNs;
// After this time without progress, the rest of a transfer prefers the top of the tree. Many hosts may be stopped.
constexpr std::int64_t kSearchDelayNs = 100 * kMillisecondNs;
// About this many hosts share the total budget of a server.
constexpr std::uint64_t kHostsPerServer = 8;
// One send takes at most 5 ms of a budget, or one datagram.
constexpr std::int64_t kMaxSendIntervalNs = kHostsPerServer * 5 * kMillisecondNs;
// A peer that lacked a block is not asked again for this many timeouts.
constexpr std::int64_t kBehindTimeoutCount = 2;

}  // namespace

PeerRequester::PeerRequester(const HostContext& context, ServerDirectory& servers,
                             const QueueDelayEstimator& queue_delay)
    : context_(context),
      servers_(servers),
      queue_delay_(queue_delay),
      sources_(context),
      window_(context.config.is_link() ? kMinLinkWindowSize
                                       : context.config.get_max_datagram_size() - kFixedSize<ChunkHeader>),
      window_factor_(context.config.is_link() ? kLinkWindowFactor : 1),
      requested_(window_factor_ * kMaxOutstandingCount),
      upstream_(4 * window_factor_ * kMaxOutstandingCount) {
  requests_.reserve(window_factor_ * kMaxOutstandingCount);
}

void PeerRequester::reset() noexcept {
  for (const Request& request : requests_) sources_.remove_outstanding(request.host_index, request.size);
  requests_.clear();
  upstream_.clear();
  outstanding_size_ = 0;
  last_progress_ns_.reset();
  silent_timeout_ns_ = kMaxTimeNs;
  has_live_loss_ = is_probing_ = is_searching_ = false;
}

// On a long path, the scheduling noise is as large as the round trip.
bool PeerRequester::is_queued() const noexcept {
  return queue_delay_ns_ >= std::max(CongestionWindow::kMinQueueDelayNs, base_round_trip_ns_);
}

std::int64_t PeerRequester::get_timeout_ns(std::uint64_t size, std::int64_t now_ns) const noexcept {
  const ClusterConfig& config = context_.config;
  const std::int64_t answer_ns = std::max({2 * base_round_trip_ns_, round_trip_ns_ + 4 * round_trip_deviation_ns_,
                                           size > kBlockSize / 2 ? config.request_timeout_ns : 0});
  const std::uint64_t bytes_per_second =
      std::min(config.host_repair_bytes_per_second, config.total_repair_bytes_per_second / kHostsPerServer);
  const auto get_duration_ns = [&](std::uint64_t byte_count) {
    return static_cast<std::int64_t>(byte_count * kSecondNs / bytes_per_second);
  };
  const std::int64_t transfer_ns =
      std::min(get_duration_ns(size), kMaxSendIntervalNs + 2 * get_duration_ns(config.get_max_datagram_size()));
  const std::int64_t backoff_ns = std::min((now_ns - last_progress_ns_.value_or(now_ns)) / 4, kMaxBackoffNs);
  return std::max(answer_ns + 2 * queue_delay_ns_, backoff_ns) + transfer_ns;
}

// An answer that waited while this host did not run must not lengthen the timeouts by that time.
void PeerRequester::measure_round_trip(const Request& request, std::int64_t now_ns) noexcept {
  if (request.state != State::kSent) return;
  const std::int64_t sample_ns = std::min(now_ns, request.deadline_ns) - request.sent_ns;
  // Probes are too rare to correct an old, high estimate in time.
  if (context_.config.hosts[request.host_index].is_recovery && sample_ns < base_round_trip_ns_)
    servers_.on_round_trip(request.host_index, sample_ns);
  const std::int64_t error_ns = std::max<std::int64_t>(sample_ns - queue_delay_ns_, 0) - round_trip_ns_;
  round_trip_ns_ += error_ns / 8;
  round_trip_deviation_ns_ += (std::abs(error_ns) - round_trip_deviation_ns_) / 4;
}

void PeerRequester::end_probing(std::uint32_t host_index) noexcept {
  is_probing_ = false;
  silent_timeout_ns_ = kMaxTimeNs;
  sources_.set_needs_probe(host_index, false);
}

void PeerRequester::on_items(std::uint32_t host_index, const Range& items, bool is_new, std::int64_t now_ns) noexcept {
  if (!is_new || !last_progress_ns_) return;
  // The answer to a probe is no service, since its path may drop every larger datagram.
  const bool is_probe_answer = items.get_size() == 1 && (is_probing_ || sources_.needs_probe(host_index));
  if (is_probe_answer) {
    end_probing(host_index);
  } else {
    last_progress_ns_ = now_ns;
    silent_timeout_ns_ = kMaxTimeNs;
  }
  bool follows_supplied = false;
  for (Request& request : requests_) {
    const Range supplied = request.range.intersect(items);
    window_.on_delivery(supplied.get_size() * item_size_, is_queued(), now_ns);
    if (!supplied.is_empty() && request.host_index == host_index && request.state != State::kEnded) {
      measure_round_trip(request, now_ns);
      if (request.state != State::kAnswered && !is_probe_answer)
        sources_.on_service(host_index, get_need(supplied.begin).sequence, now_ns - request.sent_ns, now_ns);
      // A server sends in ascending order, so after the last item the others are lost.
      request.state = supplied.end == request.range.end ? State::kEnded : State::kAnswered;
      follows_supplied = true;
      for (Request& earlier : std::span(requests_.data(), &request))
        earlier.is_overtaken |= earlier.host_index == host_index && earlier.range.end <= request.range.begin;
    }
    // The answers to later requests wait behind this one on the link, and those for higher items at the server.
    const bool waits_at_server = request.host_index == host_index && request.range.end > items.begin;
    if ((follows_supplied || waits_at_server) && request.state != State::kPending)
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

void PeerRequester::on_pending(Request& request, const StatusMessage& status, std::int64_t now_ns) noexcept {
  const std::uint64_t next_sequence = status.header.epoch == epoch_ ? status.next_sequence : 0;
  if (request.state != State::kSent || get_need(request.range.end - 1).sequence < next_sequence) return;
  measure_round_trip(request, now_ns);
  if (request.is_upstream) {
    request.state = State::kPending;
    request.deadline_ns = std::max(request.deadline_ns, request.wait_end_ns + (now_ns - request.sent_ns));
    return;
  }
  sources_.on_behind(request.host_index, next_sequence,
                     now_ns + kBehindTimeoutCount * get_timeout_ns(request.size, now_ns));
  const Range lacking = request.range.intersect({is_repair_ ? next_sequence : 0, kMaxSequence});
  alternate_source(request, lacking);
  request.range.end = lacking.begin;
  if (request.range.is_empty()) request.state = State::kEnded;
}

void PeerRequester::on_status(std::uint32_t host_index, const StatusMessage& status, std::int64_t now_ns) noexcept {
  const bool is_refusal =
      status.reason == StatusReason::kRepairUnavailable && status.header.epoch == epoch_ && is_repair_;
  if (is_refusal) sources_.on_refusal(host_index, status.unavailable_sequence);
  if (is_refusal && context_.config.is_link()) next_source_ns_ = now_ns + kLinkSourceChangeNs;
  for (Request& request : requests_) {
    if (request.host_index != host_index) continue;
    if ((status.reason == StatusReason::kUnverified && status.cookie != request.cookie) ||
        (is_refusal && request.range.begin <= status.unavailable_sequence)) {
      if (is_refusal) alternate_source(request, request.range);
      end_probing(host_index);  // The earlier requests have had the same answer.
      request.range.end = request.range.begin;
      request.state = State::kEnded;
    }
    if (status.reason == StatusReason::kPending) on_pending(request, status, now_ns);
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
      if (request.state == State::kSent && !request.is_overtaken) {
        if (request.size > kMaxRepeatedSize) sources_.set_needs_probe(request.host_index, true);
        is_probing_ = is_probing_ || request.sent_ns >= silent_timeout_ns_;
        silent_timeout_ns_ = std::min(silent_timeout_ns_, now_ns);
      }
      has_lost_data = has_lost_data || (request.state == State::kSent && is_queued());
    }
    return true;
  });
  return has_lost_data;
}

// The loss of a small transfer is probably random.
void PeerRequester::adjust_window(const Transfer& transfer, bool has_lost_data, std::int64_t now_ns) noexcept {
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
  if (is_repair_)
    window_.fit_backlog(transfer.get_missing_size(transfer.expected),
                        transfer.may_displace_live_data ? round_trip_ns : 0);
  if (window_.get_size() > window_factor_ * kMaxWindowSize) window_.remove_limit();
}

void PeerRequester::add_requests(Transfer& transfer, std::int64_t now_ns) noexcept {
  const std::uint64_t window_size = std::min(window_.get_size(), window_factor_ * kMaxWindowSize);
  const std::uint64_t block_size =
      is_probing_ ? item_size_ : std::min(kBlockSize, std::max(window_size / 2, window_.get_min_size()));
  // Later requests name the first chunk's position, below which no chunk is of use.
  const std::size_t max_count =
      is_probing_ || transfer.is_awaiting_first_chunk() ? 1 : window_factor_ * kMaxOutstandingCount;
  Range rest = transfer.expected;
  for (std::uint32_t count = 0;
       count < kMaxRequestsPerPoll && requests_.size() < max_count && outstanding_size_ + block_size <= window_size;) {
    const Range unrequested = requested_.find_first_hole(rest);
    if (unrequested.is_empty()) return;
    rest.begin = unrequested.end;
    if (transfer.present.contains(unrequested)) continue;
    Range range = transfer.select_holes(unrequested, block_size);
    const SourceSelector::Need need = get_need(range.begin);
    const std::optional<std::uint32_t> peer_index =
        sources_.select_peer(need, upstream_.contains({range.begin, range.begin + 1}), now_ns);
    const std::optional<std::uint32_t> host_index =
        peer_index ? peer_index : sources_.select_upstream(need, is_searching_, now_ns);
    if (!host_index) return;
    if (sources_.needs_probe(*host_index) && transfer.get_missing_size(range) > kMaxRepeatedSize) {
      if (std::ranges::count(requests_, *host_index, &Request::host_index) != 0) return;
      range = transfer.select_holes(unrequested, item_size_);
    }
    rest.begin = range.end;

    const std::uint64_t size = transfer.get_missing_size(range);
    const std::int64_t timeout_ns = get_timeout_ns(size, now_ns);
    RequestMessage& message = transfer.message;
    message.attempt = peer_index ? 0 : 1;
    message.linger_ns = peer_index ? timeout_ns : timeout_ns * sources_.get_level();
    message.cookie = servers_.get_cookie(*host_index);
    context_.send_message(*host_index, Port::kRecovery, message);
    context_.counters[is_repair_ ? Counter::kRepairRequestsSent : Counter::kSnapshotRequestsSent].add();
    requests_.push_back({range, size, *host_index, !peer_index, message.cookie, now_ns, now_ns + timeout_ns,
                         now_ns + message.linger_ns});
    sources_.add_outstanding(*host_index, size);
    outstanding_size_ += size;
    next_request_ns_ = now_ns + std::min(base_round_trip_ns_ / 2, kMaxRequestIntervalNs);
    ++count;
  }
}

void PeerRequester::poll(Transfer& transfer, std::int64_t now_ns) noexcept {
  if (sources_.update_hosts()) reset();
  epoch_ = transfer.message.header.epoch;
  is_repair_ = transfer.is_repair();
  item_size_ = transfer.item_size;
  head_sequence_ = transfer.head_sequence;
  minimum_sequence_ = transfer.message.minimum_sequence;
  if (std::exchange(first_item_, transfer.expected.begin) != transfer.expected.begin || !last_progress_ns_)
    first_item_ns_ = now_ns;
  last_progress_ns_ = last_progress_ns_.value_or(now_ns);
  is_searching_ = is_searching_ || (is_probing_ && now_ns - *last_progress_ns_ > kSearchDelayNs);
  queue_delay_ns_ = queue_delay_.get_upstream_delay_ns(now_ns);
  base_round_trip_ns_ = servers_.get_min_round_trip_ns();
  sources_.set_base_service(base_round_trip_ns_);
  sources_.set_root(servers_.get_root());
  upstream_.remove({0, transfer.expected.begin});
  const bool has_lost_data = end_requests(transfer, now_ns);
  adjust_window(transfer, has_lost_data, now_ns);
  if (now_ns >= next_request_ns_) add_requests(transfer, now_ns);
}

}  // namespace furlong
