#include "scenario/records/time_samples.hpp"
#include "scenario/synthetic_run.hpp"

namespace furlong::scenario {
namespace {

class TimingRules : public SyntheticRun {
 protected:
  static void report_fresh_query(SyntheticReader& reader, std::int64_t time_ns) {
    reader.records.append(FreshAnswerRecord{time_ns, kNeverFreshNs, reader.sequence, 0, 0, FreshSource::kLiveStatus});
  }

  static void report_status_at(SyntheticReader& reader, std::int64_t offset_ms, Status status) {
    reader.time_ns = kStartNs + offset_ms * kMillisecondNs;
    reader.report_status(status);
  }

  Fault& add_fault(std::int64_t start_ms, std::int64_t end_ms) {
    return run.faults.emplace_back("fault", kStartNs + start_ms * kMillisecondNs, kStartNs + end_ms * kMillisecondNs);
  }

  void use_udp_feed(const std::vector<SendGroup>& sends) {
    feeder.get_header().mode = FeederMode::kUdp;
    feeder.append(SendsRecord{1}, std::span<const SendGroup>(sends));
  }

  static void append_times(RecordAppender& records, std::uint64_t last_feed_count, std::int64_t time_ns) {
    TimeSamples samples(true);
    samples.record_time(1, last_feed_count, time_ns);
    samples.append_to(records);
  }

  RecordAppender& add_tap() {
    const std::string path = directory / ("tap" + std::to_string(taps.size()));
    return taps.emplace_back(run.tap_record_paths.emplace_back(path), TapHeader{});
  }

  void add_publisher_window(std::int64_t begin_ms, std::uint32_t update_count, std::int64_t latency_ns) {
    const std::int64_t begin_ns = kStartNs + begin_ms * kMillisecondNs;
    const std::array buckets{
        BucketCount{static_cast<std::uint32_t>(Histogram::get_bucket_index(latency_ns)), update_count}};
    feeder.append(PublisherWindowRecord{begin_ns, begin_ns + kPublisherWindowNs, update_count},
                  std::span<const BucketCount>(buckets));
  }

  std::deque<RecordWriter<TapHeader>> taps;
};

TEST_F(TimingRules, LimitsAgeOfQueryToMaxAge) {
  SyntheticReader& reader = add_live_reader(50);
  report_fresh_query(reader, get_scheduled_time_ns(50) + kMillisecondNs);
  report_fresh_query(add_live_reader(60), get_scheduled_time_ns(60) + kMillisecondNs + 1);
  EXPECT_EQ(finish_and_check_run(), Rules{"fresh_age"});
  EXPECT_EQ(report["violation_count"], 1);
  EXPECT_EQ(report["max_fresh_age_ns"], kMillisecondNs + 1);
  run.clock_error_ns = 1;
  EXPECT_EQ(check_run(), Rules{});
}

TEST_F(TimingRules, RejectsDeliveryWhoseDeadlineIsTooLate) {
  const std::int64_t time_ns = get_scheduled_time_ns(50);
  add_live_reader(50).records.append(
      FreshAnswerRecord{time_ns, time_ns + 2 * kMillisecondNs, 50, 0, 0, FreshSource::kDelivery});
  EXPECT_EQ(finish_and_check_run(), Rules{"fresh_age"});
}

TEST_F(TimingRules, CountsAgeFromSendTimeOfUdpFeed) {
  const std::int64_t send_time_ns = kStartNs + 20 * kMillisecondNs;
  use_udp_feed({{send_time_ns, send_time_ns, kUpdateCount}});
  report_fresh_query(add_live_reader(50), send_time_ns + 900 * kMicrosecondNs);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["max_fresh_age_ns"], 900 * kMicrosecondNs);
}

TEST_F(TimingRules, RejectsFreshAnswerWhileFeedIsSilent) {
  use_udp_feed({{kStartNs, kStartNs, 50}, {kStartNs + kSecondNs, kStartNs + kSecondNs, kUpdateCount}});
  report_fresh_query(add_live_reader(50), kStartNs + 2 * kMillisecondNs);
  EXPECT_EQ(finish_and_check_run(), Rules{"fresh_age"});
}

TEST_F(TimingRules, BoundsFreshnessAfterUdpFeederIsKilled) {
  feeder.get_header().mode = FeederMode::kUdp;
  feeder.get_header().last_send_time_ns = kStartNs + kSecondNs;
  report_fresh_query(add_live_reader(kUpdateCount), kStartNs + 1001 * kMillisecondNs);
  report_fresh_query(add_live_reader(kUpdateCount), kStartNs + 1100 * kMillisecondNs);
  EXPECT_EQ(finish_and_check_run(), Rules{"fresh_age"});
  EXPECT_EQ(report["violations"][0]["reader"], "reader1");
}

TEST_F(TimingRules, RequiresBlindReportAtFirstPollAfterOneSecond) {
  add_fault(10, 2000);
  SyntheticReader& paused_reader = add_live_reader();
  report_status_at(paused_reader, 10, Status::kStale);
  paused_reader.poll_interval_ns = 1900 * kMillisecondNs;
  report_status_at(paused_reader, 2001, Status::kLive);
  SyntheticReader& polling_reader = add_live_reader();
  report_status_at(polling_reader, 10, Status::kStale);
  report_status_at(polling_reader, 1011, Status::kLive);
  EXPECT_EQ(finish_and_check_run(), Rules{"blind_deadline"});
  EXPECT_EQ(report["readers"][0]["violation_count"], 0);
}

TEST_F(TimingRules, AllowsRepeatedStatusOnlyAfterFreshPrice) {
  const auto count_violations = [&](Status status, std::int64_t fresh_until_ns) {
    SyntheticReader& reader = add_live_reader();
    reader.report_status(Status::kStale);
    reader.records.append(RepeatedStatusRecord{{reader.time_ns}, status, kStartNs, fresh_until_ns});
    reader.finish();
    check_run();
    return report["readers"].back()["violation_count"];
  };
  EXPECT_EQ(count_violations(Status::kStale, kStartNs), 0);
  EXPECT_EQ(count_violations(Status::kStale, kStartNs - 1), 1);
  EXPECT_EQ(count_violations(Status::kBlind, kNeverFreshNs), 1);
  EXPECT_EQ(count_violations(Status::kLive, kStartNs), 1);
  EXPECT_EQ(check_run(), Rules{"status_callback"});
}

TEST_F(TimingRules, RejectsStaleAfterBlind) {
  add_fault(10, 2000);
  SyntheticReader& reader = add_live_reader();
  report_status_at(reader, 10, Status::kStale);
  report_status_at(reader, 1000, Status::kBlind);
  report_status_at(reader, 1001, Status::kStale);
  EXPECT_EQ(finish_and_check_run(), Rules{"status_callback"});
}

TEST_F(TimingRules, AllowsBlindnessUntilOneSecondAfterFault) {
  Fault& fault = add_fault(10, 2000);
  SyntheticReader& reader = add_live_reader();
  report_status_at(reader, 10, Status::kStale);
  report_status_at(reader, 1000, Status::kBlind);
  report_status_at(reader, 3000, Status::kLive);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["blind_reader_seconds"], 2.0);
  EXPECT_EQ(report["recovery_max_ns"], kSecondNs);
  --fault.end_ns;
  EXPECT_EQ(check_run(), Rules{"unjustified_blind"});
  ++fault.end_ns;
  fault.readers.names = {"another reader"};
  EXPECT_EQ(check_run(), Rules{"unjustified_blind"});
}

TEST_F(TimingRules, MeasuresRecoveryOfPausedReaderFromItsResumption) {
  add_fault(1, 100);
  add_fault(200, 202);  // It causes no outage, and so no sample.
  SyntheticReader& reader = add_live_reader();
  reader.poll_interval_ns = 101 * kMillisecondNs;
  report_status_at(reader, 101, Status::kStale);
  report_status_at(reader, 103, Status::kLive);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["histograms"]["recovery"]["count"], 1);
  EXPECT_EQ(report["recovery_p50_ns"], 3 * kMillisecondNs);
}

TEST_F(TimingRules, LimitsFailoverTo500Milliseconds) {
  Fault& fault = add_fault(10, 20);
  fault.failover = FailoverExpectation::kRequired;
  for (const std::int64_t live_ms : {70, 510}) {
    SyntheticReader& reader = add_live_reader();
    report_status_at(reader, 11, Status::kStale);
    reader.fail_over(60);
    report_status_at(reader, live_ms, Status::kLive);
  }
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["failover_max_ns"], 500 * kMillisecondNs);
  --fault.start_ns;
  EXPECT_EQ(check_run(), Rules{"failover_time"});
  fault.failover = FailoverExpectation::kNone;
  run.max_epoch_count = 1;
  EXPECT_EQ(check_run(), Rules{"false_failover"});
}

TEST_F(TimingRules, RejectsEpochsThatKeepChangingUnderConstantFault) {
  Fault& fault = add_fault(10, 5000);
  SyntheticReader& reader = add_live_reader();
  for (std::int64_t time_ms = 3000; time_ms < 4000; time_ms += 200) {
    reader.time_ns = kStartNs + time_ms * kMillisecondNs;
    reader.continue_epoch({reader.epoch.counter + 1, 1});
  }
  EXPECT_EQ(finish_and_check_run(), Rules{"epoch_stability"});
  fault.start_ns = kStartNs + 2900 * kMillisecondNs;
  EXPECT_EQ(check_run(), Rules{});
}

TEST_F(TimingRules, MeasuresLiveFractionWithoutPausedTime) {
  feeder.get_header().last_update_time_ns = kStartNs + 100 * kMillisecondNs;
  SyntheticReader& reader = add_live_reader();
  report_status_at(reader, 10, Status::kStale);
  report_status_at(reader, 40, Status::kLive);
  reader.time_ns = kStartNs + kSecondNs;
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_DOUBLE_EQ(report["min_live_fraction"], 0.7);
  EXPECT_EQ(report["max_stale_count"], 1);
  add_fault(10, 30).paused_readers = {"reader0"};
  check_run();
  EXPECT_DOUBLE_EQ(report["min_live_fraction"], 70.0 / 80);
}

TEST_F(TimingRules, CountsBlindTimeAfterFeederDiedBeforeItsFirstUpdate) {
  ASSERT_EQ(feeder.get_header().last_update_time_ns, 0);
  SyntheticReader& reader = add_live_reader();
  report_status_at(reader, 1, Status::kBlind);
  reader.time_ns = kStartNs + kSecondNs;
  finish_and_check_run();
  EXPECT_NEAR(report["min_live_fraction"].get<double>(), 0.1, 0.001);
}

TEST_F(TimingRules, HasNoLiveFractionWithoutRunningReader) {
  report_status_at(add_reader(), 20, Status::kBlind);
  check_run();
  EXPECT_FALSE(report.contains("min_live_fraction"));
  EXPECT_TRUE(report["readers"][0]["live_fraction"].is_null());
}

TEST_F(TimingRules, RejectsSnapshotOfOtherSession) {
  add_live_reader();
  ++feeder.get_header().session_start_ns;
  EXPECT_EQ(finish_and_check_run(), Rules{"unpublished_position"});
}

TEST_F(TimingRules, MeasuresLatencyFromSendOfUdpFeed) {
  use_udp_feed({});
  append_times(feeder, 200, kStartNs);
  append_times(add_live_reader().records, kUpdateCount, kStartNs + 20);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["local_arrival_p999_ns"], 20);
  EXPECT_EQ(report["histograms"]["local_arrival"]["count"], 3);
}

TEST_F(TimingRules, MeasuresLatencyFromFirstArrivalAtAnyPublisherHost) {
  use_udp_feed({});
  append_times(feeder, kUpdateCount, kStartNs);
  append_times(add_tap(), kUpdateCount, kStartNs + 15);
  append_times(add_tap(), kUpdateCount, kStartNs + 12);
  append_times(add_live_reader().records, kUpdateCount, kStartNs + 20);
  append_times(add_live_reader().records, kUpdateCount, kStartNs + 90);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["local_arrival_worst_p999_ns"], 78);
  EXPECT_EQ(report["local_send_worst_p999_ns"], 90);
  add_tap();  // It dropped a datagram, and so has no times.
  check_run();
  EXPECT_EQ(report["local_arrival_worst_p999_ns"], 90);
}

TEST_F(TimingRules, CountsArrivalLatencyOfLostUpdateUntilItsSnapshot) {
  use_udp_feed({});
  append_times(feeder, kUpdateCount, kStartNs);
  SyntheticReader& reader = add_live_reader(100);
  reader.recover_at(500);
  append_times(reader.records, 100, kStartNs + 20);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["histograms"]["local_arrival"]["count"], 500 / TimeSamples::kStride);
  EXPECT_NEAR(report["local_arrival_worst_p999_ns"].get<double>(), 500.0 * kSpacingNs, 10.0 * kSpacingNs);
}

TEST_F(TimingRules, CountsAgeFromFasterLine) {
  const std::int64_t late_time_ns = kStartNs + 20 * kMillisecondNs;
  use_udp_feed({{late_time_ns, late_time_ns, kUpdateCount}});
  report_fresh_query(add_live_reader(50), late_time_ns);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  RecordWriter<FeederHeader> line_b(run.feeder_record_paths.emplace_back(directory / "line_b"), feeder.get_header());
  line_b.get_header().line_index = 1;
  const std::array sends{SendGroup{kStartNs, kStartNs, kUpdateCount}};
  line_b.append(SendsRecord{1}, std::span<const SendGroup>(sends));
  EXPECT_EQ(check_run(), Rules{"fresh_age"});
}

TEST_F(TimingRules, RejectsMissingFailover) {
  add_fault(10, 20).failover = FailoverExpectation::kRequired;
  report_status_at(add_live_reader(), 600, Status::kStale);
  EXPECT_EQ(finish_and_check_run(), Rules{"failover_time"});
}

TEST_F(TimingRules, CountsUpdateLostToGapUntilItsSnapshot) {
  add_live_reader(100, {1}).recover_at(500);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  const Json& latency = report["histograms"]["local"];
  EXPECT_EQ(latency["count"], 100);
  EXPECT_EQ(report["undelivered_update_count"], 100);
  EXPECT_NEAR(latency["p50_ns"].get<double>(), 200.0 * kSpacingNs, 4.0 * kSpacingNs);
  run.readers[0].is_targeted = true;
  check_run();
  EXPECT_FALSE(report.contains("local_p50_ns"));
}

TEST_F(TimingRules, ComparesFaultedWithBaselineIntervals) {
  for (const std::int64_t begin_ms : {0, 20, 40}) {
    const bool is_faulted = begin_ms == 20;
    const std::int64_t begin_ns = kStartNs + begin_ms * kMillisecondNs;
    run.publisher_intervals.push_back({is_faulted, begin_ns, begin_ns + 15 * kMillisecondNs});
    add_publisher_window(begin_ms, is_faulted ? 900 : 1000, is_faulted ? 120 : 100);
    add_publisher_window(begin_ms + 10, 1, kSecondNs);  // It is not inside an interval.
  }
  check_run();
  EXPECT_DOUBLE_EQ(report["publisher_rate_ratio"], 0.9);
  EXPECT_DOUBLE_EQ(report["publisher_latency_ratio"], 1.2);
  EXPECT_EQ(report["publisher"]["is_within_limits"], false);
}

}  // namespace
}  // namespace furlong::scenario
