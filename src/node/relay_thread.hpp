#pragma once

#include <optional>
#include <thread>

#include "node/host_list_reloader.hpp"
#include "node/host_transport.hpp"
#include "protocol/relay/forwarder.hpp"

namespace furlong {

[[nodiscard]] inline bool is_relay_spinning(const HostConfig& host) noexcept {
  return host.sender_cpu >= 0 && host.idle_strategy == IdleStrategy::kSpin;
}

// Runs a receiver's Forwarder, so that its sends do not delay the host's own readers. It blocks while it has no
// fragment, unless it has a sender_cpu to spin on.
class RelayThread {
 public:
  // `receiver_context` is the writing thread's. With a placement, it uses that one's thread. Throws
  // std::runtime_error.
  RelayThread(const HostContext& receiver_context, const HostListReloader& reloader, StreamPlacement* placement);

  [[nodiscard]] const UdpSocket& get_socket() const noexcept { return transport_.get_control_socket(); }

 private:
  bool poll() noexcept;
  void run_forwarder(const std::stop_token& stop_token) noexcept;

  const HostListReloader& reloader_;
  ClusterConfig config_;
  HostTransport transport_;
  HostContext context_;
  alignas(128) Forwarder forwarder_;  // Shares no cache line with the writing thread's state.
  HostClock clock_;
  std::optional<ScheduledLoop> scheduled_loop_;
  std::jthread thread_;
};

}  // namespace furlong
