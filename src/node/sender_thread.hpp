#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "node/host_list_reloader.hpp"
#include "node/racing_inputs.hpp"
#include "node/stream_follower.hpp"
#include "protocol/delivery/sender_loop.hpp"
#include "transport/udp/udp_transport.hpp"

namespace furlong {

// Runs a publisher's Senders, or its StreamFollower. With has_mirror_thread, the mirror group has a second one, and
// the two also read the RacingInputs. The destructor first sends what is committed, for at most a second.
class SenderThread {
 public:
  // `publisher_context` is the publishing thread's. racing_inputs may be null. Throws std::runtime_error.
  SenderThread(const HostContext& publisher_context, const HostListReloader& reloader, const SegmentView& view,
               StreamFollower& follower, RacingInputs* racing_inputs);

  [[nodiscard]] const UdpSocket& get_socket() const noexcept { return transport_->get_control_socket(); }
  void follow_interfaces() noexcept { transport_->follow_interfaces(); }
  // Sender::get_ring_position after its last pass. Any thread may call it.
  [[nodiscard]] std::uint64_t load_ring_position() const noexcept {
    return live_.ring_position.load(std::memory_order_relaxed);
  }

 private:
  // One live path's state, which one thread uses. It shares no cache line with another thread's.
  struct alignas(128) Path {
    Path(const HostContext& publisher_context, DatagramSink& transport, const SegmentView& view, std::size_t path_index,
         PathRace* race);

    ClusterConfig config;
    HostContext context;
    Sender sender;
    std::atomic<std::uint64_t> ring_position = UINT64_MAX;
  };

  void run_sender(const std::stop_token& stop_token) noexcept;
  void run_mirror(const std::stop_token& stop_token) noexcept;

  const HostListReloader& reloader_;
  StreamFollower& follower_;
  RacingInputs* racing_inputs_;
  std::unique_ptr<UdpTransport> transport_;
  HostClock clock_;
  PathRace race_;
  Path live_;
  std::unique_ptr<Path> mirror_;  // Null without a mirror group.
  Path* inline_mirror_;           // mirror_, unless it has its own thread.
  SenderLoop loop_;
  std::jthread mirror_thread_;
  std::jthread thread_;
};

}  // namespace furlong
