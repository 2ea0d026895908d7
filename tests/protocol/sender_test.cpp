#include "protocol/delivery/sender.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "protocol/publisher/publisher_core.hpp"
#include "support/test_host.hpp"

namespace furlong {
namespace {

// The sole publisher's sender, after it has sent the definition of instrument 0 at kStartNs.
class SenderTest : public testing::Test, public DatagramSink {
 protected:
  static constexpr std::int64_t kStartNs = kSecondNs;

  SenderTest() {
    publish({make_definition(0, 0, *Symbol::parse("IBM"))}, kStartNs);
    sender.poll(kStartNs);
    batch_sizes.clear();
  }

  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override {
    if (destination.address == blocked_address) return 0;
    if (!records_only_live_data || read_unaligned<DataHeader>(batch.bytes).header.type == MessageType::kLive)
      batch_sizes.push_back(get_data_range(batch.bytes).get_size());
    return batch.bytes.size();
  }

  void publish(const std::vector<Update>& updates, std::int64_t time_ns) {
    ASSERT_EQ(core.get_admission().admit_batch({make_replay_session(1), next_sequence, kNoFeedTime, time_ns, updates},
                                               time_ns),
              PublishResult::kAccepted);
    next_sequence += updates.size();
  }

  void publish_trades(std::size_t count, std::int64_t time_ns) {
    publish(std::vector(count, make_trade(0, 0, {1, 1})), time_ns);
  }

  ClusterConfig config{.stream = "test",
                       .max_instruments = 16,
                       .hosts = {{.address = 1, .is_publisher = true, .is_recovery = true}, {.address = 2}}};
  Counters counters{};
  HostContext context{config, 0, *this, counters, 1};
  test_support::MemorySegment segment{{.max_instruments = 16, .ring_slots = 64, .max_age_ns = kSecondNs}};
  SegmentWriter writer{segment.get_bytes()};
  PublisherCore core{context, writer, {[] { return std::int64_t{0}; }, [] { return kMillisecondNs; }}, 0};
  Sender sender{context, writer};
  std::uint64_t next_sequence = 1;
  bool records_only_live_data = false;
  std::uint32_t blocked_address = 0;
  std::vector<std::uint64_t> batch_sizes;
};

TEST_F(SenderTest, FullBufferOfOneUnicastHostDoesNotDelayAnother) {
  config.transport = TransportKind::kUnicast;
  config.hosts.push_back({.address = 3});
  sender.poll(kStartNs + kSecondNs);  // Selects the destinations again.
  batch_sizes.clear();
  blocked_address = 2;
  for (const std::int64_t count : {1, 2, 3}) {
    publish_trades(count, kStartNs + kSecondNs + count);
    sender.poll(kStartNs + kSecondNs + count);
  }
  EXPECT_EQ(batch_sizes, (std::vector<std::uint64_t>{1, 2, 3}));
}

TEST_F(SenderTest, ReportsNoWorkWhileTheSendBufferIsFull) {
  records_only_live_data = true;
  blocked_address = config.live_group;
  publish_trades(2, kStartNs + 1);
  EXPECT_FALSE(sender.poll(kStartNs + 1));
  EXPECT_FALSE(sender.poll(kStartNs + 2));
  blocked_address = 0;
  EXPECT_TRUE(sender.poll(kStartNs + 3));
  EXPECT_EQ(batch_sizes, (std::vector<std::uint64_t>{2}));
}

TEST_F(SenderTest, LeavesUpdatesThatOriginateDuringAPollToTheNextBatch) {
  publish_trades(2, kStartNs + 100);
  publish_trades(3, kStartNs + 200);
  publish_trades(4, kStartNs + 300);
  sender.poll(kStartNs + 200);
  EXPECT_EQ(batch_sizes, (std::vector<std::uint64_t>{5}));
  sender.poll(kStartNs + 400);
  EXPECT_EQ(batch_sizes, (std::vector<std::uint64_t>{5, 4}));
}

TEST_F(SenderTest, SendsTheFirstMessageWholeEvenIfItOriginatesDuringThePoll) {
  publish_trades(3, kStartNs + 200);
  publish_trades(4, kStartNs + 300);
  sender.poll(kStartNs + 100);
  EXPECT_EQ(batch_sizes, (std::vector<std::uint64_t>{3}));
}

TEST_F(SenderTest, SendsNoDamagedRecordAndContinuesAfterIt) {
  records_only_live_data = true;
  std::int64_t time_ns = kStartNs;
  for (const std::size_t bit_index : {128, 191}) {  // Of the price, and its word's lap tag.
    const std::size_t offset = kSegmentHeaderSize + writer.get_state().ring_position * sizeof(Slot);
    publish_trades(1, ++time_ns);
    segment.get_bytes()[offset + bit_index / 8] ^= std::byte{1} << bit_index % 8;
    EXPECT_EQ(writer.repair_segment(), 1U);
    for (int poll_count = 0; poll_count < 4; ++poll_count) sender.poll(time_ns += kSecondNs);
    EXPECT_EQ(std::ranges::count(batch_sizes, 1), 0) << "bit_index=" << bit_index;
    publish_trades(2, ++time_ns);
    sender.poll(time_ns);
    EXPECT_EQ(batch_sizes.back(), 2U) << "bit_index=" << bit_index;
    batch_sizes.clear();
  }
}

class MirroredSenderTest : public SenderTest {
 protected:
  static constexpr std::int64_t kHoldNs = 25 * kMicrosecondNs;

  MirroredSenderTest() {
    config.mirror_group = config.repair_group + 1;
    records_only_live_data = true;
    for (Sender* const path : {&live, &mirror}) path->poll(kStartNs);
    batch_sizes.clear();
  }

  PathRace race;
  Sender live{context, writer, 0, &race};
  Sender mirror{context, writer, 1, &race};
};

TEST_F(MirroredSenderTest, SecondCopyLeavesWithTheNextUpdate) {
  publish_trades(2, kStartNs + 1);
  EXPECT_TRUE(live.poll(kStartNs + 1));
  EXPECT_FALSE(mirror.poll(kStartNs + 1));
  EXPECT_FALSE(mirror.is_drained());
  publish_trades(3, kStartNs + 2);
  EXPECT_TRUE(mirror.poll(kStartNs + 2));
  EXPECT_FALSE(live.poll(kStartNs + 2));
  EXPECT_EQ(batch_sizes, (std::vector<std::uint64_t>{2, 5}));
}

TEST_F(MirroredSenderTest, SecondCopyLeavesAloneAfterTheHoldTimeout) {
  publish_trades(2, kStartNs + 1);
  EXPECT_TRUE(mirror.poll(kStartNs + 1));
  EXPECT_FALSE(live.poll(kStartNs + 1));
  EXPECT_FALSE(live.poll(kStartNs + kHoldNs));
  EXPECT_TRUE(live.poll(kStartNs + 1 + kHoldNs));
  EXPECT_TRUE(live.is_drained());
  EXPECT_EQ(batch_sizes, (std::vector<std::uint64_t>{2, 2}));
}

TEST_F(MirroredSenderTest, BlockedPathDropsABatchOnlyOnceTheOtherHasOvertakenIt) {
  blocked_address = config.mirror_group;
  publish_trades(2, kStartNs + 1);
  mirror.poll(kStartNs + 1);
  EXPECT_FALSE(mirror.is_drained());
  publish_trades(3, kStartNs + 2);
  live.poll(kStartNs + 2);
  mirror.poll(kStartNs + 2);
  blocked_address = 0;
  publish_trades(4, kStartNs + 3);
  mirror.poll(kStartNs + 3);
  EXPECT_EQ(batch_sizes, (std::vector<std::uint64_t>{5, 7}));
}

}  // namespace
}  // namespace furlong
