#include "protocol/receiver/relay.hpp"

#include <gtest/gtest.h>

#include <tuple>

#include "protocol/message_decoder.hpp"
#include "support/message_edits.hpp"

namespace furlong {
namespace {

// The epoch counter, first sequence and end sequence of one send call.
using Send = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>;

class RelayTest : public testing::Test, public DatagramSink {
 protected:
  RelayTest() {
    const ProbeMessage probe{.cookie = context.get_cookie(1), .purpose = ProbePurpose::kSubscribe};
    relay.on_probe({.host_index = 1, .bytes = encode_unsealed(probe)}, 0);
  }

  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    const auto last_datagram =
        batch.bytes.subspan((batch.bytes.size() - 1) / batch.datagram_size * batch.datagram_size);
    sends.emplace_back(read_unaligned<WireHeader>(batch.bytes).epoch.counter, get_data_range(batch.bytes).begin,
                       get_data_range(last_datagram).end);
    return batch.bytes.size();
  }

  // An empty range is a heartbeat.
  void receive(std::uint64_t epoch_counter, const Range& range) {
    encoder.begin_data(MessageType::kLive, {epoch_counter, 1});
    if (range.is_empty()) encoder.add_heartbeat(range.begin, 0);
    for (std::uint64_t sequence = range.begin; sequence < range.end; ++sequence) {
      encoder.add_update({make_trade(0, 0, {1, sequence}), sequence});
    }
    decoder.visit_messages(encoder.finish_data(), context.get_endpoint(0, Port::kWriter),
                           [&](const Message& message) { relay.on_live(DataMessage(message), 0); });
  }

  ClusterConfig config{.stream = "relay", .hosts = {{.address = 1, .is_relay = true}, {.address = 2}}};
  Counters counters{};
  HostContext context{config, 0, *this, counters, 1};
  BatchEncoder encoder{config};
  MessageDecoder decoder{config, 0, counters};
  Relay relay{context};
  std::vector<Send> sends;
};

TEST_F(RelayTest, JoinsWaitingDatagramsIntoFullSends) {
  std::uint64_t end = 1;
  for (; sends.empty(); ++end) {
    receive(1, {end, end});
    receive(1, {end, end + 1});
  }
  receive(1, {end, end + 100});
  relay.flush(0);
  EXPECT_GT(end, encoder.get_max_update_count());
  EXPECT_EQ(sends, (std::vector<Send>{{1, 1, end}, {1, end, end + 100}}));
}

TEST_F(RelayTest, KeepsSequencesAcrossLossAndEpochChange) {
  receive(1, {1, 3});
  receive(1, {5, 6});
  receive(2, {6, 8});
  receive(2, {8, 8});
  relay.flush(0);
  EXPECT_EQ(sends, (std::vector<Send>{{1, 1, 3}, {1, 5, 6}, {2, 6, 8}, {2, 8, 8}}));
}

TEST_F(RelayTest, ForwardsWithoutFlushAfterTimeout) {
  receive(1, {1, 3});
  relay.poll(kMicrosecondNs);
  EXPECT_TRUE(sends.empty());
  relay.poll(kMillisecondNs);
  relay.poll(2 * kMillisecondNs);
  EXPECT_EQ(sends, (std::vector<Send>{{1, 1, 3}}));
}

}  // namespace
}  // namespace furlong
