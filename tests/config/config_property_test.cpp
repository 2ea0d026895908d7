#include <gtest/gtest.h>

#include <array>
#include <random>

#include "config/config_invariants.hpp"
#include "config/config_values.hpp"

namespace furlong {
namespace {

constexpr std::string_view kCompleteConfig = R"(stream = "equities"
max_instruments = 50000
max_age = "2ms"
[network]
transport = "unicast"
live_group = "239.1.1.1"
repair_group = "239.1.1.2"
base_port = 20000
mtu = 9000
[recovery]
reorder_window_updates = 4096
request_timeout = "5ms"
clock_drift_ppm = 100
[failover]
takeover_timeout = "20ms"
retained_feed_updates = 65536
[feed]
source = "udp"
line_a = "239.1.1.3:5000"
sender_addresses = ["10.0.0.9"]
rate = 1000
[metrics]
base_port = 9000
[[hosts]]
name = "alpha"
address = "10.0.0.1"
roles = ["publisher"]
ring_slots = 8192
[[hosts]]
name = "beta"
address = "10.0.0.2"
roles = ["relay", "recovery"]
)";

constexpr std::array kValues{"0",
                             "-1",
                             "1",
                             "901",
                             "4096",
                             "4097",
                             "65535",
                             "16777215",
                             "4294968796",
                             "9223372036854775807",
                             "1.5",
                             "nan",
                             "true",
                             "[]",
                             "{}",
                             "1979-05-27",
                             R"("")",
                             R"("alpha")",
                             R"("../x")",
                             R"("\u001b[2J")",
                             R"("a\u0000")",
                             R"("0ms")",
                             R"("4ms")",
                             R"("1s")",
                             R"("nanms")",
                             R"("-1s")",
                             R"("10.0.0.1")",
                             R"("0.0.0.0")",
                             R"("239.1.1.1")",
                             R"("multicast")",
                             R"(["relay"])",
                             R"(["publisher", "relay"])"};

std::size_t draw_index(std::mt19937_64& random, std::size_t size) { return random() % size; }

void mutate_text(std::string& text, std::mt19937_64& random) {
  const std::size_t offset = draw_index(random, text.size());
  const std::size_t line_begin = text.rfind('\n', offset) + 1;
  const std::size_t line_end = std::min(text.find('\n', line_begin), text.size());
  const std::size_t equals_index = text.find('=', line_begin);
  switch (draw_index(random, 6)) {
    case 0:
      text[offset] = static_cast<char>(random());
      break;
    case 1:
      text.erase(line_begin, line_end - line_begin);
      break;
    default:
      if (equals_index < line_end) {
        text.replace(equals_index + 1, line_end - equals_index - 1, kValues[draw_index(random, kValues.size())]);
      }
  }
}

TEST(ConfigProperty, MutatedFileIsValidOrRejectedWithItsName) {
  std::array<int, 2> outcome_counts{};
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    std::mt19937_64 random(seed);
    std::string text(kCompleteConfig);
    for (std::uint64_t step = 0; step <= seed % 2; ++step) mutate_text(text, random);
    bool is_accepted = false;
    ASSERT_EQ(check_config_contract(text, is_accepted), "") << "seed=" << seed << "\n" << text;
    ++outcome_counts[is_accepted ? 1 : 0];
  }
  EXPECT_GT(outcome_counts[0], 1000);
  EXPECT_GT(outcome_counts[1], 1000);
}

TEST(ConfigProperty, InvariantCheckDetectsPlantedViolation) {
  ClusterConfig cluster = parse_config(kCompleteConfig, "test.toml").cluster;
  EXPECT_EQ(find_violated_invariant(cluster), "");
  cluster.hosts[1].address = cluster.hosts[0].address;
  EXPECT_EQ(find_violated_invariant(cluster), "addresses are unique");
}

TEST(ConfigProperty, FormattedDurationParsesToFourDigits) {
  for (std::uint64_t seed = 0; seed < 10'000; ++seed) {
    std::mt19937_64 random(seed);
    const auto duration_ns = static_cast<std::int64_t>(random() >> (8 + random() % 56));
    const auto parsed_ns = parse_duration_ns(format_duration(duration_ns));
    ASSERT_TRUE(parsed_ns) << duration_ns;
    ASSERT_LE(std::abs(*parsed_ns - duration_ns), duration_ns / 1000) << duration_ns;
  }
}

}  // namespace
}  // namespace furlong
