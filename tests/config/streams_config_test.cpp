#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/config.hpp"
#include "config/host_list.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kHosts = R"(
hosts = [
  {name = "a", directory = "a", roles = ["publisher"]},
  {name = "b", directory = "b", roles = ["recovery"], recovery_threads = 2},
  {name = "c", directory = "c", writer_cpu = [4, 5], ring_slots = 8192},
  {name = "d", directory = "d", streams = ["nyse"]},
]
)";
constexpr std::string_view kStreams = R"(
[[streams]]
name = "nyse"
number = 1

[[streams]]
name = "arca"
number = 2
)";

ClusterFile parse_file(std::string_view tables, std::string_view arca_keys = "", std::string_view top_keys = "") {
  return parse_cluster_file(fmt::format("{}{}{}{}{}", top_keys, kHosts, tables, kStreams, arca_keys), "c.toml");
}

std::vector<std::string> list_names(const std::vector<const Config*>& streams) {
  std::vector<std::string> names;
  names.reserve(streams.size());
  for (const Config* config : streams) names.push_back(config->cluster.stream);
  return names;
}

TEST(StreamsConfigTest, InheritsAndOverridesSettings) {
  const ClusterFile file = parse_file(R"(
[recovery]
request_timeout = "7ms"
clock_drift_ppm = 50
[feed]
source = "udp"
sender_addresses = ["127.0.0.9"]
line_a = "239.1.0.1:15000"
)",
                                      R"(
max_age = "400ms"
ring_slots = 4096
recovery.clock_drift_ppm = 60
feed.line_a = "239.1.0.2:15000"
hosts.a = {writer_cpu = 2, ring_slots = 16384}
)",
                                      "max_age = '2ms'\nmax_instruments = 100");
  const Config& nyse = find_stream(file, "nyse");
  const Config& arca = find_stream(file, "arca");
  EXPECT_EQ(nyse.cluster.max_age_ns, 2 * kMillisecondNs);
  EXPECT_EQ(arca.cluster.max_age_ns, 400 * kMillisecondNs);
  EXPECT_EQ(arca.cluster.takeover_timeout_ns, 50 * kMillisecondNs);
  EXPECT_EQ(arca.cluster.max_instruments, 100);
  EXPECT_EQ(arca.cluster.request_timeout_ns, 7 * kMillisecondNs);
  EXPECT_EQ(std::pair(nyse.cluster.clock_drift_ppm, arca.cluster.clock_drift_ppm), std::pair(50L, 60L));
  EXPECT_EQ(format_endpoint(arca.feed.line_a), "239.1.0.2:15000");
  EXPECT_EQ(arca.feed.sender_addresses, nyse.feed.sender_addresses);
  EXPECT_EQ(find_host(nyse.cluster, "c").ring_slots, 8192);
  EXPECT_EQ(find_host(arca.cluster, "c").ring_slots, 4096);
  EXPECT_EQ(find_host(arca.cluster, "a").ring_slots, 16384);
  EXPECT_EQ(find_host(arca.cluster, "a").writer_cpu, 2);
  EXPECT_EQ(find_host(nyse.cluster, "a").writer_cpu, -1);
  EXPECT_EQ(find_host(nyse.cluster, "c").writer_cpu, 4);
  EXPECT_EQ(find_host(arca.cluster, "c").writer_cpu, 5);
}

TEST(StreamsConfigTest, GivesEachStreamItsHostsAndRoles) {
  const ClusterFile file = parse_file("", R"(publishers = ["c", "b"])");
  EXPECT_THAT(list_names(list_host_streams(file, "a", Role::kPublisher)), ElementsAre("nyse"));
  EXPECT_THAT(list_names(list_host_streams(file, "a", Role::kReceiver)), ElementsAre("arca"));
  EXPECT_THAT(list_names(list_host_streams(file, "a", Role::kRecovery)), ElementsAre("nyse"));
  EXPECT_THAT(list_names(list_host_streams(file, "b", Role::kRecovery)), ElementsAre("nyse", "arca"));
  EXPECT_THAT(list_names(list_host_streams(file, "d", Role::kReader)), ElementsAre("nyse"));
  EXPECT_EQ(find_stream(file, "arca").cluster.hosts.front().name, "c");
}

TEST(StreamsConfigTest, SharesEveryPortExceptThoseOfPublishers) {
  const ClusterFile file = parse_file("", R"(publishers = ["b"])");
  const ClusterConfig& nyse = file.streams[0].cluster;
  const ClusterConfig& arca = file.streams[1].cluster;
  const std::uint32_t address = find_host(nyse, "a").address;
  EXPECT_EQ(nyse.get_endpoint(address, Port::kWriter).port, 14'607);
  EXPECT_EQ(arca.get_endpoint(address, Port::kWriter).port, 14'602);
  EXPECT_EQ(nyse.get_endpoint(address, Port::kRecovery).port, 14'603);
  EXPECT_EQ(format_endpoint(nyse.get_endpoint(nyse.live_group, Port::kLive)), "239.255.70.5:14600");
  EXPECT_EQ(format_endpoint(arca.get_endpoint(arca.repair_group, Port::kRepair)), "239.255.70.10:14601");
}

TEST(StreamsConfigTest, DerivesBatchIntervalFromFullestReceiverThread) {
  const auto get_interval_ns = [](std::string_view arca_keys) {
    return find_stream(parse_file("", arca_keys), "arca").cluster.batch_interval_ns;
  };
  EXPECT_EQ(get_interval_ns(""), 16 * kMicrosecondNs);
  EXPECT_EQ(get_interval_ns("publishers = ['b']"), 0) << "no thread has both streams";
  EXPECT_EQ(get_interval_ns("max_age = '20us'"), 5 * kMicrosecondNs);
  EXPECT_EQ(get_interval_ns("network.batch_interval = '0s'"), 0);
  EXPECT_EQ(parse_file("[network]\nbatch_interval = '9ns'").streams[1].cluster.batch_interval_ns, 9);
}

TEST(StreamsConfigTest, SizesServersRingForItsTable) {
  const ClusterFile file = parse_file("", "max_instruments = 1_500_000");
  EXPECT_EQ(find_host(file.streams[0].cluster, "b").ring_slots, 1U << 18U);
  EXPECT_EQ(find_host(file.streams[1].cluster, "b").ring_slots, 1U << 22U);
  const std::string text = "stream = 's'\nmax_instruments = 1_500_000\nhosts = [{name = 'a', roles = ['publisher']}]";
  EXPECT_EQ(parse_config(text, "c.toml").cluster.hosts[0].ring_slots, 1U << 22U);
}

// A reader of every instrument is otherwise lapped during each of its snapshots.
TEST(StreamsConfigTest, SizesPlainHostsRingForALargeTable) {
  const ClusterFile file = parse_file("max_instruments = 1_500_000");
  EXPECT_EQ(find_host(file.streams[0].cluster, "d").ring_slots, 1U << 22U);
  EXPECT_EQ(find_host(parse_file("").streams[0].cluster, "d").ring_slots, 1U << 17U);
  const std::string text =
      "stream = 's'\nmax_instruments = 1_500_000\nhosts = [{name = 'a', roles = ['publisher']}, {name = 'b', directory "
      "= 'b'}]";
  EXPECT_EQ(parse_config(text, "c.toml").cluster.hosts[1].ring_slots, 1U << 22U);
}

TEST(StreamsConfigTest, LetsLinkedHandlerIgnoreInheritedFeed) {
  const ClusterFile file = parse_file("[feed]\nrate = 5", "feed = {source = 'linked', age_from = 'arrival'}");
  EXPECT_TRUE(file.streams[0].has_feed_table);
  EXPECT_FALSE(file.streams[1].has_feed_table);
}

TEST(StreamsConfigTest, RejectsInvalidFiles) {
  const std::vector<std::array<std::string_view, 3>> cases{
      {"", "typo = 1", "streams[1].typo = 1: unknown key"},
      {"", "metrics.base_port = 1", "streams[1].metrics = {...}: unknown key"},
      {"", "network.mtu = 9000", "streams[1].network.mtu = 9000: unknown key"},
      {"[recovery]\ntypo = 1", "", ":9: recovery.typo = 1: unknown key"},
      {"", "max_age = 1", "streams[1].max_age = 1: expected a duration"},
      {"", "publishers = []", "streams[1].publishers = []: name one or more hosts"},
      {"", "publishers = ['x']", R"(no [[hosts]] table has the name "x")"},
      {"", "publishers = ['a', 'a']", "a host is listed twice"},
      {"", "hosts.d.ring_slots = 4096", "streams[1].hosts.d = {...}: unknown key"},
      {"", "hosts.c.writer_cpu = 1", "streams[1].hosts.c.writer_cpu = 1: unknown key"},
      {"", "publishers = ['c']\nhosts.c.writer_cpu = 5", "two threads have cpu=5"},
      {"", "network.live_group = '239.255.70.6'", R"(the group 239.255.70.6, which stream "nyse" already uses)"},
      {"", "network.mirror_group = '239.1.1.1'", "requires network.mirror_group"},
      {"[network]\nlive_group = '239.255.255.250'", "", "streams[1].number = 2: gives live_group=240.0.0.2"},
      {"[network]\nbase_port = 65525", "", "streams[1].number = 2: gives ports above 65535"},
      {"[feed]\nsource = 'udp'\nsender_addresses = ['127.0.0.1']\nline_a = '0.0.0.0:15000'", "",
       R"(the line 127.0.0.1:15000, which stream "nyse" already uses)"},
      {"", "[[streams]]\nname = 'nyse'\nnumber = 3", "names must be unique"},
      {"", "[[streams]]\nname = 'iex'\nnumber = 2", "numbers must be unique"},
      {"", "[[streams]]\nname = 'iex'", "streams[2].number is not set"},
  };
  for (const auto& texts : cases) {
    EXPECT_THAT([&] { (void)parse_file(texts[0], texts[1]); }, ThrowsMessage<ConfigError>(HasSubstr(texts[2])));
  }
  EXPECT_THAT([] { (void)parse_file("", "", "stream = 's'"); }, ThrowsMessage<ConfigError>(HasSubstr("either this")));
  EXPECT_THAT([] { (void)find_stream(parse_file(""), ""); }, ThrowsMessage<ConfigError>(HasSubstr("nyse, arca")));
}

TEST(StreamsConfigTest, RefusesReloadWithAnotherNumber) {
  const ClusterFile file = parse_file("");
  ClusterConfig renumbered = file.streams[1].cluster;
  renumbered.stream = "nyse";
  EXPECT_THROW(require_reloadable(file.streams[0].cluster, renumbered), ConfigError);
}

}  // namespace
}  // namespace furlong
