#include "transport/udp/udp_socket.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <fstream>
#include <functional>
#include <sstream>
#include <vector>

#include "furlong/clock.hpp"

namespace {
int injected_errno = 0;  // Unless 0, sendmsg fails with it.
}  // namespace

// The linker's --wrap=sendmsg option dictates these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" ssize_t __real_sendmsg(int descriptor, const msghdr* message, int flags);
extern "C" ssize_t __wrap_sendmsg(int descriptor, const msghdr* message, int flags) {
  if (injected_errno == 0) return __real_sendmsg(descriptor, message, flags);
  errno = injected_errno;
  return -1;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace furlong {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Datagram = std::vector<std::byte>;

constexpr std::uint32_t kLoopbackA = 0x7F00'0001;
constexpr std::uint32_t kLoopbackB = 0x7F00'0002;
constexpr std::uint32_t kLoopbackC = 0x7F00'0003;
constexpr std::uint32_t kVethA = 0x0AC9'0001;  // 10.201.0.1
constexpr std::uint32_t kVethB = 0x0AC9'0002;  // The other end of kVethA's pair.
constexpr std::uint32_t kGroup = 0xEFFF'4D01;
constexpr std::uint32_t kOtherGroup = 0xEFFF'4D02;
constexpr int kTimeoutMs = 10'000;

SocketOptions make_options(std::uint32_t host_address, Endpoint local_endpoint = {}) {
  if (local_endpoint.address == 0) local_endpoint.address = host_address;
  return {.host_address = host_address, .local_endpoint = local_endpoint, .receive_buffer_bytes = 200'000};
}

Datagram make_bytes(std::size_t size, std::size_t seed = 0) {
  Datagram bytes(size);
  for (std::size_t index = 0; index < size; ++index) bytes[index] = static_cast<std::byte>((index + seed) % 251);
  return bytes;
}

std::vector<Datagram> split_batch(const DatagramBatch& batch) {
  std::vector<Datagram> datagrams;
  for (auto rest = batch.bytes; !rest.empty(); rest = rest.subspan(datagrams.back().size())) {
    const auto datagram = rest.first(std::min(rest.size(), batch.datagram_size));
    datagrams.emplace_back(datagram.begin(), datagram.end());
  }
  return datagrams;
}

void send_datagram(UdpSocket& socket, const Endpoint& destination, const Datagram& datagram) {
  EXPECT_EQ(socket.send(destination, {datagram, datagram.size()}), datagram.size());
}

bool wait_until_readable(const UdpSocket& socket) {
  pollfd request{socket.get_descriptor(), POLLIN};
  return poll(&request, 1, kTimeoutMs) == 1;
}

std::vector<Datagram> receive_datagrams(UdpSocket& socket, std::size_t expected_count, const UdpSocket& sender) {
  std::vector<Datagram> datagrams;
  while (datagrams.size() < expected_count && wait_until_readable(socket)) {
    for (const auto& [batch, source] : socket.receive().batches) {
      EXPECT_EQ(source, sender.get_local_endpoint());
      for (auto& datagram : split_batch(batch)) datagrams.push_back(std::move(datagram));
    }
  }
  return datagrams;
}

void run_shell(const std::string& command) {
  // NOLINTNEXTLINE(bugprone-command-processor): the commands are this file's literals.
  ASSERT_EQ(std::system(("PATH=$PATH:/usr/sbin:/sbin; " + command).c_str()), 0) << command;
}

// Runs `body` in a child process with its own user and network namespaces, which hold the pair veth-a and veth-b.
void run_in_namespace(const std::function<void()>& body) {
  constexpr int kSkippedStatus = 77;
  const std::string user_map = fmt::format("0 {} 1", getuid());
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child == 0) {
    if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) _exit(kSkippedStatus);
    if (!(std::ofstream("/proc/self/uid_map") << user_map << std::flush)) _exit(kSkippedStatus);
    run_shell(
        "ip link set lo up && ip link add veth-a type veth peer name veth-b && for end in a:1 b:2; do "
        "name=veth-${end%:*} && ip address add 10.201.0.${end#*:}/24 dev $name && ip link set $name up && "
        "echo 1 > /proc/sys/net/ipv4/conf/$name/accept_local && echo 0 > /proc/sys/net/ipv4/conf/$name/rp_filter; "
        "done && echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter && "
        "while ip -brief link show type veth | grep -qv ' UP '; do sleep 0.01; done");
    EXPECT_NO_THROW(body());
    std::fflush(nullptr);
    _exit(::testing::Test::HasFailure() ? 1 : 0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  if (WIFEXITED(status) && WEXITSTATUS(status) == kSkippedStatus) GTEST_SKIP() << "user namespaces are unavailable";
  EXPECT_EQ(status, 0);
}

TEST(UdpSocket, ReceiveBufferHasSpareRoomUntilItIsHalfFull) {
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket receiver(make_options(kLoopbackB));  // The kernel doubles its 200,000 bytes.
  const Datagram datagram = make_bytes(1400);
  std::size_t datagram_count = 0;
  for (; datagram_count < 1000 && receiver.has_spare_receive_buffer(); ++datagram_count) {
    send_datagram(sender, receiver.get_local_endpoint(), datagram);
  }
  EXPECT_GT(datagram_count, 40U);
  EXPECT_EQ(receive_datagrams(receiver, datagram_count, sender).size(), datagram_count);
  EXPECT_TRUE(receiver.has_spare_receive_buffer());
}

TEST(UdpSocket, PreservesDatagramBoundariesAtAndBeyondTheSegmentationLimits) {
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket receiver(make_options(kLoopbackB));
  const std::vector<std::pair<std::size_t, std::size_t>> sizes = {
      {1472, 1},       {1472, 1472},         {1472, 1473},     {1472, 44 * 1472}, {1472, 45 * 1472 + 1},
      {100, 64 * 100}, {100, 200 * 100 + 7}, {8972, 9 * 8972}, {65'507, 65'507}};
  for (const auto& [datagram_size, total_size] : sizes) {
    const Datagram bytes = make_bytes(total_size);
    const auto expected = split_batch({bytes, datagram_size});
    ASSERT_EQ(sender.send(receiver.get_local_endpoint(), {bytes, datagram_size}), total_size);
    EXPECT_EQ(receive_datagrams(receiver, expected.size(), sender), expected) << "total_size=" << total_size;
  }
  EXPECT_EQ(sender.get_statistics().send_errors.get(), 0);
}

TEST(UdpSocket, ReportsDrainedOnlyWhenTheQueueIsEmpty) {
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket receiver(make_options(kLoopbackB));
  EXPECT_TRUE(receiver.receive().is_drained);
  constexpr std::size_t kDatagramCount = 2 * UdpSocket::kMaxBatchesPerReceive + 5;
  for (std::size_t index = 0; index < kDatagramCount; ++index) {
    send_datagram(sender, receiver.get_local_endpoint(), make_bytes(10));
  }
  std::size_t batch_count = 0;
  for (bool is_drained = false; !is_drained;) {
    const ReceiveResult result = receiver.receive();
    batch_count += result.batches.size();
    is_drained = result.is_drained;
  }
  EXPECT_EQ(batch_count, kDatagramCount);
}

TEST(UdpSocket, TakesNoPageFaultForEachDatagramOfItsFirstBacklog) {
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  GTEST_SKIP() << "the sanitizer's shadow memory has page faults of its own";
#endif
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket receiver(make_options(kLoopbackB));
  for (int index = 0; index < 8; ++index) send_datagram(sender, receiver.get_local_endpoint(), make_bytes(30'000));
  rusage before{};
  rusage after{};
  getrusage(RUSAGE_THREAD, &before);
  while (!receiver.receive().is_drained) {
  }
  getrusage(RUSAGE_THREAD, &after);
  EXPECT_LT(after.ru_minflt - before.ru_minflt, 8);
}

TEST(UdpSocket, DiscardsAndCountsAnEmptyDatagram) {
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket receiver(make_options(kLoopbackB));
  const sockaddr_in address = to_socket_address(receiver.get_local_endpoint());
  ASSERT_EQ(sendto(sender.get_descriptor(), "", 0, 0, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  send_datagram(sender, receiver.get_local_endpoint(), make_bytes(5));
  EXPECT_THAT(receive_datagrams(receiver, 1, sender), ElementsAre(make_bytes(5)));
  EXPECT_EQ(receiver.get_statistics().datagrams_discarded.get(), 1);
}

TEST(UdpSocket, DeliversMulticastOnceToEachLoopbackHost) {
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket first(make_options(kLoopbackB, {kGroup, 0}));
  UdpSocket second(make_options(kLoopbackC, first.get_local_endpoint()));
  const Datagram bytes = make_bytes(5000);
  ASSERT_EQ(sender.send(first.get_local_endpoint(), {bytes, 1472}), bytes.size());
  for (UdpSocket* receiver : {&first, &second}) {
    EXPECT_EQ(receive_datagrams(*receiver, 4, sender), split_batch({bytes, 1472}));
    EXPECT_TRUE(receiver->receive().batches.empty());
  }
}

TEST(UdpSocket, SeparatesTwoGroupsAndUnicastOnOnePort) {
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket first(make_options(kLoopbackB, {kGroup, 0}));
  const std::uint16_t port = first.get_local_endpoint().port;
  UdpSocket second(make_options(kLoopbackB, {kOtherGroup, port}));
  UdpSocket third(make_options(kLoopbackB, {kLoopbackB, port}));
  const std::array receivers = {&first, &second, &third};
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    send_datagram(sender, receivers[index]->get_local_endpoint(), make_bytes(8, index));
  }
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    EXPECT_THAT(receive_datagrams(*receivers[index], 1, sender), ElementsAre(make_bytes(8, index)));
  }
}

TEST(UdpSocket, BlocksItsOwnHostAsASourceWithoutAffectingOtherHosts) {
  UdpSocket own_sender(make_options(kLoopbackA));
  UdpSocket other_sender(make_options(kLoopbackB));
  UdpSocket other_receiver(make_options(kLoopbackC, {kGroup, 0}));
  SocketOptions options = make_options(kLoopbackA, other_receiver.get_local_endpoint());
  options.is_own_source_blocked = true;
  UdpSocket own_receiver(options);
  send_datagram(own_sender, options.local_endpoint, make_bytes(8, 1));
  EXPECT_THAT(receive_datagrams(other_receiver, 1, own_sender), ElementsAre(make_bytes(8, 1)));
  send_datagram(other_sender, options.local_endpoint, make_bytes(8, 2));
  EXPECT_THAT(receive_datagrams(own_receiver, 1, other_sender), ElementsAre(make_bytes(8, 2)));
}

TEST(MulticastRoute, IsFoundOnlyOnTheInterfaceAndNotAsTheDefaultRoute) {
  run_in_namespace([] {
    const NetworkInterface interface = find_interface(kVethA).value_or(NetworkInterface{});
    run_shell("ip route add default dev veth-a && ip route add 224.0.0.0/4 dev veth-b");
    EXPECT_FALSE(has_multicast_route(interface, kGroup));
    run_shell("ip route add 239.255.77.1/32 dev veth-a");
    EXPECT_TRUE(has_multicast_route(interface, kGroup));
    EXPECT_FALSE(has_multicast_route(interface, kOtherGroup));
  });
}

TEST(UdpSocket, RefusesAUnicastPortInUse) {
  const UdpSocket first(make_options(kLoopbackB));
  EXPECT_THAT([&] { UdpSocket(make_options(kLoopbackB, first.get_local_endpoint())); },
              ThrowsMessage<std::runtime_error>(HasSubstr(format_endpoint(first.get_local_endpoint()))));
}

TEST(UdpSocket, RefusesAnAddressOfAnotherMachine) {
  run_in_namespace([] {
    EXPECT_THAT([] { UdpSocket(make_options(0x0AC9'0009)); },
                ThrowsMessage<std::runtime_error>(HasSubstr("no interface of this machine has address=10.201.0.9")));
  });
}

TEST(UdpSocket, RefusesAnMtuAboveTheInterfaceMtu) {
  run_in_namespace([] {
    SocketOptions options = make_options(kVethA);
    options.mtu = 1500;
    EXPECT_NO_THROW(UdpSocket{options});
    options.mtu = 1501;
    EXPECT_THAT([&] { UdpSocket{options}; }, ThrowsMessage<std::runtime_error>(
                                                 HasSubstr("mtu=1501 exceeds interface_mtu=1500 of interface=veth-a")));
  });
}

TEST(UdpSocket, CountsAnOversizedDatagramAsLostInsteadOfFragmenting) {
  run_in_namespace([] {
    UdpSocket sender(make_options(kVethA));
    UdpSocket receiver(make_options(kVethB, {kGroup, 0}));
    send_datagram(sender, receiver.get_local_endpoint(), make_bytes(1473));
    send_datagram(sender, receiver.get_local_endpoint(), make_bytes(1472));
    EXPECT_THAT(receive_datagrams(receiver, 1, sender), ElementsAre(make_bytes(1472)));
    EXPECT_EQ(sender.get_statistics().send_errors.get(), 1);
    EXPECT_EQ(sender.get_statistics().last_send_errno.get(), EMSGSIZE);
  });
}

TEST(UdpSocket, LogsAClampedBufferWithBothSizesAndTheSysctl) {
  int limit_bytes = 0;
  std::ifstream("/proc/sys/net/core/rmem_max") >> limit_bytes;
  if (limit_bytes == 0 || limit_bytes > (1 << 29)) GTEST_SKIP() << "net.core.rmem_max=" << limit_bytes;
  run_in_namespace([&] {  // SO_RCVBUFFORCE fails in a user namespace, even for root.
    std::ostringstream log;
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
    SocketOptions options = make_options(kLoopbackB);
    options.receive_buffer_bytes = limit_bytes;
    const UdpSocket unclamped(options);
    EXPECT_EQ(log.str(), "");
    options.receive_buffer_bytes = limit_bytes + 1;
    UdpSocket receiver(options);
    EXPECT_THAT(log.str(), HasSubstr(fmt::format("requested_bytes={} granted_bytes={}; raise net.core.rmem_max",
                                                 limit_bytes + 1, limit_bytes)));
    UdpSocket sender(make_options(kLoopbackA));
    send_datagram(sender, receiver.get_local_endpoint(), make_bytes(8));
    EXPECT_THAT(receive_datagrams(receiver, 1, sender), ElementsAre(make_bytes(8)));
  });
}

TEST(UdpSocket, SendsAndReceivesMulticastOnlyOnTheHostInterface) {
  run_in_namespace([] {
    UdpSocket veth_receiver(make_options(kVethB, {kGroup, 0}));
    const Endpoint group = veth_receiver.get_local_endpoint();
    UdpSocket loopback_receiver(make_options(kLoopbackB, group));
    UdpSocket veth_sender(make_options(kVethA));
    UdpSocket loopback_sender(make_options(kLoopbackA));
    send_datagram(veth_sender, group, make_bytes(8, 1));
    send_datagram(loopback_sender, group, make_bytes(8, 2));
    EXPECT_THAT(receive_datagrams(veth_receiver, 1, veth_sender), ElementsAre(make_bytes(8, 1)));
    EXPECT_THAT(receive_datagrams(loopback_receiver, 1, loopback_sender), ElementsAre(make_bytes(8, 2)));
  });
}

TEST(UdpSocket, LoopsMulticastBackOnlyWhenAsked) {
  run_in_namespace([] {
    UdpSocket receiver(make_options(kVethA, {kGroup, 0}));
    SocketOptions options = make_options(kVethA);
    UdpSocket looped_sender(options);
    options.is_multicast_looped = false;
    UdpSocket unlooped_sender(options);
    send_datagram(unlooped_sender, receiver.get_local_endpoint(), make_bytes(8, 1));
    send_datagram(looped_sender, receiver.get_local_endpoint(), make_bytes(8, 2));
    EXPECT_THAT(receive_datagrams(receiver, 1, looped_sender), ElementsAre(make_bytes(8, 2)));
  });
}

TEST(UdpSocket, SendsWithTheConfiguredTtlAndDontFragment) {
  run_in_namespace([] {
    const UdpSocket member(make_options(kVethB, {kGroup, 0}));
    const int capture = socket(AF_INET, SOCK_RAW, IPPROTO_UDP);
    SocketOptions options = make_options(kVethA);
    options.multicast_ttl = 7;
    UdpSocket sender(options);
    send_datagram(sender, member.get_local_endpoint(), make_bytes(8));
    ASSERT_TRUE(wait_until_readable(member));
    std::array<std::uint8_t, 20> ip_header{};
    ASSERT_EQ(recv(capture, ip_header.data(), ip_header.size(), MSG_DONTWAIT), ip_header.size());
    EXPECT_EQ(ip_header[6], 0x40);  // Don't fragment.
    EXPECT_EQ(ip_header[8], 7);
  });
}

TEST(UdpSocket, StopsAtADatagramBoundaryWhenTheSendBufferIsFull) {
  run_in_namespace([] {
    run_shell("tc qdisc add dev veth-a root tbf rate 8bit burst 70k limit 100m");
    SocketOptions options = make_options(kVethA);
    options.send_buffer_bytes = 100'000;
    UdpSocket sender(options);
    const Datagram bytes = make_bytes(1000 * 1472);
    const std::size_t consumed_size = sender.send({kGroup, 9}, {bytes, 1472});
    EXPECT_THAT(consumed_size, AllOf(::testing::Gt(0), ::testing::Lt(bytes.size())));
    EXPECT_EQ(consumed_size % 1472, 0);
    EXPECT_EQ(sender.get_statistics().sends_blocked.get(), 1);
    EXPECT_EQ(sender.get_statistics().send_errors.get(), 0);
  });
}

// The sends of this network namespace that the kernel refused for a full buffer.
std::int64_t read_send_buffer_error_count() {
  std::ifstream file("/proc/thread-self/net/snmp");
  std::string line;
  while (std::getline(file, line) && !line.starts_with("Udp:")) continue;
  std::istringstream names(line);
  for (std::string name, value; names >> name && file >> value;) {
    if (name == "SndbufErrors") return std::stoll(value);
  }
  return -1;
}

TEST(UdpSocket, RetriesABlockedDestinationAtMostOnceIn50Microseconds) {
  run_in_namespace([] {
    run_shell("tc qdisc add dev veth-a root tbf rate 8bit burst 70k limit 100m");
    SocketOptions options = make_options(kVethA);
    options.send_buffer_bytes = 100'000;
    UdpSocket sender(options);
    const Datagram bytes = make_bytes(1000 * 1472);
    const std::int64_t start_ns = get_time_ns();
    for (int count = 0; count < 10'000; ++count) ASSERT_LT(sender.send({kGroup, 9}, {bytes, 1472}), bytes.size());
    const std::int64_t max_attempt_count = 1 + (get_time_ns() - start_ns) / (50 * kMicrosecondNs);
    EXPECT_THAT(read_send_buffer_error_count(), ::testing::AllOf(::testing::Gt(0), ::testing::Le(max_attempt_count)));

    run_shell("tc qdisc delete dev veth-a root");
    EXPECT_EQ(sender.send({kGroup, 9}, {std::span(bytes).first(1472), 1472}), 1472);
  });
}

// What waits for an ARP reply counts against the send buffer, for 3 s at a time.
TEST(UdpSocket, KeepsSendingWhileOtherDestinationsAreDead) {
  run_in_namespace([] {
    for (const int send_buffer_bytes : {0, 212'992}) {
      for (const std::size_t size : {144, 44 * 1472}) {
        run_shell("ip neighbour flush all");
        SocketOptions options = make_options(kVethA);
        options.send_buffer_bytes = send_buffer_bytes;
        UdpSocket sender(options);
        UdpSocket receiver(make_options(kVethB));
        const Datagram bytes = make_bytes(size);
        const Datagram datagram = make_bytes(100);
        for (std::uint32_t index = 0; index < 2000; ++index) {
          sender.send({kVethB + 1 + index % 20, 9}, {bytes, 1472});
          send_datagram(sender, receiver.get_local_endpoint(), datagram);
          ASSERT_THAT(receive_datagrams(receiver, 1, sender), ElementsAre(datagram)) << index;
        }
      }
    }
  });
}

TEST(UdpSocket, EachSlowDestinationFillsOnlyItsOwnBuffer) {
  run_in_namespace([] {
    run_shell(
        "for host in 4 5 6 7; do ip neighbour add 10.201.0.$host lladdr 02:00:00:00:00:03 dev veth-a; done && "
        "tc qdisc add dev veth-a root handle 1: htb && "
        "tc class add dev veth-a parent 1: classid 1:1 htb rate 8kbit quantum 1514 && "
        "tc qdisc add dev veth-a parent 1:1 pfifo limit 100000 && "
        "tc filter add dev veth-a parent 1: protocol ip u32 match ip dst 10.201.0.4/30 flowid 1:1");
    SocketOptions options = make_options(kVethA);
    options.send_buffer_bytes = 100'000;
    UdpSocket sender(options);
    UdpSocket receiver(make_options(kVethB));
    UdpSocket member(make_options(kVethB, {kGroup, 0}));
    const Datagram bytes = make_bytes(1000 * 1472);
    for (std::uint32_t address = kVethA + 3; address <= kVethA + 6; ++address)
      EXPECT_LT(sender.send({address, 9}, {bytes, 1472}), bytes.size());
    const Datagram datagram = make_bytes(100);
    for (UdpSocket* const socket : {&receiver, &member}) {
      ASSERT_EQ(sender.send(socket->get_local_endpoint(), {datagram, datagram.size()}), datagram.size());
      EXPECT_THAT(receive_datagrams(*socket, 1, sender), ElementsAre(datagram));
    }
    // The additional sockets take no input, and leave the port exclusive.
    send_datagram(receiver, sender.get_local_endpoint(), datagram);
    EXPECT_THAT(receive_datagrams(sender, 1, receiver), ElementsAre(datagram));
    EXPECT_THROW(UdpSocket(make_options(kVethA, sender.get_local_endpoint())), std::runtime_error);
  });
}

// A route's MTU takes the same code path as one that an ICMP message has left in the cache.
TEST(UdpSocket, SendsFullDatagramsDespiteALowerCachedPathMtu) {
  run_in_namespace([] {
    run_shell("ip route replace local 10.201.0.2 dev veth-b table local mtu 1200");
    ASSERT_EQ(find_path_mtu(kVethA, {kVethB, 9}), 1200);
    UdpSocket sender(make_options(kVethA));
    UdpSocket receiver(make_options(kVethB));
    const Datagram bytes = make_bytes(3 * 1472);
    sender.send(receiver.get_local_endpoint(), {bytes, 1472});
    ASSERT_EQ(sender.get_statistics().send_errors.get(), 0);
    EXPECT_EQ(receive_datagrams(receiver, 3, sender), split_batch({bytes, 1472}));
  });
}

TEST(UdpSocket, JoinsOnTheNetworkInterfaceIfLoopbackHasTheAddressToo) {
  run_in_namespace([] {
    run_shell("ip address add 10.201.0.2/32 dev lo");
    ASSERT_EQ(find_interface(kVethB).value_or(NetworkInterface{}).name, "veth-b");
    UdpSocket sender(make_options(kVethA));
    UdpSocket member(make_options(kVethB, {kGroup, 0}));
    send_datagram(sender, member.get_local_endpoint(), make_bytes(8));
    EXPECT_THAT(receive_datagrams(member, 1, sender), ElementsAre(make_bytes(8)));
  });
}

TEST(UdpSocket, IsUnaffectedByIcmpErrorsOfAnotherDestination) {
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket receiver(make_options(kLoopbackB));
  const Endpoint closed_endpoint = UdpSocket(make_options(kLoopbackC)).get_local_endpoint();
  const Datagram datagram = make_bytes(100);
  send_datagram(sender, closed_endpoint, datagram);
  EXPECT_TRUE(sender.receive().is_drained);
  send_datagram(sender, closed_endpoint, datagram);
  send_datagram(sender, receiver.get_local_endpoint(), datagram);
  EXPECT_THAT(receive_datagrams(receiver, 1, sender), ElementsAre(datagram));
  EXPECT_EQ(sender.get_statistics().send_errors.get(), 0);
}

// UDP_SEGMENT fails with EIO on an IPsec route and, on older kernels, on a device without checksum offload.
// Older kernels refuse 64 full datagrams with EINVAL.
TEST(UdpSocket, SendsSingleDatagramsWhereSegmentationFails) {
  for (const int error : {EIO, EINVAL, EMSGSIZE, EOPNOTSUPP}) {
    UdpSocket sender(make_options(kLoopbackA));
    UdpSocket receiver(make_options(kLoopbackB));
    const Datagram bytes = make_bytes(2500);
    injected_errno = error;
    EXPECT_EQ(sender.send(receiver.get_local_endpoint(), {bytes, 1000}), bytes.size());
    injected_errno = 0;
    ASSERT_EQ(sender.get_statistics().send_errors.get(), 0) << error;
    EXPECT_EQ(receive_datagrams(receiver, 3, sender), split_batch({bytes, 1000}));
  }
}

TEST(UdpSocket, CountsAFailureOfSegmentationAndReturnsToIt) {
  UdpSocket sender(make_options(kLoopbackA));
  UdpSocket receiver(make_options(kLoopbackB));
  const Datagram bytes = make_bytes(2500);
  for (int index = 0; index < 1000; ++index) {
    injected_errno = index == 0 ? EIO : 0;
    sender.send(receiver.get_local_endpoint(), {bytes, 1000});
    ASSERT_EQ(receive_datagrams(receiver, 3, sender).size(), 3);
  }
  EXPECT_EQ(sender.get_statistics().segmentation_failures.get(), 1);
  sender.send(receiver.get_local_endpoint(), {bytes, 1000});
  ASSERT_TRUE(wait_until_readable(receiver));
  EXPECT_EQ(receiver.receive().batches.front().batch.bytes.size(), bytes.size());
}

TEST(UdpSocket, CountsEnobufsAsLoss) {
  UdpSocket sender(make_options(kLoopbackA));
  const UdpSocket receiver(make_options(kLoopbackB));
  const Datagram bytes = make_bytes(2500);
  injected_errno = ENOBUFS;
  EXPECT_EQ(sender.send(receiver.get_local_endpoint(), {bytes, 1000}), bytes.size());
  injected_errno = 0;
  EXPECT_EQ(sender.get_statistics().send_errors.get(), 1);
}

}  // namespace
}  // namespace furlong
