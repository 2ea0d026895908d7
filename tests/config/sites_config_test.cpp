#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/config.hpp"
#include "config/host_list.hpp"
#include "protocol/sites/host_view.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// The addresses are of a documentation range, so this machine has none of them.
constexpr std::string_view kText = R"(
  stream = "test"
  sites = [{name = "b", transport = "unicast", max_age = "90ms", min_link_delay = "7ms"}]
  hosts = [
    {name = "source", site = "a", address = "198.51.100.1", roles = ["publisher"]},
    {name = "a1", site = "a", address = "198.51.100.2", roles = ["gateway"]},
    {name = "a2", site = "a", address = "198.51.100.3", roles = ["gateway"]},
    {name = "pool", site = "b", subnet = "203.0.113.0/24"},
    {name = "b1", site = "b", address = "198.51.100.4", roles = ["gateway"]},
    {name = "b2", site = "b", address = "198.51.100.5", roles = ["gateway"]},
    {name = "desk", site = "b", address = "198.51.100.6", roles = ["relay"]},
    {name = "c1", site = "c", address = "198.51.100.7", roles = ["gateway"]},
  ]
  [network]
  key_file = "cluster.key")";

ClusterConfig parse_edited(std::string_view old_text = "", std::string_view new_text = "") {
  std::string text(kText);
  return parse_config(text.replace(text.find(old_text), old_text.size(), new_text), "cluster.toml").cluster;
}

ClusterConfig make_host_view(const std::string& name, HostView view) {
  const ClusterConfig cluster = parse_edited();
  return make_view(cluster, find_host(cluster, name), view);
}

std::vector<std::string> list_names(const ClusterConfig& config) {
  std::vector<std::string> names;
  std::ranges::transform(config.hosts, std::back_inserter(names), &HostConfig::name);
  return names;
}

TEST(SitesConfig, EachSiteHasItsOwnHostsTransportAndMaxAge) {
  const ClusterConfig home = make_host_view("a1", HostView::kSite);
  EXPECT_THAT(list_names(home), ElementsAre("source", "a1", "a2"));
  EXPECT_EQ(home.transport, TransportKind::kMulticast);
  EXPECT_EQ(home.max_age_ns, kMillisecondNs);
  EXPECT_FALSE(home.is_relayed || home.has_leases);
  const ClusterConfig remote = make_host_view("desk", HostView::kSite);
  EXPECT_THAT(list_names(remote), ElementsAre("b1", "b2", "desk"));
  EXPECT_EQ(remote.transport, TransportKind::kUnicast);
  EXPECT_EQ(remote.max_age_ns, 90 * kMillisecondNs);
  EXPECT_EQ(remote.count_publishers(), 2);
  EXPECT_TRUE(remote.is_relayed && remote.may_join(0xCB00'7105));
}

TEST(SitesConfig, OnlyASiteWithTheMirrorGroupHasMirrorThreads) {
  const ClusterConfig cluster = parse_edited("[network]", "[network]\nmirror_group = \"239.255.70.3\"");
  for (const HostConfig& host : cluster.hosts) {
    const ClusterConfig view = make_view(cluster, host, get_writer_view(cluster, host));
    EXPECT_EQ(find_host(view, host.name).has_mirror_thread, host.site == "a") << host.name;
  }
}

TEST(SitesConfig, RemoteSitesDoNotSeeEachOtherOnTheLink) {
  EXPECT_THAT(list_names(make_host_view("a1", HostView::kLinkServer)), ElementsAre("a1", "b1", "b2", "c1"));
  EXPECT_THAT(list_names(make_host_view("b1", HostView::kLinkServer)), ElementsAre("b1", "b2"));
  EXPECT_THAT(list_names(make_host_view("b1", HostView::kLinkClient)), ElementsAre("a1", "a2", "b1", "b2"));
  EXPECT_EQ(make_host_view("b1", HostView::kLinkClient).base_port, 16'600);
}

TEST(SitesConfig, ErrorsNameTheirCause) {
  const std::vector<std::array<std::string_view, 3>> cases{
      {R"("c1", site = "c",)", R"("c1",)", "every host needs one"},
      {R"("desk", site = "b", address = "198.51.100.6", roles = ["relay"])",
       R"("desk", site = "d", address = "198.51.100.6")", R"(needs a host with roles = ["gateway"])"},
      {R"(["relay"])", R"(["publisher"])", "must be at one site"},
      {R"(["publisher"])", R"(["publisher", "gateway"])", "cannot be a gateway"},
      {R"({name = "b",)", R"({name = "z"}, {name = "b",)", "no [[hosts]] table has this site"},
      {R"({name = "b",)", R"({name = "a", max_age = "2ms"}, {name = "b",)", "top-level max_age"},
      {R"({name = "b",)", R"({name = "b"}, {name = "b",)", "must be unique"},
      {R"(min_link_delay = "7ms")", "link_copies = 3", "link_copies = 3"},
      {R"("90ms")", R"("7ms")", R"(must be below the site's max_age for stream "test")"},
      {R"(max_age = "90ms", )", "", R"(must be below the site's max_age for stream "test")"},
      {"[network]", "[network]\nlink_base_port = 14602", "apart from"},
      {"[network]", "[network]\nbase_port = 65000", "link_base_port"},
      {R"("pool", site = "b")", R"("pool", site = "d")",
       R"(cluster.toml:8: hosts[3].site = "d": this site has no gateway)"},
      {R"("pool", site = "b",)", R"("pool",)", "cluster.toml:8: hosts[3].site"},
      {"113.0/24", "113.1/24", "expected 203.0.113.0"},
      {"113.0/24", "113.0", "such as"},
      {"113.0/24", "113.0/33", "such as"},
      {"203.0.113.0/24", "224.0.0.0/8", "such as"},
      {R"(0/24")", R"(0/24", address = "203.0.113.1")", "has no address"},
      {R"(0/24")", R"(0/24", roles = ["recovery"])", "only plain hosts"},
      {R"(0/24"})", R"(0/24"}, {name = "other", site = "b", subnet = "203.0.0.0/16"})", "overlaps"},
      {R"(key_file = "cluster.key")", R"(authentication = "none")", "only with a key"},
  };
  for (const auto& edit : cases)
    EXPECT_THAT([&] { parse_edited(edit[0], edit[1]); }, ThrowsMessage<ConfigError>(HasSubstr(std::string(edit[2]))))
        << edit[1];
}

TEST(SitesConfig, ReloadReplacesAGatewayButDoesNotChangeItsRole) {
  EXPECT_NO_THROW(require_reloadable(parse_edited(), parse_edited("100.3", "100.33")));
  EXPECT_THROW(require_reloadable(parse_edited(), parse_edited(R"(["gateway"])", R"(["recovery"])")), ConfigError);
}

}  // namespace
}  // namespace furlong
