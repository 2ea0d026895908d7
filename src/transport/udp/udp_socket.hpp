#pragma once

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "metrics/counters.hpp"
#include "os/mapping.hpp"
#include "transport/transport.hpp"
#include "transport/udp/address.hpp"
#include "transport/udp/interface_binding.hpp"
#include "transport/udp/offloads.hpp"
#include "transport/udp/send_queues.hpp"
#include "transport/udp/socket_calls.hpp"

namespace furlong {

// Readable by any thread.
struct SocketStatistics {
  SharedValue send_errors;            // Send calls whose datagrams were lost.
  SharedValue last_send_errno;        // Of the newest of those.
  SharedValue sends_blocked;          // Send calls that met a full buffer.
  SharedValue segmentation_failures;  // UDP_SEGMENT sends that were refused, and succeeded as separate datagrams.
  SharedValue datagrams_discarded;    // Empty or truncated.
};

// A non-blocking UDP socket that sends with UDP_SEGMENT and receives with UDP_GRO where get_offloads() allows, and
// otherwise batches with sendmmsg and recvmmsg. It never fragments, and a full buffer concerns only one unicast
// destination. One thread uses it at a time.
// journal/udp-sockets.md lists the kernel behaviour that it relies on.
class UdpSocket final : public DatagramSink {
 public:
  static constexpr std::size_t kMaxBatchesPerReceive = 16;
  struct ReceiveBuffers;

  // Throws std::runtime_error, with the offending values and the remedy. Logs a warning for a clamped buffer.
  explicit UdpSocket(SocketOptions options);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket() override;

  // `batch` may exceed the limits of one UDP_SEGMENT send. For 50 us after a send has met a full buffer, another to
  // that destination consumes nothing, without a system call.
  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override;
  [[nodiscard]] ReceiveResult receive() noexcept { return receive(*buffers_); }
  // With buffers of its own, a second thread may receive at the same time. Each datagram goes to one of the two.
  [[nodiscard]] ReceiveResult receive(ReceiveBuffers& buffers) noexcept;
  [[nodiscard]] std::shared_ptr<ReceiveBuffers> make_receive_buffers() const;
  // Whether waiting datagrams are known to take less than half of the receive buffer. It costs a system call.
  [[nodiscard]] bool has_spare_receive_buffer() const noexcept;

  [[nodiscard]] InterfaceBinding& get_binding() noexcept { return binding_; }
  // Counts in `other`'s statistics from now on. Only one of the two sockets may receive.
  void share_statistics(const UdpSocket& other) noexcept { statistics_ = other.statistics_; }
  void set_close_on_fork() { descriptor_.set_close_on_fork(); }

  [[nodiscard]] int get_descriptor() const noexcept { return descriptor_.get(); }
  [[nodiscard]] Endpoint get_local_endpoint() const noexcept;
  [[nodiscard]] const SocketStatistics& get_statistics() const noexcept { return *statistics_; }

 private:
  [[nodiscard]] SendResult send_unless_blocked(const Endpoint& destination, const DatagramBatch& batch) noexcept;
  [[nodiscard]] SendResult send_once(const Endpoint& destination, const DatagramBatch& batch) noexcept;
  // Appends up to message_limit messages to the message_count in `buffers`. Returns whether the queue had fewer.
  [[nodiscard]] bool receive_messages(ReceiveBuffers& buffers, unsigned message_limit,
                                      std::size_t& message_count) noexcept;

  SocketOptions options_;
  FileDescriptor descriptor_;
  InterfaceBinding binding_;
  SendQueues send_queues_;
  Offloads offloads_ = get_offloads();
  unsigned unsegmented_send_count_ = 0;  // Remaining, after a failure of UDP_SEGMENT.
  std::optional<Endpoint> blocked_destination_;
  std::int64_t next_retry_ns_ = 0;  // For that destination.
  std::shared_ptr<SocketStatistics> statistics_ = std::make_shared<SocketStatistics>();
  std::shared_ptr<ReceiveBuffers> buffers_;
};

}  // namespace furlong
