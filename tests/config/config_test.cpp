#include "config/config.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/config_values.hpp"

namespace furlong {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

constexpr std::string_view kPublisherTable = "[[hosts]]\nname = \"alpha\"\nroles = [\"publisher\"]\n";

// `settings` starts on line 2; `host_settings` continues the table of host alpha.
Config parse_settings(std::string_view settings, std::string_view host_settings = "") {
  return parse_config(fmt::format("stream = \"s\"\n{}\n{}{}", settings, kPublisherTable, host_settings), "etc/c.toml");
}

TEST(Config, MinimalFileStaysOnLoopback) {
  const Config config = parse_settings("", "[[hosts]]\nname = 'beta'\ndirectory = 'run'");
  ASSERT_EQ(config.cluster.hosts.size(), 2);
  const HostConfig& alpha = config.cluster.hosts[0];
  const HostConfig& beta = config.cluster.hosts[1];
  EXPECT_EQ(alpha.address, 0x7F000001);
  EXPECT_EQ(beta.address, 0x7F000002);
  EXPECT_TRUE(alpha.is_publisher && alpha.is_recovery);
  EXPECT_FALSE(beta.is_publisher || beta.is_recovery);
  EXPECT_TRUE(beta.is_forwarding_allowed);
  EXPECT_EQ(alpha.ring_slots, 1 << 21);
  EXPECT_EQ(beta.ring_slots, 1 << 20);
  EXPECT_EQ(alpha.directory, "/dev/shm");
  EXPECT_EQ(beta.directory, "etc/run");
  EXPECT_EQ(config.metrics.address, 0x7F000001);
  EXPECT_EQ(config.metrics.base_port, config.cluster.base_port);
}

// docs/configuration.md has these sizes.
TEST(Config, AcceptsTheDocumentedMtuForUserKinds) {
  const auto parse_sizes = [](int kind_count, int mtu) {
    return parse_settings(fmt::format("user_kind_count = {}\nnetwork.mtu = {}", kind_count, mtu));
  };
  EXPECT_NO_THROW(parse_sizes(6, 576));
  for (int kind_count = 7; kind_count <= 16; ++kind_count) {
    const int mtu = 355 + 32 * kind_count;
    EXPECT_NO_THROW(parse_sizes(kind_count, mtu));
    EXPECT_THAT([&] { parse_sizes(kind_count, mtu - 1); },
                ThrowsMessage<ConfigError>(HasSubstr(fmt::format("raise network.mtu to {}", mtu))));
  }
}

TEST(Config, ReadsClusterKeys) {
  const Config config = parse_settings(R"(max_instruments = 16777214
max_age = "1.5ms"
segment_group = "traders"
network = {transport = "unicast", live_group = "239.0.0.1", repair_group = "239.0.0.2", base_port = 2000, mtu = 9000, multicast_ttl = 4, socket_buffer_bytes = 100000, idle_sleep = "7us"}
recovery = {reorder_window_updates = 2048, request_timeout = "1s", host_bytes_per_second = 200000, total_bytes_per_second = 300000, clock_drift_ppm = 900}
failover = {takeover_timeout = "5000000ns", retained_feed_updates = 4096}
metrics = {address = "host", base_port = 0})");
  const ClusterConfig& cluster = config.cluster;
  EXPECT_EQ(std::tie(cluster.stream, cluster.max_instruments, cluster.max_age_ns, cluster.segment_group),
            std::tuple("s", 16777214U, 1'500'000, "traders"));
  EXPECT_EQ(std::tie(cluster.transport, cluster.live_group, cluster.repair_group, cluster.base_port, cluster.mtu),
            std::tuple(TransportKind::kUnicast, 0xEF000001, 0xEF000002, 2000, 9000U));
  EXPECT_EQ(std::tie(cluster.multicast_ttl, cluster.socket_buffer_bytes, cluster.idle_sleep_ns),
            std::tuple(4, 100'000, 7000));
  EXPECT_EQ(std::tie(cluster.reorder_window_updates, cluster.request_timeout_ns, cluster.host_repair_bytes_per_second,
                     cluster.total_repair_bytes_per_second, cluster.clock_drift_ppm),
            std::tuple(2048U, kSecondNs, 200'000U, 300'000U, 900));
  EXPECT_EQ(std::tie(cluster.takeover_timeout_ns, cluster.retained_feed_updates), std::tuple(5'000'000, 4096U));
  EXPECT_EQ(std::tie(config.metrics.uses_host_address, config.metrics.base_port), std::tuple(true, 0));
}

TEST(Config, ReadsHostKeys) {
  const HostConfig host = parse_settings("", R"(address = "10.1.2.3"
directory = "/mnt/huge"
ring_slots = 4096
idle = "sleep"
writer_cpu = 1
sender_cpu = 2
recovery_cpu = 3)")
                              .cluster.hosts.front();
  EXPECT_EQ(std::tie(host.address, host.directory, host.ring_slots, host.idle_strategy),
            std::tuple(0x0A010203U, "/mnt/huge", 4096U, IdleStrategy::kSleep));
  EXPECT_EQ(std::tie(host.writer_cpu, host.sender_cpu, host.recovery_cpu), std::tuple(1, 2, 3));
}

TEST(Config, ReadsFeedKeys) {
  const FeedConfig feed = parse_settings(R"([feed]
source = "udp"
line_a = "239.1.0.1:15000"
line_b = "0.0.0.0:15001"
sender_addresses = ["10.0.0.250"]
path = "ticks.csv"
speed = 2
refresh_cycle = "0s"
burst_rate = 1e7)")
                              .feed;
  EXPECT_EQ(std::tie(feed.source, feed.line_a, feed.line_b),
            std::tuple(FeedSourceKind::kUdp, Endpoint{0xEF010001, 15'000}, Endpoint{0, 15'001}));
  EXPECT_THAT(feed.sender_addresses, testing::ElementsAre(0x0A0000FA));
  EXPECT_EQ(std::tie(feed.path, feed.speed, feed.refresh_cycle_ns, feed.generator.burst_rate),
            std::tuple("etc/ticks.csv", 2.0, 0, 1e7));
  EXPECT_FALSE(parse_settings("max_instruments = 10").has_feed_table);
}

TEST(Config, ErrorNamesFileLineKeyAndValue) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases{
      {"max_ag = '1ms'", R"(:2: max_ag = "1ms": unknown key; expected one of stream, max_instruments, max_age)"},
      {"[netwrok]", ":2: netwrok = {...}: unknown key"},
      {"[network]\nmut = 1500", ":3: network.mut = 1500: unknown key"},
      {"network = 1", ":2: network = 1: expected a table"},
      {"max_instruments = 16777215", ":2: max_instruments = 16777215: expected an integer from 1 to 16777214"},
      {"max_instruments = '5'", R"(:2: max_instruments = "5": expected an integer)"},
      {"max_age = 1000", ":2: max_age = 1000: expected a duration"},
      {"max_age = '1 ms'", R"(:2: max_age = "1 ms": expected a duration)"},
      {"network.mtu = 4294968796", ":2: network.mtu = 4294968796: expected an integer from 576 to 9000"},
      {"network.base_port = 65532", ":2: network.base_port = 65532: expected"},
      {"network.transport = 'tcp'", R"(:2: network.transport = "tcp": expected one of "multicast", "unicast")"},
      {"network.live_group = '10.0.0.1'", R"(:2: network.live_group = "10.0.0.1": expected an IPv4 multicast)"},
      {"network.live_group = '224.0.0.1'", R"(:2: network.live_group = "224.0.0.1": expected an IPv4 multicast)"},
      {"network.live_group = '239.255.70.2'",
       R"(:2: network.live_group = "239.255.70.2": live_group and repair_group)"},
      {"recovery.clock_drift_ppm = 901", ":2: recovery.clock_drift_ppm = 901: expected"},
      {"recovery.reorder_window_updates = 5000", ":2: recovery.reorder_window_updates = 5000: expected a power of two"},
      {"failover.takeover_timeout = '999us'",
       R"(:2: failover.takeover_timeout = "999us": expected a duration from "1ms")"},
      {R"(segment_group = "\u001b[2J")", R"(:2: segment_group = "\x1b[2J": expected)"},
      {"[feed]\nseed = 1\nburstiness = 2", ":4: feed.burstiness = 2 is out of range"},
      {"[feed]", ":2: feed.source is not set"},
      {"[feed]\nspeed = 2\npath_delay = '5ms'", ":2: feed.source is not set"},
      {"[feed]\nmax_delay = '5ms'", ":3: feed.max_delay = \"5ms\": was removed"},
      {"[feed]\nclock_tolerance = '5ms'", ":3: feed.clock_tolerance = \"5ms\": was removed"},
      {"[feed]\nmax_clock_error = '1ms'", ":3: feed.max_clock_error = \"1ms\""},
      {"[feed]\nage_from = 'arrival'\npath_delay = '1ms'", ":4: feed.path_delay = \"1ms\": has no effect"},
      {"[feed]\nsender_addresses = ['10.0.0.1']\nrate = 10", ":2: feed.source is not set"},
      {"feed.source = 'Linked'", R"(:2: feed.source = "Linked": expected one of "udp", "file", "generator", "linked")"},
      {"[feed]\nsource = 'udp'", ":2: feed.line_a is missing"},
      {"feed.line_a = '239.1.1.1'", R"(:2: feed.line_a = "239.1.1.1": expected "ADDRESS:PORT")"},
      {"feed.line_a = '239.1.1.1:65536'", R"(:2: feed.line_a = "239.1.1.1:65536": expected "ADDRESS:PORT")"},
      {"feed.line_a = '239.1.1.1:1'", R"(:2: feed.line_a = "239.1.1.1:1": requires source = "udp")"},
      {"feed.sender_addresses = ['x']", R"(:2: feed.sender_addresses = ["x"]: "x" is not an IPv4)"},
      {"feed.rate = nan", ":2: feed.rate = nan: expected a number"},
      {"max_age = ", ":2:11: "},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_settings(test_case.first); },
                ThrowsMessage<ConfigError>(StartsWith(fmt::format("etc/c.toml{}", test_case.second))));
  }
}

TEST(Config, RejectsInconsistentHosts) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases{
      {"ring_slots = 5000", ":6: hosts[0].ring_slots = 5000: expected a power of two from 4096 to 268435456"},
      {"address = '239.0.0.1'", R"(hosts[0].address = "239.0.0.1": expected)"},
      {"address = '0.0.0.0'", R"(hosts[0].address = "0.0.0.0": expected)"},
      {"writer_cpu = 1\nsender_cpu = 1", "hosts[0].sender_cpu = 1: "},
      {"[[hosts]]\nidle = 'spin'", ":6: hosts[1].name is not set"},
      {"[[hosts]]\nnmae = 'beta'", R"(:7: hosts[1].nmae = "beta": unknown key)"},
      {"[[hosts]]\nname = 'alpha'", "names must be unique"},
      {"[[hosts]]\nname = 'b'\naddress = '127.0.0.1'", R"(host "alpha" has the same address)"},
      {"[[hosts]]\nname = 'b'\naddress = '10.0.0.1'", "give every host an address"},
      {"[[hosts]]\nname = 'b'", ":6: hosts[1].directory is not set: host \"alpha\" has the same directory"},
      {"[[hosts]]\nname = 'b'\ndirectory = '/dev/./shm/'", "need different directories"},
      {"[[hosts]]\nname = 'b'\nroles = ['standby']", R"(hosts[1].roles = ["standby"]: expected any of)"},
      {"[[hosts]]\nname = 'b'\nroles = ['relay']", "requires network.transport"},
      {"[[hosts]]\nname = 'b'\nroles = ['relay', 'publisher']", "cannot be a relay"},
      {"[[hosts]]\nname = 'b'\nroles = ['relay']\nforwarding = false", "contradicts the role"},
      {"[[hosts]]\nname = 'b'\nsender_cpu = 1", "requires the role"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_settings("", test_case.first); }, ThrowsMessage<ConfigError>(HasSubstr(test_case.second)));
  }
}

TEST(Config, SpinningHostWithAMirrorHasAMirrorThreadUnlessItPinsOnlyItsOthers) {
  constexpr std::string_view kMirror = "[network]\nmirror_group = '239.255.70.3'\n";
  const std::vector<std::pair<std::string_view, bool>> cases{{"", true},
                                                             {"mirror_thread = false", false},
                                                             {"idle = 'sleep'", false},
                                                             {"writer_cpu = 1", false},
                                                             {"writer_cpu = 1\nmirror_cpu = 2", true},
                                                             {"writer_cpu = 1\nmirror_thread = true", true}};
  for (const auto& [keys, has_thread] : cases)
    EXPECT_EQ(parse_settings(kMirror, keys).cluster.hosts[0].has_mirror_thread, has_thread) << keys;
  EXPECT_FALSE(parse_settings("", "").cluster.hosts[0].has_mirror_thread);
  EXPECT_THAT([] { parse_settings("", "mirror_thread = true"); },
              ThrowsMessage<ConfigError>(HasSubstr("requires network.mirror_group")));
  EXPECT_THAT([&] { parse_settings(kMirror, "mirror_thread = false\nmirror_cpu = 2"); },
              ThrowsMessage<ConfigError>(HasSubstr("mirror_thread is false")));
}

void expect_error(const std::string& text, const std::string& expected_message) {
  EXPECT_THAT([&] { (void)parse_config(text, "c.toml"); }, ThrowsMessage<ConfigError>(HasSubstr(expected_message)));
}

TEST(Config, RequiresSafeStreamNameAndPublisher) {
  for (const std::string& stream : {std::string("../x"), std::string("a b"), std::string("-a"), std::string(49, 'a')}) {
    expect_error(fmt::format("stream = '{}'\n{}", stream, kPublisherTable), fmt::format(":1: stream = \"{}\"", stream));
  }
  expect_error("", "c.toml:1: stream is not set");
  expect_error("stream = 's'\n[[hosts]]\nname = 'a'", "roles = [\"publisher\"]");
}

TEST(Config, EnforcesSizeLimits) {
  std::string text = fmt::format("stream = 's'\n{}", kPublisherTable);
  for (int index = 1; index < 1024; ++index) text += fmt::format("[[hosts]]\nname='h{0}'\ndirectory='d{0}'\n", index);
  EXPECT_EQ(parse_config(text, "c.toml").cluster.hosts.size(), 1024);
  expect_error(text + "[[hosts]]\nname='last'", "expected at most 1024 hosts, found 1025");
  expect_error(std::string(kMaxConfigBytes + 1, '#'), "at most 1048576 bytes");
  std::string dotted_key;
  for (int index = 0; index < 400'000; ++index) dotted_key += "a.";
  expect_error(dotted_key + "a = 1", "'.' characters");
}

TEST(Config, ReportsUnreadableFile) {
  EXPECT_THAT([] { (void)load_config("absent.toml"); },
              ThrowsMessage<ConfigError>("absent.toml: cannot read the configuration file: No such file or directory"));
  EXPECT_THAT([] { (void)load_config("."); }, ThrowsMessage<ConfigError>(HasSubstr("Is a directory")));
}

TEST(Config, FindsHosts) {
  const ClusterConfig cluster = parse_settings("", "[[hosts]]\nname = 'beta'\ndirectory = 'run'").cluster;
  EXPECT_EQ(find_host(cluster, "beta").name, "beta");
  EXPECT_EQ(find_publisher_host(cluster, "").name, "alpha");
  EXPECT_THAT([&] { (void)find_host(cluster, "gamma"); }, ThrowsMessage<ConfigError>(HasSubstr("one of alpha, beta")));
  EXPECT_THAT([&] { (void)find_publisher_host(cluster, "beta"); },
              ThrowsMessage<ConfigError>(HasSubstr("is not a publisher")));
}

TEST(ConfigValues, EscapesControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(escape_text("BRK.B é"), "BRK.B é");
  EXPECT_EQ(escape_text("\x1b[2J\n\xff"), R"(\x1b[2J\n\xff)");
}

}  // namespace
}  // namespace furlong
