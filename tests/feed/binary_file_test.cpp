#include "feed/files/binary_file.hpp"

#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

TEST(BinaryFile, RoundTripsATraceWithAFeedGap) {
  TraceBlock block = generate_trace({.instrument_count = 20, .update_count = 10'000});
  block.updates[100] = make_feed_gap(0, 5);
  const TraceBlock actual = decode_bytes(encode_trace(block, write_binary_feed));
  block.updates[100].feed_gap = {101, 106};
  EXPECT_TRUE(actual.updates == block.updates && actual.times_ns == block.times_ns);
}

TEST(BinaryFile, HasTheDocumentedLayout) {
  TraceBlock block;
  block.append(9, make_quote(2, 7, {3, 4, 5, 6}));
  const std::string bytes = encode_trace(block, write_binary_feed);
  ASSERT_EQ(bytes.size(), 112U);
  std::array<std::uint32_t, 26> words{};
  std::memcpy(words.data(), &bytes[8], sizeof(words));
  EXPECT_EQ(bytes.substr(0, 8), "FURLFEED");
  EXPECT_THAT(words,
              testing::ElementsAre(1, 48, 1, 0, 9, 0, 3, 0, 0, 0, 0, 0, 0, 0, 9, 0, 2, 0x0101, 7, 0, 3, 0, 4, 0, 5, 6));
}

TEST(BinaryFile, RejectsDamageWithItsLocation) {
  const std::string valid = encode_trace(generate_trace({.instrument_count = 3, .update_count = 9}), write_binary_feed);
  const auto expect_error = [&](std::size_t offset, char value, const std::string& text) {
    std::string bytes = valid;
    bytes[offset] = value;
    EXPECT_THAT([&] { decode_bytes(bytes); }, throws_error(text));
  };
  expect_error(8, 2, "version=2 record_size=48; expected version=1");
  expect_error(64 + 48 + 8, 3, "record 1 at byte 112: instrument_id=3");
  expect_error(64 + 48 + 12, 9, "record 1 at byte 112: kind must be");
  expect_error(64 + 48 + 12, 6, "a feed gap needs first_missing_sequence=2");
  expect_error(64 + 48, 1, "record 2 at byte 160: scheduled_time_ns=0");
  EXPECT_THAT([&] { decode_bytes(valid.substr(0, valid.size() - 48)); }, throws_error("truncated"));
  EXPECT_THAT([&] { decode_bytes(valid, 2); }, throws_error("instrument_count=3 exceeds max_instruments=2"));
}

TEST(OutputFile, ReplacesAFileOnlyOnRequestAndOnlyAtCommit) {
  const TemporaryDirectory directory;
  const std::string path = directory.write_file("existing", "old");
  for (const WriteMode mode : {WriteMode::kAtomic, WriteMode::kInPlace}) {
    EXPECT_THAT([&] { OutputFile(path, mode, false); }, throws_error("the file exists"));
  }
  OutputFile(path, WriteMode::kAtomic, true).append_value('x');
  EXPECT_EQ(read_file(path), "old");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
  OutputFile output(path, WriteMode::kAtomic, true);
  output.append_value('x');
  output.commit();
  EXPECT_EQ(read_file(path), "x");
}

}  // namespace
}  // namespace furlong
