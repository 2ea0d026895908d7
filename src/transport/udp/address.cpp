#include "transport/udp/address.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>
#include <set>
#include <sstream>
#include <system_error>
#include <tuple>
#include <vector>

#include "os/mapping.hpp"

namespace furlong {
namespace {

std::uint32_t get_ipv4_address(const sockaddr* address) {
  sockaddr_in copy{};
  std::memcpy(&copy, address, sizeof copy);
  return to_endpoint(copy).address;
}

NetworkInterface describe_interface(const ifaddrs& entry, std::uint32_t address) {
  NetworkInterface interface { .address = address };
  interface.name = entry.ifa_name;
  interface.index = static_cast<int>(if_nametoindex(entry.ifa_name));
  interface.is_up = (entry.ifa_flags & IFF_UP) != 0;
  interface.is_loopback = (entry.ifa_flags & IFF_LOOPBACK) != 0;

  ifreq request{};
  interface.name.copy(request.ifr_name, IFNAMSIZ - 1);
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const int error = descriptor < 0 || ioctl(descriptor, SIOCGIFMTU, &request) != 0 ? errno : 0;
  if (descriptor >= 0) close(descriptor);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot read the MTU of interface=" + interface.name);
  }
  interface.mtu = static_cast<std::uint32_t>(request.ifr_mtu);
  return interface;
}

std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list_addresses() {
  ifaddrs* first_entry = nullptr;
  if (getifaddrs(&first_entry) != 0) throw std::system_error(errno, std::generic_category(), "getifaddrs failed");
  return {first_entry, freeifaddrs};
}

}  // namespace

std::string format_address(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24U, address >> 16U & 0xFFU, address >> 8U & 0xFFU, address & 0xFFU);
}

std::string format_endpoint(const Endpoint& endpoint) {
  return fmt::format("{}:{}", format_address(endpoint.address), endpoint.port);
}

std::optional<NetworkInterface> find_interface(std::uint32_t address) {
  const auto entries = list_addresses();
  const ifaddrs* best_entry = nullptr;
  std::tuple<bool, bool, bool> best_rank;
  for (const ifaddrs* entry = entries.get(); entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    const bool is_loopback = (entry->ifa_flags & IFF_LOOPBACK) != 0;
    const std::uint32_t differing_bits = get_ipv4_address(entry->ifa_addr) ^ address;
    if ((differing_bits & (is_loopback ? get_ipv4_address(entry->ifa_netmask) : ~0U)) != 0) continue;
    // A dummy interface, like loopback, holds service addresses, and has no IFF_MULTICAST.
    const std::tuple rank(!is_loopback, (entry->ifa_flags & IFF_MULTICAST) != 0, (entry->ifa_flags & IFF_RUNNING) != 0);
    if (best_entry != nullptr && rank <= best_rank) continue;
    best_entry = entry;
    best_rank = rank;
  }
  if (best_entry == nullptr) return std::nullopt;
  return describe_interface(*best_entry, address);
}

std::vector<std::uint32_t> list_local_addresses() {
  const auto entries = list_addresses();
  std::set<std::uint32_t> addresses;
  for (const ifaddrs* entry = entries.get(); entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET)
      addresses.insert(get_ipv4_address(entry->ifa_addr));
  }
  return {addresses.begin(), addresses.end()};
}

std::optional<std::uint32_t> find_interface_address(const std::string& name) {
  const unsigned index = if_nametoindex(name.c_str());
  const auto entries = list_addresses();
  for (const ifaddrs* entry = entries.get(); entry != nullptr && index != 0; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    if (if_nametoindex(entry->ifa_name) == index) return get_ipv4_address(entry->ifa_addr);
  }
  return std::nullopt;
}

bool is_interface_running(const NetworkInterface& interface) noexcept {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  interface.name.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(descriptor.get(), SIOCGIFINDEX, &request) == 0 && request.ifr_ifindex == interface.index &&
         ioctl(descriptor.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0;
}

bool has_gro_flush_timeout(const std::string& interface_name) {
  std::vector<std::filesystem::path> directories{"/sys/class/net/" + interface_name};
  for (std::size_t index = 0; index < directories.size(); ++index) {
    std::uint64_t timeout_ns = 0;
    if (std::ifstream(directories[index] / "gro_flush_timeout") >> timeout_ns && timeout_ns != 0) return true;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directories[index], error)) {
      if (entry.path().filename().string().starts_with("lower_")) directories.push_back(entry.path());
    }
  }
  return false;
}

std::optional<std::uint32_t> find_path_mtu(std::uint32_t source_address, const Endpoint& destination) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in source = to_socket_address({source_address, 0});
  const sockaddr_in target = to_socket_address(destination);
  std::uint32_t mtu = 0;
  socklen_t length = sizeof mtu;
  // Without IP_MULTICAST_IF, the kernel would not consult the routing table for a group.
  if (!descriptor.is_open() ||
      setsockopt(descriptor.get(), IPPROTO_IP, IP_MULTICAST_IF, &source.sin_addr, sizeof source.sin_addr) != 0 ||
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source) != 0 ||
      connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target) != 0 ||
      getsockopt(descriptor.get(), IPPROTO_IP, IP_MTU, &mtu, &length) != 0) {
    return std::nullopt;
  }
  return mtu;
}

bool has_multicast_route(const NetworkInterface& interface, std::uint32_t group) {
  constexpr std::uint32_t kMulticastMask = 0xF000'0000;
  std::ifstream table("/proc/thread-self/net/route");
  for (std::string row; std::getline(table, row);) {
    std::istringstream fields(row);
    std::string name;
    std::string unused;
    std::uint32_t destination = 0;
    std::uint32_t mask = 0;
    fields >> name >> std::hex >> destination >> unused >> unused >> unused >> unused >> unused >> mask;
    if (name == interface.name && ntohl(mask) >= kMulticastMask && (htonl(group) & mask) == destination) return true;
  }
  return false;
}

}  // namespace furlong
