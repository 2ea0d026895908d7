#pragma once

#include "node/host_sockets.hpp"
#include "protocol/streams/port_multiplexer.hpp"

namespace furlong {

// The unicast sockets on which one role of a daemon serves all of its streams.
struct SharedPorts {
  // Throws std::runtime_error.
  SharedPorts(const ClusterConfig& config, const HostConfig& host, Port control_port)
      : sockets(open_unicast_sockets(config, host, control_port)),
        multiplexer(*sockets.transport, sockets.descriptors.contains(Channel::kLive)) {}

  ChannelSockets sockets;
  PortMultiplexer multiplexer;
};

}  // namespace furlong
