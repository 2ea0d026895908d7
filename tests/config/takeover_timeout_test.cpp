#include <fmt/format.h>
#include <gtest/gtest.h>

#include "config/config.hpp"

namespace furlong {
namespace {

std::int64_t get_default_timeout_ns(std::string_view max_age) {
  const std::string text =
      fmt::format("stream = 's'\nmax_age = '{}'\n[[hosts]]\nname = 'alpha'\nroles = ['publisher']", max_age);
  return parse_config(text, "cluster.toml").cluster.takeover_timeout_ns;
}

// It must exceed a few scheduler time slices, and stay below a reader's default max_lag_ns.
TEST(TakeoverTimeout, DefaultIsHalfOfMaxAgeWithin20To50Milliseconds) {
  EXPECT_EQ(get_default_timeout_ns("1ms"), 20 * kMillisecondNs);
  EXPECT_EQ(get_default_timeout_ns("50ms"), 25 * kMillisecondNs);
  EXPECT_EQ(get_default_timeout_ns("100ms"), 50 * kMillisecondNs);
  EXPECT_EQ(get_default_timeout_ns("1s"), 50 * kMillisecondNs);
}

}  // namespace
}  // namespace furlong
