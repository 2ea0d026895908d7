// CTest runs these with each accelerator mock preloaded.

#include <gtest/gtest.h>
#include <poll.h>

#include <vector>

#include "transport/udp/udp_socket.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kSenderAddress = 0x7F00'0002;
constexpr std::uint32_t kReceiverAddress = 0x7F00'0003;
constexpr std::uint32_t kGroup = 0xEFFF'4D03;

class AcceleratedSocket : public testing::Test {
 protected:
  std::vector<std::size_t> receive_sizes(std::size_t expected_total_size) {
    std::vector<std::size_t> sizes;
    pollfd request{receiver_.get_descriptor(), POLLIN};
    for (std::size_t total_size = 0; total_size < expected_total_size && poll(&request, 1, 10'000) == 1;) {
      for (const ReceivedBatch& received : receiver_.receive().batches)
        total_size += sizes.emplace_back(received.batch.bytes.size());
    }
    return sizes;
  }

  UdpSocket sender_{{.host_address = kSenderAddress, .local_endpoint = {kSenderAddress, 0}}};
  UdpSocket receiver_{{.host_address = kReceiverAddress,
                       .local_endpoint = {kGroup, 0},
                       .is_own_source_blocked = true,
                       .receive_buffer_bytes = 200'000}};
};

TEST_F(AcceleratedSocket, UsesNoOffload) {
  EXPECT_FALSE(get_offloads().has_segmentation);
  EXPECT_FALSE(get_offloads().has_coalescing);
  EXPECT_FALSE(receiver_.has_spare_receive_buffer());
}

TEST_F(AcceleratedSocket, SendsABatchAsSeparateDatagrams) {
  const std::vector<std::byte> bytes(50 * 1472 + 7);
  ASSERT_EQ(sender_.send(receiver_.get_local_endpoint(), {bytes, 1472}), bytes.size());
  std::vector<std::size_t> expected_sizes(50, 1472);
  expected_sizes.push_back(7);
  EXPECT_EQ(receive_sizes(bytes.size()), expected_sizes);
  EXPECT_EQ(sender_.get_statistics().send_errors.get(), 0);
  EXPECT_EQ(sender_.get_statistics().segmentation_failures.get(), 0);
}

TEST_F(AcceleratedSocket, GetsTheRequestedReceiveBuffer) {
  int reported_bytes = 0;
  socklen_t length = sizeof reported_bytes;
  ASSERT_EQ(getsockopt(receiver_.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &reported_bytes, &length), 0);
  EXPECT_EQ(reported_bytes, 400'000);
}

TEST_F(AcceleratedSocket, IsNeverDrainedWhileADatagramIsQueued) {
  const std::vector<std::byte> bytes(9);
  pollfd request{receiver_.get_descriptor(), POLLIN};
  for (int round_index = 0; round_index < 1000; ++round_index) {
    sender_.send(receiver_.get_local_endpoint(), {bytes, 9});
    ASSERT_EQ(poll(&request, 1, 10'000), 1);
    std::size_t batch_count = 0;
    for (ReceiveResult result{.is_drained = false}; !result.is_drained; batch_count += result.batches.size()) {
      result = receiver_.receive();
    }
    ASSERT_EQ(batch_count, 1) << "round_index=" << round_index;
  }
}

TEST_F(AcceleratedSocket, FiltersOutItsOwnHost) {
  UdpSocket own_sender({.host_address = kReceiverAddress, .local_endpoint = {kReceiverAddress, 0}});
  const std::vector<std::byte> bytes(9);
  own_sender.send(receiver_.get_local_endpoint(), {bytes, 9});
  sender_.send(receiver_.get_local_endpoint(), {std::span(bytes).first(5), 5});
  EXPECT_EQ(receive_sizes(5), std::vector<std::size_t>{5});
}

}  // namespace
}  // namespace furlong
