#include "protocol/receiver/requester.hpp"

#include <utility>

namespace furlong {
namespace {

// Holes that appear within this time of a request share the next one.
constexpr std::int64_t kMinRequestIntervalNs = 100 * kMicrosecondNs;
constexpr std::uint32_t kMaxSilentCount = 2;
// How many timeouts a server may answer "pending". It needs longer for a snapshot of its own than for a repair.
constexpr std::int64_t kMaxPendingRepairTimeouts = 6;
constexpr std::int64_t kMaxPendingSnapshotTimeouts = 25;
constexpr std::uint32_t kMaxBackoffShift = 3;
// These two keep the search for a working server well within one second, whatever the round trip is.
constexpr std::int64_t kMaxBackoffNs = 50 * kMillisecondNs;
constexpr std::int64_t kMaxPendingNs = 250 * kMillisecondNs;
constexpr std::int64_t kMaxEntryCopyNs = 60;  // Three times the measured time.
constexpr std::uint32_t kMaxRequestsPerPoll = 8;

}  // namespace

void Requester::reset() noexcept {
  deadline_ns_.reset();
  attempt_ = 0;
  silent_count_ = 0;
  failover_count_ = 0;
  is_pending_ = false;
  is_repeat_due_ = false;
  requested_end_ = 0;
  timed_end_ = kMaxSequence;
}

void Requester::on_pending(std::uint64_t entry_count) noexcept {
  is_pending_ = true;
  if (!deadline_ns_) return;
  const auto count = static_cast<std::int64_t>(std::min<std::uint64_t>(entry_count, context_.config.max_instruments));
  *deadline_ns_ = std::max(*deadline_ns_, last_progress_ns_ + std::min(count * kMaxEntryCopyNs, kMaxPendingNs));
}

void Requester::on_progress(std::uint64_t first_item, std::int64_t now_ns) noexcept {
  if (!deadline_ns_ || first_item >= timed_end_) return;
  last_progress_ns_ = now_ns;
  silent_count_ = 0;
  failover_count_ = 0;
  start_timer(now_ns);
}

void Requester::start_timer(std::int64_t now_ns) noexcept {
  const auto round_count = static_cast<std::uint32_t>(failover_count_ / servers_.get_servers().size());
  const std::int64_t timeout_ns = servers_.get_timeout_ns();
  const std::int64_t backoff_ns = timeout_ns << std::min(silent_count_ + round_count, kMaxBackoffShift);
  deadline_ns_ = now_ns + std::max(timeout_ns, std::min(backoff_ns, kMaxBackoffNs));
}

Requester::Action Requester::check_timer(std::int64_t max_pending_timeouts, std::int64_t now_ns) noexcept {
  Action action = Action::kSend;
  if (!deadline_ns_) {
    server_index_ = servers_.select_server(now_ns);
    last_progress_ns_ = now_ns;
  } else if (now_ns >= *deadline_ns_) {
    ++attempt_;
    silent_count_ = std::exchange(is_pending_, false) ? 0 : silent_count_ + 1;
    const std::int64_t max_pending_ns = std::min(max_pending_timeouts * servers_.get_timeout_ns(), kMaxPendingNs);
    if (silent_count_ >= kMaxSilentCount || (silent_count_ == 0 && now_ns - last_progress_ns_ >= max_pending_ns)) {
      servers_.report_failure(server_index_, now_ns);
      server_index_ = servers_.select_server(now_ns);
      context_.counters[Counter::kServerFailovers].add();
      last_progress_ns_ = now_ns;
      silent_count_ = 0;
      ++failover_count_;
      action = Action::kSendElsewhere;
    }
  } else if (!is_repeat_due_) {
    return Action::kWait;
  }
  is_repeat_due_ = false;
  start_timer(now_ns);
  return action;
}

void Requester::poll_repairs(const Epoch& epoch, const RangeSet& held, const Range& expected,
                             std::int64_t now_ns) noexcept {
  if (expected.is_empty() || servers_.get_servers().empty()) {
    if (deadline_ns_) reset();
    return;
  }
  if (deadline_ns_ && expected.begin >= timed_end_) {
    attempt_ = 0;
    timed_end_ = requested_end_;
  }
  RequestMessage request{{.type = MessageType::kRepairRequest, .epoch = epoch}};
  Range range = expected;
  if (check_timer(kMaxPendingRepairTimeouts, now_ns) != Action::kWait) {
    request.attempt = attempt_;
    timed_end_ = expected.end;
  } else {
    range.begin = std::max(range.begin, requested_end_);
    if (now_ns < next_request_ns_ || held.contains(range)) return;
  }
  send_holes(request, held, range);
  requested_end_ = expected.end;
  next_request_ns_ = now_ns + kMinRequestIntervalNs;
}

void Requester::poll_snapshot(const Epoch& epoch, SnapshotAssembler& assembler, std::uint64_t minimum_sequence,
                              std::int64_t now_ns) noexcept {
  if (servers_.get_servers().empty()) return;
  // Only the server that built a snapshot has the rest of it.
  if (assembler.get_position()) server_index_ = assembler.get_server_index();
  const Action action = check_timer(kMaxPendingSnapshotTimeouts, now_ns);
  if (action == Action::kWait) return;
  if (action == Action::kSendElsewhere) assembler.reset();

  RequestMessage request{.header = {.type = MessageType::kSnapshotRequest, .epoch = epoch},
                         .minimum_sequence = minimum_sequence,
                         .base = assembler.get_base(),
                         .attempt = attempt_};
  Range range{0, context_.config.max_instruments};
  if (const std::optional<StreamPosition>& position = assembler.get_position()) {
    server_index_ = assembler.get_server_index();
    request.snapshot_sequence = position->next_sequence;
    request.attempt = std::max(attempt_, 1U);
    range = get_entry_range(*position);
  }
  send_holes(request, assembler.get_received(), range);
}

void Requester::send_holes(RequestMessage request, const RangeSet& present, const Range& range) noexcept {
  request.cookie = sent_cookie_ = servers_.get_cookie(server_index_);
  const Counter counter = request.header.type == MessageType::kRepairRequest ? Counter::kRepairRequestsSent
                                                                             : Counter::kSnapshotRequestsSent;
  std::uint32_t request_count = 0;
  const auto send = [&] {
    if (request.range_count != 0 && request_count++ < kMaxRequestsPerPoll) {
      context_.send_message(server_index_, Port::kRecovery, request);
      context_.counters[counter].add();
    }
    request.range_count = 0;
  };
  present.visit_holes(range, [&](const Range& hole) {
    request.ranges[request.range_count++] = hole;
    if (request.range_count == RequestMessage::kMaxRangeCount) send();
  });
  send();
}

}  // namespace furlong
