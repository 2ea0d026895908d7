#include "protocol/delivery/redundancy_policy.hpp"

#include <gtest/gtest.h>

namespace furlong {
namespace {

class RedundancyPolicyTest : public testing::Test {
 protected:
  // Returns the copy count after a majority has reported loss_percent at time_ms.
  std::size_t report_loss(std::uint8_t loss_percent, std::int64_t time_ms) {
    for (const std::uint32_t host_index : {1U, 2U}) {
      policy.on_report(host_index, {.purpose = ProbePurpose::kLossReport, .loss_percent = loss_percent},
                       time_ms * kMillisecondNs);
    }
    return policy.get_copy_count(time_ms * kMillisecondNs);
  }

  ClusterConfig config{.hosts = std::vector<HostConfig>(4)};
  RedundancyPolicy policy{config};
};

TEST_F(RedundancyPolicyTest, BacksOffIfCopiesDoNotLowerTheLoss) {
  EXPECT_EQ(report_loss(10, 0), 1U);
  EXPECT_EQ(report_loss(10, 10), 1U);  // It may predate the copies.
  EXPECT_EQ(report_loss(10, 30), 0U);
  EXPECT_EQ(report_loss(10, 500), 0U);
  EXPECT_EQ(report_loss(10, 600), 1U);
  EXPECT_EQ(report_loss(10, 630), 0U);
  EXPECT_EQ(report_loss(10, 2600), 0U);
}

TEST_F(RedundancyPolicyTest, EndsTheCopiesAlthoughSomeLossRemains) {
  ASSERT_EQ(report_loss(50, 0), 1U);
  ASSERT_EQ(report_loss(7, 30), 2U);
  for (std::int64_t time_ms = 60; time_ms < 2030; time_ms += 30) ASSERT_EQ(report_loss(7, time_ms), 2U);
  EXPECT_EQ(policy.get_copy_count(2030 * kMillisecondNs), 0U);
}

TEST_F(RedundancyPolicyTest, AddsNoCopiesToTheUnicastTransport) {
  config.transport = TransportKind::kUnicast;
  EXPECT_EQ(report_loss(10, 0), 0U);
}

}  // namespace
}  // namespace furlong
