#include "protocol/streams/stream_scheduler.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "core/stream_name.hpp"
#include "protocol/streams/batch_pacer.hpp"
#include "wire/envelope.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;

constexpr std::size_t kDatagramSize = 1000;

// One datagram for each of `streams`, whose `counter` is first_counter and so on.
std::vector<std::byte> make_batch(const std::vector<std::string>& streams, std::uint32_t first_counter = 0,
                                  std::uint16_t partition = 0) {
  std::vector<std::byte> bytes(streams.size() * kDatagramSize);
  for (std::uint32_t index = 0; index < streams.size(); ++index) {
    write_unaligned(
        bytes, index * kDatagramSize,
        WireHeader{
            .stream_id = get_stream_id(streams[index]), .counter = first_counter + index, .partition = partition});
  }
  return bytes;
}

// A shared socket, its poller and the clock.
class FakeSockets final : public Transport, public SocketPoller, public TimeSource {
 public:
  std::size_t send(const Endpoint&, const DatagramBatch& batch) noexcept override { return batch.bytes.size(); }
  ReceiveResult receive(Channel /*channel*/) noexcept override {
    ++receive_count;
    if (queue.empty()) return {};
    bytes_ = std::move(queue.front());
    queue.pop_front();
    batch_ = {{bytes_, kDatagramSize}, {1, 2}};
    return {{&batch_, 1}, queue.empty()};
  }
  [[nodiscard]] bool has_spare_receive_buffer(Channel /*channel*/) const noexcept override { return true; }
  void join_groups() noexcept override {}
  void leave_groups() noexcept override {}
  void wait_for_datagram(std::int64_t /*timeout_ns*/) noexcept override {}
  bool find_readable_sockets() noexcept override { return !queue.empty(); }
  void wait_for_sockets(std::int64_t timeout_ns) noexcept override {
    last_timeout_ns = timeout_ns;
    if (on_wait) on_wait();
  }
  void interrupt_wait() noexcept override { ++interrupt_count; }
  [[nodiscard]] std::int64_t read_time_ns() const noexcept override { return now_ns; }

  std::deque<std::vector<std::byte>> queue;
  std::function<void()> on_wait;
  std::int64_t now_ns = 0;
  std::int64_t last_timeout_ns = 0;
  int receive_count = 0;
  int interrupt_count = 0;

 private:
  std::vector<std::byte> bytes_;
  ReceivedBatch batch_;
};

// Its pass makes one receive call on each channel.
struct TestStream {
  TestStream(const std::string& name, StreamScheduler& scheduler, Transport& groups)
      : transport({.stream = name, .socket_buffer_bytes = 1 << 18}, scheduler, groups) {
    scheduler.add_task(task);
  }

  bool run_pass() {
    ++pass_count;
    EXPECT_TRUE(transport.receive(Channel::kLive).batches.empty());
    const ReceiveResult result = transport.receive(Channel::kControl);
    for (const ReceivedBatch& received : result.batches) {
      EXPECT_EQ(received.source, (Endpoint{1, 2}));
      visit_datagrams(received.batch, [&](std::span<const std::byte> datagram) {
        counters.push_back(read_unaligned<WireHeader>(datagram).counter);
      });
    }
    if (result.batches.empty()) transport.wait_for_datagram(kMillisecondNs);
    return !result.batches.empty();
  }

  StreamTransport transport;
  StreamTask task{transport, [this] { return run_pass(); }};
  std::vector<std::uint32_t> counters;
  int pass_count = 0;
};

class StreamSchedulerTest : public testing::Test {
 protected:
  FakeSockets sockets_;
  PortMultiplexer multiplexer_{sockets_, false};
  StreamScheduler scheduler_{multiplexer_, sockets_, sockets_};
  TestStream first_{"first", scheduler_, sockets_};
  TestStream second_{"second", scheduler_, sockets_};
};

TEST_F(StreamSchedulerTest, SplitsCoalescedDatagramsByStreamAndPartition) {
  sockets_.queue = {make_batch({"first", "first", "second", "unknown", "first", "second"}), make_batch({"first"}, 9, 1),
                    std::vector<std::byte>(3)};
  EXPECT_TRUE(scheduler_.run_round());
  EXPECT_THAT(first_.counters, ElementsAre(0, 1, 4));
  EXPECT_THAT(second_.counters, ElementsAre(2, 5));
  EXPECT_EQ(multiplexer_.get_unrouted_count(), 3);
}

TEST_F(StreamSchedulerTest, GivesIdleStreamNoPassAndNoReceiveCallUntilItsTimer) {
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(scheduler_.run_round());
  EXPECT_EQ(first_.pass_count, 1);
  sockets_.now_ns = 400 * kMicrosecondNs;
  scheduler_.wait_for_work(kSecondNs);
  EXPECT_EQ(sockets_.last_timeout_ns, 600 * kMicrosecondNs);
  sockets_.now_ns = kMillisecondNs;
  scheduler_.run_round();
  EXPECT_EQ(first_.pass_count, 2);
  EXPECT_EQ(sockets_.receive_count, 0);
}

TEST_F(StreamSchedulerTest, OverloadedStreamLosesOnlyItsOwnDatagramsAndDelaysOthersByOnePass) {
  for (std::uint32_t round = 0; round < 20; ++round) {
    sockets_.queue.assign(10, make_batch(std::vector<std::string>(60, "first")));
    sockets_.queue.push_back(make_batch({"second"}, round));
    scheduler_.run_round();
    EXPECT_EQ(second_.counters.size(), round + 1);
    EXPECT_THAT(std::exchange(first_.counters, {}).size(), testing::AnyOf(60, 120));
  }
  EXPECT_FALSE(first_.transport.has_spare_receive_buffer(Channel::kControl));
  EXPECT_TRUE(second_.transport.has_spare_receive_buffer(Channel::kControl));
  int round_count = 0;
  while (scheduler_.run_round()) ++round_count;
  EXPECT_LE(round_count, 3) << "the backlog is bounded by socket_buffer_bytes";
}

TEST_F(StreamSchedulerTest, StreamWithCheapPassesKeepsUpBesideOneWithLongPasses) {
  const auto set_pass_duration = [&](TestStream& stream, std::int64_t duration_ns) {
    stream.task.run_pass = [this, &stream, duration_ns] {
      sockets_.now_ns += duration_ns;
      return stream.run_pass();
    };
  };
  set_pass_duration(first_, 10 * kMillisecondNs);
  set_pass_duration(second_, 10 * kMicrosecondNs);
  const std::vector<std::byte> long_batch = make_batch(std::vector<std::string>(60, "first"));
  const std::vector<std::byte> heartbeat = make_batch({"second"});
  constexpr std::size_t kHeartbeatCount = 100;  // Of one round, which is more than one pass reads.
  for (std::size_t round = 1; round <= 20; ++round) {
    for (int count = 0; count < 10; ++count)
      first_.transport.deliver_batch(Channel::kControl, {{long_batch, kDatagramSize}, {1, 2}});
    for (std::size_t count = 0; count < kHeartbeatCount; ++count)
      second_.transport.deliver_batch(Channel::kControl, {{heartbeat, kDatagramSize}, {1, 2}});
    scheduler_.run_round();
    EXPECT_EQ(first_.pass_count, round);
    // The first round has no earlier pass to compare with.
    ASSERT_EQ(second_.counters.size() == round * kHeartbeatCount, round > 1) << "round=" << round;
  }
}

TEST_F(StreamSchedulerTest, IsNotDrainedWhileSharedSocketHasBacklog) {
  sockets_.queue.assign(20, make_batch({"first"}));
  multiplexer_.route_datagrams();
  EXPECT_FALSE(second_.transport.receive(Channel::kControl).is_drained);
  multiplexer_.route_datagrams();
  EXPECT_TRUE(second_.transport.receive(Channel::kControl).is_drained);
}

TEST_F(StreamSchedulerTest, InterruptsWaitWhenAnotherThreadRoutesDatagram) {
  scheduler_.run_round();
  sockets_.on_wait = [&] {
    sockets_.queue = {make_batch({"first", "second"})};
    std::jthread([&] { multiplexer_.route_datagrams(); }).join();
  };
  scheduler_.wait_for_work(kSecondNs);
  EXPECT_EQ(sockets_.interrupt_count, 1);
  sockets_.on_wait = [] { FAIL() << "it blocked although an inbox has a datagram"; };
  scheduler_.wait_for_work(kSecondNs);
}

TEST(BatchPacerTest, SpacesBatchesUntilTheRateFillsThem) {
  const auto count_batches = [](std::uint64_t updates_per_ms, std::int64_t interval_ns) {
    BatchPacer pacer({.batch_interval_ns = interval_ns});
    int batch_count = 0;
    std::uint64_t sent_count = 0;
    std::int64_t next_batch_ns = 0;
    for (std::int64_t now_ns = 0; now_ns < 10 * kMillisecondNs; now_ns += kMicrosecondNs) {
      const std::uint64_t update_count = updates_per_ms * now_ns / kMillisecondNs;
      if (now_ns < next_batch_ns || update_count == std::exchange(sent_count, update_count)) continue;
      next_batch_ns = pacer.record_batch(1 + update_count, now_ns);
      ++batch_count;
    }
    return batch_count;
  };
  EXPECT_NEAR(count_batches(125, 0), 1250, 1);
  EXPECT_NEAR(count_batches(125, 50 * kMicrosecondNs), 200, 1);
  EXPECT_NEAR(count_batches(10, 50 * kMicrosecondNs), 100, 1);
  EXPECT_NEAR(count_batches(16000, 50 * kMicrosecondNs), 1250, 10);
}

}  // namespace
}  // namespace furlong
