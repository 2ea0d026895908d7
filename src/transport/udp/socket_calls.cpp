#include "transport/udp/socket_calls.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace furlong {
namespace {

iovec make_vector(std::span<const std::byte> bytes) noexcept {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};  // NOLINT(cppcoreguidelines-pro-type-const-cast)
}

SendResult make_result(ssize_t sent_size) noexcept {
  return sent_size < 0 ? SendResult{0, errno} : SendResult{static_cast<std::size_t>(sent_size)};
}

}  // namespace

SendResult send_segmented(int descriptor, sockaddr_in destination, const DatagramBatch& batch,
                          std::size_t control_size) noexcept {
  iovec vector = make_vector(batch.bytes);
  ControlBuffer control_buffer;
  const msghdr message{.msg_name = &destination,
                       .msg_namelen = sizeof destination,
                       .msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = &control_buffer,
                       .msg_controllen = sizeof control_buffer};
  const auto segment_size = static_cast<std::uint16_t>(batch.datagram_size);
  cmsghdr* control = CMSG_FIRSTHDR(&message);
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  control->cmsg_len = CMSG_LEN(control_size);
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
  return make_result(sendmsg(descriptor, &message, 0));
}

SendResult send_separately(int descriptor, sockaddr_in destination, const DatagramBatch& batch) noexcept {
  if (batch.bytes.size() <= batch.datagram_size) {
    const auto* address = reinterpret_cast<const sockaddr*>(&destination);
    return make_result(sendto(descriptor, batch.bytes.data(), batch.bytes.size(), 0, address, sizeof destination));
  }
  // Only the first `count` elements are initialized and used.
  std::array<iovec, kMaxDatagramsPerSend> vectors;     // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::array<mmsghdr, kMaxDatagramsPerSend> messages;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  unsigned count = 0;
  for (std::span<const std::byte> rest = batch.bytes; !rest.empty(); rest = rest.subspan(vectors[count++].iov_len)) {
    vectors[count] = make_vector(rest.first(std::min(rest.size(), batch.datagram_size)));
    messages[count] = {
        {.msg_name = &destination, .msg_namelen = sizeof destination, .msg_iov = &vectors[count], .msg_iovlen = 1}};
  }
  const int sent_count = sendmmsg(descriptor, messages.data(), count, 0);
  if (sent_count <= 0) return {0, sent_count < 0 ? errno : EAGAIN};
  return {std::min(batch.bytes.size(), static_cast<std::size_t>(sent_count) * batch.datagram_size)};
}

std::size_t get_datagram_size(const mmsghdr& message) noexcept {
  const cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr);
  if (control == nullptr || control->cmsg_level != SOL_UDP || control->cmsg_type != UDP_GRO) return message.msg_len;
  int datagram_size = 0;
  std::memcpy(&datagram_size, CMSG_DATA(control), sizeof datagram_size);
  return static_cast<std::size_t>(datagram_size);
}

}  // namespace furlong
