#pragma once

#include <memory>
#include <thread>

#include "node/host_list_reloader.hpp"
#include "node/stream_follower.hpp"
#include "protocol/delivery/sender_loop.hpp"
#include "transport/udp/udp_transport.hpp"

namespace furlong {

// Runs a publisher's Sender, or its StreamFollower. The destructor first sends what is committed, for at most a second.
class SenderThread {
 public:
  // `publisher_context` is the publishing thread's. Throws std::runtime_error.
  SenderThread(const HostContext& publisher_context, const HostListReloader& reloader, const SegmentView& view,
               StreamFollower& follower);

  [[nodiscard]] const UdpSocket& get_socket() const noexcept { return transport_->get_control_socket(); }
  void follow_interfaces() noexcept { transport_->follow_interfaces(); }

 private:
  void run_sender(const std::stop_token& stop_token) noexcept;
  void send_remainder() noexcept;

  const HostListReloader& reloader_;
  StreamFollower& follower_;
  ClusterConfig config_;
  std::unique_ptr<UdpTransport> transport_;
  HostClock clock_;
  HostContext context_;
  alignas(128) Sender sender_;  // Shares no cache line with the publishing thread's state.
  SenderLoop loop_;
  std::jthread thread_;
};

}  // namespace furlong
