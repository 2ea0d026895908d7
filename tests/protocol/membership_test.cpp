#include "protocol/membership/membership.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "protocol/message_decoder.hpp"
#include "wire/key_store.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kServerAddress = 0x0A00'0001;
constexpr std::uint32_t kSubnetAddress = 0x0A01'0000;

ListedHosts make_listed_hosts() {
  return {{{.address = kServerAddress, .is_publisher = true, .is_recovery = true}}, {{kSubnetAddress, 0xFFFF'0000}}};
}

struct Outbox final : DatagramSink {
  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    datagrams.emplace_back(batch.bytes.begin(), batch.bytes.end());
    return batch.bytes.size();
  }
  std::deque<std::vector<std::byte>> datagrams;
};

class LeaseTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kClientAddress = kSubnetAddress + 7;

  static ClusterConfig make_config(std::span<const Member> members) {
    ClusterConfig config{.stream = "test"};
    config.keys = std::make_shared<KeyStore>(kClusterKeyPurpose, "test", [] { return std::vector<SecretKey>(1); });
    assign_hosts(config, make_listed_hosts(), members, kServerAddress);
    return config;
  }

  void deliver(ControlObserver& observer, std::span<const std::byte> datagram, std::uint32_t address) const {
    observer.observe_batches(std::array{ReceivedBatch{{datagram, datagram.size()}, {address, 1}}}, now_ns_);
  }
  void run_for(std::int64_t duration_ns, bool is_client_running = true) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += 10 * kMillisecondNs) {
      registry_.observe_batches({}, now_ns_);
      if (!is_client_running) continue;
      client_.observe_batches({}, now_ns_);
      for (; !client_outbox_.datagrams.empty(); client_outbox_.datagrams.pop_front())
        deliver(registry_, last_join_ = client_outbox_.datagrams.front(), kClientAddress);
      for (; !server_outbox_.datagrams.empty(); server_outbox_.datagrams.pop_front())
        deliver(client_, server_outbox_.datagrams.front(), kServerAddress);
    }
  }

  std::int64_t now_ns_ = kSecondNs;
  std::unique_ptr<Counters> counters_ = std::make_unique<Counters>();
  ClusterConfig server_config_ = make_config({});
  ClusterConfig client_config_ = make_config(std::array{Member{kClientAddress}});
  Outbox server_outbox_;
  Outbox client_outbox_;
  std::vector<Member> server_members_;
  std::vector<Member> client_members_;
  HostContext client_context_{client_config_, 1, client_outbox_, *counters_, 2};
  MemberRegistry registry_{{server_config_, 0, server_outbox_, *counters_, 1},
                           [this](std::vector<Member> members) { server_members_ = std::move(members); }};
  MemberClient client_{client_context_, [this](std::vector<Member> members) { client_members_ = std::move(members); }};
  std::vector<std::byte> last_join_;
};

TEST_F(LeaseTest, LeaseOutlastsAStallAndEndsWithSilence) {
  run_for(30 * kMillisecondNs);
  ASSERT_EQ(server_members_.size(), 1U);
  ASSERT_EQ(client_members_.size(), 1U);
  EXPECT_EQ(client_members_.front().address, kClientAddress);
  run_for(2500 * kMillisecondNs, false);
  EXPECT_EQ(server_members_.size(), 1U);
  run_for(kSecondNs, false);
  EXPECT_TRUE(server_members_.empty());
  run_for(30 * kMillisecondNs);
  EXPECT_EQ(server_members_.size(), 1U);
}

TEST_F(LeaseTest, StalledServerAndIsolatedClientKeepTheirMembers) {
  run_for(30 * kMillisecondNs);
  now_ns_ += 60 * kSecondNs;
  registry_.observe_batches({}, now_ns_);
  EXPECT_EQ(server_members_.size(), 1U);
  for (int count = 0; count < 600; ++count) client_.observe_batches({}, now_ns_ += 100 * kMillisecondNs);
  EXPECT_EQ(client_members_.size(), 1U);
}

TEST_F(LeaseTest, ReplayedJoinDoesNotKeepADepartedHost) {
  run_for(kSecondNs);
  for (int count = 0; count < 60; ++count) {
    deliver(registry_, last_join_, kClientAddress);
    run_for(100 * kMillisecondNs, false);
  }
  EXPECT_TRUE(server_members_.empty());
  EXPECT_LE(server_outbox_.datagrams.back().size(), last_join_.size());
}

TEST_F(LeaseTest, JoinCountsOnlyFromItsOwnAddressAndWithItsTag) {
  run_for(kSecondNs);
  deliver(registry_, last_join_, kClientAddress + 1);
  last_join_[offsetof(MembershipMessage, member) + offsetof(Member, flags)] ^= std::byte{1};
  write_checksum(last_join_);
  deliver(registry_, last_join_, kClientAddress);
  EXPECT_TRUE(server_outbox_.datagrams.empty());
  EXPECT_EQ(server_members_.size(), 1U);
}

TEST_F(LeaseTest, DecoderRefusesReplaysWhileTheHostStaysAndEverythingAfterwards) {
  ClusterConfig config = client_config_;
  MessageDecoder decoder(config, 0, *counters_);
  client_context_.send_message(0, Port::kRecovery, ProbeMessage{});
  const auto is_accepted = [&] {
    return decoder.decode(client_outbox_.datagrams.front(), config.get_endpoint(kClientAddress, Port::kWriter))
        .has_value();
  };
  const auto set_members = [&](const std::vector<Member>& members) {
    assign_hosts(config, make_listed_hosts(), members, kServerAddress);
    ++config.host_list_version;
  };
  EXPECT_TRUE(is_accepted());
  set_members({{kClientAddress - 1}, {kClientAddress}});
  EXPECT_FALSE(is_accepted());
  set_members({{kClientAddress - 1}, {kClientAddress + 1}});
  EXPECT_FALSE(is_accepted());
}

TEST(ReplayFilter, ForgetsOnlyTheRunsOfDepartedHosts) {
  ReplayFilter filter(1);
  for (std::uint32_t address = 0; address < 100; ++address) ASSERT_TRUE(filter.accept_counter(address, 1, address));
  filter.forget_hosts([](std::uint32_t address) { return address != 5; });
  EXPECT_EQ(filter.get_run_count(), 1U);
  EXPECT_FALSE(filter.accept_counter(5, 1, 5));
}

TEST(AssignHosts, DepartedHostsFreeTheirIndexesAndTheOthersKeepTheirs) {
  ClusterConfig config;
  ListedHosts listed = make_listed_hosts();
  listed.hosts.emplace_back();
  std::vector<Member> members;
  for (std::uint32_t round = 0; round < 200; ++round) {
    listed.hosts.back().address = kServerAddress + 1 + round;  // A reload replaces it.
    members.clear();
    for (std::uint32_t index = 0; index < 250; ++index) members.push_back({kSubnetAddress + 25 * round + index});
    const std::vector<HostConfig> previous = config.hosts;
    assign_hosts(config, listed, members, kServerAddress);
    ASSERT_EQ(config.hosts.size(), 252U);
    ASSERT_TRUE(std::ranges::none_of(config.hosts, &HostConfig::is_removed));
    std::size_t kept_count = 0;
    for (std::size_t index = 0; index < previous.size(); ++index)
      kept_count += previous[index].address == config.hosts[index].address ? 1 : 0;
    ASSERT_EQ(kept_count, round == 0 ? 0U : 226U);
  }
}

TEST(AssignHosts, ListedHostsHavePrecedenceAtTheLimitAndANewPublisherIsLast) {
  ClusterConfig config;
  ListedHosts listed = make_listed_hosts();
  std::vector<Member> members;
  members.reserve(ClusterConfig::kMaxHostCount);
  for (std::uint32_t index = 0; index < ClusterConfig::kMaxHostCount; ++index)
    members.push_back({kSubnetAddress + index});
  assign_hosts(config, listed, std::span(members).first(3), kServerAddress);
  listed.hosts.insert(listed.hosts.begin(), {.address = kServerAddress + 1, .is_publisher = true});
  assign_hosts(config, listed, {}, kServerAddress);
  EXPECT_TRUE(config.hosts.back().is_publisher);
  assign_hosts(config, listed, members, kServerAddress);
  listed.hosts.push_back({.address = kServerAddress + 2});
  assign_hosts(config, listed, members, kServerAddress);
  EXPECT_EQ(config.hosts.size(), ClusterConfig::kMaxHostCount);
  EXPECT_EQ(std::ranges::count(config.hosts, kServerAddress + 2, &HostConfig::address), 1);
}

}  // namespace
}  // namespace furlong
