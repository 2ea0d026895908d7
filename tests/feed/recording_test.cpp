#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <random>

#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

// Every field that a reader could present as fresh.
std::string describe_valid_fields(const MarketState& states) {
  std::string text;
  for (const auto& [symbol, state] : states) {
    if (state.valid_fields == 0) continue;
    text += fmt::format("\n{} valid={}", symbol, state.valid_fields);
    if (state.has_valid(kStatusValid)) text += fmt::format(" {}", get_name(state.status));
    if (state.has_valid(kQuoteValid)) {
      text += fmt::format(" quote={},{},{},{}@{}", state.quote.bid_price, state.quote.ask_price, state.quote.bid_size,
                          state.quote.ask_size, state.quote_time_ns);
    }
    if (state.has_valid(kTradeValid))
      text += fmt::format(" trade={},{}@{}", state.last_trade.price, state.last_trade.size, state.trade_time_ns);
    if (state.has_valid(kVolumeValid)) text += fmt::format(" volume={}", state.volume);
  }
  return text;
}

std::string replay_valid_fields(const std::string& recording) {
  return describe_valid_fields(compute_state(decode_bytes(recording).updates));
}

std::ptrdiff_t count_gaps(const std::string& recording) {
  return std::ranges::count(decode_bytes(recording).updates, UpdateKind::kFeedGap, &Update::kind);
}

TEST(Recording, ReplaysWithoutAGapUnlessTheReaderHadOne) {
  RecordedStream stream(1);
  stream.publish_updates(500);
  stream.record_all();
  stream.publish_updates(500);
  EXPECT_EQ(count_gaps(stream.record_all()), 0);
  stream.publish_updates(3 * RecordedStream::kRingSlots);
  const std::string recording = stream.record_all();
  EXPECT_EQ(stream.get_totals().gap_count, 1U);
  EXPECT_EQ(count_gaps(recording), 1);
  EXPECT_THAT(replay_valid_fields(recording), testing::HasSubstr("SYM0 valid=31"));
  EXPECT_EQ(replay_valid_fields(recording), describe_valid_fields(stream.get_reader_state()));
}

TEST(Recording, ReplaysToTheReadersStateAfterAnyLapsFeedGapsAndEpochs) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    RecordedStream stream(
        seed, seed % 3 == 0 ? std::vector<std::string>{"SYM12", "SYM1", "SYM6", "NONE"} : std::vector<std::string>{});
    for (int step = 0; step < 40; ++step) {
      const std::uint64_t choice = random() % 16;
      if (choice == 0) stream.start_session(random());
      if (choice == 1 || choice == 2) stream.publish_feed_gap();
      stream.publish_updates(choice == 3 ? 2 * RecordedStream::kRingSlots : random() % 200);
      if (random() % 2 == 0) continue;
      const std::string recording = stream.record_all();
      ASSERT_EQ(replay_valid_fields(recording), describe_valid_fields(stream.get_reader_state()))
          << "seed=" << seed << " step=" << step;
    }
  }
}

TEST(Recording, EveryPrefixReplaysAsAPrefix) {
  RecordedStream stream(1);
  for (const std::size_t count : {20, 20, 3000, 20}) {
    stream.publish_updates(count);
    stream.record_all();
  }
  const std::string recording = stream.record_all();
  const std::vector<Update> complete = decode_bytes(recording).updates;
  spdlog::set_level(spdlog::level::err);
  for (std::size_t size = sizeof(RecordingHeader); size < recording.size(); ++size) {
    const std::vector<Update> updates = decode_bytes(recording.substr(0, size)).updates;
    ASSERT_LE(updates.size(), complete.size());
    ASSERT_TRUE(std::equal(updates.begin(), updates.end(), complete.begin())) << size;
  }
  EXPECT_EQ(decode_bytes(recording + std::string(4096, '\0')).updates, complete);
}

// After a power loss, a file can have its full size while its last sectors read as zeros.
TEST(Recording, UnwrittenSectorsReplayAsAPrefix) {
  RecordedStream stream(1);
  for (const std::size_t count : {20, 200, 3000, 200}) {
    stream.publish_updates(count);
    stream.record_all();
  }
  const std::string recording = stream.record_all();
  spdlog::set_level(spdlog::level::err);
  for (std::size_t size = 512; size + 512 < recording.size(); size += 512) {
    const std::string written = recording.substr(0, size);
    const std::string unwritten(recording.size() - size, '\0');
    ASSERT_EQ(decode_bytes(written + unwritten).updates, decode_bytes(written).updates) << size;
  }
}

TEST(Recording, RejectsDamageAndOtherVersions) {
  RecordedStream stream(1);
  stream.publish_updates(20);
  std::string recording = stream.record_all();
  EXPECT_THAT([&] { decode_bytes(recording, 2); }, throws_error("handle_index=2 must be below max_instruments=2"));
  recording[64] = 9;
  EXPECT_THAT([&] { decode_bytes(recording); }, throws_error("entry at byte 64: unexpected entry type 9"));
  recording[8] = 2;
  EXPECT_THAT([&] { decode_bytes(recording); }, throws_error("version=2; expected version=1"));
}

}  // namespace
}  // namespace furlong
