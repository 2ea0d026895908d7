#include "node/node_context.hpp"

#include <random>

#include "config/config.hpp"

namespace furlong {

HostContext make_host_context(const ClusterConfig& config, const HostConfig& host, DatagramSink& transport,
                              Counters& counters) {
  const auto host_index = static_cast<std::uint32_t>(&find_host(config, host.name) - config.hosts.data());
  return {config, host_index, transport, counters, generate_random_seed()};
}

std::uint64_t generate_random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

}  // namespace furlong
