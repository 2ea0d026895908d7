#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstddef>

#include "transport/transport.hpp"

// The system calls that move a batch of datagrams.
namespace furlong {

struct alignas(cmsghdr) ControlBuffer {
  std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes{};
};

struct SendResult {
  std::size_t sent_size = 0;  // In whole datagrams.
  int error = 0;              // The errno if sent_size is 0.
};

// In both, `batch` is within kMaxDatagramsPerSend and kMaxBytesPerSend.
// One sendmsg call with UDP_SEGMENT. The kernel refuses a control_size other than the default with EINVAL.
[[nodiscard]] SendResult send_segmented(int descriptor, sockaddr_in destination, const DatagramBatch& batch,
                                        std::size_t control_size = sizeof(std::uint16_t)) noexcept;
// One sendmmsg call, or sendto for a single datagram.
[[nodiscard]] SendResult send_separately(int descriptor, sockaddr_in destination, const DatagramBatch& batch) noexcept;

// The size of the datagrams in a received message, which UDP_GRO may have coalesced.
[[nodiscard]] std::size_t get_datagram_size(const mmsghdr& message) noexcept;

}  // namespace furlong
