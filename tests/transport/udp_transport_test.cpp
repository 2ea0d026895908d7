#include "transport/udp/udp_transport.hpp"

#include <gtest/gtest.h>

#include "furlong/clock.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kAddress = 0x7F00'0002;
constexpr std::uint32_t kGroup = 0xEFFF'4D04;

TEST(UdpTransport, ReceivesNothingFromBeforeItJoinedAgain) {
  std::vector<std::unique_ptr<UdpSocket>> sockets(2);
  sockets[0] = std::make_unique<UdpSocket>(SocketOptions{kAddress, {kAddress, 0}});
  sockets[1] = std::make_unique<UdpSocket>(SocketOptions{kAddress, {kGroup, 0}});
  const Endpoint group = sockets[1]->get_local_endpoint();
  UdpTransport transport(std::move(sockets));
  const auto send_datagram = [&](std::size_t size) { transport.send(group, {std::vector<std::byte>(size), size}); };

  transport.leave_groups();
  send_datagram(1);
  EXPECT_TRUE(transport.receive(Channel::kRepair).batches.empty());
  transport.join_groups();
  send_datagram(2);
  transport.wait_for_datagram(10 * kSecondNs);
  transport.leave_groups();
  transport.join_groups();
  send_datagram(3);
  transport.wait_for_datagram(10 * kSecondNs);
  const ReceiveResult result = transport.receive(Channel::kRepair);
  ASSERT_EQ(result.batches.size(), 1);
  EXPECT_EQ(result.batches[0].batch.bytes.size(), 3);
  EXPECT_TRUE(transport.receive(Channel::kLive).is_drained);
}

}  // namespace
}  // namespace furlong
