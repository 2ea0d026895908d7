#include "node/host_diagnosis.hpp"

#include <gtest/gtest.h>

namespace furlong {
namespace {

TEST(HostDiagnosis, StartingPublisherIsNotReady) {
  Counters counters{};
  EXPECT_EQ(get_readiness(counters), StandbyReadiness::kNoStream);
  counters[Counter::kIsStandbyReady].set(1);
  EXPECT_EQ(get_readiness(counters), StandbyReadiness::kReady);
}

}  // namespace
}  // namespace furlong
