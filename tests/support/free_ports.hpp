#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <utility>

#include "os/mapping.hpp"

namespace furlong {

// Not open if another socket has the address.
template <typename Address>
FileDescriptor bind_datagram_socket(int family, const Address& address) {
  FileDescriptor descriptor(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return {};
  return descriptor;
}

// Two UDP ports below the ephemeral range, from which any new socket could take one before the test binds it. An
// abstract socket reserves them against other tests until the next call.
inline std::array<std::uint16_t, 2> find_free_ports() {
  constexpr int kFirstPort = 16'000;
  constexpr int kPairCount = 2'000;
  static FileDescriptor reservation;
  const auto is_free = [](std::uint16_t port) {
    return bind_datagram_socket(AF_INET, sockaddr_in{.sin_family = AF_INET, .sin_port = htons(port)}).is_open();
  };
  for (int count = 0; count < kPairCount; ++count) {
    const auto port = static_cast<std::uint16_t>(kFirstPort + 2 * ((getpid() + count) % kPairCount));
    const std::array ports{port, static_cast<std::uint16_t>(port + 1)};
    sockaddr_un address{.sun_family = AF_UNIX};
    ("furlong-test-ports-" + std::to_string(port)).copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
    FileDescriptor candidate = bind_datagram_socket(AF_UNIX, address);
    if (!candidate.is_open() || !is_free(ports[0]) || !is_free(ports[1])) continue;
    reservation = std::move(candidate);
    return ports;
  }
  throw std::runtime_error("no pair of UDP ports is free: first_port=" + std::to_string(kFirstPort));
}

}  // namespace furlong
