#include <random>

#include "feed/expiring_trace.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/market_table.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxAgeNs = 20 * kMillisecondNs;
constexpr std::uint64_t kLiveSize = 1;
constexpr std::uint64_t kStaleSize = 2;

// A trade each millisecond, whose size says whether it was read live. Periods are shorter and longer than kMaxAgeNs.
TraceBlock make_alternating_trace(std::uint64_t seed, std::int64_t first_live_duration_ns) {
  std::mt19937_64 random(seed);
  TraceBlock block;
  bool is_live = true;
  for (std::int64_t time_ns = 0; time_ns < 2 * kSecondNs; time_ns += kMillisecondNs) {
    if (time_ns == first_live_duration_ns || (time_ns > first_live_duration_ns && random() % 20 == 0)) {
      is_live = !is_live;
      block.append(time_ns, make_freshness_marker(is_live));
    }
    block.append(time_ns, make_trade(0, 0, {1, is_live ? kLiveSize : kStaleSize}));
  }
  return block;
}

// As in a publisher, a message is as fresh as the latest arrival time so far.
void expect_recorded_freshness(PacedSource& source) {
  std::int64_t arrival_time_ns = 0;
  std::size_t trade_count = 0;
  for (std::int64_t now_ns = kSecondNs - kMillisecondNs; !source.is_finished(); now_ns += 50 * kMicrosecondNs) {
    while (const FeedBatch* message = source.poll(now_ns)) {
      arrival_time_ns = std::max(arrival_time_ns, message->arrival_time_ns);
      for (const Update& update : message->updates) {
        ASSERT_EQ(now_ns <= arrival_time_ns + kMaxAgeNs, update.trade.size == kLiveSize) << "index=" << trade_count;
        ++trade_count;
      }
    }
  }
  EXPECT_EQ(trade_count, 2000U);
}

TEST(ReplayFreshness, UpdateIsFreshExactlyIfTheRecorderReadItLive) {
  for (const double speed : {0.5, 1.0, 4.0}) {
    for (const std::int64_t first_live_duration_ms : {0, 5, 100}) {
      SCOPED_TRACE(testing::Message() << "speed=" << speed << " first_live_duration_ms=" << first_live_duration_ms);
      const MemoryFile file(encode_trace(
          make_alternating_trace(first_live_duration_ms, first_live_duration_ms * kMillisecondNs), write_binary_feed));
      const FeedConfig config{
          .source = FeedSourceKind::kFile, .path = file.get_input().path, .speed = speed, .start_time_ns = kSecondNs};
      expect_recorded_freshness(*make_paced_source(config, 1, kMaxAgeNs));
    }
  }
}

TEST(ReplayFreshness, HoldsIfTheLookaheadBufferOverflows) {
  auto input = std::make_unique<BufferedTrace>(make_alternating_trace(1, 100 * kMillisecondNs));
  PacedSource source(std::make_unique<ExpiringTrace>(std::move(input), kMaxAgeNs, 4), {.start_time_ns = kSecondNs});
  expect_recorded_freshness(source);
}

TEST(FlattenedRecording, RepeatsNoTradeAtASnapshotWhileTheVolumeIsUnknown) {
  TraceBlock block;
  MarketTable table;
  for (const Update& update : {make_feed_gap(1), make_definition(0, 2, make_symbol("A")), make_trade(0, 3, {1, 1})}) {
    table.apply_entry(update);
    block.append(0, update);
  }
  table.emit_snapshot([&](const Update& entry) { block.append(1, entry); }, GapCause::kHostRecovery);
  TraceBlock earlier_release = block;
  std::ranges::find(earlier_release.updates, UpdateKind::kLastTrade, &Update::kind)->kind = UpdateKind::kTrade;
  for (const TraceBlock& recording : {block, earlier_release}) {
    const TraceBlock replay = decode_trace(std::make_unique<BufferedTrace>(recording));
    for (const TraceBlock& input : {replay, decode_bytes(encode_trace(replay, write_csv_feed))}) {
      const InstrumentState state = compute_state(input.updates).at("A");
      EXPECT_EQ(state.valid_fields, kDefinitionValid | kTradeValid);
      EXPECT_EQ(state.last_trade, (Trade{1, 1}));
      EXPECT_EQ(std::ranges::count(input.updates, UpdateKind::kTrade, &Update::kind), 1);
    }
  }
}

TEST(FlattenedRecording, ReportsEachDroppedStalePeriodOnceEvenIfItHasNoEnd) {
  for (const int stale_marker_count : {1, 3}) {
    TraceBlock block;
    for (int index = 0; index < stale_marker_count; ++index) block.append(index, make_freshness_marker(false));
    block.append(10, make_trade(0, 0, {1, 1}));
    int period_count = 0;
    read_all(*flatten_snapshots(std::make_unique<BufferedTrace>(block), [&] { ++period_count; }));
    EXPECT_EQ(period_count, 1);
  }
}

}  // namespace
}  // namespace furlong
