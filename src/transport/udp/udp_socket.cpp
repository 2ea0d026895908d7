#include "transport/udp/udp_socket.hpp"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "furlong/clock.hpp"
#include "transport/udp/socket_setup.hpp"

namespace furlong {
namespace {

constexpr std::size_t kReceiveBufferSize = 1U << 16U;  // Above the largest IPv4 packet, coalesced or not.
// A backlog is read in pieces of about this size, because a megabyte at a time would flush the L2 cache.
constexpr unsigned kTargetReceiveSize = 1U << 16U;

// After this many batches UDP_SEGMENT is tried again, since its failure may concern one route or one moment.
constexpr unsigned kSegmentationRetrySendCount = 256;

// Without a multicast route, the kernel allocates a route entry for each attempt, and frees it only after an RCU grace
// period. A million a second can stall the machine. A link of 25 Gbit/s sends 156 kB in this time.
constexpr std::int64_t kBlockedRetryIntervalNs = 50 * kMicrosecondNs;

}  // namespace

struct UdpSocket::ReceiveBuffers {
  // `payloads` stays uninitialized, so that a control socket has only the pages that its datagrams reach.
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
  PerBatch<ReceivedBatch> batches;
  unsigned message_limit = 1;  // Of the next receive call.
  alignas(64) PerBatch<std::array<std::byte, kReceiveBufferSize>> payloads;
};

UdpSocket::UdpSocket(SocketOptions options)
    : options_(std::move(options)),
      descriptor_(create_udp_socket()),
      binding_(descriptor_.get(), options_),
      send_queues_(descriptor_.get()),
      buffers_(make_receive_buffers()) {}

std::shared_ptr<UdpSocket::ReceiveBuffers> UdpSocket::make_receive_buffers() const {
  auto buffers = std::make_shared<ReceiveBuffers>();
  // A socket for bulk data would otherwise take its page faults during its first backlog.
  if (options_.receive_buffer_bytes != 0) std::memset(buffers->payloads.data(), 0, sizeof buffers->payloads);
  return buffers;
}

UdpSocket::~UdpSocket() = default;

Endpoint UdpSocket::get_local_endpoint() const noexcept { return get_bound_endpoint(descriptor_.get()); }

std::size_t UdpSocket::send(const Endpoint& destination, const DatagramBatch& batch) noexcept {
  const std::size_t datagram_size = batch.datagram_size == 0 ? batch.bytes.size() : batch.datagram_size;
  std::size_t consumed_size = 0;
  while (consumed_size < batch.bytes.size()) {
    const std::size_t size = std::min(batch.bytes.size() - consumed_size, get_max_send_size(datagram_size));
    const auto [sent_size, error] =
        send_unless_blocked(destination, {batch.bytes.subspan(consumed_size, size), datagram_size});
    if (options_.path != nullptr) {
      options_.path->expected_count.add();
      options_.path->record_delivery(error == 0 || error == EAGAIN ? 1 : 0, error == 0);
    }
    if (error == EAGAIN) {
      statistics_->sends_blocked.add_concurrently();
      break;
    }
    if (error != 0) {
      statistics_->send_errors.add_concurrently();
      statistics_->last_send_errno.set(static_cast<std::uint64_t>(error));
    }
    consumed_size += error != 0 ? size : sent_size;
  }
  return consumed_size;
}

SendResult UdpSocket::send_unless_blocked(const Endpoint& destination, const DatagramBatch& batch) noexcept {
  if (destination == blocked_destination_) [[unlikely]] {
    if (get_time_ns() < next_retry_ns_) return {0, EAGAIN};
    blocked_destination_.reset();
  }
  const SendResult result = send_once(destination, batch);
  if (result.error == EAGAIN) [[unlikely]] {
    blocked_destination_ = destination;
    next_retry_ns_ = get_time_ns() + kBlockedRetryIntervalNs;
  }
  return result;
}

SendResult UdpSocket::send_once(const Endpoint& destination, const DatagramBatch& batch) noexcept {
  const int descriptor = send_queues_.select_socket(destination.address, batch.bytes.size());
  const sockaddr_in address = to_socket_address(destination);
  if (batch.bytes.size() <= batch.datagram_size || !offloads_.has_segmentation)
    return send_separately(descriptor, address, batch);
  if (unsegmented_send_count_ != 0) {
    --unsegmented_send_count_;
    return send_separately(descriptor, address, batch);
  }
  SendResult result = send_segmented(descriptor, address, batch);
  // Kernels and socket accelerators refuse UDP_SEGMENT with EIO, EINVAL, EMSGSIZE and others. Only a lack of buffer
  // space says that separate datagrams would fail too.
  if (result.error == 0 || result.error == EAGAIN || result.error == ENOBUFS) return result;
  result = send_separately(descriptor, address, batch);
  if (result.error == 0) {
    statistics_->segmentation_failures.add_concurrently();
    unsegmented_send_count_ = kSegmentationRetrySendCount;
  }
  return result;
}

bool UdpSocket::has_spare_receive_buffer() const noexcept {
  std::array<std::uint32_t, SK_MEMINFO_RCVBUF + 1> sizes{};
  socklen_t length = sizeof sizes;
  return offloads_.has_kernel_queue &&
         getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, sizes.data(), &length) == 0 &&
         sizes[SK_MEMINFO_RMEM_ALLOC] < sizes[SK_MEMINFO_RCVBUF] / 2;
}

bool UdpSocket::receive_messages(ReceiveBuffers& buffers, unsigned message_limit, std::size_t& message_count) noexcept {
  mmsghdr* messages = &buffers.messages[message_count];
  int result = 0;
  if (message_limit > 1) {
    result = recvmmsg(descriptor_.get(), messages, message_limit, 0, nullptr);
  } else {
    const ssize_t size = recvmsg(descriptor_.get(), &messages->msg_hdr, 0);
    messages->msg_len = static_cast<unsigned>(size);
    result = size < 0 ? -1 : 1;
  }
  message_count += static_cast<std::size_t>(std::max(result, 0));
  return result < 0 ? errno == EAGAIN : static_cast<unsigned>(result) < message_limit;
}

ReceiveResult UdpSocket::receive(ReceiveBuffers& buffers) noexcept {
  std::size_t message_count = 0;
  // An accelerator reports an empty queue whenever another thread holds its lock, so a second call must agree
  // (journal/socket-accelerators.md).
  const bool is_drained = receive_messages(buffers, buffers.message_limit, message_count) &&
                          (offloads_.has_kernel_queue || receive_messages(buffers, 1, message_count));

  std::size_t batch_count = 0;
  unsigned largest_size = 1;
  for (std::size_t index = 0; index < message_count; ++index) {
    const mmsghdr& message = buffers.messages[index];
    const std::size_t datagram_size = get_datagram_size(message);
    const Endpoint source = to_endpoint(buffers.sources[index]);
    if (datagram_size == 0 || (message.msg_hdr.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0) {
      statistics_->datagrams_discarded.add();
    } else if (!options_.is_own_source_blocked || source.address != options_.host_address ||
               !is_multicast_address(options_.local_endpoint.address)) {
      buffers.batches[batch_count++] = {{std::span(buffers.payloads[index]).first(message.msg_len), datagram_size},
                                        source};
    }
    largest_size = std::max(largest_size, message.msg_len);
    buffers.reset_message(index);
  }
  // The first arrival at an empty queue returns at once, without the kernel's failed attempt to read a second.
  buffers.message_limit =
      is_drained ? 1 : std::clamp<unsigned>(kTargetReceiveSize / largest_size, 2, kMaxBatchesPerReceive);
  return {std::span(buffers.batches).first(batch_count), is_drained};
}

}  // namespace furlong
