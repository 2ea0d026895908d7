#include "protocol/clock_estimator.hpp"

#include <gtest/gtest.h>

namespace furlong {
namespace {

constexpr std::int64_t kTrueOffsetNs = -5 * kSecondNs;

// The probe takes delay_ns to reach a server on the publisher's host.
void probe(ClockEstimator& estimator, std::int64_t time_ns, std::int64_t delay_ns) {
  estimator.add_sample(time_ns, time_ns + delay_ns - kTrueOffsetNs, 0);
}

TEST(ClockEstimator, HasNoBoundWithoutASample) { EXPECT_FALSE(ClockEstimator(200).get_bound(0).is_known()); }

TEST(ClockEstimator, KeepsTheTightestSample) {
  ClockEstimator estimator(0);
  for (const std::int64_t delay_ns : {900'000, 20'000, 5'000'000}) probe(estimator, kSecondNs, delay_ns);
  EXPECT_EQ(estimator.get_bound(kSecondNs).offset_ns, kTrueOffsetNs - 20'000);
}

TEST(ClockEstimator, LoosensAtTheDriftRateUntilALooserSampleIsBetter) {
  ClockEstimator estimator(200);
  probe(estimator, 0, 0);
  EXPECT_NEAR(static_cast<double>(estimator.get_bound(kSecondNs).offset_ns - kTrueOffsetNs), -200'001, 1);
  probe(estimator, kSecondNs, 50'000);
  EXPECT_EQ(estimator.get_bound(kSecondNs).offset_ns, kTrueOffsetNs - 50'000);
}

}  // namespace
}  // namespace furlong
