#include <fmt/format.h>

#include "backtest/event_log.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;

class JoinedInputs : public testing::Test {
 protected:
  // A feed file of one millisecond, with `entries` at its start.
  std::string write_feed(std::int64_t start_time_ms, const std::vector<Update>& entries) const {
    std::string path = directory_.get_path(fmt::to_string(start_time_ms));
    TraceBlock block;
    for (const Update& entry : entries) block.append(0, entry);
    block.append(kMillisecondNs, make_trade(0, 0, {1, 10}));
    OutputFile output(path, WriteMode::kAtomic, false);
    BlockWriter writer(kBinaryFeedMagic, start_time_ms * kMillisecondNs);
    writer.begin_file(output);
    writer.append_block(block.get_buffer());
    writer.finish_file();
    output.commit();
    return path;
  }

  // The entries that open a part of a recording, or a range.
  static std::vector<Update> make_keyframe(Price bid_price) {
    return {make_freshness_marker(true), make_position_marker(kSnapshotBeginMarker, {}),
            make_definition(0, 0, make_symbol("A")), make_quote(0, 0, {bid_price, bid_price + 1, 1, 1}),
            make_snapshot_end_marker({}, std::nullopt)};
  }

  TemporaryDirectory directory_;
};

TEST_F(JoinedInputs, KeyframeAfterAHoleIsStaleThenAGapThenLive) {
  Backtest backtest({.paths = {write_feed(100, make_keyframe(1)), write_feed(600, make_keyframe(2))}});
  EXPECT_THAT(EventLog(backtest).collect_events(),
              ElementsAre("0 snapshot of 1 bid=1", "0 live bid=1", "1 stale", "500 host_recovery", "500 snapshot of 1",
                          "500 live bid=2"));
}

TEST_F(JoinedInputs, JoinThatAnEarlierReleaseConvertedHasAGapAndNoOldPrice) {
  TraceBlock block;
  for (const Update& entry : make_keyframe(1)) block.append(0, entry);
  block.append(kMillisecondNs, make_freshness_marker(false));
  for (const Update& entry : make_keyframe(2)) block.append(500 * kMillisecondNs, entry);
  Backtest backtest({.paths = {directory_.write_file("joined", encode_trace(block, write_binary_feed))}});
  EXPECT_THAT(EventLog(backtest).collect_events(),
              ElementsAre("0 snapshot of 1 bid=1", "0 live bid=1", "1 stale", "500 host_recovery bid=2",
                          "500 snapshot of 1 bid=2", "500 live bid=2"));
}

TEST_F(JoinedInputs, FileWithOnlyFreshnessMarkersStartsWithoutState) {
  const std::vector<Update> opening{make_freshness_marker(false), make_definition(0, 0, make_symbol("A")),
                                    make_freshness_marker(true)};
  Backtest backtest({.paths = {write_feed(100, make_keyframe(1)), write_feed(600, opening)}});
  EXPECT_THAT(EventLog(backtest).collect_events(), testing::IsSupersetOf({"500 host_recovery", "500 live"}));
  EXPECT_EQ(backtest.get_subscriber().get_fresh_volume({0}), 10U);
  EXPECT_FALSE(backtest.get_subscriber().get_fresh_quote({0}));
}

}  // namespace
}  // namespace furlong
