#pragma once

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>

#include "metrics/counters.hpp"
#include "os/mapping.hpp"
#include "transport/transport.hpp"
#include "transport/udp/address.hpp"
#include "transport/udp/offloads.hpp"
#include "transport/udp/send_queue_guard.hpp"
#include "transport/udp/socket_calls.hpp"

namespace furlong {

struct SocketOptions {
  // Selects the interface. It is the source address of everything that the socket sends.
  std::uint32_t host_address = 0;
  // Either host_address, or a multicast group, which the socket joins on that interface alone. Any number of sockets
  // may bind to one group and port; they only receive. Port 0 selects a free port.
  Endpoint local_endpoint;
  std::uint32_t mtu = 0;  // Refused if it exceeds the interface's. 0 skips the check.
  int multicast_ttl = 1;
  // Whether this machine's own sockets receive the multicast that this socket sends. On a loopback interface they
  // always do.
  bool is_multicast_looped = true;
  // For a group socket: filter out what host_address sends. The kernel caches the route for this host's own sends to
  // the group only while every member socket on the interface does so.
  bool is_own_source_blocked = false;
  int receive_buffer_bytes = 0;  // 0 keeps the kernel's default.
  int send_buffer_bytes = 0;
};

// Written by the thread that uses the socket, and readable by any thread.
struct SocketStatistics {
  SharedValue send_errors;            // Send calls whose datagrams were lost.
  SharedValue last_send_errno;        // Of the newest of those.
  SharedValue sends_blocked;          // Send calls that met a full buffer.
  SharedValue segmentation_failures;  // UDP_SEGMENT sends that were refused, and succeeded as separate datagrams.
  SharedValue datagrams_discarded;    // Empty or truncated.
};

// A non-blocking UDP socket that sends with UDP_SEGMENT and receives with UDP_GRO where get_offloads() allows, and
// otherwise batches with sendmmsg and recvmmsg. It never fragments. One thread uses it at a time.
// journal/udp-sockets.md lists the kernel behaviour that it relies on.
class UdpSocket final : public DatagramSink {
 public:
  static constexpr std::size_t kMaxBatchesPerReceive = 16;

  // Throws std::runtime_error, with the offending values and the remedy. Logs a warning for a clamped buffer.
  explicit UdpSocket(const SocketOptions& options);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket() override;

  // `batch` may exceed the limits of one UDP_SEGMENT send.
  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override;
  [[nodiscard]] ReceiveResult receive() noexcept;
  // Whether waiting datagrams are known to take less than half of the receive buffer. It costs a system call.
  [[nodiscard]] bool has_spare_receive_buffer() const noexcept;

  // Joins or leaves the group of a group socket, and does nothing for any other. One other thread may call it while
  // the socket is in use. A failure is logged.
  void set_membership(bool is_member) noexcept;
  // Counts in `other`'s statistics from now on. One thread must use both sockets.
  void share_statistics(const UdpSocket& other) noexcept { statistics_ = other.statistics_; }
  // Any thread may call it. It moves the membership and the multicast sends to an interface that has
  // replaced the socket's, once that has host_address.
  void follow_interface() noexcept;
  void set_close_on_fork() { descriptor_.set_close_on_fork(); }

  [[nodiscard]] int get_descriptor() const noexcept { return descriptor_.get(); }
  [[nodiscard]] Endpoint get_local_endpoint() const noexcept { return local_endpoint_; }
  [[nodiscard]] const SocketStatistics& get_statistics() const noexcept { return *statistics_; }

 private:
  struct ReceiveBuffers;

  [[nodiscard]] SendResult send_once(const sockaddr_in& destination, const DatagramBatch& batch) noexcept;
  // Returns the number of messages, or -1.
  [[nodiscard]] int receive_messages(unsigned message_limit) noexcept;

  SocketOptions options_;
  FileDescriptor descriptor_;
  Endpoint local_endpoint_;
  SendQueueGuard queue_guard_;
  std::mutex membership_mutex_;  // Guards the next two.
  bool is_member_ = true;
  NetworkInterface interface_ = find_interface(options_.host_address).value_or(NetworkInterface{});
  Offloads offloads_ = get_offloads();
  unsigned unsegmented_send_count_ = 0;  // Remaining, after a failure of UDP_SEGMENT.
  unsigned message_limit_ = 1;           // Of the next receive call.
  std::shared_ptr<SocketStatistics> statistics_ = std::make_shared<SocketStatistics>();
  std::unique_ptr<ReceiveBuffers> buffers_;
  std::array<ReceivedBatch, kMaxBatchesPerReceive> batches_;
};

}  // namespace furlong
