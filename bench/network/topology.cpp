#include "topology.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <stdexcept>
#include <system_error>

#include "transport/udp/address.hpp"

namespace furlong::bench {
namespace {

constexpr std::uint32_t kSubnet = 0x0AC9'0000;  // 10.201.0.0/16

void check_call(int result, const char* description) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), description);
}

void run_shell(const std::string& command) {
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe,bugprone-command-processor)
  if (std::system(("PATH=$PATH:/usr/sbin:/sbin; " + command).c_str()) != 0) {
    throw std::runtime_error("command failed: " + command);
  }
}

// Inherited by `ip`, which names it as /proc/self/fd/N.
int open_current_namespace() {
  const int descriptor = open("/proc/thread-self/ns/net", O_RDONLY);  // NOLINT(android-cloexec-open)
  check_call(descriptor, "cannot open the network namespace");
  return descriptor;
}

}  // namespace

Topology::Topology(TopologyOptions options) : options_(std::move(options)) {
  const std::string user_map = fmt::format("0 {} 1", getuid());
  check_call(unshare(CLONE_NEWUSER | CLONE_NEWNET), "cannot create user and network namespaces");
  std::ofstream("/proc/self/uid_map") << user_map;
  switch_namespace_ = open_current_namespace();
  if (options_.link == "bridge") {
    // The file exists only with the br_netfilter module, without which the hooks are absent too.
    std::ofstream("/proc/sys/net/bridge/bridge-nf-call-iptables") << (options_.has_bridge_netfilter ? 1 : 0);
    run_shell(fmt::format("ip link add switch up type bridge mcast_snooping {:d}", options_.has_igmp_snooping));
  } else if (options_.link == "macvlan") {
    run_shell("ip link add switch up type veth peer name unused && ip link set unused up");
  } else {
    run_shell("ip link add port1 type veth peer name port2");
  }
}

std::uint32_t Topology::enter_new_host() {
  const std::uint32_t host_number = ++host_count_;
  check_call(unshare(CLONE_NEWNET), "cannot create a network namespace");
  const int host_namespace = open_current_namespace();

  check_call(setns(switch_namespace_, CLONE_NEWNET), "cannot enter the switch's namespace");
  const char* command = "ip link set port{0} netns /proc/self/fd/{1} name eth0";
  if (options_.link == "bridge") {
    command = "ip link add port{0} up master switch type veth peer name eth0 netns /proc/self/fd/{1}";
  } else if (options_.link == "macvlan") {
    command = "ip link add link switch name eth0 netns /proc/self/fd/{1} type macvlan mode bridge";
  }
  run_shell(fmt::format(fmt::runtime(command), host_number, host_namespace));

  check_call(setns(host_namespace, CLONE_NEWNET), "cannot enter the host's namespace");
  close(host_namespace);
  run_shell(fmt::format("ip address add {}/16 dev eth0 && ip link set eth0 up", format_address(kSubnet + host_number)));
  if (!options_.lacks_multicast_route) run_shell("ip route add 224.0.0.0/4 dev eth0");
  if (!options_.host_command.empty()) run_shell(options_.host_command);
  return kSubnet + host_number;
}

}  // namespace furlong::bench
