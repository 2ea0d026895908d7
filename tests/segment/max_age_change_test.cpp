#include <gtest/gtest.h>

#include "furlong/subscriber.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

struct EventCounter {
  void on_update(const Update& /*update*/, const Delivery& /*delivery*/) { ++update_count; }
  void on_gap(const Gap& /*gap*/) { ++gap_count; }
  void on_status(Status new_status) { status = new_status; }

  int update_count = 0;
  int gap_count = 0;
  Status status = Status::kStale;
};

// The parameter is the second writer's max_age_ns.
using MaxAgeChange = testing::TestWithParam<std::int64_t>;

TEST_P(MaxAgeChange, CostsNoGapAndAppliesToARunningSubscriber) {
  const TemporaryDirectory directory;
  SegmentFile::WriterOptions options{directory.get_path("host"), "test", 64, 4, 200 * kMillisecondNs};
  test_time_ns = TestHost::kStartTimeNs;
  StreamModel model;
  EpochModel& epoch = model.begin_epoch(test_time_ns);
  epoch.publish(define_symbol(0, "IBM"), test_time_ns);
  ModelWriter(SegmentFile::open_for_writer(options).get_bytes()).install(epoch, 1);
  Subscriber subscriber({.stream = "test", .directory = options.directory, .clock = &get_test_time_ns});
  EventCounter events;
  const auto poll_for = [&](std::int64_t duration_ns) {
    for (const std::int64_t end_ns = test_time_ns + duration_ns; test_time_ns < end_ns; test_time_ns += kMillisecondNs)
      subscriber.poll(events);
    return events.status;
  };
  ASSERT_EQ(poll_for(20 * kMillisecondNs), Status::kLive);

  options.max_age_ns = GetParam();
  const SegmentFile file = SegmentFile::open_for_writer(options);
  ModelWriter writer(file.get_bytes());
  ASSERT_TRUE(writer.get_writer().has_table());
  writer.resume_or_install(epoch);
  epoch.publish(make_distinct_quote(0, 1), test_time_ns);
  writer.commit_until(2);
  EXPECT_EQ(poll_for(GetParam() - 5 * kMillisecondNs), Status::kLive);
  EXPECT_EQ(poll_for(10 * kMillisecondNs), Status::kStale);
  EXPECT_EQ(subscriber.get_max_age_ns(), GetParam());
  EXPECT_EQ(events.update_count, 1);
  EXPECT_EQ(events.gap_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Each, MaxAgeChange, testing::Values(50 * kMillisecondNs, 400 * kMillisecondNs));

}  // namespace
}  // namespace furlong::test_support
