#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "os/mapping.hpp"

namespace furlong {

// Keeps one destination from delaying another. A datagram counts against its socket's send buffer until it leaves the
// machine, so a slow route or a pending ARP request would fill a shared buffer and stop the sends to everyone.
//
// Invariant: no unicast datagram is added to the shared socket while a quarter of its buffer is in use. A destination
// that meets this limit gets a socket of its own, with the same source address and port, and keeps it
// (journal/destination-isolation.md).
class SendQueues {
 public:
  // Further destinations share these sockets, so that the process keeps descriptors for its files.
  static constexpr std::size_t kMaxSocketCount = 256;

  // `shared_descriptor` is a configured and bound socket.
  explicit SendQueues(int shared_descriptor) noexcept;

  // The socket for a send of `size` bytes to `address`. It makes a system call only if the limit may be reached.
  [[nodiscard]] int select_socket(std::uint32_t address, std::size_t size) noexcept;

 private:
  struct Queue {
    std::uint32_t address = 0;
    FileDescriptor socket;
  };

  [[nodiscard]] bool is_shared_socket_congested() noexcept;

  int shared_descriptor_;
  std::size_t limit_bytes_;
  std::size_t max_queued_bytes_ = 0;  // An upper bound for the shared socket.
  std::vector<Queue> queues_;         // Sorted by address.
};

}  // namespace furlong
