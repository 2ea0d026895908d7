#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "core/stream_name.hpp"
#include "segment/partition_file.hpp"
#include "segment/segment_file.hpp"
#include "support/temporary_directory.hpp"

namespace furlong {
namespace {

TEST(PartitionRule, OptionChainStaysWithItsUnderlying) {
  const PartitionRule rule(16);
  EXPECT_EQ(rule.get_partition("AAPL  270115C00150000"), rule.get_partition("AAPL"));
  EXPECT_EQ(rule.get_partition("AAPL270115P00150000"), rule.get_partition("AAPL"));
  EXPECT_EQ(rule.get_prefix_partitions("AAPL "), PartitionSet{1} << rule.get_partition("AAPL"));
  EXPECT_EQ(rule.get_prefix_partitions("AAPL"), 0xFFFFU);
}

TEST(PartitionRule, HashSpreadsShortAndNumericRoots) {
  const PartitionRule rule(16);
  std::array<int, 16> letter_counts{};
  std::array<int, 16> digit_counts{};
  for (int index = 0; index < 26 * 26; ++index) {
    ++letter_counts.at(rule.get_partition(std::string{char('A' + index / 26), char('A' + index % 26)}));
    ++digit_counts.at(rule.get_partition(std::to_string(7000 + index) + ".T"));
  }
  EXPECT_THAT(letter_counts, testing::Each(testing::AllOf(testing::Gt(21), testing::Lt(63))));
  EXPECT_THAT(digit_counts, testing::Each(testing::AllOf(testing::Gt(21), testing::Lt(63))));
}

TEST(PartitionRule, BoundariesGiveRanges) {
  const PartitionRule rule(4, {"B", "SPX", "SPY"});
  EXPECT_EQ(rule.get_partition("AZZ"), 0U);
  EXPECT_EQ(rule.get_partition("B"), 1U);
  EXPECT_EQ(rule.get_partition("SPXW 1"), 2U);
  EXPECT_EQ(rule.get_partition("\xC3\x84"), 3U);
  EXPECT_EQ(rule.get_prefix_partitions("A"), 0b0001U);
  EXPECT_EQ(rule.get_prefix_partitions("SP"), 0b1110U);
  EXPECT_EQ(rule.get_prefix_partitions("SPX"), 0b0100U);
  EXPECT_EQ(rule.get_prefix_partitions(""), 0b1111U);
}

TEST(PartitionRule, EveryPrefixOfASymbolIncludesItsPartition) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  for (const PartitionRule& rule : {PartitionRule(), PartitionRule(64), PartitionRule(5, {"1", "A", "A 1", "AB"})}) {
    for (int iteration = 0; iteration < 10'000; ++iteration) {
      std::string symbol(1 + random() % 6, 0);
      std::ranges::generate(symbol, [&] { return "AB 12.\xFF"[random() % 7]; });
      for (std::size_t length = 0; length <= symbol.size(); ++length)
        ASSERT_TRUE(has_partition(rule.get_prefix_partitions(symbol.substr(0, length)), rule.get_partition(symbol)));
    }
  }
}

// By the definitions of docs/partitions.md, which other releases and other senders rely on.
TEST(PartitionRule, HashesAreTheDocumentedOnes) {
  EXPECT_EQ(PartitionRule(3, {"G", "P"}).get_hash(), 13'867'733'322'727'738'104U);
  EXPECT_EQ(PartitionRule(16).get_partition("AAPL"), 10U);
  EXPECT_EQ(PartitionRule(16).get_partition("SPY 1"), 5U);
  EXPECT_EQ(PartitionRule(16).get_partition("7203.T"), 10U);
}

TEST(PartitionRule, RejectsInvalidArguments) {
  EXPECT_THROW(PartitionRule(0), std::invalid_argument);
  EXPECT_THROW(PartitionRule(65), std::invalid_argument);
  EXPECT_THROW(PartitionRule(3, {"A"}), std::invalid_argument);
  EXPECT_THROW(PartitionRule(3, {"A", "A"}), std::invalid_argument);
  EXPECT_THROW(PartitionRule(2, {""}), std::invalid_argument);
}

TEST(PartitionName, IsNoStreamName) {
  EXPECT_EQ(get_whole_stream_name(get_partition_name("opra", 63)), "opra");
  EXPECT_NO_THROW(validate_segment_name("opra+3"));
  EXPECT_THROW(validate_stream_name("opra+3"), std::invalid_argument);
  for (const char* name : {"opra+", "+3", "opra+3+3", "opra+333", "../x+3"})
    EXPECT_THROW(validate_segment_name(name), std::invalid_argument) << name;
}

class PartitionFileTest : public testing::Test {
 protected:
  PartitionFile open_for_daemon(const PartitionRule& rule) {
    return PartitionFile::open_for_daemon(directory_.get_path(), "opra", rule, "");
  }
  std::optional<PartitionFile> open_for_reader() {
    return PartitionFile::open_for_reader(directory_.get_path(), "opra");
  }

  TemporaryDirectory directory_;
};

TEST_F(PartitionFileTest, DemandIsTheUnionOfTheOpenReadersAndOutlivesTheDaemon) {
  const PartitionRule rule(3, {"G", "P"});
  EXPECT_FALSE(open_for_reader());
  EXPECT_EQ(open_for_daemon(rule).read_demand(), 0U);
  PartitionFile first = open_for_reader().value();
  std::optional<PartitionFile> second = open_for_reader();
  EXPECT_EQ(first.get_rule(), rule);
  EXPECT_TRUE(first.set_demand(0b011));
  EXPECT_TRUE(second.value().set_demand(0b110));
  const PartitionFile daemon = open_for_daemon(rule);
  EXPECT_TRUE(first.is_current());
  EXPECT_EQ(daemon.read_demand(), 0b111U);
  EXPECT_TRUE(first.set_demand(0b001));
  EXPECT_EQ(daemon.read_demand(), 0b111U);
  second.reset();
  EXPECT_EQ(daemon.read_demand(), 0b001U);
}

TEST_F(PartitionFileTest, AnotherRuleReplacesTheFileAndOnePartitionRemovesIt) {
  const PartitionFile file = open_for_daemon(PartitionRule(4));
  EXPECT_TRUE(open_for_daemon(PartitionRule(8)).is_current());
  EXPECT_FALSE(file.is_current());
  const SegmentFile segment = SegmentFile::open_for_writer(
      {.directory = directory_.get_path(), .stream = "opra", .ring_slots = 16, .max_instruments = 1, .max_age_ns = 1});
  EXPECT_FALSE(open_for_reader());
}

TEST_F(PartitionFileTest, DaemonReplacesADamagedFile) {
  static_cast<void>(directory_.write_file("furlong-opra.partitions", std::string(2000, 'x')));
  EXPECT_THROW(static_cast<void>(open_for_reader()), std::runtime_error);
  EXPECT_EQ(open_for_daemon(PartitionRule(2)).get_rule().get_count(), 2U);
}

}  // namespace
}  // namespace furlong
