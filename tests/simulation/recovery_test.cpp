#include "simulation/cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using Recovery = ClusterFixture;

TEST_F(Recovery, LossOfOneHostIsRepairedByUnicastWithoutThePublishersHost) {
  const std::uint64_t root_request_count = get_count(kPrimary, Counter::kRequestsReceived);
  const std::uint64_t multicast_size = get_total(Counter::kRepairMulticastBytes);
  lose_live_data(1U << kFirstPlainHost, 2 * kMillisecondNs);
  world_.run_for(2 * kMillisecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
  EXPECT_GE(get_total(Counter::kRepairUnicastBytes), get_total(Counter::kUpdatesMissed) * kTypicalPackedUpdateSize);
  EXPECT_GT(get_total(Counter::kUpdatesMissed), 200U);
  EXPECT_EQ(get_total(Counter::kRepairMulticastBytes), multicast_size);
  EXPECT_EQ(get_count(kPrimary, Counter::kRequestsReceived), root_request_count);
}

TEST_F(Recovery, LossOfAllHostsIsRepairedOnce) {
  const auto get_sent_size = [&] {
    return get_total(Counter::kRepairMulticastBytes) + get_total(Counter::kRepairUnicastBytes) +
           get_total(Counter::kSnapshotBytes);
  };
  const std::uint64_t sent_size = get_sent_size();
  const std::uint64_t root_request_count = get_count(kPrimary, Counter::kRequestsReceived);
  lose_live_data(Impairment::kAll, 2 * kMillisecondNs);
  world_.run_for(3 * kMillisecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
  const std::uint64_t lost_size = get_count(kFirstPlainHost, Counter::kUpdatesMissed) * kTypicalPackedUpdateSize;
  EXPECT_GT(lost_size, 200 * kTypicalPackedUpdateSize);
  EXPECT_LT(get_sent_size() - sent_size, lost_size * 5 / 4);
  EXPECT_LE(get_count(kPrimary, Counter::kRequestsReceived) - root_request_count, kFirstPlainHost - 1);
}

TEST_F(Recovery, HostWithAnUnrepairedHoleIsLiveUntilMaxAgeAndThenStale) {
  world_.network.impair({world_.now_ns + kSecondNs, Impairment::kAll, 1U << kFirstPlainHost, ~kLivePortMask, 100});
  lose_live_data(1U << kFirstPlainHost, 600 * kMicrosecondNs);
  world_.run_for(800 * kMicrosecondNs);  // Still within max_age of the last update received.
  EXPECT_EQ(get_count(kFirstPlainHost, Counter::kLossEvents), 1U);
  EXPECT_EQ(get_status(kFirstPlainHost), Status::kLive);
  world_.run_for(world_.config.max_age_ns - 800 * kMicrosecondNs);
  EXPECT_EQ(get_status(kFirstPlainHost), Status::kStale);
  EXPECT_EQ(get_status(kFirstPlainHost + 1), Status::kLive);
}

TEST_F(Recovery, LossBeyondTheRingEndsInASnapshotEveryTime) {
  for (int round = 0; round < 5; ++round) {
    const std::uint64_t snapshot_count = get_count(kFirstPlainHost, Counter::kSnapshotsInstalled);
    // The first rounds exceed only the servers' rings, and the later ones the host's window too.
    lose_live_data(1U << kFirstPlainHost, (round < 2 ? 10 : 30) * kMillisecondNs, 70);
    EXPECT_LT(wait_until_settled(first_epoch_), 10 * kMillisecondNs);
    EXPECT_EQ(get_count(kFirstPlainHost, Counter::kSnapshotsInstalled), snapshot_count + 1);
  }
}

TEST_F(Recovery, HostsHedgeToTheRootIfTheOtherServersAreDown) {
  const std::uint64_t root_request_count = get_count(kPrimary, Counter::kRequestsReceived);
  for (std::uint32_t index = kStandby; index < kFirstPlainHost; ++index) {
    world_.hosts[index]->crash_server(100 * kSecondNs);
  }
  lose_live_data(~0U << kFirstPlainHost, 4 * kMillisecondNs);
  EXPECT_LT(wait_until_settled(first_epoch_), 5 * kMillisecondNs);
  EXPECT_GT(get_count(kPrimary, Counter::kRequestsReceived), root_request_count);
}

TEST_F(Recovery, HostsStayLiveWithoutAnyServerWhileNothingIsLost) {
  for (std::uint32_t index = 0; index < kFirstPlainHost; ++index) world_.hosts[index]->crash_server(100 * kSecondNs);
  world_.run_for(20 * kSecondNs);  // Without the publisher's own answers, drift would use up max_age in 15 s.
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

// Plays a host that repeats one request, over and over.
class RepeatedRequests : public ClusterFixture {
 protected:
  static constexpr std::uint32_t kRequester = kHostCount - 1;

  void SetUp() override {
    ClusterFixture::SetUp();
    world_.network.on_delivery = [this](const Packet& packet) {
      if (packet.host_index != kRequester || packet.port != Port::kWriter) return;
      received_size_ += packet.bytes->size();
      const auto type = read_unaligned<WireHeader>(*packet.bytes).type;
      if (type == MessageType::kStatus)
        cookies_[packet.source.address] = decode_fixed_part<StatusMessage>(*packet.bytes).cookie;
    };
    world_.run_for(300 * kMillisecondNs);
  }

  void send_requests(bool has_cookie) {
    for (std::uint32_t index = kStandby; index < kFirstPlainHost; ++index) {
      const std::uint64_t end = get_count(index, Counter::kSequence);
      RequestMessage request{.header = {.type = MessageType::kRepairRequest, .epoch = first_epoch_},
                             .cookie = has_cookie ? cookies_[world_.config.hosts[index].address] : 0,
                             .attempt = 1,
                             .range_count = 1};
      request.ranges[0] = {end - 1000, end - 500};
      HostContext{world_.config, kRequester, socket_, counters_, 0}.send_message(index, Port::kRecovery, request);
      sent_size_ += sizeof(request);
    }
  }

  SimulatedTransport socket_{world_.network, *world_.hosts[kRequester], kRequester, Port::kWriter};
  Counters counters_;
  std::map<std::uint32_t, std::uint64_t> cookies_;
  std::uint64_t sent_size_ = 0;
  std::uint64_t received_size_ = 0;
};

TEST_F(RepeatedRequests, StayWithinTheBudgetAndDelayNoOtherHost) {
  for (int round = 0; round < 1000; ++round) {
    send_requests(true);
    world_.step();
  }
  const HostCounters& counters = world_.hosts[kStandby]->get_counters().hosts[kRequester];
  EXPECT_EQ(counters.address.get(), world_.config.hosts[kRequester].address);
  EXPECT_GE(counters.request_count.get(), 999U);
  EXPECT_GT(counters.budget_exhaustions.get(), 0U);
  EXPECT_NEAR(static_cast<double>(counters.bytes_sent.get()), 2.5e6, 0.2e6);  // 10 MB/s for 250 ms.

  lose_live_data(1U << kFirstPlainHost, 2 * kMillisecondNs);
  for (int round = 0; round < 6; ++round) {
    send_requests(true);
    world_.step();
  }
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
  EXPECT_EQ(world_.hosts[kStandby]->get_counters().hosts[kFirstPlainHost].budget_exhaustions.get(), 0U);
}

TEST_F(RepeatedRequests, WithoutTheCookieAreNotAmplified) {
  received_size_ = 0;
  for (int round = 0; round < 100; ++round) {
    send_requests(false);
    world_.step();
  }
  EXPECT_GE(get_total(Counter::kRequestsUnverified), 297U);
  EXPECT_LT(received_size_, sent_size_);
}

}  // namespace
}  // namespace furlong::simulation
