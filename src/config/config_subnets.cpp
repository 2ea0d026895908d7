#include "config/config_subnets.hpp"

#include <arpa/inet.h>

#include <charconv>

#include "transport/udp/address.hpp"

namespace furlong {
namespace {

constexpr unsigned kMinPrefixLength = 8;

std::optional<Subnet> parse_subnet(const std::string& text) {
  const std::size_t slash = text.find('/');
  in_addr address{};
  if (slash == std::string::npos || inet_pton(AF_INET, text.substr(0, slash).c_str(), &address) != 1)
    return std::nullopt;
  unsigned length = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data() + slash + 1, end, length).ptr != end || length < kMinPrefixLength || length > 32)
    return std::nullopt;
  const Subnet subnet{ntohl(address.s_addr), ~0U << (32 - length)};
  const bool is_unicast = subnet.address >> 24U != 0 && subnet.address >> 28U < 0xEU;
  return is_unicast ? std::optional(subnet) : std::nullopt;
}

}  // namespace

bool read_subnet(ConfigTable& table, ClusterConfig& cluster, HostConfig& host) {
  std::string text;
  table.read_string("subnet", text);
  std::optional<Subnet> subnet = parse_subnet(text);
  if (!subnet)
    table.reject_value("subnet", R"(expected an IPv4 subnet with a prefix of 8 to 32 bits, such as "10.1.0.0/16")");
  if (!subnet->contains(subnet->address)) {
    table.reject_value("subnet", fmt::format("the address has bits beyond the prefix; expected {}",
                                             format_address(subnet->address & subnet->mask)));
  }
  for (const char* const key : {"address", "mirror_address"}) {
    if (table.has_key(key)) table.reject_value(key, "a table with a subnet has no address");
  }
  if (host.is_recovery) table.reject_value("roles", "only plain hosts can join; list this one with its address");
  for (const Subnet& other : cluster.subnets) {
    if (other.contains(subnet->address) || subnet->contains(other.address))
      table.reject_value("subnet", fmt::format("overlaps the subnet at {}", format_address(other.address)));
  }
  subnet->site = host.site;
  cluster.subnets.push_back(*subnet);

  std::vector<std::uint32_t> addresses = list_local_addresses();
  const auto is_listed = [&](std::uint32_t address) {
    return std::ranges::count(cluster.hosts, address, &HostConfig::address) != 0;
  };
  if (std::ranges::any_of(addresses, is_listed)) return false;
  std::erase_if(addresses, [&](std::uint32_t address) { return !subnet->contains(address); });
  if (addresses.size() != 1) return false;
  host.address = addresses.front();
  return true;
}

}  // namespace furlong
