#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "transport/transport.hpp"

namespace furlong {

// Every address in this header is IPv4, in host byte order.

[[nodiscard]] std::string format_address(std::uint32_t address);
[[nodiscard]] std::string format_endpoint(const Endpoint& endpoint);
[[nodiscard]] constexpr bool is_multicast_address(std::uint32_t address) noexcept { return address >> 28U == 0xEU; }
// Routers forward such a group only to members that name its sources.
[[nodiscard]] constexpr bool is_source_specific_group(std::uint32_t address) noexcept { return address >> 24U == 232U; }

[[nodiscard]] inline sockaddr_in to_socket_address(const Endpoint& endpoint) noexcept {
  return {.sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.address)}};
}
[[nodiscard]] inline Endpoint to_endpoint(const sockaddr_in& address) noexcept {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

struct NetworkInterface {
  std::string name;
  int index = 0;
  std::uint32_t address = 0;  // The one by which it was found.
  std::uint32_t mtu = 0;
  bool is_up = false;
  bool is_loopback = false;
};

// The interface that has `address`, if this machine has it. A loopback interface has every address of its subnet.
// Of several, it prefers one that is not loopback, then one that can multicast, then one with a carrier.
[[nodiscard]] std::optional<NetworkInterface> find_interface(std::uint32_t address);

// Those of all interfaces, in ascending order.
[[nodiscard]] std::vector<std::uint32_t> list_local_addresses();

// The first IPv4 address of the interface with this name or alternative name, if it has one.
[[nodiscard]] std::optional<std::uint32_t> find_interface_address(const std::string& name);

// True if it still exists with the same index, is up and has a carrier.
[[nodiscard]] bool is_interface_running(const NetworkInterface& interface) noexcept;

// True if the interface with this name, or one below it, has a nonzero gro_flush_timeout.
[[nodiscard]] bool has_gro_flush_timeout(const std::string& interface_name);

// The MTU of the kernel's route from `source_address` to `destination`. Empty if there is no route. It sends nothing.
[[nodiscard]] std::optional<std::uint32_t> find_path_mtu(std::uint32_t source_address, const Endpoint& destination);

// Whether the main routing table sends `group` to `interface` by a route of its own, not by the default route. Without
// one, the kernel allocates a route entry for each send and frees them in bursts that stall the sender
// (journal/send-cost.md).
[[nodiscard]] bool has_multicast_route(const NetworkInterface& interface, std::uint32_t group);

}  // namespace furlong
