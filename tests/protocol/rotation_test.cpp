#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "protocol/relay/forwarder.hpp"
#include "protocol/relay/shard_receiver.hpp"
#include "protocol/relay/shard_sender.hpp"

namespace furlong {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using Bytes = std::vector<std::byte>;

struct SentDatagram {
  Endpoint destination;
  Bytes bytes;
};

// Hosts 0 and 1 are publishers, and a host's address is its index plus 1.
class RotationTest : public testing::Test, public DatagramSink {
 protected:
  static constexpr std::uint32_t kHostCount = 14;

  static ClusterConfig make_config() {
    ClusterConfig result{.stream = "test", .max_age_ns = 8 * kMillisecondNs, .transport = TransportKind::kUnicast};
    for (std::uint32_t index = 0; index < kHostCount; ++index)
      result.hosts.push_back({.address = index + 1, .is_publisher = index < 2});
    return result;
  }

  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override {
    EXPECT_LE(batch.datagram_size, config.get_max_datagram_size());
    EXPECT_LE(batch.bytes.size(), get_max_send_size(batch.datagram_size));
    visit_datagrams(batch, [&](auto bytes) { sent.push_back({destination, {bytes.begin(), bytes.end()}}); });
    return batch.bytes.size();
  }

  [[nodiscard]] HostContext make_context(std::uint32_t host_index) { return {config, host_index, *this, *counters, 1}; }

  [[nodiscard]] Bytes make_bytes(std::size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
    return bytes;
  }

  ClusterConfig config = make_config();
  std::unique_ptr<Counters> counters = std::make_unique<Counters>();
  std::vector<SentDatagram> sent;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::int64_t now_ns = kSecondNs;
};

class ShardTest : public RotationTest {
 protected:
  ShardTest() { sender.start_epoch({1, 1}, now_ns); }

  [[nodiscard]] std::vector<SentDatagram> encode_batch(const Bytes& batch) {
    sent.clear();
    sender.send_batch({batch, 100}, now_ns);
    return std::exchange(sent, {});
  }
  [[nodiscard]] SentDatagram make_fragment_for_forwarder() {
    while (true) {
      for (SentDatagram& fragment : encode_batch(make_bytes(10))) {
        if (fragment.destination.address == 6) return std::move(fragment);
      }
    }
  }
  void receive_fragment(const SentDatagram& fragment) {
    receiver.on_fragments({fragment.bytes, fragment.bytes.size()}, fragment.destination, now_ns, on_batch);
  }
  void forward_fragment(const SentDatagram& fragment, std::uint32_t source_address = 1) {
    forwarder.on_datagrams({fragment.bytes, fragment.bytes.size()}, config.get_endpoint(source_address, Port::kSender),
                           now_ns);
    forwarder.flush_fragments();
  }

  ShardSender sender{make_context(0)};
  Forwarder forwarder{make_context(5)};
  ShardReceiver receiver{make_context(2)};
  std::vector<Bytes> released;
  std::function<void(const DatagramBatch&, const Endpoint&)> on_batch = [this](const DatagramBatch& batch,
                                                                               const Endpoint& source) {
    EXPECT_EQ(source, config.get_endpoint(1, Port::kSender));
    EXPECT_EQ(batch.datagram_size, 100);
    released.emplace_back(batch.bytes.begin(), batch.bytes.end());
  };
};

TEST_F(ShardTest, RebuildsEverySizeWithoutTheShardsOfAnyTwoHosts) {
  for (const std::uint32_t mtu : {576, 1500, 9000}) {
    config.mtu = mtu;
    const std::size_t max_size = get_max_send_size(config.get_max_datagram_size());
    for (int round = 0; round < 150; ++round) {
      const Bytes batch = make_bytes(round == 0 ? max_size : 1 + (random() % max_size >> random() % 8));
      std::vector<SentDatagram> fragments = encode_batch(batch);
      const BatchLayout layout = read_unaligned<FragmentHeader>(fragments[0].bytes).layout;
      std::set<std::uint32_t> addresses;
      for (const SentDatagram& fragment : fragments) addresses.insert(fragment.destination.address);
      ASSERT_EQ(addresses.size(), layout.get_shard_count());
      ASSERT_GT(*addresses.begin(), 2U);
      ASSERT_EQ(layout.parity_shard_count, layout.data_shard_count == 1 ? 1 : 2);

      std::ranges::shuffle(fragments, random);
      for (int count = 0; count < layout.parity_shard_count; ++count) {
        std::erase_if(fragments,
                      [lost = fragments[0].destination](const auto& other) { return other.destination == lost; });
      }
      released.clear();
      for (int copy = 0; copy < 2; ++copy)
        std::ranges::for_each(fragments, [&](auto& next) { receive_fragment(next); });
      ASSERT_THAT(released, ElementsAre(batch)) << "mtu=" << mtu << " size=" << batch.size();
    }
  }
}

TEST_F(ShardTest, TwoMembersGetACopyEach) {
  EXPECT_EQ(select_layout({make_bytes(30'000), 100}, 1472, 0).get_shard_count(), 2);
}

TEST_F(ShardTest, HoldsABatchUntilItsPredecessorArrivesOrIsOverdue) {
  const std::array batches{make_bytes(10), make_bytes(20), make_bytes(30), make_bytes(40)};
  std::vector<SentDatagram> fragments;
  fragments.reserve(batches.size());
  for (const Bytes& batch : batches) fragments.push_back(encode_batch(batch)[1]);
  receive_fragment(fragments[1]);
  receive_fragment(fragments[3]);
  EXPECT_THAT(released, IsEmpty());
  receive_fragment(fragments[0]);
  EXPECT_THAT(released, ElementsAre(batches[0], batches[1]));

  EXPECT_FALSE(receiver.release_batches(now_ns + config.max_age_ns / 4 - 1, on_batch));
  EXPECT_TRUE(receiver.release_batches(now_ns + config.max_age_ns / 4, on_batch));
  now_ns += 3 * kMillisecondNs;
  receive_fragment(fragments[2]);
  EXPECT_THAT(released, ElementsAre(batches[0], batches[1], batches[3], batches[2]));

  // The late batch has raised the timeout.
  static_cast<void>(encode_batch(batches[0]));
  receive_fragment(encode_batch(batches[1])[0]);
  EXPECT_FALSE(receiver.release_batches(now_ns + 5 * kMillisecondNs, on_batch));
  EXPECT_TRUE(receiver.release_batches(now_ns + 6 * kMillisecondNs, on_batch));
}

TEST_F(ShardTest, WaitsUpToHalfOfMaxAgeAfterALongReordering) {
  config.max_age_ns = 100 * kMillisecondNs;
  const SentDatagram late_fragment = encode_batch(make_bytes(10))[0];
  receive_fragment(encode_batch(make_bytes(10))[0]);
  now_ns += 30 * kMillisecondNs;
  receive_fragment(late_fragment);

  static_cast<void>(encode_batch(make_bytes(10)));
  receive_fragment(encode_batch(make_bytes(10))[0]);
  EXPECT_FALSE(receiver.release_batches(now_ns + 49 * kMillisecondNs, on_batch));
  EXPECT_TRUE(receiver.release_batches(now_ns + 50 * kMillisecondNs, on_batch));
}

TEST_F(ShardTest, WaitsOverHalfOfMaxAgeOnlyIfManyBatchesAreLate) {
  const auto delay_batch = [&] {
    const SentDatagram late_fragment = encode_batch(make_bytes(10))[0];
    receive_fragment(encode_batch(make_bytes(10))[0]);
    now_ns += 10 * kMillisecondNs;
    receive_fragment(late_fragment);
  };
  const auto is_lost_batch_skipped_after = [&](std::int64_t delay_ns) {
    static_cast<void>(encode_batch(make_bytes(10)));
    receive_fragment(encode_batch(make_bytes(10))[0]);
    return receiver.release_batches(now_ns + delay_ns, on_batch);
  };
  for (int count = 0; count < 1000; ++count) receive_fragment(encode_batch(make_bytes(10))[0]);
  delay_batch();
  EXPECT_TRUE(is_lost_batch_skipped_after(config.max_age_ns / 2));
  for (int count = 0; count < 8; ++count) delay_batch();
  EXPECT_FALSE(is_lost_batch_skipped_after(10 * kMillisecondNs));
}

TEST_F(ShardTest, ReleasesEachCompleteBatchOnceUnderHeavyLossAndReordering) {
  std::multiset<std::uint64_t> expected;  // Hashes.
  std::vector<SentDatagram> in_flight;
  for (int round = 0; round < 3000; ++round) {
    const Bytes batch = make_bytes(64);
    const std::vector<SentDatagram> fragments = encode_batch(batch);
    const std::size_t copy_count = round / 300 == 4 ? 0 : random() % 3;  // One outage exceeds the window.
    in_flight.insert(in_flight.end(), fragments.begin(), fragments.begin() + static_cast<std::ptrdiff_t>(copy_count));
    if (copy_count != 0) expected.insert(hash_bytes(batch));
    if (round % 20 != 19) continue;
    if (round != 1519) std::ranges::shuffle(in_flight, random);
    for (const SentDatagram& fragment : std::exchange(in_flight, {})) receive_fragment(fragment);
  }
  receiver.release_batches(now_ns + kSecondNs, on_batch);
  // The first batch after the outage pushes the held ones out of the window.
  std::multiset<std::uint64_t> actual;
  for (const Bytes& batch : released) actual.insert(hash_bytes(batch));
  EXPECT_TRUE(std::ranges::includes(expected, actual));
  EXPECT_GE(actual.size() + BatchAssembler::kWindowSize / 2, expected.size());
}

TEST_F(ShardTest, FollowsAHigherEpochAndIgnoresALowerOne) {
  const SentDatagram old_fragment = encode_batch(make_bytes(10))[0];
  sender.start_epoch({2, 1}, now_ns);
  const Bytes batch = make_bytes(20);
  receive_fragment(encode_batch(batch)[0]);
  receive_fragment(old_fragment);
  EXPECT_THAT(released, ElementsAre(batch));
}

TEST_F(ShardTest, DropsCorruptInconsistentAndUnconfiguredFragments) {
  const SentDatagram fragment = make_fragment_for_forwarder();
  for (std::size_t index = 0; index < fragment.bytes.size(); ++index) {
    SentDatagram corrupt = fragment;
    corrupt.bytes[index] ^= std::byte{1};
    receive_fragment(corrupt);
    forward_fragment(corrupt);
  }
  receive_fragment({config.get_endpoint(99, Port::kRelay), fragment.bytes});
  EXPECT_THAT(released, IsEmpty());
  EXPECT_THAT(sent, IsEmpty());

  // With any layout and a valid checksum, a fragment stays within its buffer.
  for (int round = 0; round < 20'000; ++round) {
    FragmentHeader header{.batch_number = random() % 600,
                          .shard_index = static_cast<std::uint8_t>(random() % 12),
                          .column_index = static_cast<std::uint8_t>(random() % 130)};
    header.header.epoch = {1, 1};
    header.forwarder_address = fragment.destination.address;
    header.layout = {static_cast<std::uint16_t>(random()), 100, static_cast<std::uint8_t>(random() % 10),
                     static_cast<std::uint8_t>(random() % 4), static_cast<std::uint8_t>(random() % 140)};
    const bool has_payload = header.layout.data_shard_count != 0 && header.layout.column_count != 0;
    Bytes bytes(sizeof(header) + (has_payload ? header.layout.get_payload_size() : 0));
    write_fragment(make_context(0), header, Bytes(bytes.size() - sizeof(header)), bytes);
    receive_fragment({fragment.destination, bytes});
  }
}

TEST_F(ShardTest, ForwardsAPublishersFragmentOnceAndUnchangedToEveryHostButThatPublisher) {
  config.hosts[3].is_removed = true;
  config.hosts[4].is_forwarding_allowed = false;
  const SentDatagram first = make_fragment_for_forwarder();
  const SentDatagram second = make_fragment_for_forwarder();
  forward_fragment(second, 7);
  EXPECT_THAT(sent, IsEmpty());
  for (const SentDatagram& fragment : {second, first}) {
    forward_fragment(fragment);
    forward_fragment(fragment);
    std::vector<std::uint32_t> addresses;
    for (const SentDatagram& copy : std::exchange(sent, {})) {
      EXPECT_EQ(copy.bytes, fragment.bytes);
      addresses.push_back(copy.destination.address);
    }
    EXPECT_THAT(addresses, ElementsAre(6, 7, 8, 9, 10, 11, 12, 13, 14, 2, 3, 5));
  }
  for (int count = 0; count < 100; ++count) forward_fragment(make_fragment_for_forwarder());
  sent.clear();
  forward_fragment(first);
  EXPECT_THAT(sent, IsEmpty());

  config.hosts[5].is_forwarding_allowed = false;
  forward_fragment(make_fragment_for_forwarder());
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(ShardTest, FragmentIsRefusedAtAndFromAnyHostButItsForwarder) {
  SentDatagram fragment = encode_batch(make_bytes(10))[0];
  ASSERT_NE(fragment.destination.address, 6);
  forward_fragment(fragment);
  fragment.destination.address = 6;
  receive_fragment(fragment);
  EXPECT_THAT(sent, IsEmpty());
  EXPECT_THAT(released, IsEmpty());
}

class MembershipTest : public RotationTest {
 protected:
  static constexpr std::int64_t kLost = -1;

  MembershipTest() { rotation.reset(now_ns); }

  // Samples every member and each probed host once a millisecond. Returns the fewest members that there were.
  std::size_t run_for(std::int64_t duration_ns, const std::function<std::int64_t(std::uint32_t)>& get_round_trip_ns) {
    std::size_t min_count = config.hosts.size();
    for (const std::int64_t end_ns = now_ns + duration_ns; now_ns < end_ns; now_ns += kMillisecondNs) {
      for (; !receipts.empty() && receipts.begin()->first <= now_ns; receipts.erase(receipts.begin())) {
        const auto& [arrival_ns, sample] = *receipts.begin();
        rotation.on_receipt(sample.first + 1, sample.second, arrival_ns);
      }
      rotation.review_hosts(now_ns);
      std::vector<std::uint32_t> indexes = get_members();
      min_count = std::min(min_count, indexes.size());
      if (const auto index = rotation.find_host_to_probe(now_ns)) indexes.push_back(*index);
      for (const std::uint32_t index : indexes) {
        const std::uint32_t reporter_address = rotation.begin_sample(index, now_ns);
        EXPECT_NE(reporter_address, index + 1);
        const std::int64_t round_trip_ns = get_round_trip_ns(index);
        if (reporter_address != 0 && round_trip_ns != kLost) receipts.insert({now_ns + round_trip_ns, {index, now_ns}});
      }
    }
    return min_count;
  }
  [[nodiscard]] std::vector<std::uint32_t> get_members() const {
    return {rotation.get_members().begin(), rotation.get_members().end()};
  }
  static std::int64_t answer_at_once(std::uint32_t /*host_index*/) { return 100 * kMicrosecondNs; }

  Rotation rotation{make_context(0)};
  std::multimap<std::int64_t, std::pair<std::uint32_t, std::int64_t>> receipts;
};

TEST_F(MembershipTest, DeadAndSlowHostsLeaveAtOnceAndReturn) {
  EXPECT_EQ(run_for(kSecondNs, answer_at_once), kHostCount - 2);
  const auto answer_with_faults = [](std::uint32_t index) {
    return index == 4 ? kLost : index == 5 ? 20 * kMillisecondNs : answer_at_once(index);
  };
  for (const std::int64_t duration_ns : {9 * kMillisecondNs, kSecondNs}) {
    run_for(duration_ns, answer_with_faults);
    EXPECT_THAT(get_members(), ElementsAre(2, 3, 6, 7, 8, 9, 10, 11, 12, 13));
  }
  EXPECT_EQ((*counters)[Counter::kRelayFailovers].get(), 2);
  run_for(kSecondNs, answer_at_once);
  EXPECT_EQ(get_members().size(), kHostCount - 2);
}

TEST_F(MembershipTest, LossyHostIsOutMostOfTheTime) {
  int member_count = 0;
  for (int round = 0; round < 200; ++round) {
    run_for(100 * kMillisecondNs,
            [&](std::uint32_t index) { return index == 4 && random() % 20 == 0 ? kLost : answer_at_once(index); });
    member_count += static_cast<int>(std::ranges::count(get_members(), 4));
  }
  EXPECT_LT(member_count, 30);
}

TEST_F(MembershipTest, FaultOfAllPathsLeavesAtLeastHalfOfTheHosts) {
  EXPECT_GE(
      run_for(kSecondNs, [&](std::uint32_t) { return static_cast<std::int64_t>(random() % 30) * kMillisecondNs; }), 6);
  EXPECT_GE(run_for(kSecondNs, [&](std::uint32_t index) { return random() % 4 == 0 ? kLost : answer_at_once(index); }),
            6);
  run_for(kSecondNs, [](std::uint32_t) { return 20 * kMillisecondNs; });
  run_for(2 * kSecondNs, [](std::uint32_t) { return 20 * kMillisecondNs; });
  EXPECT_EQ(get_members().size(), kHostCount - 2);
}

TEST_F(MembershipTest, SendsDirectlyWhileFewerThanTwoHostsAnswer) {
  run_for(200 * kMillisecondNs, [](std::uint32_t index) { return index < 3 ? answer_at_once(index) : kLost; });
  EXPECT_THAT(get_members(), IsEmpty());
  run_for(kSecondNs, [](std::uint32_t index) { return index < 4 ? answer_at_once(index) : kLost; });
  EXPECT_THAT(get_members(), ElementsAre(2, 3));
}

TEST_F(MembershipTest, SendsDirectlyToFourDestinationsWhileFewerThanFourHostsAnswer) {
  config.hosts.resize(6);
  config.hosts[1].is_removed = true;
  rotation.reset(now_ns);
  run_for(200 * kMillisecondNs, [](std::uint32_t index) { return index < 5 ? answer_at_once(index) : kLost; });
  EXPECT_THAT(get_members(), IsEmpty());
  run_for(kSecondNs, answer_at_once);
  EXPECT_THAT(get_members(), ElementsAre(2, 3, 4, 5));
}

TEST_F(MembershipTest, SilenceOfAllHostsKeepsTheRotation) {
  run_for(100 * kMillisecondNs, answer_at_once);
  EXPECT_GE(run_for(5 * kSecondNs, [](std::uint32_t) { return kLost; }), 6);
  EXPECT_GE(run_for(kSecondNs, answer_at_once), 6);
}

TEST_F(MembershipTest, SuddenCommonDelayDoesNotTurnALargeClusterToDirectSends) {
  while (config.hosts.size() < 60) config.hosts.push_back({.address = config.hosts.back().address + 1});
  rotation.reset(now_ns);
  run_for(100 * kMillisecondNs, answer_at_once);
  EXPECT_GE(run_for(kSecondNs, [](std::uint32_t) { return 300 * kMillisecondNs; }), 29);
}

TEST_F(MembershipTest, OldReceiptsOfAResumedReporterDoNotRaiseTheRoundTrip) {
  const std::int64_t pause_start_ns = now_ns;
  run_for(900 * kMillisecondNs, answer_at_once);
  run_for(2 * kMillisecondNs, [](std::uint32_t) { return kLost; });  // Its socket was full.
  for (const std::uint32_t index : get_members()) rotation.on_receipt(index + 1, pause_start_ns, now_ns);
  run_for(100 * kMillisecondNs, answer_at_once);
  EXPECT_EQ(rotation.get_round_trip_ns(), answer_at_once(0));
}

TEST_F(ShardTest, BatchesBecomeFewerWhileTheForwardersAreBehind) {
  EXPECT_EQ(sender.get_batch_interval_ns(), kHostCount * 8 * kMicrosecondNs);
  for (int count = 0; count < 3; ++count) sender.poll(now_ns += kMillisecondNs);
  now_ns += 8 * kMillisecondNs;
  for (const SentDatagram& probe : std::exchange(sent, {})) {
    const auto header = read_unaligned<FragmentHeader>(probe.bytes);
    sender.on_receipt(
        {.header = header.header, .nonce = probe.destination.address, .send_time_ns = header.send_time_ns}, now_ns);
  }
  sender.poll(now_ns);
  EXPECT_GE(sender.get_batch_interval_ns(), kMillisecondNs);
}

TEST_F(MembershipTest, FollowsAReloadedHostList) {
  config.hosts[2].is_removed = true;
  config.hosts[3].is_forwarding_allowed = false;
  config.hosts.push_back({.address = kHostCount + 1});
  rotation.review_hosts(now_ns);
  EXPECT_THAT(get_members(), ElementsAre(4, 5, 6, 7, 8, 9, 10, 11, 12, 13));
  run_for(20 * kMillisecondNs, answer_at_once);
  EXPECT_THAT(get_members(), Contains(kHostCount));
  EXPECT_THAT(get_members(), Not(Contains(3)));
}

}  // namespace
}  // namespace furlong
