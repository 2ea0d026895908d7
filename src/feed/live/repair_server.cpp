#include "feed/live/repair_server.hpp"

#include <algorithm>
#include <utility>

#include "feed/live/live_format.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMaxAnswerCount = 16;  // A further publisher repeats its request.
constexpr std::size_t kExpectedRunCount = 64;
constexpr std::size_t kMaxSendCount = 4;  // Of one send_repairs call.
constexpr std::int64_t kFirstStatusIntervalNs = 500 * kMicrosecondNs;
constexpr std::int64_t kMaxBudgetBytes = 1 << 17;
constexpr std::int64_t kNsPerByte = kSecondNs / FeedRepairServer::kBytesPerSecond;

AesKey generate_cookie_key() noexcept { return read_unaligned<AesKey>(generate_secret_key()); }

}  // namespace

FeedRepairServer::FeedRepairServer(const EnvelopeOptions& options, std::size_t retained_bytes)
    : history_(retained_bytes),
      codec_(options),
      envelope_writer_(options),
      cookie_function_(generate_cookie_key()),
      replay_filter_(kExpectedRunCount),
      buffer_(kMaxBytesPerSend) {
  answers_.reserve(kMaxAnswerCount);
}

void FeedRepairServer::retain_batch(const DatagramBatch& batch, std::int64_t now_ns) noexcept {
  history_.expire_datagrams(now_ns);
  visit_datagrams(batch, [&](std::span<const std::byte> bytes) { history_.add_datagram(bytes, now_ns); });
}

// The tag of an empty message is a pseudorandom function of its nonce.
std::uint64_t FeedRepairServer::compute_cookie(const Endpoint& endpoint) noexcept {
  std::array<std::byte, Gmac::kNonceSize> nonce{};
  write_unaligned(nonce, 0, std::uint64_t{endpoint.address} << 16U | endpoint.port);
  return read_unaligned<std::uint64_t>(cookie_function_.compute_tag(nonce, {}));
}

void FeedRepairServer::add_request(std::span<const std::byte> bytes, const Endpoint& source,
                                   DatagramSink& sink) noexcept {
  Answer answer{source, &sink};
  const std::optional<FeedRepairMessage> request = codec_.decode_request(bytes, answer.ranges);
  if (!request) return;
  answer.status = {{.type = MessageType::kFeedRepairStatus},
                   request->session_start_ns,
                   request->request_time_ns,
                   compute_cookie(source)};
  if (request->cookie != answer.status.cookie) {
    static_cast<void>(find_next_datagram(answer));  // A refusal then takes no second round trip.
    return send_status(answer);
  }
  const WireHeader& header = request->header;
  if (header.key_id != 0 && !replay_filter_.accept_counter(header.run_id, header.counter)) return;
  if (const auto earlier = std::ranges::find(answers_, source, &Answer::destination); earlier != answers_.end()) {
    *earlier = answer;
  } else if (answers_.size() < kMaxAnswerCount) {
    answers_.push_back(answer);
  }
}

void FeedRepairServer::send_repairs(std::int64_t now_ns) noexcept {
  if (answers_.empty()) return;
  budget_bytes_ =
      std::min(kMaxBudgetBytes, budget_bytes_ + (now_ns - std::exchange(budget_time_ns_, now_ns)) / kNsPerByte);
  for (std::size_t send_count = 0, idle_count = 0;
       send_count < kMaxSendCount && idle_count < answers_.size() && budget_bytes_ > 0;) {
    answer_index_ = (answer_index_ + 1) % answers_.size();
    Answer& answer = answers_[answer_index_];
    if (answer.status_count != 0 && now_ns < answer.next_status_ns) {
      ++idle_count;
      continue;
    }
    ++send_count;
    idle_count = 0;
    if (answer.status_count == 0 && send_batch(answer)) continue;
    send_status(answer);
    answer.next_status_ns = now_ns + (kFirstStatusIntervalNs << answer.status_count);
    if (++answer.status_count == kStatusCount)
      answers_.erase(answers_.begin() + static_cast<std::ptrdiff_t>(answer_index_));
  }
}

DatagramHistory::Datagram FeedRepairServer::find_next_datagram(Answer& answer) const noexcept {
  const auto refuse_range = [&](const Range& range) {
    if (answer.status.unavailable_count != 0) return;
    answer.status.first_sequence = range.begin;
    answer.status.unavailable_count = range.get_size();
  };
  const DatagramHistory::Session* const session = history_.find_session(answer.status.session_start_ns);
  for (; answer.range_index != answer.ranges.count; ++answer.range_index) {
    const Range range = answer.ranges.values[answer.range_index].intersect({answer.sequence, UINT64_MAX});
    if (range.is_empty()) continue;
    if (session == nullptr || range.begin >= session->end_sequence) {
      refuse_range({range.begin, range.begin + 1});  // It may send the later ones yet.
      return {};
    }
    const DatagramHistory::Datagram datagram = history_.find_datagram(*session, range.begin);
    if (datagram.sequences.begin > range.begin) refuse_range({range.begin, datagram.sequences.begin});
    // After a feed gap, the rest of a range that is partly overwritten would only delay the live updates.
    if (range.begin >= session->begin_sequence && datagram.sequences.begin < range.end && !datagram.bytes.empty())
      return datagram;
  }
  return {};
}

// One system call takes datagrams of one size, so it pads their bodies, by half of their bytes at most. What meets a
// full send buffer is lost, and the publisher asks for it again.
bool FeedRepairServer::send_batch(Answer& answer) noexcept {
  std::array<std::span<const std::byte>, kMaxDatagramsPerSend> originals;
  std::size_t count = 0;
  std::size_t datagram_size = 0;
  std::size_t unpadded_size = 0;
  DatagramHistory::Datagram next = find_next_datagram(answer);
  for (; !next.bytes.empty(); next = find_next_datagram(answer)) {
    const std::size_t max_size = std::max(datagram_size, next.bytes.size());
    if ((count + 1) * max_size > get_max_send_size(max_size) || 2 * count * max_size > 3 * unpadded_size) break;
    datagram_size = max_size;
    unpadded_size += next.bytes.size();
    originals[count++] = next.bytes;
    answer.sequence = next.sequences.end;
  }
  if (count == 0) return false;
  std::size_t size = 0;
  for (std::size_t index = 0; index != count; ++index) {
    const std::span<const std::byte> payload = originals[index].subspan(sizeof(FeedDatagramHeader));
    const auto copy = std::span(buffer_).subspan(size, index + 1 != count ? datagram_size : originals[index].size());
    const std::span<std::byte> fixed_part = copy.first(copy.size() - payload.size());
    std::ranges::copy(originals[index].first(sizeof(FeedDatagramHeader)), copy.begin());
    std::ranges::fill(fixed_part.subspan(sizeof(FeedDatagramHeader)), std::byte{});
    std::ranges::copy(payload, copy.last(payload.size()).begin());
    envelope_writer_.seal_datagram(copy, fixed_part.size());
    size += copy.size();
  }
  answer.sink->send(answer.destination, {std::span(buffer_).first(size), datagram_size});
  answer.status.sent_datagram_count += count;
  budget_bytes_ -= static_cast<std::int64_t>(size);
  return !next.bytes.empty();
}

void FeedRepairServer::send_status(const Answer& answer) noexcept {
  const std::span<const std::byte> bytes = codec_.encode_message(answer.status);
  answer.sink->send(answer.destination, {bytes, bytes.size()});
}

}  // namespace furlong
