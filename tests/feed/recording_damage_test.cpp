#include "feed/dbn_builder.hpp"
#include "feed/files/recording_parts.hpp"
#include "feed/files/timestamp.hpp"
#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::int64_t kStartTimeNs = 1'700'000'000 * kSecondNs;
constexpr std::size_t kPageSize = 4096;
constexpr int kBlockTradeCount = 1000;

class RecordingDamage : public testing::Test {
 protected:
  // A block each second. The recorder is killed unless is_finished.
  void record_run(std::int64_t start_time_ns, int block_count, bool is_finished) {
    RecordingOutput output(options_, start_time_ns);
    for (int block_index = 0; block_index < block_count; ++block_index) {
      TraceBlock block;
      block.append(block_index * kSecondNs, make_definition(0, 0, make_symbol("A")));
      for (int index = 0; index < kBlockTradeCount; ++index)
        block.append(block_index * kSecondNs + index, make_trade(0, 0, {static_cast<Price>(random_() % 10'000), 1}));
      output.write_block(block.get_buffer());
    }
    if (is_finished) output.finish();
  }

  void zero_bytes(std::size_t begin, std::size_t end) const {
    std::string bytes = read_file(format_part_path(options_.path, 1));
    static_cast<void>(directory_.write_file("day.000001", bytes.replace(begin, end - begin, end - begin, '\0')));
  }

  TraceBlock decode_parts(const FileOptions& options = {}) const {
    return decode_paths({options_.path + ".*"}, options);
  }

  static std::ptrdiff_t count_kind(const TraceBlock& block, UpdateKind kind) {
    return std::ranges::count(block.updates, kind, &Update::kind);
  }

  TemporaryDirectory directory_;
  RecordingOptions options_{.path = directory_.get_path("day"), .rotate_interval_ns = 1000 * kSecondNs};
  std::mt19937_64 random_{1};
};

TEST_F(RecordingDamage, AnyUnwrittenPageOfAnUnfinishedPartLeavesLaterPartsReadable) {
  record_run(kStartTimeNs, 20, false);
  record_run(kStartTimeNs + 100 * kSecondNs, 2, true);
  const std::string intact = read_file(format_part_path(options_.path, 1));
  std::vector<std::size_t> offsets{sizeof(BlockFileHeader)};
  for (std::size_t offset = 0; offset + 2 * kPageSize < intact.size(); offset += kPageSize) offsets.push_back(offset);
  for (const std::size_t offset : offsets) {
    static_cast<void>(directory_.write_file("day.000001", intact.substr(0, offset)));
    const TraceBlock expected = decode_parts();
    static_cast<void>(directory_.write_file("day.000001", intact));
    zero_bytes(offset, (offset / kPageSize + 1) * kPageSize);
    std::vector<std::string> warnings;
    EXPECT_TRUE(decode_parts(collect_warnings(warnings)).updates == expected.updates) << offset;
    EXPECT_THAT(warnings, ElementsAre(HasSubstr("the recorder did not finish")));
  }
}

TEST_F(RecordingDamage, UnfinishedPartContinuesWithAGapAtTheKeyframeAfterAnUnwrittenPage) {
  record_run(kStartTimeNs, 140, false);
  zero_bytes(kPageSize, 2 * kPageSize);
  const TraceBlock block = decode_parts();
  EXPECT_EQ(count_kind(block, UpdateKind::kFeedGap), 1);
  EXPECT_THAT(describe_valid_fields(compute_state(block.updates)), HasSubstr("volume=140000"));
}

TEST_F(RecordingDamage, ZerosInAFinishedPartAreAnError) {
  record_run(kStartTimeNs, 140, true);
  zero_bytes(kPageSize, 2 * kPageSize);
  const std::string bytes = read_file(format_part_path(options_.path, 1));
  EXPECT_THAT([&] { decode_bytes(bytes); }, throws_error("damaged"));
  EXPECT_THAT([&] { decode_bytes(compress_zstd(bytes)); }, throws_error("damaged"));
}

TEST_F(RecordingDamage, ErrorNamesTheEndOfEverythingIntactInAllParts) {
  options_.rotate_interval_ns = 4 * kSecondNs;
  record_run(kStartTimeNs, 12, true);
  const std::string intact = read_file(format_part_path(options_.path, 3));
  static_cast<void>(directory_.write_file("day.000003", flip_bit(intact, 8 * (intact.size() - 100))));
  std::string message;
  try {
    decode_parts();
  } catch (const std::runtime_error& error) {
    message = error.what();
  }
  const std::size_t begin = message.find("--to ") + 5;
  const auto end_time_ns = parse_timestamp_ns(message.substr(begin, message.find('`', begin) - begin));
  EXPECT_EQ(count_kind(decode_parts({.end_time = FileTime{end_time_ns.value_or(0)}}), UpdateKind::kTrade),
            11 * kBlockTradeCount - 1);
}

TEST_F(RecordingDamage, PartWithADamagedFirstBlockStaysInTimeOrder) {
  options_.rotate_interval_ns = 4 * kSecondNs;
  record_run(kStartTimeNs, 12, true);
  const std::string intact = read_file(format_part_path(options_.path, 3));
  static_cast<void>(directory_.write_file("day.000003", flip_bit(intact, 8 * (sizeof(BlockFileHeader) + 8))));
  EXPECT_THAT([&] { decode_parts(); }, throws_error("day.000003: byte 64: damaged"));
  EXPECT_EQ(count_kind(decode_parts({.end_time = FileTime{6 * kSecondNs, true}}), UpdateKind::kTrade),
            6 * kBlockTradeCount);
}

}  // namespace
}  // namespace furlong
