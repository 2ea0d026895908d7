#include "request_window.hpp"

#include <furlong/clock.hpp>

#include <algorithm>

namespace itch {
namespace {

constexpr std::int64_t kRequestTimeoutNs = 10 * furlong::kMillisecondNs;
constexpr std::uint64_t kMessagesPerRequest = 25;  // That many of the longest ITCH messages fit in one reply.
constexpr std::uint64_t kMaxRequestCount = 64;     // Their replies fit in a default receive buffer.

}  // namespace

std::optional<MessageRange> RequestWindow::take_request(MessageRange missing_range, std::int64_t now_ns) {
  const std::uint64_t sequence = missing_range.first_sequence;
  if (sequence != first_sequence_ || now_ns - progress_time_ns_ >= kRequestTimeoutNs) {
    const bool has_reply = sequence > first_sequence_ && sequence <= end_sequence_;
    max_request_count_ = has_reply ? std::min(max_request_count_ + 1, kMaxRequestCount) : 1;
    if (!has_reply) end_sequence_ = sequence;
    first_sequence_ = sequence;
    progress_time_ns_ = now_ns;
  }
  const std::uint64_t requested_count = end_sequence_ - first_sequence_;
  if (requested_count >= std::min(missing_range.message_count, max_request_count_ * kMessagesPerRequest)) {
    return std::nullopt;
  }
  const MessageRange request{end_sequence_,
                             std::min(missing_range.message_count - requested_count, kMessagesPerRequest)};
  end_sequence_ += request.message_count;
  return request;
}

}  // namespace itch
