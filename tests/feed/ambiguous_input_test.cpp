#include "feed/files/csv_file.hpp"
#include "feed/files/market_table.hpp"
#include "feed/trace_helpers.hpp"
#include "support/expected_failure.hpp"

// Holes between CSV files that change no value.
namespace furlong {
namespace {

using test_support::expect_failure;

TEST(AmbiguousInput, HoleBetweenCsvRangesWithOnlyAStatusThatChangedBack) {
  const TemporaryDirectory directory;
  for (const std::int64_t begin_ns : {10, 40}) {
    auto range = open_bytes(
        "time_ns,symbol,kind,status\n10,A,status,trading\n20,A,status,halted\n30,A,status,trading\n40,A,status,"
        "closed\n",
        {.begin_time = FileTime{begin_ns}, .end_time = FileTime{begin_ns + 5}});
    static_cast<void>(
        directory.write_file(std::to_string(begin_ns), encode_trace(decode_trace(std::move(range)), write_csv_feed)));
  }
  const TraceBlock block = decode_paths({directory.get_path("*")});
  EXPECT_EQ(std::ranges::count(block.updates, UpdateKind::kFeedGap, &Update::kind), 1);
}

// A recorder starts from a subscriber's state, which has no time of its status. It misses a halt from 20 to 30.
TEST(AmbiguousInput, RecorderDowntimeWithOnlyAStatusThatChangedBack) {
  const TemporaryDirectory directory;
  MarketTable table;
  table.set_state(
      0,
      {.valid_fields = kInitialFields, .status = TradingStatus::kTrading, .is_defined = 1, .symbol = make_symbol("A")});
  for (const std::int64_t time_ns : {10, 40}) {
    TraceBlock recording;
    table.emit_instrument(0, [&](const Update& entry) { recording.append(0, entry); });
    recording.append(0, make_status(0, time_ns, TradingStatus::kTrading));
    static_cast<void>(directory.write_file(std::to_string(time_ns), encode_trace(recording, write_csv_feed)));
  }
  const TraceBlock block = decode_paths({directory.get_path("*")});
  expect_failure("part-csvs-hide-downtime",
                 [&] { EXPECT_EQ(std::ranges::count(block.updates, UpdateKind::kFeedGap, &Update::kind), 1); });
}

}  // namespace
}  // namespace furlong
