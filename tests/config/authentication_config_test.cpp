#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/config_authentication.hpp"
#include "config/key_file.hpp"
#include "support/temporary_directory.hpp"

namespace furlong {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class AuthenticationConfigTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"cluster.key", "feed.key"})
      create_key_file(directory.get_path(name), {generate_secret_key()});
  }

  [[nodiscard]] ClusterConfig parse_cluster(const std::string& address, const std::string& network_keys,
                                            const std::string& feed_keys = "",
                                            const std::string& sender_address = "127.0.0.1") const {
    return parse_config(fmt::format(R"(stream = "test"
                                       hosts = [{{name = "a", address = "{}", roles = ["publisher"]}}]
                                       [network]
                                       {}
                                       [feed]
                                       source = "udp"
                                       line_a = "0.0.0.0:14610"
                                       sender_addresses = ["{}"]
                                       {})",
                                    address, network_keys, sender_address, feed_keys),
                        directory.get_path("cluster.toml"))
        .cluster;
  }

  static Tag compute_tag(KeyStore& keys) {
    return keys.make_keys().front().gmac.compute_tag(std::array<std::byte, Gmac::kNonceSize>{}, {});
  }

  TemporaryDirectory directory;
};

TEST_F(AuthenticationConfigTest, OnlyLoopbackNeedsNoDecision) {
  for (const ClusterConfig& cluster :
       {parse_cluster("127.0.0.1", ""), parse_cluster("10.0.0.1", R"(authentication = "none")", "", "10.0.0.2")}) {
    EXPECT_FALSE(cluster.keys || cluster.feed_keys);
  }
  EXPECT_THAT([&] { check_keys(parse_cluster("10.0.0.1", ""), false); },
              ThrowsMessage<ConfigError>(HasSubstr(R"(set network.key_file, or set network.authentication = "none")")));
  EXPECT_THAT([&] { check_keys(parse_cluster("127.0.0.1", "", "", "10.0.0.2"), true); },
              ThrowsMessage<ConfigError>(HasSubstr("set feed.key_file")));
}

TEST_F(AuthenticationConfigTest, FeedHasAKeyOfItsOwn) {
  const ClusterConfig derived = parse_cluster("10.0.0.1", R"(key_file = "cluster.key")");
  EXPECT_NE(compute_tag(*derived.keys), compute_tag(*derived.feed_keys));
  // The sender's machine needs only the feed's file.
  const ClusterConfig separate = parse_cluster("10.0.0.1", R"(key_file = "absent.key")", R"(key_file = "feed.key")");
  EXPECT_NE(compute_tag(*separate.feed_keys), compute_tag(*derived.feed_keys));
  EXPECT_THAT([&] { check_keys(separate, false); }, ThrowsMessage<ConfigError>(HasSubstr("absent.key")));
  const ClusterConfig plain = parse_cluster("10.0.0.1", R"(key_file = "cluster.key")", R"(authentication = "none")");
  EXPECT_TRUE(plain.keys && !plain.feed_keys);
}

TEST_F(AuthenticationConfigTest, ContradictionIsAnError) {
  EXPECT_THAT([&] { return parse_cluster("127.0.0.1", "authentication = \"none\"\nkey_file = \"cluster.key\""); },
              ThrowsMessage<ConfigError>(HasSubstr("contradicts")));
  EXPECT_THAT([&] { return parse_cluster("127.0.0.1", R"(authentication = "key")"); },
              ThrowsMessage<ConfigError>(HasSubstr("network.key_file")));
}

}  // namespace
}  // namespace furlong
