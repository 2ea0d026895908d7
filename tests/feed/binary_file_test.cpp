#include <fmt/format.h>

#include <random>

#include "feed/files/block_writer.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/fixed_record_file.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

TEST(EntryCodec, CarriesEveryBitOfAnyEntry) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): the test must be reproducible.
  EntryEncoder encoder;
  EntryDecoder decoder;
  encoder.clear_history();
  decoder.clear_history();
  for (int iteration = 0; iteration < 200; ++iteration) {
    const auto make_word = [&]() -> std::uint64_t {
      if (iteration % 3 == 0) return random();
      if (random() % 4 == 0) return std::array<std::uint64_t, 4>{0, 1ULL << 63U, kNoPrice, ~0ULL}[random() % 4];
      std::uint64_t word = random() % 100 - 50;
      for (std::uint64_t digits = random() % 20; digits != 0; --digits) word *= 10;
      return word;
    };
    TraceBlock expected(iteration < 3 ? kMaxBlockEntryCount : 1 + random() % 300);
    std::ranges::generate(expected.times_ns, make_word);
    std::ranges::generate(expected.updates, [&] {
      return std::bit_cast<Update>(std::array{make_word(), make_word(), make_word(), make_word(), make_word()});
    });
    TraceBlock actual(expected.updates.size());
    const auto payload = encoder.encode_block(expected.get_buffer());
    ASSERT_LE(payload.size() + sizeof(BlockHeader), ByteStream::kMaxReadSize);
    ASSERT_TRUE(decoder.decode_block(payload, expected.times_ns[0], actual.get_buffer()));
    ASSERT_EQ(actual.times_ns, expected.times_ns);
    ASSERT_TRUE(
        std::ranges::equal(std::as_bytes(std::span(actual.updates)), std::as_bytes(std::span(expected.updates))));
  }
}

TEST(EntryCodec, StoresAGeneratedUpdateInUnderEightBytes) {
  const TraceBlock block = generate_trace({.update_count = 1'000'000});
  EXPECT_LT(encode_trace(block, write_binary_feed).size(), 8 * block.updates.size());
}

TEST(BinaryFile, RoundTripsATraceWithAFeedGap) {
  TraceBlock block = generate_trace({.instrument_count = 20, .update_count = 300'000});
  block.updates[100] = make_feed_gap(0);
  block.updates[100].feed_gap = {101, 106};
  for (const auto write : {write_binary_feed, write_fixed_record_feed}) {
    const TraceBlock actual = read_all(*open_bytes(encode_trace(block, write)));
    EXPECT_TRUE(actual.updates == block.updates && actual.times_ns == block.times_ns);
  }
}

TEST(BinaryFile, RejectsEveryFlippedBitAndEveryTruncation) {
  const std::string valid = encode_trace(generate_trace({.instrument_count = 3, .update_count = 9}), write_binary_feed);
  for (std::size_t bit_index = 0; bit_index < 8 * valid.size(); ++bit_index) {
    ASSERT_THAT([&] { decode_bytes(flip_bit(valid, bit_index)); }, throws_error("input: ")) << bit_index;
  }
  for (std::size_t size = 8; size < valid.size(); ++size) {
    ASSERT_THAT([&] { decode_bytes(valid.substr(0, size)); }, throws_error("truncated")) << size;
  }
}

TEST(BinaryFile, RejectsAMissingBlockAndJoinedFiles) {
  std::string bytes = encode_trace(generate_trace({.instrument_count = 3, .update_count = 9000}), write_binary_feed);
  EXPECT_THAT([&] { decode_bytes(bytes + bytes); }, throws_error("data follows the end block"));
  EXPECT_THAT([&] { decode_bytes(bytes, 2); }, throws_error("more instruments at one time than max_instruments=2"));
  const std::size_t offset = bytes.find(kBlockMagic, sizeof(BlockFileHeader) + 1);
  bytes.erase(offset, bytes.find(kBlockMagic, offset + 1) - offset);
  EXPECT_THAT([&] { decode_bytes(bytes); }, throws_error(fmt::format("byte {}: damaged", offset)));
}

TEST(BinaryFile, ExtractsATimeRangeWithItsOpeningStateWithoutReadingTheRest) {
  const TraceBlock block = generate_trace({.instrument_count = 50, .update_count = 1'000'000, .rate = 1e6});
  std::string bytes = encode_trace(block, write_binary_feed);
  for (const std::size_t percent : {1, 20, 90}) bytes = flip_bit(bytes, 8 * bytes.size() * percent / 100);
  const auto count_before = [&](std::int64_t time_ns) {
    return static_cast<std::size_t>(std::ranges::lower_bound(block.times_ns, time_ns) - block.times_ns.begin());
  };
  for (const std::size_t index : {500'000, 4 << 17, (4 << 17) - 1, (4 << 17) + 1}) {  // A keyframe precedes 4 << 17.
    const std::int64_t begin_ns = block.times_ns[index];
    const std::int64_t end_ns = begin_ns + 200 * kMillisecondNs;
    const TraceBlock actual = decode_trace(open_bytes(bytes, {.begin_time = {{begin_ns}}, .end_time = {{end_ns}}}));
    const auto before = std::span(block.updates).first(count_before(begin_ns));
    const auto range = std::span(block.updates).first(count_before(end_ns)).subspan(before.size());
    ASSERT_GT(actual.updates.size(), range.size());
    EXPECT_TRUE(std::ranges::equal(std::span(actual.updates).last(range.size()), range));
    EXPECT_TRUE(compute_state(std::span(actual.updates).first(actual.updates.size() - range.size())) ==
                compute_state(before));
  }
  EXPECT_THAT([&] { return open_bytes(encode_trace(block, write_binary_feed), {.begin_time = {{5 * kSecondNs}}}); },
              throws_error("outside the input"));
}

TEST(BinaryFile, RangeKnowsThatASymbolWasHaltedWhenItLostItsId) {
  TraceBlock block;
  block.append(0, make_definition(0, 0, make_symbol("A")));
  block.append(0, make_status(0, 0, TradingStatus::kHalted));
  block.append(0, make_definition(0, 0, make_symbol("B")));
  for (int time_ns = 0; time_ns < 200'000; ++time_ns) block.append(time_ns, make_trade(0, 0, {1, 1}));
  block.append(kSecondNs, make_definition(1, 0, make_symbol("A")));
  const TraceBlock range =
      decode_trace(open_bytes(encode_trace(block, write_binary_feed), {.begin_time = {{kSecondNs}}}));
  EXPECT_FALSE(compute_state(range.updates).at("A").has_valid(kStatusValid));
}

TEST(FixedRecordFile, HasTheDocumentedLayout) {
  TraceBlock block;
  block.append(9, make_quote(2, 7, {3, 4, 5, 6}));
  const std::string bytes = encode_trace(block, write_fixed_record_feed);
  ASSERT_EQ(bytes.size(), 112U);
  std::array<std::uint32_t, 26> words{};
  std::memcpy(words.data(), &bytes[8], sizeof(words));
  EXPECT_EQ(bytes.substr(0, 8), "FURLFEED");
  const std::uint64_t checksum = compute_file_checksum(std::as_bytes(std::span(bytes).subspan(64)));
  EXPECT_THAT(words, testing::ElementsAre(1, 48, 1, 0, 9, 0, 3, 0, 0, 0, 0, 0, checksum & 0xFFFF'FFFFU, checksum >> 32U,
                                          9, 0, 2, 0x0101, 7, 0, 3, 0, 4, 0, 5, 6));
}

TEST(FixedRecordFile, RejectsDamageWithItsLocation) {
  const std::string valid =
      encode_trace(generate_trace({.instrument_count = 3, .update_count = 9}), write_fixed_record_feed);
  const auto expect_error = [&](std::size_t offset, char value, const std::string& text) {
    std::string bytes = valid;
    bytes[offset] = value;
    EXPECT_THAT([&] { decode_bytes(bytes); }, throws_error(text));
  };
  expect_error(8, 3, "version=3; expected 1 or 2");
  expect_error(64 + 48 + 8, 3, "record 1 at byte 112: instrument_id=3");
  expect_error(64 + 48 + 12, 15, "record 1 at byte 112: kind must be");
  expect_error(64 + 48 + 12, 6, "a feed gap needs first_missing_sequence=2");
  expect_error(64 + 48, 1, "record 2 at byte 160: scheduled_time_ns=0");
  expect_error(64 + 2 * 48 + 30, 1, "wrong checksum");
  EXPECT_THAT([&] { decode_bytes(valid.substr(0, valid.size() - 48)); }, throws_error("truncated"));
  EXPECT_THAT([&] { decode_bytes(valid, 2); }, throws_error("instrument_count=3 exceeds max_instruments=2"));
}

// The updates other than definitions, each with its symbol and the fields that every release's CSV has.
std::vector<std::string> describe_rows(const TraceBlock& block) {
  std::vector<std::string> rows;
  std::map<std::uint32_t, Symbol> symbols;
  for (const Update& update : block.updates) {
    if (update.kind == UpdateKind::kFeedGap) {
      rows.emplace_back("feed_gap");
    } else if (update.kind == UpdateKind::kDefinition) {
      symbols[update.instrument_id] = update.symbol;
    } else {
      rows.push_back(fmt::format("{} {} {} {}", symbols.at(update.instrument_id).get_text(), update.source_time_ns,
                                 static_cast<int>(update.kind), fmt::join(update.payload_words, " ")));
    }
  }
  return rows;
}

// Releases 0.1.0 and 0.2.0 wrote versions 1 and 2 from the generator, and converted each file to the CSV beside it.
// The recording of version 2 has two parts, a stale period and a second epoch.
// Commit 27ef8a3 wrote the files of release 0.3: two runs of a recorder with unknown volumes, and a range of them.
TEST(StoredFiles, GiveTheRowsThatTheirReleaseRead) {
  const std::string directory = FURLONG_SOURCE_DIRECTORY "/tests/feed/stored/";
  for (const std::string name : {"version_1.feed", "version_1.recording", "version_2.feed", "version_2.recording",
                                 "release_0.3.feed", "release_0.3.recording"}) {
    const std::vector paths{directory + name + (std::filesystem::exists(directory + name) ? "" : ".0*")};
    const auto expected = describe_rows(decode_bytes(read_stored_file(name + ".csv")));
    EXPECT_GT(expected.size(), 50U);
    EXPECT_EQ(describe_rows(decode_paths(paths)), expected) << name;
    const std::string rewritten = encode_trace(read_all(*open_files(find_input_files(paths), {})), write_binary_feed);
    EXPECT_EQ(describe_rows(decode_bytes(rewritten)), expected) << name;
  }
}

TEST(BinaryFile, RangeHasTheFeedPositionOfTheLastSnapshotHoweverManyUpdatesFollowedIt) {
  TraceBlock block;
  block.append(0, make_position_marker(kSnapshotBeginMarker, {{1, 1}, 10}));
  block.append(0, make_definition(0, 0, make_symbol("A")));
  block.append(0, make_snapshot_end_marker({7, 500}, std::nullopt));
  for (int time_ns = 0; time_ns < 100; ++time_ns) block.append(time_ns, make_trade(0, 0, {1, 1}));
  const TraceBlock range = read_all(*open_bytes(encode_trace(block, write_binary_feed), {.begin_time = {{50}}}));
  EXPECT_THAT(range.updates, testing::Contains(make_snapshot_end_marker({7, 500}, std::nullopt)));
}

TEST(Replay, StreamsAFileThatExceedsItsBuffer) {
  const TemporaryDirectory directory;
  const GeneratorConfig config{.instrument_count = 20, .update_count = 2'000'000};
  Generator input(config);
  OutputFile output(directory.get_path("feed"), WriteMode::kAtomic, false);
  write_binary_feed(input, output);
  TraceCursor expected(std::make_unique<Generator>(config));
  TraceCursor actual(
      make_trace({.source = FeedSourceKind::kFile, .path = directory.get_path("feed")}, 100, TraceUse::kReplay));
  for (; expected.has_entry(); expected.advance(), actual.advance()) {
    ASSERT_TRUE(actual.has_entry() && actual.get_entry() == expected.get_entry());
  }
  EXPECT_FALSE(actual.has_entry());
}

}  // namespace
}  // namespace furlong
