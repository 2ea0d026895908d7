#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/config.hpp"

namespace furlong {
namespace {

constexpr std::string_view kUdpFeed =
    "feed = {source = 'udp', line_a = '239.255.71.1:14610', sender_addresses = ['127.0.0.9']}";

ClusterConfig parse_cluster(std::string_view network_keys, std::string_view feed_table,
                            std::string_view host_keys = "") {
  const std::string text = fmt::format(
      "stream = 's'\nnetwork = {{{}}}\n{}\n[[hosts]]\nname = 'alpha'\nroles = ['publisher']\n"
      "[[hosts]]\nname = 'beta'\nroles = ['publisher']\ndirectory = 'beta'\n{}",
      network_keys, feed_table, host_keys);
  return parse_config(text, "c.toml").cluster;
}

TEST(MirrorConfig, GivesTwoLiveGroupsWithAndWithoutMirrorSource) {
  EXPECT_EQ(parse_cluster("mirror_group = '239.0.0.3'", kUdpFeed).get_live_groups().size(), 2U);
  EXPECT_EQ(parse_cluster("mirror_group = '239.0.0.3', mirror_source = 'active'", "").get_live_groups().size(), 2U);
  EXPECT_EQ(parse_cluster("", kUdpFeed).get_live_groups().size(), 1U);
}

TEST(MirrorConfig, RefusesStandbySourceWithTheUpgradeStep) {
  EXPECT_THAT([] { parse_cluster("mirror_group = '239.0.0.3', mirror_source = 'standby'", kUdpFeed); },
              testing::ThrowsMessage<ConfigError>(testing::HasSubstr("remove this key")));
}

TEST(MirrorConfig, RejectsInconsistentKeys) {
  const auto expect_error = [](std::string_view network_keys, std::string_view host_keys, const char* message) {
    EXPECT_THAT([&] { parse_cluster(network_keys, "", host_keys); },
                testing::ThrowsMessage<ConfigError>(testing::HasSubstr(message)));
  };
  expect_error("mirror_group = '239.0.0.3', mirror_source = 'both'", "", R"(only "active")");
  expect_error("mirror_group = '239.0.0.3', transport = 'unicast'", "", R"(requires transport = "multicast")");
  expect_error("mirror_group = '239.255.70.1'", "", "must differ");
  expect_error("mirror_source = 'active'", "", "requires network.mirror_group");
  expect_error("", "mirror_address = '127.0.1.2'", "requires network.mirror_group");
  expect_error("mirror_group = '239.0.0.3'", "mirror_address = '127.0.0.1'", "must be unique");
}

}  // namespace
}  // namespace furlong
