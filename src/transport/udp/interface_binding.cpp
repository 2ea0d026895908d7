#include "transport/udp/interface_binding.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <stdexcept>
#include <utility>

#include "metrics/path_status.hpp"
#include "os/logger.hpp"
#include "transport/udp/socket_setup.hpp"

namespace furlong {
namespace {

// A lookup lists every address of the machine under the kernel's RTNL lock. In between, two ioctl calls suffice.
constexpr unsigned kFollowCountPerLookup = 10;

std::optional<NetworkInterface> select_interface(const SocketOptions& options) {
  const std::optional<std::uint32_t> address =
      options.interface_name.empty() ? options.host_address : find_interface_address(options.interface_name);
  return address ? find_interface(*address) : std::nullopt;
}

std::string describe_error(const SocketOptions& options, const std::optional<NetworkInterface>& interface) {
  if (!interface && !options.interface_name.empty()) {
    return fmt::format("this machine has no interface={} with an IPv4 address", options.interface_name);
  }
  if (!interface) {
    return fmt::format("no interface of this machine has address={}; correct the host's address or select another host",
                       format_address(options.host_address));
  }
  if (!interface->is_up) {
    return fmt::format("interface={0} with address={1} is down; run `ip link set {0} up`", interface->name,
                       format_address(interface->address));
  }
  if (options.mtu <= interface->mtu) return {};
  return fmt::format("mtu={} exceeds interface_mtu={} of interface={}; lower network.mtu or raise the interface's MTU",
                     options.mtu, interface->mtu, interface->name);
}

}  // namespace

std::string describe_interface_error(const SocketOptions& options) {
  return describe_error(options, select_interface(options));
}

void allow_one_failure(SocketOptions& first, SocketOptions& second) {
  first.is_redundant = describe_interface_error(second).empty();
  second.is_redundant = true;
}

InterfaceBinding::InterfaceBinding(int descriptor, SocketOptions options)
    : descriptor_(descriptor), options_(std::move(options)) {
  const std::optional<NetworkInterface> interface = select_interface(options_);
  std::string error = describe_error(options_, interface);
  if (!error.empty() && !options_.is_redundant) throw std::runtime_error(error);
  configure_socket(descriptor, options_);
  if (options_.local_endpoint.address != 0) bind_address(options_.local_endpoint.address);
  if (interface) attach_interface(*interface);
  report_error(std::move(error));
}

void InterfaceBinding::follow_interface() noexcept {
  const std::scoped_lock lock(mutex_);
  const bool is_lookup_due = ++follow_count_ % kFollowCountPerLookup == 0;
  if (!is_lookup_due && interface_ && error_.empty() && is_interface_running(*interface_)) return;
  try {
    const std::optional<NetworkInterface> interface = select_interface(options_);
    const bool is_silent = options_.path != nullptr && get_state(*options_.path) == PathState::kSilent;
    if (!interface) {
      interface_.reset();
    } else if (!interface_ || interface_->index != interface->index || interface_->address != interface->address) {
      attach_interface(*interface);
      get_logger()->info("interface={} is new, and port={} now uses it", interface->name, options_.local_endpoint.port);
    } else if (is_silent && is_lookup_due) {
      attach_interface(*interface);
    } else {
      update_coalescing(*interface);
    }
    std::string error = describe_error(options_, interface);
    if (error.empty() && interface && !is_interface_running(*interface)) {
      error = fmt::format("interface={} has no carrier; check its cable and its switch port", interface->name);
    }
    report_error(std::move(error));
  } catch (const std::exception& error) {
    report_error(error.what());
  }
}

void InterfaceBinding::set_membership(bool is_member) noexcept {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_member_, is_member) != is_member && is_multicast_address(bound_address_)) renew_membership();
}

void InterfaceBinding::set_source_addresses(std::vector<std::uint32_t> addresses) noexcept {
  const std::scoped_lock lock(mutex_);
  if (addresses == options_.source_addresses) return;
  options_.source_addresses = std::move(addresses);
  renew_membership();
}

void InterfaceBinding::renew_membership() noexcept {
  try {
    if (interface_) attach_interface(NetworkInterface(*interface_));
  } catch (const std::exception& error) {
    report_error(error.what());
  }
}

std::optional<NetworkInterface> InterfaceBinding::get_interface() const {
  const std::scoped_lock lock(mutex_);
  return interface_;
}

// After a failure interface_ is empty, so follow_interface tries again.
void InterfaceBinding::attach_interface(const NetworkInterface& interface) {
  interface_.reset();
  if (options_.local_endpoint.address == 0 && bound_address_ != interface.address) bind_address(interface.address);
  update_coalescing(interface);
  set_multicast_interface(descriptor_, interface);
  if (joined_index_ != 0) leave_group(descriptor_, bound_address_, std::exchange(joined_index_, 0));
  if (is_member_ && is_multicast_address(bound_address_)) {
    joined_index_ = interface.index;
    join_group(descriptor_, options_, interface);
  }
  interface_ = interface;
}

void InterfaceBinding::update_coalescing(const NetworkInterface& interface) {
  if (options_.is_coalescing_delay_allowed) return;
  const bool has_timeout = has_gro_flush_timeout(interface.name);
  set_coalescing(descriptor_, !has_timeout);
  if (!std::exchange(has_flush_timeout_, has_timeout) && has_timeout) {
    get_logger()->info("interface={} has a gro_flush_timeout, so port={} receives without UDP_GRO", interface.name,
                       options_.local_endpoint.port);
  }
}

// A socket binds only once, so for a second address another socket takes over its descriptor.
void InterfaceBinding::bind_address(std::uint32_t address) {
  const Endpoint endpoint{address, options_.local_endpoint.port};
  if (bound_address_ == 0) {
    bind_socket(descriptor_, endpoint);
  } else {
    const FileDescriptor successor = create_udp_socket();
    configure_socket(successor.get(), options_);
    bind_socket(successor.get(), endpoint);
    if (dup3(successor.get(), descriptor_, O_CLOEXEC) < 0) throw_errno("cannot replace a UDP socket");
  }
  bound_address_ = address;
}

void InterfaceBinding::report_error(std::string error) {
  if (options_.path != nullptr) options_.path->has_interface_error.set(error.empty() ? 0 : 1);
  if (error != error_ && !error.empty()) get_logger()->warn("port={}: {}", options_.local_endpoint.port, error);
  error_ = std::move(error);
}

}  // namespace furlong
