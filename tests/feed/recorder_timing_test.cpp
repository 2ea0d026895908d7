#include <future>

#include "feed/fsync_hook.hpp"
#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kPauseNs = 250 * kMillisecondNs;
constexpr Price kNewBidPrice = 777;

// The recorder is paused directly after one of its clock readings. Meanwhile, update_count updates and then a quote at
// kNewBidPrice are published.
TraceBlock record_with_pause(int reading_index, std::size_t update_count) {
  RecordedStream stream(1);
  stream.publish_updates(100);
  stream.record_all();
  stream.publish_updates(800);
  RecordedStream::get_clock_hook() = [&] {
    if (reading_index-- != 0) return;
    RecordedStream::get_clock_ns() += kPauseNs;
    stream.publish_updates(update_count);
    stream.publish_update(make_quote(0, 0, {kNewBidPrice, kNewBidPrice + 1, 1, 1}));
  };
  while (reading_index >= 0) stream.record_all();
  RecordedStream::get_clock_hook() = nullptr;
  return read_all(*open_bytes(stream.finish_recording()));
}

TEST(RecorderTiming, PauseInsideAPollIsAStalePeriodAndBackdatesNothing) {
  for (const std::size_t update_count : {std::size_t{8}, 2 * RecordedStream::kRingSlots}) {
    for (int reading_index = 0; reading_index < 30; ++reading_index) {
      SCOPED_TRACE(fmt::format("reading_index={} update_count={}", reading_index, update_count));
      const TraceBlock block = record_with_pause(reading_index, update_count);
      std::int64_t quote_time_ns = 0;
      std::int64_t stale_duration_ns = 0;
      bool is_live = true;
      for (std::size_t index = 0; index < block.updates.size(); ++index) {
        const Update& entry = block.updates[index];
        if (!is_live) stale_duration_ns += block.times_ns[index] - block.times_ns[index - 1];
        if (is_freshness_marker(entry.kind)) is_live = entry.kind == kLiveMarker;
        if (entry.kind == UpdateKind::kQuote && entry.quote.bid_price == kNewBidPrice)
          quote_time_ns = block.times_ns[index];
      }
      EXPECT_GE(quote_time_ns, kPauseNs);
      EXPECT_GE(stale_duration_ns, kPauseNs - kMillisecondNs);
      EXPECT_TRUE(is_live);
    }
  }
}

// The second rotation waits for the first part's fsync, which stalls the writing thread.
TEST(RecorderTiming, StalledDiskBuffersAMinuteOfAQuietStream) {
  std::promise<void> stall_end;
  get_fsync_hook() = [future = stall_end.get_future().share()] { future.wait(); };
  RecordedStream stream(1, {}, 1);
  auto polling = std::async(std::launch::async, [&] {
    for (int step = 0; step < 6000; ++step) {
      RecordedStream::get_clock_ns() += Recorder::kFlushIntervalNs;
      stream.publish_updates(8);
      stream.poll_recorder();
    }
  });
  EXPECT_EQ(polling.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  stall_end.set_value();
  polling.get();
  stream.finish_recording();
  get_fsync_hook() = nullptr;
  EXPECT_EQ(describe_valid_fields(compute_state(decode_paths({stream.get_path() + ".*"}).updates)),
            describe_valid_fields(stream.get_reader_state()));
}

}  // namespace
}  // namespace furlong
