#include "transport/udp/send_queue_guard.hpp"

#include <linux/sockios.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>

#include "transport/udp/address.hpp"

namespace furlong {

SendQueueGuard::SendQueueGuard(int descriptor, std::uint32_t host_address)
    : descriptor_(descriptor), interface_name_(find_interface(host_address).value_or(NetworkInterface{}).name) {
  int buffer_bytes = 0;
  socklen_t length = sizeof buffer_bytes;
  getsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &buffer_bytes, &length);
  limit_bytes_ = static_cast<std::size_t>(buffer_bytes) / 4;
}

SendQueueGuard::Verdict SendQueueGuard::check_destination(std::uint32_t address) noexcept {
  if (max_queued_bytes_ < limit_bytes_ || is_multicast_address(address)) return Verdict::kSend;
  int queued_bytes = 0;
  ioctl(descriptor_, SIOCOUTQ, &queued_bytes);
  max_queued_bytes_ = static_cast<std::size_t>(queued_bytes);
  if (max_queued_bytes_ < limit_bytes_) return Verdict::kSend;

  arpreq request{};
  const sockaddr_in destination = to_socket_address({address, 0});
  std::memcpy(&request.arp_pa, &destination, sizeof destination);
  interface_name_.copy(request.arp_dev, sizeof request.arp_dev - 1);
  if (ioctl(descriptor_, SIOCGARP, &request) != 0) return Verdict::kSendFirstDatagram;
  return (request.arp_flags & ATF_COM) != 0 ? Verdict::kSend : Verdict::kDrop;
}

}  // namespace furlong
