#include "scenario/records/schedule_file.hpp"
#include "scenario/synthetic_run.hpp"

namespace furlong::scenario {
namespace {

TEST(Histogram, PutsEachValueBetweenItsBucketsBounds) {
  for (std::int64_t value_ns = 0; value_ns < Histogram::kMaxValueNs; value_ns += 1 + value_ns / 100) {
    const std::size_t index = Histogram::get_bucket_index(value_ns);
    const std::int64_t lower_ns = Histogram::get_lower_bound_ns(index);
    const std::int64_t upper_ns = Histogram::get_lower_bound_ns(index + 1) - 1;
    ASSERT_TRUE(lower_ns <= value_ns && value_ns <= upper_ns && upper_ns - lower_ns <= lower_ns / 64) << value_ns;
  }
  EXPECT_EQ(Histogram::get_bucket_index(-1), 0);
  EXPECT_EQ(Histogram::get_bucket_index(INT64_MAX), Histogram::kBucketCount - 1);
}

TEST(Histogram, InterpolatesPercentiles) {
  Histogram histogram;
  for (std::int64_t value_ns = 1; value_ns <= 100'000; ++value_ns) histogram.record(value_ns);
  EXPECT_NEAR(histogram.get_percentile_ns(0.5), 50'000, 2);
  EXPECT_NEAR(histogram.get_percentile_ns(0.9), 90'000, 2);
}

TEST(Digest, DependsOnEveryBitAndOnTheSequence) {
  const Update update = make_quote(1, 2, {3, 4, 5, 6});
  std::set<std::uint64_t> hashes{hash_update(1, update), hash_update(2, update)};
  for (std::size_t bit_index = 0; bit_index < 8 * sizeof(Update); ++bit_index) {
    auto words = std::bit_cast<std::array<std::uint64_t, 5>>(update);
    words.at(bit_index / 64) ^= std::uint64_t{1} << bit_index % 64;
    hashes.insert(hash_update(1, std::bit_cast<Update>(words)));
  }
  EXPECT_EQ(hashes.size(), 2 + 8 * sizeof(Update));
}

TEST(Digest, DependsOnWhichUpdateHasWhichWord) {
  const auto hash_pair = [](std::uint32_t first_size, std::uint32_t second_size) {
    return hash_update(1, make_quote(1, 2, {3, 4, first_size, 0})) +
           hash_update(2, make_quote(1, 2, {3, 4, second_size, 0}));
  };
  for (std::uint32_t size = 1; size < 10'000; ++size) ASSERT_NE(hash_pair(size, size + 1), hash_pair(size + 1, size));
}

// 2 ms at 100,000 updates/s, then 1 ms at 1M updates/s.
std::vector<FeedRecord> make_bursty_records() {
  std::vector<FeedRecord> records;
  for (std::uint64_t index = 0; index < 1200; ++index) {
    records.push_back(make_feed_record(index));
    if (index >= 200) records.back().time_ns = static_cast<std::int64_t>(index + 1800) * kMicrosecondNs;
  }
  return records;
}

TEST(FeedSchedule, LoopsAndMarksBursts) {
  const std::vector records = make_bursty_records();
  const FeedSchedule schedule(records, {.duration_ns = 7 * kMillisecondNs, .burst_min_rate = 5e5});
  EXPECT_EQ(schedule.get_update_count(), 2 * 1200 + 100);
  EXPECT_EQ(schedule.list_bursts().size(), 2);
  std::int64_t previous_time_ns = 0;
  for (FeedSchedule::Cursor cursor(schedule, kStartNs, 0); cursor.get_index() < 3000; cursor.advance()) {
    const std::uint64_t index = cursor.get_index();
    ASSERT_EQ(cursor.get_time_ns() & kBurstBit, index % 1200 >= 200 ? 1 : 0) << index;
    ASSERT_EQ(cursor.get_time_ns(), FeedSchedule::Cursor(schedule, kStartNs, index).get_time_ns());
    ASSERT_GT(cursor.get_time_ns(), std::exchange(previous_time_ns, cursor.get_time_ns()));
    ASSERT_EQ(schedule.count_updates_before(schedule.get_offset_ns(index)), index);
  }
}

TEST(FeedSchedule, KeepsSourceTimesAndAdvancesThemInEachLap) {
  std::vector records = make_bursty_records();
  records[1].update.source_time_ns = 0;
  const FeedSchedule schedule(records, {.speed = 2, .duration_ns = 7 * kMillisecondNs});
  for (FeedSchedule::Cursor cursor(schedule, kStartNs, 0); cursor.get_index() < 3000; cursor.advance()) {
    const auto index = static_cast<std::int64_t>(cursor.get_index());
    const std::int64_t file_time_ns = records[index % 1200].update.source_time_ns;
    const std::int64_t expected_ns = file_time_ns == 0 ? 0 : file_time_ns + index / 1200 * 3 * kMillisecondNs;
    ASSERT_EQ(cursor.get_update().source_time_ns, expected_ns) << index;
    ASSERT_EQ(FeedSchedule::Cursor(schedule, kStartNs, index).get_update().source_time_ns, expected_ns) << index;
  }
}

TEST(ScheduledTimes, AgreeWithTheScheduleInAnyOrder) {
  const std::vector records = make_bursty_records();
  const FeedSchedule schedule(records, {.speed = 0.7, .duration_ns = 20 * kMillisecondNs, .burst_min_rate = 5e5});
  const std::filesystem::path directory = create_temporary_directory();
  write_schedule_file(directory / "schedule", schedule, kStartNs + 1);
  ScheduledTimes times(directory / "schedule");
  std::filesystem::remove_all(directory);
  for (std::uint64_t step = 0; step < 5000; ++step) {
    const std::uint64_t index = step * 499 % 5000;
    const std::int64_t expected_ns = FeedSchedule::Cursor(schedule, kStartNs + 1, index).get_time_ns();
    const std::int64_t error_ns = expected_ns - times.get_time_ns(index + 1);
    ASSERT_TRUE(error_ns == 0 || error_ns == 2) << index;
  }
}

TEST(FeedSchedule, LoopsOnlyThePeriod) {
  const std::vector records = make_bursty_records();
  const FeedSchedule schedule(records, {.speed = 2, .duration_ns = 2 * kMillisecondNs, .period_ns = kMillisecondNs});
  EXPECT_EQ(schedule.get_update_count(), 400);
  EXPECT_EQ(schedule.get_offset_ns(301), 301 * kSpacingNs / 2);
}

TEST(FeedSchedule, ScalesTime) {
  const std::vector records = make_bursty_records();
  EXPECT_EQ(FeedSchedule(records, {.speed = 4}).get_offset_ns(100), 100 * kSpacingNs / 4);
  EXPECT_THROW(FeedSchedule(records, {.speed = 0}), std::runtime_error);
}

TEST(FeedSchedule, RefusesWhatTheModelCannotRepresent) {
  for (const Update& update : {make_definition(0, 0, *Symbol::parse("OTHER")), Update{0, UpdateKind::kFeedGap},
                               make_definition(9, 0, *Symbol::parse("S0"))}) {
    std::vector records = make_bursty_records();
    records[50].update = update;
    EXPECT_THROW(FeedSchedule(records, {}), std::runtime_error);
  }
}

}  // namespace
}  // namespace furlong::scenario
