#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include <poll.h>

#include "transport/datagram_queue.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {

// A Transport with one UDP socket for each channel.
class UdpTransport final : public Transport {
 public:
  struct GroupRoute {
    std::uint32_t group = 0;
    std::unique_ptr<UdpSocket> socket;
  };

  // `sockets` is indexed by Channel. Only the one of Channel::kControl must not be null. What is sent to a GroupRoute's
  // group leaves by that route's socket, and everything else by the one of Channel::kControl. A second thread may
  // make the sends to such a group.
  explicit UdpTransport(std::vector<std::unique_ptr<UdpSocket>> sockets, std::vector<GroupRoute> routes = {});
  UdpTransport(const UdpTransport&) = delete;
  UdpTransport& operator=(const UdpTransport&) = delete;
  ~UdpTransport() override;

  // Moves the system calls of join_groups and leave_groups to a thread of their own. They take the kernel's RTNL lock,
  // which any change to the machine's network configuration can hold for milliseconds.
  void start_membership_thread();
  // From now on it reads `channel` from `queue`, and another thread must receive from the returned socket into that.
  // At most one channel, and wait_for_datagram does not cover it.
  [[nodiscard]] UdpSocket& redirect_channel(Channel channel, DatagramQueue& queue) noexcept;
  // InterfaceBinding::follow_interface for each socket.
  void follow_interfaces() noexcept;
  // Sets the sources of each source-specific group to get_sources(group). Any thread may call it.
  void update_group_sources(const std::function<std::vector<std::uint32_t>(std::uint32_t)>& get_sources) noexcept;

  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override;
  [[nodiscard]] ReceiveResult receive(Channel channel) noexcept override;
  [[nodiscard]] bool has_spare_receive_buffer(Channel channel) const noexcept override;
  void join_groups() noexcept override;
  void leave_groups() noexcept override;
  void wait_for_datagram(std::int64_t timeout_ns) noexcept override;

  [[nodiscard]] const UdpSocket& get_control_socket() const noexcept { return *sockets_.front(); }

 private:
  enum class Membership : std::uint8_t { kJoined, kLeft, kClosed };

  [[nodiscard]] UdpSocket* find_socket(Channel channel) const noexcept;
  [[nodiscard]] bool is_redirected(Channel channel) const noexcept {
    return queue_ != nullptr && channel == redirected_channel_;
  }
  void request_membership(Membership membership) noexcept;
  void apply_membership(Membership membership) noexcept;

  std::vector<std::unique_ptr<UdpSocket>> sockets_;
  std::vector<GroupRoute> routes_;
  Channel redirected_channel_ = Channel::kControl;
  DatagramQueue* queue_ = nullptr;  // Of that channel.
  std::vector<pollfd> poll_requests_;
  std::atomic<Membership> requested_membership_{Membership::kJoined};
  std::jthread membership_thread_;
};

}  // namespace furlong
