#pragma once

#include <array>
#include <memory>
#include <optional>

#include "protocol/sites/gateway.hpp"
#include "protocol/sites/link_selector.hpp"
#include "simulation/transport.hpp"

namespace furlong::simulation {

// What a host's daemons add in a cluster with leases or sites: their own views of the hosts, the state machines that
// change those, and a gateway's thread. The link's ports follow the others. No other host's file lists a host that is
// in a subnet.
class HostViews {
 public:
  static constexpr std::uint8_t kLinkPortOffset = 5;

  [[nodiscard]] static bool is_needed(const ClusterConfig& cluster);

  HostViews(const ClusterConfig& cluster, std::uint32_t index, Network& network, const TimeSource& clock,
            Counters& counters);

  [[nodiscard]] bool is_remote_gateway() const { return writer_.config.is_link(); }
  // Of the thread that sends from control_port.
  [[nodiscard]] const ClusterConfig& get_config(Port control_port) { return select_process(control_port).config; }
  [[nodiscard]] ControlObserver* get_observer(Port control_port);
  // The port in the network, relative to base_port.
  [[nodiscard]] Port convert_port(Port port, Port control_port) const;

  // `receiver` is null on a publisher's host.
  void start_writer(const HostContext& context, Receiver* receiver, const SegmentView& view);
  void start_server(const HostContext& context);
  void crash_writer();
  void crash_server();
  // Between two passes of the threads.
  void update_hosts();
  void deliver(const Packet& packet);
  void step_gateway();

 private:
  struct Process {
    ClusterConfig config;
    std::unique_ptr<ControlObserver> observer;
    std::optional<std::vector<Member>> new_members;
  };

  [[nodiscard]] Process& select_process(Port control_port) {
    return control_port == Port::kRecovery && host_.is_recovery ? server_ : writer_;
  }
  [[nodiscard]] static LeaseTable::OnChange make_callback(Process& process) {
    return [&process](std::vector<Member> members) { process.new_members = std::move(members); };
  }

  ClusterConfig cluster_;
  HostConfig host_;
  std::uint32_t index_;
  Network& network_;
  const TimeSource& clock_;
  Counters& counters_;
  Process writer_;
  Process server_;
  Receiver* receiver_ = nullptr;
  std::unique_ptr<GatewayState> gateway_state_;
  std::vector<std::pair<Port, std::unique_ptr<SimulatedTransport>>> gateway_transports_;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace furlong::simulation
