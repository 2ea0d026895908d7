#pragma once

#include <memory>
#include <thread>

#include "node/host_list_reloader.hpp"
#include "protocol/relay/forwarder.hpp"
#include "transport/udp/udp_transport.hpp"

namespace furlong {

// Runs a receiver's Forwarder, so that its sends do not delay the host's own readers. It blocks while it has no
// fragment, unless it has a sender_cpu to spin on.
class RelayThread {
 public:
  // `receiver_context` is the writing thread's. Throws std::runtime_error.
  RelayThread(const HostContext& receiver_context, const HostListReloader& reloader);

  [[nodiscard]] const UdpSocket& get_socket() const noexcept { return transport_->get_control_socket(); }

 private:
  void run_forwarder(const std::stop_token& stop_token) noexcept;

  const HostListReloader& reloader_;
  ClusterConfig config_;
  std::unique_ptr<UdpTransport> transport_;
  HostContext context_;
  alignas(128) Forwarder forwarder_;  // Shares no cache line with the writing thread's state.
  std::jthread thread_;
};

}  // namespace furlong
