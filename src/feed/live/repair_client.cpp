#include "feed/live/repair_client.hpp"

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
constexpr std::int64_t kOfferTimeoutNs = kSecondNs;  // A sender of an earlier session may then take the line.

}  // namespace

FeedRepairClient::FeedRepairClient(const EnvelopeOptions& options, std::size_t max_datagram_size, LineArbiter& arbiter)
    : arbiter_(arbiter),
      codec_(options),
      max_range_count_(FeedRepairCodec::get_max_range_count(max_datagram_size)),
      window_(kInitialWindow) {}

void FeedRepairClient::replace_sender(Sender& sender, const Sender& replacement) noexcept {
  const auto is_expired = [&](const Sender& other) {
    return replacement.offer_time_ns - other.offer_time_ns >= kOfferTimeoutNs;
  };
  if (replacement.session_start_ns < sender.session_start_ns && !is_expired(sender)) return;
  sender = replacement;
  std::ranges::replace_if(senders_, is_expired, Sender{});
  select_session();
}

void FeedRepairClient::remove_sender(std::size_t line_index, const Endpoint& endpoint) noexcept {
  if (senders_[line_index].endpoint != endpoint) return;
  senders_[line_index] = {};
  if (line_index == line_index_) is_waiting_ = false;
  select_session();
}

void FeedRepairClient::select_session() noexcept {
  const std::int64_t start_ns = std::ranges::max(senders_, {}, &Sender::session_start_ns).session_start_ns;
  if (std::exchange(session_start_ns_, start_ns) == start_ns) return;
  arbiter_.set_repaired_session(start_ns);
  is_waiting_ = false;
  unanswered_ns_ = retry_count_ = 0;
}

void FeedRepairClient::record_repair(const FeedBatch& datagram, std::int64_t now_ns) noexcept {
  if (received_datagram_count_++ == 0) first_repair_time_ns_ = now_ns;
  progress_time_ns_ = now_ns;
  retry_count_ = 0;
  if (requested_sequence_ - datagram.first_sequence >= datagram.updates.size()) return;
  has_requested_sequence_ = true;
  unanswered_ns_ = 0;
}

void FeedRepairClient::add_status(std::size_t line_index, std::span<const std::byte> bytes,
                                  std::int64_t now_ns) noexcept {
  Sender& sender = senders_[line_index];
  const std::optional<FeedRepairMessage> status = codec_.decode_status(bytes);
  if (!status || status->session_start_ns != sender.session_start_ns || status->request_time_ns > now_ns) return;
  const std::uint64_t previous_cookie = std::exchange(sender.cookie, status->cookie);
  if (previous_cookie == 0 && sender.cookie != 0) unanswered_ns_ = 0;  // Its first answer.
  retry_count_ = 0;
  if (!is_waiting_ || status->request_time_ns < first_request_time_ns_) return;
  is_waiting_ = false;
  const std::int64_t duration_ns = now_ns - status->request_time_ns;
  round_trip_ns_ = std::clamp(std::min(duration_ns, 2 * round_trip_ns_), kMinRoundTripNs, kMaxRoundTripNs);
  sender.unavailable = {status->first_sequence, status->first_sequence + status->unavailable_count};
  // A path can pass the statuses and drop the larger repairs.
  const bool has_failed = !has_requested_sequence_ && sender.unavailable.begin != requested_sequence_;
  if (has_failed) unanswered_ns_ += std::min(duration_ns, get_retry_timeout_ns());
  line_index_ = (line_index + (has_failed && sender.cookie == previous_cookie ? 1 : 0)) % kMaxLineCount;
  is_answer_lost_ = status->sent_datagram_count != 0 && received_datagram_count_ == 0;
  if (status->request_time_ns == first_request_time_ns_ && status->sent_datagram_count != 0)
    adjust_window(status->sent_datagram_count, now_ns);
}

void FeedRepairClient::adjust_window(std::uint64_t sent_datagram_count, std::int64_t now_ns) noexcept {
  if (requested_count_ < kMinWindow) return;
  const std::int64_t transfer_ns = now_ns - first_repair_time_ns_;
  const std::int64_t max_transfer_ns = std::max(kMaxTransferNs, first_repair_time_ns_ - first_request_time_ns_);
  if (4 * received_datagram_count_ < 3 * sent_datagram_count || transfer_ns > max_transfer_ns) {
    window_ = std::max(window_ / 2, kMinWindow);
  } else if (requested_count_ == window_ && 2 * transfer_ns <= max_transfer_ns) {
    window_ = std::min(2 * window_, kMaxWindow);
  }
}

std::optional<FeedRepairClient::Request> FeedRepairClient::make_request(std::int64_t now_ns) noexcept {
  const std::uint64_t sequence = arbiter_.get_missing_sequence();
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
    ranges.count = arbiter_.find_holes(std::span(ranges.values).first(max_range_count_),
                                       is_retry || is_answer_lost_ ? 1 : window_);
    line_index_ = *line_index;
    const Sender& sender = senders_[line_index_];
    const FeedRepairMessage message{.session_start_ns = session_start_ns_,
                                    .request_time_ns = now_ns,
                                    .cookie = sender.cookie,
                                    .first_sequence = sequence};
    request = {line_index_, sender.endpoint, codec_.encode_message(message, ranges.get_span())};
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
  if (!line_index || unanswered_ns_ >= kAnswerTimeoutNs) arbiter_.abandon_hole();
  return request;
}

std::optional<std::size_t> FeedRepairClient::find_line(std::uint64_t sequence) const noexcept {
  for (std::size_t offset = 0; offset < kMaxLineCount; ++offset) {
    const std::size_t index = (line_index_ + offset) % kMaxLineCount;
    const Sender& sender = senders_[index];
    if (sender.session_start_ns == session_start_ns_ &&
        sender.unavailable.intersect({sequence, sequence + 1}).is_empty())
      return index;
  }
  return std::nullopt;
}

std::int64_t FeedRepairClient::get_retry_timeout_ns() const noexcept {
  return (2 * round_trip_ns_ + kMillisecondNs) * (1 << retry_count_);
}

}  // namespace furlong
