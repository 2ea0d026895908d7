#include "feed/live/clock_probe.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/unaligned.hpp"
#include "feed/live/live_format.hpp"
#include "feed/wall_clock.hpp"
#include "furlong/clock.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

constexpr std::array<char, 4> kClockDatagramMagic{'F', 'U', 'R', 'C'};
constexpr int kMaxReplyCount = 1024;  // Of one call. More than a socket buffer of the default size holds.

// Replies wait for the next call of receive_replies, so only the kernel's timestamp gives their latency.
FileDescriptor open_probe_socket() noexcept {
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  constexpr int kEnabled = 1;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_TIMESTAMPNS, &kEnabled, sizeof(kEnabled));
  return descriptor;
}

// Converts the timestamp of `message` from the wall clock to the local one. kNoTimeNs if it has none.
std::int64_t read_arrival_time_ns(const msghdr& message) noexcept {
  const cmsghdr* const control = CMSG_FIRSTHDR(&message);
  if (control == nullptr || control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMPNS)
    return kNoTimeNs;
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(control), sizeof(timestamp));
  // In this order, a preemption between the two readings makes the result later, which proves less.
  const std::int64_t age_ns = get_wall_time_ns() - (timestamp.tv_sec * kSecondNs + timestamp.tv_nsec);
  return get_time_ns() - age_ns;
}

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
    if (!socket_.is_open()) socket_ = open_probe_socket();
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
    iovec buffer{datagram.data(), datagram.size()};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{};
    message.msg_name = &address;
    message.msg_namelen = sizeof(address);
    message.msg_iov = &buffer;
    message.msg_iovlen = 1;
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    const ssize_t size = recvmsg(socket_.get(), &message, MSG_TRUNC);
    if (size < 0) break;
    const bool is_from_sender = std::ranges::any_of(senders_, [&](const std::atomic<std::uint64_t>& sender) {
      return sender.load(std::memory_order_relaxed) >> 16U == to_endpoint(address).address;
    });
    if (!is_from_sender || size != std::ssize(datagram)) continue;
    const std::optional<SourceClockSample> sample = decode_clock_datagram(datagram, stream_id_);
    if (!sample || sample->source_time_ns == 0 || (best && get_rank(*sample) <= get_rank(*best))) continue;
    best = sample;
    best->reply_time_ns = read_arrival_time_ns(message);
  }
  return best;
}

}  // namespace furlong
