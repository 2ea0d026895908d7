#include "feed/live/clock_probe.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "furlong/clock.hpp"
#include "os/blocked_signals.hpp"
#include "os/logger.hpp"
#include "segment/feed_order.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMaxReplySize = 512;
constexpr int kMaxReplyCount = 1024;  // Of one call. More than a socket buffer of the default size holds.
// At the default drift rate, a bound loosens by 2 us between two probes.
constexpr std::int64_t kProbeIntervalNs = 10 * kMillisecondNs;
constexpr std::uint32_t kMaxUnansweredCount = 100;    // Of rounds of probes, before an error is logged.
constexpr std::int64_t kSenderTimeoutNs = kSecondNs;  // An endpoint that is silent for this much longer than another.
constexpr std::int64_t kMinWakeIntervalNs = 100 * kMicrosecondNs;

}  // namespace

FixedPart<ClockMessage> ClockCodec::encode_message(const ClockMessage& message) noexcept {
  FixedPart<ClockMessage> bytes = encode_fixed_part(message);
  envelope_writer_.seal_datagram(bytes, bytes.size());
  return bytes;
}

std::optional<ClockMessage> ClockCodec::decode_message(std::span<const std::byte> bytes, MessageType type) noexcept {
  if (bytes.size() < sizeof(ClockMessage) || envelope_reader_.verify_datagram(bytes) != EnvelopeStatus::kValid)
    return std::nullopt;
  const auto message = decode_fixed_part<ClockMessage>(bytes);
  const bool is_valid = message.header.type == type && message.probe_time_ns >= 0 && message.source_time_ns >= 0 &&
                        message.source_time_ns < kMaxFeedTimeNs;
  return is_valid ? std::optional(message) : std::nullopt;
}

SenderClockProber::SenderClockProber(const EnvelopeOptions& options)
    : codec_(options),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (!socket_.is_open() || !event_.is_open())
    throw std::system_error(errno, std::generic_category(), "cannot open the socket for the feed's clock probes");
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
}

SenderClockProber::~SenderClockProber() {
  thread_.request_stop();
  eventfd_write(event_.get(), 1);
}

void SenderClockProber::record_datagram(const Endpoint& source, std::int64_t session_start_ns,
                                        std::int64_t now_ns) noexcept {
  const std::uint64_t endpoint = std::uint64_t{source.address} << 16U | source.port;
  const auto get_datagram_time = [](const Sender& other) {
    return other.datagram_time_ns.load(std::memory_order_relaxed);
  };
  const auto known = std::ranges::find_if(
      senders_, [&](const Sender& other) { return other.endpoint.load(std::memory_order_relaxed) == endpoint; });
  Sender& sender = known != senders_.end() ? *known : *std::ranges::min_element(senders_, {}, get_datagram_time);
  const std::int64_t silence_ns = now_ns - get_datagram_time(sender);
  const bool is_new = known == senders_.end() || sender.session_start_ns != session_start_ns;
  if (!is_new && silence_ns < kProbeIntervalNs) [[likely]]
    return;
  sender.endpoint.store(endpoint, std::memory_order_relaxed);
  sender.datagram_time_ns.store(now_ns, std::memory_order_relaxed);
  sender.session_start_ns = session_start_ns;
  // A new session's messages have no age until the first reply, so that probe does not wait for the interval.
  if ((is_new || silence_ns >= kSenderTimeoutNs) && now_ns >= next_wake_ns_) {
    next_wake_ns_ = now_ns + kMinWakeIntervalNs;
    eventfd_write(event_.get(), 1);
  }
}

void SenderClockProber::run_thread(const std::stop_token& stop_token) noexcept {
  std::vector<SourceClockSample> samples;
  std::uint32_t unanswered_count = 0;
  for (std::int64_t next_probe_ns = 0; !stop_token.stop_requested();) {
    if (eventfd_t count = 0; eventfd_read(event_.get(), &count) == 0 || get_time_ns() >= next_probe_ns) {
      next_probe_ns = get_time_ns() + kProbeIntervalNs;
      if (send_probes() && ++unanswered_count == kMaxUnansweredCount) {
        get_logger()->error(
            "the feed's sender does not answer clock probes, so no message has a known age; if it runs, let it receive "
            "and answer them, or set feed.max_clock_error for both it and the publishers");
      }
    }
    receive_replies(samples);
    if (!samples.empty() && !has_sample_.load(std::memory_order_acquire)) {  // Pairs with the store in take_sample.
      unanswered_count = 0;
      sample_ = samples.front();
      samples.erase(samples.begin());
      has_sample_.store(true, std::memory_order_release);  // Pairs with the load in take_sample.
    }
    std::array requests{pollfd{socket_.get(), POLLIN, 0}, pollfd{event_.get(), POLLIN, 0}};
    const std::int64_t timeout_ms = samples.empty() ? (next_probe_ns - get_time_ns()) / kMillisecondNs + 1 : 1;
    poll(requests.data(), requests.size(), static_cast<int>(std::max<std::int64_t>(timeout_ms, 0)));
  }
}

bool SenderClockProber::send_probes() noexcept {
  bool has_sender = false;
  std::int64_t latest_time_ns = kNoTimeNs;
  for (const Sender& sender : senders_)
    latest_time_ns = std::max(latest_time_ns, sender.datagram_time_ns.load(std::memory_order_relaxed));
  for (const Sender& sender : senders_) {
    const std::uint64_t endpoint = sender.endpoint.load(std::memory_order_relaxed);
    if (endpoint == 0 || latest_time_ns - sender.datagram_time_ns.load(std::memory_order_relaxed) > kSenderTimeoutNs)
      continue;
    has_sender = true;
    const sockaddr_in address =
        to_socket_address({static_cast<std::uint32_t>(endpoint >> 16U), static_cast<std::uint16_t>(endpoint)});
    const auto probe = codec_.encode_message({.nonce = nonce_, .probe_time_ns = get_time_ns()});
    sendto(socket_.get(), probe.data(), probe.size(), 0, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  }
  return has_sender;
}

void SenderClockProber::receive_replies(std::vector<SourceClockSample>& samples) noexcept {
  for (int count = 0; count < kMaxReplyCount; ++count) {
    std::array<std::byte, kMaxReplySize> datagram;
    sockaddr_in address{};
    socklen_t address_size = sizeof(address);
    const ssize_t size = recvfrom(socket_.get(), datagram.data(), datagram.size(), MSG_TRUNC,
                                  reinterpret_cast<sockaddr*>(&address), &address_size);
    if (size < 0) return;
    const bool is_from_sender = std::ranges::any_of(senders_, [&](const Sender& sender) {
      return sender.endpoint.load(std::memory_order_relaxed) >> 16U == to_endpoint(address).address;
    });
    if (!is_from_sender || size > std::ssize(datagram)) continue;
    const std::optional<ClockMessage> reply =
        codec_.decode_message(std::span(datagram).first(static_cast<std::size_t>(size)), MessageType::kClockReply);
    if (!reply || reply->nonce != nonce_ || reply->source_time_ns == 0 || reply->session_start_ns <= 0) continue;
    const SourceClockSample sample = make_clock_sample(*reply);
    const auto other = std::ranges::find(samples, sample.session_start_ns, &SourceClockSample::session_start_ns);
    if (other == samples.end()) {
      if (samples.size() < kMaxSenderCount) samples.push_back(sample);
    } else if (sample.get_offset_ns() > other->get_offset_ns()) {
      *other = sample;
    }
  }
}

}  // namespace furlong
