#include "feed/live/session_repair.hpp"

#include <algorithm>
#include <utility>

namespace furlong {
namespace {

// In updates, of about 10 bytes. The largest window keeps the sender busy at a round trip of 50 ms.
constexpr std::uint64_t kMinWindow = 1U << 13U;
constexpr std::uint64_t kInitialWindow = 1U << 15U;
constexpr std::uint64_t kMaxWindow = 1U << 20U;

// Every publisher's live data waits behind an answer. One may occupy the path for this long, or for a round trip.
constexpr std::int64_t kMaxTransferNs = 25 * kMillisecondNs;

constexpr std::int64_t kMinRoundTripNs = 100 * kMicrosecondNs;
constexpr std::int64_t kMaxRoundTripNs = 100 * kMillisecondNs;
constexpr int kMaxBackoffCount = 2;
constexpr std::int64_t kOfferTimeoutNs = kSecondNs;  // A line that is silent for this much longer than another is dead.

}  // namespace

SessionRepair::SessionRepair(std::int64_t session_start_ns) noexcept
    : session_start_ns_(session_start_ns), window_(kInitialWindow) {}

// The line's next datagram restores its sender, so this counts as a timeout.
void SessionRepair::remove_sender(std::size_t line_index, const Endpoint& endpoint, LineArbiter& arbiter) noexcept {
  if (session_start_ns_ == 0 || senders_[line_index].endpoint != endpoint) return;
  senders_[line_index] = {};
  if (line_index == line_index_ && std::exchange(is_waiting_, false)) {
    unanswered_ns_ += get_retry_timeout_ns();
    line_index_ = (line_index + 1) % kMaxLineCount;
  }
  const std::uint64_t sequence = arbiter.get_missing_sequence(session_start_ns_);
  if (sequence != 0 && !find_line(sequence)) arbiter.abandon_hole(session_start_ns_);
}

void SessionRepair::record_repair(const FeedBatch& datagram, std::int64_t now_ns) noexcept {
  if (received_datagram_count_++ == 0) first_repair_time_ns_ = now_ns;
  progress_time_ns_ = now_ns;
  retry_count_ = 0;
  if (requested_sequence_ - datagram.first_sequence >= datagram.updates.size()) return;
  has_requested_sequence_ = true;
  unanswered_ns_ = 0;
}

void SessionRepair::add_status(std::size_t line_index, const FeedRepairMessage& status, std::int64_t now_ns) noexcept {
  Sender& sender = senders_[line_index];
  if (sender.offer_time_ns == kNoTimeNs || status.request_time_ns > now_ns) return;
  const std::uint64_t previous_cookie = std::exchange(sender.cookie, status.cookie);
  if (previous_cookie == 0 && sender.cookie != 0) unanswered_ns_ = 0;  // Its first answer.
  retry_count_ = 0;
  if (!is_waiting_ || status.request_time_ns < first_request_time_ns_) return;
  is_waiting_ = false;
  const std::int64_t duration_ns = now_ns - status.request_time_ns;
  round_trip_ns_ = std::clamp(std::min(duration_ns, 2 * round_trip_ns_), kMinRoundTripNs, kMaxRoundTripNs);
  sender.unavailable = {status.first_sequence, status.first_sequence + status.unavailable_count};
  // A path can pass the statuses and drop the larger repairs.
  const bool has_failed = !has_requested_sequence_ && sender.unavailable.begin != requested_sequence_;
  if (has_failed) unanswered_ns_ += std::min(duration_ns, get_retry_timeout_ns());
  line_index_ = (line_index + (has_failed && sender.cookie == previous_cookie ? 1 : 0)) % kMaxLineCount;
  is_answer_lost_ = status.sent_datagram_count != 0 && received_datagram_count_ == 0;
  if (status.request_time_ns == first_request_time_ns_ && status.sent_datagram_count != 0)
    adjust_window(status.sent_datagram_count, now_ns);
}

void SessionRepair::adjust_window(std::uint64_t sent_datagram_count, std::int64_t now_ns) noexcept {
  if (requested_count_ < kMinWindow) return;
  const std::int64_t transfer_ns = now_ns - first_repair_time_ns_;
  const std::int64_t max_transfer_ns = std::max(kMaxTransferNs, first_repair_time_ns_ - first_request_time_ns_);
  if (4 * received_datagram_count_ < 3 * sent_datagram_count || transfer_ns > max_transfer_ns) {
    window_ = std::max(window_ / 2, kMinWindow);
  } else if (requested_count_ == window_ && 2 * transfer_ns <= max_transfer_ns) {
    window_ = std::min(2 * window_, kMaxWindow);
  }
}

std::optional<SessionRepair::Request> SessionRepair::make_request(LineArbiter& arbiter, FeedRepairCodec& codec,
                                                                  std::size_t max_range_count,
                                                                  std::int64_t now_ns) noexcept {
  const std::uint64_t sequence = arbiter.get_missing_sequence(session_start_ns_);
  const bool is_retry = is_waiting_ && now_ns - progress_time_ns_ >= get_retry_timeout_ns();
  if (is_retry) {
    is_waiting_ = false;
    unanswered_ns_ += get_retry_timeout_ns();
    retry_count_ = std::min(retry_count_ + 1, kMaxBackoffCount);
    line_index_ = (line_index_ + 1) % kMaxLineCount;
  }
  if (sequence == 0) return std::nullopt;
  const std::optional<std::size_t> line_index = find_line(sequence);
  std::optional<Request> request;
  if (line_index && !is_waiting_) {
    FeedRepairRanges ranges;
    // After a timeout, the answer may only wait in a queue, which a second copy would lengthen.
    ranges.count = arbiter.find_holes(session_start_ns_, std::span(ranges.values).first(max_range_count),
                                      is_retry || is_answer_lost_ ? 1 : window_);
    line_index_ = *line_index;
    const Sender& sender = senders_[line_index_];
    const FeedRepairMessage message{.session_start_ns = session_start_ns_,
                                    .request_time_ns = now_ns,
                                    .cookie = sender.cookie,
                                    .first_sequence = sequence};
    request = {line_index_, sender.endpoint, codec.encode_message(message, ranges.get_span())};
    is_waiting_ = true;
    requested_sequence_ = sequence;
    has_requested_sequence_ = false;
    progress_time_ns_ = now_ns;
    if (!is_retry) {
      first_request_time_ns_ = first_repair_time_ns_ = now_ns;
      received_datagram_count_ = requested_count_ = 0;
      for (const Range& range : ranges.get_span()) requested_count_ += range.get_size();
    }
  }
  // After the timeout it still asks once for each hole, and a repair makes it wait again.
  if (!line_index || unanswered_ns_ >= kAnswerTimeoutNs) arbiter.abandon_hole(session_start_ns_);
  return request;
}

// Once a line has refused, a dead one would only add the answer timeout to the gap.
std::optional<std::size_t> SessionRepair::find_line(std::uint64_t sequence) const noexcept {
  const auto has_refused = [&](const Sender& sender) {
    return !sender.unavailable.intersect({sequence, sequence + 1}).is_empty();
  };
  const std::int64_t min_offer_time_ns =
      std::ranges::any_of(senders_, has_refused) ? get_offer_time_ns() - kOfferTimeoutNs : kNoTimeNs;
  for (std::size_t offset = 0; offset < kMaxLineCount; ++offset) {
    const std::size_t index = (line_index_ + offset) % kMaxLineCount;
    if (senders_[index].offer_time_ns > min_offer_time_ns && !has_refused(senders_[index])) return index;
  }
  return std::nullopt;
}

std::int64_t SessionRepair::get_retry_timeout_ns() const noexcept {
  return (2 * round_trip_ns_ + kMillisecondNs) * (1 << retry_count_);
}

}  // namespace furlong
