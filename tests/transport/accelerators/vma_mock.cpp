// For LD_PRELOAD: where the UDP socket calls of VMA and its successor XLIO differ from the kernel's. The kernel still
// carries the datagrams. journal/socket-accelerators.md names the source of each behaviour.

#include <linux/sock_diag.h>

#include <cstdint>

#include "interposition.hpp"

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int setsockopt(int descriptor, int level, int option, const void* value, socklen_t length) noexcept {
  // These reach only the backing kernel socket, and so have no effect on accelerated traffic.
  const bool is_ignored = (level == SOL_SOCKET && option == SO_RCVBUFFORCE) || level == SOL_UDP ||
                          (level == IPPROTO_IP && (option == IP_MTU_DISCOVER || option == MCAST_BLOCK_SOURCE));
  return is_ignored ? 0 : FURLONG_GET_ORIGINAL(setsockopt)(descriptor, level, option, value, length);
}

extern "C" int getsockopt(int descriptor, int level, int option, void* value, socklen_t* length) noexcept {
  const int result = FURLONG_GET_ORIGINAL(getsockopt)(descriptor, level, option, value, length);
  // The backing kernel socket's queue is always empty.
  if (result == 0 && level == SOL_SOCKET && option == SO_MEMINFO)
    static_cast<std::uint32_t*>(value)[SK_MEMINFO_RMEM_ALLOC] = 0;
  return result;
}

// Control messages are dropped even on the way to the kernel. A large payload leaves as one fragmented datagram.
extern "C" ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  if (furlong::accelerator_mock::find_destination(*message) == nullptr)
    return FURLONG_GET_ORIGINAL(sendmsg)(descriptor, message, flags);
  return furlong::accelerator_mock::send_without_control_messages(descriptor, *message, flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
