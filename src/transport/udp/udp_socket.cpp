#include "transport/udp/udp_socket.hpp"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "os/logger.hpp"
#include "transport/udp/socket_setup.hpp"

namespace furlong {
namespace {

constexpr std::size_t kReceiveBufferSize = 1U << 16U;  // Above the largest IPv4 packet, coalesced or not.
// A backlog is read in pieces of about this size, because a megabyte at a time would flush the L2 cache.
constexpr unsigned kTargetReceiveSize = 1U << 16U;

struct alignas(cmsghdr) ControlBuffer {
  std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes{};
};

int open_descriptor() {
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) throw_errno("cannot create a UDP socket");
  return descriptor;
}

// The kernel attaches the datagram size only to a coalesced batch.
std::size_t get_datagram_size(const mmsghdr& message) noexcept {
  const cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr);
  if (control == nullptr || control->cmsg_level != SOL_UDP || control->cmsg_type != UDP_GRO) return message.msg_len;
  int datagram_size = 0;
  std::memcpy(&datagram_size, CMSG_DATA(control), sizeof datagram_size);
  return static_cast<std::size_t>(datagram_size);
}

}  // namespace

struct UdpSocket::ReceiveBuffers {
  // `payloads` stays uninitialized, so only the pages that datagrams reach become resident.
  ReceiveBuffers() {  // NOLINT(cppcoreguidelines-pro-type-member-init)
    for (std::size_t index = 0; index < kMaxBatchesPerReceive; ++index) {
      vectors[index] = {payloads[index].data(), kReceiveBufferSize};
      reset_message(index);
    }
  }

  // recvmmsg overwrites the name and control lengths.
  void reset_message(std::size_t index) noexcept {
    messages[index].msg_hdr = {.msg_name = &sources[index],
                               .msg_namelen = sizeof(sockaddr_in),
                               .msg_iov = &vectors[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(ControlBuffer)};
  }

  template <class Element>
  using PerBatch = std::array<Element, kMaxBatchesPerReceive>;
  PerBatch<mmsghdr> messages{};
  PerBatch<iovec> vectors{};
  PerBatch<sockaddr_in> sources{};
  PerBatch<ControlBuffer> controls{};
  alignas(64) PerBatch<std::array<std::byte, kReceiveBufferSize>> payloads;
};

UdpSocket::UdpSocket(const SocketOptions& options)
    : options_(options),
      descriptor_(open_descriptor()),
      local_endpoint_(configure_socket(descriptor_.get(), options)),
      queue_guard_(descriptor_.get(), options.host_address),
      buffers_(std::make_unique<ReceiveBuffers>()) {}

UdpSocket::~UdpSocket() = default;

void UdpSocket::set_membership(bool is_member) noexcept {
  if (is_member == is_member_ || !is_multicast_address(local_endpoint_.address)) return;
  try {
    change_membership(descriptor_.get(), options_, is_member);
    is_member_ = is_member;
  } catch (const std::exception& error) {
    get_logger()->error(error.what());
  }
}

std::size_t UdpSocket::send(const Endpoint& destination, const DatagramBatch& batch) noexcept {
  const std::size_t datagram_size = batch.datagram_size == 0 ? batch.bytes.size() : batch.datagram_size;
  std::size_t consumed_size = 0;
  while (consumed_size < batch.bytes.size()) {
    const SendQueueGuard::Verdict verdict = queue_guard_.check_destination(destination.address);
    const bool is_single =
        !is_segmentation_supported_ || (verdict == SendQueueGuard::Verdict::kSendFirstDatagram && consumed_size == 0);
    const std::size_t datagram_limit =
        is_single ? 1 : std::clamp<std::size_t>(kMaxBytesPerSend / datagram_size, 1, kMaxDatagramsPerSend);
    const std::size_t size = std::min(batch.bytes.size() - consumed_size, datagram_limit * datagram_size);
    const int error =
        verdict == SendQueueGuard::Verdict::kDrop
            ? EHOSTUNREACH
            : send_once(to_socket_address(destination), batch.bytes.subspan(consumed_size, size), datagram_size);
    queue_guard_.record_send(size);
    if (error == EAGAIN) {
      statistics_.sends_blocked.add();
      break;
    }
    // The route uses IPsec or, on older kernels, the device has no checksum offload.
    if (error == EIO && size > datagram_size) {
      is_segmentation_supported_ = false;
      continue;
    }
    if (error != 0) {
      statistics_.send_errors.add();
      statistics_.last_send_errno.set(static_cast<std::uint64_t>(error));
    }
    consumed_size += size;
  }
  return consumed_size;
}

int UdpSocket::send_once(sockaddr_in destination, std::span<const std::byte> bytes,
                         std::size_t datagram_size) const noexcept {
  if (bytes.size() <= datagram_size) {
    const auto* address = reinterpret_cast<const sockaddr*>(&destination);
    return sendto(descriptor_.get(), bytes.data(), bytes.size(), 0, address, sizeof destination) < 0 ? errno : 0;
  }
  iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  ControlBuffer control_buffer;
  const msghdr message{.msg_name = &destination,
                       .msg_namelen = sizeof destination,
                       .msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = &control_buffer,
                       .msg_controllen = sizeof control_buffer};
  const auto segment_size = static_cast<std::uint16_t>(datagram_size);
  cmsghdr* control = CMSG_FIRSTHDR(&message);
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  control->cmsg_len = CMSG_LEN(sizeof segment_size);
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
  return sendmsg(descriptor_.get(), &message, 0) < 0 ? errno : 0;
}

bool UdpSocket::has_spare_receive_buffer() const noexcept {
  std::array<std::uint32_t, SK_MEMINFO_RCVBUF + 1> sizes{};
  socklen_t length = sizeof sizes;
  return getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, sizes.data(), &length) == 0 &&
         sizes[SK_MEMINFO_RMEM_ALLOC] < sizes[SK_MEMINFO_RCVBUF] / 2;
}

int UdpSocket::receive_messages(unsigned message_limit) noexcept {
  mmsghdr* messages = buffers_->messages.data();
  if (message_limit > 1) return recvmmsg(descriptor_.get(), messages, message_limit, 0, nullptr);
  const ssize_t size = recvmsg(descriptor_.get(), &messages->msg_hdr, 0);
  messages->msg_len = static_cast<unsigned>(size);
  return size < 0 ? -1 : 1;
}

ReceiveResult UdpSocket::receive() noexcept {
  const int result = receive_messages(message_limit_);
  const bool is_drained = result < 0 ? errno == EAGAIN : static_cast<unsigned>(result) < message_limit_;

  const auto message_count = static_cast<std::size_t>(std::max(result, 0));
  std::size_t batch_count = 0;
  unsigned largest_size = 1;
  for (std::size_t index = 0; index < message_count; ++index) {
    const mmsghdr& message = buffers_->messages[index];
    const std::size_t datagram_size = get_datagram_size(message);
    if (datagram_size == 0 || (message.msg_hdr.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0) {
      statistics_.datagrams_discarded.add();
    } else {
      batches_[batch_count++] = {{std::span(buffers_->payloads[index]).first(message.msg_len), datagram_size},
                                 to_endpoint(buffers_->sources[index])};
    }
    largest_size = std::max(largest_size, message.msg_len);
    buffers_->reset_message(index);
  }
  // The first arrival at an empty queue returns at once, without the kernel's failed attempt to read a second.
  message_limit_ = is_drained ? 1 : std::clamp<unsigned>(kTargetReceiveSize / largest_size, 2, kMaxBatchesPerReceive);
  return {std::span(batches_).first(batch_count), is_drained};
}

}  // namespace furlong
