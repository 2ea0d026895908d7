#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "metrics/counters.hpp"
#include "transport/transport.hpp"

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
  // If false, UDP_GRO is off while the interface has a gro_flush_timeout, for which the kernel would hold datagrams.
  bool is_coalescing_delay_allowed = true;
  int receive_buffer_bytes = 0;  // 0 keeps the kernel's default.
  int send_buffer_bytes = 0;
  // For a socket that only receives. If not empty, this interface's current address replaces host_address, and a
  // local_endpoint.address of 0.
  std::string interface_name;
  std::vector<std::uint32_t> source_addresses;  // Of a source-specific group (232.0.0.0/8). Others ignore them.
  // Another path does this socket's job, so the socket opens even if its interface is unusable, and waits for it.
  bool is_redundant = false;
  PathCounters* path = nullptr;  // Gets the interface's state and the outcome of each send. It outlives the socket.
};

}  // namespace furlong
