#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace furlong {

// Keeps dead hosts from filling a socket's send buffer. Datagrams that wait for an ARP reply count against it, up to
// unres_qlen_bytes for each host and for 3 s at a time, and a full buffer stops the sends to every other host too.
class SendQueueGuard {
 public:
  enum class Verdict : std::uint8_t {
    kSend,
    kSendFirstDatagram,  // No neighbor entry: the destination is routed, or one datagram will start its resolution.
    kDrop,
  };

  // `descriptor` is a configured socket on the interface that has host_address.
  SendQueueGuard(int descriptor, std::uint32_t host_address);

  // Call it before each send. It makes a system call only if a quarter of the buffer may be in use.
  [[nodiscard]] Verdict check_destination(std::uint32_t address) noexcept;
  // Allows for the kernel's overhead for a send and for each of its datagrams.
  void record_send(std::size_t size) noexcept { max_queued_bytes_ += 3 * size + 2048; }

 private:
  int descriptor_;
  std::string interface_name_;
  std::size_t limit_bytes_ = 0;
  std::size_t max_queued_bytes_ = 0;
};

}  // namespace furlong
