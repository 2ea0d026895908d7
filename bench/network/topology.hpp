#pragma once

#include <cstdint>
#include <string>

namespace furlong::bench {

struct TopologyOptions {
  std::string link = "bridge";  // "bridge", "macvlan", or "veth" (one pair, so two hosts).
  bool has_bridge_netfilter = false;
  bool has_igmp_snooping = false;
  bool lacks_multicast_route = false;
  std::string host_command;  // A shell command to run in each host, whose interface is eth0.
};

// Emulated hosts in network namespaces, at MTU 1500. They last as long as their sockets.
class Topology {
 public:
  // Moves the process, which must have one thread, into new user and network namespaces.
  explicit Topology(TopologyOptions options);

  // Moves the calling thread into a new host and returns that host's address.
  std::uint32_t enter_new_host();

 private:
  TopologyOptions options_;
  int switch_namespace_ = -1;
  std::uint32_t host_count_ = 0;
};

}  // namespace furlong::bench
