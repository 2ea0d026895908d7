#pragma once

#include "os/mapping.hpp"
#include "transport/udp/address.hpp"
#include "transport/udp/socket_options.hpp"

// The system calls that set a socket up. They throw std::runtime_error.
namespace furlong {

// It is non-blocking.
[[nodiscard]] FileDescriptor create_udp_socket();
// Applies the options that do not depend on the interface.
void configure_socket(int descriptor, const SocketOptions& options);
// Sets UDP_GRO where it works.
void set_coalescing(int descriptor, bool is_enabled);
void bind_socket(int descriptor, const Endpoint& endpoint);
// As it was requested, which is half of what the kernel allows to be queued.
[[nodiscard]] std::size_t get_send_buffer_size(int descriptor) noexcept;
[[nodiscard]] Endpoint get_bound_endpoint(int descriptor) noexcept;
// A socket that sends unicast from the same endpoint as `descriptor`, with a buffer of its own, and receives nothing.
[[nodiscard]] FileDescriptor clone_for_sending(int descriptor);

void set_multicast_interface(int descriptor, const NetworkInterface& interface);
// Joins options.local_endpoint.address. If the interface is down, the kernel reports the membership when it comes up.
void join_group(int descriptor, const SocketOptions& options, const NetworkInterface& interface);
// Ends any membership on that interface, which need not exist any more.
void leave_group(int descriptor, std::uint32_t group, int interface_index) noexcept;

}  // namespace furlong
