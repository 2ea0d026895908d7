#include "protocol/receiver/witness_repair.hpp"

#include <gtest/gtest.h>

#include "protocol/message_decoder.hpp"
#include "support/test_host.hpp"

namespace furlong {
namespace {

constexpr Epoch kEpoch{1, 1};
constexpr std::uint32_t kStandby = 0;
constexpr std::uint32_t kOtherHost = 1;
constexpr std::uint32_t kWitness = 2;

class WitnessRepairTest : public testing::Test, public DatagramSink {
 protected:
  WitnessRepairTest() {
    writer_.install({.epoch = kEpoch}, {}, {}, 0);
    Update restatement = make_status(0, 0, TradingStatus::kTrading);
    restatement.reserved = kRestatementStep;
    writer_.append_update(restatement, 0);
    writer_.commit();
  }

  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    answer_.assign(batch.bytes.begin(), batch.bytes.end());
    return answer_.size();
  }

  void request_update(std::uint32_t host_index, std::uint64_t cookie, const Epoch& epoch = kEpoch) {
    const RequestMessage request{.cookie = cookie, .range_count = 1, .ranges = {Range{1, 2}}};
    witness_.on_request({MessageType::kRepairRequest, epoch, host_index, false, std::as_bytes(std::span(&request, 1))});
  }

  ClusterConfig config_{
      .stream = "test",
      .max_instruments = 16,
      .hosts = {{.address = 1, .is_publisher = true, .is_recovery = true}, {.address = 2}, {.address = 3}}};
  Counters counters_{};
  HostContext context_{config_, kWitness, *this, counters_, 1};
  test_support::MemorySegment segment_{{.max_instruments = 16, .ring_slots = 64, .max_age_ns = kSecondNs}};
  SegmentWriter writer_{segment_.get_bytes()};
  WitnessRepair witness_{context_, writer_};
  std::vector<std::byte> answer_;
};

TEST_F(WitnessRepairTest, AnswersOnlyAPublisherWithItsCookieAndEpoch) {
  request_update(kOtherHost, context_.get_cookie(kOtherHost));
  request_update(kStandby, context_.get_cookie(kOtherHost));
  request_update(kStandby, context_.get_cookie(kStandby), {2, 2});
  EXPECT_TRUE(answer_.empty());
  request_update(kStandby, context_.get_cookie(kStandby));
  EXPECT_FALSE(answer_.empty());
}

TEST_F(WitnessRepairTest, AnswerCountsOnlyFromTheHostThatWasAsked) {
  request_update(kStandby, context_.get_cookie(kStandby));
  MessageDecoder decoder(config_, counters_);
  const auto is_accepted_from = [&](std::uint32_t host_index) {
    return decoder.decode(answer_, context_.get_endpoint(host_index, Port::kWriter)).has_value();
  };
  EXPECT_FALSE(is_accepted_from(kWitness));
  decoder.permit_witness(kWitness);
  EXPECT_TRUE(is_accepted_from(kWitness));
  EXPECT_FALSE(is_accepted_from(kOtherHost));
}

}  // namespace
}  // namespace furlong
