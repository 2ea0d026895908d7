#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "transport/udp/udp_socket.hpp"

namespace furlong {

// Where a publisher sends one line's repair requests from, and receives their answers. Those therefore never wait
// behind the line's own backlog. It has an ephemeral port on the line's interface.
class RepairSocket {
 public:
  // Throws std::runtime_error.
  explicit RepairSocket(const SocketOptions& line_options);

  // False if this host has no route to `destination`. Any other failure is a loss.
  [[nodiscard]] bool send(const Endpoint& destination, std::span<const std::byte> request) noexcept;
  [[nodiscard]] std::span<const ReceivedBatch> receive() noexcept { return socket_.receive().batches; }
  // The destination of a request for which ICMP has reported a closed port.
  [[nodiscard]] std::optional<Endpoint> take_closed_endpoint() noexcept;
  void follow_interface() noexcept { socket_.get_binding().follow_interface(); }

 private:
  UdpSocket socket_;
};

}  // namespace furlong
