#include "feed/live/clock_probe.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "core/unaligned.hpp"
#include "feed/live/live_format.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

constexpr std::array<char, 4> kClockDatagramMagic{'F', 'U', 'R', 'C'};
constexpr int kMaxReplyCount = 1024;  // Of one call. More than a socket buffer of the default size holds.

}  // namespace

ClockDatagram encode_clock_datagram(const SourceClockSample& sample, std::uint64_t stream_id) noexcept {
  ClockDatagram datagram;
  const auto probe_time_ns = static_cast<std::uint64_t>(sample.probe_time_ns);
  encode_feed_datagram({sample.session_start_ns, probe_time_ns, sample.source_time_ns}, stream_id, datagram);
  std::ranges::copy(std::as_bytes(std::span(kClockDatagramMagic)), datagram.begin());
  return datagram;
}

std::optional<SourceClockSample> decode_clock_datagram(std::span<const std::byte> bytes,
                                                       std::uint64_t stream_id) noexcept {
  if (bytes.size() != sizeof(FeedDatagramHeader)) return std::nullopt;
  const auto header = read_unaligned<FeedDatagramHeader>(bytes, 0);
  const SourceClockSample sample{header.session_start_ns, static_cast<std::int64_t>(header.first_sequence),
                                 header.feed_time_ns};
  const bool is_valid = std::ranges::equal(bytes, encode_clock_datagram(sample, stream_id)) &&
                        sample.probe_time_ns >= 0 && sample.source_time_ns >= 0 &&
                        sample.source_time_ns < kMaxFeedTimeNs;
  return is_valid ? std::optional(sample) : std::nullopt;
}

void SenderClockProber::send_probes() noexcept {
  for (const std::atomic<std::uint64_t>& sender : senders_) {
    const std::uint64_t endpoint = sender.load(std::memory_order_relaxed);
    if (endpoint == 0) continue;
    if (!socket_.is_open()) socket_ = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    const sockaddr_in address =
        to_socket_address({static_cast<std::uint32_t>(endpoint >> 16U), static_cast<std::uint16_t>(endpoint)});
    const ClockDatagram probe = encode_clock_datagram({.probe_time_ns = get_time_ns()}, stream_id_);
    sendto(socket_.get(), probe.data(), probe.size(), 0, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  }
}

std::optional<SourceClockSample> SenderClockProber::receive_replies() noexcept {
  const auto get_rank = [](const SourceClockSample& sample) {
    return std::pair(sample.session_start_ns, sample.probe_time_ns - sample.source_time_ns);
  };
  std::optional<SourceClockSample> best;
  for (int count = 0; count < kMaxReplyCount && socket_.is_open(); ++count) {
    ClockDatagram datagram;
    sockaddr_in address{};
    socklen_t address_size = sizeof(address);
    const ssize_t size = recvfrom(socket_.get(), datagram.data(), datagram.size(), MSG_TRUNC,
                                  reinterpret_cast<sockaddr*>(&address), &address_size);
    if (size < 0) break;
    const bool is_from_sender = std::ranges::any_of(senders_, [&](const std::atomic<std::uint64_t>& sender) {
      return sender.load(std::memory_order_relaxed) >> 16U == to_endpoint(address).address;
    });
    if (!is_from_sender || size != std::ssize(datagram)) continue;
    const std::optional<SourceClockSample> sample = decode_clock_datagram(datagram, stream_id_);
    if (sample && sample->source_time_ns != 0 && (!best || get_rank(*sample) > get_rank(*best))) best = sample;
  }
  return best;
}

}  // namespace furlong
