#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/config.hpp"
#include "config/host_list.hpp"

namespace furlong {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

ClusterFile parse_file(const std::string& stream_keys, const std::string& edge_keys = "") {
  return parse_cluster_file(R"(
[feed]
source = "udp"
line_a = "239.1.0.1:15000"
line_b = "239.1.0.1:15001"
sender_addresses = ["127.0.0.1"]
[[hosts]]
name = "a"
directory = "a"
roles = ["publisher"]
[[hosts]]
name = "b"
directory = "b"
roles = ["recovery"]
[[hosts]]
name = "edge"
)" + edge_keys + "\n[[streams]]\nname = \"opra\"\nnumber = 10\n" +
                                stream_keys,
                            "cluster.toml");
}

TEST(PartitionsConfig, EachPartitionHasItsOwnNameNumberGroupsAndLines) {
  const ClusterFile file = parse_file("partitions = 3\nnetwork.live_group = \"239.9.0.1\"");
  ASSERT_EQ(file.streams.size(), 3U);
  const Config& config = find_stream(file, "opra+2");
  EXPECT_EQ(config.number, 12U);
  EXPECT_EQ(config.cluster.partition_index, 2U);
  EXPECT_EQ(config.cluster.live_group, 0xEF09'0009);
  EXPECT_EQ(config.cluster.repair_group, file.shared.cluster.repair_group + 48);
  EXPECT_EQ(config.feed.line_a.port, 15'004);
  EXPECT_EQ(config.feed.line_b.port, 15'005);
  EXPECT_EQ(find_partitions(file, "").size(), 3U);
  EXPECT_EQ(find_partitions(file, "opra").size(), 3U);
  EXPECT_THAT([&] { return find_stream(file, "opra"); }, ThrowsMessage<ConfigError>(HasSubstr("opra+0 to opra+2")));
}

TEST(PartitionsConfig, OnePartitionIsAPlainStream) {
  const ClusterConfig cluster = find_stream(parse_file("partitions = 1"), "opra").cluster;
  EXPECT_EQ(cluster.get_wire_name(), "opra");
  EXPECT_FALSE(find_host(cluster, "edge").is_on_demand);
}

TEST(PartitionsConfig, PartitionTableReplacesSingleKeys) {
  const ClusterFile file = parse_file(R"(
partition_boundaries = ["M"]
max_instruments = 100
hosts.edge.ring_slots = 8192
[streams.partition.1]
publishers = ["b"]
max_instruments = 200
feed.line_a = "239.1.0.7:16000"
hosts.b = { writer_cpu = 1 }
)");
  const Config& config = file.streams.at(1);
  EXPECT_EQ(config.feed.line_a.port, 16'000);
  EXPECT_EQ(config.feed.line_b.port, 15'003);
  EXPECT_EQ(find_publisher_host(config.cluster, "").writer_cpu, 1);
  EXPECT_EQ(find_host(config.cluster, "edge").ring_slots, 8192U);
  EXPECT_THAT(config.feed.partition_id_limits, testing::ElementsAre(100, 200));
  EXPECT_EQ(find_publisher_host(file.streams.at(0).cluster, "").name, "a");
}

TEST(PartitionsConfig, OnlyPlainHostsTakePartitionsOnDemand) {
  const ClusterFile file =
      parse_file("partitions = 3", "streams = [\"opra+0\", \"opra+1\"]\npinned_partitions = [\"opra+1\"]");
  EXPECT_EQ(list_host_streams(file, "edge", Role::kReceiver).size(), 2U);
  EXPECT_TRUE(find_host(file.streams[0].cluster, "edge").is_on_demand);
  EXPECT_FALSE(find_host(file.streams[1].cluster, "edge").is_on_demand);
  EXPECT_FALSE(find_host(file.streams[0].cluster, "b").is_on_demand);
}

TEST(PartitionsConfig, AnotherRuleHasAnotherWireNameAndNeedsARestart) {
  const ClusterConfig running = parse_file("partitions = 2").streams[0].cluster;
  for (const char* keys : {"partitions = 3", "partition_boundaries = [\"M\"]", ""}) {
    const ClusterFile file = parse_file(keys);
    EXPECT_NE(file.streams[0].cluster.get_wire_name(), running.get_wire_name());
    EXPECT_THROW(require_reloadable(*running.file, file, running.hosts.front()), ConfigError);
  }
}

TEST(PartitionsConfig, ErrorsNameTheKey) {
  for (const auto& [keys, message] : std::initializer_list<std::pair<std::string, std::string>>{
           {"partitions = 65", "streams[0].partitions = 65"},
           {"partitions = 3\npartition_boundaries = [\"M\"]", "partition_count=3 boundary_count=1"},
           {"partition_boundaries = [\"M\", \"A\"]", "ascending order: boundary_index=1"},
           {"partitions = 2\npartition.2.max_age = \"1ms\"", "unknown key; expected one of 0, 1"},
           {"partitions = 2\npartition.1.number = 3", "is the same for all partitions"},
           {"partitions = 2\npartition.1.ring_slot = 3", "partition.1.ring_slot = 3: unknown key"},
           {"partitions = 2\nhosts.a.writer_cpu = 1", "two threads have cpu=1"},
           {"partitions = 2\n[[streams]]\nname = \"x\"\nnumber = 11", "each partition takes one"},
           {"partitions = 2\n[[streams]]\nname = \"opra\"\nnumber = 20", "names must be unique"},
       }) {
    const std::string& stream_keys = keys;
    EXPECT_THAT([&] { return parse_file(stream_keys); }, ThrowsMessage<ConfigError>(HasSubstr(message)));
  }
  EXPECT_THAT([] { return parse_file("partitions = 2", "pinned_partitions = [\"opra+2\"]"); },
              ThrowsMessage<ConfigError>(HasSubstr("takes no partition")));
}

}  // namespace
}  // namespace furlong
