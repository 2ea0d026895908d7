#pragma once

#include <dlfcn.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <cerrno>

// The C library's definition of a function that a mock overrides.
#define FURLONG_GET_ORIGINAL(function)                                                                  \
  [] {                                                                                                  \
    static const auto kOriginal = reinterpret_cast<decltype(&(function))>(dlsym(RTLD_NEXT, #function)); \
    return kOriginal;                                                                                   \
  }()

namespace furlong::accelerator_mock {

// Null unless `message` has an IPv4 destination.
inline const sockaddr_in* find_destination(const msghdr& message) {
  const auto* destination = static_cast<const sockaddr_in*>(message.msg_name);
  return destination != nullptr && destination->sin_family == AF_INET ? destination : nullptr;
}

inline ssize_t send_without_control_messages(int descriptor, msghdr message, int flags) {
  message.msg_control = nullptr;
  message.msg_controllen = 0;
  return FURLONG_GET_ORIGINAL(sendmsg)(descriptor, &message, flags);
}

inline int fail_with(int error) {
  errno = error;
  return -1;
}

}  // namespace furlong::accelerator_mock
