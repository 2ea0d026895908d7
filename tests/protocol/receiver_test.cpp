#include "protocol/receiver/receiver.hpp"

#include <gtest/gtest.h>

#include <set>

#include "protocol/batch_encoder.hpp"
#include "protocol/receiver/receiver_loop.hpp"
#include "support/test_host.hpp"

namespace furlong {
namespace {

constexpr Epoch kEpoch{1, 1};

// A plain host that follows kEpoch. Hosts 0 and 1 are recovery servers that only send what a test tells them to.
class ReceiverTest : public testing::Test, public DatagramSink {
 protected:
  ReceiverTest() { receiver.follow(kEpoch); }

  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override {
    destination_addresses.insert(destination.address);
    return batch.bytes.size();
  }

  void receive_status(StatusMessage status, std::int64_t now_ns, const Epoch& epoch = kEpoch) {
    struct Link final : DatagramSink {
      std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
        bytes.assign(batch.bytes.begin(), batch.bytes.end());
        return bytes.size();
      }
      std::vector<std::byte> bytes;
    } link;
    status.header.epoch = epoch;
    HostContext{config, 1, link, counters, 1}.send_message(2, Port::kWriter, status);
    receiver.on_datagrams({link.bytes, link.bytes.size()}, context.get_endpoint(1, Port::kRecovery), now_ns);
  }

  void synchronize() {
    receiver.on_datagrams(encoder.encode_chunks({.epoch = kEpoch}, {}, {0, 1}),
                          context.get_endpoint(1, Port::kRecovery), 0);
    encoder.begin_data(MessageType::kLive, kEpoch);
    encoder.add_heartbeat(1, 0);
    receiver.on_datagrams(encoder.finish_data(), context.get_endpoint(0, Port::kSender), 0);
  }

  void receive_live_update(std::uint64_t sequence) {
    encoder.begin_data(MessageType::kLive, kEpoch);
    encoder.add_update({make_trade(0, 0, {1, 1}), sequence});
    receiver.on_datagrams(encoder.finish_data(), context.get_endpoint(0, Port::kSender), 0);
  }

  void poll_until(std::int64_t end_ns) {
    for (; poll_time_ns < end_ns; poll_time_ns += kMillisecondNs) receiver.poll(poll_time_ns);
  }

  // Supplies the next updates_per_ms updates in each millisecond.
  void repair_until(std::int64_t end_ns, std::uint64_t updates_per_ms) {
    while (poll_time_ns < end_ns && receiver.is_synchronized() && receiver.is_recovering()) {
      encoder.begin_data(MessageType::kRepair, kEpoch);
      for (std::uint64_t index = 0; index < updates_per_ms; ++index)
        encoder.add_update({make_trade(0, 0, {1, 1}), writer.get_state().next_sequence + index});
      receiver.on_datagrams(encoder.finish_data(), context.get_endpoint(1, Port::kRecovery), poll_time_ns);
      poll_until(poll_time_ns + kMillisecondNs);
    }
  }

  std::set<std::uint32_t> destination_addresses;
  ClusterConfig config{.stream = "test",
                       .max_instruments = 500'000,
                       .hosts = {{.address = 1, .is_publisher = true, .is_recovery = true},
                                 {.address = 2, .is_recovery = true},
                                 {.address = 3}}};
  Counters counters{};
  HostContext context{config, 2, *this, counters, 1};
  BatchEncoder encoder{config};
  test_support::MemorySegment segment{{.max_instruments = 16, .ring_slots = 64, .max_age_ns = kSecondNs}};
  SegmentWriter writer{segment.get_bytes()};
  Receiver receiver{context, writer};
  std::int64_t poll_time_ns = 0;
};

// Its control channel is never drained.
struct FloodedTransport final : Transport, TimeSource {
  ReceiveResult receive(Channel channel) noexcept override {
    if (channel == Channel::kLive) flood_call_count = 0;
    if (channel == Channel::kControl) max_flood_call_count = std::max(max_flood_call_count, ++flood_call_count);
    return {.is_drained = channel != Channel::kControl};
  }
  [[nodiscard]] bool has_spare_receive_buffer(Channel /*channel*/) const noexcept override { return has_spare_buffer; }
  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& /*batch*/) noexcept override { return 0; }
  void join_groups() noexcept override {}
  void leave_groups() noexcept override {}
  void wait_for_datagram(std::int64_t /*timeout_ns*/) noexcept override {}
  [[nodiscard]] std::int64_t read_time_ns() const noexcept override { return 0; }

  bool has_spare_buffer = true;
  int flood_call_count = 0;  // Since the last call for live data.
  int max_flood_call_count = 0;
};

TEST_F(ReceiverTest, ReadsLiveDataDuringAFloodOfItsControlSocket) {
  synchronize();
  FloodedTransport transport;
  ReceiverLoop({config, transport, transport, counters}, receiver, receiver).poll();
  EXPECT_EQ(transport.max_flood_call_count, 2);
}

TEST_F(ReceiverTest, ReadsLiveDataDuringASnapshotBeforeItsSocketOverflows) {
  FloodedTransport transport;
  transport.has_spare_buffer = false;
  ReceiverLoop({config, transport, transport, counters}, receiver, receiver).poll();
  EXPECT_EQ(transport.max_flood_call_count, 2);
}

TEST_F(ReceiverTest, StatusRevealsALossOnlyAfterTheLiveSocketWasFoundEmpty) {
  synchronize();
  ASSERT_TRUE(receiver.is_synchronized());
  receive_status({.next_sequence = 1000}, 50 * kMillisecondNs);  // As after a preemption, with live data queued.
  EXPECT_FALSE(receiver.is_recovering());
  receiver.on_live_socket_drained(51 * kMillisecondNs);
  receive_status({.next_sequence = 1000}, 51 * kMillisecondNs);
  EXPECT_FALSE(receiver.is_recovering());
  receiver.on_live_socket_drained(51 * kMillisecondNs);
  EXPECT_TRUE(receiver.is_recovering());
}

// A sanitizer build also checks the index of each new host's cookie.
TEST_F(ReceiverTest, PollFollowsAHostListThatGrewSinceTheLastDatagram) {
  config.transport = TransportKind::kUnicast;
  Receiver unicast_receiver(context, writer);
  unicast_receiver.follow(kEpoch);
  for (const std::uint32_t address : {4, 5, 6}) config.hosts.push_back({.address = address});
  config.hosts.push_back({.address = 7, .is_recovery = true});
  ++config.host_list_version;
  for (std::int64_t now_ns = 0; now_ns < kSecondNs; now_ns += kMillisecondNs) unicast_receiver.poll(now_ns);
  EXPECT_EQ(destination_addresses, (std::set<std::uint32_t>{1, 2, 4, 5, 6, 7}));
  EXPECT_NE(find_path(counters, PathKind::kRecoveryServer, 7).expected_count.get(), 0U);
}

TEST_F(ReceiverTest, UpdateIsNoOlderThanItsPredecessor) {
  synchronize();
  encoder.begin_data(MessageType::kLive, kEpoch);
  encoder.add_heartbeat(1, kMillisecondNs);
  receiver.on_datagrams(encoder.finish_data(), context.get_endpoint(0, Port::kSender), 0);
  receive_live_update(1);
  Record record;
  ASSERT_TRUE(writer.read_record(writer.find_ring_position(writer.get_state(), 1).value_or(0), record));
  EXPECT_EQ(record.origin_time_ns, kMillisecondNs);
}

TEST_F(ReceiverTest, UnrequestedRepairBeyondTheReorderWindowCausesNoSnapshot) {
  synchronize();
  encoder.begin_data(MessageType::kRepair, kEpoch);
  encoder.add_update({make_trade(0, 0, {1, 1}), 2 * config.get_reorder_window_size()});
  receiver.on_datagrams(encoder.finish_data(), context.get_endpoint(1, Port::kRecovery), 0);
  poll_until(kMillisecondNs);
  EXPECT_EQ(counters[Counter::kDuplicateUpdates].get(), 1U);
  EXPECT_FALSE(receiver.is_recovering());
}

TEST_F(ReceiverTest, SlowRepairBeyondTheReorderWindowBecomesASnapshot) {
  synchronize();
  receive_live_update(config.get_reorder_window_size() + 200'000);
  repair_until(90 * kMillisecondNs, 1000);
  EXPECT_TRUE(receiver.is_synchronized());
  repair_until(110 * kMillisecondNs, 1000);
  EXPECT_FALSE(receiver.is_synchronized());
}

TEST_F(ReceiverTest, FastRepairBeyondTheReorderWindowContinuesAfterAStallOfTheServers) {
  synchronize();
  const std::uint64_t head_sequence = config.get_reorder_window_size() + 500'000;
  receive_live_update(head_sequence);
  poll_until(300 * kMillisecondNs);
  repair_until(kSecondNs, 4000);
  EXPECT_TRUE(receiver.is_synchronized());
  EXPECT_GT(writer.get_state().next_sequence, head_sequence);
}

// Chunks would come over the same path, so only the servers' rings end such a repair.
TEST_F(ReceiverTest, RepairWithoutAnyProgressBecomesASnapshotOnceTheServersRefuseIt) {
  synchronize();
  receive_live_update(config.get_reorder_window_size() + 1000);
  poll_until(500 * kMillisecondNs);
  EXPECT_TRUE(receiver.is_synchronized());
  receive_status({.next_sequence = 2 + config.hosts[1].ring_slots,
                  .unavailable_sequence = 1,
                  .reason = StatusReason::kRepairUnavailable},
                 poll_time_ns);
  poll_until(501 * kMillisecondNs);
  EXPECT_FALSE(receiver.is_synchronized());
}

// The server was descheduled, or the link dropped most of its answer.
class PartlyAnsweredRepair : public ReceiverTest {
 protected:
  PartlyAnsweredRepair() {
    receiver.on_live_socket_drained(0);
    synchronize();
    receive_live_update(100'000);
    receiver.poll(0);
    encoder.begin_data(MessageType::kRepair, kEpoch);
    encoder.add_update({make_trade(0, 0, {1, 1}), 99'999});
    receiver.on_datagrams(encoder.finish_data(), context.get_endpoint(1, Port::kRecovery), 0);
  }
};

TEST_F(PartlyAnsweredRepair, BecomesASnapshotIfTheLinkLosesLiveData) {
  receive_live_update(200'000);
  poll_until(10 * kMillisecondNs);
  EXPECT_EQ(counters[Counter::kRecoveryOverruns].get(), 1U);
  repair_until(50 * kMillisecondNs, 10);
  EXPECT_TRUE(receiver.is_synchronized());
  repair_until(110 * kMillisecondNs, 10);  // The paced repair makes hardly any progress.
  EXPECT_FALSE(receiver.is_synchronized());
}

TEST_F(PartlyAnsweredRepair, ContinuesIfAHoleFollowsABacklogInTheLiveSocket) {
  receiver.on_live_socket_drained(-20 * kMillisecondNs);
  receive_live_update(200'000);
  poll_until(50 * kMillisecondNs);
  EXPECT_TRUE(receiver.is_synchronized());
  EXPECT_EQ(counters[Counter::kRecoveryOverruns].get(), 0U);
}

TEST_F(PartlyAnsweredRepair, ContinuesIfAStatusOvertakesADescheduledSender) {
  receiver.on_live_socket_drained(20 * kMillisecondNs);
  receive_status({.next_sequence = 200'000}, 20 * kMillisecondNs);
  poll_until(50 * kMillisecondNs);
  EXPECT_TRUE(receiver.is_synchronized());
  EXPECT_EQ(counters[Counter::kRecoveryOverruns].get(), 0U);
}

// A complete snapshot of 16 instruments takes four parts.
class InstallInParts : public ReceiverTest {
 protected:
  InstallInParts() {
    config.reorder_window_updates = 24;
    for (std::size_t index = 0; index < entries.size(); ++index)
      entries[index] = {.sequence = index + 1, .is_defined = 1, .symbol = {{static_cast<char>('A' + index)}}};
    receiver.on_datagrams(
        encoder.encode_chunks({.epoch = kEpoch, .next_sequence = 17, .instrument_count = 16}, {0, entries}, {0, 16}),
        context.get_endpoint(1, Port::kRecovery), 0);
  }

  std::array<InstrumentState, 16> entries;
};

TEST_F(InstallInParts, ReadsAndRepairsLiveDataInBetween) {
  receive_live_update(18);
  poll_until(10 * kMillisecondNs);
  EXPECT_GT(counters[Counter::kRepairRequestsSent].get(), 0U);
  receive_live_update(17);
  for (int part = 0; part < 3; ++part) {
    ASSERT_FALSE(writer.has_table());
    receiver.on_live_socket_drained(poll_time_ns);
    receiver.poll(poll_time_ns);
  }
  ASSERT_TRUE(receiver.is_synchronized());
  EXPECT_EQ(writer.get_state().next_sequence, 19U);
  for (std::uint32_t index = 1; index < entries.size(); ++index) EXPECT_EQ(writer.get_entry(index), entries[index]);
}

TEST_F(InstallInParts, EndsBeforeTheNextEpoch) {
  receiver.follow({2, 1});
  ASSERT_TRUE(writer.has_table());
  EXPECT_EQ(writer.get_state().epoch, kEpoch);
  EXPECT_EQ(writer.get_entry(15), entries[15]);
}

TEST_F(InstallInParts, DoesNotReplaceTheTableOfATakeoverInBetween) {
  writer.install({.epoch = {2, 1}, .next_sequence = 30}, {}, {}, 0);
  receiver.follow({3, 1});
  EXPECT_EQ(writer.get_state().next_sequence, 30U);
}

TEST_F(ReceiverTest, SnapshotComesWithTheFeedMarkOfAnEarlierStatus) {
  receive_status({.feed_mark = {.next_sequence = FeedMark::kConflictSequence}}, 0);
  synchronize();
  EXPECT_TRUE(writer.get_state().feed_mark.is_conflict());
}

TEST_F(ReceiverTest, RequestsNoSnapshotOfAnEpochWhoseFeedTimesContradictItsOwn) {
  constexpr Epoch kLaterEpoch{2, 1};
  synchronize();
  receive_status({.feed_mark = {.feed_time_ns = 2 * kSecondNs, .next_sequence = 10}}, 0);
  const std::uint64_t request_count = counters[Counter::kSnapshotRequestsSent].get();
  receive_status({.feed_position = {0, 44}, .feed_mark = {.feed_time_ns = kSecondNs, .next_sequence = 44}}, 0,
                 kLaterEpoch);
  poll_until(5 * kMillisecondNs);
  EXPECT_EQ(counters[Counter::kSnapshotRequestsSent].get(), request_count);
  receive_status({.feed_position = {0, 44}, .feed_mark = {.feed_time_ns = 3 * kSecondNs, .next_sequence = 44}},
                 poll_time_ns, kLaterEpoch);
  poll_until(10 * kMillisecondNs);
  EXPECT_GT(counters[Counter::kSnapshotRequestsSent].get(), request_count);
}

TEST_F(ReceiverTest, WritesALongHeldRunInPartsAndRequestsNoneOfIt) {
  constexpr std::uint64_t kEndSequence = 10'000;
  synchronize();
  for (std::uint64_t sequence = 2; sequence < kEndSequence; ++sequence) receive_live_update(sequence);
  EXPECT_FALSE(receiver.should_defer_live_data());  // Later holes must be found meanwhile.
  receive_live_update(1);
  EXPECT_TRUE(receiver.should_defer_live_data());
  EXPECT_LT(writer.get_state().next_sequence, kEndSequence / 2);
  poll_until(20 * kMillisecondNs);
  EXPECT_EQ(counters[Counter::kRepairRequestsSent].get(), 0U);
  EXPECT_EQ(counters[Counter::kServerFailovers].get(), 0U);
  while (receiver.on_live_socket_drained(poll_time_ns)) continue;
  EXPECT_EQ(writer.get_state().next_sequence, kEndSequence);
  EXPECT_FALSE(receiver.should_defer_live_data());
  EXPECT_FALSE(receiver.is_recovering());
}

TEST_F(ReceiverTest, StatusThatOvertakesWaitingLiveDataIsNoLoss) {
  synchronize();
  receiver.on_live_socket_drained(kSecondNs);
  receive_status({.next_sequence = 2}, kSecondNs);
  receive_live_update(1);
  receiver.on_live_socket_drained(kSecondNs);
  EXPECT_EQ(counters[Counter::kUpdatesMissed].get(), 0U);
  receive_status({.next_sequence = 3}, kSecondNs);
  receiver.on_live_socket_drained(kSecondNs);
  EXPECT_EQ(counters[Counter::kUpdatesMissed].get(), 1U);
}

}  // namespace
}  // namespace furlong
