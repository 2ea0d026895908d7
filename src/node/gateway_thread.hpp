#pragma once

#include <memory>
#include <optional>
#include <thread>

#include "node/writer_host.hpp"
#include "protocol/sites/gateway.hpp"
#include "protocol/sites/link_selector.hpp"

namespace furlong {

// What the receiver of a gateway host adds: a thread for its Gateway, and on a remote site a LinkSelector for the
// writing thread. The thread sleeps between polls, which is little beside the link's delay.
class GatewayThread {
 public:
  // `cluster` has all sites. Throws std::runtime_error.
  GatewayThread(const ClusterConfig& cluster, WriterHost& writer_host, Receiver& receiver);

  // These two are for the writing thread.
  [[nodiscard]] LoopContext get_loop_context() noexcept;
  void follow_reported_epoch() noexcept {
    if (const std::optional<HighestKnown> highest = state_.take_report()) receiver_.relay_report(*highest);
  }
  // On the monitor's thread.
  void follow_interfaces() noexcept;

 private:
  void run_gateway(const std::stop_token& stop_token, std::int64_t idle_sleep_ns) noexcept;

  WriterHost& writer_host_;
  Receiver& receiver_;
  GatewayState state_;
  std::optional<LinkSelector> selector_;
  std::vector<std::unique_ptr<UdpTransport>> transports_;  // In the order of Gateway::Transports.
  HostClock clock_;
  std::unique_ptr<Gateway> gateway_;
  std::jthread thread_;
};

}  // namespace furlong
