#include <gtest/gtest.h>

#include "protocol/receiver/multicast_requester.hpp"
#include "protocol/receiver/peer_requester.hpp"

namespace furlong {
namespace {

class RequesterTest : public testing::Test, public DatagramSink {
 protected:
  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    requested_ranges.push_back(read_unaligned<RequestMessage>(batch.bytes).ranges[0]);
    return batch.bytes.size();
  }

  ClusterConfig config{.stream = "test",
                       .hosts = {{.address = 1, .is_publisher = true, .is_recovery = true}, {.address = 2}}};
  Counters counters{};
  HostContext context{config, 1, *this, counters, 1};
  ServerDirectory servers{context};
  QueueDelayEstimator queue_delay{config.clock_drift_ppm};
  MulticastRequester requester{context, servers, queue_delay};
  std::vector<Range> requested_ranges;
};

TEST_F(RequesterTest, RequestsUpdatesAgainThatWereDroppedAfterTheirRepair) {
  RangeSet held(16);
  const auto poll_at = [&](std::int64_t now_ns) {
    Transfer transfer{
        {{.type = MessageType::kRepairRequest, .epoch = {1, 1}}}, held, {10, 30}, kTypicalPackedUpdateSize};
    requester.poll(transfer, now_ns);
  };
  poll_at(0);
  held.add({10, 30});
  poll_at(kMillisecondNs);
  held.remove({20, 30});
  poll_at(2 * kMillisecondNs);
  EXPECT_EQ(requested_ranges, (std::vector<Range>{{10, 30}, {20, 30}}));
}

TEST_F(RequesterTest, EndsTheSearchForARefusedUpdateAmongPeersThatAllWaitForIt) {
  config.transport = TransportKind::kUnicast;
  config.hosts.push_back({.address = 3, .is_publisher = true, .is_recovery = true});
  config.hosts.push_back({.address = 4});
  ++config.host_list_version;
  servers.update_hosts(context);
  servers.set_root(0, 0);
  PeerRequester peer_requester(context, servers, queue_delay);
  const RangeSet held(16);
  std::int64_t now_ns = 0;
  for (; now_ns < kSecondNs && !peer_requester.is_unavailable(10, now_ns); now_ns += kMillisecondNs) {
    Transfer transfer{
        {{.type = MessageType::kRepairRequest, .epoch = {1, 1}}}, held, {10, 30}, kTypicalPackedUpdateSize, 30};
    peer_requester.poll(transfer, now_ns);
    const WireHeader header = transfer.message.header;
    peer_requester.on_status(
        0, {.header = header, .unavailable_sequence = 10, .reason = StatusReason::kRepairUnavailable}, now_ns);
    for (const std::uint32_t index : {2, 3})
      peer_requester.on_status(index, {.header = header, .next_sequence = 10, .reason = StatusReason::kPending},
                               now_ns);
  }
  EXPECT_LT(now_ns, 150 * kMillisecondNs);
}

TEST_F(RequesterTest, RepeatsALostRequestWhileItsServerAnswersLaterOnes) {
  config.transport = TransportKind::kUnicast;
  PeerRequester peer_requester(context, servers, queue_delay);
  RangeSet held(16);
  for (std::uint64_t end = 11; end < 60; ++end) {
    const auto now_ns = static_cast<std::int64_t>(end) * 120 * kMicrosecondNs;
    Transfer transfer{
        {{.type = MessageType::kRepairRequest, .epoch = {1, 1}}}, held, {10, end}, kTypicalPackedUpdateSize, end};
    peer_requester.poll(transfer, now_ns);
    held.add({11, end});
    if (end > 11) peer_requester.on_items(0, {end - 1, end}, true, now_ns + 50 * kMicrosecondNs);
  }
  EXPECT_GT(std::ranges::count(requested_ranges, 10, &Range::begin), 1);
}

}  // namespace
}  // namespace furlong
