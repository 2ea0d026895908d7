// For LD_PRELOAD: where Onload's UDP socket calls differ from the kernel's. The kernel still carries the datagrams.
// journal/socket-accelerators.md names the source of each behaviour.

#include <span>

#include "interposition.hpp"

namespace {

using furlong::accelerator_mock::fail_with;
using furlong::accelerator_mock::find_destination;
using furlong::accelerator_mock::send_without_control_messages;

constexpr std::size_t kMaxPayloadSize = 1472;  // Of the mock's interface, whose MTU is 1500.

bool is_fragmentation_forbidden(int descriptor) {
  int mode = 0;
  socklen_t length = sizeof mode;
  getsockopt(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, &mode, &length);
  return mode == IP_PMTUDISC_DO;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int setsockopt(int descriptor, int level, int option, const void* value, socklen_t length) noexcept {
  if (level == IPPROTO_IP && option == MCAST_BLOCK_SOURCE) return fail_with(ENOPROTOOPT);
  // The backing kernel socket takes an option even if the accelerated socket then refuses it.
  const int result = FURLONG_GET_ORIGINAL(setsockopt)(descriptor, level, option, value, length);
  return result == 0 && level == SOL_UDP ? fail_with(ENOPROTOOPT) : result;
}

extern "C" ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  // A send to the local machine goes through the kernel, control messages included. Other loopback addresses stand for
  // other hosts.
  const sockaddr_in* destination = find_destination(*message);
  if (destination == nullptr || destination->sin_addr.s_addr == htonl(INADDR_LOOPBACK)) {
    return FURLONG_GET_ORIGINAL(sendmsg)(descriptor, message, flags);
  }
  std::size_t size = 0;
  for (const iovec& vector : std::span(message->msg_iov, message->msg_iovlen)) size += vector.iov_len;
  if (size > kMaxPayloadSize && is_fragmentation_forbidden(descriptor)) return fail_with(EMSGSIZE);
  return send_without_control_messages(descriptor, *message, flags);
}

// Unlike the kernel's, it reports an error even if it has sent earlier messages.
extern "C" int sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) {
  for (unsigned sent_count = 0; sent_count < count;) {
    const int result = FURLONG_GET_ORIGINAL(sendmmsg)(descriptor, messages + sent_count, count - sent_count, flags);
    if (result < 0) return result;
    sent_count += static_cast<unsigned>(result);
  }
  return static_cast<int>(count);
}

// A non-blocking read finds nothing while another thread holds the stack's lock, even if datagrams have arrived.
extern "C" ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  constexpr unsigned kContendedCallInterval = 61;
  thread_local unsigned call_count = 0;
  if (message->msg_namelen == sizeof(sockaddr_in) && ++call_count % kContendedCallInterval == 0)
    return fail_with(EAGAIN);
  return FURLONG_GET_ORIGINAL(recvmsg)(descriptor, message, flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
