#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "transport/udp/address.hpp"
#include "transport/udp/socket_options.hpp"

namespace furlong {

// Why a socket with `options` cannot use its interface, with the remedy. Empty if it can.
[[nodiscard]] std::string describe_interface_error(const SocketOptions& options);

// Lets either of two sockets that do the same job open without its interface, but not both.
void allow_one_failure(SocketOptions& first, SocketOptions& second);

// Keeps a socket's address, multicast interface and group membership on whichever interface `options` selects now.
// The kernel ties them to an interface's index, which a driver reload or a recreated bond or VLAN changes.
// Any thread may call it while the socket is in use.
class InterfaceBinding {
 public:
  // Configures and binds the new socket `descriptor`. Throws std::runtime_error.
  InterfaceBinding(int descriptor, SocketOptions options);

  // Call it about ten times a second. It also renews the membership once a second while options.path is silent, since
  // a switch may have dropped it. Changes and failures are logged.
  void follow_interface() noexcept;
  // Does nothing for a unicast socket. A failure is logged.
  void set_membership(bool is_member) noexcept;
  // Joins the group again if the addresses differ from SocketOptions::source_addresses. A failure is logged.
  void set_source_addresses(std::vector<std::uint32_t> addresses) noexcept;

  // Empty while no interface matches.
  [[nodiscard]] std::optional<NetworkInterface> get_interface() const;

 private:
  void attach_interface(const NetworkInterface& interface);
  void renew_membership() noexcept;
  void update_coalescing(const NetworkInterface& interface);
  void bind_address(std::uint32_t address);
  void report_error(std::string error);

  int descriptor_;
  mutable std::mutex mutex_;  // Guards the members below.
  SocketOptions options_;
  std::optional<NetworkInterface> interface_;  // The socket is attached to it.
  int joined_index_ = 0;                       // Of the interface of the last join, which may no longer exist.
  std::uint32_t bound_address_ = 0;
  std::string error_;
  unsigned follow_count_ = 0;
  bool is_member_ = true;
  bool has_flush_timeout_ = false;
};

}  // namespace furlong
